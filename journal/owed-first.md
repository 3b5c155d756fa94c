# Owed votes first: why a real day missed, and what mended most of it

**The problem.** At `bca48ce` a realistic day at full size had 829 to 1,919 misses, a half split on such a day about 100,000, and a slot of `overlap` some hundreds.
Nearly every missing vote came later, so it was time and CPU that ran out, and not ways to deliver.

All figures are **simulated** at full size, from one run of one seed unless it says otherwise. Under faults, two runs of nearly the same code differ by a factor of two.
The rules have the numbers that they had then, and [the results](../docs/performance.md) are of the last code.

## How we found the causes

We took features out of the day's split-vote slot, one at a time and then together.

| without | misses | frames |
| --- | --- | --- |
| nothing | 2,287 | 2,143 |
| lost packets; doubled votes; shared keys; singles | 2,242; 1,787; 805; 1,649 | 1,878 to 2,048 |
| the timers' votes | 277 | 1,353 |
| slow, skewed and crashed nodes | 1 | 1,720 |
| all of those but the timers' votes | 0 | 931 |

Then we counted one duty's messages by kind and by 100 ms. Seven in ten followers were in doubt in the first round, and stayed so. Each doubt asked another merger and sent
the node's own votes to witnesses. Those pushed them to the column, which made the totals differ again. **A difference in timing was taken for a censor, and fed itself.**
The misses were at half-speed nodes, which drowned in that.

## What was chosen

| change | rule | effect |
| --- | --- | --- |
| Late votes are marked, summed apart, checked last, and left out of digests. Sums that wait for a check count as held. One smaller digest is forgiven, and a total that covers its asker needs no cut | 2, 8, 9 | the split-vote slot: 2,287 misses and 2,143 frames, to 149 and 1,103 |
| Late cells and originals are checked after a merger's own totals | 2 | 171 to 24 |
| The next slot is prepared after the deadline ([keys-by-operator](keys-by-operator.md)) | | 24 to 0; the half split 3,100 to 1,607. Most of this was the simulator's fault, which ran all 115 ms of it before the deadline, and the node only 21 |
| A follower waits while its supplier is still delivering. Our own region is never "far". Missing cells start the roll call | 10, 12 | the half split: 106,156 to 43,465 |
| While a fault is mended, the timers' wave waits for the deadline, and mergers too wait for the column | 2, 10 | to 3,100 |
| A healed split counts as mending too | 12 | `larchmont-heal` at crowded prices: 32,862 to 839, partly from one more slot of warm-up |
| An original that another overlaps stays out of the cell | 5 | `overlap`: 318 to 13 |
| An original whose home is far also goes to its source's own mergers, at once. A region's silence takes 550 ms to notice, and this needs no notice | 3 | a region cut off: 1,847 misses to 0, and in another run p99 from 1,248 to 816 ms. A tidy slot costs the same |
| Whoever left out a third is shunned, and only that raises the alarm | 14 | `censor`'s second and third slots: 1,615 and 391, to 4 and 1 with the first thresholds |

## Options that lost

| question | tried | result |
| --- | --- | --- |
| what makes a vote late | its release, 20, 45, 100 or 170 ms after `T` | 7% fewer frames, but settle p99 near 1,000 ms for 640, and misses: a busy node's core sees an owed vote late |
| | **when it was asked for** | |
| the timers' wave under a fault | one path's time before the deadline | 11,360 misses for 5,147. Only this would be safe if most clocks were ahead, so a small network does not wait at all |
| orphans at a stand-in | check all first | worse, 3,649 for 1,607: copies then get ahead of totals |
| | **only at the first live gatherer** | 7,936 for 10,798 |
| copies of an orphan that a stand-in has acknowledged | none | 7,936 for 2,022. The stand-in may be a slow node |
| the same for every original: send it to the next row at once | to one more gatherer; to two | a fifth crashing: 6 misses for about 150. But a half split 14,081 and 20,812 for 2,545, and a tidy slot 19% more frames |
| totals while mending | every round; every 280 ms | no different from **180** |
| the alarm | none, only shunning | `censor`: 2,460 and 1,711, for 4 and 1 |
| | raised by stuck votes | junk raises it, and it then causes the misses ([junk-on-real-nodes](junk-on-real-nodes.md)) |
| | raised by sums that come early | `overlap` raises it: 544 misses in its second slot, for 54 |
| whom to blame | who lacks a 64th of a total, or a quarter of a cell | honest mergers, under load and under `overlap`. `box-128-thin` went from 0 to 400 misses a slot |
| | **a third, and nobody in a slot with a flood of singles** | a subtle censor is never shunned |
| the ceiling | 8,192 datagrams, with repair stopping at five eighths | 391 misses under `overlap` with a crash, for 1. Its window holds the end of the slot before |
| asking again a peer whose answer was overtaken | always | on 28 seeds of one shape with 5,000 singles, 26 miss; without, 20 |
| | never | on 56 seeds of a small one with `overlap`, 29 miss; with, 11 |
| | **in committees of up to 2,048, in small networks** | |

## Wrong guesses

- **That twins' cells crossing in the timers' wave began a day's repair.** That was the last page's reading. With late votes apart they still cross, and it costs little.
- **That a half split was short of CPU alone.** With four times the CPU it still had 1,862 misses. Load had lengthened the measured round trips, so that a node took its own region for far, and asked nine mergers for one.
- **That blaming an honest merger is harmless.** It is, once. But enough of it raised the alarm, whose load caused more blame.
- **That the tests' seeds say which variant is better.** They flip with the price of one set operation. Running a seed's *shape* on 28 fresh seeds does say: that is how the long wait for floods of singles was found, which took one shape from 26 failures to 3.
  The variant that we kept was still also chosen for passing those seeds, so they show no room to spare.

## Not done

Most of the smaller new rules were switched off once on 3,000 small networks, where none moved the 11 failures by more than 2; they are for large ones, where only those above were compared. The older rules have not been taken out.
Bridges and builders that are cut off together had no fix until bugs [49](bugs/49-bridges.md) and [54](bugs/54-builders-carry-nothing.md). The core's own work is a third of its CPU under attack, most of it passes over sets of seats that begin at seat 0 whatever they hold.
