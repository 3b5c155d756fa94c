# 923. A spare's block was voted for, and forgotten in the next slot

**Fixed.** Found by a model that tested nodes beside a made-up chain with a real tree of blocks, on real processes.

**How it showed.** The first got stuck just before an epoch's first block. The node voted for the spare's. In the next slot its proposer built on the stale parent, and with no block its votes had the wrong head and target (measured).

**Cause.** A spare's value was preferred only for the running slot's block, and a node was behind only for blocks two slots old.

**Fix.** The last slot's block counts too: from the slot's start if a spare had it before its aggregates were due, and else once the running slot's votes are.

**Test.** `test_923_` in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** A first beacon node that is a slot late is left sooner, until it has the block.

**Attacked** by a model that did not write the fix, on real processes. A Sealcast fallback's old block passed for a new one, so after a restart in an empty slot a healthy first was left. A node's own head now never counts against it, and the second `test_923_` failed without that.
A spare that serves no events is asked only when votes are due, so a block now counts if it came before the aggregates were. That slot's own votes can still go to the first's older head, whose answer is not held back for a spare's.
