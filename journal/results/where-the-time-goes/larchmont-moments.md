## larchmont-moments, seed 905061

2,508 nodes and 400,000 validators. Of 125 machines, 125 with 1,000 cores gave their phases and 125 their ways.
Of 456 ways, 455 could be followed to their signers.
**902 messages were counted before the plan asks for their votes,** so seats or clocks may be wrong.

**Each job: ms from its beginning**

| job | slot | begins at | limit | half | 90% | last | 90% over limit | short when due |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| quorum | 0 | 435 | 112 | 1,153 | 1,287 | never | 11.5 |  |
| quorum | 1 | 1,316 | 108 | 644 | 784 | never | 7.2 |  |
| quorum | 2 | 1,636 | 108 | 964 | 1,199 | never | 11.1 |  |
| quorum | 3 | 2,432 | 114 | 1,064 | never | never |  |  |
| 99% of owed | 0 | 502 | 103 | 1,444 | 1,652 | never | 16.1 |  |
| 99% of owed | 1 | 1,329 | 143 | 1,237 | 1,345 | never | 9.4 |  |
| all owed | 0 | 519 | 145 | 3,450 | never | never |  | 158,912 |
| all owed | 1 | 1,330 | 155 | never | never | never |  | 158,912 |
| 99% of late | 1 | 1,400 | 155 | 964 | 1,186 | never | 7.6 |  |
| 99% of late | 2 | 1,708 | 97 | 1,914 | 2,206 | never | 22.7 |  |
| 99% of late | 3 | 2,506 | 115 | never | never | never |  |  |
| all late | 1 | 1,400 | 155 | 1,338 | 1,755 | never | 11.3 | 1,686 |
| all late | 2 | 1,720 | 153 | never | never | never |  | 48,153 |
| all late | 3 | 2,520 | 147 | never | never | never |  | 69,519 |

The hypervisor took 7% of the median machine, and 51% of the worst.
Starved machines, which were idle for under 10% of the time: 7 of 125.

**Who the last 10% were: % of them**

| job | on a starved machine | with a slow CPU | never finished |
| --- | --- | --- | --- |
| quorum | 36 | 15 | 32 |
| 99% of owed | 31 | 15 | 11 |
| all owed | 8 | 4 | 100 |
| 99% of late | 24 | 11 | 64 |
| all late | 9 | 9 | 73 |

### Ordinary slots

**Phases: ms from the job's beginning, in the median slot**

| job | phase | half | 90% | last | last in any slot |
| --- | --- | --- | --- | --- | --- |
| quorum | signed | 59 | 181 | 1,610 | 1,610 |
| quorum | originals at mergers | 291 | 561 | 2,196 | 2,196 |
| quorum | cells in the column | 666 | 886 | 2,866 | 2,866 |
| quorum | totals at everybody | 1,131 | 1,211 | 2,162 | 2,162 |
| quorum | checked | 1,153 | 1,287 | never | never |
| 99% of owed | signed | -8 | 123 | 1,543 | 1,543 |
| 99% of owed | originals at mergers | 739 | 2,052 | 3,489 | 3,489 |
| 99% of owed | cells in the column | 1,084 | 1,346 | 2,985 | 2,985 |
| 99% of owed | totals at everybody | 1,423 | 1,593 | 2,518 | 2,518 |
| 99% of owed | checked | 1,444 | 1,652 | never | never |
| all owed | signed | -24 | 113 | 2,737 | 2,737 |
| all owed | originals at mergers | 915 | 2,370 | 3,472 | 3,472 |
| all owed | cells in the column | 2,989 | 3,273 | 3,480 | 3,480 |
| all owed | totals at everybody | 3,433 | 3,469 | 3,547 | 3,547 |
| all owed | checked | 3,450 | never | never | never |

One request to sign took 65 ms as a rule, and 865 at the slowest 1%.
A node's slot cost 766 ms of CPU, 3522 frames, 608 kB and 1317 signatures checked.

**Machines: % of the time from the job's beginning to its 90%**

