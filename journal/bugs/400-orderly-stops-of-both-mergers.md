# 400. Orderly stops of both its mergers lost a confirmed vote

**Who found it.** A tester of the core, on real processes.

**How it showed.** Six votes got a 200 early in a slot. The twin of their node got a SIGTERM, and then that node did. Six healthy nodes ended the slot without the votes, and said that they were not cast, in 6 of 6 slots (measured).
So they did if a follower was the source, and it and both mergers were stopped in turn. Twins are neighbours on the roster, so one operator's shutdown can do this.

**Cause.** A stop waited only for the node's own votes, and took a merger's acknowledgement for safety. A merger left at once with what it had acknowledged and held for its cell.

**Fix.** Rule 20. A node that stops acknowledges nothing more, sends its cells and totals at once, and gives two more gatherers those of its own votes that no sum has shown. It goes on for 150 ms to do so.

**Tests.** `an_early_vote_that_was_confirmed_outlives_orderly_stops_of_both_its_mergers` on real nodes, and the first two in `column/tests/leaving.rs`. The tester's two cases now keep all votes in 6 of 6 slots.

**Cost.** Every stop of a node with peers takes 150 ms longer. The wait is fixed, so a node that gets no CPU in that time leaves as a crashed one does.
