# 50. A clock that was ahead cost the slot that it showed

**One case is open,** and has [no fix](no-fix.md#a-slot-that-a-leap-cut-short): see what is left.

**How it showed.** A clock was 5 to 7 s ahead for under a second. In the next slot, for all of which it was right, the node held no vote and refused valid ones as `slot_over`.
And votes that its signer had released meanwhile never reached its peers.

**Cause.** A slot that was begun and ended under the wrong clock had ended for good. If it had only been begun, it began again, but its originals had used up their tries on peers that refused them as too early.

**Fix.** Rule 1. A slot that ended with no votes is run again, if the clock is back by more than 500 ms before its end. A slot that begins again sends all its originals and cells anew.

**Tests.** `a_slot_whose_end_a_wrong_clock_has_shown_is_run_when_it_comes` and `votes_that_were_released_under_a_wrong_clock_are_sent_when_their_slot_comes`.
The operator's `a_clock_that_leaps_ahead_and_comes_back...` test asserted that such a slot stays empty, and now asks for all its votes.

**Cost.** None in a slot with a right clock.

**A slot with our own votes.** If the node's own signer or a client had voted under the wrong clock, the slot still stayed ended. Now the core keeps the duties of a slot that ended with only its own votes, if the roster has others and
no peer has asked for, acknowledged or shown one. If that slot comes after all, it goes on with the same tallies and the same record of forwards, so no aggregate loses a vote, and nothing is signed again. The node then takes it out of its history.
It keeps up to 64 such slots and 16,384 votes, which a node that is only cut off pays for too. The tests are `a_slot_in_which_a_wrong_clock_had_votes_counted_is_run_when_it_comes`, which was the expected failure, and
`a_slot_in_which_a_wrong_clock_had_a_vote_counted_is_run_when_it_comes` on real nodes. The first try forgot who had been given answers, and the fuzzer broke the quota of answers with it; so a request now counts as a peer's part in the slot.

**What is left.** A slot that peers had a part in stays ended if a leap of the clock cuts it short, and so does any slot with votes on a roster of one. Its aggregates have been served as final. The node cannot tell a clock that
is put right from one that is wrongly put back after the slot's true end, and in that case to go on would count votes after the end. `known_issue_50_a_slot_that_a_leap_of_the_clock_cut_short_goes_on` shows it.

**Attacked.** A second reader stepped up to three clocks at random in 1,500 networks, and in 20 a node still lost a whole slot. Its clock had come back in two steps, the first into that slot's last 500 ms. The core refused the slot there, and the driver never offered it again.
The driver now keeps such a slot until the core would take it, and none of the 1,500 fails. `a_clock_that_comes_back_by_way_of_a_slots_last_moments_does_not_cost_that_slot` shows it on a real node.
The changed test had asserted the loss, and asks for more now.
Another reader found the driver's new condition equal to the core's, though the 500 ms are written out in both, and ran both tests of leaping clocks.

A tester of the later fix let a clock leap two slots ahead, take a client's votes there, leap on and come back. In 5 of 5 cases the slot then ran whole, and meanwhile got a 503 (measured). It did not try a signer inside the node.

**Outcome.** What is left is a limit in the manual. See [across-a-restart](../across-a-restart.md).
