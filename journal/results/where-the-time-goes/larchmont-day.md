## larchmont-day, seed 860977

2,508 nodes and 400,000 validators. Of 125 machines, 125 with 1,000 cores gave their phases and 125 their ways.
Of 2,573 ways, 2,535 could be followed to their signers.
**2,536 messages were counted before the plan asks for their votes,** so seats or clocks may be wrong.

**Each job: ms from its beginning**

| job | slot | begins at | limit | half | 90% | last | 90% over limit | short when due |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| quorum | 0 | 1,258 | 88 | 738 | 840 | never | 9.5 |  |
| quorum | 1 | 1,205 | 76 | 726 | 848 | never | 11.2 |  |
| quorum | 2 | 1,147 | 80 | 772 | 918 | never | 11.5 |  |
| quorum | 3 | 1,165 | 92 | 809 | 943 | never | 10.3 |  |
| quorum | 4 | 1,324 | 104 | 717 | 945 | never | 9.1 |  |
| quorum | 5 | 1,176 | 96 | 785 | 881 | never | 9.2 |  |
| quorum | 6 | 1,254 | 83 | 725 | 880 | never | 10.6 |  |
| quorum | 7 | 1,141 | 92 | 820 | 943 | never | 10.2 |  |
| quorum | 8 | 1,205 | 81 | 741 | 853 | never | 10.6 |  |
| quorum | 9 | 1,334 | 120 | 774 | 902 | never | 7.5 |  |
| quorum | 10 | 1,334 | 73 | 657 | 803 | never | 11.0 |  |
| quorum | 11 | 1,154 | 88 | 818 | 939 | never | 10.7 |  |
| 99% of owed | 0 | 1,324 | 92 | 773 | 949 | never | 10.3 |  |
| 99% of owed | 1 | 1,323 | 88 | 713 | 881 | never | 10.0 |  |
| 99% of owed | 2 | 1,321 | 80 | 1,344 | 1,512 | never | 18.8 |  |
| 99% of owed | 3 | 1,321 | 111 | 792 | 942 | never | 8.5 |  |
| 99% of owed | 4 | 1,330 | 123 | 1,435 | 1,717 | never | 14.0 |  |
| 99% of owed | 5 | 1,325 | 90 | 853 | 971 | never | 10.8 |  |
| 99% of owed | 6 | 1,332 | 121 | 804 | 1,018 | never | 8.4 |  |
| 99% of owed | 7 | 1,326 | 103 | 1,025 | 1,168 | never | 11.3 |  |
| 99% of owed | 8 | 1,326 | 119 | 753 | 909 | never | 7.6 |  |
| 99% of owed | 9 | 1,333 | 151 | 1,051 | 1,239 | never | 8.2 |  |
| 99% of owed | 10 | 1,292 | 110 | 828 | 1,016 | never | 9.2 |  |
| 99% of owed | 11 | 1,327 | 118 | 859 | 945 | never | 8.0 |  |
| all owed | 0 | 1,333 | 145 | 1,688 | 1,926 | never | 13.3 | 24,908 |
| all owed | 1 | 1,333 | 153 | 1,003 | 1,223 | never | 8.0 | 2,148 |
| all owed | 2 | 1,333 | 123 | 1,951 | 2,353 | never | 19.1 | 158,280 |
| all owed | 3 | 1,333 | 153 | 2,622 | 2,666 | never | 17.4 | 96,936 |
| all owed | 4 | 1,333 | 152 | 2,436 | 2,663 | never | 17.5 | 158,393 |
| all owed | 5 | 1,333 | 149 | 2,336 | 2,503 | never | 16.8 | 158,400 |
| all owed | 6 | 1,333 | 153 | 2,084 | 2,417 | never | 15.8 | 145,561 |
| all owed | 7 | 1,333 | 156 | 1,787 | 2,254 | never | 14.5 | 73,012 |
| all owed | 8 | 1,333 | 151 | 2,561 | 2,625 | never | 17.4 | 153,444 |
| all owed | 9 | 1,333 | 156 | 2,610 | never | never |  | 154,325 |
| all owed | 10 | 1,333 | 129 | 2,032 | 2,405 | never | 18.7 | 90,488 |
| all owed | 11 | 1,333 | 155 | 2,651 | 2,665 | never | 17.2 | 151,444 |
| 99% of late | 0 | 1,505 | 118 | 1,702 | 1,892 | never | 16.1 |  |
| 99% of late | 1 | 1,499 | 121 | 2,349 | 2,383 | never | 19.8 |  |
| 99% of late | 2 | 1,537 | 104 | 2,054 | 2,161 | never | 20.8 |  |
| 99% of late | 3 | 1,500 | 127 | 2,238 | 2,302 | never | 18.1 |  |
| 99% of late | 4 | 1,499 | 133 | 2,266 | 2,446 | never | 18.4 |  |
| 99% of late | 5 | 1,546 | 107 | 2,034 | 2,135 | never | 20.0 |  |
| 99% of late | 6 | 1,518 | 133 | 2,437 | never | never |  |  |
| 99% of late | 7 | 1,499 | 122 | 2,044 | 2,183 | never | 18.0 |  |
| 99% of late | 8 | 1,531 | 114 | 2,068 | 2,151 | never | 18.9 |  |
| 99% of late | 9 | 1,498 | 134 | 2,134 | 2,372 | never | 17.7 |  |
| 99% of late | 10 | 1,563 | 88 | 2,059 | 2,188 | never | 24.8 |  |
| 99% of late | 11 | 1,499 | 122 | never | never | never |  |  |
| all late | 0 | 1,565 | 144 | 2,120 | 2,270 | never | 15.8 | 1,350 |
| all late | 1 | 1,568 | 123 | never | never | never |  | 12,100 |
| all late | 2 | 1,564 | 124 | 2,358 | 2,430 | never | 19.6 | 4,646 |
| all late | 3 | 1,568 | 123 | never | never | never |  | 8,990 |
| all late | 4 | 1,570 | 145 | 2,419 | never | never |  | 10,164 |
| all late | 5 | 1,565 | 149 | 2,395 | never | never |  | 4,346 |
| all late | 6 | 1,557 | 134 | 2,398 | never | never |  | 5,430 |
| all late | 7 | 1,568 | 123 | 2,321 | 2,406 | never | 19.5 | 3,984 |
| all late | 8 | 1,569 | 123 | 2,249 | 2,334 | never | 19.1 | 2,487 |
| all late | 9 | 1,567 | 127 | never | never | never |  | 14,000 |
| all late | 10 | 1,564 | 144 | never | never | never |  | 24,678 |
| all late | 11 | 1,568 | 147 | 2,282 | 2,383 | never | 16.3 | 3,078 |

