# Checks of the promises from outside

Someone who wrote none of the fixes plays [the audit](../audit/README.md) on real processes, and holds the records against [the list of promises](../audit/checklist.md).
Every run is here, failures included. All figures are measured. A seed repeats a run's plan, but not its timing.

## How to repeat it

```bash
cargo build --release -p sealcast-operator && cp target/release/sealcast-operator /tmp/checked
SEALCAST=/tmp/checked JOBS=4 audit/all    # as root; 27 runs on fresh seeds, 25 minutes on six cores, 2 GB under runs/
audit/today runs/all-1800000000           # rewrites the list's last column, and prints the table for this page
```

Leave `audit/` alone while it runs. Each report names its record, which `audit/run --judge DIR` judges again, and whose `findings.json` has every broken case.
Give a newly broken promise its bug's number in the list, and add a section here. Never play a failed run again to make it pass.

## The whole check after the last fixes, at `7de1cf1`

The release build, eight runs at a time on 32 cores, under a load of 2 to 22. Some other work ran beside it, including one build at the lowest priority. No clause was changed, and no run was played twice.
Some reports call the commit dirty, for edits to this journal. No aggregate was false, no signer signed a conflict, and no process died or hung.

Of 115 promises, 96 hold, 5 are broken (P19, P21, P22, P35 and P100), one is only reported, and 13 were not tried (P31, P32, P80 and P106 to P115). P33 now holds. Every failure is a known issue.
`bridges` and `builders` missed more than in the check below, and `one-way` and `changes` passed. The seeds differ, so that shows neither a loss nor a mend.

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| alone | 726141004 | PASS |  |
| beacon | 516707649 | PASS |  |
| bridges | 451554411 | FAIL | `delivered_by_two_thirds` 86 and 0 of 2,128; `late_votes_spread` 40 and 0 of 2,128. Bug 49. The timely misses are in slots 9, 11, 14, 16 and 18, each with one node as the bridge, and all those votes were there by the slot's end |
| builders | 279379104 | FAIL | `delivered_by_two_thirds` 139 and 0 of 1,288; `late_votes_spread` 157 and 0 of 1,288. Bug 54: 11 timely misses where the builders are cut off together, and 128 where they are the only bridge |
| changes | 23607954 | PASS |  |
| confirmed | 683783722 | PASS |  |
| crashes | 387729647 | PASS |  |
| doubled | 468288314 | PASS |  |
| flood | 926660687 | FAIL | `late_votes_spread` 2 and 0 of 4,408. We take it for bug 49. In slot 51, as node 5 became the only bridge, nodes 7 and 9 never got one late vote |
| harsh | 893786177 | PASS |  |
| hostile | 887430068 | PASS |  |
| keys | 174341787 | PASS |  |
| last-follower | 108721475 | PASS |  |
| last-holder | 864024141 | PASS |  |
| late | 689092082 | PASS | `the_last_votes_spread` 2 and 0 of 56. That clause is only reported. Both votes were given to a builder at 0.95 of the slot |
| leaps | 530244077 | PASS |  |
| mergers | 27130588 | PASS |  |
| one-way | 394191610 | PASS |  |
| overlaps | 152017965 | PASS |  |
| pauses | 216489404 | PASS |  |
| plain | 84397488 | PASS |  |
| restarts | 471233759 | PASS |  |
| shared-keys | 230428405 | FAIL | `late_votes_spread` 2 and 0 of 4,404. Bug 49. In slot 51, nodes 5 and 10 were behind node 7, and never got four late votes |
| skew | 151834174 | PASS |  |
| small | 488850420 | PASS |  |
| spares | 501447611 | FAIL | `a_spare_whose_clock_is_ahead_costs_no_vote` 4 and 0 of 9. Bug 32: a spare that is an hour ahead stops the votes |
| stops | 289191931 | PASS |  |

Two small mends followed, for bugs 63 and 66, and three runs were played once on their code, `54a9512`. `beacon` (109609602) and `leaps` (785154042) passed.
`spares` (117527716) failed by bug 32 as above, in 4 of 9 cases. The other 24 were not played on that code. The mend of bug 66 was then undone, and later [put back](bugs/66-old-heads-value-told-too-late.md).

## The whole check at `1b853f9`

The release build, four runs at a time on six cores. The machine's other work included builds at the lowest priority on those cores too, and its load was 27 to 111 on 32 cores.
That may have made a vote late, as in `bridges`. It does not explain a vote that never came. No aggregate was false, no signer signed a conflict, and no process died or hung.

