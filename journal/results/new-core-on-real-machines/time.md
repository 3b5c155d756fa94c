## larchmont-day, seed 645946

2,508 nodes and 400,000 validators. Of 125 machines, 125 with 1,000 cores gave their phases and 125 their ways.
Of 1,465 ways, 1,459 could be followed to their signers.
**10 messages were counted before the plan asks for their votes,** so seats or clocks may be wrong.

**Each job: ms from its beginning**

| job | slot | begins at | limit | half | 90% | last | 90% over limit | short when due |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| quorum | 0 | 1,221 | 87 | 722 | 820 | 1,896 | 9.4 |  |
| quorum | 1 | 1,196 | 107 | 699 | 884 | 2,662 | 8.3 |  |
| quorum | 2 | 1,232 | 95 | 647 | 750 | 1,370 | 7.9 |  |
| quorum | 3 | 1,180 | 85 | 690 | 834 | 1,634 | 9.8 |  |
| quorum | 4 | 1,328 | 103 | 680 | 916 | never | 8.9 |  |
| 99% of owed | 0 | 1,327 | 120 | 733 | 901 | 1,943 | 7.5 |  |
| 99% of owed | 1 | 1,326 | 88 | 722 | 972 | never | 11.0 |  |
| 99% of owed | 2 | 1,324 | 93 | 667 | 775 | 2,047 | 8.3 |  |
| 99% of owed | 3 | 1,323 | 74 | 660 | 794 | 1,750 | 10.7 |  |
| 99% of owed | 4 | 1,331 | 125 | 870 | 1,077 | never | 8.6 |  |
| all owed | 0 | 1,333 | 153 | 820 | 966 | 2,018 | 6.3 | 443 |
| all owed | 1 | 1,333 | 151 | 1,276 | 1,352 | never | 9.0 | 1,605 |
| all owed | 2 | 1,333 | 147 | 765 | 968 | 2,038 | 6.6 | 31 |
| all owed | 3 | 1,333 | 123 | 772 | 1,027 | 2,395 | 8.3 | 126 |
| all owed | 4 | 1,333 | 153 | 2,055 | 2,331 | never | 15.3 | 158,400 |
| 99% of late | 0 | 1,523 | 100 | 1,075 | 1,567 | 2,421 | 15.7 |  |
| 99% of late | 1 | 1,519 | 132 | 1,770 | 1,885 | never | 14.2 |  |
| 99% of late | 2 | 1,499 | 118 | 999 | 1,133 | 2,258 | 9.6 |  |
| 99% of late | 3 | 1,500 | 123 | 1,594 | 1,669 | 2,411 | 13.5 |  |
| 99% of late | 4 | 1,496 | 123 | 1,690 | 1,944 | never | 15.8 |  |
| all late | 0 | 1,568 | 123 | 1,770 | 1,922 | 2,376 | 15.6 | 0 |
| all late | 1 | 1,570 | 123 | 2,017 | 2,147 | never | 17.4 | 1,213 |
| all late | 2 | 1,568 | 126 | 1,768 | 1,823 | 2,429 | 14.4 | 0 |
| all late | 3 | 1,564 | 149 | 1,757 | 1,908 | 2,353 | 12.8 | 0 |
| all late | 4 | 1,564 | 149 | 2,168 | 2,275 | never | 15.2 | 3,555 |

The hypervisor took 5% of the median machine, and 56% of the worst.
Starved machines, which were idle for under 10% of the time: 3 of 125.

**Who the last 10% were: % of them**

| job | on a starved machine | with a slow CPU | never finished |
| --- | --- | --- | --- |
| quorum | 17 | 10 | 0 |
| 99% of owed | 16 | 10 | 2 |
| all owed | 15 | 9 | 7 |
| 99% of late | 14 | 9 | 7 |
| all late | 10 | 8 | 10 |

**Through the slot: % of the cores**

| from, ms | checker | network | signer | calendar | stolen | idle |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 9 | 11 | 7 | 0 | 11 | 41 |
| 400 | 2 | 5 | 2 | 0 | 11 | 64 |
| 800 | 2 | 5 | 2 | 0 | 12 | 64 |
| 1,200 | 7 | 9 | 3 | 0 | 14 | 51 |
| 1,600 | 28 | 17 | 0 | 0 | 12 | 23 |
| 2,000 | 17 | 17 | 0 | 0 | 13 | 35 |
| 2,400 | 13 | 14 | 0 | 13 | 10 | 26 |
| 2,800 | 8 | 10 | 8 | 37 | 7 | 16 |
| 3,200 | 4 | 8 | 1 | 6 | 8 | 58 |
| 3,600 | 1 | 7 | 2 | 1 | 11 | 63 |

