# 1. A node said "did not vote" of a slot that it had not seen

**Mended** by [asking the other nodes](../asking-who-voted.md), but for [a limit](../../docs/limits.md#watching-for-a-key-that-votes-elsewhere). A cut-off operator's keys are no longer denied (`a_node_that_is_cut_off_is_not_taken_for_one_that_is_down`), nor those that peers keep back, and the quorum is counted, not sampled. What follows is from before that.

**How it showed.** A node was paused through an epoch, started in a slot's last moments, or had no peer. Asked afterwards, it answered `liveness` with `false`,
`voted` with an empty list, and `votes/{slot}` with `not_seen`. Doppelganger protection rests on those answers. With `--watch-epochs`, a signer sent 128 votes
with keys that were voting elsewhere.

**Cause.** "It ran the slot" meant only that the history had an entry, and every slot that was prepared got one. Peers were counted when the question came,
and not in the slot.

**Fix.** The network thread keeps each slot's attendance (`driver/attendance`). A slot is *witnessed* if the node ran from its start, never stood still from
one-third slot on, had a value by two thirds, and heard roster peers from one third to the end, with no silence of over two fifths of a slot (1 s at least). A peer must also be answering it, and
its clock be within a quarter slot of theirs. A roster of one needs no peer. A leap of the clock, a suspended machine and committees that come late all count as
standing still. Of any other slot a "yes" is still given, but a "no" becomes a 503, or `unknown`. That also holds for the ended slots of the running epoch, which
`liveness` used to call false without looking, and for `missed`, since a client may have turned to its spare node. `doctor` no longer calls such duties well.

**Tests.** `a_node_that_was_paused_through_a_slot_neither_serves_it_nor_says_who_did_not_vote` and
`a_node_that_loses_its_peers_is_not_ready_and_says_of_nobody_that_they_did_not_vote` run real nodes, and also require plain answers before or after the fault.
The tests of `attendance` go through the boundaries in virtual time.

`votes_that_reach_nobody_are_counted_as_left_out_and_explained` used to require `missed` of a node with no peers, and now requires `unknown`.

**What failed first.** A thread that was stopped in the middle of a turn set its alarm afterwards, and so seemed only to have slept. That showed once in a run
of real nodes. In another, on a busy machine, 2 of 970 answers of steady nodes were refusals. We did not trace those. The limit on silence was then a quarter
slot, and a calm core is silent around two thirds for 580 ms of a 4 s slot on loopback (measured), and longer with far peers, so we raised it.

**Cost.** A stall of more than an eighth of a slot (250 ms at least) makes a watching signer wait for another epoch. A node with no peers counts no missed
duties, and raises the alert on readiness in their place.

**Attacked.** A second reader found that `liveness` still guessed in three cases, which now get a 503. A node that had been cut off for up to three slots said
`false` of the running one (`a_node_that_has_just_lost_its_peers_does_not_say_who_has_not_voted_in_the_running_slot`). One whose clock was behind said so of slots that
were over for everybody else (`a_node_whose_clock_is_behind_does_not_take_past_slots_for_coming_ones`); it needs up to two slots or 4 s of its peers' packets to find
that out. And after a reorg it read a slot's bits by the new committees, which was found by reading. Also, with short slots a long cut that healed just
before the end left the slot witnessed (`a_long_cut_that_heals_after_two_thirds_leaves_the_slot_unwitnessed`). In the other direction, healthy nodes and builders
witnessed and served every slot, on a busy machine, with slots of 0.5 to 12 s, rosters of one to four, and with votes or none. The two refusals above did not come back
in 970 answers of another such run. Their cause was [bug 96](96-busy-at-a-slots-end.md). The change to the older test is sound.

**Attacked again.** A third reader read those mends, and tested the one for a reorg: `test_01_after_a_reorg_liveness_does_not_read_a_slots_bits_by_the_new_committees`
fails on `2a7fa1c` and passes now. It is half a mend. A validator that has voted, and whose duty a reorg then moves to a later slot, was still called not live.
Few would meet either: beside a beacon chain `liveness` is relayed, and the node answers only if the epoch is spelt oddly, as in `liveness/+1`.

**Reorgs, mended.** `liveness` now reads each slot's bits by the committees that it was run with (`test_01_a_validator_that_voted_before_a_reorg_moved_its_duty_is_still_live`).
Beside a beacon chain the node itself never says `false`, since a vote may be on that chain alone. `voted` refuses an epoch in which it ran a slot with committees that a reorg has replaced.

**Splits, mended.** A node that a split left some peers passed every test above, and spoke for the other side. Now it also works out how much of the roster was in *reach* (`driver/reach`).
A node is in reach if a vote of one of its validators came, or it answered a probe, and out of reach if it stayed silent for an eighth of a slot (250 ms at least) from one third on.
One that has no vote and was not tried is taken to be like the others without votes in its row that were, or to be out of reach if none was. A slot is witnessed only with over two thirds of the roster in reach,
so at most one side of a split answers. That side still says nothing of a validator whose operator's row was half or more out of reach. The running slot goes by the one before, and by who has fallen silent since.
We count nodes and not seats. By seats, a new network whose keys are all being watched could never begin, and one large operator with one peer could speak for everybody.

The tests of `reach` go through the boundaries in virtual time. Those in `splits.rs` run real nodes: `a_node_that_a_split_leaves_some_peers_does_not_say_who_did_not_vote`, which was expected to fail,
one for a lost row, and one that requires plain answers with one node of four down and nobody voting.

**What that costs.** While a third of the roster is down, as one node of three is, no watch and no doppelganger check passes, and no node counts missed duties. The same goes for the keys of a row that is half down.
Dead nodes that stay on the roster count as down. A node also says nothing of the running slot until it has witnessed a whole one. It sends no more than before.

**What is left.** Keys that vote through a group that is cut off with under a third of the roster, and is not most of their operator's row, are still called silent by the rest. That has [no fix](no-fix.md#where-no-node-can-know).
Where a node tries only some of the roster and few validators vote, its reach is an estimate, so a split near one third can fall either way. Hostile peers that answer and keep votes back count as in reach.
Votes for a value that the node's chain does not know are [bug 93](93-votes-that-cannot-be-checked.md).

**Attacked under load.** A tester who wrote none of it ran seven networks of real nodes with kills, stops, pauses and cuts (measured). Of 876 answers under faults, none was a guess. A node that was cut off from 0.5 to 0.74 of a slot
refused in 12 of 12 cases, and healthy rosters of 6 to 24 answered plainly in 644 of 644. Thirty answers denied votes that were cast only at a cut-off node, which is the known issue.

**Thought over again.** A node that has missed the file which added others now denies nothing, as soon as it hears one node of its own roster that has that file ([bug 93](93-votes-that-cannot-be-checked.md)). Nor does one that honest peers have shown more
than it holds ([bug 180](180-denied-while-behind.md)). The rest has [no fix](no-fix.md#where-no-node-can-know), and each part now has a test named `known_issue_01_...`: a group that is cut off,
peers that keep votes back, and a lucky sample. An added node that nobody on the roster knows of was a fourth, and now proves its votes as a stranger does (bug 93).
So do several, unless they are over two thirds of their own roster ([bug 329](329-two-nodes-off-the-roster.md)). Unchecked votes for a stray head can still hide as many that a node was shown and not sent ([bug 331](331-doubts-hide-missing-votes.md)).
