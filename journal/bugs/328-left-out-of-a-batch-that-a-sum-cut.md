# 328. Votes that every node held were called left out, if a sum had cut across their batch

**Found by** a tester of the core, on real processes with no fault.

**How it showed.** A batch was posted to a follower at about one-third slot, and one member's single to a merger. All nodes ended with all votes. The follower said `left_out`, blamed a peer, and raised the alert: 13 cases in 8 slots (measured).

**Cause.** A third of the kind of [bug 97](97-false-left-out.md). Once a total has cut across a node's own batch, the core asks for those seats no more, so no later sum shows them.

**Fix.** The rest of an acknowledged batch of which peers have shown only a part is `unknown`, for the reason `cut_across`, and is no failure.

**Test.** `an_acknowledged_batch_is_proved_until_it_is_shown_and_is_not_called_left_out_if_a_sum_cut_across_it`.

**Cost.** Such a vote raises no alert in the rare case that it is lost ([bug 52](52-overlaps-cut-by-the-wrong-node.md)).

**Attacked.** A tester read the change, and ran the finder's script again: of 64 cases 52 were `delivered`, 12 `unknown`, and none `left_out`. A cut batch that is truly lost was not tried.
