# 922. After a restart, a node went back to a stuck first beacon node

**Fixed.** Found by a model that tested nodes beside a made-up chain with a real tree of blocks, on real processes.

**How it showed.** The first was stuck and called itself synced, and the spare was well. For two slots after a start, or after the spare's outage, a proposer built on the stuck head. If the stuck one had other committees, the signer voted by those, and its keys were spent for the epoch (measured).

**Cause.** A beacon node was behind only by blocks that this life had seen come.

**Fix.** The blocks of each synced node's chain count too, as read from its head's ancestors. With a spare, each session asks for the head at once, and its first look waits an eighth of a slot at most for those ancestors, if another head is later.

**Test.** `test_922_` in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** That wait, and one more header for each session.