The hypervisor took 8% of the median machine, and 47% of the worst.
Starved machines, which were idle for under 10% of the time: 10 of 125.

**Who the last 10% were: % of them**

| job | on a starved machine | with a slow CPU | never finished |
| --- | --- | --- | --- |
| quorum | 54 | 13 | 3 |
| 99% of owed | 46 | 13 | 7 |
| all owed | 37 | 11 | 41 |
| 99% of late | 40 | 12 | 47 |
| all late | 26 | 8 | 78 |

### Ordinary slots

**Phases: ms from the job's beginning, in the median slot**

| job | phase | half | 90% | last | last in any slot |
| --- | --- | --- | --- | --- | --- |
| quorum | signed | -179 | 262 | 1,266 | 1,938 |
| quorum | originals at mergers | 122 | 852 | 2,553 | 2,826 |
| quorum | cells in the column | 511 | 570 | 2,329 | 2,826 |
| quorum | totals at everybody | 729 | 784 | 1,403 | 1,835 |
| quorum | checked | 756 | 880 | never | never |
| 99% of owed | signed | -436 | -76 | 1,099 | 1,927 |
| 99% of owed | originals at mergers | 83 | 442 | 1,772 | 2,672 |
| 99% of owed | cells in the column | 443 | 711 | 2,523 | 2,665 |
| 99% of owed | totals at everybody | 783 | 898 | 2,338 | 2,588 |
| 99% of owed | checked | 816 | 960 | never | never |
| all owed | signed | -445 | -84 | 1,249 | 2,520 |
| all owed | originals at mergers | 112 | 687 | 2,648 | 2,667 |
| all owed | cells in the column | 1,441 | 1,772 | 2,663 | 2,732 |
| all owed | totals at everybody | 2,022 | 2,279 | 2,660 | 2,735 |
| all owed | checked | 2,058 | 2,411 | never | never |
| 99% of late | signed | -73 | -3 | 320 | 988 |
| 99% of late | originals at mergers | 1,190 | 1,475 | 2,284 | 2,406 |
| 99% of late | cells in the column | 1,864 | 1,968 | 2,457 | 2,500 |
| 99% of late | totals at everybody | 2,033 | 2,105 | 2,457 | 2,539 |
| 99% of late | checked | 2,064 | 2,185 | never | never |
| all late | signed | -124 | -56 | 656 | 2,344 |
| all late | originals at mergers | 1,178 | 1,487 | 2,429 | 2,500 |
| all late | cells in the column | 1,867 | 2,126 | 2,440 | 2,504 |
| all late | totals at everybody | 2,355 | 2,419 | 2,494 | 2,508 |
| all late | checked | 2,376 | never | never | never |

One request to sign took 15 ms as a rule, and 296 at the slowest 1%.
A node's slot cost 695 ms of CPU, 1757 frames, 485 kB and 1420 signatures checked.

**Machines: % of the time from the job's beginning to its 90%**

|  | quorum | 99% of owed | all owed | 99% of late | all late | whole slot |
| --- | --- | --- | --- | --- | --- | --- |
| cores running: checker | 19.0 | 21.1 | 18.8 | 19.5 | 18.7 | 13.4 |
| cores running: network | 11.4 | 13.5 | 14.5 | 15.0 | 15.1 | 13.0 |
| cores running: signer | 1.7 | 1.2 | 2.1 | 1.9 | 2.0 | 3.1 |
| cores running: calendar | 0.2 | 0.6 | 10.6 | 12.2 | 11.6 | 7.2 |
| cores running: shaper | 2.7 | 2.9 | 2.7 | 2.7 | 2.7 | 2.6 |
| cores running: recorder | 1.4 | 1.6 | 1.6 | 1.6 | 1.6 | 1.3 |
| cores running: other | 2.2 | 2.2 | 2.9 | 3.0 | 2.9 | 3.4 |
| cores running: launcher | 0.7 | 0.6 | 1.2 | 1.2 | 1.3 | 1.2 |
| cores running: sampler | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| cores outside the nodes: kernel and tunnels | 7.4 | 8.7 | 9.0 | 9.2 | 9.4 | 8.6 |
| cores waiting for a disk | 0.2 | 0.2 | 0.4 | 0.4 | 0.6 | 0.7 |
| cores stolen by the hypervisor | 12.9 | 12.6 | 10.8 | 10.6 | 10.8 | 11.5 |
| cores idle | 39.3 | 33.7 | 24.5 | 21.6 | 22.2 | 32.9 |
| a node's checker: running; waiting for a core | 7.6; 13.1 | 8.4; 16.2 | 7.5; 21.1 | 7.8; 22.3 | 7.5; 21.4 | 5.4; 14.2 |
| a node's network: running; waiting for a core | 4.5; 11.1 | 5.4; 14.1 | 5.8; 21.9 | 6.0; 23.5 | 6.0; 22.8 | 5.2; 17.3 |
| a node's signer: running; waiting for a core | 0.7; 1.1 | 0.5; 1.1 | 0.8; 4.1 | 0.8; 4.5 | 0.8; 4.5 | 1.2; 4.1 |
| a node's calendar: running; waiting for a core | 0.1; 1.2 | 0.2; 2.0 | 4.2; 17.3 | 4.9; 19.4 | 4.6; 18.6 | 2.9; 12.0 |
| a node's shaper: running; waiting for a core | 1.1; 7.2 | 1.2; 9.1 | 1.1; 13.2 | 1.1; 14.0 | 1.1; 13.6 | 1.0; 10.0 |

