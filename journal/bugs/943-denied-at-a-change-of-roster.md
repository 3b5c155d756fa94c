# 943. The last votes through a node that joined or left the roster were denied

**Found by** a model that tested the core on real processes. No fault is needed.

**How it showed.** A client posted a vote at the very end of a member's last slot before it joined, or just after a roster node's last slot. All others called the key idle.

**Cause.** Around a change such a node counts as a roster peer, so its proofs are dropped. But an inquiry went by the roster of the vote's epoch. It left out the joiner, and asked the leaver under an id that it no longer had.

**Fix.** An inquiry also asks those that have joined since, and knows those that have left since among its guests. One that has left may answer for itself there.

**Test.** `a_vote_that_a_node_refuses_just_as_it_has_joined_or_left_the_roster_is_not_denied`.

**Cost.** A joiner that is not running yet makes such an inquiry take its whole round, a little over a second.
