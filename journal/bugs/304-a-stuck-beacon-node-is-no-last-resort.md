# 304. A slot had no votes, though a stuck beacon node had given a value

**Who found it.** A tester who attacked the fix of [292](292-stuck-beside-a-slow-one.md), on real processes.

**How it showed.** The first beacon node had no block after slot 2, and was left for the spare. The spare refused the value of every other slot. Those slots had no votes at all (measured), where a stock client would have asked the first.

**Cause.** The value of a beacon node that lacks blocks was thrown away. It was followed again only once the spare had given none for a whole slot.

**Fix.** That value is kept aside. It becomes the slot's head if there is no other an eighth of a slot after the votes are due, or, while any beacon node is still being asked, at nine tenths of the slot.
Until then it is not counted or served. The stuck one is not followed for it, so committees and duties stay as they are.

It must be synced and not optimistic, and its head must be an ancestor of that of the beacon node that is asked first: another fork's source could bar the votes that follow. The signer judges the value like any other, so nothing slashable can come of it.

**Tests.** The three `test_304_` stories in `interop/`. The first fails without the fix. The others guard against a stale value beating one that is on its way, and against another fork's. The tester's scripts were lost, so the first is the only rerun of the case.

**Cost.** If the spare refuses until then and answers later in the slot, the votes are for the old head, where they were later and for the right one. A vote from a beacon node that is an epoch behind may be of no use to the chain.

**Attacked.** By a tester who did not write the fix, on real processes beside made-up beacon nodes (measured). With a spare that refused or hung, embedded and apart, every slot's votes were cast and aggregated. With a stuck source the record refused the votes that would surround, and later slots were whole; but such a value kept out a client's right vote. See bug [315](315-a-last-resort-keeps-out-a-right-vote.md).
