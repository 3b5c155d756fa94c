# 2,500 nodes on 1,000 machines, of which we got 500

## The question

The target is 400,000 validators on 2,500 nodes and 1,000 machines, and no run has had more than 333 machines. [The last visit](new-core-on-real-machines.md) had 125, and a core that has since learnt to tell slow peers from lost ones.

1. **Does the final core keep the promises on 1,000 machines,** on `larchmont-day`?
2. **Does it when whole machines lose power, pause and are cut off,** at one-third slot?
3. **Does it in slots of 2 s?**

One machine runs 160 real nodes at most, and no smaller cluster has the target's number of machines. About 500 core-hours are left, so each machine has **one core,** and an MTU of 1,500.
That is 0.4 core for a node on average, tunnels included, where the scenario asks for 0.5 and more. A machine with three nodes gives each a third, and has no other core to even out their bursts.

## The plan

Each run counts once. They go in this order until the budget ends, on seeds drawn beforehand. The scripts are first rehearsed on 20 machines, with other seeds.

| run | scenario | warm-up slots | scored slots | seed |
| --- | --- | --- | --- | --- |
| the day | `larchmont-day` | 10 | all 12 | 747229 |
| faults | `larchmont-day` | 10 | all 12 | 730571 |
| 2 s | `larchmont-day-2s` | 15 | all 12 | 114070 |

Each fault strikes another 100 machines, drawn at random, on top of the day's own faults. An order can take half a minute to reach so many machines, so each machine begins its fault by its own clock.

| fault | from, in scored slots | until | how |
| --- | --- | --- | --- |
| loss of power | 0⅓ | they have been started again | The launcher and its nodes are frozen. Then they are killed from outside, and the nodes' disks lose all unsynced writes |
| pause | 6⅓ | 7⅓ | The launcher and its nodes are frozen |
| partition | 8⅓ | 10⅓ | Each machine's kernel drops what the nodes send to the other side |

A stalled machine's misses count. Beside them we give those at nodes that had under the promised 0.2 core in the slot's middle third: what the hypervisor left of the machine, over its number of nodes.

## The prediction

Written before any machine was started, from the earlier visits. The goals are no miss in any of the three runs, a settle p99 under 550 ms, and at most 280 ms of CPU for a node's slot.

- **The day misses all three goals.** It has 2,000 to 20,000 misses of 1.9 million, a settle p99 near 1,300 ms, and about 450 ms of CPU and 900 frames.
- **Most misses are on starved machines,** those with under a tenth of their time idle. A third are at nodes under 0.2 core.
- **The faults cost tens of thousands of misses,** most on the partition's small side. These machines delay a first packet to a new peer, and repair needs new peers.
- **Slots of 2 s miss over a tenth of their deadlines.**
- Counting, forwarding and signing hold in every run.

## 1,000 machines were refused

The pool would lend no more than 500 at a time. So the runs are on **500 machines of two cores:** as many cores, with about five nodes on each machine. Each fault strikes 50 machines, which is still a tenth.
This was written before they were started. The seeds and the prediction stand.

## The answer

**All three runs broke delivery and lateness, and no goal was met.** Slots of 2 s collapsed. 1,000 machines have still not been tried.
Counting, forwarding and the ceilings held in all three, and no signature was in conflict. At 2 s, signers failed 89 times to vote within their slot, which breaks the promise of signing.

All figures are **measured,** once, at `5c0183bd`. Costs are for a node and slot. [The full tables](results/thousand-machines/slots.md) have every slot.

| run | misses | of those, at nodes under 0.2 core | late votes lost | settle p50; p99, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the day | **8,145** of 1,901,312 | 5,248 | 4,064 | 846; never | 933 | 316 | 492 |
| faults | **65,690** of 1,822,025 | 12,605 | 70,459 | 923; never | 1,296 | 430 | 564 |
| 2 s | **1,698,979 to 1,699,270** of 1,900,672 | 16,877 | 1,899,539 | never | 1,322 | 483 | 451 |

The day missed one deadline in 233, where the last visit missed one in 126, with 1,263 frames and 547 ms. But its median settle time was 846 ms against 561. Code, seeds, slots and machines all differ, so this does not rank the two cores.

| other clauses that broke, with the warm-up | the day | faults | 2 s |
| --- | --- | --- | --- |
| `late_accepted` | 29 | 0 | 5,345 |
| `late_spread` | 0 | 1 | 2,977 |
| `votes_when_asked` | 0 | 0 | 89 |
| `complete` | 2 | 47 | 837 |