**The way of the vote that came last: mean ms**

| stage | part | quorum, to 90% (145 ways) | quorum, last 10% (88 ways) | 99% of owed, to 90% (359 ways) | 99% of owed, last 10% (220 ways) | all owed, to 90% (360 ways) | all owed, last 10% (165 ways) | 99% of late, to 90% (316 ways) | 99% of late, last 10% (136 ways) | all late, to 90% (271 ways) | all late, last 10% (62 ways) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| signing | not yet asked | 190 | 191 | 7 | 8 | 0 | 0 | 5 | 18 | 0 | 0 |
| signing | waiting for a core | 10 | 7 | 124 | 101 | 566 | 478 | 211 | 230 | 98 | 5 |
| signing | computing | 25 | 27 | 22 | 21 | 108 | 85 | 28 | 32 | 14 | 14 |
| signing | disk, or stopped | 7 | 7 | 28 | 15 | 576 | 552 | 159 | 157 | 83 | 11 |
| signing | in transit beyond that | 0 | 0 | 0 | 0 | 0 | 0 | 4 | 0 | 24 | 0 |
| original | held by its sender | 5 | 13 | 5 | 4 | 30 | 18 | 945 | 594 | 1,277 | 1,244 |
| original | sent again | 0 | 0 | 1 | 0 | 62 | 27 | 7 | 3 | 74 | 51 |
| original | distance | 19 | 21 | 16 | 17 | 31 | 30 | 21 | 19 | 34 | 33 |
| original | in transit beyond that | 25 | 23 | 80 | 52 | 232 | 220 | 106 | 88 | 138 | 174 |
| original | held before its check | 15 | 18 | 11 | 12 | 10 | 9 | 13 | 12 | 19 | 28 |
| original | behind other checks | 0 | 0 | 1 | 0 | 16 | 14 | 7 | 8 | 49 | 35 |
| original | waiting for a core | 1 | 3 | 3 | 4 | 30 | 26 | 27 | 13 | 60 | 51 |
| original | computing | 1 | 2 | 2 | 2 | 5 | 4 | 3 | 3 | 6 | 5 |
| cell | held by its sender | 52 | 46 | 102 | 116 | 28 | 27 | 106 | 91 | 88 | 76 |
| cell | sent again | 0 | 0 | 1 | 3 | 0 | 0 | 1 | 22 | 2 | 0 |
| cell | distance | 59 | 62 | 51 | 55 | 48 | 50 | 63 | 69 | 39 | 56 |
| cell | in transit beyond that | 27 | 34 | 30 | 39 | 37 | 43 | 31 | 26 | 40 | 32 |
| cell | held before its check | 4 | 4 | 22 | 12 | 10 | 9 | 88 | 83 | 20 | 40 |
| cell | behind other checks | 3 | 4 | 14 | 23 | 11 | 16 | 39 | 44 | 9 | 16 |
| cell | waiting for a core | 10 | 16 | 18 | 40 | 24 | 49 | 13 | 19 | 4 | 5 |
| cell | computing | 4 | 5 | 5 | 7 | 3 | 4 | 2 | 5 | 1 | 2 |
| total | held by its sender | 192 | 176 | 107 | 101 | 64 | 24 | 73 | 61 | 58 | 73 |
| total | sent again | 0 | 3 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| total | distance | 17 | 16 | 12 | 10 | 11 | 4 | 13 | 11 | 9 | 10 |
| total | in transit beyond that | 39 | 138 | 28 | 91 | 21 | 27 | 19 | 38 | 11 | 17 |
| total | held before its check | 3 | 0 | 6 | 1 | 7 | 1 | 8 | 10 | 4 | 3 |
| total | behind other checks | 12 | 77 | 5 | 72 | 2 | 17 | 1 | 57 | 0 | 2 |
| total | waiting for a core | 12 | 178 | 6 | 90 | 9 | 14 | 3 | 35 | 1 | 3 |
| total | computing | 6 | 19 | 2 | 7 | 2 | 2 | 1 | 4 | 1 | 1 |
| repair | held by its sender | 10 | 18 | 115 | 292 | 95 | 491 | 70 | 475 | 116 | 348 |
| repair | sent again | 0 | 0 | 12 | 29 | 1 | 24 | 3 | 1 | 0 | 3 |
| repair | distance | 1 | 1 | 6 | 8 | 7 | 14 | 7 | 11 | 7 | 18 |
| repair | in transit beyond that | 1 | 9 | 12 | 31 | 8 | 26 | 8 | 13 | 7 | 12 |
| repair | held before its check | 0 | 0 | 6 | 3 | 4 | 7 | 5 | 7 | 4 | 10 |
| repair | behind other checks | 1 | 7 | 0 | 32 | 1 | 14 | 1 | 3 | 0 | 0 |
| repair | waiting for a core | 1 | 14 | 2 | 45 | 2 | 17 | 1 | 7 | 1 | 2 |
| repair | computing | 0 | 2 | 1 | 4 | 1 | 3 | 1 | 1 | 0 | 1 |
| all stages | not yet asked | 190 | 191 | 7 | 8 | 0 | 0 | 5 | 18 | 0 | 0 |
| all stages | waiting for a core | 34 | 218 | 153 | 279 | 631 | 586 | 254 | 304 | 164 | 65 |
| all stages | computing | 37 | 54 | 32 | 41 | 118 | 98 | 36 | 45 | 23 | 23 |
| all stages | disk, or stopped | 7 | 7 | 28 | 15 | 576 | 552 | 159 | 157 | 83 | 11 |
| all stages | held by its sender | 260 | 253 | 329 | 514 | 217 | 560 | 1,194 | 1,221 | 1,539 | 1,741 |
| all stages | sent again | 0 | 3 | 14 | 32 | 63 | 51 | 11 | 26 | 77 | 53 |
| all stages | distance | 97 | 100 | 86 | 91 | 96 | 99 | 104 | 110 | 90 | 117 |
| all stages | in transit beyond that | 91 | 205 | 151 | 213 | 299 | 316 | 168 | 165 | 220 | 235 |
| all stages | held before its check | 23 | 22 | 45 | 29 | 30 | 26 | 114 | 112 | 47 | 80 |
| all stages | behind other checks | 16 | 89 | 20 | 127 | 30 | 61 | 49 | 112 | 58 | 53 |
| all stages | all | 754 | 1,142 | 865 | 1,349 | 2,061 | 2,348 | 2,096 | 2,269 | 2,301 | 2,379 |

