# 334. With no fault, nodes denied a confirmed vote whose batch overlapped another

**Mended** by [asking the other nodes](../asking-who-voted.md): no word is passed on any more, and its test went with it. What follows is from before that.

**Found by** a tester of the node, on real processes.

**How it showed.** Two batches that shared a key got a 200 at two nodes, and their clients sent no singles. One stayed out, which the delivery promise allows. But a validator that was only in that one was called not live: on 24 nodes by a builder in 8 of 8 slots, and by roster nodes in 2 (measured).

**Cause.** Rule 18 of that time passed on word only of votes for an unknown value. A node that set a crossing original aside did not deny it, and told nobody.

**Fix.** From the deadline on, the unseen seats of such originals are told of as latecomers are. So they are not denied in that slot, and leave no doubt of later ones. Only originals from roster peers and named guests count; a stranger proves its votes.

**Test.** `every_node_counts_or_awaits_the_votes_of_batches_that_overlap_and_are_not_split`, which fails without it. In the tester's script all 200 answers are now a 503 (measured, one run).

**Cost.** While such a batch stays out, as many frames as for a latecomer. With none, nothing is sent. The wire format is the same.

**Attacked,** by a tester who did not write the fix, on real processes (measured). In the runs of [bug 404](404-a-lost-mergers-cells.md), two slots ended with the nodes divided between two batches that overlap. All 38 questions about votes that a node lacked got a 503.
