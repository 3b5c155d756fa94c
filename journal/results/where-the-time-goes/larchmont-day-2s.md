## larchmont-day-2s, seed 407291

2,508 nodes and 400,000 validators. Of 125 machines, 125 with 1,000 cores gave their phases and 125 their ways.
Of 243 ways, 241 could be followed to their signers.
**472 messages were counted before the plan asks for their votes,** so seats or clocks may be wrong.

**Each job: ms from its beginning**

| job | slot | begins at | limit | half | 90% | last | 90% over limit | short when due |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| quorum | 0 | 559 | 95 | 909 | never | never |  |  |
| quorum | 1 | 619 | 98 | 867 | never | never |  |  |
| quorum | 2 | 635 | 88 | 986 | never | never |  |  |
| quorum | 3 | 603 | 96 | 1,207 | never | never |  |  |
| quorum | 4 | 664 | 102 | 1,301 | never | never |  |  |
| quorum | 5 | 594 | 103 | 1,028 | never | never |  |  |
| quorum | 6 | 619 | 73 | 899 | never | never |  |  |
| quorum | 7 | 577 | 100 | 758 | never | never |  |  |
| quorum | 8 | 606 | 111 | 781 | never | never |  |  |
| quorum | 9 | 665 | 122 | 1,288 | never | never |  |  |
| quorum | 10 | 621 | 96 | 854 | never | never |  |  |
| quorum | 11 | 591 | 89 | 819 | never | never |  |  |
| 99% of owed | 0 | 661 | 97 | never | never | never |  |  |
| 99% of owed | 1 | 663 | 103 | never | never | never |  |  |
| 99% of owed | 2 | 667 | 123 | never | never | never |  |  |
| 99% of owed | 3 | 662 | 122 | never | never | never |  |  |
| 99% of owed | 4 | 664 | 125 | never | never | never |  |  |
| 99% of owed | 5 | 661 | 100 | never | never | never |  |  |
| 99% of owed | 6 | 666 | 123 | never | never | never |  |  |
| 99% of owed | 7 | 660 | 99 | never | never | never |  |  |
| 99% of owed | 8 | 663 | 99 | never | never | never |  |  |
| 99% of owed | 9 | 666 | 153 | never | never | never |  |  |
| 99% of owed | 10 | 663 | 123 | never | never | never |  |  |
| 99% of owed | 11 | 660 | 96 | never | never | never |  |  |
| all owed | 0 | 666 | 155 | never | never | never |  | 153,684 |
| all owed | 1 | 667 | 139 | never | never | never |  | 154,223 |
| all owed | 2 | 667 | 146 | never | never | never |  | 152,987 |
| all owed | 3 | 667 | 153 | never | never | never |  | 153,157 |
| all owed | 4 | 666 | 153 | never | never | never |  | 149,912 |
| all owed | 5 | 667 | 153 | never | never | never |  | 152,010 |
| all owed | 6 | 666 | 152 | never | never | never |  | 152,497 |
| all owed | 7 | 666 | 152 | never | never | never |  | 155,145 |
| all owed | 8 | 667 | 143 | never | never | never |  | 152,762 |
| all owed | 9 | 667 | 155 | never | never | never |  | 150,718 |
| all owed | 10 | 667 | 152 | never | never | never |  | 155,478 |
| all owed | 11 | 667 | 153 | never | never | never |  | 153,052 |
| 99% of late | 0 | 770 | 123 | never | never | never |  |  |
| 99% of late | 1 | 792 | 123 | never | never | never |  |  |
| 99% of late | 2 | 764 | 126 | never | never | never |  |  |
| 99% of late | 3 | 802 | 121 | never | never | never |  |  |
| 99% of late | 4 | 788 | 114 | never | never | never |  |  |
| 99% of late | 5 | 792 | 100 | never | never | never |  |  |
| 99% of late | 6 | 801 | 123 | never | never | never |  |  |
| 99% of late | 7 | 819 | 108 | never | never | never |  |  |
| 99% of late | 8 | 782 | 114 | never | never | never |  |  |
| 99% of late | 9 | 815 | 88 | never | never | never |  |  |
| 99% of late | 10 | 770 | 123 | never | never | never |  |  |
| 99% of late | 11 | 806 | 95 | never | never | never |  |  |
| all late | 0 | 816 | 145 | never | never | never |  | 77,173 |
| all late | 1 | 816 | 123 | never | never | never |  | 77,050 |
| all late | 2 | 820 | 123 | never | never | never |  | 76,787 |
| all late | 3 | 817 | 155 | never | never | never |  | 77,032 |
| all late | 4 | 817 | 152 | never | never | never |  | 78,177 |
| all late | 5 | 820 | 139 | never | never | never |  | 77,660 |
| all late | 6 | 816 | 120 | never | never | never |  | 77,431 |
| all late | 7 | 819 | 118 | never | never | never |  | 77,934 |
| all late | 8 | 819 | 123 | never | never | never |  | 77,219 |
| all late | 9 | 820 | 117 | never | never | never |  | 76,405 |
| all late | 10 | 818 | 123 | never | never | never |  | 77,306 |
| all late | 11 | 820 | 120 | never | never | never |  | 76,731 |

