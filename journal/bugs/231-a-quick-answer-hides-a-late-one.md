# 231. A quick answer from a slow clock hid a late one from a right clock

**Found by** a second reader of the fix of [bug 200](200-beacon-nodes-late-answer.md).

**How it showed.** A node voted, was killed, and started on an empty disk with its clock 2.5 s slow. A spare shared that clock, and answered at once. The other beacon node was right, and took 2.7 s. All 8 keys voted again in that slot (measured, 12 s slots).

**Cause.** Any narrow reading ended the doubt, and any prompt one put slow ones out of account. Nor would the doubt have helped: only a signer's *first* report bounded its start from above.

**Fix.** The later bound is the highest of all beacon nodes, however slowly they answered, and every report of it counts for the floor: [chain-time](../chain-time.md).

**Tests.** `a_quick_answer_from_a_slow_clock_does_not_hide_a_late_one_from_a_right_clock`, `a_beacon_node_with_a_slow_clock_that_answers_first_does_not_reopen_the_slot_of_the_start`, and the random test of [bug 230](230-a-slow-clock-inside-a-reading.md). Each fails without the fix.

**Cost.** A spare that answers slowly raises the floor by its delay, which can cost a start one more slot, and on a chain with epochs the rest of that epoch. A slow spare whose clock is ahead now bars a signer as a prompt one does ([bug 32](32-spare-whose-clock-is-ahead.md)).

**Not covered.** Until the right one has answered at all, the signer has heard only slow clocks. To wait for every beacon node would let one dead spare silence it.
If all of them share the signer's slow clock, it reads just what it would with right clocks and an earlier start, and on an empty disk it **can vote twice**. Its node's [peers now bar that](../peers-time.md): `a_slow_clock_that_every_beacon_node_shares_reopens_no_slot_if_the_peers_are_right`. Without them it is a limit.

**Attacked.** A tester broke it: a right spare was not counted if another node gave the heads, or if it was syncing or optimistic ([bug 280](280-a-right-spare-is-not-counted.md)). The fix also lets a spare's slow answer silence a signer that is already voting ([bug 282](282-a-spares-slow-answer.md)).