### Ordinary slots

**Phases: ms from the job's beginning, in the median slot**

| job | phase | half | 90% | last | last in any slot |
| --- | --- | --- | --- | --- | --- |
| quorum | signed | -199 | 239 | 463 | 685 |
| quorum | originals at mergers | 103 | 693 | 2,015 | 2,600 |
| quorum | cells in the column | 472 | 519 | 1,304 | 1,717 |
| quorum | totals at everybody | 668 | 742 | 1,345 | 2,116 |
| quorum | checked | 695 | 827 | 1,765 | 2,662 |
| 99% of owed | signed | -446 | -89 | 137 | 141 |
| 99% of owed | originals at mergers | 57 | 131 | 364 | 452 |
| 99% of owed | cells in the column | 381 | 482 | 1,376 | 2,496 |
| 99% of owed | totals at everybody | 675 | 807 | 1,574 | 2,323 |
| 99% of owed | checked | 694 | 848 | 1,995 | never |
| all owed | signed | -454 | -96 | 128 | 131 |
| all owed | originals at mergers | 58 | 136 | 430 | 537 |
| all owed | cells in the column | 378 | 536 | 1,727 | 2,643 |
| all owed | totals at everybody | 773 | 957 | 1,787 | 2,576 |
| all owed | checked | 796 | 998 | 2,217 | never |
| 99% of late | signed | -76 | -7 | 242 | 362 |
| 99% of late | originals at mergers | 426 | 590 | 2,063 | 2,340 |
| 99% of late | cells in the column | 1,117 | 1,549 | 2,189 | 2,446 |
| 99% of late | totals at everybody | 1,317 | 1,564 | 2,314 | 2,420 |
| 99% of late | checked | 1,334 | 1,618 | 2,416 | never |
| all late | signed | -132 | -64 | 175 | 311 |
| all late | originals at mergers | 366 | 536 | 2,058 | 2,407 |
| all late | cells in the column | 1,432 | 1,531 | 2,170 | 2,414 |
| all late | totals at everybody | 1,734 | 1,881 | 2,392 | 2,428 |
| all late | checked | 1,769 | 1,915 | 2,403 | never |

One request to sign took 10 ms as a rule, and 124 at the slowest 1%.
A node's slot cost 519 ms of CPU, 1169 frames, 328 kB and 972 signatures checked.

**Machines: % of the time from the job's beginning to its 90%**

|  | quorum | 99% of owed | all owed | 99% of late | all late | whole slot |
| --- | --- | --- | --- | --- | --- | --- |
| cores running: checker | 16.5 | 17.1 | 17.6 | 15.8 | 13.2 | 8.3 |
| cores running: network | 12.2 | 13.4 | 14.4 | 13.8 | 12.3 | 9.6 |
| cores running: signer | 1.1 | 0.8 | 0.6 | 1.6 | 1.7 | 2.4 |
| cores running: calendar | 0.1 | 0.1 | 0.1 | 9.8 | 11.5 | 5.8 |
| cores running: shaper | 2.9 | 3.2 | 3.1 | 2.7 | 2.4 | 2.2 |
| cores running: recorder | 1.5 | 1.6 | 1.7 | 1.5 | 1.4 | 1.1 |
| cores running: other | 1.8 | 1.6 | 1.6 | 2.9 | 3.2 | 3.4 |
| cores running: launcher | 0.6 | 0.6 | 0.6 | 1.0 | 1.4 | 1.3 |
| cores running: sampler | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| cores outside the nodes: kernel and tunnels | 8.8 | 9.6 | 9.4 | 8.6 | 7.7 | 6.9 |
| cores waiting for a disk | 0.2 | 0.2 | 0.3 | 0.5 | 0.5 | 0.9 |
| cores stolen by the hypervisor | 13.0 | 13.4 | 13.0 | 11.6 | 10.6 | 11.0 |
| cores idle | 40.4 | 37.5 | 36.5 | 29.3 | 33.1 | 46.2 |
| a node's checker: running; waiting for a core | 6.6; 10.9 | 6.8; 11.8 | 7.0; 11.9 | 6.3; 12.8 | 5.3; 11.0 | 3.3; 6.3 |
| a node's network: running; waiting for a core | 4.8; 10.0 | 5.4; 11.0 | 5.7; 11.4 | 5.5; 16.0 | 4.9; 14.8 | 3.8; 9.6 |
| a node's signer: running; waiting for a core | 0.4; 0.6 | 0.3; 0.6 | 0.3; 0.5 | 0.6; 3.0 | 0.7; 3.2 | 0.9; 2.7 |
| a node's calendar: running; waiting for a core | 0.0; 0.8 | 0.0; 0.8 | 0.0; 0.8 | 3.9; 12.1 | 4.6; 13.3 | 2.3; 6.9 |
| a node's shaper: running; waiting for a core | 1.1; 6.6 | 1.3; 7.4 | 1.2; 7.6 | 1.1; 9.8 | 1.0; 8.8 | 0.9; 5.5 |