The hypervisor took 8% of the median machine, and 47% of the worst.
Starved machines, which were idle for under 10% of the time: 98 of 125.

**Who the last 10% were: % of them**

| job | on a starved machine | with a slow CPU | never finished |
| --- | --- | --- | --- |
| quorum | 95 | 19 | 100 |
| 99% of owed | 92 | 4 | 100 |
| all owed | 93 | 4 | 100 |
| 99% of late | 92 | 4 | 100 |
| all late | 93 | 4 | 100 |

### Ordinary slots

**Phases: ms from the job's beginning, in the median slot**

| job | phase | half | 90% | last | last in any slot |
| --- | --- | --- | --- | --- | --- |
| quorum | signed | -58 | 155 | 495 | 710 |
| quorum | originals at mergers | 145 | 770 | 1,380 | 1,450 |
| quorum | cells in the column | 330 | 385 | 1,074 | 1,292 |
| quorum | totals at everybody | 647 | 784 | 1,185 | 1,323 |
| quorum | checked | 883 | never | never | never |
| 99% of owed | checked | never | never | never | never |
| all owed | signed | -143 | 71 | 1,343 | 1,399 |
| all owed | originals at mergers | 890 | 1,260 | 1,400 | 1,403 |
| all owed | cells in the column | 1,243 | 1,325 | 1,403 | 1,404 |
| all owed | totals at everybody | 1,032 | 1,236 | 1,392 | 1,402 |
| all owed | checked | never | never | never | never |
| 99% of late | checked | never | never | never | never |
| all late | signed | -54 | 116 | 1,177 | 1,248 |
| all late | originals at mergers | 893 | 1,138 | 1,248 | 1,254 |
| all late | cells in the column | 1,095 | 1,174 | 1,251 | 1,254 |
| all late | totals at everybody | 878 | 1,082 | 1,242 | 1,248 |
| all late | checked | never | never | never | never |

One request to sign took 56 ms as a rule, and 1294 at the slowest 1%.
A node's slot cost 543 ms of CPU, 1755 frames, 564 kB and 1087 signatures checked.

**Machines: % of the time from the job's beginning to its 90%**

