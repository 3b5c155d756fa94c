# 2,500 nodes on 125 machines

## The questions

At `1eafe69`, 2,500 real nodes missed two deadlines in three on the day. [800 nodes](eight-hundred.md) have since shown that the collapse has ended, but they missed on stalled machines and
by the thousand in a partition. Repair has been rebuilt after that run. One machine runs 160 real nodes at most, and the simulator has been wrong about real machines twice.

1. Do 400,000 validators on 2,500 nodes keep every promise on 1,000 cores: on the tidy day, on the realistic one, under its faults, when a partition heals, and in slots of 2 s?
   The goal is no miss, with settle p99 under 300 ms on the tidy day and 700 ms on the realistic one.
2. Do they when whole machines lose power, pause and are cut off from outside, at one-third slot?
3. Does the simulator predict frames, bytes, CPU and settle p99 within a quarter, and misses where there are any?

No smaller network can say, since a node's work grows with the validators and the rows. So there are 125 machines of 8 cores with an MTU of 1,500, as for `1eafe69`.
Each scenario runs once, and a run that misses is not repeated.

## The prediction

Written before any machine was started. All is **simulated,** once, with `--machines 125x8` and one slot of warm-up. Costs are for a node and slot.
The run is of `0cc6a6a3`. There was time to simulate only the first two scenarios at that commit, and the rest are of `32e6b7f3`, which sends more waves.

| scenario, and the slots simulated | commit, seed | prices | misses | settle p99, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `larchmont`: one | `0cc6a6a3`, 518207 | `fitted` | 0 | 340 | 515 | 132 | 449 |
| | | `busy-cluster` | 0 | 643 | 677 | 162 | 413 |
| `-day`: ordinary, late block, no block | `0cc6a6a3`, 518207 | `fitted` | 0, 0, 0 | 1,117 | 639 | 248 | 534 |
| | | `busy-cluster` | **6, 196, 136** | 1,164 | 858 | 292 | 473 |
| `-day-faults`: crash, next, partition, heal | `32e6b7f3`, 730411 | `fitted` | **12**, 0, **108,442, 62,155** | never | 1,502 | 617 | 769 |
| | 730412 | `busy-cluster` | **362, 47, 37,149, 7,792** | 2,360 | 1,880 | 781 | 680 |
| `-heal`: all three | `32e6b7f3`, 730411 | `fitted` | 0, 0, **59** | 1,194 | 1,462 | 443 | 676 |
| | 730412 | `busy-cluster` | **29,433**, 0, **2,032** | 2,091 | 1,695 | 517 | 581 |
| `-2s`: two | `32e6b7f3`, 730411 | `fitted` | 0, 0 | 417 | 577 | 161 | 485 |
| | 730412 | `busy-cluster` | **8,927, 17,414** | never | 978 | 282 | 503 |
| a tenth of `larchmont`'s nodes lose power; pause; wake | `32e6b7f3`, 730411 | `fitted` | 0, 0, **101** | 986 to 1,785 | 746 to 1,510 | 194 to 450 | 538 to 790 |

The last simulation was stopped before its partition, and its faults strike single nodes and not whole machines.

The condition for starting was no miss in the first two at `fitted`, and it is met. **But we believe `busy-cluster` more,** for the reasons below.
So we expect no miss on the tidy day, some hundreds on the realistic one at a few stalled machines, thousands in each partition and at 2 s, and neither goal for settle p99 to be met.

## The answers

1. **Only the tidy day kept every promise.** The realistic day had 0.01% of misses, where `1eafe69` had 68%, and 0.3% under its faults. `-heal` and `-2s` had no miss, but lost late votes. Neither goal for settle p99 is met.
2. **A loss of power and a pause caused no miss, and the partition 482.** Counting, forwarding and signing held in all six runs.
3. **No.** The simulator is mostly within a quarter on frames and bytes, but its misses are far out, and under faults mostly too many.

**Measured** at `0cc6a6a3`, on virtual machines with AVX-512 IFMA, whose traffic goes through tunnels on the same cores. Every run is listed. Each had three slots of warm-up, and no summary gave up detail.

