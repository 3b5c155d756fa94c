# 366. A slot's batched votes died with a signer's only node

**Who found it.** The tester who attacked the fix of [314](314-aggregators-that-give-up.md).

**How it showed.** The only node of a signer apart was killed before the aggregates left, and was back after the slot's end. The slot's batched votes reached the chain in no form (5 of 5, measured).

**Cause.** A new connection took up only a slot whose aggregates had been due. And aggregators got their votes from the node, which takes none for a slot that has ended.

**Fix.** A new connection first aggregates each slot of the last epoch in which the signer voted, and whose aggregates have not left. For a slot that has ended, the signer also offers the sum of its own recorded votes, unless it was given an aggregate that holds them.
That repeats signatures which the record has, and signs nothing new.

**Tests.** The two `test_366_` stories in `interop/` fail without the fix. They take the node's disk too, and verify the aggregate with another BLS library.

**Cost.** One more signature for each such committee. The running slot's aggregates wait for those, about an eighth of a slot. Aggregates that the chain refused are offered once more after a reconnection. As ever, a committee in which the signer has no chosen aggregator gets none from it.

**Attacked,** by a tester who did not write the fix, on real processes (measured). The node came back from 0.55 to 4.4 slots after the slot began, and of two killed nodes either or both did. Every slot was published.
But a node that was back within the slot, but without its beacon node, still lost the slot's batched votes (12 of 12, measured): the wait for them ended just before the slot did, so the signer offered no sum. It now offers that sum in the first slot of a connection too. Offering it in every slot was tried and undone: it published an invalid aggregate of a reshuffled slot, and a story of bug 38 failed. A third `test_366_` story fails without this. The cost, in that one slot: after a reshuffle the sum may be invalid, and is refused. And a sum with batched votes that the node lacks goes before the node's larger aggregate, so a signer with one chosen aggregator in that committee leaves the larger one to other signers.

**Attacked** after the last mend, by a tester who did not write it (measured). A node that was back before its beacon node lost no vote (3 of 3), and a signer that restarted in a reshuffled slot published a valid sum where it had published none. But if the node restarted in a slot that was reshuffled after the votes, the signer published an **invalid aggregate** in 6 of 6 slots, batching or not, and in none before the mend or without the restart. That is the cost named above: no valid aggregate was displaced, and nobody voted twice. `test_known_issue_366_a_signer_apart_publishes_no_invalid_aggregate_if_its_node_restarts_in_a_reshuffled_slot` shows it, and is expected to fail.

**Outcome.** Fixed. The signer reads its duties again, and places its votes and its aggregators by those. The expected failure is now a plain story. See [across-a-restart](../across-a-restart.md).