|  | quorum | 99% of owed | all owed | 99% of late | all late | whole slot |
| --- | --- | --- | --- | --- | --- | --- |
| cores running: checker | 22.3 | 22.5 | 22.6 | 22.6 | 22.4 | 18.5 |
| cores running: network | 20.9 | 21.2 | 21.3 | 21.9 | 22.1 | 20.0 |
| cores running: signer | 4.5 | 4.4 | 4.4 | 4.0 | 4.1 | 6.0 |
| cores running: calendar | 12.5 | 12.6 | 12.7 | 13.4 | 13.6 | 14.8 |
| cores running: shaper | 3.3 | 3.3 | 3.3 | 3.3 | 3.3 | 3.0 |
| cores running: recorder | 2.4 | 2.4 | 2.4 | 2.5 | 2.5 | 2.3 |
| cores running: other | 3.0 | 3.0 | 3.0 | 3.1 | 3.1 | 3.3 |
| cores running: launcher | 1.4 | 1.4 | 1.4 | 1.4 | 1.5 | 1.7 |
| cores running: sampler | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| cores outside the nodes: kernel and tunnels | 12.6 | 12.6 | 12.7 | 12.8 | 12.8 | 12.3 |
| cores waiting for a disk | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 | 0.5 |
| cores stolen by the hypervisor | 10.3 | 10.2 | 10.2 | 10.1 | 10.1 | 9.9 |
| cores idle | 5.5 | 4.9 | 4.6 | 3.6 | 3.3 | 6.4 |
| a node's checker: running; waiting for a core | 8.9; 56.5 | 9.0; 58.0 | 9.0; 58.5 | 9.0; 61.6 | 8.9; 62.4 | 7.4; 47.5 |
| a node's network: running; waiting for a core | 8.3; 62.2 | 8.5; 63.7 | 8.5; 64.2 | 8.8; 67.4 | 8.8; 68.3 | 8.0; 59.9 |
| a node's signer: running; waiting for a core | 1.8; 14.9 | 1.7; 15.1 | 1.7; 15.2 | 1.6; 15.7 | 1.6; 15.9 | 2.4; 16.4 |
| a node's calendar: running; waiting for a core | 5.0; 43.3 | 5.0; 44.3 | 5.1; 44.6 | 5.3; 47.4 | 5.4; 48.3 | 5.9; 45.7 |
| a node's shaper: running; waiting for a core | 1.3; 33.0 | 1.3; 33.7 | 1.3; 33.9 | 1.3; 35.4 | 1.3; 35.8 | 1.2; 30.5 |

**The way of the vote that came last: mean ms**

| stage | part | quorum, to 90% (198 ways) |
| --- | --- | --- |
| signing | waiting for a core | 65 |
| signing | computing | 16 |
| signing | disk, or stopped | 14 |
| signing | not yet asked | 125 |
| signing | in transit beyond that | 3 |
| original | held by its sender | 10 |
| original | distance | 21 |
| original | in transit beyond that | 46 |
| original | held before its check | 4 |
| original | behind other checks | 5 |
| original | waiting for a core | 20 |
| original | computing | 4 |
| cell | held by its sender | 18 |
| cell | sent again | 2 |
| cell | distance | 53 |
| cell | in transit beyond that | 30 |
| cell | held before its check | 2 |
| cell | behind other checks | 15 |
| cell | waiting for a core | 40 |
| cell | computing | 7 |
| total | held by its sender | 42 |
| total | distance | 10 |
| total | in transit beyond that | 34 |
| total | behind other checks | 50 |
| total | waiting for a core | 66 |
| total | computing | 6 |
| repair | held by its sender | 73 |
| repair | sent again | 4 |
| repair | distance | 8 |
| repair | in transit beyond that | 25 |
| repair | behind other checks | 18 |
| repair | waiting for a core | 46 |
| repair | computing | 4 |
| all stages | waiting for a core | 238 |
| all stages | computing | 36 |
| all stages | disk, or stopped | 14 |
| all stages | held by its sender | 143 |
| all stages | sent again | 8 |
| all stages | distance | 92 |
| all stages | in transit beyond that | 137 |
| all stages | held before its check | 7 |
| all stages | behind other checks | 88 |
| all stages | not yet asked | 125 |
| all stages | all | 887 |

### Slot 4

**Phases: ms from the job's beginning, in the median slot**

