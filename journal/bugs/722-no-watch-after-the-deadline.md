# 722. After the deadline, a fault went unnoticed until the slot was over

**Fixed, but for faults that leave no time.** Found by a model that drew faults near the slot's end. It is a part of [bug 55](55-late-votes.md). Figures are simulated.

**How it showed.** A third of 128 nodes were cut off at 0.76 of the slot. A follower first asked for the late votes that it lacked at 0.965.

**Cause.** A missing total shows that owed votes are amiss, and pulses find a split. Late votes had neither. Calm rounds were left out, and a digest that got no reply counted as calm.

**Fix.** Rules 6 and 9. The last wave that must reach everyone is watched with pulses, as the owed one is. After the deadline no round is left out, and a step that waited for a probe is taken at once, as before it.

| of 300 networks with a fault after the deadline, or a one-way cut | lost late votes |
| --- | --- |
| before | 21 |
| with every round | 12 |
| with pulses | 7 |
| with all of it | 5, two of them by [bug 724](724-a-lost-peers-sum-did-not-fit.md) |

On 300 fresh ones, with 723 to 725 too, 3 did.

**Test.** `late_votes_outlive_a_split_that_begins_with_their_wave`, which fails on all four seeds without the rule.

**Cost.** See [the scorecard](../cost-of-the-fixes.md#after-bugs-721-to-813).

**What failed.** Over a large network's bridges, nine nodes in ten lose late votes, since a troubled source keeps those until the deadline. On one seed of the scorecard's `bridges`:

| they leave | nodes and duties that lose late votes | misses |
| --- | --- | --- |
| at the deadline, as they still do | 47,113 | 1,244 |
| 300 ms before it | 39,044 | 2,394 |
| at their usual wave | 27 | 2,850 |
| at once | 24 | 6,200 |

The usual wave also gave `half-split/short` 19,336 misses, where other seeds had 1,000 to 2,000. Owed votes come first, so we kept none of these.

After [bug 820](820-a-late-copy-held-up-an-owed-vote.md) we tried again, on seed 81270102, and only for sources that know a go-between and see no lag:

| | late votes lost | misses |
| --- | --- | --- |
| as it is | 35,547 | 22 |
| they leave 400 ms after their usual wave | 3,334 | 180 |
| 250 ms after it | 39 | 315 |
| at their usual wave | 18 | 442 |
| late sums stay apart after the deadline, go-betweens answer less often then, and late repair waits | 36,583 | 14 |

In two traces, late votes reached their own side and were sent to a go-between, but never crossed. Each earlier wave adds misses, so we kept none. They are in `experiments/repair/attacks-and-bridges.patch`.

`known_issue_722_` is expected to fail. It has that case on 200 nodes, where 676 nodes and duties lost a late vote on seed 1.

A third try, on seeds 81270102 and 173400521. A trace showed each head dealing with six go-betweens, whose frames waited up to 600 ms for a core, and late cells waiting 230 ms for the next wave.

| | late votes lost | misses |
| --- | --- | --- |
| in trouble, no cell waits for a wave after the deadline | 35,079 and 44,548 | 77 and 3,168 |
| a head keeps to one go-between | 24,102 and 36,017 | 1,899 and 6,995 |
| both | 16,308 and 29,090 | 1,899 and 6,995 |

The second seed has 48,970 and 3,168 as it is. Even with both, a go-between came to its frames only every 85 ms. Eight nodes are too few to check all that two halves of 800 send them, so we kept none.
