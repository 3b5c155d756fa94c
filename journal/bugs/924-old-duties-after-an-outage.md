# 924. Signers voted for a reorg's head by the old duties

**Fixed.** Found by a model that tested nodes beside a made-up chain with a real tree of blocks, on real processes.

**How it showed.** The beacon node was down or optimistic while a reorg changed the duties, and was back after the slot's block. Nine of twelve votes were invalid, and their keys were spent for the epoch. If it was back before the block, orphaned votes were called `in_block`. With no events, the same happened in an empty slot (all measured).

**Cause.** That of [34](34-duties-known-to-be-wrong.md). The deciding block was asked for only of the node that was followed already, and only for a block of the running slot.

**Fix.** It is asked for in a session's first look, and for every head that no event has told of, of spares too. If a node that is back does not say it in time, and no other is usable, the epoch is in doubt. The reader of blocks asks it too before it goes by such a head.

**Test.** Both `test_924_` in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** One more question for such a head. After an outage of all beacon nodes, votes wait for one that is slow with duties.