| scenario, scored slots | seed | misses | late votes lost | settle p50 / p99, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `larchmont`, 10 | 522419 | 0 of 1,605,120 | 0 | 271 / 373 | 592 | 143 | 317 |
| `-day`, 12 | 203189 | **197** of 1,901,312, all in the first slot | 0 | 418 / 1,028 | 916 | 283 | 428 |
| `-day-faults`, 6 | 621200 | **1,559**, 0, 0, **1,224, 8**, 0 of 887,424 | **267** | 816 / 2,350 | 1,340 | 450 | 514 |
| `-heal`, 3 | 604489 | 0 of 481,536 | **2** | 654 / 1,140 | 1,571 | 424 | 463 |
| `-2s`, 10 | 459003 | 0 of 1,605,120 | **3,067** | 308 / 476 | 602 | 159 | 318 |
| `larchmont` with faults from outside, 12 | 494554 | **482** of 1,849,344 | 0 | 298 / 1,139 | 942 | 219 | 371 |

Like a miss, a late vote lost is counted for each node and committee. In the partition of `-day-faults`, one builder also passed its ceiling of 14,788 frames twice, with 19,188 and 14,976.

Each fault from outside struck another 12 machines. Its times are those that each machine saw itself, and the checker was given those.

| fault | began, ms into the slot | lasted | misses as it began, and as it ended | frames then |
| --- | --- | --- | --- | --- |
| loss of power, with unsynced writes gone | 1,400 to 1,481 | 3.1 to 3.6 s | 0, 0 | 926, 780 |
| pause | 1,400 to 1,523 | 4 s | 0, 0 | 925, 1,998 |
| partition | 1,064 to 1,168, so **before** one-third slot | 8.1 to 8.4 s | **480, 2** | 995, 1,606 |

The records were on a disk that kept its power. Even so, the checker left 240 node-slots before the loss of power unjudged, since their files were not closed.

| CPU by thread, ms | checker | network | calendar | signer | shaper | recorder | the whole machine | stolen from it |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `larchmont` | 74 | 80 | 94 | 19 | 18 | 12 | 415 | 62 |
| `-day` | 111 | 105 | 94 | 28 | 27 | 17 | 556 | 77 |
| `-heal` | 130 | 159 | 93 | 20 | 33 | 17 | 618 | 84 |

**These machines were calmer than the 800 nodes' were.** The median one lost 4% or 5% of its time to its hypervisor, against 11% to 20% then. The worst of each run lost 44% to 62%.
So some of the gain since that run may be the machines'. Clocks were set before each run, and each machine's median offset was within 2 ms. No socket's buffer dropped a datagram.

## Why they missed

Most misses lack the votes of one source, which left it late. We followed one such vote in each of the first four cases. Every owed vote came by the slot's end.

| where | traced |
| --- | --- |
| the day, all 197 | **A fast clock made an owed vote late.** Node 2309's clock was 70 ms ahead, and it was asked at 1,320 ms. It held its votes until the late wave, at 1,918. Totals with them reached the three worst nodes at about 2,250, but those began to check them only at 2,667 or 2,668, as if they put late votes off to the deadline. Their machines were not short of CPU. |
| a fifth crashes, 1,502 of 1,559 | **A source turned to other gatherers too late.** Both mergers took node 1031's vote and then crashed. It sent the vote to them again at 2,188 ms, to the next two at 2,265, and to one that took it at 2,464. Its machine lost 46% of its time then, the fourth most. |
| the day's partition, 1,191 of 1,224 | **The same.** Node 1261's mergers and the next two were across the cut. It tried those four at 2,253 ms, and its own side at 2,439. Its machine lost 58%, the most. |
| the partition from outside, all 480 | **A whole column was across the cut,** the only one of 32. So all 240 nodes of the small side lacked its two committees. The source tried that column's mergers a few at a time from 1,688 ms, and no other node of its side had its vote at 2,600. Its machine lost 1%. |
| late votes at 2 s | Seven of the eight cases that we read, all of the worst slot, came from or went to one node, whose machine lost 50%. Eight more slots lost 1 to 300 each, which we did not trace. |
| late votes in `-heal` | Both at one node, whose machine lost 59%, the most. |
| the builder's ceiling | It recorded 3,200 changes of links within a second of the partition. That fits calling the whole roster, whose hellos the core does not count, but we have no trace of its datagrams. |