## The machines

They were virtual, with AMD EPYC cores that have AVX-512 IFMA. Their traffic goes through tunnels on the same cores, and their speeds can differ by a factor of two.

| | the day | faults |
| --- | --- | --- |
| a node's share of a core, after the hypervisor's: median; least | 0.38; 0.17 | 0.36; 0.18 |
| taken by the hypervisor: median machine; worst | 6%; 53% | 9%; 55% |
| machines that lost over 30% | 38 | 46 |
| of all cores: the nodes; kernel and tunnels; the laboratory; idle | 30%; 13%; 2%; 44% | 35%; 14%; 2%; 36% |

Clocks were set before each run, and were within 14 ms of one machine's after it. Socket buffers and the tunnels' queues dropped under one packet in 30,000 in those two runs.
**We saw no slow first packet.** Late in the day's warm-up, a round trip to a machine drawn at random took 8 ms at the median and 113 at most, and the next one 6 and 173. The nodes may have opened most of those ways already.

## Why they missed

A machine is *starved* if it was under 10% idle in the slot's middle third, which its own nodes' work can cause too. Slots count from 0, after the warm-up.

| at nodes that | % of the day's nodes | the day's 8,145 misses | its 4,064 late votes | the faults' 65,690 misses |
| --- | --- | --- | --- | --- |
| **were left under the promised 0.2 core** by the hypervisor | 2 | **5,248** | 2,997 | **12,605** |
| the same, if a slow CPU counts as half | 6 | 5,785 | 3,324 | 17,122 |
| the same, less the kernel, the tunnels and the laboratory | 11 | 7,426 | 3,924 | 26,553 |
| were on a starved machine | 9 | 7,348 | 4,047 | 27,606 |

### The day

- **Most misses were a stalled node's own.** 6,899 were in 165 nodes' slots, each short of 16 committees or more. Four machines had 3,591.
- **On starved machines the votes had mostly come in time.** 3,027 misses waited for a check and 1,271 were in one. Of the others, 2,012 came late and 1,038 never.
- **Elsewhere there were 797,** of which 716 were in slot 8. In that slot one machine lost 75%, and 1,676 misses lacked a vote of node 75 on it.
- **That machine probably also made the settle p99 "never".** Four of its signers took 1.1 to 3.2 s, and the last signed at 3,983 ms. Such a vote is not owed, but the settle time waits for it. The other eleven slots had a p99 of 951 to 1,850 ms.
- **The `late_accepted` that the report shows, and both `complete`,** were on one machine in slot 3, when it lost 67%.

### The faults

The checker was given the times that each machine saw itself. The loss of power left 252 nodes' slots unjudged.

| fault | began, ms into the slot | lasted | misses: as it began; meanwhile; as it ended | late votes lost then |
| --- | --- | --- | --- | --- |
| loss of power | 1,336 to 1,366 | 4.7 to 7.3 s | 2,808; 526; 633 | 6,182; 1; **9,132** |
| pause | 1,337 to 1,354 | 4 s | 8,536; no such slot; **14,798** | 1,724; no such slot; **45,942** |
| partition | 1,339 to 1,603, and 1,347 at the median | 8 s | **23,390**; 1,400; 9,414 | 4,417; 773; 1,660 |

The four other slots had 4,185 misses, 2,623 of them with the late block. The slot after the heal had 544, of which 519 were at nodes under 0.2 core.

**A fault turns one stalled source into everybody's miss.** On the day, only 322 misses lacked a committee and source that 100 nodes or more lacked. Here 35,558 did. The first missing vote came from a machine that lost over 30% in 39,995 cases, and from a node under 0.2 core in 18,715.
That is still a fault of ours, since the promise is that a node below the minimum does not make others miss.

