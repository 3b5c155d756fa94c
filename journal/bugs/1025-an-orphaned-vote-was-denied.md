# 1025. A key was called idle once a reorg had orphaned its vote's block

**Fixed.** Found by a model that tested nodes beside a made-up chain with a real tree of blocks, on real processes.

**How it showed.** The node called an outside key live by a block, and idle in the same epoch after a reorg, beside a beacon node that goes by its state (measured).

**Cause.** Only the present chain's blocks were read.

**Fix.** The node keeps the voters of every block that it has read, for the running epoch and the last. It reads bits only by committees that [fit their branch](../left-over-votes.md#whose-committees).

**Test.** `test_1025_` in `interop/test_left_over.py`.

**Cost.** They are in memory. Of a block that became an orphan before this life read it, only a beacon node can tell.