|  | quorum | 99% of owed | all owed | whole slot |
| --- | --- | --- | --- | --- |
| cores running: checker | 16.3 | 16.6 | 14.1 | 13.7 |
| cores running: network | 16.2 | 16.2 | 15.7 | 16.1 |
| cores running: signer | 2.9 | 1.0 | 1.7 | 2.5 |
| cores running: calendar | 0.1 | 0.2 | 7.9 | 7.1 |
| cores running: shaper | 4.7 | 4.2 | 3.3 | 3.7 |
| cores running: recorder | 1.7 | 1.7 | 1.5 | 1.4 |
| cores running: other | 4.2 | 3.7 | 3.3 | 3.5 |
| cores running: launcher | 1.2 | 1.1 | 1.3 | 1.2 |
| cores running: sampler | 1.1 | 1.1 | 1.1 | 1.1 |
| cores outside the nodes: kernel and tunnels | 13.5 | 12.1 | 10.8 | 11.5 |
| cores waiting for a disk | 0.7 | 0.5 | 0.6 | 0.6 |
| cores stolen by the hypervisor | 12.0 | 12.4 | 11.6 | 11.3 |
| cores idle | 25.4 | 29.2 | 27.1 | 26.2 |
| a node's checker: running; waiting for a core | 6.5; 15.7 | 6.6; 14.3 | 5.6; 16.2 | 5.5; 15.7 |
| a node's network: running; waiting for a core | 6.5; 20.0 | 6.5; 17.0 | 6.2; 20.3 | 6.4; 20.8 |
| a node's signer: running; waiting for a core | 1.1; 4.8 | 0.4; 2.2 | 0.7; 3.5 | 1.0; 4.4 |
| a node's calendar: running; waiting for a core | 0.1; 1.5 | 0.1; 1.4 | 3.2; 12.8 | 2.8; 11.6 |
| a node's shaper: running; waiting for a core | 1.9; 15.4 | 1.7; 12.3 | 1.3; 12.6 | 1.5; 13.4 |

**The way of the vote that came last: mean ms**

| stage | part | 99% of owed, to 90% (35 ways) | 99% of owed, last 10% (21 ways) | all owed, to 90% (28 ways) |
| --- | --- | --- | --- | --- |
| signing | waiting for a core | 87 | 91 | 799 |
| signing | computing | 20 | 17 | 49 |
| signing | disk, or stopped | 174 | 95 | 1,394 |
| signing | not yet asked | 4 | 10 | 0 |
| original | held by its sender | 19 | 21 | 31 |
| original | sent again | 91 | 8 | 753 |
| original | distance | 23 | 24 | 24 |
| original | in transit beyond that | 118 | 87 | 174 |
| original | held before its check | 55 | 72 | 15 |
| original | behind other checks | 2 | 6 | 0 |
| original | waiting for a core | 42 | 33 | 3 |
| original | computing | 7 | 6 | 2 |
| cell | held by its sender | 248 | 173 | 2 |
| cell | sent again | 10 | 62 | 0 |
| cell | distance | 65 | 62 | 24 |
| cell | in transit beyond that | 63 | 134 | 30 |
| cell | held before its check | 16 | 9 | 15 |
| cell | behind other checks | 7 | 62 | 0 |
| cell | waiting for a core | 21 | 57 | 1 |
| cell | computing | 4 | 7 | 1 |
| total | held by its sender | 229 | 143 | 70 |
| total | sent again | 14 | 85 | 0 |
| total | distance | 14 | 12 | 10 |
| total | in transit beyond that | 25 | 22 | 10 |
| total | held before its check | 13 | 2 | 0 |
| total | behind other checks | 0 | 29 | 0 |
| total | waiting for a core | 4 | 27 | 0 |
| total | computing | 2 | 4 | 1 |
| repair | held by its sender | 50 | 312 | 20 |
| repair | sent again | 15 | 24 | 0 |
| repair | distance | 2 | 14 | 3 |
| repair | in transit beyond that | 1 | 22 | 4 |
| repair | held before its check | 1 | 6 | 0 |
| repair | behind other checks | 0 | 12 | 0 |
| repair | waiting for a core | 0 | 17 | 1 |
| repair | computing | 0 | 2 | 0 |
| all stages | waiting for a core | 154 | 226 | 803 |
| all stages | computing | 33 | 36 | 53 |
| all stages | disk, or stopped | 174 | 95 | 1,394 |
| all stages | held by its sender | 546 | 648 | 122 |
| all stages | sent again | 130 | 179 | 753 |
| all stages | distance | 103 | 111 | 61 |
| all stages | in transit beyond that | 206 | 266 | 218 |
| all stages | held before its check | 86 | 89 | 30 |
| all stages | behind other checks | 9 | 110 | 0 |
| all stages | not yet asked | 4 | 10 | 0 |
| all stages | all | 1,446 | 1,769 | 3,434 |

**Why the last 10% were last: % of their ways, by the part that most exceeded the usual**

