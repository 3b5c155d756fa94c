## larchmont-day, seed 747229

2,508 nodes and 400,000 validators. Of 500 machines, 500 with 1,000 cores gave their phases and 500 their ways.
Of 3,548 ways, 3,525 could be followed to their signers.

**Each job: ms from its beginning**

| job | slot | begins at | limit | half | 90% | last | 90% over limit | short when due |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| quorum | 0 | 1,259 | 114 | 566 | 661 | 2,404 | 5.8 |  |
| quorum | 1 | 1,235 | 116 | 633 | 754 | never | 6.5 |  |
| quorum | 2 | 1,243 | 100 | 641 | 738 | never | 7.4 |  |
| quorum | 3 | 1,247 | 92 | 626 | 734 | never | 8.0 |  |
| quorum | 4 | 1,319 | 87 | 696 | 850 | 2,370 | 9.8 |  |
| quorum | 5 | 1,177 | 88 | 757 | 811 | never | 9.2 |  |
| quorum | 6 | 1,174 | 94 | 749 | 800 | 1,999 | 8.5 |  |
| quorum | 7 | 1,154 | 94 | 730 | 782 | 2,474 | 8.3 |  |
| quorum | 8 | 1,164 | 90 | 683 | 746 | never | 8.3 |  |
| quorum | 9 | 1,332 | 120 | 577 | 692 | 2,266 | 5.8 |  |
| quorum | 10 | 1,240 | 118 | 669 | 729 | 1,629 | 6.2 |  |
| quorum | 11 | 1,252 | 67 | 608 | 664 | 1,387 | 9.9 |  |
| 99% of owed | 0 | 1,325 | 123 | 611 | 711 | never | 5.8 |  |
| 99% of owed | 1 | 1,321 | 96 | 636 | 788 | never | 8.2 |  |
| 99% of owed | 2 | 1,330 | 88 | 656 | 779 | never | 8.8 |  |
| 99% of owed | 3 | 1,324 | 119 | 654 | 765 | never | 6.4 |  |
| 99% of owed | 4 | 1,332 | 123 | 842 | 975 | never | 7.9 |  |
| 99% of owed | 5 | 1,330 | 156 | 707 | 863 | never | 5.5 |  |
| 99% of owed | 6 | 1,328 | 123 | 716 | 856 | 2,615 | 6.9 |  |
| 99% of owed | 7 | 1,324 | 121 | 1,111 | 1,190 | never | 9.8 |  |
| 99% of owed | 8 | 1,322 | 89 | 639 | 750 | never | 8.4 |  |
| 99% of owed | 9 | 1,333 | 147 | 804 | 885 | never | 6.0 |  |
| 99% of owed | 10 | 1,275 | 118 | 706 | 842 | 1,842 | 7.1 |  |
| 99% of owed | 11 | 1,322 | 89 | 615 | 723 | 1,718 | 8.1 |  |
| all owed | 0 | 1,333 | 154 | 641 | 831 | never | 5.4 | 227 |
| all owed | 1 | 1,333 | 153 | 998 | 1,118 | never | 7.3 | 1,189 |
| all owed | 2 | 1,333 | 123 | 1,095 | 1,166 | never | 9.5 | 368 |
| all owed | 3 | 1,333 | 151 | 786 | 967 | never | 6.4 | 662 |
| all owed | 4 | 1,333 | 153 | 1,304 | 1,587 | never | 10.4 | 8,736 |
| all owed | 5 | 1,333 | 155 | 1,619 | 1,762 | never | 11.4 | 21,601 |
| all owed | 6 | 1,333 | 154 | 1,230 | 1,307 | never | 8.5 | 1,730 |
| all owed | 7 | 1,333 | 156 | 1,212 | 1,310 | never | 8.4 | 1,919 |
| all owed | 8 | 1,333 | 151 | 2,289 | 2,444 | never | 16.1 | 157,888 |
| all owed | 9 | 1,333 | 156 | 1,257 | 1,398 | never | 9.0 | 3,533 |
| all owed | 10 | 1,333 | 152 | 810 | 960 | 2,160 | 6.3 | 113 |
| all owed | 11 | 1,333 | 152 | 840 | 986 | 1,708 | 6.5 | 99 |
| 99% of late | 0 | 1,498 | 123 | 979 | 1,113 | never | 9.1 |  |
| 99% of late | 1 | 1,551 | 123 | 983 | 1,252 | never | 10.2 |  |
| 99% of late | 2 | 1,555 | 123 | 984 | 1,209 | never | 9.8 |  |
| 99% of late | 3 | 1,499 | 123 | 1,077 | 1,419 | never | 11.5 |  |
| 99% of late | 4 | 1,500 | 127 | 1,453 | 1,707 | never | 13.4 |  |
| 99% of late | 5 | 1,511 | 123 | 1,064 | 1,332 | never | 10.8 |  |
| 99% of late | 6 | 1,555 | 123 | 1,077 | 1,410 | never | 11.4 |  |
| 99% of late | 7 | 1,498 | 134 | 1,023 | 1,225 | never | 9.2 |  |
| 99% of late | 8 | 1,499 | 121 | 1,054 | 1,289 | never | 10.6 |  |
| 99% of late | 9 | 1,508 | 123 | 1,125 | 1,516 | never | 12.3 |  |
| 99% of late | 10 | 1,499 | 123 | 1,019 | 1,280 | 2,091 | 10.5 |  |
| 99% of late | 11 | 1,500 | 123 | 970 | 1,088 | 2,005 | 8.8 |  |
| all late | 0 | 1,570 | 121 | 1,610 | 1,799 | never | 14.8 | 259 |
| all late | 1 | 1,570 | 123 | 1,710 | 1,842 | never | 15.0 | 318 |
| all late | 2 | 1,566 | 112 | 1,644 | 1,779 | never | 15.9 | 318 |
| all late | 3 | 1,562 | 123 | 2,143 | 2,267 | never | 18.4 | 598 |
| all late | 4 | 1,568 | 123 | 2,251 | 2,303 | never | 18.7 | 398 |
| all late | 5 | 1,569 | 107 | 1,729 | 1,845 | never | 17.3 | 341 |
| all late | 6 | 1,564 | 123 | 1,436 | 1,600 | never | 13.0 | 128 |
| all late | 7 | 1,562 | 119 | 1,070 | 1,488 | never | 12.5 | 264 |
| all late | 8 | 1,563 | 123 | 1,722 | 1,875 | never | 15.2 | 639 |
| all late | 9 | 1,555 | 123 | 1,752 | 1,885 | never | 15.3 | 759 |
| all late | 10 | 1,564 | 123 | 1,151 | 1,466 | 2,084 | 11.9 | 0 |
| all late | 11 | 1,560 | 123 | 1,432 | 1,522 | 2,064 | 12.4 | 0 |