**The way of the vote that came last: mean ms**

| stage | part | quorum, to 90% (144 ways) | quorum, last 10% (95 ways) | 99% of owed, to 90% (143 ways) | 99% of owed, last 10% (93 ways) | all owed, to 90% (144 ways) | all owed, last 10% (93 ways) | 99% of late, to 90% (144 ways) | 99% of late, last 10% (93 ways) | all late, to 90% (144 ways) | all late, last 10% (93 ways) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| signing | not yet asked | 242 | 249 | 8 | 7 | 0 | 0 | 19 | 33 | 0 | 0 |
| signing | waiting for a core | 4 | 4 | 1 | 3 | 1 | 1 | 5 | 8 | 1 | 1 |
| signing | computing | 12 | 12 | 8 | 8 | 4 | 6 | 8 | 9 | 0 | 1 |
| signing | disk, or stopped | 11 | 14 | 6 | 9 | 3 | 3 | 9 | 10 | 6 | 8 |
| signing | in transit beyond that | 0 | 0 | 0 | 0 | 0 | 0 | 2 | 2 | 0 | 0 |
| original | held by its sender | 3 | 1 | 1 | 2 | 58 | 85 | 144 | 160 | 480 | 301 |
| original | sent again | 0 | 0 | 0 | 0 | 5 | 0 | 9 | 0 | 14 | 13 |
| original | distance | 22 | 22 | 18 | 17 | 23 | 38 | 18 | 18 | 26 | 28 |
| original | in transit beyond that | 24 | 26 | 15 | 15 | 129 | 194 | 43 | 39 | 43 | 50 |
| original | held before its check | 9 | 9 | 14 | 12 | 5 | 7 | 382 | 335 | 337 | 463 |
| original | behind other checks | 0 | 1 | 0 | 0 | 2 | 13 | 181 | 130 | 193 | 147 |
| original | waiting for a core | 5 | 5 | 1 | 0 | 9 | 20 | 15 | 8 | 28 | 14 |
| original | computing | 2 | 3 | 1 | 1 | 3 | 4 | 4 | 3 | 3 | 3 |
| cell | held by its sender | 35 | 31 | 128 | 129 | 113 | 84 | 47 | 46 | 23 | 39 |
| cell | sent again | 0 | 0 | 0 | 1 | 2 | 0 | 0 | 0 | 0 | 0 |
| cell | distance | 57 | 64 | 53 | 63 | 45 | 37 | 64 | 56 | 40 | 48 |
| cell | in transit beyond that | 38 | 37 | 32 | 39 | 75 | 50 | 30 | 40 | 29 | 29 |
| cell | held before its check | 8 | 9 | 10 | 11 | 54 | 27 | 110 | 115 | 54 | 78 |
| cell | behind other checks | 2 | 3 | 2 | 6 | 24 | 12 | 26 | 39 | 8 | 22 |
| cell | waiting for a core | 9 | 11 | 19 | 30 | 9 | 9 | 17 | 16 | 6 | 14 |
| cell | computing | 4 | 4 | 5 | 6 | 3 | 2 | 4 | 4 | 1 | 2 |
| total | held by its sender | 105 | 95 | 96 | 75 | 61 | 29 | 82 | 52 | 79 | 36 |
| total | sent again | 0 | 9 | 0 | 14 | 0 | 3 | 0 | 0 | 0 | 0 |
| total | distance | 16 | 16 | 8 | 7 | 12 | 8 | 16 | 9 | 10 | 7 |
| total | in transit beyond that | 41 | 133 | 29 | 64 | 14 | 29 | 30 | 47 | 14 | 17 |
| total | held before its check | 5 | 0 | 5 | 1 | 15 | 8 | 23 | 10 | 27 | 26 |
| total | behind other checks | 6 | 50 | 3 | 30 | 2 | 11 | 3 | 22 | 0 | 14 |
| total | waiting for a core | 10 | 112 | 3 | 56 | 1 | 22 | 6 | 23 | 1 | 3 |
| total | computing | 5 | 15 | 1 | 4 | 1 | 2 | 2 | 2 | 1 | 1 |
| repair | held by its sender | 8 | 15 | 164 | 287 | 145 | 379 | 49 | 406 | 303 | 571 |
| repair | sent again | 0 | 9 | 11 | 69 | 30 | 51 | 4 | 33 | 5 | 2 |
| repair | distance | 1 | 1 | 10 | 13 | 15 | 26 | 3 | 12 | 19 | 22 |
| repair | in transit beyond that | 3 | 21 | 25 | 53 | 23 | 42 | 5 | 17 | 24 | 28 |
| repair | held before its check | 0 | 1 | 8 | 13 | 6 | 17 | 3 | 10 | 26 | 28 |
| repair | behind other checks | 0 | 1 | 1 | 15 | 2 | 26 | 0 | 23 | 0 | 6 |
| repair | waiting for a core | 1 | 17 | 1 | 22 | 3 | 24 | 1 | 8 | 12 | 8 |
| repair | computing | 0 | 1 | 1 | 3 | 1 | 3 | 0 | 1 | 2 | 2 |
| all stages | not yet asked | 242 | 249 | 8 | 7 | 0 | 0 | 19 | 33 | 0 | 0 |
| all stages | waiting for a core | 29 | 149 | 25 | 111 | 23 | 76 | 45 | 63 | 47 | 40 |
| all stages | computing | 23 | 34 | 17 | 23 | 12 | 16 | 18 | 19 | 7 | 9 |
| all stages | disk, or stopped | 11 | 14 | 6 | 9 | 3 | 3 | 9 | 10 | 6 | 8 |
| all stages | held by its sender | 152 | 142 | 388 | 494 | 377 | 576 | 322 | 664 | 885 | 947 |
| all stages | sent again | 0 | 18 | 11 | 84 | 38 | 54 | 13 | 33 | 18 | 16 |
| all stages | distance | 96 | 103 | 89 | 100 | 95 | 108 | 101 | 95 | 95 | 104 |
| all stages | in transit beyond that | 107 | 217 | 100 | 171 | 242 | 315 | 110 | 144 | 110 | 124 |
| all stages | held before its check | 22 | 19 | 36 | 38 | 80 | 59 | 518 | 469 | 444 | 595 |
| all stages | behind other checks | 8 | 54 | 6 | 50 | 29 | 61 | 210 | 214 | 201 | 189 |
| all stages | all | 690 | 999 | 686 | 1,086 | 899 | 1,269 | 1,367 | 1,744 | 1,814 | 2,032 |