| part | 99% of owed |
| --- | --- |
| repair: held by its sender | 24 |
| cell: in transit beyond that | 14 |
| total: sent again | 10 |
| original: held by its sender, with a wrong clock | 5 |
| repair: held by its sender, with a wrong clock | 5 |
| cell: sent again | 5 |
| cell: in transit beyond that, with a slow CPU | 5 |
| signing: disk, or stopped, on a stalled machine | 5 |
| repair: sent again | 5 |
| cell: held by its sender | 5 |
| repair: held by its sender, on a stalled machine | 5 |
| cell: behind other checks, on a stalled machine | 5 |
| repair: waiting for a core, with a slow CPU | 5 |
| total: sent again, on a stalled machine | 5 |

### Slot 1

**Phases: ms from the job's beginning, in the median slot**

| job | phase | half | 90% | last | last in any slot |
| --- | --- | --- | --- | --- | --- |
| quorum | signed | 26 | 133 | 899 | 899 |
| quorum | originals at mergers | 138 | 231 | 2,226 | 2,226 |
| quorum | cells in the column | 324 | 390 | 2,306 | 2,306 |
| quorum | totals at everybody | 613 | 666 | 2,177 | 2,177 |
| quorum | checked | 644 | 784 | never | never |
| 99% of owed | signed | 12 | 119 | 884 | 884 |
| 99% of owed | originals at mergers | 675 | 1,485 | 2,658 | 2,658 |
| 99% of owed | cells in the column | 1,110 | 1,193 | 2,602 | 2,602 |
| 99% of owed | totals at everybody | 1,204 | 1,248 | 2,383 | 2,383 |
| 99% of owed | checked | 1,237 | 1,345 | never | never |
| all owed | signed | 12 | 126 | 2,601 | 2,601 |
| all owed | originals at mergers | 822 | 1,870 | 2,665 | 2,665 |
| all owed | cells in the column | 2,584 | 2,639 | 2,716 | 2,716 |
| all owed | totals at everybody | 2,655 | 2,667 | 2,739 | 2,739 |
| all owed | checked | never | never | never | never |
| 99% of late | signed | 11 | 108 | 815 | 815 |
| 99% of late | originals at mergers | 110 | 382 | 1,896 | 1,896 |
| 99% of late | cells in the column | 586 | 787 | 2,532 | 2,532 |
| 99% of late | totals at everybody | 925 | 1,095 | 2,323 | 2,323 |
| 99% of late | checked | 964 | 1,186 | never | never |
| all late | signed | 11 | 112 | 815 | 815 |
| all late | originals at mergers | 111 | 471 | 2,577 | 2,577 |
| all late | cells in the column | 1,046 | 1,195 | 2,583 | 2,583 |
| all late | totals at everybody | 1,286 | 1,646 | 2,539 | 2,539 |
| all late | checked | 1,338 | 1,755 | never | never |

One request to sign took 30 ms as a rule, and 658 at the slowest 1%.
A node's slot cost 744 ms of CPU, 2006 frames, 524 kB and 1478 signatures checked.

**Machines: % of the time from the job's beginning to its 90%**

|  | quorum | 99% of owed | all owed | 99% of late | all late | whole slot |
| --- | --- | --- | --- | --- | --- | --- |
| cores running: checker | 29.9 | 28.4 | 19.5 | 29.0 | 23.8 | 14.4 |
| cores running: network | 16.5 | 20.8 | 17.5 | 20.6 | 19.2 | 15.0 |
| cores running: signer | 3.2 | 1.8 | 2.5 | 0.8 | 2.1 | 3.1 |
| cores running: calendar | 0.3 | 0.3 | 10.4 | 0.2 | 11.1 | 7.1 |
| cores running: shaper | 3.1 | 3.4 | 2.9 | 3.3 | 3.0 | 2.8 |
| cores running: recorder | 1.7 | 2.0 | 1.5 | 2.0 | 1.8 | 1.3 |
| cores running: other | 2.6 | 2.1 | 2.9 | 2.0 | 3.1 | 3.5 |
| cores running: launcher | 0.6 | 0.5 | 1.1 | 0.5 | 0.7 | 1.1 |
| cores running: sampler | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| cores outside the nodes: kernel and tunnels | 9.8 | 10.8 | 10.2 | 10.8 | 10.5 | 9.1 |
| cores waiting for a disk | 0.2 | 0.2 | 0.5 | 0.1 | 0.1 | 0.6 |
| cores stolen by the hypervisor | 12.1 | 11.3 | 10.5 | 11.2 | 10.0 | 11.2 |
| cores idle | 19.1 | 17.3 | 19.2 | 18.4 | 13.5 | 29.7 |
| a node's checker: running; waiting for a core | 11.9; 26.0 | 11.3; 29.8 | 7.8; 23.5 | 11.6; 28.4 | 9.5; 30.3 | 5.8; 16.7 |
| a node's network: running; waiting for a core | 6.6; 23.6 | 8.3; 28.5 | 7.0; 26.7 | 8.2; 26.3 | 7.7; 32.8 | 6.0; 21.3 |
| a node's signer: running; waiting for a core | 1.3; 4.6 | 0.7; 3.0 | 1.0; 4.7 | 0.3; 2.3 | 0.8; 4.8 | 1.2; 4.4 |
| a node's calendar: running; waiting for a core | 0.1; 2.4 | 0.1; 2.2 | 4.2; 16.6 | 0.1; 2.2 | 4.4; 18.8 | 2.8; 11.8 |
| a node's shaper: running; waiting for a core | 1.2; 13.6 | 1.3; 15.6 | 1.2; 15.1 | 1.3; 14.9 | 1.2; 18.2 | 1.1; 11.7 |