The hypervisor took 6% of the median machine, and 53% of the worst.
Starved machines, which were idle for under 10% of the time: 8 of 500.

**Who the last 10% were: % of them**

| job | on a starved machine | with a slow CPU | never finished |
| --- | --- | --- | --- |
| quorum | 15 | 15 | 0 |
| 99% of owed | 13 | 11 | 1 |
| all owed | 11 | 9 | 2 |
| 99% of late | 9 | 8 | 2 |
| all late | 8 | 7 | 4 |

**Through the slot: % of the cores**

| from, ms | checker | network | signer | calendar | stolen | idle |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 10 | 11 | 8 | 0 | 10 | 33 |
| 400 | 2 | 4 | 2 | 0 | 11 | 62 |
| 800 | 2 | 5 | 2 | 0 | 12 | 61 |
| 1,200 | 8 | 8 | 3 | 0 | 12 | 49 |
| 1,600 | 28 | 14 | 0 | 0 | 9 | 27 |
| 2,000 | 17 | 16 | 0 | 0 | 10 | 33 |
| 2,400 | 14 | 13 | 0 | 14 | 8 | 25 |
| 2,800 | 4 | 8 | 8 | 38 | 7 | 19 |
| 3,200 | 2 | 5 | 0 | 4 | 9 | 61 |
| 3,600 | 0 | 4 | 0 | 0 | 10 | 73 |

### Ordinary slots

**Phases: ms from the job's beginning, in the median slot**

| job | phase | half | 90% | last | last in any slot |
| --- | --- | --- | --- | --- | --- |
| quorum | signed | -225 | 216 | 849 | 1,470 |
| quorum | originals at mergers | 82 | 645 | 1,794 | 2,650 |
| quorum | cells in the column | 420 | 453 | 2,059 | 2,717 |
| quorum | totals at everybody | 629 | 678 | 1,131 | 1,753 |
| quorum | checked | 655 | 742 | never | never |
| 99% of owed | signed | -444 | -81 | 397 | 943 |
| 99% of owed | originals at mergers | 58 | 174 | 995 | 2,128 |
| 99% of owed | cells in the column | 359 | 596 | 1,941 | 2,474 |
| 99% of owed | totals at everybody | 625 | 724 | 1,718 | 2,229 |
| 99% of owed | checked | 655 | 784 | never | never |
| all owed | signed | -455 | -91 | 389 | 2,650 |
| all owed | originals at mergers | 63 | 208 | 1,392 | 2,650 |
| all owed | cells in the column | 631 | 779 | 2,438 | 2,661 |
| all owed | totals at everybody | 1,020 | 1,102 | 2,084 | 2,650 |
| all owed | checked | 1,046 | 1,142 | never | never |
| 99% of late | signed | -59 | 12 | 395 | 1,009 |
| 99% of late | originals at mergers | 384 | 489 | 1,877 | 2,237 |
| 99% of late | cells in the column | 659 | 942 | 2,169 | 2,454 |
| 99% of late | totals at everybody | 940 | 1,181 | 2,221 | 2,368 |
| 99% of late | checked | 1,021 | 1,266 | never | never |
| all late | signed | -123 | -49 | 383 | 1,070 |
| all late | originals at mergers | 323 | 448 | 2,236 | 2,431 |
| all late | cells in the column | 1,357 | 1,449 | 2,354 | 2,431 |
| all late | totals at everybody | 1,596 | 1,749 | 2,312 | 2,473 |
| all late | checked | 1,627 | 1,789 | never | never |

One request to sign took 15 ms as a rule, and 165 at the slowest 1%.
A node's slot cost 481 ms of CPU, 899 frames, 297 kB and 1006 signatures checked.

**Machines: % of the time from the job's beginning to its 90%**

|  | quorum | 99% of owed | all owed | 99% of late | all late | whole slot |
| --- | --- | --- | --- | --- | --- | --- |
| cores running: checker | 17.6 | 18.7 | 17.1 | 18.7 | 14.4 | 8.3 |
| cores running: network | 11.0 | 12.4 | 12.8 | 13.6 | 11.8 | 8.7 |
| cores running: signer | 1.4 | 0.9 | 1.1 | 0.3 | 1.8 | 2.4 |
| cores running: calendar | 0.1 | 0.1 | 3.3 | 4.2 | 12.1 | 5.7 |
| cores running: shaper | 2.2 | 2.3 | 2.2 | 2.1 | 1.9 | 1.7 |
| cores running: recorder | 1.5 | 1.6 | 1.5 | 1.7 | 1.4 | 1.0 |
| cores running: other | 1.3 | 1.3 | 1.6 | 2.6 | 2.5 | 2.6 |
| cores running: launcher | 0.7 | 0.7 | 1.0 | 1.0 | 1.6 | 1.6 |
| cores running: sampler | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 |
| cores outside the nodes: kernel and tunnels | 13.9 | 15.6 | 15.5 | 15.3 | 14.1 | 12.2 |
| cores waiting for a disk | 0.1 | 0.0 | 0.1 | 0.2 | 0.2 | 0.3 |
| cores stolen by the hypervisor | 10.4 | 10.1 | 9.7 | 9.2 | 8.8 | 9.9 |
| cores idle | 39.2 | 35.6 | 33.3 | 30.4 | 28.7 | 45.0 |
| a node's checker: running; waiting for a core | 7.0; 13.0 | 7.5; 14.3 | 6.8; 14.1 | 7.4; 15.2 | 5.8; 13.4 | 3.3; 7.1 |
| a node's network: running; waiting for a core | 4.4; 10.9 | 4.9; 12.2 | 5.1; 13.8 | 5.4; 14.9 | 4.7; 16.0 | 3.5; 10.3 |
| a node's signer: running; waiting for a core | 0.5; 1.0 | 0.4; 0.9 | 0.4; 1.6 | 0.1; 1.0 | 0.7; 3.5 | 0.9; 2.9 |
| a node's calendar: running; waiting for a core | 0.0; 0.8 | 0.0; 0.9 | 1.3; 4.9 | 1.7; 5.1 | 4.8; 14.2 | 2.3; 6.8 |
| a node's shaper: running; waiting for a core | 0.9; 6.9 | 0.9; 7.7 | 0.9; 8.3 | 0.8; 8.7 | 0.7; 9.3 | 0.7; 5.9 |

**The way of the vote that came last: mean ms**