Not traced: the other 100 misses, and why settle p99 was 2,412 ms in the third slot of `-day-faults`, which had no miss. One signer voted only at 2,077 ms in it.

## The simulator against them

Predicted over measured, with `fitted` first and `busy-cluster` second. Costs are of the same kinds of slot, and p99 is of the whole run. Within a quarter is 0.75 to 1.25. The last three rows were predicted with the older core.

| | misses: measured; predicted | frames | kB | CPU | settle p99 |
| --- | --- | --- | --- | --- | --- |
| `larchmont` | 0; 0, 0 | 0.87, 1.14 | 0.92, 1.13 | **1.42, 1.30** | 0.91, **1.72** |
| `-day` | 197; **0**, 338 | **0.63**, 0.85 | 0.77, 0.90 | 1.17, 1.04 | 1.09, 1.13 |
| `-day-faults` | 2,791; **170,609, 45,350** | 0.94, 1.17 | 1.14, **1.45** | **1.38**, 1.22 | **never**, 1.00 |
| `-heal` | 0; **59, 31,465** | 0.93, 1.08 | 1.04, 1.22 | **1.46**, 1.25 | 1.05, **1.83** |
| `-2s` | 0; 0, **26,341** | 0.96, **1.62** | 1.01, **1.77** | **1.53, 1.58** | 0.88, **never** |

The 101 misses that it predicted after a pause did not come.

## What we got wrong

- **We expected the day's misses at stalled machines, after a late block or none.** Those slots had no miss. The number was near the prediction only by chance.
- **We believed `busy-cluster`.** It steals a fifth of the time, as the 800 nodes' machines did, and so was far too gloomy for these.
- **The partition from outside came about 200 ms early.** A trial order had taken 2.7 s to reach all machines, so we gave this one ahead of time.
- **Summaries were collected during the scored slots** of `-day-faults` and `-heal`, and the last two of the outside faults, at half a megabyte from each machine at a time. We did not measure what that cost them.

The summaries took 46 MiB for the tidy day, 212 for the realistic one, and 682 in all. Ordering them by committee, with the times apart, made four samples 16% to 33% smaller, which was not worth a new format.
The machines were held for 11 minutes, or 185 core-hours. 1,000 machines of one core have still not been tried.

## Why the simulator had too few frames

With `fitted`, its frames were 22% to 52% under those of the 800 nodes. We read that run's summaries and traces again.

- **The extra frames were everywhere.** In the day's second and third slots, a node sent 799 on the machine that lost 2% of its time, 813 on one that lost 54%, and 1,053 on the worst.
- **A hop took longer than its distance.** In two committees' traces, from 1,200 to 1,700 ms, the median took 10 and 18 ms more between machines, and 3 and 9 ms more inside one.
  The shaper and the tunnels wait for cores too. The simulator had no such time.

| the day, 800 nodes, seed 995546, slots 1 and 2 | frames | kB | CPU, ms | acks | later totals | requests | bridging |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **measured,** at `ffd814b5` | 803 | 220 | 376 | | | | |
| simulated at `32e6b7f3`, `fitted` | 485 | 152 | 316 | 58 | 35 | 2 | 0 |
| the same with cheaper packets and preparation | 617 | 175 | 318 | | | | |
| `fitted` with stalls, which had 61 misses | 575 | 175 | 351 | | | | |
| `busy-cluster`, which has both | 695 | 185 | 285 | 121 | 55 | 21 | 37 |
| **`busy-cluster`, and 0 to 20 ms more for each hop** | 823 | 235 | 321 | 147 | 93 | 30 | 41 |

So `busy-cluster` now has that time, as `transit`. We took its 10 ms from the traces and tried no other value. Each row is one simulation, and the last had the time as `jitter_ms`.

**We had guessed that dearer prices could only give more frames.** They give fewer, probably because machines that are all slow agree on a lag, and then send fewer totals and probes.

**A few nodes sent ten times their share on the tidy day.** In each slot, 3 to 14 of them sent 5,800 to 9,400 frames, at times all eight builders. That alone is a third of the tidy day's gap.
The counts fit false go-betweens, which tell everyone four times in a slot, and as builders then say hello to everyone too. We have no trace of them.
