# 942. After its clock was put back, a node denied a vote that it had counted

**Found by** a model that checked a record of clients' requests under steps of the clock.

**How it showed.** A key voted in slot 2. In slot 3 the clock went back to slot 1. For most of a slot, `liveness` then said `is_live: false`.

**Cause.** It looked only at slots up to the clock's present, and took the duty for one that was still to come. Peers tell a node that it is behind only once in a slot.

**Fix.** It looks at every slot that it holds. And a node whose clock is in or before a slot that it has ended knows at once that it is behind, so it takes no duty for a coming one.

**Test.** `a_node_whose_clock_has_just_been_put_back_denies_no_vote_that_it_has_counted`.

**Cost.** If it was the earlier reading that was wrong, and the node ran slots by it, it gives 503 for coming duties until it has dropped those slots, after 64 at most.

**What it missed.** Models that attacked the fix found two more ways. Nobody was asked about a slot that the clock had gone back before, so a vote that only another node had was denied. And a node that started on an empty disk with a slow clock took past duties for coming ones.
Now an inquiry covers all slots that the node has run, and a duty is to come only once peers have borne out the clock, or if there are none. So a node that has heard nobody gives 503 for coming duties too
(`a_node_that_has_heard_nobody_takes_no_duty_for_a_coming_one`).
At first slots of any later epoch counted for that, so a clock that had been ahead cost 64 slots of answers (`a_node_whose_clock_was_far_ahead_soon_says_again_who_did_not_vote`).