Of 115 promises, 95 hold, 6 are broken (P19, P21, P22, P33, P35 and P100), one is only reported, and 13 were not tried. At `2a7fa1c`, 21 of the first 86 were broken, and so were all of P87 to P105.

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| alone | 805377781 | PASS |  |
| beacon | 880471112 | PASS |  |
| bridges | 251348045 | FAIL | `delivered_by_two_thirds` 11 and 16 of 2,128; `late_votes_spread` 29 and 0 of 2,128. Bug 49. The timely misses are all in slot 15, with nodes 3 and 6 behind node 11; those votes came after the deadline |
| builders | 966713012 | FAIL | `delivered_by_two_thirds` 103 and 0 of 1,288; `late_votes_spread` 129 and 0 of 1,288. Bug 54: 7 timely misses where the builders are cut off together, and 96 where they are the only bridge |
| changes | 449073028 | FAIL | `late_votes_spread` 1 and 0 of 1,584. Slot 24: merger 11 never got a single that node 7 took at 0.73 of the slot. We take it for bug 55, but did not trace it |
| confirmed | 293526722 | PASS |  |
| crashes | 490671231 | PASS |  |
| doubled | 928561443 | PASS |  |
| flood | 584684868 | FAIL | `votes_given_to_callers_count` 12 and 0 of 1,647. **New: bug 63.** In slot 1, nodes 3 and 5 each gave a caller three votes before they knew the slot's values, and never counted them. `2a7fa1c` does the same on this seed |
| harsh | 479065286 | PASS |  |
| hostile | 296024306 | PASS |  |
| keys | 332082038 | PASS |  |
| last-follower | 726468314 | PASS |  |
| last-holder | 373638880 | PASS |  |
| late | 975879660 | PASS | `the_last_votes_spread` 1 and 0 of 56. That clause is only reported |
| leaps | 325235320 | PASS |  |
| mergers | 904564338 | PASS |  |
| one-way | 862030644 | FAIL | `late_votes_spread` 5 and 0 of 1,680. Bug 49, in slots 16 and 17, where three nodes hear only one other |
| overlaps | 401239275 | PASS |  |
| pauses | 573319835 | PASS |  |
| plain | 583949493 | FAIL | `votes_given_to_callers_count` 3 and 0 of 1,407. The clause was wrong ([below](#clauses-that-were-changed)). Judged again, the same record passes |
| restarts | 528475029 | FAIL | `no_answer_before_catching_up` 0 and 0 of 23, plant not caught; `ready_means_caught_up` 0 and 0 of 36, plant not caught. The plant was wrong (below). Judged again, the same record passes |
| shared-keys | 713621293 | PASS |  |
| skew | 750532045 | PASS |  |
| small | 121082002 | PASS |  |
| spares | 999754818 | FAIL | `a_spare_whose_clock_is_ahead_costs_no_vote` 4 and 0 of 9. Bug 32: a spare that stays an hour ahead stops the votes. One that is 8 s ahead no longer does |
| stops | 617528582 | PASS |  |

`last-holder` now passes without its fault: it kills the mergers whose votes only a builder holds, and builders are no longer given any so early.
The runs were begun once before, at `09f341c`, and stopped within a minute, with no verdict, to take in one more fix and to let a backup bear a file that vanishes (seeds 795617016, 643154291, 414053787 and 954658232).

## Earlier runs, between the fixes

| commit | runs and seeds | result |
| --- | --- | --- |
| `6661327` | alone 859358633, pauses 798916375, changes 366942120, small 397829494 | passed |
| | restarts 538594851, harsh 841295405 | failed by bugs 17, 18, 24, 40 and 45, which were not fixed yet |
| `e073e3d` | harsh 559686263, keys 919963177, spares 17402981 | failed by bugs 32, 40, 41 and 45, and by a wrong clause on web pages (below). Before that, keys 549066230 had passed at `6661327`, with a restart too early to show bug 41 |
| `9f53bd9` | hostile 512749985, last-holder 398108605, the clause on web pages 107586905 | passed |
| | `--episodes 3`, 812759509 | **failed by a fault in the fix of bug 8,** since mended: a node that had started with its clock a slot ahead ran the next slot whole, and then refused to serve it. A run so short also leaves two clauses and one plant without a case |
| `bbfffaf` | confirmed 407384235, last-follower 386050843, leaps 104614982, restarts 446324255 | passed |

## That the new clauses can fail

They were played on the binary of `2a7fa1c`. Its plain run passed (589876299).

| run and seed | clauses that failed there |
| --- | --- |
| hostile 977935149 | a reorg (bug 30); identity signatures from the roster and from strangers (19); one peer's valid singles (22); acknowledgements (23); `delivered` (11) |
| hostile 170998389 | singles through a spare (47). At first it passed, and it was given a short pause of the other nodes |
| harsh 547315173, 727979972, 943094752 | dear requests (18); the three logs (20); idle connections and readers (24); a clock ahead (45); readiness (10); a slow stream (13); a slow disk (40), once it had eight committees |
| keys 158530898, 821334116 | histories (3, 4); a failed import (5); a restart on a slow disk (41), once it came 0.2 of a slot later |
| spares 376926505, 135170993 | a spare's clock (32); a silent name server (21); web pages (29) |

The others held there. So a copy of that source was given plants: no quota on answers, 16 checks of evidence in place of 2, the identity point counted and served, and replayed and untimely datagrams taken.
Each was caught (712731738, 87743685, 863435893). The two clauses on quotas had missed theirs at first (601193187), and were sharpened. The loss of power has its plant in every run: syncs that do nothing.

**Never seen to fail** are the clauses on roster nodes' probes, on a roster node's junk, on HTTP's limits and on a first beacon node that fails, and the part on finer cuts.
The probes do take a node of `2a7fa1c` to three quarters of its ceiling, but four nodes deliver all the same.

## Clauses that were changed

| clause | change | why |
| --- | --- | --- |
| the excuse for overlaps | It covered all members of two batches if either had gone to a node outside the group. It now covers only the rest of one batch, at a node that holds just the other, if no node of the group had a finer piece or could ask their signer. A new plant passes the old clause, and fails this one | It was wider than the promise |
| `digests_are_as_documented` | Every digest needs a reply, and one with no marks must be true. Two more plants | The frames' version 4 |
| `ended_slots_are_kept_across_a_restart` | A 503 will do only for two slots after the start | It ignored all 503s, and so found no case |
| `votes_given_to_callers_count` | If a node started within the slot and refuses to serve it, the vote must be at every node that is connected to it | It took that rightful 503 for a vote that was not counted. In `plain`, the node's one peer had all three |
| the plant of `no_answer_before_catching_up` and `ready_means_caught_up` | It empties only the slot of a start | It emptied all later readings too, and so wiped out what the clauses compare with |
| `a_beacon_nodes_address_stays_secret` | Its page sends the least that a browser does. It still fails at `2a7fa1c` | It had sent a `Host` with none of a browser's usual headers, as only a program can |
