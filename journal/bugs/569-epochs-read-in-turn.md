# 569. A slow reading of the next epoch held up the running one

**Who found it.** A model, by reading. It was then shown on real processes.

**How it showed.** The next epoch's committees hung, and a reorg changed the running epoch's. No vote was cast until the first were read.

**Cause.** One loop read the epochs in turn.

**Fix.** Each has a reader of its own.

**Test.** `test_569_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** Up to three lists of committees may be in memory at once.