| stage | part | quorum, to 90% (356 ways) | quorum, last 10% (234 ways) | 99% of owed, to 90% (359 ways) | 99% of owed, last 10% (230 ways) | all owed, to 90% (357 ways) | all owed, last 10% (231 ways) | 99% of late, to 90% (360 ways) | 99% of late, last 10% (230 ways) | all late, to 90% (354 ways) | all late, last 10% (225 ways) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| signing | not yet asked | 182 | 187 | 11 | 11 | 0 | 0 | 24 | 38 | 0 | 0 |
| signing | waiting for a core | 15 | 10 | 65 | 66 | 208 | 208 | 66 | 36 | 114 | 120 |
| signing | computing | 11 | 10 | 22 | 21 | 29 | 32 | 18 | 16 | 15 | 15 |
| signing | disk, or stopped | 6 | 4 | 17 | 19 | 183 | 161 | 11 | 10 | 79 | 72 |
| signing | in transit beyond that | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 24 | 19 |
| original | held by its sender | 1 | 1 | 1 | 5 | 10 | 27 | 3 | 1 | 38 | 33 |
| original | sent again | 0 | 0 | 0 | 0 | 53 | 40 | 1 | 0 | 73 | 55 |
| original | distance | 18 | 19 | 17 | 21 | 18 | 26 | 20 | 20 | 22 | 21 |
| original | in transit beyond that | 19 | 18 | 29 | 27 | 138 | 158 | 35 | 26 | 125 | 119 |
| original | held before its check | 16 | 15 | 12 | 13 | 12 | 11 | 141 | 143 | 220 | 245 |
| original | behind other checks | 0 | 0 | 0 | 0 | 11 | 9 | 97 | 79 | 243 | 155 |
| original | waiting for a core | 2 | 3 | 2 | 4 | 33 | 24 | 15 | 11 | 42 | 31 |
| original | computing | 1 | 1 | 2 | 2 | 5 | 5 | 5 | 4 | 5 | 4 |
| cell | held by its sender | 43 | 45 | 87 | 85 | 63 | 43 | 49 | 48 | 50 | 52 |
| cell | distance | 53 | 56 | 53 | 68 | 50 | 61 | 57 | 55 | 49 | 67 |
| cell | in transit beyond that | 24 | 28 | 30 | 30 | 32 | 27 | 33 | 33 | 27 | 24 |
| cell | held before its check | 6 | 5 | 10 | 9 | 41 | 21 | 85 | 69 | 122 | 85 |
| cell | behind other checks | 2 | 4 | 4 | 11 | 24 | 23 | 54 | 58 | 31 | 19 |
| cell | waiting for a core | 13 | 15 | 22 | 31 | 19 | 20 | 25 | 35 | 19 | 15 |
| cell | computing | 4 | 4 | 4 | 5 | 4 | 4 | 5 | 6 | 2 | 2 |
| total | held by its sender | 152 | 157 | 85 | 60 | 30 | 14 | 66 | 27 | 46 | 15 |
| total | sent again | 0 | 2 | 0 | 7 | 1 | 1 | 0 | 0 | 0 | 0 |
| total | distance | 18 | 18 | 10 | 7 | 7 | 4 | 15 | 6 | 10 | 5 |
| total | in transit beyond that | 33 | 65 | 21 | 35 | 11 | 12 | 25 | 39 | 14 | 8 |
| total | held before its check | 4 | 1 | 4 | 2 | 8 | 3 | 81 | 14 | 15 | 10 |
| total | behind other checks | 8 | 68 | 4 | 52 | 2 | 15 | 19 | 44 | 2 | 6 |
| total | waiting for a core | 14 | 110 | 5 | 39 | 3 | 12 | 9 | 19 | 2 | 2 |
| total | computing | 6 | 14 | 2 | 4 | 1 | 1 | 3 | 1 | 1 | 0 |
| repair | held by its sender | 6 | 11 | 131 | 235 | 120 | 314 | 31 | 574 | 135 | 526 |
| repair | sent again | 1 | 3 | 9 | 16 | 4 | 22 | 2 | 14 | 0 | 9 |
| repair | distance | 0 | 1 | 9 | 12 | 8 | 17 | 3 | 15 | 8 | 21 |
| repair | in transit beyond that | 1 | 3 | 14 | 26 | 10 | 21 | 7 | 25 | 13 | 21 |
| repair | held before its check | 0 | 1 | 8 | 9 | 8 | 16 | 13 | 19 | 12 | 31 |
| repair | behind other checks | 0 | 2 | 0 | 5 | 1 | 12 | 3 | 4 | 0 | 5 |
| repair | waiting for a core | 0 | 2 | 3 | 16 | 2 | 19 | 1 | 8 | 1 | 4 |
| repair | computing | 0 | 0 | 1 | 2 | 1 | 2 | 1 | 2 | 1 | 1 |
| all stages | not yet asked | 182 | 187 | 11 | 11 | 0 | 0 | 24 | 38 | 0 | 0 |
| all stages | waiting for a core | 45 | 141 | 99 | 155 | 264 | 283 | 116 | 109 | 179 | 172 |
| all stages | computing | 23 | 30 | 31 | 34 | 39 | 44 | 32 | 30 | 23 | 23 |
| all stages | disk, or stopped | 6 | 4 | 17 | 19 | 183 | 161 | 11 | 10 | 79 | 72 |
| all stages | held by its sender | 202 | 214 | 304 | 385 | 224 | 399 | 149 | 649 | 270 | 627 |
| all stages | sent again | 1 | 5 | 9 | 23 | 57 | 64 | 4 | 14 | 73 | 64 |
| all stages | distance | 90 | 94 | 89 | 108 | 83 | 108 | 96 | 96 | 89 | 113 |
| all stages | in transit beyond that | 77 | 114 | 95 | 119 | 191 | 218 | 100 | 124 | 202 | 191 |
| all stages | held before its check | 26 | 22 | 35 | 32 | 69 | 50 | 319 | 244 | 370 | 370 |
| all stages | behind other checks | 11 | 74 | 9 | 68 | 38 | 59 | 173 | 186 | 276 | 184 |
| all stages | all | 663 | 884 | 698 | 955 | 1,149 | 1,387 | 1,024 | 1,500 | 1,562 | 1,817 |

**Why the last 10% were last: % of their ways, by the part that most exceeded the usual**

