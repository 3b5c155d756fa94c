# 758. After a restart and then a turn of the schedule, a slot of the lost fork was offered for a block

**Fixed.** Found by a model that attacked the fix of bug 756, on real processes.

**How it showed.** A slot ran under the first beacon node's wrong fork. The node restarted, the slot was read, and a spare's blocks then turned the schedule. `attestations` still gave the slot, though it did not verify under the node's own schedule (measured).

**Cause.** A slot's fork is not stored. Its aggregates were checked once, under the schedule of that moment, and the verdict stood for ever.

**Fix.** A verdict holds only for the fork under which it was reached. The next read after a turn checks again.

**Test.** `test_758_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** One more check of a stored slot for each turn. While its fork is not the chain's, `aggregates` withholds it too.
