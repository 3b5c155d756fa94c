# 12. Acknowledged feed changes were dropped at a start, or epochs refused for ever

**How it showed.** A node of a chain of one's own acknowledged a change for epoch 100, and restarted with its clock 36 s behind. It then had no changes, and logged
nothing. Apart from that, once a node held a change for a later epoch, it answered 409 for ever to each earlier epoch that it lacked. That happened after a power cut, which
empties the file of recent seeds, and also to a new node that caught up as the guide says. It then had no committees for up to eight epochs.

**Cause.** The start replayed saved changes under the limit for new ones, eight epochs ahead of the clock, and dropped the error. And an epoch without changes could
build only on the registry after the latest change.

**Fix.** A replay takes a change whatever the clock says, and logs one that cannot be read or applied. The feed keeps the registry and roster from before each change whose
epoch it still holds. An epoch without changes is taken at any time if its `changes_before` is the number of changes before it, and builds on the state after exactly those.
One that is too old to be held is checked in the same way, and acknowledged. A start also syncs the folder of changes, in case the last life was killed just before it did.

**Tests.** Four in `crates/chain/src/external/tests.rs`, from `an_acknowledged_change_outlives_a_start_with_a_clock_that_is_behind` on. The two first reproductions
on a real node pass.

**Cost.** At most one more registry in memory, since the others are shared with the epochs that are held, and one sync at a start. The files are unchanged.

**Attacked.** A second reader ran 600 random histories of 60 steps against a model: epochs in any order, restarts with a clock that was right, behind or far ahead, a lost file of
seeds and a damaged change. No acknowledged change that was whole on the disk was lost, no epoch had a wrong registry, and catching up always worked. No existing test was changed.