**The way of the vote that came last: mean ms**

| stage | part | quorum, to 90% (36 ways) | quorum, last 10% (21 ways) | 99% of owed, to 90% (36 ways) | 99% of owed, last 10% (20 ways) | all owed, to 90% (1 ways) | 99% of late, to 90% (36 ways) | 99% of late, last 10% (20 ways) | all late, to 90% (36 ways) | all late, last 10% (19 ways) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| signing | not yet asked | 84 | 83 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| signing | waiting for a core | 7 | 9 | 416 | 298 | 951 | 90 | 137 | 456 | 423 |
| signing | computing | 14 | 15 | 70 | 43 | 49 | 31 | 27 | 29 | 28 |
| signing | disk, or stopped | 3 | 19 | 190 | 176 | 950 | 112 | 102 | 301 | 287 |
| original | held by its sender | 0 | 0 | 0 | 0 | 0 | 55 | 0 | 0 | 12 |
| original | sent again | 0 | 0 | 7 | 24 | 0 | 0 | 0 | 0 | 0 |
| original | distance | 21 | 24 | 20 | 23 | 22 | 30 | 15 | 15 | 12 |
| original | in transit beyond that | 22 | 24 | 171 | 135 | 553 | 82 | 80 | 148 | 116 |
| original | held before its check | 7 | 7 | 8 | 11 | 0 | 7 | 8 | 12 | 26 |
| original | behind other checks | 0 | 1 | 2 | 2 | 0 | 5 | 7 | 2 | 0 |
| original | waiting for a core | 5 | 4 | 17 | 6 | 0 | 11 | 15 | 16 | 11 |
| original | computing | 2 | 2 | 5 | 4 | 1 | 5 | 4 | 3 | 2 |
| cell | held by its sender | 38 | 19 | 32 | 45 | 15 | 56 | 71 | 8 | 27 |
| cell | sent again | 8 | 7 | 0 | 55 | 0 | 4 | 0 | 2 | 15 |
| cell | distance | 74 | 73 | 68 | 80 | 22 | 46 | 92 | 45 | 82 |
| cell | in transit beyond that | 26 | 18 | 29 | 29 | 56 | 20 | 33 | 83 | 49 |
| cell | held before its check | 13 | 19 | 4 | 9 | 0 | 5 | 10 | 1 | 2 |
| cell | behind other checks | 11 | 11 | 8 | 33 | 0 | 11 | 23 | 9 | 26 |
| cell | waiting for a core | 6 | 7 | 14 | 46 | 5 | 30 | 42 | 33 | 87 |
| cell | computing | 3 | 3 | 3 | 6 | 1 | 5 | 8 | 4 | 6 |
| total | held by its sender | 219 | 236 | 33 | 115 | 0 | 100 | 116 | 24 | 44 |
| total | distance | 19 | 18 | 11 | 15 | 0 | 10 | 18 | 16 | 7 |
| total | in transit beyond that | 34 | 118 | 30 | 121 | 0 | 25 | 64 | 45 | 108 |
| total | held before its check | 5 | 0 | 3 | 9 | 0 | 9 | 2 | 4 | 2 |
| total | behind other checks | 7 | 71 | 4 | 107 | 0 | 3 | 212 | 9 | 22 |
| total | waiting for a core | 14 | 200 | 15 | 77 | 0 | 11 | 115 | 21 | 25 |
| total | computing | 5 | 23 | 2 | 6 | 0 | 3 | 7 | 2 | 2 |
| repair | held by its sender | 0 | 0 | 46 | 71 | 0 | 160 | 165 | 44 | 565 |
| repair | sent again | 0 | 0 | 2 | 0 | 0 | 2 | 9 | 1 | 0 |
| repair | distance | 0 | 0 | 8 | 6 | 22 | 9 | 8 | 5 | 15 |
| repair | in transit beyond that | 0 | 0 | 11 | 19 | 13 | 15 | 14 | 6 | 21 |
| repair | held before its check | 0 | 0 | 0 | 0 | 0 | 4 | 0 | 0 | 8 |
| repair | behind other checks | 0 | 0 | 1 | 20 | 0 | 1 | 16 | 0 | 0 |
| repair | waiting for a core | 0 | 0 | 8 | 20 | 4 | 6 | 14 | 4 | 11 |
| repair | computing | 0 | 0 | 1 | 1 | 2 | 2 | 2 | 0 | 2 |
| all stages | not yet asked | 84 | 83 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| all stages | waiting for a core | 32 | 220 | 469 | 446 | 960 | 148 | 322 | 530 | 557 |
| all stages | computing | 24 | 43 | 81 | 60 | 53 | 45 | 48 | 37 | 40 |
| all stages | disk, or stopped | 3 | 19 | 190 | 176 | 950 | 112 | 102 | 301 | 287 |
| all stages | held by its sender | 257 | 255 | 110 | 231 | 15 | 371 | 352 | 75 | 647 |
| all stages | sent again | 8 | 7 | 8 | 79 | 0 | 6 | 9 | 3 | 15 |
| all stages | distance | 115 | 115 | 108 | 124 | 68 | 95 | 133 | 80 | 116 |
| all stages | in transit beyond that | 81 | 160 | 241 | 303 | 623 | 143 | 191 | 283 | 294 |
| all stages | held before its check | 25 | 25 | 16 | 29 | 0 | 25 | 20 | 17 | 37 |
| all stages | behind other checks | 18 | 83 | 14 | 162 | 0 | 20 | 258 | 20 | 48 |
| all stages | all | 648 | 1,010 | 1,238 | 1,611 | 2,668 | 964 | 1,435 | 1,347 | 2,042 |