**Why the last 10% were last: % of their ways, by the part that most exceeded the usual**

| part | quorum | 99% of owed | 99% of late | all late | all owed |
| --- | --- | --- | --- | --- | --- |
| repair: held by its sender | 1 | 31 | 33 | 20 | 38 |
| original: held before its check | 0 | 0 | 15 | 30 | 0 |
| total: in transit beyond that, on a stalled machine | 23 | 11 | 0 | 0 | 1 |
| original: held by its sender | 0 | 0 | 6 | 22 | 0 |
| original: in transit beyond that, on a stalled machine | 0 | 0 | 1 | 2 | 19 |
| repair: held by its sender, on a stalled machine | 1 | 8 | 6 | 4 | 2 |
| repair: sent again | 0 | 10 | 4 | 0 | 4 |
| repair: held by its sender, with a wrong clock | 0 | 4 | 2 | 3 | 8 |
| total: waiting for a core, on a stalled machine | 13 | 3 | 0 | 0 | 0 |
| total: in transit beyond that | 12 | 0 | 0 | 0 | 0 |
| total: waiting for a core | 11 | 1 | 0 | 0 | 0 |
| total: waiting for a core, with a slow CPU | 5 | 3 | 0 | 0 | 1 |
| total: held by its sender, on a stalled machine | 2 | 5 | 1 | 0 | 0 |
| total: held by its sender | 7 | 1 | 0 | 0 | 0 |
| total: behind other checks | 6 | 1 | 0 | 1 | 0 |
| repair: in transit beyond that, on a stalled machine | 3 | 5 | 0 | 0 | 0 |
| original: behind other checks, on a stalled machine | 0 | 0 | 4 | 3 | 0 |
| original: held by its sender, on a stalled machine | 0 | 0 | 8 | 0 | 0 |
| total: behind other checks, on a stalled machine | 4 | 2 | 0 | 0 | 0 |
| repair: sent again, on a stalled machine | 0 | 3 | 0 | 0 | 2 |
| original: behind other checks | 0 | 0 | 0 | 3 | 2 |
| repair: held by its sender, with a slow CPU | 0 | 1 | 0 | 3 | 1 |
| total: sent again | 1 | 2 | 0 | 0 | 1 |
| cell: in transit beyond that, on a stalled machine | 0 | 1 | 0 | 0 | 3 |
| cell: behind other checks, on a stalled machine | 0 | 0 | 4 | 0 | 0 |
| cell: waiting for a core, on a stalled machine | 1 | 2 | 0 | 0 | 0 |
| original: held before its check, with a wrong clock | 0 | 0 | 2 | 1 | 0 |
| cell: held before its check, with a wrong clock | 0 | 0 | 0 | 0 | 2 |
| total: held by its sender, with a slow CPU | 0 | 0 | 0 | 0 | 2 |
| original: in transit beyond that, with a slow CPU | 0 | 0 | 0 | 0 | 2 |
| original: held before its check, with a slow CPU | 0 | 0 | 0 | 2 | 0 |
| cell: behind other checks | 0 | 0 | 0 | 0 | 2 |
| cell: held before its check, with a slow CPU | 0 | 0 | 2 | 0 | 0 |

