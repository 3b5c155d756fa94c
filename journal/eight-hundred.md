# 800 nodes on 40 machines

## The questions

[The lag](lag.md) ended the collapse of `1eafe69` in the simulator and on one machine. But one machine runs 160 real nodes at most, the core has other rules from 768 on, and loopback is no link.

1. Has the collapse ended on real links, under the rules for large networks?
2. Does the simulator predict frames, bytes, CPU and settle p99 within a quarter, and misses where there are any?

The smallest network that can say has 800 nodes. With Larchmont's 0.4 of a core for each, that is 40 machines of 8 cores. The scenarios are Larchmont's, with 800 nodes and 128,000 validators, and the MTU is 1,500.
A node has less to do than with 400,000 validators, so one run has only 6 cores of each machine, to show the margin.

## The prediction

Written before any machine was started. **Simulated** at `ffd814b5`, with `--costs fitted --machines 40x8 --seed 222238 --set warmup_slots=1`. Costs are for a node and slot.

| scenario, scored slots | misses | settle p99, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- |
| `larchmont`, 2 | 0 | 312 | 581 | 112 | 338 |
| `-day`, the first 5 | 0 | 584 | 461 | 153 | 309 |
| the same on `40x6` | 0 | 696 | 463 | 154 | 312 |
| `-heal`, 3 | 0, 0, **12,250** | never | 2,296 | 457 | 539 |
| `-day-faults`, 6 | **277**, 0, 0, **46,252**, 0, 0 | never | 1,151 | 357 | 445 |

So we expect no collapse on any day, and misses when a fifth of the nodes crash, when the day's network splits, and when a split heals.

## The answers

1. **The collapse has ended, and misses have not.** The day had 0.02% of misses where `1eafe69` had 68% in a network three times as large, and no slot's trouble fed the next. A split and a heal still miss by the thousand.
   Counting, forwarding and signing held in every run, and no record was missing.
2. **No.** The simulator named the slots that miss under faults, and came near the CPU. It has too few frames, and a tail that is far too short.

**Measured** at `ffd814b5`, on virtual machines with AMD EPYC cores and AVX-512 IFMA, whose traffic goes through tunnels on the same cores. Every run is listed. Each had three slots of warm-up.

| scenario, scored slots | seed | misses | late votes lost | settle p50 / p99, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `larchmont`, 10 | 593901 | 0 of 517,120 | 0 | 278 / 706 | 827 | 139 | 344 |
| `-day`, 12 | 995546 | **108** of 612,992 | 65 | 416 / 1,514 | 804 | 225 | 408 |
| `-day`, 12 | 218377 | **98** of 612,992 | 179 | 426 / 1,118 | 874 | 243 | 427 |
| `-day` on 6 cores, 12 | 995546 | 0 of 612,992 | 0 | 420 / 823 | 604 | 180 | 370 |
| `-heal`, 3 | 407092 | **2**, 0, **8,065** of 155,136 | 26,869 | 455 / never | 3,602 | 681 | 615 |
| `-day-faults`, 6 | 411912 | **492**, **23**, 0, **35,652**, 0, 0 of 286,208 | 670 | 628 / 2,197 | 1,647 | 513 | 524 |

The goals of 300 ms on the tidy day and 700 on the realistic one are missed. While `-heal` was split, builders passed their ceiling of frames 14 times, by up to 21%.

| CPU by thread, ms | checker | network | calendar | signer | shaper | recorder | the whole machine | stolen from it |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `larchmont` | 116 | 98 | 52 | 26 | 29 | 23 | 454 | 179 |
| `-day`, the first | 149 | 90 | 51 | 33 | 28 | 33 | 511 | 147 |
| `-day` on 6 cores | 133 | 77 | 51 | 32 | 24 | 29 | 466 | 140 |
| `-heal` | 165 | 282 | 52 | 27 | 51 | 49 | 791 | 169 |

**The machines were not ours alone.** Of the time that it wanted, the median one lost 11% to 20% to its hypervisor, and the worst of each run 41% to 61%. Which one was worst changed from run to run.

## Why they missed

| where | traced |
| --- | --- |
| both days | All 206 misses are at seven nodes, on the one machine that lost most time in that run. No node elsewhere missed. Votes had come, and waited for the checker: in the eight traces, 47 to 579 messages came before the deadline and were counted after it. A job of about 140 took 200 to 800 ms, and the node asked for more meanwhile. |
| a fifth crashes | The same, for at least 481 of the 515. |
| the day splits, at 1,344 ms | We followed three votes of one committee. They reached the mergers on their side, and went no further for 400 ms: of about 400 nodes, 13 to 16 had each at 1.8 s, 42 to 58 at 2.0 s, and 384 to 401 at the deadline. That committee alone took 56,368 answers. |
| the split heals | Half of the misses lack the votes of one source. Five of its first six targets were across the cut, and no other node of its side had its vote before 2.2 s. From then to 3.8 s it made 16,000 requests and traced no arrival. Why is not known: its machine dropped no datagram. One committee took 60,794 requests and 77,055 answers. |

Sharing a machine is no excuse under [the promises](../docs/promises.md), so four of the six runs failed.

## The simulator against them

Simulated over measured, for the same slots of the day, and with other seeds. Within a quarter is 0.75 to 1.25.

| | misses | frames | kB | CPU |
| --- | --- | --- | --- | --- |
| `larchmont` | none in either | **0.70** | 0.81 | 0.98 |
| `-day` | **none predicted** | **0.48, 0.52** | **0.58, 0.61** | **0.70, 0.74** |
| `-day` on 6 cores | none in either | 0.78 | 0.85 | 0.83 |
| `-heal` | **1.52** | **0.64** | **0.67** | 0.88 |
| `-day-faults` | **1.29** | **0.70** | **0.70** | 0.85 |

Its machines are all alike and never stall. We take that for the main cause of the gap, since the misses are where time was stolen, but have not shown it.

## What we got wrong

- **Six cores were to show the margin, and did better than eight,** on the same seed. The nodes were held to six, and the tunnels were not, so those had two cores to themselves. The worst machine also lost a little less.
  One run cannot tell which mattered. The margin is still unknown.
- **We trusted the clocks.** One machine's was 190 ms out when it started, and the others within 31. We measured and set them before the first run, and after the last they were within 29 ms of each other.
  The run on 125 machines has no such measurement.
- **The days' summaries were first made too small,** at 28 MiB, which gave only bounds on settle times. They need 47, and were made again from the records.
- **The first machines were given back unused,** after a minute, because the build was not where they are filled from. In all, the runs took 71 core-hours.
