# 773. After a reorg, a vote that the chain holds was called left out

**Found by** a model that checked a record of clients' requests beside a beacon chain, on real processes.

**How it showed.** A vote was in a block, and three more had followed. A reorg replaced that block by one that held the vote too. If the new block could not be read, or the node had long followed the losing fork, the vote became `not_in_block`.

**Cause.** The ledger forgot the vote's block, and kept its note that enough later blocks had been read. Those were the orphaned ones.

**Fix.** A slot that loses a block waits again until enough are read, by the same rule as at first.

**Test.** `a_vote_whose_block_is_orphaned_is_missing_only_once_the_new_blocks_are_read`.

**Cost.** A vote that the reorg has really dropped now gets a warning.

**Two more from the same check.**

- A spare node was sent a copy of a vote after it had read the block that held it, and called that `not_in_block` too. Now only votes that were expected or counted here can be, since only those are entered before any block is read (`a_copy_that_comes_after_its_block_was_read_is_not_called_missing`).
- After a reorg that was deeper than the epochs which the feed keeps, `attestations/{slot}` served older slots by the lost fork's committees. They are now a 404, even if the reorg did not reach them, since no block can take them anyway (`test_773_an_old_slot_is_not_offered_for_a_block_after_a_reorg_that_may_reach_it`).
