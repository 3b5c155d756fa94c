# The figures before the new core

This was the manual's page on performance at `aec1ac97`, and *this version* is the core of that time. [performance.md](../docs/performance.md) has the present figures.
Each figure is marked *measured* (real processes, signatures, sockets and disks) or *simulated*. Costs are means for a node and slot. A *miss* is one node and duty that lacks an owed vote at the deadline.
The runs lack some rules of this version, and those with 10,000 nodes and with a growing registry lack more.

**An ordinary day has few misses or none, and those mostly on machines that stall. Attacks and some splits cause misses, and with CPU short many or all nodes then miss.** See the [known issues](../docs/known-issues.md).

## Real processes

Measured on a virtual machine of 32 AMD EPYC cores: three runs each, on fresh seeds, with `box-128`, `box-160-day` and `box-160-late` [at `4a5c8f12`](late-blocks.md#the-result), and the rows from `box-128-faults` on at `c914f434`. This version's other rows are [of `c69ac67d`](final-timings.md), which takes up to a quarter less CPU and frames.
The *first* version is flat gossip, and `subnets` is our model of Ethereum's design. At 128 nodes both run out of CPU.
`box-160-day` gives each of 160 nodes the promised minimum of CPU, and owes about 9,700 aggregates a slot. In `box-160-late` all its votes come at 40% of the slot.

| scenario | version | misses in each run | late votes lost | settle p99, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bench-32` | this | 0 | 0 | 406 to 445 | 226 to 239 | 54 to 56 | 179 to 196 |
| | `subnets` | 0 | 0 to 2,929 | 950 to 1,097 | 3,191 to 3,235 | 1,334 to 1,405 | 886 to 952 |
| | first | 0 | not counted | 1,098 to 1,276 | 4,090 to 4,210 | 1,734 to 1,856 | 1,503 to 1,559 |
| `box-128`, six slots | this | 0 | 0 | 395 to 447 | 435 to 454 | 78 to 79 | 267 to 280 |
| | 0.1.0 | 0 | 0 | 386 to 389 | 456 to 467 | 70 to 71 | 246 to 255 |
| | `subnets` | 47,139, 47,793, 46,911 | 21,089 to 29,913 | never | 4,413 to 4,445 | 1,703 to 1,753 | 965 to 966 |
| | first | all 49,920 | not counted | never | 3,427 to 3,551 | 1,420 to 1,443 | 950 to 953 |
| the day on 128 nodes | this | 0 | 0 | 712 to 869 | 420 to 430 | 117 to 121 | 378 to 406 |
| | 0.1.0 | 1, 48, 3 | 0 | 1,154 to 2,144 | 752 to 965 | 186 to 238 | 461 to 519 |
| `box-160-late` | this | none owed | 0 | quorum at 2,550 | 505 to 519 | 122 to 124 | 391 to 408 |
| | `622ec361` | none owed | 36,747 to 38,758 | no quorum | 1,470 to 1,514 | 451 to 486 | 522 to 543 |
| `box-160-day`, eight slots | this | 0, 0, **4** | 4, 0, 0 | 866 to 953 | 491 to 501 | 129 to 137 | 437 to 465 |
| | 0.1.0 | 9,282, 58,498, 11,188 | 27,418 to 75,977 | never | 1,570 to 2,959 | 439 to 954 | 513 to 689 |
| `box-128-faults` | this | 0 | 0 | 754 to 791 | 671 to 728 | 111 to 120 | 305 to 317 |
| `box-128-burst` | this | 0 | 0 | 601 to 678 | 407 to 424 | 86 to 92 | 404 to 448 |
| `box-128-thin` | this | 0 | 0 | 698 to 730 | 774 to 779 | 198 to 205 | 462 to 474 |
| `box-128-open` | this | 0 | 0 | 452 to 482 | 585 to 595 | 97 to 101 | 263 to 272 |
| `box-128-attacks` | this | 0, 0, **11,** and 6,086 to 11,984 of attackers' own validators | 6 to 256 | 968 to 1,024 | 994 to 1,193 | 219 to 253 | 401 to 413 |
| `box-128-siege` | this | **1,** 0, 0, and 2,547 to 4,144 of attackers' own validators | 0 to 184 | 608 to 953 | 1,114 to 1,300 | 176 to 225 | 296 to 304 |
| `box-128-day-attacks` | this | **1,323, 2,080, 4,033,** and 8,640 to 12,200 of attackers' own validators | 834 to 4,462 | 1,348 to 1,848 | 1,440 to 1,666 | 427 to 479 | 589 to 642 |
| | 0.1.0 | 87,181, 95,084, 71,496, and 1,994 to 3,879 of theirs | 123,434 to 128,825 | never | 4,214 to 4,692 | 1,509 to 1,672 | 871 to 887 |

## Full size

2,500 nodes and 400,000 validators, measured on 125 virtual machines of 8 cores: one run each. The median machine lost 11% to 16% of its time to its hypervisor, and the worst 43% to 62%.
Most misses were at a few nodes on stalled machines. [The journal](full-size-again.md) has the seeds, and what is known of the causes.

| scenario | misses | late votes lost | settle p99, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `larchmont` | **385** of 1,605,120 | 0 | 775 | 694 | 162 | 316 |
| `larchmont-2s` | **80** of 1,605,120 | 801 | 511 | 632 | 165 | 292 |
| `larchmont-day` | **248** of 1,901,440 | 185 | 749 | 947 | 295 | 399 |
| `larchmont-day-faults` | **20** of 887,744 | 22 | 1,166 | 1,404 | 460 | 473 |
| `larchmont-heal` | **71** of 481,536 | 0 | 1,176 | 1,763 | 441 | 455 |
| `larchmont`, while 12 machines each lose power, pause and are cut off | **105** of 1,848,064 | 3,239 | 1,442 | 937 | 228 | 345 |

## The shortest slot

The shortest slot that had no miss, with the next shorter one that was tried and its misses in brackets. Simulated at full size with the default prices: one slot each, on seed 7302, with all times of votes scaled to the slot.
One slot on one seed shows a limit, and proves no margin. **Measured** with 0.4 core on shared machines, tidy slots of 4 s and 2 s had no miss [on calm ones](full-size.md), and both missed [on busier ones](#full-size).

| cores for each node | tidy | the day | the day, as the network splits in half |
| --- | --- | --- | --- |
| 0.25 | 3 s (2 s: 198) | 4 s (3 s: 26) | 12 s (8 s: 1) |
| 0.5 | 1.5 s (1 s: 316) | 3 s (2 s: 126) | 6 s (4 s misses on another seed) |
| 2 | 1 s, with 150 late votes lost (0.75 s: 10,995) | 3 s (2 s: 2) | 4 s (3 s: 11) |
| limited by | three hops, which take 280 ms or more, in a third of the slot | time to repair one lost frame on a path of 310 ms | noticing the split, and three more hops |

With a quarter of a core, the limit is CPU. At 4 s and half a core, the tidy slot has a settle p99 of 292 ms, 580 frames, 154 kB and 367 ms of CPU, and the day's has 506 ms, 793 frames, 258 kB and 425 ms.
`subnets` and the first version, which floods every vote, cannot be simulated. [Real processes](#real-processes) has them beside this version.

## Too little CPU

800 nodes on the day, all slowed at once for two slots. Simulated, on seed 7301. Under a fifth of a core a node is promised nothing, so its misses are not counted.

| cores for each node | 0.5 | 0.3 | 0.2 | 0.15 | 0.1 |
| --- | --- | --- | --- | --- | --- |
| frames in the first slot | 582 | 646 | 697 | 809 | 963 |
| frames in the second | 600 | 541 | 495 | 525 | 737 |
| misses in those two | 0 | 0 | 0 | | |
| misses in the slot after | 0 | 0 | 0 | 0 | 0 |

## Four times the nodes

With 10,000 nodes, [mergers are drawn](../docs/guides/roster.md#who-merges). These runs have 400,000 validators, and are simulated: one slot each, seed 4602.

| `larchmont` with `--set operators.nodes=` | misses | settle p99, ms | frames | kB | CPU, ms | busiest node's frames | its kB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2500 | 0 | 295 | 702 | 199 | 395 | 1,366 | 483 |
| 10000 | 0 | 355 | 695 | 245 | 363 | 2,714 | 1,273 |

## A registry that grows

One node, with 40 deposits and 4 exits in each epoch. Measured by `bench/registry.py 400000 600000 --boot` and its like, one run each, with the test profile on two cores of that machine. The boot node has the default uplink.

| validators at genesis | joined since | start | memory, and its ceiling | a newcomer's [boot](../docs/boot.md) |
| --- | --- | --- | --- | --- |
| 1,000 | 1,000 | 0.03 s | 35 of 129 MB | 0.25 s |
| 400,000 | 0 | 0.09 s | 139 of 256 MB | 51 s |
| 400,000 | 600,000 | 0.68 s | 310 of 448 MB | 133 s |
| 1,000,000 | 0 | 0.13 s | 278 of 448 MB | 128 s |

## The scorecard

Simulated at `4a5c8f12`, on seed 690434648. Where a row misses, [other seeds](cost-of-the-fixes.md) can differ a hundredfold. The [cases](../lab/scorecard/cases) have 800 nodes, and owe about 51,000 aggregates a slot; `day-attacks` has 128. *Ample* is the default prices on each node's own cores, *short* is `crowded` prices on 0.2 core, and *stalled* is `busy-cluster` prices on 0.4 core.
*Late* counts nodes and duties that end the slot without a late vote. Votes of attackers' own validators are [not counted here](../docs/known-issues.md), and miss in every case with `censor` or `overlap`.

| case | CPU | misses | late | frames |
| --- | --- | --- | --- | --- |
| tidy | ample | 0 | 0 | 619 |
| | short | 0 | 0 | 560 |
| day | ample | 0 | 0 | 729 |
| | short | 0 | 0 | 529 |
| | stalled | 0 | 0 | 722 |
| day in 2 s slots | ample | 0 | 0 | 734 |
| | short | **14,610** | 102,400 | 874 |
| | stalled | **59** | 960 | 751 |
| day in 1.5 s slots | ample | **30** | 746 | 686 |
| late block | ample | 0 | 0 | 792 |
| | short | 0 | 0 | 595 |
| all votes at once, at four moments | ample | 0 | 0 | 675 |
| | short | **1,055** | 13 | 661 |
| a column crashes | ample | 0 | 0 | 967 |
| | short | 0 | 0 | 602 |
| a column withholds | ample | 0 | 0 | 728 |
| | short | 0 | 0 | 622 |
| a fifth crashes | ample | 0 | 0 | 1,284 |
| | short | 0 | 6 | 951 |
| | stalled | 0 | 0 | 1,216 |
| a tenth is cut off, and a column crashes | ample | 0 | 0 | 1,261 |
| | short | 0 | 0 | 1,184 |
| | stalled | 0 | 0 | 1,270 |
| half split | ample | 0 | 0 | 1,554 |
| | short | **1,914** | 44 | 1,256 |
| | stalled | **1** | 0 | 1,549 |
| heal | ample | 0 | 0 | 1,457 |
| | short | **9** | 0 | 1,265 |
| bridges | ample | **99** | 46,534 | 2,831 |
| | short | **50,094** | 51,177 | 1,396 |
| overlap | ample | 0 | 0 | 4,006 |
| | short | **2** | 91 | 1,271 |
| censor | ample | **849** | 9,926 | 3,137 |
| | short | **19,239** | 82,851 | 1,226 |
| day under attacks | ample | **107** | 1,376 | 1,201 |
| | short | **5,486** | 6,784 | 997 |
| 300 random small networks | | 0 | 0 | 346 |

*Headroom* is the factor by which the short prices can rise with no miss: 1.68 for a tidy slot, 1.19 for the day, and 1.09 for a late block, on seed 156912209.
Of 2,000 other small networks, from seed 9700000 on, two miss and 21 lose a late vote.
