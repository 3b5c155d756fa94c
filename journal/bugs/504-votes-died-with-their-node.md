# 504. Votes that died with their node never reached the beacon chain

**Who found it.** A model that tested nodes beside a beacon chain, on real processes.

**How it showed.** A remote signer's only node was killed while it held a vote, and was back in the next slot. Unless the key was an aggregator, the vote was lost (measured). So were those of keys inside the node.

**Cause.** A signer sent only the running slot's votes again, though blocks take them for an epoch. Bug 366 had mended only aggregates.

**Fix.** Whenever a signer starts or gets its first node back, it signs the record's singles of the last epoch again, and has them handed over. It takes the latest slots first, and no older slot once 8,192 have gone. The record keeps 16 slots.

**Test.** `test_votes_that_died_with_a_node_are_handed_over_when_it_is_back_in_a_later_slot`, for both kinds of signer.

**Cost.** After each restart, beacon nodes get votes that they mostly have already.

**What failed.** The first version repeated batched votes as singles too, which `test_signing_api.py` rightly forbids. Those are left to the aggregators, and so are all votes under `--no-hand-over`.
