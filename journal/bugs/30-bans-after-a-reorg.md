# 30. After a reorg, honest nodes banned each other for 16 slots

**Partly open:** the slot of the reorg itself. See what is left.

**How it showed.** Three real nodes each followed a beacon node. One got a reorg's block late, or took 150 ms to list the new committees. The nodes banned each other,
and held 2 or 4 of 6 votes for the next 15 slots, long after they agreed again.

**Cause.** A frame named its slot, but not the committees that its seats were of. Under other committees a true vote has a false signature, and that convicts.

**Fix.** Every frame that a node sends holds a hash of the slot's seating. One with another hash is refused whole and without blame, as `other_committees`.
Its probe is not answered, so both sides see a split, and mend it as they mend any. Its originals are kept, and counted if the node takes that seating after all.
A frame with no hash is judged by the receiver's seats, so a simple client need not compute it. A wrong hash gains an attacker nothing, since nothing in such a frame is checked.

**Tests.** `a_reorg_that_one_node_hears_of_late_costs_no_later_slot`, `a_node_that_voted_just_before_a_reorg_loses_no_later_slot` and
`the_slot_of_a_reorg_is_delivered_though_some_nodes_hear_of_it_late` on whole cores, and `interop/test_reorg_bans.py` on real nodes. The fuzzer now allows no ban of an honest node after a reorg either.

**Cost.** Five bytes a frame, and a pass over the slot's seats when it is prepared. The frames' version is 4, so old and new nodes do not talk to each other, and a network must upgrade together.

**What is left.** A node that has counted a vote under the old committees keeps them for that one slot, since a best aggregate never loses a vote. It is then apart from the others until the slot ends.
`known_issue_30_a_node_that_voted_just_before_a_reorg_gets_that_slots_votes` is expected to fail. Two fixes were built in the core, and each broke the counting promise in that test's network.
- Begin the slot anew. The node then gets all 800 new votes, but the 100 that it had accepted leave its aggregates.
- The same, but go on serving the old totals too. One duty and value then has two aggregates, whose bits are of different committees.

Left to try: the second, with the old totals' values barred from the new seating, and their forwards charged to it. Every reader of a slot's aggregates (`liveness`, the ledger, `recent`) would then have to know two sets of committees.
It takes a reorg that changes the running slot's committees, which is one deeper than an epoch.

**Attacked.** A second reader gave every node of 300 networks four reorgs of one slot, back and forth and each at its own time. Nobody was banned, the next slot was always whole, and so was that slot unless a node had counted a vote under other committees.
In 5,000 fresh wild networks of the fuzzer no honest node was banned either. Real beacon nodes were not tried again.

**Outcome.** Votes under the new committees now reach the beacon nodes even with `--no-hand-over`. That the node's own aggregates of that slot fit no block is a limit in the manual. See [across-a-restart](../across-a-restart.md).
