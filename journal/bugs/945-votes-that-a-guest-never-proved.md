# 945. Four ways in which a node off the roster did not prove a vote, so that its key was denied

**Found by** a model that tested the core on real processes. In the first case a second signer passed its watch and signed beside the first.

| how it showed | cause | fix |
| --- | --- | --- |
| The node's chain client was down, and a client went on posting | Proofs left only while a slot ran | They go to the last roster that it knew |
| Of 400 late singles, a third were denied | It proved the first 256 of each slot | The rest wait, and leave at 200 a second |
| Most roster nodes had no inbound port, and the node had a stale network file | With nobody answering, it drew three of the whole roster | It prefers those that have sent other constants, and then those with a port |
| Its clock was 200 ms behind, and a vote came at the very end | It proved that at the slot's end by its own clock, after others had answered | A vote of the last 750 ms is proved at once |

**Tests.** `a_vote_at_a_stranger_whose_chain_is_down_is_not_denied`, `many_votes_all_leave_in_time_and_take_bounded_room`,
`a_stranger_that_nobody_answers_proves_its_votes_to_nodes_that_it_can_call` and `a_last_vote_at_a_stranger_whose_clock_is_half_a_second_behind_is_not_denied`.

**What it broke.** At first those last votes waited in one line with the refused. A model that attacked the fix posted 1,200, and a refused one behind them was denied.
They now have a line of their own, which ends with the slot (`a_strangers_refused_vote_does_not_wait_for_its_many_counted_ones`).

**Cost.** Up to 40 kB a second to each of three nodes, and 2 MiB of waiting proofs.

**Thousands of late singles** were still proved only after their epoch was first asked about. They now leave as sums ([bug 1061](1061-refused-votes-were-proved-too-slowly.md)).

**Left.** A node that has had no epoch since it started talks to nobody, and is [as one that is cut off](940-denied-behind-a-cut.md).
