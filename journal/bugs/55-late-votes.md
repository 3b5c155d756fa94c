# 55. Late votes miss many nodes with no fault

**Open.** It is now rare, but for thin links with skewed clocks. The review of `2a7fa1c` found it. Figures are simulated, at that commit unless they say otherwise.

**How it shows.** A vote that comes by three-quarters slot must be at every connected node by the end. In `box-128-thin`, which has no fault, 10,200 of 166,400 nodes and duties ended the slot without one, and so did some node in 1 of 20 small random networks.
Those runs passed, because the checker asked only that one other node had the vote.

**Cause.** A source holds a late vote for a wave at three-quarters slot, and three hops and any repair do not fit in what is left. After the deadline a source in doubt sends no further copies, so two hostile mergers, or two whose clocks are ahead, lose the vote.

**The checker is mended.** Its clause `late_delivered` asks for every node that stays connected and above the minimum, and a run that breaks it fails. The tests of other things still demand the older `late_spread`,
and let `late_delivered` pass while this bug is open (`Clause::KNOWN_ISSUES`). The simulated ones do so only up to [a saved count](../saved-counts.md).

**Mended so far.** There is one more wave, at the deadline, and the next is at 0.76 (`a_late_vote_leaves_at_the_deadline_or_else_as_soon_as_the_last_that_must_be_spread`). Of 1,500 fresh small networks, 47 then broke the clause, for 59 without.
The wave costs frames only in slots with late votes.

Since then, repair after the deadline is as fast as before it: rounds keep their pace, doubt sends copies, stuck answers are cut, and in a small network a late vote goes to four gatherers at once. `tests/late.rs` has a test for each.
In three slots of `box-128-thin` that takes the breaks from 146 to none on one seed, for a third more bytes. Of 500 fresh small networks, 5 break the clause, all under attack.

The promise check found that a client's repeated batch could then cost a check, to serve a stuck answer. After the deadline it is no longer kept (`a_clients_repeat_costs_no_check_although_an_answer_is_stuck_on_it`).

Tracing the rest of `box-128-thin` gave two more wrong rules. A cell that came just too late for the wave at 0.76 was taken for an early one of the wave at 0.9, and waited half a second for that, until nothing could be checked any more.
Now nothing waits for the last wave (`a_late_cell_that_has_missed_its_wave_does_not_wait_for_the_last`). On six fresh seeds of ten slots that took the breaks from 42 to 6, with as many frames. Keeping that wave only from its own time on left 9.
And a sum waited for a far merger's turn even past the slot's end. What is hurried before the deadline is now hurried before the end too (`a_sum_waits_for_another_mergers_answer_only_while_it_can_still_be_counted`).

**What is left.** Before these two mends, 38 of 2,471 fresh small networks broke the clause, and 37 of them had an attacker. With them, 33 of the 38 still do. Mostly a censor or an attacker's overlapping batches hold the votes up, as in bugs 60 and 61, whose attempts failed.
The one without has half its nodes lose their disks as a one-way cut begins, with round trips of 359 ms. `box-128-thin` still breaks it at the three nodes of its smallest row, each of which merges 16 committees on a fifth of a core.
At `9857cb7`, its first ten slots, which have no fault, broke the clause on none of 16 seeds. The whole, whose clocks are skewed from then on, did on 8 of 10. The first test below has two of those.

**Tests,** which are expected to fail: `known_issue_55_a_late_vote_is_at_every_node_by_the_end` and `known_issue_55_a_late_vote_is_at_every_node_of_a_random_network`, in `lab/sim/src/known_issues.rs`.
Seed 1700035 of `fuzz_fair` passes now, as `a_late_single_reaches_a_builder_among_hostile_nodes`.

**After a late block,** when most votes are late, it was far worse, and had [causes of its own](../late-blocks.md).

**Attacked.** A second reader read the added wave. Its time comes from the slot's timetable, and it carries only votes that are not owed, so a peer cannot hold an owed
vote for it. A hostile node that sent 68 late singles to each of 23 others delayed no owed vote past the deadline, in 20 runs of whole cores (simulated).
A tester of the later rules found late votes complete in 800 of 800 final readings, on 4 to 24 real nodes under kills, pauses and cuts (measured).

**Attacked after the last mends.** A tester read both mends and found no fault. Late votes, cast until 0.74 of the slot, were at every connected node by the end in four drawn runs of 24 slots on 4 to 10 real nodes under kills, pauses and splits, and where they had to pass through a builder at round trips of up to 380 ms (measured). Thin links and attackers were not run.

**Both cells lost.** If both twins' frames to the other rows are lost for 160 ms at three-quarters slot, 43 of 48 nodes end the slot without that wave's vote (simulated). A cell is sent only once. We infer that too few digests then sample the one row that holds more.
That is mended: near the slot's end, a node [asks the peer that showed more](../stalled-nodes.md#each-change). The test is `a_late_vote_outlives_the_loss_of_both_its_cells`.
Since then, two of six fresh seeds of `box-128-thin` break the clause, 2 and 12 times, and the saved ones still do.

**With ordinary faults.** Of 300 drawn networks of 128 nodes in 15 rows, with crashes, pauses and cuts, none missed the deadline, and 12 lost late votes, 266 in all (simulated). One-way cuts caused 256.
In the two that we traced, a merger beyond the cut still sent a follower its totals, and those crossed what a near merger had given it. Only mergers have sums cut, so the votes stayed on that follower's shelf.
That is [bug 724](724-a-lost-peers-sum-did-not-fit.md). Faults after the deadline are [bug 722](722-no-watch-after-the-deadline.md).