### Slot 4

**Phases: ms from the job's beginning, in the median slot**

| job | phase | half | 90% | last | last in any slot |
| --- | --- | --- | --- | --- | --- |
| quorum | signed | -28 | 133 | 554 | 554 |
| quorum | originals at mergers | 123 | 609 | 2,645 | 2,645 |
| quorum | cells in the column | 343 | 401 | 1,942 | 1,942 |
| quorum | totals at everybody | 623 | 707 | 2,220 | 2,220 |
| quorum | checked | 680 | 916 | never | never |
| 99% of owed | signed | -63 | 30 | 584 | 584 |
| 99% of owed | originals at mergers | 209 | 619 | 1,939 | 1,939 |
| 99% of owed | cells in the column | 627 | 853 | 2,416 | 2,416 |
| 99% of owed | totals at everybody | 838 | 937 | 2,590 | 2,590 |
| 99% of owed | checked | 870 | 1,077 | never | never |
| all owed | signed | -65 | 28 | 701 | 701 |
| all owed | originals at mergers | 289 | 639 | 1,937 | 1,937 |
| all owed | cells in the column | 1,564 | 1,730 | 2,667 | 2,667 |
| all owed | totals at everybody | 2,025 | 2,256 | 2,659 | 2,659 |
| all owed | checked | 2,055 | 2,331 | never | never |
| 99% of late | signed | -63 | 12 | 353 | 353 |
| 99% of late | originals at mergers | 451 | 926 | 2,379 | 2,379 |
| 99% of late | cells in the column | 1,366 | 1,624 | 2,433 | 2,433 |
| 99% of late | totals at everybody | 1,660 | 1,820 | 2,453 | 2,453 |
| 99% of late | checked | 1,690 | 1,944 | never | never |
| all late | signed | -130 | -54 | 317 | 317 |
| all late | originals at mergers | 387 | 1,014 | 2,433 | 2,433 |
| all late | cells in the column | 1,538 | 1,900 | 2,436 | 2,436 |
| all late | totals at everybody | 2,138 | 2,237 | 2,485 | 2,485 |
| all late | checked | 2,168 | 2,275 | never | never |