| part | quorum | all owed | 99% of owed | 99% of late | all late |
| --- | --- | --- | --- | --- | --- |
| repair: held by its sender | 2 | 29 | 35 | 49 | 33 |
| signing: waiting for a core, on a stalled machine | 0 | 21 | 12 | 0 | 6 |
| repair: held by its sender, on a stalled machine | 1 | 5 | 10 | 10 | 4 |
| total: waiting for a core, on a stalled machine | 19 | 0 | 4 | 1 | 0 |
| total: behind other checks, on a stalled machine | 9 | 1 | 7 | 3 | 0 |
| repair: held by its sender, with a wrong clock | 0 | 1 | 3 | 9 | 2 |
| original: sent again | 0 | 6 | 0 | 0 | 8 |
| original: behind other checks, on a stalled machine | 0 | 0 | 0 | 0 | 13 |
| repair: held by its sender, with a slow CPU | 0 | 4 | 2 | 4 | 1 |
| total: held by its sender | 8 | 0 | 2 | 0 | 0 |
| original: held before its check | 0 | 0 | 0 | 0 | 11 |
| total: behind other checks | 7 | 0 | 2 | 2 | 0 |
| total: waiting for a core | 9 | 0 | 0 | 0 | 0 |
| original: in transit beyond that, on a stalled machine | 0 | 5 | 0 | 0 | 5 |
| total: in transit beyond that, on a stalled machine | 4 | 0 | 2 | 3 | 0 |
| signing: not yet asked | 9 | 0 | 0 | 0 | 0 |
| total: held by its sender, on a stalled machine | 3 | 0 | 3 | 2 | 0 |
| cell: behind other checks, on a stalled machine | 0 | 0 | 2 | 5 | 0 |
| signing: disk, or stopped, with a slow CPU | 0 | 6 | 0 | 0 | 1 |
| total: behind other checks, with a slow CPU | 2 | 1 | 3 | 0 | 0 |
| repair: sent again | 2 | 1 | 2 | 1 | 0 |
| total: waiting for a core, with a slow CPU | 5 | 0 | 0 | 0 | 0 |
| repair: in transit beyond that, on a stalled machine | 0 | 1 | 3 | 0 | 0 |
| repair: sent again, on a stalled machine | 0 | 2 | 2 | 0 | 0 |
| signing: in transit beyond that | 0 | 0 | 0 | 0 | 4 |
| cell: distance | 4 | 0 | 0 | 0 | 0 |
| original: held before its check, with a wrong clock | 0 | 0 | 0 | 1 | 2 |
| original: waiting for a core | 0 | 3 | 0 | 0 | 0 |
| original: held by its sender, on a stalled machine | 0 | 1 | 0 | 0 | 2 |
| original: held before its check, on a stalled machine | 0 | 0 | 0 | 0 | 3 |
| cell: held by its sender | 3 | 0 | 0 | 0 | 0 |
| total: held before its check, on a stalled machine | 0 | 0 | 0 | 2 | 0 |

### Slot 4

**Phases: ms from the job's beginning, in the median slot**

| job | phase | half | 90% | last | last in any slot |
| --- | --- | --- | --- | --- | --- |
| quorum | signed | -11 | 153 | 1,091 | 1,091 |
| quorum | originals at mergers | 125 | 685 | 2,359 | 2,359 |
| quorum | cells in the column | 377 | 414 | 2,502 | 2,502 |
| quorum | totals at everybody | 621 | 673 | 1,187 | 1,187 |
| quorum | checked | 696 | 850 | 2,370 | 2,370 |
| 99% of owed | signed | -56 | 31 | 685 | 685 |
| 99% of owed | originals at mergers | 206 | 505 | 2,112 | 2,112 |
| 99% of owed | cells in the column | 497 | 734 | 2,606 | 2,606 |
| 99% of owed | totals at everybody | 806 | 897 | 1,587 | 1,587 |
| 99% of owed | checked | 842 | 975 | never | never |
| all owed | signed | -57 | 30 | 684 | 684 |
| all owed | originals at mergers | 258 | 679 | 2,111 | 2,111 |
| all owed | cells in the column | 1,004 | 1,130 | 2,604 | 2,604 |
| all owed | totals at everybody | 1,286 | 1,478 | 2,621 | 2,621 |
| all owed | checked | 1,304 | 1,587 | never | never |
| 99% of late | signed | -53 | 24 | 910 | 910 |
| 99% of late | originals at mergers | 520 | 768 | 2,344 | 2,344 |
| 99% of late | cells in the column | 989 | 1,548 | 2,398 | 2,398 |
| 99% of late | totals at everybody | 1,383 | 1,646 | 2,385 | 2,385 |
| 99% of late | checked | 1,453 | 1,707 | never | never |
| all late | signed | -121 | -44 | 842 | 842 |
| all late | originals at mergers | 452 | 718 | 2,276 | 2,276 |
| all late | cells in the column | 1,493 | 1,741 | 2,407 | 2,407 |
| all late | totals at everybody | 2,205 | 2,278 | 2,429 | 2,429 |
| all late | checked | 2,251 | 2,303 | never | never |

One request to sign took 21 ms as a rule, and 300 at the slowest 1%.
A node's slot cost 560 ms of CPU, 1029 frames, 417 kB and 1309 signatures checked.

**Machines: % of the time from the job's beginning to its 90%**

|  | quorum | 99% of owed | all owed | 99% of late | all late | whole slot |
| --- | --- | --- | --- | --- | --- | --- |
| cores running: checker | 24.0 | 24.0 | 22.3 | 20.7 | 16.3 | 11.2 |
| cores running: network | 12.7 | 13.2 | 15.0 | 14.6 | 12.6 | 9.9 |
| cores running: signer | 1.8 | 1.0 | 1.2 | 2.1 | 1.6 | 2.5 |
| cores running: calendar | 0.1 | 0.0 | 6.2 | 11.8 | 9.9 | 5.8 |
| cores running: shaper | 2.4 | 2.3 | 2.2 | 2.0 | 1.9 | 1.7 |
| cores running: recorder | 1.6 | 1.7 | 1.9 | 1.8 | 1.5 | 1.1 |
| cores running: other | 1.5 | 1.4 | 3.1 | 2.8 | 2.5 | 2.8 |
| cores running: launcher | 0.7 | 0.7 | 1.0 | 1.0 | 1.8 | 1.6 |
| cores running: sampler | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 |
| cores outside the nodes: kernel and tunnels | 16.0 | 15.9 | 15.5 | 14.8 | 13.1 | 12.5 |
| cores waiting for a disk | 0.1 | 0.0 | 0.1 | 0.1 | 0.3 | 0.3 |
| cores stolen by the hypervisor | 10.8 | 10.9 | 10.1 | 9.5 | 10.0 | 11.1 |
| cores idle | 27.5 | 28.2 | 20.7 | 18.0 | 27.9 | 38.7 |
| a node's checker: running; waiting for a core | 9.6; 21.2 | 9.6; 20.9 | 8.9; 25.0 | 8.3; 25.0 | 6.5; 19.7 | 4.5; 12.8 |
| a node's network: running; waiting for a core | 5.1; 16.3 | 5.3; 16.3 | 6.0; 23.1 | 5.8; 25.1 | 5.0; 20.3 | 3.9; 15.0 |
| a node's signer: running; waiting for a core | 0.7; 2.3 | 0.4; 1.7 | 0.5; 2.1 | 0.8; 4.3 | 0.6; 3.5 | 1.0; 3.7 |
| a node's calendar: running; waiting for a core | 0.0; 1.2 | 0.0; 1.2 | 2.5; 9.4 | 4.7; 17.1 | 4.0; 14.4 | 2.3; 8.7 |
| a node's shaper: running; waiting for a core | 1.0; 10.2 | 0.9; 9.9 | 0.9; 13.1 | 0.8; 13.8 | 0.8; 11.2 | 0.7; 8.4 |

