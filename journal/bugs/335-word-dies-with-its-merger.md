# 335. If one merger died or restarted in mid-slot, its followers denied a vote on another fork

**Mended** by [asking the other nodes](../asking-who-voted.md): no word is passed on any more, so no merger is needed. The test is `no_node_denies_a_vote_on_the_fork_of_a_node_that_it_never_deals_with`. What follows is from before that.

**Found by** a tester of the node, on real processes.

**How it showed.** One of 12 nodes confirmed a vote for a head that no other knew. A merger was killed at 0.72 of the slot, and a builder denied the vote in 5 of 6 slots. With a restart at 0.6 it did in 3 of 6. Among 24 nodes a roster node did too (measured).

**Cause.** Word of such votes ([bug 93](93-votes-that-cannot-be-checked.md)) went only from a merger to those that had asked it, and only after the deadline. A follower that has its total asks nobody else, and a merger's new life does not know it.

**Fix.** A merger tells its whole row, so its twin's followers too. And any node that has the word adds it to its replies to digests. A builder denies nothing without a reply in the slot's last eighth ([bug 180](180-denied-while-behind.md)), so it hears of it that way.
We did not have each follower ask its suppliers at the end of every slot, since that costs traffic in a healthy network, and a plain "no" whenever a merger is down.

**Test.** `every_node_is_told_of_a_small_fork_though_a_merger_dies_or_restarts_after_its_total`, which fails without it. In both of the tester's cases on 12 nodes all 66 answers are now a 503 (measured, one run each).

**Cost.** While a committee has such votes, its mergers send about twice the frames for them, and replies to digests of the last quarter carry them too (calculated). With none, nothing is sent. A hostile roster peer's word now spreads from any node, and not only from a merger.

**Not covered.** If all of a row's mergers are lost, its nodes have the word only from the random peers that reply to their digests. That is likely and not certain.
The expected failure `known_issue_335_no_node_denies_a_vote_on_a_small_fork_though_a_row_loses_all_its_mergers` shows it on whole cores: in one row of 32 with round trips of 200 ms, 3 nodes in 2 of 20 runs end with neither word nor doubt, and none if one merger is left.
It did not show with round trips of 10 ms, nor in 1,600 runs with rows of eight (all simulated). No fix was tried.

**Hardly attacked.** A tester who did not write the fix played one drawn run of 20 slots on real processes, with forked feeds, stops, pauses and steps of the clock, and no vote was denied (measured). Nobody but its author has aimed a merger's death at a small fork.
