# 832. A `DELETE` took away the only aggregators of singles that were not handed over

**Who found it.** A tester's lead, followed by the model that mended it.

**How it showed.** With `--no-hand-over`, keys were deleted between their votes and the slot's aggregate. No beacon node got those votes (measured).

**Cause.** The wait of [bug 738](738-a-delete-before-the-aggregate.md) was only for slots with batches.

**Fix.** A removal waits while one of the keys has a vote in the running slot whose aggregates have not left, or one of the last life that has not been [repeated](504-votes-died-with-their-node.md).

**Tests.** `on_a_beacon_chain_a_removal_waits_for_...`.

**Cost.** A `DELETE` just after the key's vote takes about a third of a slot longer, and in all no more than two slots.

**What failed.** The first form waited into the next slot too. A model that attacked it showed that after a slow or refused aggregate, the keys then voted once more, and the wait ran out before that vote's aggregate (measured). It also found the last life's votes.
