# The new core on 125 machines

## The question

[The last visit](where-the-time-goes.md) found the old core at 1,780 frames and 705 ms for a node's slot, and lost 465,469 late votes. [The one before](full-size-again.md) had 947 frames and 248 misses. We could not say whether the code or the machines had changed.
Since then, mergers time the late waves and neighbours repair by their counts. That core has met only the simulator and one machine.

1. **Does it keep the promises with 2,500 real nodes,** on the day, in slots of 2 s, in faults and under attack? No run of this size has had an attacker.
2. **Is it better than `622ec361`** on the same machines and the same seed?
3. **On which frames and checks do real nodes spend more than simulated ones,** and which rule makes them?

One machine runs 160 real nodes at most, and the excess has shown only at full size. So the cluster is the same: 125 machines of 8 cores, with an MTU of 1,500, for 300 core-hours at most.

## The plan

Each run counts once. They go in this order until the budget ends, on seeds drawn beforehand, each after three slots of warm-up.

| scenario | code | scored slots | seed |
| --- | --- | --- | --- |
| `larchmont-day` | new | 5, of which the last has a late block | 645946 |
| `larchmont-day` | `622ec361` | the same | the same |
| `larchmont-day-2s` | new | 5 | 198373 |
| `larchmont-day-faults` | new | all 6 | 616655 |
| `larchmont-attacks` | new | all 20 | 221223 |

The new core is built with a *census*, which changes no rule. Each node counts what it sends by the simulator's causes, and notes its lag and whether it believes in a fault.

## The prediction

Written before any machine was started, from the two earlier visits. The goals are no miss, a settle p99 under 550 ms, and 280 ms of CPU for a node's slot.

- **The day misses all three goals:** some hundreds of misses, four fifths of them on starved machines or of their votes, a settle p99 near 900 ms, and about 400 ms and 850 frames.
- **`622ec361` is worse on the same machines,** with over 1,200 frames and ten times the lost late votes. So the last visit was mostly the machines' doing, made worse by false alarms.
- **Real nodes send a third more than simulated ones.** The excess is probes, acks and requests, from nodes that take a stall for a partition.
- **Slots of 2 s fill the cores,** and have thousands of misses.
- **The faults cost hundreds of misses, and the attacks thousands,** most under the censor and the forger. Counting, forwarding and signing hold in every run.

## The answer

**All four judged runs broke delivery and lateness, and the day missed all three goals.** Slots of 2 s collapsed. Counting and forwarding held in all four, and no signature was in conflict.
**The new core sent a quarter fewer frames than `622ec361`, but did not miss less.** Nearly all of the day's misses were on a few starved machines, whose nodes took their own stalls for a partition.

All figures are **measured,** once, at `c5e2f9ff`, unless marked. The machines were virtual, and their traffic goes through tunnels on the same cores. A node had 0.4 core with those, where the scenarios ask for 0.5 and more.
Costs are for a node and slot. [The full tables and verdicts](results/new-core-on-real-machines) have every slot.

| run | misses | late votes lost | settle p50; p99, ms | frames | kB | CPU, ms | taken by the hypervisor: median machine; machines over 30% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the day | **6,307** of 792,704 | 7,211 | 561; 2,158 | 1,263 | 374 | 547 | 6%; 14 |
| the day at `622ec361` | **4,491** | 16,079 | at most 1,136; 2,142 | 1,660 | 449 | 663 | 9%; 12 |
| slots of 2 s | 679,809 to all 792,512 | 792,000 | never | 1,803 | 574 | 505 | 9%; 7 |
| the day with faults | 85,768 to 91,097 of 888,000 | 63,878 | at most 1,229; never | 1,815 | 590 | 664 | 10%; 22 |
| attacks | not judged | not judged | | | | | 12%; 18 |

The day's slots had 590, 1,603, 55 and 120 misses, and 3,939 with the late block. At `622ec361` they had 75, 580, 2,249, 4 and 1,583. Slots differ by more than the two cores do, so one run cannot rank them by misses. Each was judged by its own checker.
`622ec361` sent about as many frames as `aec1ac97` did on the last visit, so code since `622ec361` did not cause that excess. We did not run `c69ac67d`, which had sent 947.

