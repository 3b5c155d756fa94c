# 331. Keys in doubt hid as many missing votes, which a node then denied

**Fixed.** Word of unchecked votes has since been replaced by [asking the other nodes](../asking-who-voted.md), and the tests of that word went with it. The two tests under "Mended again" remain.

**Found by** a tester of the fixes of bugs [93](93-votes-that-cannot-be-checked.md) and [180](180-denied-while-behind.md), on real processes.

**How it showed.** Four keys were proven to vote through a stranger, and a roster node lost all long datagrams from mid-slot on. Its peers' digests showed one vote more than it held. It called the slot witnessed, and that
confirmed vote's validator not live (16 of 16 slots, measured). Without the stranger it said that it did not know.

**Cause.** A peer's count of counted votes was compared with our counted and unchecked seats together, since the peer may know a head that we do not. But no peer counts a proven seat, and those are unchecked for two epochs.

**Fix.** Only seats that came with a value's name are added, in the core and in a builder's own rule. Those known by word or proof are not, unless the hash in the peer's digest shows the core that it has counted just them. Readiness goes by the old sum, and nothing else is sent than before.

**Test.** `seats_that_are_in_doubt_by_word_or_proof_hide_no_missing_vote`, of the core. The builder's rule has no test of its own for this. The core's fails without the fix. In the tester's script the node now says that it does not know, in 8 of 8 slots (measured).

**What failed first.** Without the test of the hash, a node that had only word of a small fork did not witness the slot, which `every_node_is_told_of_the_votes_on_a_small_fork` forbids.

**Cost.** A builder that has only word of a small fork, and compares digests with a node on it, does not witness that slot. Nor does a roster node, if that peer holds only a part. So there are more 503s, and watches wait.

**Attacked.** Another tester read the fix, and reran the first script, which gave a 503 in 8 of 8 slots. Healthy builders still witnessed 10 of 10 slots, and two drawn runs with kills and splits, one of them with late heads, denied no vote in 44 slots (all measured).
The builder's rule was only read, and no small fork was run.

**That left** votes for a head that this node does not know. They were credited though the peer may not have counted them either, and so hid as many missing votes.

**Mended again.** No seat that is not counted is credited unless the hash fits, in the core and in a builder's rule. The tests are `votes_for_a_head_that_no_peer_has_counted_hide_no_missing_vote`, which was the expected failure,
and `votes_that_could_not_be_counted_stand_only_for_themselves`.

**What that costs.** A slot is not witnessed if the richest peer has counted only a part of those votes. On eight nodes and two builders, with stray heads that three nodes each knew, 0, 2 and 12 of 100 answers were a 503 with no, one and two such heads in every slot, for none before (measured, one run).

**Attacked again,** by a tester who did not write that mend, on real processes (measured). This bug's fault gave a 503 in 6 of 6 slots, and a drawn run with unknown heads, splits and roster changes denied only the votes of a cut-off minority ([bug 1](01-did-not-vote.md)).
But one late vote of the node's own hid the missing one. That is [bug 337](337-own-late-vote-hides-another.md).