**Why the last 10% were last: % of their ways, by the part that most exceeded the usual**

| part | quorum | 99% of owed | all owed | 99% of late | all late |
| --- | --- | --- | --- | --- | --- |
| repair: held by its sender | 3 | 31 | 36 | 30 | 31 |
| signing: waiting for a core, with a slow CPU | 0 | 10 | 0 | 18 | 0 |
| total: waiting for a core, on a stalled machine | 30 | 4 | 1 | 1 | 0 |
| total: in transit beyond that, on a stalled machine | 14 | 6 | 2 | 1 | 2 |
| signing: disk, or stopped, with a slow CPU | 0 | 0 | 19 | 0 | 0 |
| total: behind other checks, on a stalled machine | 11 | 5 | 0 | 1 | 0 |
| original: held by its sender, on a stalled machine | 0 | 0 | 1 | 10 | 11 |
| repair: held by its sender, on a stalled machine | 0 | 4 | 3 | 3 | 3 |
| original: in transit beyond that, on a stalled machine | 0 | 1 | 1 | 1 | 23 |
| repair: held by its sender, with a slow CPU | 0 | 0 | 5 | 1 | 6 |
| total: behind other checks | 7 | 2 | 1 | 1 | 0 |
| total: held by its sender, on a stalled machine | 0 | 6 | 1 | 0 | 0 |
| repair: held by its sender, with a wrong clock | 0 | 1 | 3 | 5 | 0 |
| original: held by its sender, with a wrong clock | 1 | 0 | 1 | 7 | 0 |
| total: waiting for a core | 9 | 1 | 1 | 0 | 0 |
| signing: waiting for a core, on a stalled machine | 1 | 0 | 7 | 0 | 0 |
| total: behind other checks, with a slow CPU | 1 | 2 | 0 | 4 | 0 |
| signing: disk, or stopped | 0 | 0 | 5 | 0 | 0 |
| total: held by its sender | 3 | 2 | 1 | 0 | 0 |
| total: waiting for a core, with a slow CPU | 5 | 2 | 0 | 0 | 0 |
| cell: held by its sender | 2 | 0 | 0 | 4 | 0 |
| repair: sent again | 0 | 3 | 0 | 0 | 0 |
| cell: waiting for a core, on a stalled machine | 0 | 2 | 1 | 0 | 0 |
| original: in transit beyond that | 0 | 2 | 0 | 0 | 2 |
| original: held by its sender | 1 | 0 | 0 | 4 | 0 |
| original: sent again | 0 | 0 | 2 | 1 | 3 |
| cell: behind other checks | 0 | 0 | 0 | 3 | 2 |
| cell: behind other checks, on a stalled machine | 0 | 2 | 0 | 0 | 0 |
| cell: sent again | 0 | 0 | 0 | 2 | 0 |
| original: sent again, with a slow CPU | 0 | 0 | 0 | 0 | 6 |
| signing: not yet asked | 3 | 0 | 0 | 0 | 0 |

### Slot 4

**Phases: ms from the job's beginning, in the median slot**

| job | phase | half | 90% | last | last in any slot |
| --- | --- | --- | --- | --- | --- |
| quorum | signed | -25 | 147 | 1,293 | 1,293 |
| quorum | originals at mergers | 125 | 743 | 2,085 | 2,085 |
| quorum | cells in the column | 391 | 447 | 1,636 | 1,636 |
| quorum | totals at everybody | 652 | 714 | 1,440 | 1,440 |
| quorum | checked | 717 | 945 | never | never |
| 99% of owed | signed | -62 | 31 | 1,051 | 1,051 |
| 99% of owed | originals at mergers | 254 | 1,068 | 2,426 | 2,426 |
| 99% of owed | cells in the column | 1,243 | 1,430 | 2,355 | 2,355 |
| 99% of owed | totals at everybody | 1,351 | 1,458 | 2,114 | 2,114 |
| 99% of owed | checked | 1,435 | 1,717 | never | never |
| all owed | signed | -64 | 36 | 1,278 | 1,278 |
| all owed | originals at mergers | 321 | 1,160 | 2,659 | 2,659 |
| all owed | cells in the column | 1,852 | 2,186 | 2,709 | 2,709 |
| all owed | totals at everybody | 2,396 | 2,544 | 2,727 | 2,727 |
| all owed | checked | 2,436 | 2,663 | never | never |
| 99% of late | signed | -60 | 9 | 214 | 214 |
| 99% of late | originals at mergers | 1,276 | 1,534 | 2,465 | 2,465 |
| 99% of late | cells in the column | 1,851 | 1,958 | 2,438 | 2,438 |
| 99% of late | totals at everybody | 2,235 | 2,347 | 2,521 | 2,521 |
| 99% of late | checked | 2,266 | 2,446 | never | never |
| all late | signed | -129 | -56 | 1,135 | 1,135 |
| all late | originals at mergers | 1,220 | 1,597 | 2,422 | 2,422 |
| all late | cells in the column | 1,976 | 2,252 | 2,472 | 2,472 |
| all late | totals at everybody | 2,392 | 2,422 | 2,493 | 2,493 |
| all late | checked | 2,419 | never | never | never |

One request to sign took 18 ms as a rule, and 298 at the slowest 1%.
A node's slot cost 765 ms of CPU, 1862 frames, 638 kB and 1872 signatures checked.

**Machines: % of the time from the job's beginning to its 90%**

