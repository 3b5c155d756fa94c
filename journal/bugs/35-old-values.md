# 35. Old values were served and signed

| how it showed | cause |
| --- | --- |
| Beside a beacon node that keeps its first answer for the slot, as Prysm long did, 40 of 40 votes were for the block before. Its other clients got the same. | We asked at each slot's start, before the block. |
| Beside one that took 0.27 of a slot for each value, no vote was ever cast. | The time was taken only from a prompt answer, and the value counted towards that. |
| After one slow `node/syncing`, all voted for the block before. | An answer was the last word by when it came, and not by when it was asked for. |
| With the only beacon node optimistic, its earlier value was still signed and served. | Reports outlived their node's standing. |
| After catching up by 20 blocks, all voted for the 16th. | Each head was asked about, and the 17th value in a slot was an error. |

**Fix.** A node asks when a stock client would. At a slot's start, and on a client's question, it reads only `node/syncing`. It asks for the value once the slot's block is known,
by an event or by `head_slot`, or when votes are due. Each of the two answers is judged by its own delay, and a client waits with the node for a slow one. A node that becomes unusable has
its report withdrawn. A value beyond the limit is no error, and four places are kept for the slot's own blocks.

Others may still vote for the old head, and those votes must be counted. So that value is now made from the last slot's, as `Feed::expected_values`. In an epoch's first slot there is one for each
likely source. Such a value goes only to the core: it is never signed, served or taken as a source.

**Tests.** The `test_35_` stories of `interop/test_faulty_beacon_nodes.py`, of which `votes_for_the_old_head_are_still_counted` guards what worked before, and `feed/tests.rs`. All five first reproductions pass.

**Cost.** One request fewer in each slot. In an epoch's first slot the core knows one more value.
With `--no-hand-over` the value is still asked for a little before the deadline, so a beacon node that caches can miss a block that comes in between.

**A beacon node that has never been prompt.** The chain's time was still taken only from a `node/syncing` that came within a quarter slot, so beside such a node no signer ever started.
Until there is a prompt answer, the feed now keeps the range that each node's last slow one allows, from its `Date` to a second and the whole delay later. It tells the signer a slot that has begun, and how many more may have.
The ceiling goes by the first and the floor by the last. A signer apart reads both from a new header, `Sealcast-Rough-Slot`. For one that does not know the header, `head_slot` is 0 unless the two are the same.

*Why it is safe.* If the clock of any beacon node that was heard is right, the present is at or before the range's end, whatever our own clock says. So the floor is no lower than an exact report would make it, and it never sinks.
If none is ahead, the present is at or after the range's start, so nothing is signed that an exact report would not allow. The limits on sources follow from those two. Once any answer has been prompt, all is as before.
As beside a prompt node, a signer that has lost its disk is not safe if its own clock and all those that it has heard are slow together.

`slow_answers_bound_the_present_slot_whatever_our_clock_says` tries delays of up to two slots, with the stamp at their start, middle and end. `no_clock_and_no_rough_report_ends_in_a_double_or_surround_vote` plays 720 pairs of lives,
and fails if floor and ceiling go by the same end, whichever that is. `test_35_a_signer_votes_beside_a_beacon_node_that_has_never_been_prompt`, which was the known issue, passes unchanged.
The cost is that such a signer may start as much later as an answer is slow, and a second more. If that crosses an epoch's start, it sits out that epoch too.

A second reader followed both ends of the range to each signer, and found no way to a conflict. But the value still waited for two slow answers in a row, that of the slot's start and then its own, so a delay of a third of a slot
made every vote late for its aggregators. Beside a node whose last answer was slow, a look that asks for no value is now dropped once the value is wanted (`test_35_neither_kind_of_signer_waits_for_two_slow_answers_in_a_row`).

**Attacked.** The fix had a new miss: after a start, or any slot in which the beacon node gave no value, there was nothing to make the old head's value from, and others' votes for it
were not counted. The node now reads the parent of the slot's block in that case, and makes the value from that. `test_35_votes_for_the_old_head_are_counted_after_a_slot_without_values`
fails without it. The second reader also followed `expected_values` to each of its uses: the core, the votes restored after a restart, and waking the signer. None signs or serves
such a value, or takes a source from it.

A third reader read how that value is made, and found that it only adds to `expected_values`.
Another read the later change by which, with one beacon node, the answer about the parent no longer woke the node. The value could then come too late for votes that were owed,
as real processes showed. That is [bug 66](66-old-heads-value-told-too-late.md), and is mended.

**Attacked again.** A tester ran 131 lives with `kill -9`, wiped disks, wrong clocks and a new fork each time, and found no conflict. Beside a beacon node that was slow from the start, 192 of 192 votes were cast (measured).
