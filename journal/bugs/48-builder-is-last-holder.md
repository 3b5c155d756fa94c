# 48. A builder was the last holder of a sum

**How it showed.** A merger gave a builder its total before one-third slot, and died. Those votes had so reached an honest node in time, and no other node ever got them: 168 misses of 1,424 on real processes.

**Cause.** Promise 1 lets nobody take a merge from off the roster, so no repair can get such a vote back. A guard against this had been taken out to make builders faster.

**Fix.** A node answers no guest until 265 ms after one-third slot, when nothing that arrives can be owed, whoever's clock is right. That covers requests for pieces too, and a node that has left the roster.
A guest's own timetable waits as long, so that it does not take the silence for a fault.

**Tests.** `a_guest_gets_no_sum_while_that_could_make_a_vote_owed`.
`before_one_third_slot_only_the_twin_gets_pieces` asserted that a guest gets an early total, and now asks that of a follower on the roster.
Two tests of the simulator's own model compared the slowest node's settle time, which is now the builder's fixed wait, so they run without a builder.

**Cost.** On `box-128` builders settle after 446 ms at worst, for 282, and the p99 of all nodes is 390 ms, for 293 (simulated). Where all votes are early, builders see them that much later again.
On real nodes, with [all the fixes](../figures-of-0.1.0.md#what-the-fixes-cost), those figures are 437 ms for 372, and 388 for 357 (measured).

**Attacked.** In the 1,500 networks of [bug 46](46-follower-is-last-holder.md)'s second reading, each with a builder, no builder was the only holder of an owed vote. The changed tests are sound. The old one asserted the faulty rule,
and still asks the same of a roster follower. Those of the simulator's model keep their margins, and a builder's fixed wait has no part in what they compare. The planted bug `asks-strangers` is caught at its new anchor.
