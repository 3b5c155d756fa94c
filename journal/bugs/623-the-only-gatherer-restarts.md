# 623. Members' votes were lost when their only gatherer restarted

**Fixed.** Found by a model that tested the open network.

**How it showed.** A roster had one open node and three behind NAT. The open node was killed at 0.2 slot and started at once. The members' votes never arrived: 39 to 50 of 56 at the slot's end.

**Cause.** There were two. A source repeated an unshown vote only to its first two gatherers, the mergers, which the members could not reach. The open node had acknowledged it, and so never got it again.
With that mended, the vote came to the open node after one-third slot, and there it waited for a late wave at the deadline, because only a roster node's unmarked vote was carried as owed.

**Fix.** The first gatherer that acknowledged a node's own vote gets it again too. Any peer's unmarked vote is carried at once, as a merger has always gathered it at once.

**What failed.** At first a node also repeated others' votes so. Under an attack with overlapping batches, that raised the misses of the attackers' validators from 1,782 to 1,928 on 14 seeds, where the old code had 1,855 (simulated).

**What we did not do.** The report also proposed that closed nodes never merge while one is open. That changes the layout, so two releases on one roster would disagree on it.

**Test.** `a_guests_vote_is_given_again_to_the_only_gatherer_that_took_it_and_has_restarted` had 83 of 96 votes at three nodes, and with only the first change at two.

**Cost.** One more copy of a vote that is overdue, if neither merger has acknowledged it. A guest can now have a node that does not merge carry its late votes early, within its share.