|  | quorum | 99% of owed | all owed | 99% of late | all late | whole slot |
| --- | --- | --- | --- | --- | --- | --- |
| cores running: checker | 27.2 | 26.6 | 22.1 | 23.3 | 23.3 | 16.3 |
| cores running: network | 14.2 | 16.6 | 16.6 | 17.0 | 17.5 | 14.4 |
| cores running: signer | 1.8 | 2.5 | 2.6 | 1.9 | 2.2 | 3.2 |
| cores running: calendar | 0.1 | 7.0 | 10.2 | 11.2 | 11.3 | 7.1 |
| cores running: shaper | 3.0 | 2.7 | 2.6 | 2.7 | 2.7 | 2.6 |
| cores running: recorder | 1.8 | 1.9 | 1.8 | 1.9 | 1.9 | 1.5 |
| cores running: other | 1.9 | 3.3 | 2.9 | 2.9 | 2.9 | 3.2 |
| cores running: launcher | 0.5 | 0.8 | 1.2 | 1.2 | 1.2 | 1.2 |
| cores running: sampler | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| cores outside the nodes: kernel and tunnels | 9.1 | 9.7 | 9.8 | 10.0 | 10.1 | 8.8 |
| cores waiting for a disk | 0.2 | 0.2 | 0.6 | 0.5 | 0.5 | 0.6 |
| cores stolen by the hypervisor | 11.3 | 9.8 | 9.6 | 9.3 | 9.3 | 10.5 |
| cores idle | 27.7 | 17.9 | 19.0 | 17.0 | 16.1 | 29.5 |
| a node's checker: running; waiting for a core | 10.8; 22.8 | 10.6; 33.0 | 8.8; 29.8 | 9.3; 32.0 | 9.3; 32.2 | 6.5; 21.2 |
| a node's network: running; waiting for a core | 5.7; 17.2 | 6.6; 29.2 | 6.6; 28.4 | 6.8; 30.0 | 7.0; 30.5 | 5.7; 22.5 |
| a node's signer: running; waiting for a core | 0.7; 1.8 | 1.0; 4.6 | 1.0; 5.3 | 0.8; 5.1 | 0.9; 5.5 | 1.3; 4.9 |
| a node's calendar: running; waiting for a core | 0.1; 1.5 | 2.8; 15.6 | 4.1; 20.5 | 4.5; 22.3 | 4.5; 22.5 | 2.8; 14.6 |
| a node's shaper: running; waiting for a core | 1.2; 11.0 | 1.1; 16.8 | 1.1; 16.3 | 1.1; 17.1 | 1.1; 17.5 | 1.0; 12.6 |

**The way of the vote that came last: mean ms**

| stage | part | quorum, to 90% (36 ways) | quorum, last 10% (22 ways) | 99% of owed, to 90% (36 ways) | 99% of owed, last 10% (20 ways) | all owed, to 90% (36 ways) | 99% of late, to 90% (36 ways) | 99% of late, last 10% (5 ways) | all late, to 90% (25 ways) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| signing | not yet asked | 83 | 78 | 0 | 0 | 0 | 2 | 14 | 0 |
| signing | waiting for a core | 4 | 18 | 599 | 518 | 207 | 166 | 4 | 0 |
| signing | computing | 16 | 20 | 56 | 51 | 32 | 36 | 10 | 0 |
| signing | disk, or stopped | 1 | 1 | 159 | 229 | 185 | 113 | 9 | 0 |
| signing | in transit beyond that | 0 | 0 | 37 | 0 | 411 | 0 | 0 | 0 |
| original | held by its sender | 0 | -1 | 12 | 7 | 450 | 831 | 999 | 1,403 |
| original | sent again | 0 | 13 | 0 | 0 | 14 | 130 | 0 | 0 |
| original | distance | 14 | 15 | 25 | 19 | 18 | 22 | 18 | 29 |
| original | in transit beyond that | 14 | 12 | 152 | 170 | 141 | 113 | 78 | 63 |
| original | held before its check | 11 | 13 | 5 | 4 | 13 | 12 | 0 | 0 |
| original | behind other checks | 1 | 1 | 18 | 10 | 37 | 105 | 97 | 587 |
| original | waiting for a core | 1 | 1 | 26 | 24 | 79 | 68 | 64 | 103 |
| original | computing | 1 | 1 | 7 | 7 | 7 | 6 | 5 | 12 |
| cell | held by its sender | 71 | 64 | 8 | 7 | 61 | 77 | 75 | 10 |
| cell | distance | 58 | 46 | 60 | 85 | 51 | 62 | 50 | 45 |
| cell | in transit beyond that | 30 | 36 | 43 | 57 | 58 | 44 | 42 | 38 |
| cell | held before its check | 6 | 4 | 3 | 0 | 57 | 43 | 98 | 0 |
| cell | behind other checks | 7 | 6 | 15 | 20 | 140 | 88 | 38 | 0 |
| cell | waiting for a core | 16 | 19 | 42 | 46 | 46 | 26 | 7 | 2 |
| cell | computing | 6 | 5 | 8 | 9 | 5 | 4 | 2 | 1 |
| total | held by its sender | 218 | 194 | 16 | 8 | 47 | 64 | 10 | 50 |
| total | distance | 16 | 14 | 15 | 16 | 6 | 9 | 4 | 9 |
| total | in transit beyond that | 41 | 77 | 35 | 107 | 17 | 10 | 29 | 12 |
| total | held before its check | 0 | 2 | 4 | 0 | 15 | 6 | 0 | 0 |
| total | behind other checks | 35 | 146 | 29 | 166 | 1 | 4 | 136 | 0 |
| total | waiting for a core | 27 | 229 | 36 | 226 | 9 | 4 | 20 | 0 |
| total | computing | 12 | 26 | 4 | 13 | 1 | 1 | 2 | 1 |
| repair | held by its sender | 25 | 67 | 6 | 66 | 252 | 163 | 498 | 18 |
| repair | sent again | 0 | 0 | 0 | 0 | 0 | 16 | 0 | 0 |
| repair | distance | 2 | 4 | 2 | 3 | 14 | 13 | 26 | 7 |
| repair | in transit beyond that | 4 | 17 | 2 | 11 | 26 | 18 | 75 | 5 |
| repair | held before its check | 1 | 0 | 0 | 0 | 18 | 8 | 6 | 0 |
| repair | behind other checks | 1 | 39 | 1 | 40 | 2 | 0 | 22 | 0 |
| repair | waiting for a core | 1 | 55 | 4 | 28 | 2 | 3 | 32 | 0 |
| repair | computing | 0 | 5 | 1 | 2 | 2 | 1 | 7 | 0 |
| all stages | not yet asked | 83 | 78 | 0 | 0 | 0 | 2 | 14 | 0 |
| all stages | waiting for a core | 49 | 322 | 708 | 842 | 343 | 266 | 128 | 106 |
| all stages | computing | 35 | 57 | 76 | 81 | 46 | 48 | 26 | 15 |
| all stages | disk, or stopped | 1 | 1 | 159 | 229 | 185 | 113 | 9 | 0 |
| all stages | held by its sender | 314 | 323 | 42 | 89 | 810 | 1,136 | 1,583 | 1,481 |
| all stages | sent again | 0 | 13 | 0 | 0 | 14 | 145 | 0 | 0 |
| all stages | distance | 90 | 78 | 102 | 124 | 89 | 106 | 97 | 90 |
| all stages | in transit beyond that | 89 | 143 | 271 | 345 | 652 | 185 | 224 | 118 |
| all stages | held before its check | 18 | 19 | 12 | 4 | 103 | 68 | 105 | 0 |
| all stages | behind other checks | 44 | 193 | 64 | 235 | 179 | 197 | 293 | 587 |
| all stages | all | 722 | 1,227 | 1,434 | 1,949 | 2,420 | 2,266 | 2,478 | 2,396 |