| other clauses that broke | the day | `622ec361` | 2 s | faults |
| --- | --- | --- | --- | --- |
| `late_accepted` | 1 | 11 | 1,005 | 51 |
| `late_spread` | 0 | 0 | 1,461 | 4 |
| `votes_when_asked` | 0 | 0 | 6 | 0 |
| `complete`, with the warm-up | 30 | 29 | 137 | 46 |

We did not trace these. Of the `complete` ones that are shown, most are votes that came before their ballot's time, and the others are readings that were not made.

## Where the time goes

The jobs and their limit are [as before](where-the-time-goes.md#the-answer). Times are milliseconds from when the last needed signer is asked, in the median of the day's four ordinary slots. The last visit's are in brackets, from other machines.

| job | begins at | limit (calculated) | half of the nodes | 90% | last | 90% over the limit |
| --- | --- | --- | --- | --- | --- | --- |
| a quorum | 1,208 | 91 | 695 (756) | 827 (880) | 1,765 | 9 |
| 99% of the owed votes | 1,325 | 90 | 694 (816) | 848 (960) | 1,995 | 9 |
| all owed votes | 1,333 | 149 | 796 (2,058) | 998 (2,411) | 2,217 | 7 |
| 99% of the late votes | 1,510 | 120 | 1,334 (2,064) | 1,618 (2,185) | 2,416 | 13 |
| all late votes | 1,568 | 124 | 1,769 (2,376) | 1,915 (never) | 2,403 | 15 |

In one of the four slots, the last node never finished any job but the quorum. One request to sign took 10 ms as a rule, and 124 at the slowest 1%.

| phase: half / 90% / last | a quorum | all owed | 99% of late |
| --- | --- | --- | --- |
| signed | -199 / 239 / 463 | -454 / -96 / 128 | -76 / -7 / 242 |
| originals counted at mergers | 103 / 693 / 2,015 | 58 / 136 / 430 | 426 / 590 / 2,063 |
| cells counted in the column | 472 / 519 / 1,304 | 378 / 536 / 1,727 | 1,117 / 1,549 / 2,189 |
| totals have come | 668 / 742 / 1,345 | 773 / 957 / 1,787 | 1,317 / 1,564 / 2,314 |
| checked | 695 / 827 / 1,765 | 796 / 998 / 2,217 | 1,334 / 1,618 / 2,416 |

| % of all cores, up to the 90% | a quorum | all owed | 99% of late | whole slot |
| --- | --- | --- | --- | --- |
| computing: checks, signing, the next slot's committees | 17.7 | 18.3 | 27.2 | 16.5 |
| the network thread | 12.2 | 14.4 | 13.8 | 9.6 |
| HTTP and saving | 1.8 | 1.6 | 2.9 | 3.4 |
| sending: the shaper, the kernel and the tunnels | 11.7 | 12.5 | 11.3 | 9.1 |
| the laboratory | 3.2 | 3.4 | 3.6 | 3.5 |
| waiting for a disk | 0.2 | 0.3 | 0.5 | 0.9 |
| taken by the hypervisor | 13.0 | 13.0 | 11.6 | 11.0 |
| **idle** | **40.4** | **36.5** | **29.3** | **46.2** |

| the way of the vote that came last: mean ms up to the 90% (and in the last 10%) | a quorum | all owed | 99% of late |
| --- | --- | --- | --- |
| its signer had not been asked yet | **242** (249) | 0 (0) | 19 (33) |
| held by a source or a merger | 143 (127) | 232 (198) | 273 (258) |
| held by a peer, until repair asked for it | 8 (15) | 145 (**379**) | 49 (**406**) |
| held before a check, or behind other checks | 30 (73) | 109 (120) | **728** (683) |
| waiting for a core | 29 (**149**) | 23 (76) | 45 (63) |
| computing, and a signer's disk | 34 (48) | 15 (19) | 27 (29) |
| distance | 96 (103) | 95 (108) | 101 (95) |
| in transit beyond that, or sent again | 107 (**235**) | 280 (369) | 123 (177) |
| **all** | 690 (999) | 899 (1,269) | 1,367 (1,744) |

**Most nodes still mostly wait,** for timers, with over a third of the cores idle. Late votes now wait at their mergers, for 563 ms. They wait 144 at their sources, where it was 945.
**The last to a quorum were on stalled or crowded machines.** For owed votes, the largest excess in 38% of the last tenth's ways was that a peer held the vote and had not been asked.

## What real nodes spend more on

These are the core's frames in the day's ordinary slots, by [the census](../experiments/census/README.md). Both simulations are of one slot, with 2,500 nodes on 125 machines.

| for a node's slot | measured | simulated at `busy-cluster` | simulated with long stalls |
| --- | --- | --- | --- |
| probes outside the row | **112** | 18 | 65 |
| acks | **208** | 87 | 192 |
| alerts, and other bridging | 58 | 38 | 59 |
| totals and cells, sent again | 48 | 23 | 125 |
| late totals | 89 | 68 | 73 |
| requests for repair, and answers | 26 | 4 | 45 |
| **all frames** | 1,046 | 666 | 1,082 |
| messages checked | 926 | 824 | 982 |
| alert, % of nodes | 91 | 63 | 99 |
| troubled at some time, % | **15** | 0 | 15 |
| probed the whole roster, % | **3** | 0 | 2 |
| neighbours' counts switched off by lag, % | **100** | 100 | 100 |
| CPU, ms | 519 | 452 | 531 |
| misses in a slot | 592 | 0 | 785 |

Probes and acks are 57% of the excess. Three rules lead to it, and a fourth leaves repair slow.

1. **Nine nodes in ten raise an alert on a healthy day.** Under lag, overdue cells do that with no second pulse. Each node then probes its row just as the cells and totals arrive, and no longer allows its peers the lag.
2. **A stall then looks like a partition.** 15% of nodes became troubled, and 85% of those first between 1,600 and 2,000 ms. They sent 490 to 1,160 more frames.
3. **A node that has few live peers probes the whole roster.** 3% did, with about 2,400 probes each, and 71% of them were on a machine that lost over 30%. In one, 57 peers were silent and 62 live at 2,000 ms. It probed 2,387, and at 2,800 ms had 2,406 live.
4. **Neighbours' counts were hardly used.** They stop at a lag of over 60 ms. The lag was 120, 120, 90 and 75 ms in the four slots, while the cores were 46% idle. It fades by a fifth in a slot, and the first warm-up slot, with 2,299 frames, had probably set it to its most.

**The simulator lacked the length of a stall.** `busy-cluster` takes more of the machines' time than the hypervisor did, but in spells of 10 ms, which make nobody seem silent. [Spells of 100 ms](../experiments/census/stalls.toml) give the last column.
We chose them after the run and on its seed, so that is a fit and no prediction. With 800 nodes on 40 machines, all **simulated:**

| spell, ms | share taken | work dearer by | troubled, % | lag, ms | misses in a slot |
| --- | --- | --- | --- | --- | --- |
| 20 | 12% | 30% | 3 | 61 | 0 |
| 40 | 12% | | 8 | 70 | 0 |
| 60 | 17% | | 8 | 120 | 0 |
| **100** | 12% | | 7 | 107 | 8 and 91 |
| 100 | 12% | 30% | 2 | 118 | 84 |

```bash
sealcast sim scenarios/larchmont-day.toml --seed 645946 --slots 2 --set warmup_slots=2 \
    --set operators.nodes=800 --set chain.validators=128000 --set operators.sizes.max=4000 \
    --machines 40x8 --costs busy-cluster --costs experiments/census/stalls.toml
```

## Why they missed

A stalled machine's misses count. These figures are of each slot's middle third, by the machines' own counters. A machine is *starved* if it was under 10% idle then, which its own nodes' extra work can cause too.

| at nodes that | % of the day's nodes | the day's 6,307 misses | its 7,211 late votes | the faults' 91,097 |
| --- | --- | --- | --- | --- |
| **were left under the promised 0.2 core** by the hypervisor | 2 | **2,233** | 1,794 | 3,571 |
| the same, if a slow CPU counts as half | 7 | 3,022 | 2,431 | 10,199 |
| were on a starved machine | 10 | 6,067 | 4,853 | 21,170 |
| probed the whole roster | 3 | 3,188 | 2,280 | 6,612 |
| shared a machine with one that did, or did so themselves | 13 | 5,035 | 3,586 | 53,208 |

We cannot say how much the probes caused, and how much the stalls caused both. But two machines that lost only 4% and 6% had 1,612 misses.
Of the day's misses, 56% came after the deadline, 16% came in time and waited for a check, and 23% were in a check that ended late. The records do not show the other 5% as counted late.

| where | found |
| --- | --- |
| the day, on starved machines | At least 4,789 misses were in 117 nodes' slots, each short of 16 committees or more |
| the day, elsewhere: 240 | At least 129 were of committees 6 and 38. Both of row 31's mergers for those had crashed in slot 0. **In slot 2, 2,455 nodes never had one late vote of that row and column** |
| the crash: 7,569 | Three sources had 5,997. Their machines lost 72% and 44% |
| the split: up to 64,491 | Four sources had up to 30,836. They shared the first of those machines, which lost 70% and so left each node 0.12 core. Up to 1,259 nodes lacked one source's votes |
| the heal: up to 17,631 | Spread over 402 sources, calm ones included. Not traced |
| between the faults: 1,384, and 35,626 late votes | The commonest of those votes lie about row 11's seats. Node 1657 there, with 11,780 keys, had been restarted and also broke `late_spread`. Inferred |
| 2 s | The cores were 10% idle. 94% of nodes were troubled, and sent 476 frames of cells and totals again. It began in the first warm-up slot, and never recovered. Only 20 nodes' slots were under 0.2 core |

## The attacks

**There is no verdict on delivery.** The hosts' summaries needed four more rounds of collecting, for which the budget had no time left. A fifth of the nodes were hostile. A share that is not served may be the attackers' own votes, so it is no count of misses.

| slots | attack | votes served at the deadline, %: median host; worst node | quorum at the median host, ms | kB | CPU, ms | the core's frames | troubled, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 2 | censor | 83.4; 0.0 | 1,936 | 853 | 755 | 2,515 | 65 |
| 3 to 4 | harvest | 97.1; 72.1 | 1,872 | 430 | 620 | 1,834 | 6 |
| 5 to 6 | overlap | 80.8; 63.4 | 1,930 | 698 | 744 | 2,491 | 51 |
| 7 to 8 | equivocate | 98.5; 17.7 | 1,892 | 558 | 639 | 1,933 | 10 |
| 9 to 10 | replay | 97.0; 0.0 | 1,864 | 424 | 603 | 1,636 | 4 |
| 11 to 12 | withhold | 76.2; 0.1 | 2,084 | 480 | 594 | 1,782 | 18 |
| 13 to 14 | sybil | 97.2; 91.9 | 1,884 | 940 | 644 | 2,025 | 11 |
| 15 to 16 | forge | 77.4; 0.0 | 2,012 | 513 | 779 | 1,823 | 64 |
| 17 to 18 | forge and junk | 73.9; 0.0 | 2,152 | 1,465 | 827 | 3,287 | 100 |
| 19 | none | 93.2; 10.9 | 1,924 | 582 | 699 | 2,150 | 84 |

Each host judged its own nodes. None showed a breach of counting, forwarding or signing, but one host's list was cut at ten findings. They showed `late_accepted` five times, and `complete` nine.
**Under `withhold`, a builder sent 19,668 frames against its ceiling of 14,788.** One builder sent 4,064 probes in that slot, so this is probably the call of the whole roster again, with its hellos.

## What to change

1. **Probe the roster in growing lots,** and stop when a lot answers. A node that has just been held up itself should not begin.
2. **Do not raise an alert for cells that the lag explains.**
3. **Let neighbours' counts work under lag,** and let the lag of a cold start fade sooner.
4. **Send fewer sums again when cores are full.** A troubled node sends more.
5. **Judge such changes with long stalls.** Without them the simulator shows none of this.

## What we got wrong

- **We expected hundreds of misses on the day, and 850 frames.** There were thousands, and 1,263. The share on starved machines and the kind of excess were as predicted.
- **We expected `622ec361` to lose ten times the late votes.** It lost twice as many, and had fewer misses.
- **We expected thousands of misses at 2 s, and hundreds in the faults.** Both were a hundred times worse.
- **We first blamed the faults' misses on the protocol alone,** since most were at calm nodes. Their commonest sources were on one starved machine.
- **Three slots of warm-up are too few.** The lag of the cold start seems to have lasted into the scored slots.
- **The attacks' 20 slots took five minutes,** of which three were the hosts' checking and reducing, and some hosts were ready only as slot 0 began. Runs of a few slots each would have been judged.

The machines were held for 17.4 minutes, or 290 core-hours. The census ran only in the new core, and we did not measure its own cost.