| job | phase | half | 90% | last | last in any slot |
| --- | --- | --- | --- | --- | --- |
| quorum | signed | 6 | 95 | 274 | 274 |
| quorum | originals at mergers | 179 | 839 | 1,300 | 1,300 |
| quorum | cells in the column | 320 | 376 | 906 | 906 |
| quorum | totals at everybody | 794 | 945 | 1,206 | 1,206 |
| quorum | checked | 1,301 | never | never | never |
| 99% of owed | checked | never | never | never | never |
| all owed | signed | 0 | 155 | 1,333 | 1,333 |
| all owed | originals at mergers | 985 | 1,281 | 1,401 | 1,401 |
| all owed | cells in the column | 1,239 | 1,325 | 1,403 | 1,403 |
| all owed | totals at everybody | 1,009 | 1,220 | 1,387 | 1,387 |
| all owed | checked | never | never | never | never |
| 99% of late | checked | never | never | never | never |
| all late | signed | -57 | 86 | 1,214 | 1,214 |
| all late | originals at mergers | 964 | 1,156 | 1,253 | 1,253 |
| all late | cells in the column | 1,092 | 1,176 | 1,253 | 1,253 |
| all late | totals at everybody | 849 | 1,063 | 1,237 | 1,237 |
| all late | checked | never | never | never | never |

One request to sign took 36 ms as a rule, and 1252 at the slowest 1%.
A node's slot cost 543 ms of CPU, 1666 frames, 619 kB and 1091 signatures checked.

**Machines: % of the time from the job's beginning to its 90%**

|  | quorum | 99% of owed | all owed | 99% of late | all late | whole slot |
| --- | --- | --- | --- | --- | --- | --- |
| cores running: checker | 23.5 | 23.5 | 23.5 | 23.9 | 23.8 | 18.6 |
| cores running: network | 21.3 | 21.3 | 21.3 | 22.0 | 22.1 | 19.7 |
| cores running: signer | 5.0 | 5.0 | 4.9 | 4.3 | 4.3 | 6.2 |
| cores running: calendar | 12.5 | 12.5 | 12.5 | 13.3 | 13.6 | 15.0 |
| cores running: shaper | 3.2 | 3.2 | 3.2 | 3.2 | 3.2 | 2.9 |
| cores running: recorder | 2.7 | 2.7 | 2.7 | 2.8 | 2.8 | 2.4 |
| cores running: other | 2.9 | 2.9 | 2.9 | 2.9 | 2.9 | 3.2 |
| cores running: launcher | 1.4 | 1.4 | 1.4 | 1.4 | 1.4 | 1.7 |
| cores running: sampler | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| cores outside the nodes: kernel and tunnels | 11.9 | 12.0 | 12.0 | 12.1 | 12.1 | 11.5 |
| cores waiting for a disk | 0.2 | 0.2 | 0.2 | 0.2 | 0.1 | 0.5 |
| cores stolen by the hypervisor | 10.1 | 10.1 | 10.1 | 9.9 | 9.8 | 10.0 |
| cores idle | 4.2 | 4.2 | 4.2 | 3.0 | 2.6 | 7.0 |
| a node's checker: running; waiting for a core | 9.4; 60.3 | 9.4; 60.4 | 9.4; 60.5 | 9.5; 63.9 | 9.5; 65.1 | 7.4; 47.7 |
| a node's network: running; waiting for a core | 8.5; 64.5 | 8.5; 64.5 | 8.5; 64.6 | 8.8; 67.9 | 8.8; 69.0 | 7.8; 58.9 |
| a node's signer: running; waiting for a core | 2.0; 16.0 | 2.0; 16.0 | 2.0; 16.0 | 1.7; 16.0 | 1.7; 16.2 | 2.5; 16.1 |
| a node's calendar: running; waiting for a core | 5.0; 43.4 | 5.0; 43.5 | 5.0; 43.6 | 5.3; 46.4 | 5.4; 47.5 | 6.0; 44.3 |
| a node's shaper: running; waiting for a core | 1.3; 34.5 | 1.3; 34.5 | 1.3; 34.5 | 1.3; 35.9 | 1.3; 36.5 | 1.2; 30.4 |

