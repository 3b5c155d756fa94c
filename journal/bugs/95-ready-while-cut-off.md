# 95. A node that was cut off said `ready` for three slots

**Found by** a tester of the core.

**How it showed.** A builder's link was down for 8 s. It served those slots with 0 of 48 votes, and `health` was 200 throughout. The guide said to look there.

**Cause.** Readiness lapsed only after three slots with no peer.

**Fix.** A node that has heard no roster peer from one third until two thirds, and for a second at least, is not ready until an eighth of a slot after it hears one. `is_syncing` is as it was.

It still serves what it holds of such a slot. The delivery promise owes it the votes on its own side of a cut, however few nodes are there, and it cannot know whether there are others.
`witnessed` in `/sealcast/v1/slots` tells those slots apart afterwards.

**Test.** `a_node_that_hears_nobody_while_votes_spread_is_cut_off_until_it_has_caught_up`. The tester's script now gets a 206 in both slots.

**Cost.** A load balancer drops such a node two slots sooner.