**The way of the vote that came last: mean ms**

| stage | part | quorum, to 90% (36 ways) | quorum, last 10% (24 ways) | 99% of owed, to 90% (36 ways) | 99% of owed, last 10% (23 ways) | all owed, to 90% (36 ways) | all owed, last 10% (23 ways) | 99% of late, to 90% (36 ways) | 99% of late, last 10% (23 ways) | all late, to 90% (36 ways) | all late, last 10% (22 ways) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| signing | not yet asked | 89 | 82 | 0 | 1 | 0 | 0 | 13 | 35 | 0 | 0 |
| signing | waiting for a core | 8 | 17 | 98 | 81 | 387 | 334 | 96 | 77 | 494 | 516 |
| signing | computing | 14 | 14 | 15 | 20 | 79 | 68 | 11 | 14 | 94 | 94 |
| signing | disk, or stopped | 1 | 3 | 12 | 27 | 127 | 113 | 21 | 17 | 47 | 53 |
| original | held by its sender | 0 | 0 | 4 | 8 | 12 | 5 | 0 | 0 | 752 | 965 |
| original | distance | 17 | 14 | 20 | 19 | 26 | 24 | 17 | 16 | 65 | 91 |
| original | in transit beyond that | 20 | 24 | 43 | 40 | 145 | 120 | 32 | 34 | 66 | 72 |
| original | held before its check | 14 | 10 | 8 | 7 | 11 | 5 | 98 | 161 | 32 | 59 |
| original | behind other checks | 0 | 0 | 3 | 4 | 37 | 64 | 340 | 229 | 182 | 111 |
| original | waiting for a core | 4 | 5 | 9 | 12 | 12 | 21 | 120 | 41 | 315 | 169 |
| original | computing | 1 | 1 | 2 | 5 | 5 | 7 | 12 | 8 | 8 | 5 |
| cell | held by its sender | 58 | 63 | 88 | 90 | 13 | 22 | 136 | 83 | 1 | 7 |
| cell | sent again | 0 | 0 | 9 | 0 | 6 | 0 | 16 | 0 | 0 | 0 |
| cell | distance | 56 | 59 | 61 | 62 | 63 | 75 | 66 | 68 | 6 | 11 |
| cell | in transit beyond that | 28 | 26 | 39 | 31 | 49 | 56 | 57 | 46 | 98 | 51 |
| cell | held before its check | 9 | 9 | 46 | 14 | 12 | 7 | 57 | 66 | 4 | 12 |
| cell | behind other checks | 3 | 1 | 47 | 22 | 13 | 40 | 74 | 163 | 2 | 5 |
| cell | waiting for a core | 11 | 13 | 24 | 24 | 47 | 62 | 32 | 47 | 1 | 3 |
| cell | computing | 4 | 5 | 8 | 5 | 7 | 9 | 4 | 5 | 2 | 0 |
| total | held by its sender | 206 | 210 | 66 | 101 | 38 | 18 | 42 | 54 | 1 | 0 |
| total | distance | 19 | 18 | 12 | 9 | 11 | 5 | 13 | 11 | 0 | 0 |
| total | in transit beyond that | 40 | 70 | 22 | 46 | 38 | 35 | 20 | 56 | 3 | 0 |
| total | held before its check | 0 | 7 | 13 | 0 | 3 | 2 | 19 | 3 | 0 | 0 |
| total | behind other checks | 34 | 200 | 10 | 165 | 29 | 60 | 1 | 97 | 1 | 0 |
| total | waiting for a core | 40 | 197 | 9 | 41 | 22 | 35 | 11 | 55 | 0 | 0 |
| total | computing | 16 | 31 | 3 | 5 | 2 | 2 | 1 | 3 | 0 | 0 |
| repair | held by its sender | 0 | 0 | 132 | 273 | 88 | 546 | 114 | 414 | 39 | 93 |
| repair | sent again | 0 | 0 | 6 | 35 | 0 | 0 | 12 | 0 | 0 | 0 |
| repair | distance | 0 | 0 | 6 | 10 | 10 | 13 | 4 | 14 | 4 | 7 |
| repair | in transit beyond that | 0 | 0 | 9 | 16 | 14 | 28 | 5 | 23 | 3 | 6 |
| repair | held before its check | 0 | 0 | 5 | 1 | 1 | 8 | 5 | 9 | 8 | 1 |
| repair | behind other checks | 0 | 0 | 0 | 6 | 3 | 22 | 0 | 18 | 0 | 0 |
| repair | waiting for a core | 0 | 0 | 6 | 31 | 5 | 36 | 3 | 41 | 0 | 1 |
| repair | computing | 0 | 0 | 2 | 2 | 1 | 2 | 0 | 4 | 0 | 0 |
| all stages | not yet asked | 89 | 82 | 0 | 1 | 0 | 0 | 13 | 35 | 0 | 0 |
| all stages | waiting for a core | 62 | 233 | 147 | 190 | 473 | 488 | 262 | 260 | 811 | 689 |
| all stages | computing | 35 | 52 | 31 | 37 | 94 | 90 | 29 | 35 | 104 | 100 |
| all stages | disk, or stopped | 1 | 3 | 12 | 27 | 127 | 113 | 21 | 17 | 47 | 53 |
| all stages | held by its sender | 264 | 273 | 290 | 471 | 151 | 590 | 291 | 551 | 793 | 1,065 |
| all stages | sent again | 0 | 0 | 15 | 35 | 6 | 0 | 28 | 0 | 0 | 0 |
| all stages | distance | 92 | 90 | 98 | 100 | 110 | 117 | 101 | 109 | 76 | 109 |
| all stages | in transit beyond that | 88 | 120 | 113 | 133 | 247 | 238 | 115 | 159 | 170 | 129 |
| all stages | held before its check | 24 | 27 | 72 | 23 | 28 | 22 | 179 | 239 | 44 | 73 |
| all stages | behind other checks | 37 | 201 | 60 | 197 | 81 | 186 | 414 | 507 | 185 | 116 |
| all stages | all | 693 | 1,080 | 838 | 1,213 | 1,316 | 1,844 | 1,453 | 1,913 | 2,230 | 2,333 |

