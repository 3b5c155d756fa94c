# 921. After an outage and a crash, only the last slot's batches reached the chain

**Fixed.** Seen by a model that attacked the signer's fixes, on real processes.

**How it showed.** The beacon node took no posts for three slots, and the node was then killed. Its batched votes of all but the last of those slots were lost, though blocks would still have taken them (measured). The same held for any vote under `--no-hand-over`.

**Cause.** Such votes reach the chain only in aggregates, which waited in the node's memory. The fix of [504](504-votes-died-with-their-node.md) made them again only for the last slot with votes.

**Fix.** Every slot whose votes are repeated has its aggregates made again from the record, one committee at a time, so that the running slot's votes do not wait.

**Test.** `test_921_` in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** After a restart, beacon nodes get up to 16 slots' aggregates that they mostly have already. They hold only this signer's votes.

**Attacked** by a model that did not write the fix, on real processes. After a reorg, a remote signer whose node restarted published older slots' votes again under [the new seats](926-bits-by-the-new-seats.md). It now leaves out the slots whose aggregates the chain has taken in its life. Only the tester's script shows that.
