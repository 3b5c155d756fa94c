# 720. Some of the audit's checks could not fail

**Found by** models that read the changed tests.

**How it showed.** Only by reading. With the violations below planted in the client, the old clauses of `behind` all passed.

**Cause.** Each check forbade a wrong answer, and did not demand that its case had come about.

| check | it now demands | what it was seen to catch |
| --- | --- | --- |
| `its_own_votes_hide_none_...` | that the peer has its votes and is heard, and that the node is ready by the next deadline | a node that is never ready |
| `clocks_that_are_stepped_...` | that every vote is taken and is everywhere by the end, and that most are timely | refused votes; slow replies with the votes dropped |
| `thin_early_totals_...` | that some node took one | totals that are never sent |
| `a_restart_loses_no_served_vote` (new) | every served vote in each later reading from that disk | one vote missing from one reading |
| `ended_slots_are_kept_...` | a 200 for each slot that was served as final, and not only the last | a 404 |
| `steady_nodes_tell_outcomes`, and `idle_keys_are_told_from_silent_ones` (new) | the one answer that [the rule](../../docs/datagrams.md) gives, unless an operator came or went meanwhile | `unknown` for `not_seen`, and the reverse |
| `only_a_witness_calls_a_slot_empty` (new) | the 503 itself. Records now keep that status, and the judges read it as no votes | the empty list of `a812170d` |
| `audit/today` | a verdict from every run that was begun, and cases for each clause | six of the nine cases in `interop/test_audit_today.py` |

Every builder had `--meet-others`, which users have off. Now only the run `introduced` has it. The run `together` shows [bug 54](54-builders-carry-nothing.md) under the defaults, and fails.

**Cost.** Two more runs, of three minutes together.

**What failed.** The first form of the clause on idle keys demanded `not_seen` of any operator that had started before the slot. That broke 51 of 488 cases, in each of which `unknown` was right:
the operator had started under 500 ms before the slot, or a third of the roster had restarted.

**Left.** Nodes took a thin total only in the first of the three slots. `sealcast check` still has no clause that served votes outlive a restart, and the devnet's named builders still meet each other.