**Why the last 10% were last: % of their ways, by the part that most exceeded the usual**

| part | quorum | 99% of late | 99% of owed | all owed | all late |
| --- | --- | --- | --- | --- | --- |
| repair: held by its sender | 0 | 30 | 22 | 57 | 5 |
| original: held by its sender, on a stalled machine | 0 | 0 | 0 | 0 | 68 |
| total: behind other checks | 8 | 4 | 17 | 13 | 0 |
| total: behind other checks, on a stalled machine | 12 | 13 | 4 | 0 | 0 |
| total: waiting for a core, on a stalled machine | 25 | 0 | 0 | 0 | 0 |
| total: waiting for a core | 21 | 4 | 0 | 0 | 0 |
| repair: held by its sender, on a stalled machine | 0 | 9 | 4 | 9 | 5 |
| original: waiting for a core, with a slow CPU | 0 | 4 | 0 | 0 | 23 |
| signing: waiting for a core, on a stalled machine | 4 | 9 | 9 | 0 | 0 |
| repair: held by its sender, with a wrong clock | 0 | 4 | 13 | 4 | 0 |
| total: behind other checks, with a slow CPU | 12 | 0 | 4 | 0 | 0 |
| total: waiting for a core, with a slow CPU | 8 | 0 | 0 | 0 | 0 |
| total: held by its sender | 4 | 0 | 4 | 0 | 0 |
| total: in transit beyond that, on a stalled machine | 4 | 0 | 0 | 4 | 0 |
| total: held by its sender, on a stalled machine | 0 | 0 | 9 | 0 | 0 |
| cell: behind other checks | 0 | 4 | 0 | 4 | 0 |
| repair: sent again | 0 | 0 | 4 | 0 | 0 |
| repair: sent again, on a stalled machine | 0 | 0 | 4 | 0 | 0 |
| cell: held before its check | 0 | 0 | 4 | 0 | 0 |
| cell: in transit beyond that, on a stalled machine | 0 | 0 | 0 | 4 | 0 |
| original: behind other checks | 0 | 0 | 0 | 4 | 0 |
| original: behind other checks, with a slow CPU | 0 | 4 | 0 | 0 | 0 |
| cell: behind other checks, with a slow CPU | 0 | 4 | 0 | 0 | 0 |
| cell: behind other checks, on a stalled machine | 0 | 4 | 0 | 0 | 0 |
| repair: waiting for a core | 0 | 4 | 0 | 0 | 0 |

### Slot 9

**Phases: ms from the job's beginning, in the median slot**

| job | phase | half | 90% | last | last in any slot |
| --- | --- | --- | --- | --- | --- |
| quorum | signed | 30 | 152 | 759 | 759 |
| quorum | originals at mergers | 164 | 515 | 2,266 | 2,266 |
| quorum | cells in the column | 334 | 377 | 2,441 | 2,441 |
| quorum | totals at everybody | 536 | 581 | 1,090 | 1,090 |
| quorum | checked | 577 | 692 | 2,266 | 2,266 |
| 99% of owed | signed | 20 | 84 | 580 | 580 |
| 99% of owed | originals at mergers | 312 | 619 | 2,144 | 2,144 |
| 99% of owed | cells in the column | 637 | 725 | 2,666 | 2,666 |
| 99% of owed | totals at everybody | 777 | 839 | 2,281 | 2,281 |
| 99% of owed | checked | 804 | 885 | never | never |
| all owed | signed | 20 | 84 | 580 | 580 |
| all owed | originals at mergers | 369 | 659 | 2,264 | 2,264 |
| all owed | cells in the column | 901 | 1,054 | 2,666 | 2,666 |
| all owed | totals at everybody | 1,209 | 1,310 | 2,531 | 2,531 |
| all owed | checked | 1,257 | 1,398 | never | never |
| 99% of late | signed | -63 | 13 | 333 | 333 |
| 99% of late | originals at mergers | 400 | 675 | 2,374 | 2,374 |
| 99% of late | cells in the column | 800 | 1,079 | 2,446 | 2,446 |
| 99% of late | totals at everybody | 1,083 | 1,455 | 2,184 | 2,184 |
| 99% of late | checked | 1,125 | 1,516 | never | never |
| all late | signed | -110 | -32 | 646 | 646 |
| all late | originals at mergers | 355 | 663 | 2,444 | 2,444 |
| all late | cells in the column | 1,454 | 1,513 | 2,444 | 2,444 |
| all late | totals at everybody | 1,726 | 1,845 | 2,343 | 2,343 |
| all late | checked | 1,752 | 1,885 | never | never |

One request to sign took 26 ms as a rule, and 270 at the slowest 1%.
A node's slot cost 535 ms of CPU, 1171 frames, 405 kB and 1312 signatures checked.

**Machines: % of the time from the job's beginning to its 90%**