One request to sign took 14 ms as a rule, and 308 at the slowest 1%.
A node's slot cost 661 ms of CPU, 1641 frames, 558 kB and 1609 signatures checked.

**Machines: % of the time from the job's beginning to its 90%**

|  | quorum | 99% of owed | all owed | 99% of late | all late | whole slot |
| --- | --- | --- | --- | --- | --- | --- |
| cores running: checker | 26.8 | 25.5 | 19.1 | 21.5 | 18.5 | 12.6 |
| cores running: network | 18.7 | 19.6 | 17.4 | 18.8 | 17.4 | 13.2 |
| cores running: signer | 1.3 | 1.1 | 2.1 | 1.9 | 1.7 | 2.5 |
| cores running: calendar | 0.1 | 0.1 | 9.8 | 11.2 | 10.2 | 5.9 |
| cores running: shaper | 3.4 | 3.4 | 2.8 | 2.8 | 2.7 | 2.5 |
| cores running: recorder | 2.2 | 2.3 | 1.9 | 2.1 | 1.9 | 1.4 |
| cores running: other | 1.6 | 1.6 | 3.0 | 3.2 | 2.9 | 3.4 |
| cores running: launcher | 0.5 | 0.5 | 1.2 | 1.3 | 1.3 | 1.3 |
| cores running: sampler | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| cores outside the nodes: kernel and tunnels | 10.9 | 10.9 | 9.7 | 10.0 | 9.8 | 8.1 |
| cores waiting for a disk | 0.2 | 0.3 | 0.4 | 0.4 | 0.7 | 0.8 |
| cores stolen by the hypervisor | 11.7 | 11.5 | 9.6 | 9.2 | 9.4 | 10.3 |
| cores idle | 21.6 | 22.1 | 21.9 | 16.5 | 22.4 | 36.8 |
| a node's checker: running; waiting for a core | 10.7; 27.8 | 10.2; 26.3 | 7.6; 24.3 | 8.6; 28.0 | 7.4; 24.5 | 5.0; 15.3 |
| a node's network: running; waiting for a core | 7.4; 23.4 | 7.8; 22.8 | 6.9; 26.0 | 7.5; 29.6 | 6.9; 26.2 | 5.3; 17.8 |
| a node's signer: running; waiting for a core | 0.5; 1.6 | 0.4; 1.4 | 0.8; 4.3 | 0.8; 4.7 | 0.7; 4.1 | 1.0; 3.6 |
| a node's calendar: running; waiting for a core | 0.0; 1.5 | 0.0; 1.4 | 3.9; 16.5 | 4.5; 19.0 | 4.1; 17.2 | 2.3; 10.1 |
| a node's shaper: running; waiting for a core | 1.4; 14.3 | 1.4; 13.9 | 1.1; 14.8 | 1.1; 16.8 | 1.1; 14.8 | 1.0; 10.0 |

**The way of the vote that came last: mean ms**

