# A recipe and two kinds of file did not work

**Found** by a model that tested the operator's tools on real processes. The last two rows were its leads.

| how it showed | cause | fix |
| --- | --- | --- |
| A home staker's service exited with 2 once the roster had changed | The guide left the network's files behind, so it fetched them again by an old hash | The guide copies them into the data folder |
| `network admit` refused all but the first of records that were joined with `cat` | Each file's byte order mark began a line | A mark begins a new record |
| A keystore of release 0.1.0 did not open if its password file had two marks | That release took both for text | That spelling is tried too |

**Tests.** The last two in `crates/operator/tests/it/users_files.rs`. The recipe was checked only with the tester's script.

**Cost.** None.
