# 1. A node said "did not vote" of a slot that it had not seen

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

**What is left.** A split that leaves the node some peers, or one hostile peer that is all it can hear, passes every test that one node can make. Nor can it see
a vote for a value that its chain does not know. The guide to keys calls the watch a safety net for that reason.