**Why the last 10% were last: % of their ways, by the part that most exceeded the usual**

| part | quorum | 99% of late | 99% of owed | all late |
| --- | --- | --- | --- | --- |
| repair: held by its sender | 0 | 30 | 0 | 47 |
| total: waiting for a core | 38 | 5 | 0 | 0 |
| total: behind other checks | 5 | 20 | 5 | 0 |
| signing: disk, or stopped, on a stalled machine | 5 | 0 | 20 | 0 |
| total: behind other checks, on a stalled machine | 5 | 15 | 5 | 0 |
| total: held by its sender, with a slow CPU | 0 | 5 | 10 | 11 |
| total: waiting for a core, with a slow CPU | 14 | 5 | 0 | 0 |
| total: in transit beyond that | 0 | 0 | 10 | 11 |
| total: held by its sender | 10 | 5 | 0 | 0 |
| original: in transit beyond that, on a stalled machine | 0 | 0 | 15 | 0 |
| signing: waiting for a core | 0 | 5 | 10 | 0 |
| repair: held by its sender, with a wrong clock | 0 | 0 | 5 | 11 |
| cell: sent again | 5 | 0 | 5 | 0 |
| cell: waiting for a core, on a stalled machine | 0 | 5 | 0 | 5 |
| total: waiting for a core, on a stalled machine | 5 | 0 | 0 | 0 |
| cell: held by its sender | 5 | 0 | 0 | 0 |
| total: in transit beyond that, on a stalled machine | 5 | 0 | 0 | 0 |
| total: in transit beyond that, with a slow CPU | 5 | 0 | 0 | 0 |
| signing: waiting for a core, on a stalled machine | 0 | 0 | 5 | 0 |
| original: sent again | 0 | 0 | 5 | 0 |
| repair: in transit beyond that | 0 | 0 | 5 | 0 |
| total: behind other checks, with a slow CPU | 0 | 5 | 0 | 0 |
| cell: waiting for a core | 0 | 0 | 0 | 5 |
| repair: held by its sender, on a stalled machine | 0 | 0 | 0 | 5 |
| original: held by its sender, with a wrong clock | 0 | 0 | 0 | 5 |

### Slot 2

**Phases: ms from the job's beginning, in the median slot**

