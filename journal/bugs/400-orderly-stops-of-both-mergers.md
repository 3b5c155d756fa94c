# 400. Orderly stops of both its mergers lost a confirmed vote

**Fixed,** and so is the smaller bug that the fix brought.

**Who found it.** A tester of the core, on real processes.

**How it showed.** Six votes got a 200 early in a slot. The twin of their node got a SIGTERM, and then that node did. Six healthy nodes ended the slot without the votes, and said that they were not cast, in 6 of 6 slots (measured).
So they did if a follower was the source, and it and both mergers were stopped in turn. Twins are neighbours on the roster, so one operator's shutdown can do this.

**Cause.** A stop waited only for the node's own votes, and took a merger's acknowledgement for safety. A merger left at once with what it had acknowledged and held for its cell.

**Fix.** Rule 20. A node that stops acknowledges nothing more, sends its cells and totals at once, and gives two more gatherers those of its own votes that no sum has shown. It goes on for 150 ms to do so.

**Tests.** `an_early_vote_that_was_confirmed_outlives_orderly_stops_of_both_its_mergers` on real nodes, and the first two in `column/tests/leaving.rs`. The tester's two cases now keep all votes in 6 of 6 slots.

**Cost.** Every stop of a node with peers takes 150 ms longer. The wait is fixed, so a node that gets no CPU in that time leaves as a crashed one does.

**Attacked,** by a tester who did not write the fix, on real processes. Orderly stops kept every confirmed vote in 82 of 82 slots, with no false aggregate and no ban (measured).

**The fix brought a smaller bug.** If all of a row's mergers stop early and start again at once, with round trips of 360 ms, their followers can lack owed votes at two-thirds slot. They have them by the end.
That was so in 15 of 17 runs in a network's third slot, for none of 14 before the fix, in 1 of 4 in its fourth, and never later or at 240 ms (measured). We infer that the early total makes a follower wait for a supplier whose new life does not know it.
We had the merger offer its votes first, so that its followers turn to another. Of 33 such cases that missed on whole cores, 15 still did (simulated), so that was not kept. The fix stays, since the old bug lost confirmed votes.

**That is mended too,** in simulation only: a follower now gives up a supplier that sends a thin total before one-third slot, and keeps that total for the last call. The test is `the_early_total_of_a_merger_that_stops_makes_no_follower_late`.
