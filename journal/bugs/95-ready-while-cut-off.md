# 95. A node that was cut off said `ready` for three slots

**Found by** a tester of the core.

**How it showed.** A builder's link was down for 8 s. It served those slots with 0 of 48 votes, and `health` was 200 throughout. The guide said to look there.

**Cause.** Readiness lapsed only after three slots with no peer.

**Fix.** A node that has heard no roster peer from one third until two thirds, and for a second at least, is not ready until an eighth of a slot after it hears one.
The same tester found that a node which heard its peers, and which none heard, said `is_syncing: false` for ever, so that clients kept giving it their votes. It now says `true` after three such slots, until a peer answers.

It still serves what it holds of such a slot. The delivery promise owes it the votes on its own side of a cut, however few nodes are there, and it cannot know whether there are others.
`witnessed` in `/sealcast/v1/slots` tells those slots apart afterwards. A reader who looks at neither takes a part for the whole, so that is a known issue: `known_issue_95_a_slot_in_which_a_node_heard_nobody_is_not_served_as_final`.

**Tests.** `a_node_that_hears_nobody_while_votes_spread_is_cut_off_until_it_has_caught_up` and `three_slots_of_peers_that_do_not_hear_it_show_a_cut_until_one_answers`. The tester's script now gets a 206 in both slots.

**Cost.** A load balancer drops such a node two slots sooner.

**Attacked.** A tester who wrote none of it made four cuts. `is_syncing` was true after three slots, and the node was well within a slot of the healing. Once, a node that nobody heard gave a 200 for `health` through those three slots (measured).
