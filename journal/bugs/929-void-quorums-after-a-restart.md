# 929. After a restart, quorums that had been withdrawn were announced again

**Fixed.** Found by a model that tested nodes beside a made-up chain with a real tree of blocks, on real processes.

**How it showed.** A slot's fork had lost, or a reorg had replaced its committees. After a restart a reader got its quorum while the good beacon node had yet to answer, and the lost fork's aggregates were offered for a block (measured).

**Cause.** A stored slot was doubted only if it differed from what the node knew at that moment, which just after a start is little.

**Fix.** A slot whose fork had lost by the last stored schedule stays so until every beacon node has been heard. A stored quorum waits for its epoch's committees while they can be read, and one that a reorg has orphaned is withdrawn on the disk too.

**Test.** The three `test_929_` in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** After a restart, stored quorums of the last two epochs wait for a beacon node.

**Attacked** by a model that did not write the fix, on real processes. Readers waited a whole epoch beside a beacon node that lists no ended epoch; the next epoch's deciding block now does as well, and the fourth `test_929_` failed without that.
And beside a dead spare, true quorums were passed over; the last life's verdict now also ends with a newer block. Only the tester's script shows that one.
