# 1020. A reorg at the spare brought a stuck first beacon node back

**Fixed.** Found by a model that tested nodes beside a made-up chain with a real tree of blocks, on real processes.

**How it showed.** The node had left a stuck first. A reorg then orphaned that one's head, and the node followed it again for 13 slots: 161 of 168 votes were for a dead block (measured).

**Cause.** Whether one was behind was worked out anew at each look. The spare no longer built on the first's head, so only a lead of 16 slots counted.

**Fix.** A node that was left for lacking blocks is behind any branch's later block, until its head has moved on. It is still used if the spare fails.

**Test.** `test_1020_` in `interop/test_left_over.py`.

**Cost.** The memory does not outlast a restart. A first whose head is orphaned before it was left still has its 16 slots, as the guide says.
