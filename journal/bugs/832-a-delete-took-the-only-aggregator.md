# 832. A `DELETE` took away the only aggregators of singles that were not handed over

**Who found it.** A tester's lead, followed by the model that mended it.

**How it showed.** With `--no-hand-over`, keys were deleted between their votes and the slot's aggregate. No beacon node got those votes.

**Cause.** The wait of [bug 738](738-a-delete-before-the-aggregate.md) was only for slots with batches, and ended with the slot even if the aggregators were still at work.

**Fix.** A removal waits while one of the keys has a vote, in this slot or the last, whose aggregates have not left.

**Test.** `on_a_beacon_chain_a_removal_waits_for_singles_to_be_aggregated_even_after_their_slot`.

**Cost.** A `DELETE` just after the key's vote takes about a third of a slot longer, and still no more than a slot.
