# 660. An aggregator leaves out its own vote

**Fixed.** Found by a model that tested the clients and connectors.

**How it showed.** Under `--no-hand-over` a node held the votes of validators 65 and 66, and its beacon node those of 66 and 67. Aggregator 65 published the second sum, and its own vote reached no beacon node.

**Cause.** Sums that overlap in part cannot be merged, so the beacon node's is taken. The signer protected only its batches from that, as if every single had been handed over.

**Fix.** Once it has chosen what to publish, the signer adds its recorded votes that none of those aggregates holds. It first reads the slot's duties again, since a bit in a place from before a reorg would spoil the sum. A client's aggregate that lacks any of the signer's votes waits for the signer's own, as it did for a batch.
Putting the node's sum first would have dropped validator 67 instead.

**Test.** `test_an_aggregator_adds_its_own_vote_to_a_beacon_nodes_sum_that_lacks_it`, with both kinds of signer, and `test_660_`.

**Cost.** One more reading of duties, of an eighth of a slot at most, and one signature for each committee, when sums overlap in part.
