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