| job | phase | half | 90% | last | last in any slot |
| --- | --- | --- | --- | --- | --- |
| quorum | signed | 24 | 90 | 462 | 462 |
| quorum | originals at mergers | 448 | 519 | 1,473 | 1,473 |
| quorum | cells in the column | 754 | 846 | 2,347 | 2,347 |
| quorum | totals at everybody | 887 | 962 | 1,672 | 1,672 |
| quorum | checked | 964 | 1,199 | never | never |
| 99% of late | signed | -48 | 14 | 176 | 176 |
| 99% of late | originals at mergers | 1,121 | 1,385 | 2,292 | 2,292 |
| 99% of late | cells in the column | 1,711 | 1,830 | 2,238 | 2,238 |
| 99% of late | totals at everybody | 1,871 | 2,008 | 2,276 | 2,276 |
| 99% of late | checked | 1,914 | 2,206 | never | never |
| all late | signed | -58 | 10 | 1,674 | 1,674 |
| all late | originals at mergers | 1,188 | 2,026 | 2,280 | 2,280 |
| all late | cells in the column | 2,233 | 2,275 | 2,350 | 2,350 |
| all late | totals at everybody | 2,263 | 2,276 | 2,349 | 2,349 |
| all late | checked | never | never | never | never |

One request to sign took 28 ms as a rule, and 254 at the slowest 1%.
A node's slot cost 662 ms of CPU, 1831 frames, 550 kB and 1225 signatures checked.

**Machines: % of the time from the job's beginning to its 90%**

|  | quorum | 99% of late | all late | whole slot |
| --- | --- | --- | --- | --- |
| cores running: checker | 15.6 | 16.4 | 16.6 | 10.8 |
| cores running: network | 15.5 | 18.3 | 19.0 | 14.4 |
| cores running: signer | 2.8 | 1.8 | 2.1 | 3.0 |
| cores running: calendar | 5.0 | 12.4 | 12.0 | 7.0 |
| cores running: shaper | 2.9 | 2.9 | 2.9 | 2.5 |
| cores running: recorder | 1.6 | 1.6 | 1.7 | 1.2 |
| cores running: other | 3.9 | 3.0 | 2.9 | 3.1 |
| cores running: launcher | 0.8 | 1.2 | 1.2 | 1.2 |
| cores running: sampler | 1.1 | 1.1 | 1.1 | 1.1 |
| cores outside the nodes: kernel and tunnels | 8.5 | 9.4 | 9.6 | 7.8 |
| cores waiting for a disk | 0.4 | 0.4 | 0.5 | 0.5 |
| cores stolen by the hypervisor | 11.2 | 9.6 | 9.6 | 9.7 |
| cores idle | 30.7 | 22.0 | 21.0 | 37.5 |
| a node's checker: running; waiting for a core | 6.2; 19.9 | 6.5; 24.9 | 6.6; 25.7 | 4.3; 15.8 |
| a node's network: running; waiting for a core | 6.2; 21.3 | 7.3; 29.5 | 7.6; 30.8 | 5.7; 21.1 |
| a node's signer: running; waiting for a core | 1.1; 2.3 | 0.7; 3.8 | 0.8; 4.4 | 1.2; 4.1 |
| a node's calendar: running; waiting for a core | 2.0; 7.7 | 4.9; 21.7 | 4.8; 21.4 | 2.8; 12.8 |
| a node's shaper: running; waiting for a core | 1.2; 12.0 | 1.2; 16.3 | 1.2; 17.0 | 1.0; 11.4 |

**The way of the vote that came last: mean ms**

