# 95. A node that was cut off said `ready` for three slots

**Mended as far as it can be:** every outlet [is marked](../api-answers.md#the-mark). A cut-off node still gives a 200, and [must](no-fix.md#what-a-node-that-is-cut-off-serves), which is now a limit in the manual.

**Found by** a tester of the core.

**How it showed.** A builder's link was down for 8 s. It served those slots with 0 of 48 votes, and `health` was 200 throughout. The guide said to look there.

**Cause.** Readiness lapsed only after three slots with no peer.

**Fix.** A node that has heard no roster peer from one third until two thirds, and for a second at least, is not ready until an eighth of a slot after it hears one.
The same tester found that a node which heard its peers, and which none heard, said `is_syncing: false` for ever, so that clients kept giving it their votes. It now says `true` after three such slots, until a peer answers.

It still serves what it holds of such a slot. The delivery promise owes it the votes on its own side of a cut, however few nodes are there, and it cannot know whether there are others.
A reader who looks only at the status takes a part for the whole, which was a known issue until the manual took it as a limit.

**Tests.** `a_node_that_hears_nobody_while_votes_spread_is_cut_off_until_it_has_caught_up` and `three_slots_of_peers_that_do_not_hear_it_show_a_cut_until_one_answers`. The tester's script now gets a 206 in both slots.

**Cost.** A load balancer drops such a node two slots sooner.

**Attacked.** A tester who wrote none of it made four cuts. `is_syncing` was true after three slots, and the node was well within a slot of the healing. Once, a node that nobody heard gave a 200 for `health` through those three slots (measured).

**Mended again.** A node that no peer has answered for a second, from one-third slot on, is now not ready, whether or not it hears them. In the tester's script `health` is 206 two slots sooner (measured).
And the reply itself says what the node does not know: `aggregates/{slot}` has `witnessed`, and it and `attestations/{slot}` have the header `Sealcast-Witnessed`, for a running slot, an ended one, and after a restart.

The tests are `a_node_that_no_peer_answers_knows_by_two_thirds_and_until_one_does` and `a_node_that_heard_nobody_says_so_with_the_slots_aggregates_and_after_a_restart_too`. Each fails without its fix, and so do the two above.

**What that costs.** A node whose only peers stand still for a second is not ready meanwhile. A kept slot has one more byte on disk. This release reads the older files as not witnessed, and the older one passes over the new.

**Attacked once more**, by a tester who did not write the fix, on real processes (measured, as a rule one run of each case). In rosters of 2 and 6, a node was cut off for three slots. It was unready by 0.75 of the first, and ready again by 0.75 of the first slot after the healing. The other five stayed ready. One-way cuts were not tried.
