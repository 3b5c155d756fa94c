# 336. Votes that were counted again after a restart vanished at the slot's end

**Found by** a tester of the node, on real processes.

**How it showed.** A roster of one confirmed votes at 0.1 of a slot, was killed at 0.3 and came back at once. It served them at 0.95, and gave a 503 from the slot's end on, in 4 of 4 slots. So did three nodes that all restarted (measured).

**Cause.** A slot was final only if the process began 2 s before its two thirds, whatever it had done since.

**Fix.** After a later start the slot is final too, if the node has counted again what it had written down of that slot, and has caught up by the end. It is not witnessed. A node that had no votes of the slot on its disk still gives a 503, so one on a blank disk serves no part as the whole.
A roster of one now also writes down the votes that builders bring it, since no peer could give those back.

**Tests.** `a_slot_that_is_resumed_after_a_late_start_is_final_only_if_the_node_has_caught_up` and `a_lone_node_that_restarts_in_mid_slot_keeps_that_slots_confirmed_votes_after_its_end`.
In the tester's script the node that had confirmed the votes now serves all of them in 8 of 8 slots. The two that had confirmed none give a 503 (measured).

**Cost.** A roster of one writes more, and after a restart lists those builders' votes of that slot as its clients'.

**Not covered.** If every node that held a vote restarts in the slot, and its source has lost it, it is gone, as after an early restart. A slot that is final by this rule then lacks it.

**Attacked,** by a tester who did not write the fix (measured, one run each). When all four nodes of a roster restarted in mid-slot, 5 of 8 slots were served as final with 25 to 29 of the 31 votes that they had served before, though a builder held all.
Three of six that came back cut off served their part in the same way. Each such reply says `"witnessed": false`, and no vote was denied. Before the fix all were a 503. That is [bug 95](95-ready-while-cut-off.md)'s kind. It is not mended. The expected failure `known_issue_336_nodes_that_all_restart_end_the_slot_with_all_that_they_had_served` shows it on whole cores: four that restart at 0.7 of the slot become ready, and one ends with 675 of 900 votes, without those that a builder had brought (simulated). If only one restarts, it does not. The test stands in for the node's restoring, and takes a ready core for a final slot.
In 40 slots with one to four nodes restarted late, no part of a slot was served as witnessed, and one node that came back cut off by itself gave a 503.

**Outcome.** Fixed. Aggregates are written before they are served, and the next life goes on from them. The test is `nodes_that_all_restart_late_end_the_slot_with_all_that_they_had_served`, on real nodes. See [across-a-restart](../across-a-restart.md).
