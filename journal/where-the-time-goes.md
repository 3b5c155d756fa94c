# Where the time goes

## The question

At full size, on real machines, how much of a slot's time is distance, how much is work, and how much is the protocol's own waiting?
One machine runs 160 real nodes at most, which have a tenth of the rows and of the votes. So the cluster is that of [the earlier runs](full-size-again.md): 125 machines of 8 cores, with an MTU of 1,500.

Each scenario runs once, at `aec1ac97`, on a seed drawn beforehand: `larchmont-day` 860977, `larchmont-day-2s` 407291 and `larchmont-moments` 905061.

## The prediction

Written before any machine was started, from the earlier runs and a rehearsal with 40 nodes.

- On the day, 90% of the nodes hold the owed votes 600 ms after the last signer is asked. That is about four times the limit.
- Up to then the cores are over 80% busy. A way is a third work and waiting for a core, a third timers, and a quarter distance.
- The last are on stalled machines or have a slow CPU. There are a few hundred misses.
- Late votes take over a second, most of it held at their sources.
- Slots of 2 s have thousands of misses. The two late bursts of `larchmont-moments` fill the cores and lose late votes.

## The answer

**The day took 9 to 18 times the limit, and broke the promises of delivery and lateness.** Slots of 2 s collapsed.
Most nodes mostly waited: for timers, while a third of the cores were idle. The last ones were on ten starved machines, or were slow to ask for what they lacked.

All figures are **measured,** once, unless marked. The machines were virtual, with AVX-512 IFMA. Their traffic goes through tunnels on the same cores, and their speeds differ by up to a factor of two.
The tables here are of the day's ten ordinary slots. [The full ones](results/where-the-time-goes) have every slot and all three runs.

A node has five *jobs* in a slot. Each begins when the last signer that it needs is asked, and times are milliseconds from then, in the median slot.
*Owed* votes are those asked for by one-third slot, and *late* ones by three quarters. The deadline is 1,333 ms after the owed ones.

| job | begins at | limit (calculated) | half of the nodes | 90% | last | 90% over the limit |
| --- | --- | --- | --- | --- | --- | --- |
| a quorum | 1,191 | 85 | 756 | 880 | never | 10 |
| 99% of the owed votes | 1,325 | 107 | 816 | 960 | never | 9 |
| all owed votes | 1,333 | 152 | 2,058 | 2,411 | never | 16 |
| 99% of the late votes | 1,512 | 119 | 2,064 | 2,185 | never | 18 |
| all late votes | 1,567 | 129 | 2,376 | never | never | |

One request to sign took 15 ms as a rule, and 296 at the slowest 1%. From a signer's being asked to its vote's being counted at a node took at most 1,060 ms as a rule, and 2,300 at the slowest 1%, over all twelve slots.

### The limit

Each vote leaves when its signer is asked, and goes straight to each node in half of the scenario's round trip. Signing adds 0.9 ms: a sync, a hash and a signature.
One check of 64 totals adds 9.8 ms, at [the measured prices](../lab/sim/costs/quiet.toml) and 0.4 of a core for each node. The limit is when 90% of the nodes would then have the job's votes. No layout can beat it, and three hops cannot reach it.

Neither cores nor lines set it. A node's least work in a tidy slot is [104 ms](near-the-floor.md#distance-to-the-roofline) (calculated), of the 1,600 that it has; it used 695. Its 485 kB are 4% of its uplink.

### Phases

Each cell is half / 90% / last, of the nodes that take part. For a share of the votes, the first three phases end when a node has that share of its own, its row's or its committees'.

| phase | a quorum | 99% of owed | all owed | 99% of late |
| --- | --- | --- | --- | --- |
| signed | -179 / 262 / 1,266 | -436 / -76 / 1,099 | -445 / -84 / 1,249 | -73 / -3 / 320 |
| originals counted at mergers | 122 / 852 / 2,553 | 83 / 442 / 1,772 | 112 / 687 / 2,648 | **1,190** / 1,475 / 2,284 |
| cells counted in the column | 511 / 570 / 2,329 | 443 / 711 / 2,523 | 1,441 / 1,772 / 2,663 | 1,864 / 1,968 / 2,457 |
| totals have come | 729 / 784 / 1,403 | 783 / 898 / 2,338 | 2,022 / 2,279 / 2,660 | 2,033 / 2,105 / 2,457 |
| checked | 756 / 880 / never | 816 / 960 / never | 2,058 / 2,411 / never | 2,064 / 2,185 / never |

