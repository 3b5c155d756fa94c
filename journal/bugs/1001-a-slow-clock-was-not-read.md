# 1001. A node with a slow clock went unread just after a pause

**Mended.** Found by a model that ran 64 slots of pauses and cuts on real processes: `complete` broke once in 108,188 checks, as one node's aggregates "were not read at two-thirds slot".
That run's records were not kept, so we infer that it had this cause. All figures are measured.

**To reproduce:** a `clock-skew` of -70 ms, and a `pause` of the same node that ends between 250 and 430 ms before two-thirds slot.

| nodes that were paused so, over 12 slots | readings missing |
| --- | --- |
| two whose clocks were 70 ms behind | 9 |
| two that were 70 ms ahead, two with a slow CPU, and two with no other fault | 0 |

**Cause.** A node that has stood still catches up for an eighth of a slot, and meanwhile tells readers to ask again. From two-thirds slot on it answers anyway, but by its own clock. The launcher asked once, by true time.
The node was right, and so was the checker, which takes any reading between the deadline and the slot's end.

**Fix.** The launcher asks once more, when the node's clock shows two-thirds slot. It does so only for a node that is owed nothing in the slot, so one that is owed votes must still answer at the true deadline. The checker is unchanged.

**A wrong guess:** that it took a long run, or a cut. 64 slots of pauses and cuts at every phase, on 25 nodes with true clocks, passed.

**Test.** `only_a_node_that_is_owed_nothing_is_asked_again_and_only_when_its_slow_clock_shows_two_thirds`, in `lab/devnet/src/reads.rs`.