| stage | part | quorum, to 90% (36 ways) | quorum, last 10% (23 ways) | 99% of owed, to 90% (36 ways) | 99% of owed, last 10% (22 ways) | all owed, to 90% (36 ways) | all owed, last 10% (17 ways) | 99% of late, to 90% (36 ways) | 99% of late, last 10% (17 ways) | all late, to 90% (36 ways) | all late, last 10% (14 ways) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| signing | not yet asked | 90 | 80 | 0 | 0 | 0 | 0 | 8 | 30 | 0 | 0 |
| signing | waiting for a core | 5 | 13 | 121 | 150 | 660 | 630 | 23 | 2 | 26 | 0 |
| signing | computing | 22 | 25 | 26 | 27 | 41 | 41 | 9 | 7 | 9 | 0 |
| signing | disk, or stopped | 1 | 12 | 82 | 50 | 0 | 2 | 25 | 5 | 9 | 0 |
| original | held by its sender | 0 | 0 | 2 | 14 | 0 | 0 | 509 | 142 | 1,246 | 1,331 |
| original | sent again | 0 | 0 | 16 | 9 | 711 | 445 | 0 | 0 | 68 | 0 |
| original | distance | 17 | 18 | 35 | 23 | 28 | 27 | 23 | 12 | 57 | 76 |
| original | in transit beyond that | 26 | 26 | 62 | 61 | 12 | 178 | 61 | 44 | 91 | 60 |
| original | held before its check | 16 | 24 | 18 | 3 | 118 | 8 | 127 | 209 | 37 | 15 |
| original | behind other checks | 0 | 4 | 6 | 1 | 1 | 1 | 244 | 307 | 239 | 125 |
| original | waiting for a core | 4 | 7 | 22 | 11 | 100 | 11 | 33 | 21 | 36 | 11 |
| original | computing | 2 | 2 | 7 | 5 | 7 | 2 | 6 | 7 | 4 | 4 |
| cell | held by its sender | 36 | 23 | 18 | 53 | 5 | 8 | 81 | 80 | 18 | 9 |
| cell | distance | 57 | 62 | 69 | 67 | 87 | 88 | 43 | 70 | 24 | 9 |
| cell | in transit beyond that | 39 | 43 | 39 | 45 | 75 | 94 | 39 | 44 | 10 | 6 |
| cell | held before its check | 5 | 3 | 5 | 4 | 10 | 3 | 36 | 45 | 4 | 11 |
| cell | behind other checks | 4 | 5 | 17 | 16 | 8 | 43 | 23 | 124 | 2 | 1 |
| cell | waiting for a core | 14 | 15 | 52 | 43 | 9 | 141 | 11 | 67 | 1 | 4 |
| cell | computing | 5 | 4 | 9 | 9 | 2 | 6 | 2 | 5 | 0 | 1 |
| total | held by its sender | 103 | 129 | 110 | 105 | 53 | 43 | 90 | 63 | 75 | 67 |
| total | distance | 12 | 14 | 15 | 15 | 12 | 7 | 11 | 11 | 10 | 8 |
| total | in transit beyond that | 39 | 108 | 28 | 131 | 13 | 90 | 22 | 99 | 8 | 5 |
| total | held before its check | 1 | 0 | 9 | 0 | 10 | 1 | 7 | 4 | 16 | 16 |
| total | behind other checks | 28 | 298 | 8 | 300 | 0 | 19 | 1 | 164 | 0 | 0 |
| total | waiting for a core | 24 | 171 | 10 | 64 | 1 | 21 | 9 | 29 | 0 | 2 |
| total | computing | 7 | 17 | 3 | 7 | 1 | 2 | 1 | 2 | 1 | 0 |
| repair | held by its sender | 83 | 44 | 58 | 194 | 64 | 479 | 199 | 553 | 116 | 508 |
| repair | sent again | 2 | 0 | 0 | 37 | 17 | 6 | 0 | 12 | 11 | 0 |
| repair | distance | 7 | 5 | 3 | 5 | 6 | 15 | 9 | 10 | 10 | 20 |
| repair | in transit beyond that | 19 | 37 | 7 | 16 | 5 | 31 | 21 | 10 | 11 | 14 |
| repair | held before its check | 7 | 0 | 5 | 4 | 6 | 9 | 11 | 6 | 12 | 5 |
| repair | behind other checks | 3 | 19 | 0 | 35 | 0 | 0 | 0 | 0 | 0 | 0 |
| repair | waiting for a core | 5 | 53 | 1 | 45 | 0 | 2 | 7 | 1 | 1 | 4 |
| repair | computing | 2 | 6 | 1 | 3 | 0 | 1 | 2 | 1 | 1 | 1 |
| all stages | not yet asked | 90 | 80 | 0 | 0 | 0 | 0 | 8 | 30 | 0 | 0 |
| all stages | waiting for a core | 52 | 259 | 206 | 312 | 770 | 804 | 82 | 119 | 64 | 22 |
| all stages | computing | 37 | 55 | 47 | 51 | 51 | 52 | 19 | 22 | 15 | 6 |
| all stages | disk, or stopped | 1 | 12 | 82 | 50 | 0 | 2 | 25 | 5 | 9 | 0 |
| all stages | held by its sender | 223 | 196 | 187 | 365 | 123 | 531 | 879 | 837 | 1,455 | 1,915 |
| all stages | sent again | 2 | 0 | 16 | 46 | 728 | 452 | 0 | 12 | 79 | 0 |
| all stages | distance | 93 | 100 | 122 | 111 | 133 | 137 | 86 | 104 | 101 | 113 |
| all stages | in transit beyond that | 123 | 214 | 136 | 253 | 105 | 392 | 143 | 197 | 121 | 85 |
| all stages | held before its check | 29 | 27 | 38 | 11 | 144 | 21 | 181 | 265 | 68 | 48 |
| all stages | behind other checks | 35 | 326 | 30 | 353 | 10 | 63 | 268 | 595 | 241 | 126 |
| all stages | all | 685 | 1,269 | 864 | 1,553 | 2,064 | 2,454 | 1,691 | 2,186 | 2,152 | 2,314 |