**The way of the vote that came last: mean ms**

| stage | part | quorum, to 90% (21 ways) |
| --- | --- | --- |
| signing | not yet asked | 68 |
| signing | waiting for a core | 63 |
| signing | computing | 17 |
| signing | disk, or stopped | 19 |
| original | held by its sender | 19 |
| original | distance | 17 |
| original | in transit beyond that | 38 |
| original | held before its check | 3 |
| original | waiting for a core | 19 |
| original | computing | 4 |
| cell | held by its sender | 38 |
| cell | sent again | 3 |
| cell | distance | 46 |
| cell | in transit beyond that | 33 |
| cell | behind other checks | 26 |
| cell | waiting for a core | 75 |
| cell | computing | 10 |
| total | held by its sender | 15 |
| total | distance | 5 |
| total | in transit beyond that | 27 |
| total | behind other checks | 48 |
| total | waiting for a core | 37 |
| total | computing | 3 |
| repair | held by its sender | 166 |
| repair | sent again | 13 |
| repair | distance | 16 |
| repair | in transit beyond that | 69 |
| repair | behind other checks | 47 |
| repair | waiting for a core | 83 |
| repair | computing | 7 |
| all stages | not yet asked | 68 |
| all stages | waiting for a core | 277 |
| all stages | computing | 41 |
| all stages | disk, or stopped | 19 |
| all stages | held by its sender | 237 |
| all stages | sent again | 16 |
| all stages | distance | 85 |
| all stages | in transit beyond that | 166 |
| all stages | held before its check | 4 |
| all stages | behind other checks | 122 |
| all stages | all | 1,034 |

### Slot 9

**Phases: ms from the job's beginning, in the median slot**

| job | phase | half | 90% | last | last in any slot |
| --- | --- | --- | --- | --- | --- |
| quorum | signed | 42 | 106 | 524 | 524 |
| quorum | originals at mergers | 251 | 806 | 1,151 | 1,151 |
| quorum | cells in the column | 350 | 425 | 852 | 852 |
| quorum | totals at everybody | 813 | 980 | 1,252 | 1,252 |
| quorum | checked | 1,288 | never | never | never |
| 99% of owed | checked | never | never | never | never |
| all owed | signed | 42 | 187 | 1,328 | 1,328 |
| all owed | originals at mergers | 998 | 1,276 | 1,401 | 1,401 |
| all owed | cells in the column | 1,243 | 1,325 | 1,403 | 1,403 |
| all owed | totals at everybody | 1,019 | 1,236 | 1,397 | 1,397 |
| all owed | checked | never | never | never | never |
| 99% of late | checked | never | never | never | never |
| all late | signed | -57 | 100 | 1,164 | 1,164 |
| all late | originals at mergers | 940 | 1,141 | 1,249 | 1,249 |
| all late | cells in the column | 1,093 | 1,172 | 1,249 | 1,249 |
| all late | totals at everybody | 862 | 1,079 | 1,244 | 1,244 |
| all late | checked | never | never | never | never |

One request to sign took 44 ms as a rule, and 1200 at the slowest 1%.
A node's slot cost 532 ms of CPU, 1668 frames, 563 kB and 1099 signatures checked.

**Machines: % of the time from the job's beginning to its 90%**

