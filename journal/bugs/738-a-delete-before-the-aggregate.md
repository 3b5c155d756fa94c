# 738. A `DELETE` between a batched vote and its aggregate lost that vote

**Who found it.** A model that tested signers beside a beacon chain, on real processes. The previous release has it too.

**Cause.** A batch reaches the chain only through an aggregator. The removal waited for the vote alone, and then took the signer's own aggregators away.

**Fix.** It also waits for the slot's aggregates to have left, if one of the keys has a duty in a slot with batches.

**Test.** `on_a_beacon_chain_a_removal_waits_for_batched_votes_to_be_published`.

**Cost.** Such a `DELETE` takes longer, but still no more than a slot. After that it goes ahead, so the vote is lost if no beacon node has taken the aggregate by then.