**Why the last 10% were last: % of their ways, by the part that most exceeded the usual**

| part | quorum | 99% of owed | all owed | 99% of late | all late |
| --- | --- | --- | --- | --- | --- |
| repair: held by its sender | 4 | 14 | 47 | 24 | 21 |
| total: behind other checks | 35 | 18 | 0 | 0 | 0 |
| original: held by its sender | 0 | 0 | 0 | 12 | 71 |
| total: behind other checks, on a stalled machine | 4 | 27 | 0 | 0 | 0 |
| total: waiting for a core, on a stalled machine | 22 | 0 | 0 | 0 | 0 |
| total: behind other checks, with a slow CPU | 4 | 5 | 0 | 6 | 0 |
| cell: waiting for a core | 0 | 0 | 18 | 0 | 0 |
| total: in transit beyond that | 0 | 0 | 12 | 6 | 0 |
| total: waiting for a core | 9 | 0 | 0 | 0 | 0 |
| total: in transit beyond that, on a stalled machine | 4 | 5 | 0 | 0 | 0 |
| signing: waiting for a core, on a stalled machine | 0 | 9 | 0 | 0 | 0 |
| repair: held by its sender, with a wrong clock | 0 | 5 | 0 | 6 | 0 |
| repair: held by its sender, on a stalled machine | 0 | 0 | 6 | 6 | 0 |
| cell: waiting for a core, on a stalled machine | 0 | 0 | 12 | 0 | 0 |
| original: held before its check | 0 | 0 | 0 | 12 | 0 |
| original: behind other checks | 0 | 0 | 0 | 6 | 7 |
| repair: behind other checks | 4 | 0 | 0 | 0 | 0 |
| repair: in transit beyond that, on a stalled machine | 4 | 0 | 0 | 0 | 0 |
| repair: waiting for a core | 4 | 0 | 0 | 0 | 0 |
| repair: waiting for a core, on a stalled machine | 4 | 0 | 0 | 0 | 0 |
| signing: waiting for a core | 0 | 5 | 0 | 0 | 0 |
| original: sent again | 0 | 5 | 0 | 0 | 0 |
| repair: sent again, on a stalled machine | 0 | 5 | 0 | 0 | 0 |
| repair: behind other checks, with a slow CPU | 0 | 5 | 0 | 0 | 0 |
| original: in transit beyond that, with a slow CPU | 0 | 0 | 6 | 0 | 0 |
| cell: held by its sender | 0 | 0 | 0 | 6 | 0 |
| repair: held by its sender, with a slow CPU | 0 | 0 | 0 | 6 | 0 |
| cell: behind other checks, on a stalled machine | 0 | 0 | 0 | 6 | 0 |
| original: held before its check, with a wrong clock | 0 | 0 | 0 | 6 | 0 |

### The very last

**The last traced node to count all owed votes, and the longest parts of its way**

| slot | node | ms | parts |
| --- | --- | --- | --- |
| 0 | 1875 | 2,018 | cell: held by its sender 206 (node 1587); repair: held by its sender 157 (node 1573); repair: sent again 1281 (node 1875, with a slow CPU) |
| 1 | 1955 | 2,488 | cell: held by its sender 228 (node 1922); total: held by its sender 111 (node 1918); repair: held by its sender 1805 (node 600) |
| 2 | 1875 | 2,038 | repair: held by its sender 896 (node 607, with a wrong clock); repair: in transit beyond that 456 (node 1875, with a slow CPU); repair: behind other checks 318 (node 1875, with a slow CPU) |
| 3 | 1136 | 2,395 | repair: sent again 505 (node 1136, with a slow CPU); repair: behind other checks 944 (node 1136, with a slow CPU); repair: waiting for a core 270 (node 1136, with a slow CPU) |
| 4 | 1312 | 2,635 | signing: waiting for a core 660 (node 2455, with a slow CPU); original: sent again 586 (node 292, on a stalled machine); total: in transit beyond that 376 (node 1312) |
