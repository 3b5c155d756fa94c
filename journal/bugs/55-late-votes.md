# 55. Late votes miss many nodes with no fault

**Open.** Figures are simulated, at `2a7fa1c`.

**How it shows.** A vote that comes by three-quarters slot must be at every connected node by the end. In `box-128-thin`, which has no fault, 10,200 of 166,400 nodes and duties ended the slot without one, and so did some node in 1 of 20 small random networks.
Those runs passed, because the checker asked only that one other node had the vote.

**Cause.** A source holds a late vote for a wave at three-quarters slot, and three hops and any repair do not fit in what is left. After the deadline a source in doubt sends no further copies, so two hostile mergers, or two whose clocks are ahead, lose the vote.

**The checker is mended.** Its clause `late_delivered` asks for every node that stays connected and above the minimum, and a run that breaks it fails. The tests of other things still demand the older `late_spread`,
and let `late_delivered` pass while this bug is open (`Clause::KNOWN_ISSUES`).

**Left to try.** Earlier waves, at 0.667 and 0.76 of the slot, took 10,200 to 329 for 3% more frames. Send a late vote to four gatherers at once, and let doubt go on after the deadline. Most of what then remains is under attack, and is not traced.

**Tests,** which are expected to fail: `known_issue_55_a_late_vote_is_at_every_node_by_the_end` and `known_issue_55_a_late_vote_is_at_every_node_of_a_random_network`, in `lab/sim/src/known_issues.rs`.
