# 924. Signers voted for a reorg's head by the old duties

**Fixed.** Found by a model that tested nodes beside a made-up chain with a real tree of blocks, on real processes.

**How it showed.** The beacon node was down or optimistic while a reorg changed the duties, and was back after the slot's block. Nine of twelve votes were invalid, and their keys were spent for the epoch. If it was back before the block, orphaned votes were called `in_block`. With no events, the same happened in an empty slot (all measured).

**Cause.** That of [34](34-duties-known-to-be-wrong.md). The deciding block was asked for only of the node that was followed already, and only for a block of the running slot.

**Fix.** Each head that no event has told of is checked once, at spares too. Its ancestors show the deciding block, or else the beacon node is asked, and votes wait an eighth of a slot at most. The reader of blocks asks too before it goes by such a head.

**Tests.** The first two `test_924_` in `interop/test_faulty_beacon_nodes.py` failed without the fix, and the other two with its first form.

**Cost.** One more question for such a head, unless its ancestors are known.

**What failed.** The first form put the epoch in doubt if a beacon node that was back did not answer in time, and forgot its last events. A model that attacked it on real processes found five regressions (measured):
no votes for an epoch after a dropped connection beside refused duties; 503s for as long as a beacon node was syncing; late votes with no events, and after each optimistic moment; and votes by the spare's duties when the first came back.
Silence is no sign of a reorg. Only the blocks or an answer now raise the doubt.

**What stays a limit.** If neither the headers nor the duties come within that eighth, votes go by the duties that are held, as a stock client's do.