Only the last row counts a node that never finished. The others leave it out or, for all owed votes, take the last that it got.

### What the machines did, up to the 90%

From the kernel's figures for every thread, read each 25 ms. The kernel and the tunnels are what is left of the machine's time.

| % of all cores | a quorum | 99% of owed | all owed | 99% of late | whole slot |
| --- | --- | --- | --- | --- | --- |
| computing: checks, signing, the next slot's committees | 20.9 | 22.9 | 31.5 | 33.6 | 23.7 |
| the network thread: the core, encryption, receiving | 11.4 | 13.5 | 14.5 | 15.0 | 13.0 |
| HTTP and saving | 2.2 | 2.2 | 2.9 | 3.0 | 3.4 |
| sending: the shaper, the kernel and the tunnels | 10.1 | 11.6 | 11.7 | 11.9 | 11.2 |
| the laboratory, of which this sampling is 1.1 | 3.2 | 3.3 | 3.9 | 3.9 | 3.6 |
| waiting for a disk | 0.2 | 0.2 | 0.4 | 0.4 | 0.7 |
| taken by the hypervisor | 12.9 | 12.6 | 10.8 | 10.6 | 11.5 |
| **idle** | **39.3** | **33.7** | **24.5** | **21.6** | **32.9** |

The load is uneven in time. Cores are 52% to 60% idle from 400 to 1,600 ms. From 2,600 to 3,200 they are 2% to 9% idle, since the late votes then meet the next slot's preparation.

### What they waited for

For a sample of nodes, we followed the vote that finished the job back to its signer. These are mean milliseconds, for nodes up to the 90% and, in brackets, for those of the last 10% that finished.

| part of the way | a quorum | 99% of owed | all owed | 99% of late |
| --- | --- | --- | --- | --- |
| its signer had not been asked yet | 190 (191) | 7 (8) | 0 (0) | 5 (18) |
| held by its source | 5 (13) | 5 (4) | 30 (18) | **945** (594) |
| held by its row's merger | 52 (46) | 102 (116) | 28 (27) | 106 (91) |
| held by the column's merger | **192** (176) | 107 (101) | 64 (24) | 73 (61) |
| held by a peer, until repair asked for it | 10 (18) | 115 (**292**) | 95 (**491**) | 70 (**475**) |
| held before a check, with the checker free | 23 (22) | 45 (29) | 30 (26) | 114 (112) |
| behind other checks | 16 (89) | 20 (127) | 30 (61) | 49 (112) |
| waiting for a core | 34 (**218**) | 153 (279) | **631** (586) | 254 (304) |
| a signer's disk, or its being stopped | 7 (7) | 28 (15) | **576** (552) | 159 (157) |
| computing | 37 (54) | 32 (41) | 118 (98) | 36 (45) |
| distance | 97 (100) | 86 (91) | 96 (99) | 104 (110) |
| in transit beyond that, or sent again | 91 (208) | 165 (245) | 362 (367) | 179 (191) |
| **all** | 754 (1,142) | 865 (1,349) | 2,061 (2,348) | 2,096 (2,269) |