| stage | part | quorum, to 90% (36 ways) | quorum, last 10% (21 ways) | 99% of late, to 90% (36 ways) | 99% of late, last 10% (5 ways) |
| --- | --- | --- | --- | --- | --- |
| signing | not yet asked | 82 | 82 | 7 | 12 |
| signing | waiting for a core | 28 | 28 | 17 | 41 |
| signing | computing | 17 | 17 | 19 | 24 |
| signing | disk, or stopped | 5 | 5 | 24 | 18 |
| original | held by its sender | 221 | 221 | 960 | 674 |
| original | distance | 22 | 23 | 15 | 16 |
| original | in transit beyond that | 39 | 42 | 119 | 106 |
| original | held before its check | 14 | 12 | 36 | 20 |
| original | behind other checks | 1 | 3 | 3 | 0 |
| original | waiting for a core | 14 | 15 | 17 | 25 |
| original | computing | 6 | 5 | 2 | 5 |
| cell | held by its sender | 27 | 17 | 165 | 78 |
| cell | sent again | 78 | 97 | 0 | 30 |
| cell | distance | 53 | 52 | 47 | 68 |
| cell | in transit beyond that | 29 | 25 | 53 | 36 |
| cell | held before its check | 56 | 67 | 89 | 41 |
| cell | behind other checks | 5 | 8 | 68 | 76 |
| cell | waiting for a core | 31 | 33 | 32 | 49 |
| cell | computing | 11 | 11 | 4 | 9 |
| total | held by its sender | 13 | 25 | 27 | 209 |
| total | distance | 6 | 13 | 4 | 7 |
| total | in transit beyond that | 19 | 136 | 18 | 50 |
| total | held before its check | 0 | 0 | 5 | 0 |
| total | behind other checks | 7 | 116 | 2 | 41 |
| total | waiting for a core | 22 | 201 | 10 | 100 |
| total | computing | 4 | 15 | 1 | 4 |
| repair | held by its sender | 39 | 15 | 69 | 290 |
| repair | sent again | 0 | 0 | 6 | 0 |
| repair | distance | 13 | 6 | 13 | 30 |
| repair | in transit beyond that | 51 | 40 | 55 | 105 |
| repair | held before its check | 1 | 0 | 6 | 1 |
| repair | behind other checks | 16 | 40 | 8 | 32 |
| repair | waiting for a core | 27 | 59 | 17 | 52 |
| repair | computing | 6 | 3 | 4 | 8 |
| all stages | not yet asked | 82 | 82 | 7 | 12 |
| all stages | waiting for a core | 121 | 336 | 93 | 267 |
| all stages | computing | 45 | 52 | 31 | 49 |
| all stages | disk, or stopped | 5 | 5 | 24 | 18 |
| all stages | held by its sender | 300 | 278 | 1,221 | 1,252 |
| all stages | sent again | 78 | 97 | 6 | 30 |
| all stages | distance | 94 | 93 | 79 | 122 |
| all stages | in transit beyond that | 138 | 244 | 244 | 298 |
| all stages | held before its check | 72 | 78 | 136 | 61 |
| all stages | behind other checks | 29 | 167 | 81 | 149 |
| all stages | all | 964 | 1,432 | 1,922 | 2,256 |

**Why the last 10% were last: % of their ways, by the part that most exceeded the usual**

| part | quorum | 99% of late |
| --- | --- | --- |
| total: waiting for a core, on a stalled machine | 24 | 0 |
| total: waiting for a core | 24 | 0 |
| total: behind other checks | 19 | 0 |
| repair: waiting for a core | 10 | 20 |
| repair: held by its sender | 0 | 40 |
| repair: behind other checks | 5 | 0 |
| repair: waiting for a core, with a slow CPU | 5 | 0 |
| total: behind other checks, on a stalled machine | 5 | 0 |
| repair: in transit beyond that, with a slow CPU | 5 | 0 |
| total: in transit beyond that | 5 | 0 |
| total: held by its sender | 0 | 20 |
| total: waiting for a core, with a slow CPU | 0 | 20 |

### Slot 3

**Phases: ms from the job's beginning, in the median slot**

| job | phase | half | 90% | last | last in any slot |
| --- | --- | --- | --- | --- | --- |
| quorum | signed | 19 | 65 | 216 | 216 |
| quorum | originals at mergers | 371 | 450 | 828 | 828 |
| quorum | cells in the column | 676 | 851 | 1,568 | 1,568 |
| quorum | totals at everybody | 918 | 1,115 | 1,314 | 1,314 |
| quorum | checked | 1,064 | never | never | never |
| 99% of late | signed | -59 | -25 | 158 | 158 |
| 99% of late | originals at mergers | 462 | 882 | 1,467 | 1,467 |
| 99% of late | cells in the column | 991 | 1,136 | 1,490 | 1,490 |
| 99% of late | totals at everybody | 1,403 | 1,462 | 1,488 | 1,488 |
| 99% of late | checked | never | never | never | never |
| all late | signed | -65 | 0 | 1,477 | 1,477 |
| all late | originals at mergers | 704 | 1,094 | 1,477 | 1,477 |
| all late | cells in the column | 1,385 | 1,467 | 1,480 | 1,480 |
| all late | totals at everybody | 1,436 | 1,470 | 1,479 | 1,479 |
| all late | checked | never | never | never | never |

One request to sign took 20 ms as a rule, and 626 at the slowest 1%.
A node's slot cost 572 ms of CPU, 1610 frames, 544 kB and 999 signatures checked.

**Machines: % of the time from the job's beginning to its 90%**