|  | quorum | 99% of owed | all owed | 99% of late | all late | whole slot |
| --- | --- | --- | --- | --- | --- | --- |
| cores running: checker | 25.5 | 25.0 | 22.8 | 20.4 | 17.0 | 10.0 |
| cores running: network | 15.5 | 16.2 | 18.6 | 17.6 | 15.6 | 10.2 |
| cores running: signer | 2.4 | 1.8 | 1.1 | 2.0 | 1.8 | 2.4 |
| cores running: calendar | 0.0 | 0.0 | 1.5 | 9.9 | 11.7 | 5.7 |
| cores running: shaper | 2.9 | 2.8 | 2.7 | 2.4 | 2.2 | 1.7 |
| cores running: recorder | 1.8 | 1.9 | 2.1 | 2.0 | 1.7 | 1.1 |
| cores running: other | 1.7 | 1.5 | 2.8 | 2.7 | 2.5 | 2.5 |
| cores running: launcher | 0.7 | 0.7 | 0.9 | 1.0 | 1.8 | 1.6 |
| cores running: sampler | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 |
| cores outside the nodes: kernel and tunnels | 20.5 | 20.4 | 20.1 | 18.4 | 16.9 | 13.1 |
| cores waiting for a disk | 0.0 | 0.0 | 0.1 | 0.1 | 0.1 | 0.3 |
| cores stolen by the hypervisor | 8.3 | 8.3 | 8.0 | 7.7 | 7.6 | 8.1 |
| cores idle | 20.0 | 20.7 | 18.6 | 15.0 | 20.5 | 42.7 |
| a node's checker: running; waiting for a core | 10.2; 27.9 | 10.0; 27.0 | 9.1; 26.7 | 8.1; 25.7 | 6.8; 22.3 | 4.0; 12.2 |
| a node's network: running; waiting for a core | 6.2; 22.8 | 6.4; 22.4 | 7.4; 25.0 | 7.0; 27.3 | 6.2; 24.6 | 4.1; 14.9 |
| a node's signer: running; waiting for a core | 1.0; 3.4 | 0.7; 2.7 | 0.5; 1.9 | 0.8; 3.9 | 0.7; 3.9 | 1.0; 3.5 |
| a node's calendar: running; waiting for a core | 0.0; 1.3 | 0.0; 1.2 | 0.6; 2.6 | 3.9; 13.5 | 4.7; 15.5 | 2.3; 7.9 |
| a node's shaper: running; waiting for a core | 1.2; 14.4 | 1.1; 13.8 | 1.1; 14.8 | 1.0; 15.6 | 0.9; 14.1 | 0.7; 8.5 |

**The way of the vote that came last: mean ms**

| stage | part | quorum, to 90% (36 ways) | quorum, last 10% (24 ways) | 99% of owed, to 90% (36 ways) | 99% of owed, last 10% (23 ways) | all owed, to 90% (36 ways) | all owed, last 10% (23 ways) | 99% of late, to 90% (36 ways) | 99% of late, last 10% (22 ways) | all late, to 90% (36 ways) | all late, last 10% (22 ways) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| signing | not yet asked | 74 | 73 | 0 | 0 | 0 | 0 | 26 | 30 | 0 | 0 |
| signing | waiting for a core | 23 | 26 | 212 | 159 | 310 | 277 | 25 | 24 | 429 | 389 |
| signing | computing | 15 | 14 | 26 | 24 | 29 | 37 | 10 | 10 | 28 | 25 |
| signing | disk, or stopped | 4 | 5 | 25 | 26 | 29 | 53 | 14 | 14 | 31 | 30 |
| signing | in transit beyond that | 0 | 0 | 0 | 0 | 1 | 2 | 0 | 0 | 0 | 0 |
| original | held by its sender | 6 | 0 | 0 | 0 | 31 | 1 | 11 | 0 | 3 | 7 |
| original | sent again | 0 | 0 | 5 | 0 | 0 | 0 | 0 | 0 | 166 | 142 |
| original | distance | 24 | 24 | 21 | 21 | 28 | 24 | 26 | 26 | 20 | 26 |
| original | in transit beyond that | 24 | 23 | 61 | 73 | 173 | 176 | 24 | 24 | 78 | 81 |
| original | held before its check | 11 | 10 | 6 | 3 | 2 | 14 | 114 | 115 | 149 | 159 |
| original | behind other checks | 0 | 0 | 4 | 2 | 59 | 81 | 196 | 148 | 193 | 173 |
| original | waiting for a core | 8 | 3 | 15 | 16 | 116 | 78 | 35 | 21 | 19 | 9 |
| original | computing | 3 | 2 | 5 | 4 | 14 | 10 | 7 | 6 | 2 | 3 |
| cell | held by its sender | 7 | 9 | 28 | 57 | 77 | 63 | 48 | 46 | 65 | 59 |
| cell | sent again | 3 | 0 | 6 | 32 | 0 | 0 | 0 | 0 | 0 | 0 |
| cell | distance | 70 | 69 | 60 | 64 | 70 | 59 | 70 | 77 | 66 | 45 |
| cell | in transit beyond that | 28 | 24 | 28 | 38 | 32 | 37 | 27 | 30 | 33 | 22 |
| cell | held before its check | 6 | 7 | 8 | 14 | 24 | 24 | 51 | 31 | 96 | 124 |
| cell | behind other checks | 6 | 9 | 11 | 16 | 30 | 41 | 63 | 66 | 46 | 35 |
| cell | waiting for a core | 21 | 18 | 28 | 27 | 34 | 49 | 30 | 30 | 24 | 23 |
| cell | computing | 3 | 4 | 6 | 6 | 3 | 6 | 5 | 5 | 1 | 2 |
| total | held by its sender | 119 | 159 | 81 | 68 | 12 | 38 | 67 | 65 | 92 | 14 |
| total | sent again | 0 | 12 | 0 | 7 | 0 | 4 | 0 | 0 | 0 | 0 |
| total | distance | 18 | 19 | 12 | 13 | 7 | 7 | 12 | 5 | 15 | 3 |
| total | in transit beyond that | 44 | 91 | 19 | 31 | 15 | 39 | 42 | 20 | 22 | 11 |
| total | held before its check | 1 | 0 | 8 | 3 | 11 | 0 | 21 | 12 | 21 | 21 |
| total | behind other checks | 14 | 90 | 3 | 60 | 9 | 108 | 40 | 39 | 1 | 0 |
| total | waiting for a core | 20 | 191 | 6 | 56 | 9 | 62 | 24 | 20 | 1 | 0 |
| total | computing | 6 | 17 | 3 | 3 | 1 | 4 | 3 | 2 | 1 | 0 |
| repair | held by its sender | 12 | 0 | 75 | 154 | 77 | 287 | 80 | 726 | 107 | 506 |
| repair | sent again | 0 | 0 | 21 | 1 | 0 | 0 | 41 | 0 | 0 | 0 |
| repair | distance | 1 | 0 | 5 | 7 | 7 | 13 | 8 | 19 | 7 | 22 |
| repair | in transit beyond that | 3 | 0 | 5 | 10 | 18 | 13 | 13 | 23 | 8 | 18 |
| repair | held before its check | 1 | 0 | 3 | 2 | 2 | 10 | 6 | 12 | 11 | 29 |
| repair | behind other checks | 0 | 0 | 0 | 10 | 8 | 9 | 14 | 12 | 0 | 0 |
| repair | waiting for a core | 1 | 0 | 1 | 22 | 7 | 13 | 9 | 13 | 10 | 2 |
| repair | computing | 0 | 0 | 1 | 2 | 2 | 1 | 2 | 2 | 1 | 1 |
| all stages | not yet asked | 74 | 73 | 0 | 0 | 0 | 0 | 26 | 30 | 0 | 0 |
| all stages | waiting for a core | 72 | 239 | 263 | 280 | 477 | 479 | 123 | 107 | 483 | 423 |
| all stages | computing | 27 | 36 | 41 | 40 | 50 | 58 | 27 | 26 | 33 | 30 |
| all stages | disk, or stopped | 4 | 5 | 25 | 26 | 29 | 53 | 14 | 14 | 31 | 30 |
| all stages | held by its sender | 144 | 168 | 183 | 279 | 197 | 389 | 207 | 836 | 267 | 587 |
| all stages | sent again | 3 | 12 | 33 | 41 | 0 | 4 | 41 | 0 | 166 | 142 |
| all stages | distance | 113 | 112 | 99 | 105 | 113 | 103 | 116 | 127 | 108 | 96 |
| all stages | in transit beyond that | 99 | 139 | 113 | 152 | 239 | 267 | 106 | 97 | 142 | 132 |
| all stages | held before its check | 19 | 17 | 25 | 22 | 39 | 47 | 192 | 170 | 276 | 334 |
| all stages | behind other checks | 20 | 98 | 18 | 89 | 107 | 240 | 313 | 266 | 240 | 208 |
| all stages | all | 575 | 900 | 798 | 1,033 | 1,249 | 1,641 | 1,165 | 1,672 | 1,745 | 1,981 |

