# 50. A clock that was ahead cost the slot that it showed

**One case is open:** see the end.

**How it showed.** A clock was 5 to 7 s ahead for under a second. In the next slot, for all of which it was right, the node held no vote and refused valid ones as `slot_over`.
And votes that its signer had released meanwhile never reached its peers.

**Cause.** A slot that was begun and ended under the wrong clock had ended for good. If it had only been begun, it began again, but its originals had used up their tries on peers that refused them as too early.

**Fix.** Rule 1. A slot that ended with no votes is run again, if the clock is back by more than 500 ms before its end. A slot that begins again sends all its originals and cells anew.

**Tests.** `a_slot_whose_end_a_wrong_clock_has_shown_is_run_when_it_comes` and `votes_that_were_released_under_a_wrong_clock_are_sent_when_their_slot_comes`.
The operator's `a_clock_that_leaps_ahead_and_comes_back` test asserted that such a slot stays empty, and now asks for all its votes.

**Cost.** None in a slot with a right clock.

**What is left.** A slot in which a vote was counted under the wrong clock stays ended, since its aggregates have been served as final. That takes a feed which shares the wrong clock, as the development chain's does.
To try: keep such a slot's state after a leap, go on from there, and serve nothing of it as final meanwhile. `known_issue_50_a_slot_in_which_a_wrong_clock_had_votes_counted_is_run_when_it_comes` shows it.

**Attacked.** A second reader stepped up to three clocks at random in 1,500 networks, and in 20 a node still lost a whole slot. Its clock had come back in two steps, the first into that slot's last 500 ms. The core refused the slot there, and the driver never offered it again.
The driver now keeps such a slot until the core would take it, and none of the 1,500 fails. `a_clock_that_comes_back_by_way_of_a_slots_last_moments_does_not_cost_that_slot` shows it on a real node.
The changed test had asserted the loss, and asks for more now.
Another reader found the driver's new condition equal to the core's, though the 500 ms are written out in both, and ran both tests of leaping clocks.
