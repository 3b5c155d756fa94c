# 55. Late votes miss many nodes with no fault

**Open.** Figures are simulated, at `2a7fa1c`.

**How it shows.** A vote that comes by three-quarters slot must be at every connected node by the end. In `box-128-thin`, which has no fault, 10,200 of 166,400 nodes and duties ended the slot without one, and so did some node in 1 of 20 small random networks.
Those runs passed, because the checker asked only that one other node had the vote.

**Cause.** A source holds a late vote for a wave at three-quarters slot, and three hops and any repair do not fit in what is left. After the deadline a source in doubt sends no further copies, so two hostile mergers, or two whose clocks are ahead, lose the vote.

**The checker is mended.** Its clause `late_delivered` asks for every node that stays connected and above the minimum, and a run that breaks it fails. The tests of other things still demand the older `late_spread`,
and let `late_delivered` pass while this bug is open (`Clause::KNOWN_ISSUES`).

**Mended so far.** There is one more wave, at the deadline, and the next is at 0.76 (`a_late_vote_leaves_at_the_deadline_or_else_as_soon_as_the_last_that_must_be_spread`). Of 1,500 fresh small networks, 47 then broke the clause, for 59 without.
The wave costs frames only in slots with late votes.

**Left to try.** Send a late vote to four gatherers at once, and let doubt go on after the deadline. Most of what then remains is under attack, and is not traced.

**Tests,** which are expected to fail: `known_issue_55_a_late_vote_is_at_every_node_by_the_end` and `known_issue_55_a_late_vote_is_at_every_node_of_a_random_network`, in `lab/sim/src/known_issues.rs`.
So is `known_issue_55_a_late_single_reaches_a_builder_among_hostile_nodes`, which is seed 1700035 of `fuzz_fair`. Its cause is not traced.

**Attacked.** A second reader read the added wave. Its time comes from the slot's timetable, and it carries only votes that are not owed, so a peer cannot hold an owed
vote for it. A hostile node that sent 68 late singles to each of 23 others delayed no owed vote past the deadline, in 20 runs of whole cores (simulated).
