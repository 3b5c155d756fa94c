# Ending the collapse under load

**The problem.** On 125 real machines `1eafe69` had 541,719 misses of 792,512 on an ordinary day, and a node sent 4,564 frames a slot where the three hops need 132 (measured).
Its timetable was fixed. With CPU short, a slow peer looked dead, every node asked for more, and the next slot inherited the backlog. `box-160-day` repeats that on one machine.

**The decision** is rule 21 of [the protocol](../docs/protocol.md): nodes time their checks, tell their lag, and stretch the timetable by the median. It began as a prototype, whose seven changes each made
things worse alone and ended the collapse together. This page has what was changed in it. Figures are simulated, one run each, unless they say otherwise.

| case | is |
| --- | --- |
| *box* | `box-160-day`, 6 slots after 1, `--costs fitted --machines 1x32` |
| *quick* | `larchmont-day` with 800 nodes, an ordinary slot and a late block, `--costs crowded --machines 20x8` |
| *534* | the scenario of `--random 534` on 13 to 16 other seeds: 72 nodes of 0.2 core each, two splits, a crash and two attacks |

## How a node knows that it lags

The prototype compared a check's time with built-in prices, which are wrong on any other processor.

| option | *box*, seed 11: misses, frames | a healthy network |
| --- | --- | --- |
| none | 57,586, 2,125 | |
| built-in prices | 0, 373 | no lag |
| how long votes wait for a check, beyond 45 ms | 150, 534 | |
| the same, beyond 30 ms | 8, 434 | **lags:** p99 of `box-128` 390 → 407 ms |
| wall time over the thread's CPU time | 1, 380 | no lag |
| **that, or the wait if longer** | 6, 385 | no lag: `box-128` keeps its 390 ms and 455 frames |

We guessed that the wait alone would do, since it is what a hop really takes. It cannot tell load from work: a healthy node's memberships take 80 ms at a slot's start, and a starved one's few take 42.
So it gives no warning before the first wave. The ratio does, but is blind to a slow core of one's own, so both are kept. On *quick* with 16 machines the wait gains nothing (264 misses with it, 202 without).

## Whom it believes

The prototype took the median of the last 16 acks. Hostile nodes can provoke probes, and so own that sample. Now only the node's row and columns have a say, one each, and every frame carries it.
A lie needs half of a set that the roster fixes, and gains 120 ms at most. No attacker in the laboratory tells this lie yet; a unit test does.

## What each part gains by itself

| left out or changed | *box*, seed 11 unless given | *quick* |
| --- | --- | --- |
| the pause of 15 ms between wakeups | 8 → 521 misses, 267 → 326 ms of CPU | 272 → 318 ms of CPU |
| holding repair back while busy | seed 13: 5 → 511 late votes lost | |
| a cap of 75 or 90 ms, not 120 | seed 12: 0 → 7 misses | on 16 machines 264 → 920 misses |
| no lag in rounds or the last call | seed 12: 466 → 511 frames | |

The pause is taken only while there is lag, since it adds 12 ms to a vote's way on an idle node. It also ends a slack before the deadline: a merger of `--random 6672` had missed by 7 ms, though any other change moved that seed too. The lag is cut so that two rounds always fit, which the prototype did not ensure in a wide network.

## The cost that we first missed

Nodes with the promised minimum of 0.2 core lag a little, and our first version made them miss in faults that they used to mend. One saved seed showed it, and other seeds showed that it was no chance.

| | *534*: runs that miss | *box*: misses on seeds 11, 12, 13 |
| --- | --- | --- |
| no lag | 1 of 16 | collapses |
| first version: three lags of patience | **13 of 16** | 1, 2, 56 |
| lag only above a hop of 90, 120 or 150 ms | 5, 3, 5 of 14 | up to 337; 9,586; 21,654 |
| a high threshold to begin, and a low one to go on | 2 of 13 | 300 on seed 11 |
| no lag in trouble | 10 of 16 | |
| one lag of patience, and the pulse kept | 8 of 16 | |
| both of those | 3 of 13 | 1, 12, 618 |
| the same without the pulse | 3 of 14 | seeds 12, 13: 0, 86 |
| the same, with lag from 0.17 core down | 2 of 14 | seed 13 **collapses for good** |
| **the same, from 0.2 core, and the full lag holds in trouble too** | 3 of 14 | seeds 12, 13: 4, 40 |

