# 676. A first beacon node that missed a fork's postponement cost 16 slots

**Fixed.** Found by a model that attacked the fixes of bugs 575 to 670, on real processes.

**How it showed.** It had the old date, and got no block from then on. 15 slots' votes and 16 blocks were lost beside a good spare (measured).

**Cause.** There were three rules: a fork's first block (bugs 33 and 670), a contest after that, and a lag of 16 slots ([561](561-first-missed-an-upgrade.md)). Only the last compared dates.

**Fix.** One rule replaces them. The first node's schedule is expected. From the slot in which another parts from it, that one holds while it has got half as many blocks again in the last 32 slots. Blocks that came while the first was away do not count once it is back. A node with a fork's version and another date is on another chain.

**Tests.** `test_676_` in `interop/test_faulty_beacon_nodes.py`, which fail without the fix, and `crates/beacon/src/forks/tests.rs`.

**Cost.** If a spare with a wrong date gets the first block after the parting, the votes go there until the first node has one. If the first node is wrong and 30% of the proposers are too, it is still followed in one slot of eight (calculated).

**Not chosen.** A plain majority of blocks would leave a first node for one empty slot, where two chains both go on.

**Changed test.** One expectation demanded that a spare's fork be kept for good, though the first node got three times its blocks. It now demands the first node's, as it did for the two other pairs of schedules.
