# 565. After an epoch with no block, nobody voted

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** All 32 votes of the next epoch were lost, and health was 503 (measured).

**Cause.** Lighthouse lists committees only from its head's state, up to one epoch on. For duties it brings that state forward.

**Fix.** If the head is two epochs behind and the committees are refused, they are put together from all validators' duties, from eight slots before the epoch. And a node that hands votes over but lacks the committees answers 206, as after a reorg, and not 503.

**Test.** `test_565_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** About 250 MB for such an epoch on mainnet (calculated).
