# 66. With one beacon node, the old head's value could be learnt too late

**How it showed.** A node's only beacon node was away for a slot, and was then slow to say what the new block builds on. The node lacked the others' votes for the old head at two-thirds slot, and had them only by the slot's end.
A second reader found it by reading, and showed it on real processes.

**Cause.** A late change to the fix of [bug 35](35-old-values.md) stopped the answer about the parent from waking the node, on the wrong argument that the look at one-third slot would tell of it. That answer can come after the look.

**Fix.** With one beacon node, that answer now causes one more look, which wakes the node as any does.

**Test.** `test_66_votes_for_the_old_head_are_counted_in_time_if_the_blocks_parent_is_told_after_they_are_due`, in `interop/`. It fails without the fix.

**Cost.** One more look at the beacon node, in a slot that follows one with no values. Nobody else has attacked this fix.
