# A fair rival: the first grid on a clock

Before a second core is judged against the first grid, the first should get the two rules of the second design that need no new structure.
They are behind one setting, `clocked` under `[protocol]`. We wrote them once, from the design's own numbers, and tuned nothing.

| rule | in the first grid |
| --- | --- |
| few waves, on a clock | A cell leaves at one-third slot (`T`), or sooner if it is complete. The first root leaves when every row is in, or at `T`+170 ms. Waves to one audience are 100 ms apart, or four times what the last took to send |
| late votes wait | Votes that come by `T`+270 ride those waves. Later ones wait until after the deadline |
| verify before answering | A duty answers no request while one of its messages is being checked |
| no repair while behind | While checks are due that the checker has no room for, or the uplink has 10 ms of frames left, a node starts no fetch, cut or digest |

The core cannot see its uplink, so it assumes 25 Mbit/s. Asking more mergers where few answer, the rest of that rule, has no counterpart in this grid.

## The result

**The two rules halve a real day's frames and bytes, and remove 94 to 96% of its misses. Delivery is still broken.**

All figures are **simulated**, as means for a node and slot, on the grid of `f93f48a`. The prices are the `quiet` ones from before [three of them fell](preparing-a-slot.md), so 200 ms of each CPU figure is preparation.
The seeds were fresh, and these are all the full-size runs.

`larchmont-day`, cut to ten of its twelve scored slots, which keeps both hard ones. Of 1.58 million duties:

| seed | `clocked` | settle p99, ms | frames | kB | CPU ms | busiest node: kB; CPU ms | misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4101 | off | never | 3,202 | 1,396 | 1,053 | 6,703; 2,514 | 119,793 |
| 4101 | on | 1,230 | 1,554 | 718 | 732 | 2,104; 1,292 | 5,685 |
| 4102 | off | never | 3,297 | 1,421 | 1,085 | 5,903; 2,328 | 62,051 |
| 4102 | on | 1,244 | 1,608 | 746 | 753 | 2,212; 1,386 | 3,689 |
| 4103 | off | never | 3,343 | 1,440 | 1,098 | 6,293; 2,377 | 95,255 |
| 4103 | on | 1,108 | 1,554 | 710 | 730 | 1,991; 1,392 | 3,672 |

With the setting off, every scored slot has misses, and late votes are lost too (298, 12 and 102 times). With it on, no late vote is lost, and the misses are nearly all in two slots:

| misses, by seed | off | on |
| --- | --- | --- |
| slot 4: a late block splits the vote 60 to 39 | 102,524; 45,177; 79,661 | 5,378; 3,581; 3,531 |
| slot 9: no block, so all vote on timers | 3,065; 3,569; 2,883 | 307; 92; 141 |
| the other eight | 14,204; 13,305; 12,711 | 0; 16; 0 |

Those eight settle with a p99 of 831 to 1,007 ms, against 1,144 to 1,658. The aim for the whole day is 650 ms, 1,200 frames, 550 kB and 450 ms of CPU.

`larchmont`, cut to three scored slots:

| seed | `clocked` | settle p99, ms | frames | kB | CPU ms | busiest node: kB; CPU ms | misses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4101 | off | 369 | 795 | 303 | 543 | 757; 806 | 0 |
| 4101 | on | 344 | 696 | 229 | 480 | 532; 697 | 0 |
| 4102 | off | 350 | 747 | 268 | 514 | 650; 721 | 0 |
| 4102 | on | 329 | 848 | 257 | 484 | 535; 671 | 0 |
| 4103 | off | 349 | 1,221 | 412 | 642 | 1,268; 1,080 | 0 |
| 4103 | on | 326 | 792 | 262 | 485 | 635; 698 | 0 |

It gains 20 to 25 ms. Frames are not clearly fewer: one seed has more.

## Why it is off by default

With it on, three of the saved seeds miss votes (`random-319`, `-3191` and `-9815`), and those tests stay as they are.
We did not look into why, tried no full-size fault or attack scenario with it, and did not run the rules apart.
A peer that keeps a node's checker busy can put off its repair for as long, which a core meant to ship would have to bound.

```sh
sealcast sim scenarios/larchmont-day.toml --slots 10 --seed 4101 --set protocol.clocked=true
```
