# 66. With one beacon node, the old head's value could be learnt too late

**How it showed.** A node's only beacon node was away for a slot, and was then slow to say what the new block builds on. The node lacked the others' votes for the old head at two-thirds slot, and had them only by the slot's end.
A second reader found it by reading, and showed it on real processes.

**Cause.** A late change to the fix of [bug 35](35-old-values.md) stopped the answer about the parent from waking the node, on the wrong argument that the look at one-third slot would tell of it. That answer can come after the look.

**Fix.** With one beacon node, that answer now causes one more look, which wakes the node as any does.

**What failed.** This mend was once undone, because `no_order_of_blocks_clocks_and_disks_ends_in_a_double_vote` then missed its last vote in 3 of 12 runs (measured). A trace showed that the test was at fault.
It moves its clock by hand, by up to an epoch at a time, and went on as soon as two looks had ended. With one more look in flight, both could end before the block's event had arrived, and then at every step.
So each event was of a block that was already old. Beside a beacon node that shows its time in no other way, the feed rightly took no time from those, and the signer never started.

The test now waits for each event before it counts the two looks. Its stories and checks are as they were, and it has one more: the first new block must tell the time.
It then passed 102 runs of 102, six at a time on three cores (measured).

**Test.** `test_66_votes_for_the_old_head_are_counted_in_time_if_the_blocks_parent_is_told_after_they_are_due`, in `interop/`. It fails without the fix, and passed 20 runs of 20 on the same crowded cores.

**Checked for chance.** Another reader ran it beside other tests on two cores: it passed 20 of 20 with the fix, and failed 20 of 20 without. The test of orders passed 20 of 20 there, and each of the four
planted bugs that it and its twin must catch failed them in 20 of 20, at the same assertion (measured).

**Cost.** One more look at the beacon node, in a slot that follows one with no values.

**Attacked.** It held in 5 of a tester's 5 timings (measured).
