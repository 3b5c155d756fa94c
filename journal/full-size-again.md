# 2,500 nodes on 125 machines, again

## The question

[The first run](full-size.md#why-they-missed) kept every promise only on the tidy day. The core has since been changed for what we traced there:

| cause in the first run | change |
| --- | --- |
| A fast clock made an owed vote late | Clocks are compared again before one-third slot |
| Late totals were checked only after the deadline | They are counted by the deadline |
| A source turned to other gatherers too late | Alerts reach nodes that merge nothing, and an overdue vote goes to whoever has answered. Stand-ins and new mergers ask their row's sources |
| A whole column was across the cut | A silent column is probed at once |
| A builder passed its ceiling of frames | Hellos to silent nodes are spaced |

**On the final code, are those causes gone on real machines, and which figures may the README state?**

One machine runs 160 real nodes at most, and the simulator's misses were [far out](full-size.md#the-simulator-against-them) last time. The figures are for 2,500 nodes, and the causes showed among their rows and columns.
So the cluster is the first run's: 125 machines of 8 cores, with an MTU of 1,500.

## The plan

Each scenario runs once, in this order, on a seed drawn beforehand: `-day` 517153, `-day-faults` 457313, faults from outside 129922, `-2s` 716029, `-heal` 714006 and `larchmont` 509592. A run that misses is not repeated.
No machine starts unless a rehearsal on one machine works, and the simulator predicts no miss for `larchmont` and `-day` at `fitted`.

Unlike last time, summaries are collected only outside scored slots, and the partition from outside is timed for just after one-third slot. The largest summaries come first, so that the machines are held for about ten minutes.

## The prediction

Written before any machine was started. All is **simulated,** once, on seed 640177 with `fitted`, `--machines 125x8` and one slot of warm-up. The core lacked one small rule of the final one. Costs are for a node and slot.

| scenario, and the slots simulated | misses | late votes lost | settle p99, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `larchmont`: one | 0 | 0 | 323 | 592 | 146 | 503 |
| `-day`: ordinary, late block, no block | 0, 0, 0 | 0 | 1,000 | 660 | 251 | 539 |
| `-day-faults`: crash, next, partition, heal | **13**, 0, **6,783, 51,716** | **1,159** | 2,411 | 1,402 | 465 | 746 |
| `-2s`: two | 0, 0 | 0 | 422 | 602 | 158 | 491 |

There was no time to simulate `-heal` or the faults from outside at this size. With 800 nodes at `busy-cluster`, the day had no miss, a crash of a fifth 0 to 4, and a half split 2 to 51.
Slots of 2 s had none there on three seeds, and 1,265 on a fourth, with one saturated machine.

The condition for starting is met. We expect no miss on either day or at 2 s. **We expect `-day-faults` to miss,** but by far less than simulated: last time `fitted` gave 170,609 for a measured 2,791.

## The answer

**All six runs missed, the tidy day too.** There were 909 misses, against 3,470 in the first run, and 4,247 lost late votes, against 3,336. Neither goal for settle p99 is met. Counting, forwarding, signing and the ceilings held in all six.

No late source made hundreds of nodes miss: the widest cause hit 83 nodes, where it was 750. Most misses were now at a few nodes on a stalled machine.

**These machines were busier.** The median one lost 11% to 16% of its time to its hypervisor, against 4% or 5%. In each run 9 to 29 lost over 30%, against 5 to 13, and the worst 43% to 62%, as before.
Code, seeds and machines all differ, so **we cannot say whether the core has become worse on a stalled machine.**

**Measured** at `c69ac67d`, with three slots of warm-up. The first run's figures are in brackets. Costs are for a node and slot.

| scenario, scored slots | misses | late votes lost | settle p50, ms | p99 | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `larchmont`, 10 | **385** of 1,605,120 (0) | 0 (0) | 280 (271) | 775 (373) | 694 (592) | 162 (143) | 316 (317) |
| `-day`, 12 | **248** of 1,901,440 (197) | **185** (0) | 414 (418) | 749 (1,028) | 947 (916) | 295 (283) | 399 (428) |
| `-day-faults`, 6 | **20** of 887,744 (2,791) | **22** (267) | 692 (816) | 1,166 (2,350) | 1,404 (1,340) | 460 (450) | 473 (514) |
| `-heal`, 3 | **71** of 481,536 (0) | 0 (2) | 751 (654) | 1,176 (1,140) | 1,763 (1,571) | 441 (424) | 455 (463) |
| `-2s`, 10 | **80** of 1,605,120 (0) | **801** (3,067) | 337 (308) | 511 (476) | 632 (602) | 165 (159) | 292 (318) |
| `larchmont` with faults from outside, 12 | **105** of 1,848,064 (482) | **3,239** (0) | 342 (298) | 1,442 (1,139) | 937 (942) | 228 (219) | 345 (371) |

Each fault from outside struck another 12 machines. The checker was given the times that each saw itself.

| fault | began, ms into the slot | lasted | misses as it began, and as it ended | late votes lost then |
| --- | --- | --- | --- | --- |
| loss of power | 1,621 to 1,721 | 2.9 to 4.8 s | 0, 0 | 0, 0 |
| pause | 1,621 to 1,782 | 3.9 to 5.0 s | 0, **1** | 0, **583** |
| partition | 1,542 to 1,589 | 8.2 to 8.3 s | **104**, 0 | **2,656**, 0 |

All machines had AVX-512 IFMA, and each one's median clock offset was within 2 ms. No socket's buffer dropped a datagram.

## The first run's causes

| cause | now |
| --- | --- |
| A fast clock | **Not seen,** on one seed. The day's first slot had no miss. |
| Late totals checked after the deadline | **Not gone.** Two nodes had a sum at 2,465 and 2,466 ms, and both counted it at 2,670, 4 ms late. They were on two machines, which lost 43% and 44%. |
| A source turns to other gatherers too late | **Nearly gone.** Both of node 985's mergers crashed, and its machine lost 45%, much as node 1031's had. It reached others at 2,137 ms, not 2,464. That cost 2 misses, not 1,502. |
| A whole column across the cut | **Not tried.** On this seed, every column had a merger on the small side. |
| A builder's ceiling | **Not seen.** The most in `-day-faults` was 70% of a ceiling, against 130%. But on the day, with no partition, one node sent 14,425 frames in a slot, or **98%**. We did not trace that. |

## Why they missed

Only four committees of `-day-faults` have whole traces. The rest is from summaries, and the checker names only some of the nodes. Slots count from 0, after the warm-up. A machine's loss is that of the slot's middle third.

| where | found |
| --- | --- |
| `larchmont`, slots 8 and 9: 268 and 117 | 383 were at nodes of two machines, which lost 62% and 67%. They mostly lacked the votes of two sources on the first of those. It had lost as much in the eight slots without a miss, so that alone does not explain it. |
| `-day`, slot 1: all 248, and the late votes | 12 nodes missed. The four that are named, with at least 159 misses, shared a machine that lost 72%, the most. It stood still for 411 ms as the slot began. The worst node's batches of checks took about 400 to 600 ms each. |
| `-2s`, slot 0: 79 of 80 | At least 74 were on the machine that lost most, 50%, and 64 at one node. The other slot's miss was on that slot's worst machine. Of the 40 lost late votes that we read, 39 were on the first. |
| `-heal`: 2 as the cut began, 69 as it healed | At least 44 were on the same machine as at 2 s, which lost 62% and 46% in those slots. |
| `-day-faults`: 2, 4, 0, 7, 7, 0 | The first six are in the table above. The other 14 were one or two to a node, some on calm machines. One vote that we followed as the cut healed reached a last node at 2,682 ms. |
| the partition from outside: 104 | 83 nodes lacked committee 62's votes from node 545, on the small side, whose machine lost 49%. **Four never had them.** That column had ten mergers on the small side. Node 545 sent no request between the cut and 2,600 ms. The cause is not known. |
| its 2,656 late votes | The eight that we read were on the small side, calm machines included. At least one lacks votes of node 123, on the large side, whose machine lost 69%. We have no trace of how they came to be owed there. |
| 583 late votes after the pause | The eight that we read were at one node that had not been paused. Its machine lost 51%, and had the slot's one miss too. |

## The simulator against them

Predicted over measured. The measured figures are of whole runs, whose mix of slots differs a little.

| | misses: measured; predicted | frames | kB | CPU | settle p99 |
| --- | --- | --- | --- | --- | --- |
| `larchmont` | 385; **0** | 0.85 | 0.90 | **1.59** | **0.42** |
| `-day` | 248; **0** | **0.70** | 0.85 | **1.35** | **1.34** |
| `-day-faults` | 20; **58,512** | 1.00 | 1.01 | **1.58** | **2.07** |
| `-2s` | 80; **0** | 0.95 | 0.96 | **1.68** | 0.83 |

## What we got wrong

- **We expected no miss on either day or at 2 s.** Each had more than `-day-faults`.
- **The faults from outside came 200 to 450 ms after one-third slot,** some 200 ms later than we meant. Mergers had probably sent their sums by then, so these faults may have been milder than the first run's.
- **The machines were held for 12.4 minutes,** or 206 core-hours, and not ten. They stood idle for about two of those, after the last run and before they were given back.

1,000 machines of one core have still not been tried. That waits for a run in which all six pass.
