# 333. A node whose clock was ahead, or that stood still until the end, denied votes from before the slot's last tenth

**Found by** a tester of the node, on real processes.

**How it showed.** One of six nodes had a clock that was 0.9 s ahead, and knew it. It denied a vote that was confirmed at 0.8 of a 4 s slot, in 8 of 8 slots. Another was paused from 0.78 or 0.83 of a 1 s slot to its end, and denied a vote that came just after, in 2 of 2 (measured).

**Cause.** A slot was witnessed with a clock that was up to a quarter slot out, and with a stall of up to an eighth, or 250 ms, beyond the thread's sleep. Both suppose that the node catches up afterwards, and at the slot's end it cannot.

**Fix.** A clock may be ahead by an eighth of a slot, or 300 ms if that is more. A slot is not witnessed if the thread did not run from before nine tenths until after 0.95, and woke over a twentieth of a slot late, and over 100 ms.

**Tests.** `a_clock_is_out_of_step_if_it_cuts_over_an_eighth_off_the_slot` and `a_short_stall_counts_if_it_begins_before_the_last_tenth_and_leaves_no_time_to_catch_up`. Each has a case that the old limits let pass.
The tester's scripts now give a 503 in all 8 slots with that clock, and in all 9 with a pause. A node that is 250 ms ahead still witnesses 8 of 8 (measured, one run each).

**Cost.** The reading of the clock is too high by the delay one way. So in slots under 4 s, a node whose clock is nearly 250 ms ahead and whose peers are far witnesses nothing until that clock is put right. A busy machine witnesses fewer short slots.

**Not covered.** What is within those limits widens the last moments of [bug 180](180-denied-while-behind.md).

**Attacked,** by a tester who did not write the fix, on real processes (measured). A node whose clock was 0.9 s ahead gave a 503 in 8 of 8 slots. One that was 0.24 s ahead witnessed all 8, and had the vote.
The rule for stalls was read, and met only one drawn run with pauses and steps of the clock, which was clean.
