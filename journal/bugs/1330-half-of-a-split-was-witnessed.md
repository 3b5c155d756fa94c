# 1330. One side of a split said `witnessed`

**Found by** a model that checked a record of clients' requests under faults.

**How it showed.** 48 nodes were split about in half after one-third slot. Up to five a slot, on both sides, called the ended slot witnessed. With 12 rows, nodes said so at the next deadline too, with 279 of 728 votes.
A split before one-third slot did it in the same slot: at the deadline, 21 or more of 48 nodes in 12 rows said `true` with half of the votes, in 5 splits of 5. Now none does (measured).

**Cause.** An operator counted as in reach if its vote had come, even before the cut. The sample that was to correct this came from the peers that the core had dealt with, and repair fills those with the node's own side. It also had no margin for chance.
A running slot went by that verdict and by the same peers, and never by its own votes.

**Fix.** A [poll](../polling-the-roster.md) of a fair sample must show over two thirds of the roster. A running slot is not witnessed while the last poll is open past one-third slot, and from the deadline on it is held to the rule for an ended slot.

**Tests.** `no_half_of_a_split_finds_a_quorum_though_all_that_it_has_dealt_with_answer` and the three beside it, and `a_running_slot_with_half_of_the_votes_has_no_quorum_at_the_deadline_until_the_rest_come`.

**Cost** (calculated). Up to 20 more questions a slot and as many answers, and none at a roster node that already asks all. A guest calls up to 20 more nodes. The simulator does not charge the poll.
48 nodes and a builder said `true` in all 416 readings at the deadline and all 416 after the end, healthy or with a tenth killed (measured).
