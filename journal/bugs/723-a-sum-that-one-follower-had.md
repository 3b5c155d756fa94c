# 723. A sum that only one follower had went no further

**Fixed for nodes on the roster.** Found by a model that let mergers die just after they had answered one follower. Figures are from whole cores in a test network.

**How it showed.** 68 of 72 nodes lacked the sum's votes at the deadline. For a late sum in rows of 64, 179 of 192 did at the slot's end.

**Cause.** There were two. The follower turned to the next merger, and its request showed the votes, but a merger heeded that only from the first round on.
And a follower that held more than all others saw nothing amiss, so it never learnt that its supplier was dead.

**Fix.** Rule 7. A merger heeds what any request shows, and still asks only once its column has run dry. A follower whose digests show that it is ahead probes its supplier.

**Test.** `a_sum_that_only_one_follower_was_sent_arrives_everywhere`, which fails without either change.

**Cost.** A probe to a supplier in each round in which the node is ahead, and none while it is short of CPU.

**A third cause.** The dead mergers' other followers never learnt of their loss, so a late sum reached them only by digests. The test passed by luck: its last case failed on 7 of 12 seeds.
The late pulses now probe a node's few suppliers too, and all 12 pass, at round trips of 80 and of 120 ms. Asking a round sooner saved only a few nodes, and was not kept.

**What is left.** If the only holder is a builder (K79), there is [no fix](no-fix.md): the counting promise lets no merge come from it.