| where | found |
| --- | --- |
| the pause begins: 6,148 from node 68 | It sent its votes at 1,009 ms. Both mergers of two committees were then paused, and one of a third. **It turned to other nodes only at 2,456 ms,** and 2,168 nodes missed. Its machine lost 69% |
| the pause ends | 139 machines were starved, against 34 two slots before. The two commonest sources had 7,332 misses, on machines that lost 54% and 39%. Of the lost late votes, 32,072 were of the nodes that had just woken |
| the cut begins: 13,706 on the small side | Nodes 1 and 370 there were the sources of 7,323. They began to send again at 1,700 and 1,600 ms, and sent most copies after 2,000. Their machines lost 37% and 74% |
| the cut heals | Only 1,585 misses had a source whose machine lost over 30%. Not traced |
| the power returns | 8,994 of the lost late votes were of restarted nodes. **4,266 were of node 1099, with 11,780 keys,** which also broke `late_spread`. Its machine lost only 8%, but was 6% idle. [The last visit](new-core-on-real-machines.md#why-they-missed) saw the same after a restart of the largest operator |
| node 181 | Its late votes were lost 3,592 times as the power went, and 3,407 times as the pause ended. Its machine lost under 10%. Not traced |
| `complete` | 27 are of three nodes that the scenario had crashed before their machines lost power. Their record files are "cut short" in each later slot, which looks like a fault of the laboratory. Of the other 20, the 18 that the report shows are readings that were not made, on three machines that lost 58% to 89% then |

### Slots of 2 s

The cores were full: 6% to 10% idle in the middle third, and most machines starved. A node's slot took 451 ms of the 800 that it had, before the kernel, the tunnels and the hypervisor.
Only 1% of the misses were at nodes under 0.2 core, so stalls do not explain this. Nodes failed to count late votes from the first warm-up slot on. We did not trace it further.

## Where the time goes

The jobs and their limit are [as before](where-the-time-goes.md#the-answer), and [the full tables](results/thousand-machines/time.md) have more. Times are milliseconds from when the last needed signer is asked, in the median of the day's ten ordinary slots.
The last visit's are in brackets. Threads were sampled every 50 ms.

| job | limit (calculated), over the twelve slots | half of the nodes | 90% | cores idle until then, % |
| --- | --- | --- | --- | --- |
| a quorum | 67 to 120 | 655 (695) | 742 (827) | 39 |
| 99% of the owed votes | 88 to 156 | 655 (694) | 784 (848) | 36 |
| all owed votes | 123 to 156 | **1,046** (796) | 1,142 (998) | 33 |
| 99% of the late votes | 121 to 134 | 1,021 (1,334) | 1,266 (1,618) | 30 |
| all late votes | 107 to 123 | 1,627 (1,769) | 1,789 (1,915) | 29 |

| the way of the vote that came last: mean ms up to the 90% (and in the last 10%) | a quorum | all owed | 99% of late |
| --- | --- | --- | --- |
| its signer had not been asked yet | 182 (187) | 0 (0) | 24 (38) |
| held by a source, a merger or a peer that had not been asked | **202** (214) | 224 (**399**) | 149 (**649**) |
| held before a check, or behind other checks | 37 (96) | 107 (109) | **492** (430) |
| waiting for a core | 45 (141) | **264** (283) | 116 (109) |
| computing, and a signer's disk or its being stopped | 29 (34) | 222 (205) | 43 (40) |
| distance | 90 (94) | 83 (108) | 96 (96) |
| in transit beyond that, or sent again | 78 (119) | 248 (282) | 104 (138) |
| **all** | 663 (884) | 1,149 (1,387) | 1,024 (1,500) |

**The bulk of the votes came sooner than on the last visit, and the very last owed vote later.** That vote spent 420 ms at its signer, of which 29 were computing. So the slowest signer in 2,500 sets the settle time.

## What to change

1. **Let a stalled source turn to other gatherers sooner.** It is what makes a fault's misses wide.
2. **Trace the restart of a large operator.** It has now lost late votes on two visits.
3. **Measure with the cores that the scenario asks for.** No run of this size has had them, nor cores of its own.

## What we got wrong

- **We planned for 1,000 machines without knowing that they could be had.**
- **We expected a settle p99 near 1,300 ms.** Most slots had about that, but one machine in one slot decides a run's p99. The misses, frames and CPU were about as predicted.
- **We expected a third of the day's misses at nodes under 0.2 core.** It was nearly two thirds.
- **We expected most of the faults' misses on the partition's small side,** for slow first packets. That side had a quarter, and the pause cost almost as much as the cut's first slot.
- **We expected slots of 2 s to miss over a tenth.** They missed nine tenths.

The report lists only the ten nodes with most misses. So the summaries were judged by a copy of the checker that also prints every miss, and that gave the same verdict as the original in a rehearsal.
With every detail they took about 390 MB for the day and 560 for the faults, far above the default of `--summaries-mib`. Those of 2 s were cut to 800 MiB.
The machines were held for 26 minutes, or 438 core-hours. Two rehearsals on 20 machines took 2.4 more, with 50 nodes. They had 7 misses in the faults, and 2,605 with all 400,000 validators on those few nodes.
