# 66. With one beacon node, the old head's value can be learnt too late

**How it showed.** A node's only beacon node was away for a slot, and was then slow to say what the new block builds on. The node lacked the others' votes for the old head at two-thirds slot, and had them only by the slot's end.
A second reader found it by reading, and showed it on real processes.

**Cause.** A late change to the fix of [bug 35](35-old-values.md) stopped the answer about the parent from waking the node, on the wrong argument that the look at one-third slot would tell of it. That answer can come after the look.

**Open.** A mend, `54a9512`, had that answer cause one more look, and passed the test below. It was undone, since with it
`beacon_lives::orders::no_order_of_blocks_clocks_and_disks_ends_in_a_double_vote` missed its last vote in 3 of 12 runs (measured). No run voted twice.

**Left to try.** That test moves its clock once it has heard news twice, so one more look may let it go on before the feed has seen the new time. This is a guess from reading.
If it holds, the test should wait for a look that began after the time was moved, a second reader should check that change, and the mend can come back.

**Test.** `test_known_issue_66_old_heads_votes_count_in_time_if_the_blocks_parent_is_told_after_they_are_due`, in `interop/`, is expected to fail.