**Why the last 10% were last: % of their ways, by the part that most exceeded the usual**

| part | quorum | 99% of late | 99% of owed |
| --- | --- | --- | --- |
| total: waiting for a core | 23 | 0 | 10 |
| repair: held by its sender | 9 | 40 | 10 |
| signing: waiting for a core, with a slow CPU | 5 | 0 | 20 |
| signing: disk, or stopped | 0 | 0 | 25 |
| total: waiting for a core, with a slow CPU | 9 | 0 | 10 |
| total: behind other checks | 9 | 20 | 0 |
| total: waiting for a core, on a stalled machine | 9 | 0 | 5 |
| total: held by its sender, on a stalled machine | 9 | 0 | 0 |
| total: held by its sender, with a slow CPU | 5 | 0 | 0 |
| original: sent again, with a slow CPU | 5 | 0 | 0 |
| total: in transit beyond that, on a stalled machine | 5 | 0 | 0 |
| repair: behind other checks, with a slow CPU | 5 | 0 | 0 |
| total: behind other checks, with a slow CPU | 5 | 0 | 0 |
| repair: waiting for a core, on a stalled machine | 5 | 0 | 0 |
| repair: waiting for a core | 0 | 0 | 5 |
| total: in transit beyond that, with a slow CPU | 0 | 0 | 5 |
| total: in transit beyond that | 0 | 0 | 5 |
| total: behind other checks, on a stalled machine | 0 | 0 | 5 |
| original: held by its sender, on a stalled machine | 0 | 20 | 0 |
| original: behind other checks, with a slow CPU | 0 | 20 | 0 |

### Slot 9

**Phases: ms from the job's beginning, in the median slot**

| job | phase | half | 90% | last | last in any slot |
| --- | --- | --- | --- | --- | --- |
| quorum | signed | 33 | 158 | 1,303 | 1,303 |
| quorum | originals at mergers | 185 | 741 | 2,282 | 2,282 |
| quorum | cells in the column | 403 | 487 | 2,416 | 2,416 |
| quorum | totals at everybody | 739 | 819 | 2,036 | 2,036 |
| quorum | checked | 774 | 902 | never | never |
| 99% of owed | signed | 23 | 111 | 1,091 | 1,091 |
| 99% of owed | originals at mergers | 436 | 967 | 2,500 | 2,500 |
| 99% of owed | cells in the column | 791 | 900 | 2,427 | 2,427 |
| 99% of owed | totals at everybody | 1,016 | 1,112 | 2,586 | 2,586 |
| 99% of owed | checked | 1,051 | 1,239 | never | never |
| all owed | signed | 23 | 117 | 2,592 | 2,592 |
| all owed | originals at mergers | 511 | 1,183 | 2,656 | 2,656 |
| all owed | cells in the column | 1,940 | 2,373 | 2,723 | 2,723 |
| all owed | totals at everybody | 2,582 | 2,642 | 2,722 | 2,722 |
| all owed | checked | 2,610 | never | never | never |
| 99% of late | signed | -54 | 17 | 603 | 603 |
| 99% of late | originals at mergers | 1,291 | 1,589 | 2,387 | 2,387 |
| 99% of late | cells in the column | 1,908 | 1,994 | 2,501 | 2,501 |
| 99% of late | totals at everybody | 2,103 | 2,220 | 2,493 | 2,493 |
| 99% of late | checked | 2,134 | 2,372 | never | never |
| all late | signed | -119 | -36 | 1,070 | 1,070 |
| all late | originals at mergers | 1,241 | 1,627 | 2,502 | 2,502 |
| all late | cells in the column | 1,918 | 2,346 | 2,502 | 2,502 |
| all late | totals at everybody | 2,404 | 2,427 | 2,500 | 2,500 |
| all late | checked | never | never | never | never |

One request to sign took 29 ms as a rule, and 425 at the slowest 1%.
A node's slot cost 744 ms of CPU, 1931 frames, 558 kB and 1698 signatures checked.

**Machines: % of the time from the job's beginning to its 90%**

