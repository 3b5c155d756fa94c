# 676. A first beacon node that missed a fork's postponement cost 16 slots

**Fixed.** Found by a model that attacked the fixes of bugs 575 to 670, on real processes.

**How it showed.** It had the old date, and got no block from then on. 15 slots' votes and 16 blocks were lost beside a good spare (measured).

**Cause.** There were three rules: a fork's first block (bugs 33 and 670), a contest after that, and a lag of 16 slots ([561](561-first-missed-an-upgrade.md)). Only the last compared dates.

**Fix.** One rule replaces them. The first node's schedule is expected. From the slot in which another parts from it, a slot counts for the first if that has a block, and for the other if only that has one. The majority of the last 30 slots decides. Blocks that came while the first was away do not count once it is back. A node with a fork's version and another date is on another chain.

**Tests.** `test_676_` in `interop/test_faulty_beacon_nodes.py`, which fail without the fix, and `crates/beacon/src/forks/tests.rs`.

**Cost.** If a spare with a wrong date gets the first block after the parting, the votes go there until the first node has one. If 30% of the proposers share that date, it later leads in one slot of 160 (calculated).

**Tried first.** The other won with half as many blocks again. Where both chains got every block, one late block in the second slot then changed the fork for a moment, as `test_beacon_node.py` showed.

**Changed test.** One expectation demanded that a spare's fork be kept for good, though the first node got three times its blocks. It now demands the first node's, as it did for the two other pairs of schedules.

**Attacked** by a model that did not write the fix, on real processes. A later fork that both listed hid the parting, so only forks that have begun are now compared. A spare's fork stayed expected after the first's long outage, and now does not. It also found [bug 756](756-a-turn-within-a-slot.md).
