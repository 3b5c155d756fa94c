# 303. Without a beacon chain, a watch did not ask again after a doubt

**Who found it.** A tester who attacked the fix of [290](290-one-nodes-none.md), which made it matter, on real processes.

**How it showed.** One of a signer's two nodes was in doubt just as each epoch ended, as one is whose clock is a little behind. A moment later it could tell. No epoch counted, and the key never signed (measured, 72 s).

**Cause.** Only beside a beacon chain was an epoch asked about again. Since 290 one node's doubt outweighs another's "none".

**Fix.** On every chain, the watch asks again each half slot until the next epoch has ended.

**Test.** The `test_303_` story in `interop/` fails without the fix. The tester's scripts were lost, so that story is the only rerun of the case.

**Cost.** Two questions a slot to each node while there is a doubt, and the warning that an epoch could not be watched comes an epoch later.

**Attacked.** By a tester who did not write the fix, on real processes beside made-up beacon nodes (measured). Only read, and its story rerun; nothing was found.