**Why the last 10% were last: % of their ways, by the part that most exceeded the usual**

| part | quorum | 99% of owed | all owed | 99% of late | all late |
| --- | --- | --- | --- | --- | --- |
| repair: held by its sender | 0 | 13 | 26 | 68 | 77 |
| signing: waiting for a core, on a stalled machine | 4 | 17 | 9 | 0 | 0 |
| total: behind other checks | 21 | 4 | 0 | 0 | 0 |
| total: waiting for a core, on a stalled machine | 17 | 4 | 4 | 0 | 0 |
| original: in transit beyond that, on a stalled machine | 0 | 4 | 22 | 0 | 0 |
| total: waiting for a core | 17 | 0 | 4 | 0 | 0 |
| total: held by its sender | 8 | 9 | 0 | 5 | 0 |
| repair: held by its sender, on a stalled machine | 0 | 4 | 4 | 9 | 5 |
| repair: held by its sender, with a wrong clock | 0 | 9 | 4 | 5 | 5 |
| total: waiting for a core, with a slow CPU | 17 | 0 | 0 | 0 | 0 |
| total: behind other checks, on a stalled machine | 8 | 0 | 9 | 0 | 0 |
| total: in transit beyond that | 4 | 0 | 4 | 0 | 0 |
| cell: behind other checks, on a stalled machine | 4 | 4 | 0 | 0 | 0 |
| cell: sent again | 0 | 9 | 0 | 0 | 0 |
| total: behind other checks, with a slow CPU | 0 | 4 | 0 | 5 | 0 |
| cell: waiting for a core, with a slow CPU | 0 | 4 | 0 | 0 | 0 |
| cell: sent again, with a slow CPU | 0 | 4 | 0 | 0 | 0 |
| signing: disk, or stopped, on a stalled machine | 0 | 4 | 0 | 0 | 0 |
| repair: behind other checks | 0 | 4 | 0 | 0 | 0 |
| repair: behind other checks, with a slow CPU | 0 | 0 | 4 | 0 | 0 |
| cell: held before its check, with a wrong clock | 0 | 0 | 4 | 0 | 0 |
| cell: behind other checks, with a slow CPU | 0 | 0 | 4 | 0 | 0 |
| total: held by its sender, on a stalled machine | 0 | 0 | 0 | 5 | 0 |
| cell: behind other checks | 0 | 0 | 0 | 5 | 0 |
| total: held before its check, with a wrong clock | 0 | 0 | 0 | 0 | 5 |
| total: held before its check | 0 | 0 | 0 | 0 | 5 |
| cell: waiting for a core, on a stalled machine | 0 | 0 | 0 | 0 | 5 |

### The very last

**The last traced node to count all owed votes, and the longest parts of its way**

| slot | node | ms | parts |
| --- | --- | --- | --- |
| 0 | 873 | 1,257 | cell: held by its sender 141 (node 798); repair: held by its sender 842 (node 792); repair: waiting for a core 86 (node 873) |
| 1 | 1175 | 2,072 | repair: sent again 1166 (node 1175); repair: behind other checks 188 (node 1175); repair: waiting for a core 200 (node 1175) |
| 2 | 1462 | 1,742 | cell: behind other checks 293 (node 1584, on a stalled machine); repair: sent again 190 (node 1462, with a slow CPU); repair: waiting for a core 349 (node 1462, with a slow CPU) |
| 3 | 1584 | 1,731 | cell: behind other checks 236 (node 1128); repair: sent again 358 (node 1584, on a stalled machine); repair: behind other checks 514 (node 1584, on a stalled machine) |
| 4 | 1019 | 2,499 | signing: waiting for a core 380 (node 189, with a slow CPU); signing: disk, or stopped 145 (node 189, with a slow CPU); repair: held by its sender 1550 (node 1534, on a stalled machine) |
| 5 | 2417 | 2,441 | signing: disk, or stopped 302 (node 2079, on a stalled machine); original: in transit beyond that 689 (node 2079, on a stalled machine); original: in transit beyond that 921 (node 2417, on a stalled machine) |
| 6 | 1103 | 1,852 | cell: held by its sender 186 (node 691, with a wrong clock); repair: held by its sender 1414 (node 741); repair: behind other checks 120 (node 1103) |
| 7 | 1792 | 1,861 | signing: waiting for a core 556 (node 329, on a stalled machine); total: in transit beyond that 184 (node 1792, on a stalled machine); total: behind other checks 272 (node 1792, on a stalled machine) |
| 8 | 38 | 2,559 | signing: waiting for a core 1020 (node 1897, on a stalled machine); signing: disk, or stopped 533 (node 1897, on a stalled machine); repair: held by its sender 398 (node 2007) |
| 9 | 1880 | 2,549 | original: behind other checks 186 (node 1089); total: in transit beyond that 245 (node 1880, on a stalled machine); total: behind other checks 1342 (node 1880, on a stalled machine) |
| 10 | 1897 | 2,159 | cell: held before its check 302 (node 535); repair: sent again 1073 (node 1897, on a stalled machine); repair: waiting for a core 282 (node 1897, on a stalled machine) |
| 11 | 2337 | 1,708 | repair: held by its sender 391 (node 607); total: in transit beyond that 320 (node 2337, with a slow CPU); total: waiting for a core 386 (node 2337, with a slow CPU) |