|  | quorum | 99% of owed | all owed | 99% of late | all late | whole slot |
| --- | --- | --- | --- | --- | --- | --- |
| cores running: checker | 24.9 | 26.3 | 20.3 | 21.5 | 21.0 | 14.9 |
| cores running: network | 14.6 | 17.3 | 17.2 | 17.6 | 17.9 | 14.3 |
| cores running: signer | 4.3 | 3.1 | 3.4 | 2.1 | 2.3 | 3.3 |
| cores running: calendar | 0.1 | 0.1 | 10.3 | 11.4 | 11.3 | 7.1 |
| cores running: shaper | 3.1 | 3.1 | 2.8 | 2.8 | 2.8 | 2.6 |
| cores running: recorder | 1.7 | 2.1 | 1.9 | 2.0 | 2.0 | 1.5 |
| cores running: other | 2.2 | 2.0 | 2.7 | 2.8 | 2.7 | 3.4 |
| cores running: launcher | 0.6 | 0.5 | 1.1 | 1.2 | 1.2 | 1.2 |
| cores running: sampler | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| cores outside the nodes: kernel and tunnels | 9.0 | 9.4 | 9.5 | 9.7 | 9.8 | 8.2 |
| cores waiting for a disk | 0.2 | 0.2 | 0.5 | 0.4 | 0.5 | 0.6 |
| cores stolen by the hypervisor | 12.7 | 12.2 | 10.9 | 10.6 | 10.8 | 11.0 |
| cores idle | 25.6 | 22.5 | 18.2 | 16.9 | 16.6 | 31.0 |
| a node's checker: running; waiting for a core | 9.9; 20.9 | 10.5; 25.7 | 8.1; 29.8 | 8.6; 32.4 | 8.4; 31.8 | 5.9; 20.8 |
| a node's network: running; waiting for a core | 5.8; 18.0 | 6.9; 22.2 | 6.8; 30.2 | 7.0; 32.0 | 7.2; 32.0 | 5.7; 23.1 |
| a node's signer: running; waiting for a core | 1.7; 3.7 | 1.3; 3.0 | 1.4; 6.2 | 0.8; 5.6 | 0.9; 5.9 | 1.3; 5.2 |
| a node's calendar: running; waiting for a core | 0.0; 1.5 | 0.0; 1.6 | 4.1; 21.5 | 4.6; 23.6 | 4.5; 23.5 | 2.8; 15.0 |
| a node's shaper: running; waiting for a core | 1.2; 11.5 | 1.2; 13.4 | 1.1; 17.5 | 1.1; 18.5 | 1.1; 18.5 | 1.0; 13.0 |

**The way of the vote that came last: mean ms**

| stage | part | quorum, to 90% (36 ways) | quorum, last 10% (22 ways) | 99% of owed, to 90% (36 ways) | 99% of owed, last 10% (20 ways) | all owed, to 90% (30 ways) | 99% of late, to 90% (36 ways) | 99% of late, last 10% (6 ways) | all late, to 90% (11 ways) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| signing | not yet asked | 69 | 58 | 0 | 0 | 0 | 54 | 65 | 0 |
| signing | waiting for a core | 23 | 79 | 229 | 202 | 1,280 | 63 | 94 | 0 |
| signing | computing | 15 | 17 | 36 | 22 | 133 | 20 | 23 | 2 |
| signing | disk, or stopped | 7 | 17 | 92 | 59 | 29 | 27 | 13 | 3 |
| signing | in transit beyond that | 0 | 0 | 0 | 33 | 0 | 0 | 0 | 0 |
| original | held by its sender | 0 | 10 | 13 | 0 | 35 | 1,036 | 796 | 2,031 |
| original | sent again | 0 | 0 | 0 | 10 | 0 | 0 | 0 | 0 |
| original | distance | 20 | 19 | 16 | 22 | 52 | 15 | 22 | 48 |
| original | in transit beyond that | 43 | 80 | 153 | 128 | 460 | 59 | 67 | 96 |
| original | held before its check | 8 | 8 | 13 | 10 | 11 | 8 | 8 | 12 |
| original | behind other checks | 1 | 0 | 4 | 6 | 98 | 33 | 14 | 61 |
| original | waiting for a core | 2 | 8 | 9 | 8 | 59 | 27 | 18 | 20 |
| original | computing | 2 | 2 | 4 | 4 | 4 | 3 | 2 | 5 |
| cell | held by its sender | 68 | 61 | 46 | 51 | 132 | 146 | 192 | 11 |
| cell | sent again | 0 | 15 | 5 | 0 | 0 | 0 | 0 | 0 |
| cell | distance | 51 | 59 | 37 | 69 | 37 | 57 | 64 | 12 |
| cell | in transit beyond that | 28 | 44 | 32 | 46 | 27 | 33 | 26 | 1 |
| cell | held before its check | 16 | 7 | 10 | 4 | 6 | 61 | 75 | 0 |
| cell | behind other checks | 6 | 20 | 25 | 25 | 3 | 73 | 43 | 0 |
| cell | waiting for a core | 21 | 45 | 49 | 54 | 3 | 17 | 9 | 0 |
| cell | computing | 5 | 8 | 11 | 9 | 1 | 3 | 4 | 0 |
| total | held by its sender | 138 | 161 | 98 | 83 | 56 | 70 | 129 | 47 |
| total | distance | 10 | 16 | 14 | 14 | 10 | 9 | 17 | 5 |
| total | in transit beyond that | 26 | 210 | 38 | 249 | 12 | 19 | 78 | 4 |
| total | held before its check | 6 | 1 | 11 | 1 | 2 | 5 | 22 | 0 |
| total | behind other checks | 5 | 109 | 2 | 64 | 1 | 0 | 129 | 0 |
| total | waiting for a core | 8 | 143 | 18 | 127 | 1 | 3 | 61 | 0 |
| total | computing | 3 | 15 | 5 | 11 | 1 | 1 | 9 | 0 |
| repair | held by its sender | 134 | 4 | 56 | 144 | 113 | 216 | 449 | 28 |
| repair | sent again | 5 | 0 | 0 | 31 | 2 | 8 | 0 | 0 |
| repair | distance | 8 | 1 | 3 | 11 | 10 | 19 | 6 | 7 |
| repair | in transit beyond that | 21 | 3 | 6 | 16 | 8 | 26 | 2 | 16 |
| repair | held before its check | 8 | 3 | 3 | 1 | 0 | 8 | 0 | 0 |
| repair | behind other checks | 2 | 0 | 0 | 26 | 0 | 12 | 0 | 0 |
| repair | waiting for a core | 3 | 2 | 2 | 59 | 1 | 6 | 0 | 0 |
| repair | computing | 2 | 1 | 0 | 5 | 1 | 2 | 1 | 0 |
| all stages | not yet asked | 69 | 58 | 0 | 0 | 0 | 54 | 65 | 0 |
| all stages | waiting for a core | 57 | 277 | 307 | 449 | 1,343 | 116 | 181 | 21 |
| all stages | computing | 28 | 43 | 56 | 51 | 140 | 29 | 39 | 8 |
| all stages | disk, or stopped | 7 | 17 | 92 | 59 | 29 | 27 | 13 | 3 |
| all stages | held by its sender | 339 | 236 | 213 | 277 | 336 | 1,468 | 1,566 | 2,117 |
| all stages | sent again | 5 | 15 | 5 | 41 | 2 | 8 | 0 | 0 |
| all stages | distance | 88 | 95 | 70 | 116 | 108 | 100 | 109 | 72 |
| all stages | in transit beyond that | 118 | 337 | 229 | 472 | 507 | 136 | 173 | 117 |
| all stages | held before its check | 38 | 18 | 37 | 16 | 19 | 83 | 105 | 12 |
| all stages | behind other checks | 15 | 129 | 31 | 121 | 102 | 119 | 186 | 61 |
| all stages | all | 764 | 1,226 | 1,039 | 1,603 | 2,586 | 2,140 | 2,438 | 2,410 |