Dropping the lag in trouble feeds back: false trouble then removes the cure. So a network at the full lag keeps it. The pause alone gives 4 of 13 on *534*, and takeovers alone 2 of 13, so some cost may remain.
**The margin is thin,** as the last two rows show. Most misses on *box* are in the first slots, before the lag is known.

## Under attack

The collapse ends there too, but misses remain with ample CPU as well, so they are repair's and not the timetable's. With a fifth of `box-128-day-attacks` withholding (seed 13, three slots, `fitted` on `1x32`),
1,683 misses became 1,584 with audits of silent rows under lag, 1,754 with no holding back, and 1,290 with a cap of 75 ms. None was kept.
A trace shows why: a source whose two mergers acknowledge and withhold turns to witnesses only 500 ms after one-third slot.

**One case got worse, and is not mended.** In the scorecard's `censor/ample` (seed 840200) misses rose from 75 to 504, and lost late votes from 104 to 32,446 (before the last two changes), nearly all in the second, alarmed slot.
With the lag ignored they are 90 and 672, so it is the timetable. It is not the takeover (297; 35,394 without), the holding back after the deadline (388; 31,618) or totals that are not repeated (485; 32,281).
Ignoring the lag in an alarmed slot was not tried.

## On real processes

The first version against `1eafe69`, three runs of each in turn on a quiet machine of 32 cores, seeds 730101 to 730103 (measured). [docs/performance.md](../docs/performance.md) has the present code's.

| | misses | settle p99, ms | frames | CPU, ms |
| --- | --- | --- | --- | --- |
| `box-160-day` | 54,138, 18,050, 89,090 → 0, 0, 0 | never → 1,005 to 1,022 | 1,779 to 3,780 → 463 to 472 | 557 to 741 → 396 to 424 |
| `box-128-day-attacks` | 80,925, 77,615, 87,032 → 4,411, 3,690, 8,895 | never → 1,844 to 2,546 | 4,474 to 4,507 → 1,644 to 2,218 | 874 to 879 → 598 to 680 |
| `box-128`, 6 slots | none | 384 to 386 → **393 to 398** | 455 to 478 → 427 to 456 | 244 to 258 → 233 to 247 |

Misses of the attackers' own validators' votes, which are counted apart, rose from about 6,100 to about 12,200. Nearly all are under `overlap`. A sample that lacks an honest vote too may have hidden them before; that was not checked.

Just before the last two changes, on a busy host and seeds 840201 to 840203, `box-160-day` had 2, 4 and 0 misses, against 109,982, 107,259 and 13,264 (measured).

## The scorecard, before and after

Simulated, seed 840200: misses, and late votes lost in brackets. Rows that had no miss before or after are left out.

| case | ample CPU | short |
| --- | --- | --- |
| day | 0 → 0 | 19,372 → 0 |
| late block | 0 → 0 | 31,572 → 0 |
| a column crashes | 3,144 → 3 | 51,876 → 0 |
| a column withholds | 3,144 → 0 | 3,144 → 0 |
| half split | 0 → 0 | 50,983 → **51,200** |
| heal | 571 → 531 | 51,712 → 37,037 |
| bridges | 6,210 → **7,345** | 51,195 → 51,077 |
| overlap | 0 (1,116) → 0 (0) | 36 → 0 |
| censor | 75 (104) → **903 (31,812)** | 71,438 → 17,476 |
| day under attacks | 8,788 → 5,028 | 122,462 → 74,892 |

Headroom went from 0.71 to 1.19 on the day, and from 0.59 to 1.00 in a late block. Before the takeover was barred in splits and the pause ended early, `heal/ample` had 91 misses and `censor/ample` 504. Which of the two cost that, or whether it is chance, is not known.

## The ceiling of checks

Checks were counted over a sliding window, which can hold one slot's late singles and the next one's timely ones. Two idle nodes with 9,000 singles then missed.
Allowing twice the merged votes would have loosened the judge's ceiling. Charging each vote's own slot would let two slots' allowances be spent in one. So the count begins anew with each slot, by the node's clock.
