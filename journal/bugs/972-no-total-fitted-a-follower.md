# 972. With no fault, no total fitted a follower until the deadline had passed

**Fixed.** Found by the audit's run `shared-keys`, on real processes. We first blamed too few cores, until a model that checked the audit got the same miss twice from seed 261968455.

**How it showed.** Two signers that shared keys voted for different heads, and one died before it split its batches. One follower of twelve nodes lacked that one's eleven honest votes at the deadline (measured).

**Cause.** We traced the same miss among whole cores. The follower had the shared keys for the other head, so only a whole total could bring the rest of that batch.
It had also been sent a vote in a sum of late ones, and that vote then turned out to be owed, since a second client had posted it in time. Every owed total held that vote without the others of its sum, and so cut across it.

**Fix.** Rule 5. Where a late vote has turned out to be owed, and an answer is still stuck on a piece with such keys after two requests or near the last call, the total has the late votes too.

**Test.** `honest_votes_in_an_equivocators_batch_reach_everyone`. Its three seeds are those of 1,600 that missed without the fix. None of the 1,600 did with the rule's first form.
The audit's run passed on its seed at `73dac337` (measured, once). A slower build had not shown the miss without the fix either, so that alone proves little.

**What failed.** Three earlier models of that slot never missed. The record then showed that the two signers' heads differed.
The rule first held for any piece. That gave seed 4 of `box-128-thin` a miss at the deadline, so it now holds only where no single can cut the piece.

**Cost.** That follower takes those late votes for owed ones, so its digests can differ from its peers' until late votes are compared too.