- **A quorum waits for timers.** The first row is their doing too: totals left so late that votes which were cast 190 ms after two thirds of the others still rode in them.
- **Late votes wait at their sources.** Half of the mergers had them only at the deadline, and not after the wave at 1,867 ms. That fits [the rule for a troubled slot](../docs/timing.md#when-the-timetable-changes), though there was no partition. The records do not show a node's mode, so this is inferred.
- **A hop takes 26 ms more than its distance** at the median, and 58 at the 90th percentile, even into machines that were not starved. Jitter is 2.5 ms of that. The core allows 60, and `busy-cluster` charges up to 20.

### Why the last were last

| cause | evidence |
| --- | --- |
| a slower machine | Ten machines of 125 were idle for under a tenth of the time. Nine of them lost 32% to 47% to the hypervisor, where the median lost 8%. They held 54% of the last tenth for a quorum, and 77 of the 80 nodes' slots that had none. There a total's check waited far longer than it ran |
| a fault | The 5% of nodes with a slow CPU were 13% of the last tenth |
| waiting for others | 155 of 29,650 requests to sign took over 500 ms, 117 of them on two machines. Those votes left up to 2.7 s late, and set the time for *all* owed votes at every node. A vote is promised only once its signer releases it, so not all of that is a miss |
| slow repair | For owed and late votes, the largest excess in a third of the last tenth's ways was that a peer held the vote and had not been asked |
| more work | Not seen. The slow signers had 120 keys at the median |

## Every run

| | misses | late votes lost | a node's slot | other clauses that broke |
| --- | --- | --- | --- | --- |
| `larchmont-day` | not known; the checker's bound is all 1,901,312 | 465,469 | 705 ms, 1,780 frames, 504 kB | `late_accepted` 63, `late_spread` 29, `over_dropped` 148 at one node, `complete` 38 |
| `larchmont-moments` | 5,387 of 317,824 | 562,817 | 686 ms, 2,242 frames, 557 kB | `late_accepted` 136, `late_spread` 198, `votes_when_asked` 1, `complete` 54 |
| `larchmont-day-2s` | not judged | not judged | 543 ms, 1,755 frames, 564 kB, in ordinary slots | hosts' own checks show `votes_when_asked`, `late_accepted` and `complete` |

Counting and forwarding held in both judged runs. The day's summaries were cut to 56 MiB, and would have needed 407 to count its misses. Those of 2 s were 3 MB a machine even so, and were not collected. We did not trace the other clauses.

- **In slots of 2 s the machines were busy:** 6% idle, and a node's network thread waited for a core 60% of the time. In no slot did over 85% of the nodes have a quorum.
- **All votes at 400 to 450 ms was the dearest slot,** with 3,522 frames. Half of the mergers had two thirds of their row at 726 ms, but half of the nodes had a quorum only at 1,588.
- **All votes at 1,600 ms** gave a quorum at 90% of the nodes 1,199 ms later. At 2,400 ms, over a tenth never had one.

**This day was far worse than [the last](full-size-again.md),** which had 248 misses, 947 frames and 399 ms at `c69ac67d`. The hypervisor took no more this time. Preparing a slot, which is fixed work, took 115 ms against an earlier 94, so the cores were a little slower and the rest is more work.
**We cannot say whether the code or the machines caused that.** The sampling did not: the warm-up, which it leaves alone, had 1,527 to 2,273 frames. The next visit should run the old and the new code on the same machines.

## What to change

1. **They mostly waited, so change how they coordinate.** Send totals when their cells are in. Do not hold late votes because some peers are slow.
2. **Move the next slot's preparation** to the first third of the slot, where over half of the cores are idle.
3. **Make stragglers cheap.** One signer in 200 was over 500 ms late, and one machine in twelve was starved. That should not double everybody's frames and checks.
4. **Charge the simulator** for a hop's real transit, and for such machines.

## What we got wrong

- **We expected four times the limit, and cores over 80% busy.** It was nine times or more, with a third of them idle. Computing was at most 6% of a way.
- **We expected a few hundred misses.**
- **The script first timed only *all* the votes,** which shows the slowest signer and little else. We added the jobs of 99% after seeing the day, and reduced the same records again.
- **It had two faults during these runs,** both since mended. It took a clock with two skews to have one, which put 7 signers' requests 70 ms late. That explains 2,169 of the 2,536 messages that the day's table warns of; the rest are not traced.
  And it left out ways for a quorum whose last message held a stopped node's vote, so that column has 145 ways and not 360. A first pass with 341 gave each row of the table above to within 25 ms, up to the 90%.

## To repeat it

[`bench/time_goes.py`](../bench/time_goes.py) makes the full tables, and its first lines give the steps and define each part. On one machine:

```bash
bench/time_goes.py all run scenarios/box-160-day.toml
```

With 40 nodes, its last node for the owed votes matched the checker's longest settle time to the millisecond, in each of three slots.
The hops' transit times, the slow signers' machines and the load through the slot were worked out apart from it, from the same records. It now prints the last of those too.
The machines were held for 12.4 minutes, or 207 core-hours.
