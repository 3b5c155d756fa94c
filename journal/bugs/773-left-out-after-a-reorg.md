# 773. After a reorg, a vote that the chain holds was called left out

**Found by** a model that checked a record of clients' requests beside a beacon chain, on real processes.

**How it showed.** A vote was in a block, and three more had followed. A reorg replaced that block by one that held the vote too. If the new block could not be read, or the node had long followed the losing fork, the vote became `not_in_block`.

**Cause.** The ledger forgot the vote's block, and kept its note that enough later blocks had been read. Those were the orphaned ones.

**Fix.** A slot that loses a block waits again until enough are read, by the same rule as at first.

**Test.** `a_vote_whose_block_is_orphaned_is_missing_only_once_the_new_blocks_are_read`.

**Cost.** The metrics of inclusion count such a slot a second time. A vote that the reorg has really dropped now gets a warning.
