# The design's trade-offs, each run both ways

All figures are **simulated**, at `24fd17f`, seed 1, three scored slots, at **half size**: 1,280 nodes and 204,800 validators.
`bench/simulate.py trade-offs` repeats them. Times are in ms, and costs are means for each node and slot. Slots of one run differ by some 15 ms at p99, so read no more than that into a row.
The losing sides are all still settings. A *burst* is equal operators, all asked at once.

| run | settle p50 | p99 | quorum p50 | kB | CPU ms | signatures | misses | also broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| default | 276 | 328 | 1517 | 170 | 283 | 681 | 0 |  |
| announce none | 282 | 332 | 1522 | 164 | 279 | 679 | 0 |  |
| announce all | 276 | 433 | 1517 | 173 | 290 | 693 | 0 |  |
| singles only | 1220 | 2214 | 1644 | 602 | 752 | 1579 | 0 |  |
| batches of 10 or more | 392 | 527 | 1552 | 281 | 354 | 908 | 0 |  |
| 3 mergers | 282 | 334 | 1526 | 247 | 326 | 793 | 0 |  |
| rows of 32 | 284 | 339 | 1526 | 277 | 402 | 1158 | 0 |  |
| rows of 128 | 298 | 352 | 1547 | 175 | 281 | 642 | 0 |  |
| quorum wave | 276 | 350 | 1478 | 209 | 306 | 782 | 0 |  |
| homes by index | 504 | 776 | 1604 | 494 | 591 | 1287 | 0 |  |
| harvest | 494 | 1019 | 1563 | 657 | 699 | 1434 | 11 |  |
| harvest, singles only | 1307 | 2486 | 1677 | 904 | 979 | 1946 | 12 |  |
| burst: default | 248 | 268 | 1454 | 99 | 278 | 457 | 0 |  |
| burst: announce none | 1063 | 1396 | 2188 | 619 | 697 | 1328 | 1045 |  |
| burst: announce all | 248 | 268 | 1454 | 100 | 278 | 457 | 0 |  |
| burst: singles only | 342 | 415 | 1508 | 129 | 219 | 572 | 0 |  |

**Checking seals early.** In a burst it decides everything: 268 ms against 1,396 and 1,045 misses, since a merger then has 128 batches to check at once, at 1.2 ms each.
On an ordinary day it gains nothing, because seals arrive over a second and are checked as they come. Announcing *all* batches costs 100 ms there: a large batch often has an absent member,
and then goes as singles. So batches of up to 9 are announced. That has no loss on either workload.

**What seals cost and buy.** With equal operators they cost CPU, 278 ms against 219, and buy 150 ms. With real sizes they are what makes it work: a large operator's
singles take seconds to sign and send, and singles alone settle in 2.2 s, at 3.5 times the bytes. That run has no misses only because a vote that is signed after one-third slot is not owed.
Batching only groups of 10 or more, below which a batch costs more to check than its singles, also loses, in time and in CPU.

**Under harvest** (a tenth of the nodes, each sending 500 subsets of 20 a second) seals do not keep the cost flat. It rose by 490 kB and 420 ms of CPU with them, and by 300 kB and 230 ms without, from a far higher start.
**Both runs had misses**, 11 and 12. We did not trace them, and repair has changed since; [performance.md](../docs/performance.md) has the later attack runs.

**Two mergers or three.** A third costs 45% more bytes and 15% more CPU, and gains nothing on a healthy day. We keep two. We did not measure what it buys under attack.

**Row size.** Rows of 32 double the column, and cost 60% more bytes and 40% more CPU. Rows of 128 cost about the same as 64 and settle 24 ms later. We keep 64; [a larger network](scaling.md) should try 128.

**An early wave for the quorum** brings two thirds of the votes 39 ms sooner, and the last vote 22 ms later, for 23% more bytes. It is off. A chain that moves on at a quorum should set `quorum_wave`.

**Homes.** Index ranges tell nobody where a validator runs, and broke no promise. They cost a hop across the world and cut batches up: 2.4 times the settle time, 2.9 times the bytes and twice the CPU.
Homes by operator are the default.

**TCP or QUIC** was measured on real links: see [tcp-links](tcp-links.md), and for datagrams [transport](transport.md).
