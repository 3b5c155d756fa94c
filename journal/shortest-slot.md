# The shortest slot, in one command

**How is the shortest slot found, when runs are dear and passing is not monotone?**

## The problem

A model that tried Sealcast as a researcher needed a script and 21 simulations to find the shortest slot of a 60-node network. It changed only `slot_ms`, and met a length that passed on one seed of three.
It also found a scenario that passed with no quorum, since votes that are never cast are owed to nobody.

## The design

| question | chosen | not chosen, and why |
| --- | --- | --- |
| What is scaled? | `slot_ms` and every `release_ms`, without rounding. That is how `larchmont-day-2s` and `-day-1500ms` differ from `larchmont-day` | Round trips, skews and syncs are the world's. Scaling them would give every length the same run |
| Blocks that take as long in any slot? | `--fixed-release` | As the default, it would move the day's timer votes from one-third slot to anywhere. For the researcher's network the two answers are 700 and 1,100 ms (simulated), so one mode would mislead somebody |
| What is a quorum? | In every scored slot, at all nodes of one connected group | One quorum in the run lets most slots go without. A quorum at every node fails any scenario that cuts one node off |
| In what order? | Bisect for the last *wide* failure, then climb through every length | See below |
| What is wide? | A rule broken in over 5% of a slot's checks, or no quorum with no rule broken | One lost vote is a miss at every node, so with 64 committees it is already 1.6% |
| When does a run stop? | At the end of the first slot that fails | The checker judges whole slots |
| Spare cores? | They run what is likely to be wanted next, and the answer never depends on them | Taking whichever seed fails first would make the table differ between machines. One run has work for about one thread for 256 nodes |
| Memory? | 8 MB a node for each run, against what Linux says is free | 800 nodes took 2.4 GB, and 2,500 have taken 17 GB when short of CPU (measured) |

## Against trying everything

The researcher's network was simulated at all 19 lengths from 280 to 2,000 ms, on seeds 5000 to 5017, by a script that scaled the times itself. Nothing passed up to 450 ms, and everything from 700 ms.
At 500, 550 and 600 ms, 3, 7 and 9 seeds of 18 passed. Seeds 5002, 5010 and 5012 passed at one length and failed at the next.

For six sets of three seeds, the search gave the true answer each time, in 10 to 13 runs. **So did plain bisection,** which was not expected: on this network the ragged band is only three lengths wide.
The climb is kept for scenarios such as `box-160-day` below, whose band spans a factor of two. There, one rare miss at a long slot would make bisection skip all shorter ones. It was not compared with trying everything, which would take hours.

## Timings

All answers are simulated, and all costs measured once, on two cores of a busy machine with the profile `edit`. Larchmont's are of a release build of `2fa8b52f`.

| scenario | seeds | answer | runs | slots | CPU | memory |
| --- | --- | --- | --- | --- | --- | --- |
| `devnet` without its crash, 9 nodes | 112437404 to 6 | 450 ms | 10 | 54 | 2 s | |
| the researcher's, 61 nodes | 312656195 to 7 | 700 ms | 11 | 51 | 8 s | |
| `box-160-day`, a fifth of a core | 969815925 to 7 | 5,000 ms | 26 | 171 | 14 min | 0.9 GB |
| the day on 800 nodes, half a core, one scored slot after two | 806075876 and 7 | 1,800 ms | 7 | 21 | 12 min | 2.4 GB |
| `larchmont-day`, half a core, one scored slot after one | 825235488 | 2,200 ms | 6 | 12 | 34 min | 8.6 GB |
| the same with two cores, at `5c0183bd` | 825235488 | 2,000 ms | 8 | 16 | not timed | |

`box-160-day` shows what the answer means. Its misses are in the hundreds up to 2,500 ms. From 3,200 to 4,500 ms, each length failed by one to five checks in a slot of some seed.
So on a fifth of a core, the last 2 s buy only the absence of rare misses, and another three seeds would give another answer.

Larchmont's answers are the least that can be said: one seed, one ordinary slot, and neither of the day's late blocks. With half a core, 2,000 ms had 40 misses in 158,912 deadlines, and 1,800 ms had 1,373.
With two cores, 1,800, 1,600 and 1,500 ms had 12, 2 and 50, which we did not trace.
A whole search, with 12 slots and three seeds, should take 5 to 8 core-hours (calculated from 100 to 170 slots of 3 core-minutes), and may give a longer slot.
