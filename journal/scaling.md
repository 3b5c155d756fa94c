# Scaling: more nodes, and shorter slots

All figures are **simulated** with seed 1 unless marked, at half a core and 25 Mbit/s a node. Times are in ms, and costs are means for each node and slot.
Real machines were slower than this model: see [the simulator](simulator.md) and [performance.md](../docs/performance.md).

## From 250 to 10,000 nodes

![Settle time, bytes and CPU against the number of nodes](results/scaling.svg)

`bench/simulate.py scaling`, at `24fd17f`. This is `larchmont` with 160 validators a node, up to a million in all. Three scored slots, and one for the two largest.

| nodes | settle p50 | p99 | quorum p50 | kB | CPU ms | signatures | misses | also broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 250 | 228 | 290 | 1438 | 116 | 188 | 512 | 0 |  |
| 500 | 237 | 345 | 1482 | 120 | 207 | 533 | 0 |  |
| 1280 | 276 | 328 | 1517 | 170 | 283 | 681 | 0 |  |
| 2500 | 298 | 343 | 1545 | 242 | 370 | 858 | 0 |  |
| 6400 | 444 | 519 | 1683 | 704 | 723 | 1431 | 0 |  |
| 10000 | 657 | 796 | 1867 | 1424 | 984 | 1957 | 3 |  |

Rows stay at 64 nodes, so a column grows with the network, and so do the gaps in each root. Up to 2,500 nodes that is small beside the fixed costs.
Past that the costs grow at least linearly, checks and uplinks queue, and **10,000 nodes had 3 misses**. That size wants longer rows or more than half a core; we ran neither.

| whole scenarios, at `565bbad` | settle p50 | p99 | kB | CPU ms | promises | to simulate one slot | peak memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `larchmont` | 300 | 361 | 259 | 382 | kept | 90 s of CPU | 3.8 GB |
| `million` | 464 | 544 | 678 | 709 | kept | 610 s of CPU | 16 GB |

A `larchmont` slot took 7 s of wall time on 32 shared cores at a load of 20 to 40, and 22 s at a load of 100 (measured).

## 100,000 nodes, on paper

**Calculated**, for a million validators. From 2,500 to 6,400 nodes, each added row cost every node about 7.5 kB and 3.7 ms, preparation aside.

| layout | links | the busiest nodes, each slot | |
| --- | --- | --- | --- |
| rows of 64 | 3,200 | 12 MB, 6 s of CPU | cannot work |
| 316 rows of 316 | 950 | about 2 MB and 1 s of CPU; one root wave holds an uplink for 200 ms | mergers would need about 2 cores and 100 Mbit/s |
| three levels of 46 | about 230 | near today's, with larger roots | one more hop, some 150 ms. Not built |

With 64 committees only 128 nodes of a row have anything to merge, so beyond that a longer row adds listeners and no workers. At this size we would add the third level.

## The shortest slot

`bench/simulate.py slots`, at `24fd17f`. Votes are asked for at the same shares of the slot. *Healthy* is `larchmont` at full size for two slots, and 2,000 is `larchmont-2s`.
*Faults* is all 28 slots of `larchmont-faults` on **500 nodes**, with one seed, so the full size may need longer.

| run | settle p50 | p99 | quorum p50 | kB | CPU ms | signatures | misses | also broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| healthy 2000 | 296 | 363 | 902 | 256 | 354 | 769 | 0 |  |
| healthy 1600 | 305 | 383 | 782 | 280 | 363 | 780 | 0 |  |
| healthy 1400 | 293 | 381 | 714 | 267 | 356 | 754 | 42 |  |
| healthy 1200 | 317 | 406 | 662 | 289 | 370 | 753 | 1445 | lateness |
| faults 5000 | 367 | 920 | 1824 | 204 | 294 | 654 | 0 |  |
| faults 4000 | 396 | 983 | 1514 | 215 | 307 | 668 | 0 |  |
| faults 3500 | 416 | 1049 | 1344 | 222 | 312 | 693 | 0 |  |
| faults 3000 | 430 | 1140 | 1184 | 246 | 335 | 730 | 132 |  |

**Healthy, 1.6 s. Under faults, 3.5 s.** These are the shortest that passed, and have no margin. The promise allows a third of a slot from the last vote to the last node,
so the slot must be three times the slowest sample: about half a second on a healthy day, and over a second under faults.
At 0.3 core even 2 s has misses ([pacing](pacing.md)). We did not trace the broken lateness clause at 1.2 s; it did not recur at half size.