|  | quorum | 99% of owed | all owed | 99% of late | all late | whole slot |
| --- | --- | --- | --- | --- | --- | --- |
| cores running: checker | 22.6 | 22.7 | 22.7 | 23.3 | 23.3 | 17.7 |
| cores running: network | 21.3 | 21.3 | 21.3 | 22.2 | 22.3 | 19.7 |
| cores running: signer | 5.7 | 5.7 | 5.7 | 4.2 | 4.2 | 6.1 |
| cores running: calendar | 12.2 | 12.2 | 12.2 | 13.3 | 13.3 | 14.7 |
| cores running: shaper | 3.2 | 3.2 | 3.2 | 3.2 | 3.2 | 2.9 |
| cores running: recorder | 2.5 | 2.5 | 2.5 | 2.6 | 2.6 | 2.3 |
| cores running: other | 3.0 | 3.0 | 3.0 | 3.0 | 3.0 | 3.3 |
| cores running: launcher | 1.3 | 1.3 | 1.3 | 1.4 | 1.4 | 1.7 |
| cores running: sampler | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| cores outside the nodes: kernel and tunnels | 12.6 | 12.6 | 12.6 | 12.8 | 12.8 | 11.8 |
| cores waiting for a disk | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.5 |
| cores stolen by the hypervisor | 9.5 | 9.5 | 9.5 | 9.3 | 9.3 | 9.6 |
| cores idle | 4.6 | 4.6 | 4.6 | 3.2 | 3.2 | 8.6 |
| a node's checker: running; waiting for a core | 9.0; 59.1 | 9.0; 59.2 | 9.0; 59.2 | 9.3; 64.1 | 9.3; 64.1 | 7.1; 46.6 |
| a node's network: running; waiting for a core | 8.5; 64.5 | 8.5; 64.5 | 8.5; 64.6 | 8.9; 68.9 | 8.9; 68.9 | 7.8; 58.5 |
| a node's signer: running; waiting for a core | 2.3; 16.1 | 2.3; 16.1 | 2.3; 16.1 | 1.7; 15.6 | 1.7; 15.5 | 2.4; 15.8 |
| a node's calendar: running; waiting for a core | 4.9; 43.8 | 4.9; 43.9 | 4.9; 43.9 | 5.3; 47.9 | 5.3; 47.9 | 5.9; 44.4 |
| a node's shaper: running; waiting for a core | 1.3; 33.5 | 1.3; 33.6 | 1.3; 33.6 | 1.3; 35.4 | 1.3; 35.4 | 1.2; 29.2 |

**The way of the vote that came last: mean ms**

| stage | part | quorum, to 90% (22 ways) |
| --- | --- | --- |
| signing | not yet asked | 74 |
| signing | waiting for a core | 43 |
| signing | computing | 19 |
| signing | disk, or stopped | 16 |
| original | held by its sender | 136 |
| original | distance | 19 |
| original | in transit beyond that | 56 |
| original | held before its check | 8 |
| original | behind other checks | 11 |
| original | waiting for a core | 27 |
| original | computing | 5 |
| cell | held by its sender | 30 |
| cell | sent again | 13 |
| cell | distance | 43 |
| cell | in transit beyond that | 30 |
| cell | held before its check | 5 |
| cell | behind other checks | 41 |
| cell | waiting for a core | 58 |
| cell | computing | 11 |
| total | held by its sender | 27 |
| total | distance | 8 |
| total | in transit beyond that | 61 |
| total | behind other checks | 54 |
| total | waiting for a core | 98 |
| total | computing | 5 |
| repair | held by its sender | 44 |
| repair | distance | 7 |
| repair | in transit beyond that | 40 |
| repair | held before its check | 2 |
| repair | behind other checks | 13 |
| repair | waiting for a core | 41 |
| repair | computing | 3 |
| all stages | not yet asked | 74 |
| all stages | waiting for a core | 267 |
| all stages | computing | 42 |
| all stages | disk, or stopped | 16 |
| all stages | held by its sender | 237 |
| all stages | sent again | 13 |
| all stages | distance | 76 |
| all stages | in transit beyond that | 187 |
| all stages | held before its check | 16 |
| all stages | behind other checks | 119 |
| all stages | all | 1,049 |
