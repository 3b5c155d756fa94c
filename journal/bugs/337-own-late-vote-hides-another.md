# 337. A node's own late vote hid a missing one, which it then denied

**Mended** by [asking the other nodes](../asking-who-voted.md): the vote's own node names it, whatever the digests showed. The slot can still be marked `witnessed` without it. The test is `under_drawn_faults_no_key_is_denied_that_voted_through_its_operator_or_a_node_that_answers`. What follows is from before that.

**Found by** a tester of [bug 331](331-doubts-hide-missing-votes.md)'s fix, on real processes.

**How it showed.** From mid-slot a roster node got no datagram over 150 bytes, and so lacked a vote that its peers held. A client voted there at 0.92. The node then denied the other vote, with `witnessed: true`, in 6 of 6 slots (measured).

**Cause.** Peers' counts as of nine tenths were compared with the node's count at the end.

**Fix.** Votes that entered the network at this node are left out of its count, unless its digests held them when that reply came. A reply with just as many votes as the node ends with must have the same hash. A reply whose hash fits a set that the node has held is harmless.

**Test.** `a_nodes_own_late_votes_hide_no_missing_vote`, which fails without it. The tester's script now gives a 503 in 6 of 6 slots (measured).

**Cost.** No traffic. On eight nodes and a builder, with votes at random times until 0.75 or 0.97 of the slot and in one run with a node down, an idle validator got a plain "no" in 478 of 480 answers, for all 480 before (measured, one run of each, on a busy machine).

**Not covered.** A digest has a count and a hash. So a node that gets others' later votes from its peers, and never an earlier one, can still take its higher count for enough.
The expected failure `known_issue_337_the_later_votes_of_others_hide_no_missing_vote` shows it on four whole cores, of which one is sent no frame that holds a certain vote. With another node's votes cast at 0.78 to 0.95 of the slot, it ends with no doubt in 32 of 32 runs, and without them in none of 4 (simulated). No fix was tried.

**Attacked,** by a tester who did not write the fix, on real processes (measured). An idle key got a plain "no" in 304 of 304 answers with votes until 0.88 of the slot, also with a node down, two values or votes sent twice. With votes until 0.97 of 2 s it did in 479 of 480, and on the old program in 239 of 240.
Watches passed. Votes from 0.93 on are still denied at times ([bug 180](180-denied-while-behind.md)). The case that is not covered was not tried on real processes.
