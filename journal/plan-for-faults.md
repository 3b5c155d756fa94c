# A plan for splits and crashes

**The problem.** With CPU as short as on real machines, a half split of 2,500 nodes had thousands of misses, and so had its heal. Half of the split's frames were probes: each node guessed for itself who was left, and then sent its votes to several gatherers on that guess.
Mending one case at a time had stopped gaining.

**The design,** from a prototype: the first cells already show each merger which rows have lost both of theirs. The next merger in the public order tells such a row that it stands in, and totals wait for its sum. Any frame that left after the fault shows that its sender is in reach, so nothing waits for a probe.
[Timing](../docs/timing.md) has the steps, and [performance](../docs/performance.md) the result on fresh seeds. All figures here are simulated.

## Each step

The scorecard's cases at 2,500 nodes, on 125 machines of 8 cores. We chose the steps on seeds 21 and 22.

| case | variant | misses | late votes lost | frames |
| --- | --- | --- | --- | --- |
| half split, seed 21 | no plan | 11,325 | 1,277 | 1,908 |
| | the plan | 0 | 0 | 1,197 |
| half split, seed 22 | the plan | 0 | 16 | 1,193 |
| | and no copies of late votes | 0 | 744 | |
| | but a source checks its one gatherer again at the deadline | 0 | 7 | 993 |
| | and counts are heeded under the plan | 0 | 7 | 1,050 |
| a fifth crashes | the plan | 0 | 0 | 985 |
| | as it is now, with totals that leave once every row has spoken | 0 | 0 | 928 |
| heal | the plan, and sums pushed to their homes again | 0 | 0 | 1,130 |

The seven late votes were at a merger that crashed while its twin was cut off. A crash still settles later than it did, at 838 ms for half of the nodes against 644, since standing requests find the dead later.

## Two ways in which the plan was given up by mistake

A saved seed of a narrow split, with 240 nodes, failed once [standbys](open-network.md) were merged. Its traces showed both.

| cause | mend | misses on fresh seeds |
| --- | --- | --- |
| A node named a peer that was merely slow to a builder on its own side. The builder reached that peer and offered a detour, which cleared all silence, and so ended the trouble for 700 ms | Under the plan an offer clears nothing, and an ack through a detour shows no heal | 204 → 1, in 18 runs |
| A standby's near mergers were all across the cut. With their column set aside it had five silent peers, one short of trouble, so it took over and its row followed | After an alert, three silent peers keep a standby from acting alone | 70 → 28 in the five runs of 40 that had missed, and 4 → 0 in 16 more |

We first blamed the rounds' takeover, and doubled the silence that it needs. No run changed.

## Slow is not gone

On [125 real machines](new-core-on-real-machines.md), nodes that had only stalled took their row for lost and called the whole roster. Those 3% of the nodes had half of the misses.

| rule | case | gain by itself |
| --- | --- | --- |
| no probe runs out early in a slot | the day at 800 nodes on crowded machines, prices × 1.05, seed 31 | 18,841 misses → 0, on 448 frames. The core before had 0, on 538 |
| | the same × 1.19 | 37,169 → 4,275 misses, and 2,537 → 1,394 frames in the cold slot |
| patience grows with the delay of the last acks | the same × 1.3 | 1,447 → 1,127 frames |
| taking a false alarm back | the same | none, so it is not in the product |
| all of this page | 800 nodes on machines that stall, seed 645946 | 69 misses, 39 late and 785 frames → 13, 8 and 630 |

**The goal of a headroom of 2 is missed.** The day still collapses at 1.19. It begins in the cold first slot, where no node knows a distance or a lag, and the lag that this leaves is at its limit for five slots.

## Not built

- The plan under twelve rows. A short column has too few mergers for a public order to help, and there every node can afford to probe them all.
- A first frame to each of a column's mergers ahead of the fault.
- Stand-ins that ask the sources which they have not heard. A far row with no neighbour in its region still tries gatherers in turn, and is the source of most of what the narrow split misses.