**Why the last 10% were last: % of their ways, by the part that most exceeded the usual**

| part | quorum | 99% of owed | 99% of late |
| --- | --- | --- | --- |
| signing: waiting for a core, on a stalled machine | 23 | 10 | 0 |
| total: in transit beyond that, on a stalled machine | 9 | 15 | 0 |
| total: waiting for a core, on a stalled machine | 9 | 10 | 0 |
| total: in transit beyond that | 9 | 5 | 17 |
| repair: held by its sender | 0 | 15 | 17 |
| total: held by its sender, on a stalled machine | 9 | 5 | 0 |
| total: behind other checks | 5 | 0 | 33 |
| total: waiting for a core, with a slow CPU | 5 | 5 | 0 |
| total: waiting for a core | 5 | 5 | 0 |
| repair: held by its sender, with a wrong clock | 0 | 5 | 17 |
| original: held by its sender | 5 | 0 | 0 |
| total: held by its sender | 5 | 0 | 0 |
| cell: waiting for a core, on a stalled machine | 5 | 0 | 0 |
| total: behind other checks, with a slow CPU | 5 | 0 | 0 |
| cell: sent again | 5 | 0 | 0 |
| signing: waiting for a core, with a slow CPU | 5 | 0 | 0 |
| signing: in transit beyond that | 0 | 5 | 0 |
| cell: waiting for a core, with a slow CPU | 0 | 5 | 0 |
| repair: waiting for a core, on a stalled machine | 0 | 5 | 0 |
| repair: sent again, with a slow CPU | 0 | 5 | 0 |
| total: in transit beyond that, with a slow CPU | 0 | 5 | 0 |
| cell: held by its sender | 0 | 0 | 17 |

### The very last

**The last traced node to count all owed votes, and the longest parts of its way**

| slot | node | ms | parts |
| --- | --- | --- | --- |
| 0 | 243 | 2,547 | signing: waiting for a core 349 (node 788, on a stalled machine); signing: disk, or stopped 750 (node 788, on a stalled machine); total: in transit beyond that 310 (node 2338, on a stalled machine) |
| 1 | 2014 | 2,397 | cell: held by its sender 211 (node 535); repair: held by its sender 1440 (node 230); repair: waiting for a core 418 (node 2014) |
| 2 | 168 | 2,639 | signing: waiting for a core 382 (node 788, on a stalled machine); original: sent again 416 (node 1934); total: behind other checks 456 (node 168) |
| 3 | 2030 | 2,725 | signing: waiting for a core 282 (node 1275, with a slow CPU); signing: disk, or stopped 1534 (node 1275, with a slow CPU); original: in transit beyond that 621 (node 1275, with a slow CPU) |
| 4 | 2133 | 2,628 | original: held by its sender 1315 (node 1195, with a wrong clock); total: held by its sender 134 (node 1204); repair: held by its sender 533 (node 1511) |
| 5 | 1392 | 2,664 | signing: disk, or stopped 1506 (node 1205); original: in transit beyond that 142 (node 1205); total: behind other checks 476 (node 1392, with a slow CPU) |
| 6 | 517 | 2,664 | signing: waiting for a core 662 (node 252, on a stalled machine); cell: in transit beyond that 510 (node 418, with a slow CPU); cell: waiting for a core 403 (node 418, with a slow CPU) |
| 7 | 303 | 2,639 | cell: held by its sender 207 (node 1604); cell: waiting for a core 197 (node 1603, on a stalled machine); repair: sent again 2013 (node 303, on a stalled machine) |
| 8 | 2233 | 2,665 | signing: waiting for a core 1190 (node 788, on a stalled machine); signing: computing 190 (node 788, on a stalled machine); signing: disk, or stopped 539 (node 788, on a stalled machine) |
| 9 | 285 | 2,664 | signing: waiting for a core 524 (node 1349, on a stalled machine); signing: disk, or stopped 442 (node 1349, on a stalled machine); repair: held by its sender 1370 (node 1334) |
| 10 | 1936 | 2,660 | original: sent again 406 (node 823); repair: held by its sender 552 (node 938, with a slow CPU); repair: sent again 506 (node 1936, with a slow CPU) |
| 11 | 1149 | 2,667 | signing: waiting for a core 1086 (node 2219, with a slow CPU); signing: disk, or stopped 1175 (node 2219, with a slow CPU); original: in transit beyond that 228 (node 2219, with a slow CPU) |