|  | quorum | 99% of late | all late | whole slot |
| --- | --- | --- | --- | --- |
| cores running: checker | 18.7 | 19.6 | 19.9 | 8.9 |
| cores running: network | 17.3 | 17.9 | 18.1 | 11.2 |
| cores running: signer | 3.9 | 2.5 | 2.4 | 2.8 |
| cores running: calendar | 17.4 | 18.2 | 18.5 | 7.2 |
| cores running: shaper | 2.8 | 2.9 | 2.9 | 2.3 |
| cores running: recorder | 1.9 | 1.9 | 1.9 | 1.2 |
| cores running: other | 2.4 | 2.4 | 2.4 | 2.8 |
| cores running: launcher | 1.2 | 1.2 | 1.2 | 1.1 |
| cores running: sampler | 1.1 | 1.1 | 1.1 | 1.1 |
| cores outside the nodes: kernel and tunnels | 9.4 | 9.9 | 10.0 | 6.6 |
| cores waiting for a disk | 0.6 | 0.5 | 0.5 | 0.5 |
| cores stolen by the hypervisor | 10.3 | 10.1 | 10.1 | 11.0 |
| cores idle | 13.0 | 11.8 | 11.0 | 43.3 |
| a node's checker: running; waiting for a core | 7.5; 41.8 | 7.8; 43.8 | 7.9; 44.5 | 3.5; 18.2 |
| a node's network: running; waiting for a core | 6.9; 42.5 | 7.1; 44.3 | 7.2; 45.0 | 4.5; 21.1 |
| a node's signer: running; waiting for a core | 1.5; 5.3 | 1.0; 5.1 | 0.9; 5.1 | 1.1; 3.6 |
| a node's calendar: running; waiting for a core | 6.9; 34.9 | 7.3; 36.5 | 7.4; 37.1 | 2.9; 14.9 |
| a node's shaper: running; waiting for a core | 1.1; 25.0 | 1.1; 26.0 | 1.2; 26.4 | 0.9; 12.1 |

**The way of the vote that came last: mean ms**

| stage | part | quorum, to 90% (36 ways) | 99% of late, to 90% (12 ways) |
| --- | --- | --- | --- |
| signing | not yet asked | 85 | 8 |
| signing | computing | 9 | 9 |
| signing | in transit beyond that | 3 | 5 |
| original | held by its sender | 182 | 181 |
| original | distance | 26 | 19 |
| original | in transit beyond that | 29 | 64 |
| original | held before its check | 21 | 16 |
| original | behind other checks | 4 | 40 |
| original | waiting for a core | 42 | 39 |
| original | computing | 6 | 5 |
| cell | held by its sender | 44 | 160 |
| cell | sent again | 23 | 0 |
| cell | distance | 64 | 39 |
| cell | in transit beyond that | 45 | 72 |
| cell | held before its check | 64 | 25 |
| cell | behind other checks | 56 | 98 |
| cell | waiting for a core | 60 | 69 |
| cell | computing | 9 | 9 |
| total | held by its sender | 79 | 108 |
| total | distance | 18 | 12 |
| total | in transit beyond that | 68 | 69 |
| total | held before its check | 6 | 0 |
| total | behind other checks | 63 | 3 |
| total | waiting for a core | 46 | 9 |
| total | computing | 8 | 2 |
| repair | held by its sender | 14 | 188 |
| repair | sent again | 0 | 89 |
| repair | distance | 1 | 10 |
| repair | in transit beyond that | 3 | 20 |
| repair | held before its check | 0 | 6 |
| repair | behind other checks | 2 | 6 |
| repair | waiting for a core | 8 | 32 |
| repair | computing | 1 | 4 |
| all stages | not yet asked | 85 | 8 |
| all stages | waiting for a core | 157 | 149 |
| all stages | computing | 33 | 29 |
| all stages | held by its sender | 320 | 637 |
| all stages | sent again | 23 | 89 |
| all stages | distance | 109 | 81 |
| all stages | in transit beyond that | 149 | 229 |
| all stages | held before its check | 92 | 47 |
| all stages | behind other checks | 124 | 148 |
| all stages | all | 1,063 | 1,419 |

### The very last

**The last traced node to count all owed votes, and the longest parts of its way**

| slot | node | ms | parts |
| --- | --- | --- | --- |
| 0 | 131 | 3,522 | signing: waiting for a core 799 (node 2208, with a slow CPU); signing: disk, or stopped 1394 (node 2208, with a slow CPU); original: sent again 753 (node 2275, on a stalled machine) |
| 1 | 2444 | 2,668 | signing: waiting for a core 951 (node 1709, on a stalled machine); signing: disk, or stopped 950 (node 1709, on a stalled machine); original: in transit beyond that 553 (node 1709, on a stalled machine) |
