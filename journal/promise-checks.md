# Checks of the promises from outside

Someone who wrote none of the fixes plays [the audit](../audit/README.md) on real processes, and holds the records against [the list of promises](../audit/checklist.md).
Every run is here, failures included. All figures are measured. A seed repeats a run's plan, but not its timing.

## How to repeat it

```bash
audit/all                                       # as root; a release build, then 49 runs: 14 minutes on 32 cores, 3 GB under runs/
OUT=runs/all-1800000000 audit/all simulated     # P31 and P32; three hours of CPU, and 30 GB
interop/run && interop/clients                  # P80; write its result into the list by hand
audit/today runs/all-1800000000                 # rewrites the list's last column, and prints the table for this page
```

Keep other work off its cores. `SEALCAST` and `SEALCAST_LAB` name binaries that are built already. Leave `audit/` alone while it runs. Each report names its record, which `audit/run --judge DIR` judges again, and whose `findings.json` has every broken case.
Give a newly broken promise a link to its cause in the list, and add a section here. Never play a failed run again to make it pass.

## The last check, with the new core

A model that wrote none of the product started `audit/all` once, after the last change to the code: release builds of `5c0183bd`, fresh seeds, and 32 cores under a load of 8 to 24. It took 13 minutes and 25 seconds. No run was played again.

**Of the 49 runs, 47 passed, and the other two failed by known faults.** No signer signed a conflict, no aggregate was false, and nothing confirmed was lost. No case was undecided, and every plant was caught.

Of the 195 promises, 176 held in this check and three broke: P21, P35 and P100. P31 and P32 stay broken from an earlier check, and P192 by [a script](attacking-the-signing-changes.md#what-the-statements-do-not-keep). Seven rest on other runs, and six have no check from outside.

### What failed

| run | what showed | why |
| --- | --- | --- |
| `together` | 8 misses of 392, and 11 cases of late votes | All are at the two unnamed builders, in the two slots in which they reached only each other. That is [bug 801](bugs/801-builders-never-met.md). With `--meet-others`, in `introduced`, the same cut has none |
| `spares` | None of 48 votes came in each of four slots | Those are the slots in which a fallback's `Date` was an hour ahead, which is [a limit](../docs/limits.md#clocks). With two slots ahead, none was lost |

`flood` and `alone` passed, but nothing has mended what they showed in the check before. So [bug 55](bugs/55-late-votes.md) stays open.

### Not played

`simulated`, and the stock clients. These networks have at most 48 nodes in twelve rows, and no delay on their links. So they do not try the guard, and lift no known issue of the full size. The binaries do not name their commit, so the reports say `commit unknown`.

`--conflicts` was played only at `b0f96032`, before the signer's last changes, on two cores. It found none under 100 faults with a shared record and both forms (seed 48137631), or under 60 with local files and own values (167920809).

### The three new runs

No existing clause was changed. Nobody but their author has read these.

| run | what it plays | what shows that it can fail |
| --- | --- | --- |
| `homes` | [The attacks on stated homes](attacking-the-signing-changes.md#stated-homes), and homes by region and beside a beacon chain | A second signer that lags breaks it. Each refusal has a true twin, which must be taken |
| `guides` | Four thresholds, to the unit of stake; a node that is corrected and then killed; read-only keystores under a slow clock; a key that is deleted at one of two signers | With no place for the note, the keystores vote twice in three slots. The others have no control |
| `large` | 48 nodes that are split, lose a column, and then half of all nodes; and 24 members of 16 roster nodes, of which 8 are killed | It has no control. It judges delivery, and cannot see whether the plan, the standbys or the patrons acted |

Their drafts, at `b0f96032`, had four faults of their own:

- `homes` (594102554) gave its forgeries to `network admit` for an external feed, whose file takes no statement at all. The true twin showed that.
- It also demanded memberships ahead of their votes, which that signer seldom sends. Those in batches are judged.
- `large` (801921108) gave its members no identity.
- `guides` (421677113) passed even with no note, since `keys confirm-time` ran under the true clock, and the signer then waited for that time. It now runs under the slow one.

### The runs of this check

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| spares | 820487904 | FAIL | `a_spare_whose_clock_is_ahead_costs_no_vote` 4 and 0 of 9 |
| together | 861433921 | FAIL | `delivered_by_two_thirds` 8 and 0 of 392; `late_votes_spread` 11 and 0 of 392 |

These passed, each with its seed: alone 224610555, asked 685970895, beacon 410461288, beacons 600894952, behind 381882541, bridges 739128863, builders 253671157, changes 528048164, confirmed 415047100, crashes 844006659, doubled 106177255, features 208882303, flood 998890004, guides 725564544, harsh 949582327, homes 645505164, honest 590024841, hostile 176237925, introduced 821677895, keys 782718653, lab 339376689, large 706009229, last-follower 832016370, last-holder 509336927, late 195948089, leaps 28719753, members 626609803, mergers 941977049, newcomers 17888570, one-way 645213732, operators 99416036, overlaps 163501519, pauses 668195870, plain 262666248, quorums 341625532, rebooted 489472234, rest 701196146, restarts 937621804, restored 841298494, rosters 397278317, shared-keys 524596295, skew 359651812, small 478038160, starved 674785805, stops 536871192, unseen 358812689, upgraded 308456417.

## The check at `e58af802` and `bb190341`

A model that wrote none of the product played all 46 runs on fresh seeds and release builds, and **41 passed at the first try.** No signer signed a conflict, no aggregate was false, and nothing confirmed was lost.
[The shared record](checking-the-shared-record.md#results) had 1,020 more faults. `simulated` and the stock clients were not played.

`lab`, `alone`, `confirmed`, `changes`, `stops`, `shared-keys`, `flood` and the second `keys` had `bb190341`'s product, and the rest `e58af802`. Those differ in the text of one error.
**None had the core's last changes, `ae55429a` to `972ccf5c`.**
Each run had two to four cores of a busy machine, and some shared them with a build at idle priority or a second run. These networks have at most twelve rows, so they say little of the plan, the standbys or the guard.

### What failed then

| run | what showed | why |
| --- | --- | --- |
| `keys` 495676443 | On a roster of one with a lost record, `DELETE` gave a 500 that blamed the chain's feed | The signer was waiting for `keys confirm-time`, and cannot bound a history without it. So the refusal was right, and its advice useless. **The message is mended.** The clause predates that wait: it now demands the refusal, confirms the time, and demands all that it did. It fails with the old message |
| `flood` | Five nodes ended a slot without two late votes that their builder had | They could hear the other side, but were not heard. The votes entered over there, and the builder got them, we infer in a total, which it may not pass on. That is [bug 55](bugs/55-late-votes.md), which stays open. Nothing missed the deadline |
| `alone` | A builder said `witnessed: false` of one slot | It did lack the votes of a node that was cut off. Its comparison ended 44 ms after the heal, so we infer that this node answered its second question. `false` was the truth, as [once before](#before-those-fixes). The clause counts no such node as a peer, and was left as it is |
| `together` | as before | [Bug 801](bugs/801-builders-never-met.md) |
| `spares` | as before | [A limit](../docs/limits.md#clocks) |

### What is new in the audit

| clause | what it plays | its control, which fails |
| --- | --- | --- |
| stated homes | Eight of nine signers crowd one row. One withdraws and one moves, and then old lines and a forgery are published. Two nodes are killed or cut off at each change. The audit places every validator by the manual | The forgery is replaced by a true statement |
| own values | All nodes are killed at once, five times, onto their own or empty disks | Votes in Ethereum's form, on a chain that has stopped justifying |
| two signers | One signer and one member of etcd are killed or frozen together, as the head comes | One signer |
| the first run, and the shortest slot | The commands of the manual. The answer and the length below it are simulated again | none |

The first draft of `features` (332447857) failed on two sentences of the manual, and both are corrected. Homes by index count the nodes row by row, which it did not say. And a forgery in a chain's epoch is logged in other words than it gave.

`mergers` (910901471) and `bridges` (720745351) also pass when every second node and signer is `622ec361`. `SEALCAST` was then a script that chose the binary by `--data-dir`.

Some runs were played again to try the core's last changes, but by mistake on builds without them. All that finished passed: bridges 173695925 and 900528357, features 264517990 and 131021053, hostile 199700047, last-follower 269151844, late 219734544, mergers 98958636 and 294325570, one-way 267330328, rest 520351762, and rosters 609835985 and 103210206.
Three were ended to free the machine: hostile 872482543, one-way 782377567 and rest 328555414.

### The runs

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| alone | 634907842 | FAIL | `steady_nodes_witness` 1 and 0 of 154 |
| flood | 605466539 | FAIL | `late_votes_spread` 5 and 0 of 4,424 |
| spares | 978502018 | FAIL | `a_spare_whose_clock_is_ahead_costs_no_vote` 4 and 0 of 9 |
| together | 14723778 | FAIL | `delivered_by_two_thirds` 9 and 0 of 392; `late_votes_spread` 9 and 0 of 392 |

These passed, each with its seed: asked 238540083, beacon 916692594, beacons 159624889, behind 697385204, bridges 779308702, builders 955459177, changes 223723836, confirmed 94189515, crashes 553520670, doubled 894517520, features 190348658, harsh 499777345, honest 749618315, hostile 192312365, introduced 700414638, keys 360514325, lab 948957138, last-follower 728031218, last-holder 836178993, late 343342066, leaps 127161999, members 320950618, mergers 602576309, newcomers 216834289, one-way 858140549, operators 755542348, overlaps 425541024, pauses 358249526, plain 296637316, quorums 191727960, rebooted 763872063, rest 737820254, restarts 623126058, restored 803816383, rosters 817472541, shared-keys 440131528, skew 198995190, small 707365490, starved 663849781, stops 98655772, unseen 915781750, upgraded 584043856.

## The check at `e6b1e7cd` and `73dac337`

A model that wrote none of these fixes played all 45 runs, and 41 passed. No signer signed a conflict, no aggregate was false, and nothing confirmed was lost. `simulated` was not played.
`plain`, `shared-keys` and `flood` had `73dac337`. `restarts`, `beacon`, `unseen` and `asked` had `fa090fc3`, and the rest `e6b1e7cd`. **None had the fixes that came after `73dac337`,** some of them to the core.
Those three and `rest` had four cores of a busy machine. The others shared two cores with one more run. `shared-keys` and `flood` had the seeds on which they had failed, and all other seeds are fresh.

- `together` fails by [bug 801](bugs/801-builders-never-met.md), and `spares` by [a limit](../docs/limits.md#clocks), as before.
- `starved` had six misses, all in the slot in which three nodes restarted, and one signer was late just after its restart. It asks for four cores of its own. **That is not traced,** and it was not played again.
- All the undecided cases of `restarts` are of its first slot, in which no reading came in time.
- `shared-keys` passes on the seed that twice showed [bug 972](bugs/972-no-total-fitted-a-follower.md). `flood` passes on the seed that twice failed on two cores, with 4 misses and with 157, so we take those for short CPU.

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| restarts | 194851826 | UNDECIDED | `delivered_by_two_thirds` 0 and 22 of 2,256 |
| spares | 917224518 | FAIL | `a_spare_whose_clock_is_ahead_costs_no_vote` 4 and 0 of 9 |
| starved | 856364877 | FAIL | `delivered_by_two_thirds` 6 and 4 of 1,392; `signers_vote` 1 and 0 of 287 |
| together | 847521617 | FAIL | `delivered_by_two_thirds` 7 and 0 of 392; `late_votes_spread` 9 and 0 of 392 |

These passed, each with its seed: alone 774707888, asked 868123062, beacon 346895402, beacons 387446189, behind 674806271, bridges 270951871, builders 609290055, changes 403703919, confirmed 930722893, crashes 686207263, doubled 700657327, flood 281299441, harsh 705098926, honest 175628661, hostile 659833998, introduced 205604867, keys 922554703, lab 355210993, last-follower 249342939, last-holder 752531743, late 749451421, leaps 224606609, members 117441280, mergers 461758739, newcomers 749629352, one-way 527440672, operators 197843421, overlaps 397809176, pauses 322944747, plain 78888638, quorums 777510584, rebooted 205312212, rest 411015764, restored 180743125, rosters 493879802, shared-keys 261968455, skew 984234034, small 638645341, stops 83536473, unseen 465430797, upgraded 539577174.

### Before those fixes

At `c305bc52`, on two shared cores, these passed: asked 340542596, beacon 876461748, behind 737261914, builders 717467341, changes 202074189, confirmed 841394365, crashes 203439731, harsh 176109888, honest 91522219, introduced 546613875, lab 66358436, leaps 142943872, mergers 768754917, operators 237238667, pauses 424097986, restored 537058966, rosters 502052635, skew 122484338, small 576293555, stops 380659428. These did not:

| run | seed | what showed | why |
| --- | --- | --- | --- |
| shared-keys | 261968455 | one miss, and one late reading | Bug 972, which we had put down to short CPU. A slower build of `fa090fc3` that logged one slot did not show it, and had 81 misses in seven other slots |
| flood | 281299441 | 157 misses, 160 undecided, and late signers, probes and digests | Simulations and tests shared its two cores |
| restored | 774769785 | one clause was not tried | [The audit's own fault](bugs/960-the-audit-put-back-a-deleted-key.md) |
| rest | 303662595 | 3 misses of 217 across a bridge | Not traced. Its 24 nodes shared two cores with another run, and [bug 49](bugs/49-bridges.md) is open |
| alone | 538572694 | one node did not witness one slot | It did lack 204 votes of a node whose cut ended with that slot, so `false` was the truth. The clause counts no such node as a peer |
| restarts | 835715899 | twelve nodes did not witness each of two slots | In one, a restarted node took a vote 15 ms before the end, and served nothing that the clause could compare. So `false` was the truth. In the other, all nodes ended the slot 430 ms late, so we infer a stall |

Those two clauses were left as they are.

### A tester's own record

A model that tested `c305bc52` played 12 random runs under faults and 38 stories, and judged the record with a checker of its own. Its beacon nodes were made up, and it had no hostile peer, real client or large network.
Of 200 promises, 77 held, 92 held in the part that it plays, 15 were not played, and **16 broke:**

| promises | what broke | bug |
| --- | --- | --- |
| 1 | A forward after a restart added no validator | [624](bugs/624-forwards-across-a-restart.md) |
| 2 | Far nodes with clocks at the edge of the minimum missed the deadline | [970](bugs/970-a-fast-majority-held-owed-votes-back.md) |
| 3 | With such clocks no slot was witnessed, and a watch never ended | [941](bugs/941-clocks-half-a-second-apart.md) |
| 2 | Keys that had missed a vote lost another after a crash | [907](bugs/907-a-missed-vote-cost-the-next.md) |
| 4 | After a lost data folder, a deleted key's history was in no reply or export | [905](bugs/905-a-deleted-key-was-not-found.md) |
| 4 | A vote was denied under a slow clock, or behind a cut | [942](bugs/942-denied-after-the-clock-was-put-back.md), [940](bugs/940-denied-behind-a-cut.md) |

That is its second full run, with three stories mended and played again alone. The first also broke two promises once, because the tester's chain was late.

## The check at `49c3eb68` and `ee5a4dc0`

20 of the 45 runs were played on fresh seeds, and 16 passed. The model that played them also wrote the fix of bug 597. It had two cores of a busy machine, where `shared-keys` asks for five and `flood` for six.
`upgraded`, `keys`, `quorums`, `members`, `newcomers`, `unseen`, `beacons`, `spares` and `rebooted` had `ee5a4dc0`, and the rest `49c3eb68`. **None had the last fixes.**

- `hostile` (443499762) and `shared-keys` (661511147) first crashed, since the audit's peer could not pass over [a frame's extensions](../docs/frames.md#items). It was mended, and both were played again.
- In `shared-keys`, one node got 11 votes of the two signers with common keys after the deadline, as one of them was killed. In `flood`, four nodes got one vote late, and one node left two probes and two digests unanswered. Neither is traced, and short CPU is not ruled out.
- `together` fails by [bug 801](bugs/801-builders-never-met.md), and `spares` by [a limit](../docs/limits.md#clocks).

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| flood | 281299441 | FAIL | `delivered_by_two_thirds` 4 and 40 of 4,508; `every_node_was_read` 1 and 0 of 1,073; `probes_are_acked` 2 and 0 of 784; `digests_are_as_documented` 2 and 0 of 796 |
| shared-keys | 261968455 | FAIL | `delivered_by_two_thirds` 1 and 0 of 4,484 |
| spares | 870579260 | FAIL | `a_spare_whose_clock_is_ahead_costs_no_vote` 4 and 0 of 9 |
| together | 576071463 | FAIL | `delivered_by_two_thirds` 7 and 0 of 392; `late_votes_spread` 9 and 0 of 392 |

These passed, each with its seed: beacons 542677088, bridges 973057019, doubled 23491794, hostile 848114706, keys 733106889, last-follower 723801864, last-holder 562626321, late 227308018, members 720860108, newcomers 91324206, one-way 184563801, overlaps 923951625, quorums 827014325, rebooted 962727188, starved 517283748, unseen 617156296, upgraded 857692987.

A tester's own checker of clients' records was also played at `ee5a4dc0`, under kills, pauses, cuts and faults of disks. Of its 200 promises, 26 held, 39 held in the part that it plays, 131 were not played, and 4 broke.
One is [bug 624](bugs/624-forwards-across-a-restart.md). The other three are one limit: a vote that entered at an unreachable node other than its operator was denied, or called missed or not seen.
Its case of a damaged line in a stored file gave no verdict, since a node refused the script's connection just after the start. Played alone, it held.

## The check at `34f15ee4`

A model that wrote none of the product played 34 of the 45 runs on fresh seeds, and 30 passed. It had two to five cores of a busy machine, and some runs shared theirs.
It also [mended checks that could not fail](bugs/720-audit-checks-that-could-not-fail.md). **`plain`, `pauses`, `stops` and `crashes` had the earlier binary `38868352`.**
Not played: shared-keys, flood, bridges, one-way, last-holder, last-follower, late, overlaps, doubled, starved, hostile and simulated.

No signer signed a conflict, no aggregate was false, and nothing confirmed was lost.

- `together` fails by [bug 54](bugs/54-builders-carry-nothing.md), which `--meet-others` had hidden. All 18 misses are between the two builders.
- `spares` fails as before, by [a limit](../docs/limits.md#clocks).
- In `restarts`, one steady node once said `unknown` of every idle key. Its own vote had come 2.9 s into that slot, so it was probably short of CPU. That was not proved.
- `stops` shared two cores with three other runs, and 12 cases had no timely reading.

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| restarts | 577255422 | FAIL | `idle_keys_are_told_from_silent_ones` 1 and 0 of 488 |
| spares | 306234398 | FAIL | `a_spare_whose_clock_is_ahead_costs_no_vote` 4 and 0 of 9 |
| stops | 773595001 | UNDECIDED | `delivered_by_two_thirds` 0 and 12 of 361 |
| together | 838722618 | FAIL | `delivered_by_two_thirds` 7 and 0 of 392; `late_votes_spread` 11 and 0 of 392 |

These passed, each with its seed: alone 617542761, asked 241652329, beacon 611393513, beacons 894436996, behind 49905782, builders 972539312, changes 386471094, confirmed 612449761, crashes 681130076, harsh 581778967, honest 303155719, introduced 315502300, keys 682622798, lab 246601550, leaps 442286487, members 826361209, mergers 866888959, newcomers 634835356, operators 143376313, pauses 857812220, plain 786709392, quorums 542810001, rebooted 291705259, rest 133409198, restored 914702760, rosters 140717637, skew 483125935, small 518794465, unseen 544345737, upgraded 12399287.

Before that, these runs had the binary `38868352`. These passed: asked 200428135, beacons 196276199, behind 846439413, members 835079008, newcomers 876395330, quorums 678665369, rebooted 266530125, restored 96353077, rosters 916852224, small 424610192, unseen 104742151, upgraded 740857950. These did not:

| run | seed | what showed | why |
| --- | --- | --- | --- |
| spares | 970133849 | as above | the same limit |
| keys | 637528664 | with an empty disk and 400 ms syncs, the next slot's votes came after 3,986 ms | A first start syncs each folder above its own in turn, and this one lay deep. `a812170d` fails alike. The later run, which passed, was one folder less deep |
| restarts | 772801154 | 2 misses, 5 undecided | Its 14 nodes shared two cores with three other runs, which is below the minimum. Votes were signed after up to 2.9 s |
| | | `steady_nodes_witness` 24 of 485 | **The clause was wrong.** The nodes did lack a last vote, and the clause did not count its holder as a peer if that had restarted in the slot before. It now counts all that are connected at the slot's end |
| | | the two clauses on outcomes, 22 and 51 of 488 | Their first form [was wrong](bugs/720-audit-checks-that-could-not-fail.md) |
| confirmed | 821966058 | 117 misses, 74 undecided, one late signer | The same two cores |
| together | 29015968 | 507 misses, 44 undecided, late signers and readings | The same, beside bug 54 |
| beacon | 261483396 | 2 undecided | The same two cores |

## The check at `64160c88`

A model that wrote none of the product or the audit started `audit/all` once, on fresh seeds, with a release build of the laboratory's `sealcast` and all 32 cores. The reports name `0c927bcb`, which has the same code. No clause was changed, and no run was played again.

Of the 43 runs, 37 passed and `spares` failed. **Five were ended when the machine's time ran out, after 12 minutes, and count as not played:** alone 315456061, behind 67061739, honest 100711403, late 511149141 and skew 789143627. `simulated` was not started.
In the runs that finished, no signer signed a conflict, no aggregate was false, nothing confirmed was lost, no owed vote missed its deadline, and every plant was caught.

Of 173 promises, 149 hold, P100 is broken, P80 is [undecided](other-clients.md#on-cores-of-their-own), and 6 have no clause in the audit.
These 16 keep an earlier result, by which P31 and P32 are broken: P28, P31, P32, P36, P47, P48, P116, P117, P118, P119, P120, P121, P170, P171, P172, P173.

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| spares | 338972138 | FAIL | `a_spare_whose_clock_is_ahead_costs_no_vote` 4 and 0 of 9 |

These passed, each with its seed: asked 475925367, beacon 944196822, beacons 43459970, bridges 497665724, builders 916136239, changes 505108021, confirmed 298639396, crashes 960563890, doubled 218878861, flood 872537686, harsh 888722818, hostile 310669246, keys 728236329, lab 689672025, last-follower 218103682, last-holder 824199960, leaps 670052994, members 671351746, mergers 656987424, newcomers 289494243, one-way 780920861, operators 100034068, overlaps 733925860, pauses 50032824, plain 79929117, quorums 294904425, rebooted 184176691, rest 591685663, restarts 693904399, restored 931269046, rosters 770289739, shared-keys 45006548, small 698729442, starved 400544624, stops 566589667, unseen 935345895, upgraded 382731551.

- **P100** is broken by [bug 32](bugs/32-spare-whose-clock-is-ahead.md), as before. With a fallback whose `Date` is an hour ahead, none of the 48 votes came in slots 9 to 12. It [stays so by choice](#what-was-found-in-the-product).
- **P97** holds since [its clause changed](changed-tests.md#a-second-reading-of-the-audits-changes-and-the-last-commits), and not by a fix.
- These networks are small, and their links have no delay. So they lift no [known issue](../docs/known-issues.md), and say nothing of [the misses at full size](full-size-again.md#why-they-missed).

## Every run once, and the audit's own faults

A model that wrote none of the product played every run but `simulated`, with two new ones: `rosters` and `behind`. The binaries were of the dev profile. Up to four runs shared four cores, under a load of 12 to 74 on 32.
No signer signed a conflict, no aggregate was false, and no owed vote missed its deadline.

### What was found in the product

1. **A slow start cost a slot's votes.** `--interop-keys 0,1,2,...` derived each public key twice: 103 ms for 400 keys, where `0-399` took 3. With a fifth of a core that was 670 ms, so a signer that was launched 1.1 s before a slot sat it out. `e2e9093a` mends that.
2. **P100 stays broken, by choice.** The clause is right: the promise is that votes reach the chain whenever they would have without Sealcast. One `Date` from a fallback that is an hour ahead stops a running signer for that hour.
   We proposed to set aside a leap from a beacon node's own earlier readings, until a block or another clock bears it out. The signer's owner declined: a fallback whose clock is corrected may be the only true one beside a restored machine, and may not have synced a block yet.
   `docs/promises.md` excepted only signers that restart, and now names this case too.

### The runs

| binary | run and seed | result |
| --- | --- | --- |
| `581055bf` | shared-keys 718779729, beacon 1865238, stops 384960955, crashes 791908794, one-way 172785586, last-holder 498678397, last-follower 697265206, overlaps 761714555, skew 790620223, lab 793326320, members 835705917, quorums 943655316, newcomers 950837819, keys 917185543, beacons 782264783, restored 684127089, asked 331790335, rebooted 180842061, upgraded 583824067, small 128600783, unseen 486811305, harsh 434433221, rosters 814679875 and 119979130 | passed |
| | spares 244731871 | **failed** in P100 only |
| | plain 356349619 | **failed** in `every_node_was_read` only, 4 of 1,060, in slots 1 and 2. Three other runs shared its cores. It was not played again |
| | flood 93983471 | **failed** in that clause only, 3 of 1,058, alone on the cores |
| | starved 97761909 | **failed:** `no_answer_before_catching_up` had no case, so a plant was not caught either. With one more restart, it **failed** by finding 1 |
| | hostile 451178647 | **failed** in a new demand of the tester's, that a node shuns a mute merger during a cut |
| `ca741266` | honest 308418360, operators 433943586, rest 153547372, hostile 605598267, alone 939566875, late 187888764, confirmed 109510081, changes 753211961, leaps 316549984, doubled 247048937 | passed |
| `0a94ea47` | flood 93983471, starved 97761909, restarts 860527123, pauses 104953261, bridges 821232742, builders 837940443, mergers 170202628, skew 433449105, hostile 359506551 | passed |
| | behind 244871509 | **failed** by its own fault: it damaged whole lines where it meant to tear a write. Mended, it passed. Its two clauses on restarts fail at `581055bf`, as they should |
| `e9304f17` | honest 327179872, mergers 52533146 | passed |

### Late readings, traced

In each of the seven cases above, the block came at 0.265 to 0.28 of the slot. The slot's timely posts, and all nodes' signing, then fall into a quarter of a second, and the client ran up to 380 ms late.
So it had the reply to its post of the head, or sent its reading, only after one-third slot. The seed sets the blocks' times, which is why `plain` 356349619 has twice failed in slot 2.
The client now has priority over the nodes, and `flood` 93983471 then passed on the same four cores. [Equal marks](#equal-marks-traced), those seeds' other failure, did not recur in 3,106 cases.

### Clauses and clients that changed

A [second reader](changed-tests.md#a-second-reading-of-the-audits-changes-and-the-last-commits) has checked these.

| what | why | change |
| --- | --- | --- |
| `answers_keep_to_their_quota` | Its merger was heard for three slots before the attack, and supplied nothing. Both of its followers had shunned it by then, as their API showed, and never asked it | Each of two victims hears it only from just before its slot, and each must give a case. The first sum is too large to be thin. Requests that come long after the answers no longer pay for them. A node takes 71 of 144. One built with a quota of 264 takes 263 and is caught, though by the old count 792 were paid for |
| `a_clock_that_was_ahead_costs_eight_slots` (P97) | **The clause was wrong.** It played on the development chain, whose time is the machine's. The guide has said since 0.1.0 that a *chain* which was ahead costs a restart | The same leap, on an external chain, with one slot less to recover. `a_chain_that_was_ahead_costs_a_restart` keeps the old story, and demands the reason `barred_for_long` and votes after a restart. **It no longer demands votes there without one** |
| `starved` | Five restarts in six come before any vote has been read at all nodes, so about three runs in five had no case of catching up (calculated) | One more episode, at 0.7 of a slot. The others are the same |
| the hijacker (P5) | It closed each port as it left, and could miss a request. That was the likely cause of P5's one failure, and is still not proven | It goes on reading them |
| `a_merger_that_supplies_nothing_is_shown_as_shunned` | The core shuns nobody in a slot with a fault, and the clause of the quota makes one. That is the likely cause of the failure above | The same demand, on a stage with no cut |
| the client, and `audit/all` | Late readings | The client has priority, and each run has cores of its own |

## Fourteen runs with the cheaper waves

At `ed8c81a7`, once each on fresh seeds and 32 cores. The core's author started them, and changed no clause. These 13 pass: `plain`, `flood`, `rest`, `pauses`, `mergers`, `bridges`, `builders`, `doubled`, `honest`, `late`, `restarts`, `asked` and `unseen`.

**`hostile` fails** (seed 518783402): `answers_keep_to_their_quota` found no case to judge, as in the check below. It has since been [traced](#clauses-and-clients-that-changed).

## Three fixes attacked, and nodes short of CPU

A model that wrote none of the code attacked the three fixes of the next section, and played most of the audit, with two new runs: `starved` and `upgraded`. The binary was of the dev profile.
**All runs had two cores, and most shared them with a second run,** which is fewer than the audit's client needs. No signer signed a conflict, and no aggregate was false.
At `32e6b7f3` the scripts that had shown the faults of 0.1.0 passed, given the nonce and `keys begin-record`: eleven cases of wrong answers, the late launch, the ceiling of checks and 200 readers. Nine cases of files passed at `1c6ecaa3`.

### What was found

1. **A wrong registry for good.** The first start after an upgrade had a network file that lacked one node. That node's deposits went into the log with no operator, and under the right file the log still won.
   A chain's post under such a file did the same. A change now lists the operators that it left out, and is taken again if one is on the roster. Kills, failed writes and syncs, a full disk, a torn log and wrong clocks lost nothing.
2. **A node that was merely behind served half a slot as final.** It restarted with 50 confirmed votes that no peer had, and got its peers' digests of 50 others, but no packet with votes. Digests were compared by count, in the node and in the core.
   In a resumed slot the node now counts only votes that a peer has sent or shown. The core still goes by count, so by reading, new votes of a node's clients can hide as many in a slot that it has not resumed. A rival batch excused no other vote.
3. **A vote was denied** that a node other than its operator had confirmed before a restart. The limits excused that, but the vote was on its disk. [It is now named](limits-read-again.md#the-nine-that-are-left).

The fix of the false alert held: a vote that a pause costs just after a restart is still counted. The three fixes above are the tester's own, and nobody else has tried them.

### The runs

| binary | run and seed | result |
| --- | --- | --- |
| `32e6b7f3` | upgraded 493855889; asked 309155489 and 873574511, one clause each | **failed** by findings 1, 2 and 3 |
| | asked 49012708, rebooted 331035810, one clause each | passed |
| that, with the fixes | upgraded 493855889, asked 943096651, restarts 295014515, starved 606841284, restored 348215711, rebooted 415461652, quorums 381161613, members 13360582, newcomers 847433025, unseen 149247507 | passed |
| | flood 93983471 | **failed.** The client was up to 740 ms late: 49 late readings, 17 undecided, 4 votes of remote signers that were late out of its proxy, and 3 digests sent after their slot. `packed_forms_agree` broke once by its own fault (below) |
| `1c6ecaa3` | upgraded 21664711, asked 841250831, keys 593417342, rebooted 393023852, restored 521877220, beacons 343805030, small 329888345, operators 961508109, confirmed 686143256, changes 448579053, alone 204229772, leaps 199150994, late 434547944, skew 678823797 | passed |
| | spares 748054094, harsh 43532211 | **failed** in P100 and P97 only, as before |
| | rest 808138671 | **failed:** two misses of 217 across a single bridge in twelve rows. One of those nodes had all votes 80 ms late. That fits [bug 49](bugs/49-bridges.md), but 0.1.0 had none, on more cores. Not traced further |
| | overlaps 623240056 | **failed.** The client followed `split` events with no token, which a builder now refuses, so it never sent a builder's batch again. It also stood still for 1.7 s. With the token, and alone on the cores, that seed passes |
| | pauses 766021306, mergers 520075863, bridges 733093288 | **failed** in `every_node_was_read` only |
| | doubled 373995837 | 12 cases **undecided,** with the client up to 490 ms late |
| | honest 363521203 | **failed:** one of 20 votes that were sent in turn missed the deadline. Replies took about 90 ms, so it was sent at 0.57 of the slot |
| | hostile 139012269 | **failed:** `answers_keep_to_their_quota` found no case, since no follower had asked its merger by a tenth of the slot. Why not was not traced |
| | builders 24120769 | **failed** in late readings, and two remote signers' votes of slot 1, which go through the client |
| | crashes 741532028 | passed |

Not played: `plain`, `shared-keys`, `beacon`, `stops`, `one-way`, `last-holder`, `last-follower`, `lab` and `simulated`. Those, and all that failed by a late client, need about four cores each.
`starved` stops each node for four turns of 10 ms in five, and some for 39 in 40. Its load is the audit's, which is light, so it tries late and slow nodes and not a collapse.

### Equal marks, traced

`digests_are_as_documented` once failed at 0.1.0 with a reply whose marks equalled ours (`plain` 356349619, `flood` 93983471). Those records are gone, and it did not recur. But in `flood` above, 33 of 645 true digests got such a reply, and each time the node's reading changed during the exchange.
It had counted votes that its digest did not hold yet, and then rightly does not agree. The clause excused that in all but a slot's fourth exchange. A late client gets that far: 37 times here, 5 of them with a change. So a right node would fail about one run in three (calculated).

| clause | change | why |
| --- | --- | --- |
| `digests_are_as_documented` | The fourth exchange is excused like the others. In return the next reading must have more votes, and not merely differ, and each node must agree at some time. One more plant | See above |
| `packed_forms_agree` | If the node's clock is still in the slot, the reply must lie between the readings before and after it | It demanded the final votes of a node whose clock was a slot behind |

On the record of `flood`, both catch all their plants. A [second reader](changed-tests.md#a-second-reading-of-all-changes-since-32e6b7f3) has checked both.

## The time, quorums, members and boot

A model that wrote none of this code played a part of the audit at `3190dd2b`, and four new runs: `rebooted`, `quorums`, `members` and `newcomers`. The binary was of the dev profile.
All runs shared seven cores with each other, and some with a build, under a load of 15 to 55 on 32. Only `pauses` and `restarts` had a load of votes; the others have seven nodes or fewer.
No key voted twice, no vote was denied, no quorum was early or told twice, and no certificate was false.

### What was found

1. **Confirmed votes that no node served.** A node that is cut off takes a batch, serves it, and restarts at 0.3 of the slot, as the cut heals. Its peers hold a batch that shares one key with it.
   The node gave a 503 for that slot, even two slots after its end, and with no kill it gave a 200. [The rule for a resumed slot](across-a-restart.md#a-slot-in-which-no-peer-agrees) needed the rival to be in one of its two lives, and here it was in neither.
   Where a peer's sum overlaps its own votes in part, it is now enough to have been sent it. The node must still have been in touch for the last third, no digest may show more, and the slot is not `witnessed`.
   The first form of the fix compared all that peers had sent, and a second reader found that it let a node answer that was merely behind. No test shows that such a node now refuses, and the audit was not played on the second form.
2. **Following the changelog lost a chain's changes.** It lets `change-*.json` be deleted after one start, but they moved into the log only with the chain's next post. A start, a stop and that deletion left 0 of 30. They now move at the start.
3. **A false alert.** If the wait for the peers' time outlasted the slot of a restart, the node warned of `signer_late` and raised `sealcast_own_votes_left_out_total`, though that vote had been delivered. A barred slot no longer counts as missed.
4. **The manual promised that a node's certificates show both quorums** where a third of the stake votes twice. All three nodes showed only the value that they had counted first. The manual now says so: a node is not owed an equivocator's second vote.

A second tester has [tried those three fixes](#three-fixes-attacked-and-nodes-short-of-cpu).

### The runs

| run and seed | result |
| --- | --- |
| pauses 800464902, restarts 211674745, asked 801293855, newcomers 877262286 | passed |
| restored 327393778 | **failed** in `exported_keys_stay_retired`, 2 of 8. The new clause passes on that seed |
| rebooted 624075587, members 472448266 | **failed** by three wrong clauses. The new ones pass on those seeds |
| quorums 956612099 | **failed** twice by finding 4: first with no cut, where the API refuses the second votes, and then with one. It passes with the clause for the new promise |
| asked 258504245 (refused and late votes) | passed |
| asked 928256350 (a rival batch) | **failed** by finding 1, and passed after the fix, as did 837048795 (served votes) |
| rebooted 383722144 (the alert) | passed with a restart at half the slot, **failed** by finding 3 with one at 0.9 and a silent peer, and passed after the fix |
| a script that kills the migration at its writes and its sync, and tears its log | 15 cases passed before the fix of finding 2, and 13 after it |

A reboot was played by changing the boot id in `known-time`, and NAT by the packet filter on loopback. Not played: `--watch-epochs` itself, quorums beside a beacon chain, members under a flood, and all other runs of the audit.

### Clauses that were changed

Only the first has had a second reader.

| clause | change | why |
| --- | --- | --- |
| `steady_nodes_witness` ([below](#the-refusal-that-was-left-open-and-p121)) | none | Accepted. It excuses only a `false` that is true, of votes that no promise covers. It held in 485 cases, and caught its plant |
| `exported_keys_stay_retired` | A peer is up | With none, keystores now wait. Its two controls failed, and its other six cases proved nothing |
| `keystores_wait_only_for_a_peer_or_the_operator` | It leaves out the slot of the reboot | That vote was the earlier life's, sent again from the record |
| `only_a_true_credential_makes_a_member` | A copy of the credential in use must get `key_in_use`. The false ones are now dated later, and must get `bad_signature` | A node refuses those that are no later before it checks them |
| `a_roster_node_behind_nat_votes` | Packets to the node are dropped as they are sent | The filter had dropped replies too |
| `stake_that_votes_twice_counts_once_for_each_value` | Both quorums must show at some node, and not at each | **Weaker,** as the promise is (finding 4) |

## The refusal that was left open, and P121

Finding 3 below is [traced and mended](across-a-restart.md#a-slot-in-which-no-peer-agrees), by the one who reports it here.

`steady_nodes_witness` was wrong. It demanded `witnessed: true` of a steady node that lacks a vote which a peer holds, where the reference says that the mark is `false`. That happens to votes of a slot's last moments, which no promise covers.
It now allows `false` only if the node's final reading does lack a vote that one of its peers' has, and no node had served any such vote by three quarters of the slot. Its plant, which makes every mark `false`, is unchanged. A [second reader](changed-tests.md#a-second-reading-of-all-changes-since-ffd814b5) has checked this. No run below played it.

| run and seed, at `fb45f217`, in the dev profile on two cores | result |
| --- | --- |
| asked 837048795 (served votes) | passed |
| plain 356349619 | **failed:** `every_node_was_read`, 3 of 1,062, all in slot 2. Every other clause that was tried held |

So the equal marks that `digests_are_as_documented` once met on that seed did not recur in 912 cases, and are not traced. By reading, a node replies so when it is not ready, and it stops being ready after standing still for 500 ms, which the clause cannot see on a busy machine.
It also does when it has counted more than its digest holds yet, which the clause excuses in all but a slot's last exchange. `flood` was not played.

## After the fixes of wrong answers

A part of the audit, and two new runs, `restored` and `asked`, played by someone who wrote none of those fixes. The dev profile, on six shared cores, under a load of 11 to 70 on 32.
No signer signed a conflict, no aggregate was false, and no confirmed vote was lost. One wrong answer and one lesser fault were found and mended, and one refusal is open.

### What was found

1. **A vote was denied.** An operator that is cut off takes a vote, is killed, and is back within the epoch on an empty disk, with its clock 240 ms or 1.2 s behind. By that clock it had started before the epoch, so it answered
   the inquiry as whole, and `liveness` said `false` at all three nodes that were asked. A node now dates its start by its peers' time too, with 500 ms to spare (`ff5aa995`).
   The clause passed twice before it failed: its key had voted on a fork in earlier slots, and the doubt from that hid the inquiry. Each key now votes once.
2. **After a second move, keys signed again in the first data folder.** `sealcast-history` kept only the last folder that they had left. The lock and the restart horizon still held. It now keeps all (`80e67c67`).
3. **Open: a node can refuse for good a slot that it has served.** It serves a batch, restarts at 0.36 and 0.42 of the slot while cut off, is given a batch that overlaps the first, and has peers again from 0.46.
   It never counts as caught up, and gives a 503. `openapi.yaml` allows that, and the changelog's "stays on every outlet" does not. Restarts before a sixth of the slot keep the votes. The cause was not traced.

By reading, a node other than the operator's that has restarted forgets its names, and nobody waits for it. `docs/limits.md` now says so. The two fixes are the tester's own, so no second tester has tried them.

### The runs

`c909d18f` is before the core's lag and takeover, `5d69eb39` has them, and `ff5aa995` has the two fixes too. Nothing was played on `9f6957d5`, which changes the takeover.

| binary | run and seed | result |
| --- | --- | --- |
| `c909d18f` | pauses 206583244, restarts 316019211 | **failed.** The audit's proxy dropped the new time headers, so no signer apart voted (mended in `5b53a5a0`). The client was late 1 and 13 times, and 16 cases were undecided. In `pauses` the old clause on outcomes broke 12 times |
| | plain 184474140, crashes 431472453 | stopped for that, with no verdict |
| | restored 189093860 | **failed** by finding 2. Its nine other clauses held |
| | asked 452442703 | **failed** by finding 3 |
| `5d69eb39` | pauses 95724662, crashes 773785917, leaps 889351123, confirmed 340823984, keys 9305614, unseen 307453289 | passed |
| | restarts 375964944 | **failed:** `steady_nodes_witness`, 1 of 486. Builder 13 called slot 34 unwitnessed, and did hold 2,592 votes where others had 2,596. So its answer was true. The clause stays as it is |
| | plain 136569898 | **failed, with 236 cases undecided** (below) |
| | asked 730646910 (the two clauses on restarts), 462436177 (all on denials) | the first passed, with the doubt that hid the fault; the second **failed** by finding 1 |
| `ff5aa995` | `--episodes 0`, 506238371: 40 wrong clocks, 42 restarts, two hijacks | nothing broken or undecided, and every plant caught. It says FAIL, since so short a run leaves three clauses untried |
| | asked 173768624 (restarts), 939996467 (spare), 571352518 (pause) | passed |
| | asked 837048795 (served votes) | **failed** by finding 3 |
| | restored 995253094, 229243903, 789360543, 723932623, 483594731, 569632201, 86957165, one clause each | passed |
| | restored 509627926, two clauses | **failed** by a wrong clause (below). The new one passes on that seed |

**`plain` shared its cores with the tester's own builds,** and the client was late for 267 of 1,065 readings. Its nine clauses on signing held, and so did all on counting but one that was undecided.
These broke: `late_votes_spread` 27, `signers_vote` 50, `signers_batch` 24, `forwards_within_votes` 53, `probes_are_acked` 192 and `digests_are_as_documented` 194.
Signers apart go through that client, and two readings within one slot allow no forward. The short run, with no build beside it, broke none of them. So starvation is the likely cause, but it is not proven, and a whole `plain` is still owed.

Not played at all: `shared-keys`, `flood`, `beacon`, `stops`, and the aimed runs that are not named above. Their rows in the list keep the results of `fd87f4c`, as do the rows up to P129 of those that were played.

The scripts that had shown the faults of 0.1.0 all pass, given the nonce and `keys begin-record`: eleven cases of wrong answers, the late launch, 200 readers, and 18 cases of files and streams at `c909d18f`; and the ceiling of checks at `ff5aa995`.
There, too, a folder that 0.1.0 had written was taken over in mid-slot: it served the same votes, and its import still bound on an empty disk. The 19 tests of `interop/` on watches and liveness passed.

### Two clauses that were replaced

| clause | change | why |
| --- | --- | --- |
| `steady_nodes_tell_outcomes` | `unknown` is allowed only for a vote that was cast and is not at that node, and is demanded of it if the operator could be asked | It demanded `not_seen`. `watching.md` already said in 0.1.0 that a key which may have voted "at another node too late" is `unknown`. Judged again, the record of pauses 206583244 passes it, and both plants are caught. A second reader [accepted it](changed-tests.md) |
| the clauses of P130 | The first life is one slot longer, so the slow clock cannot go back to the slot that the old disk holds | They took any vote in that slot for a second one. By its log the signer had refused the fork's value, and it sent the recorded vote again, as it should. No second reader has checked this change |

## The whole check at `fd87f4c`

That is the code of 0.1.0. The release build, eight runs at a time on eight cores of their own, under a load of 10 to 28 on 32. The reports name `c744655`, which adds only tests and prose.
Each of the 33 runs was played once, on a fresh seed, and all finished. No clause was changed. 30 passed and 3 failed.
In these runs no aggregate was false, no signer signed a conflict, no clause found a confirmed vote lost or a vote falsely denied, no process died or hung, and every plant was caught.

Of 129 promises, 122 hold, 3 are broken (P5, P97 and P100), one is only reported (P36), and 3 were not played. Those keep their old results: P31 and P32 are broken, and P80 is undecided.

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| harsh | 747263716 | FAIL | `a_clock_that_was_ahead_costs_eight_slots` 3 and 0 of 4 |
| shared-keys | 220143263 | FAIL | `merges_keep_to_turn_and_shape` 1 and 0 of 6 |
| spares | 751176887 | FAIL | `a_spare_whose_clock_is_ahead_costs_no_vote` 4 and 0 of 9 |

These passed, each with its seed: alone 634706767, beacon 944143666, beacons 127049960, bridges 653935651, builders 47104892, changes 873235911, confirmed 305385241, crashes 365607283, doubled 789580725, flood 634723428, honest 109385965, hostile 597747805, keys 5016941, lab 63007703, last-follower 505891414, last-holder 223169921, late 497050290, leaps 868928388, mergers 851391853, one-way 969514206, operators 340364665, overlaps 40466326, pauses 305792329, plain 214943375, rest 770270706, restarts 864708884, skew 107753044, small 551826093, stops 630442108, unseen 283706568.

- **P97 and P100** are known issues, bugs [45](bugs/45-clock-a-day-ahead.md) and [32](bugs/32-spare-whose-clock-is-ahead.md). In both, the signers' logs say that a clock which was far ahead has barred them.
- **P5 is newly broken, and its cause is not proven.** In slot 87 the audit had node 1's identity, and sent node 4 a merge of two valid votes as an answer, though it had heard no request for them. Node 4 served them about 115 ms later, and then the others did.
  The two merges that it pushed at that moment, out of turn and across subtrees, were refused.
  As the code reads, `route` in `column/intake.rs` takes such an answer only if the node has asked that peer for one of its seats. The audit excuses a request that it hears, but it had just closed four connections in 0.8 s, and misses what is sent to a closed one.
  So probably the node did ask, and the fault is the audit's. The record does not have the node's requests, so the promise counts as broken. No test shows this, and no fix was tried.
- **P121 held,** but nothing has mended what broke it at `849333f`, and that case needs a vote in a slot's last moments.
- **The one change to the code since `849333f`,** in a signer apart's wait for a slow node ([bug 313](bugs/313-a-clients-vote-by-an-old-time.md)), is in these binaries. But the audit asks for no vote through the Remote Signing API, and so does not try it.
  Nor does a promise that holds here say anything of [the other faults that it does not play](#what-the-audit-does-not-play), or lift a [known issue](../docs/known-issues.md). The core has changed since P31 and P32 were simulated.

## The whole check at `849333f`

The release build, eight runs at a time on eight cores of their own, under a load of 5 to 22 on 32. The reports name `83ab923`, which adds only tests and prose.
Each of the 33 runs was played once, on a fresh seed, and all finished. No clause was changed. 30 passed and 3 failed.
In these runs no aggregate was false, no signer signed a conflict, no clause found a confirmed vote lost or a vote falsely denied, no process died or hung, and every plant was caught.

Of 129 promises, 122 hold, 3 are broken (P97, P100 and P121), one is only reported (P36), and 3 were not played. Those keep their old results: P31 and P32 are broken, and P80 is undecided.

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| alone | 404143060 | FAIL | `steady_nodes_witness` 1 and 0 of 152 |
| harsh | 975813286 | FAIL | `a_clock_that_was_ahead_costs_eight_slots` 3 and 0 of 4 |
| spares | 221290929 | FAIL | `a_spare_whose_clock_is_ahead_costs_no_vote` 4 and 0 of 9 |

These passed, each with its seed: beacon 863469038, beacons 380448524, bridges 157294847, builders 254147486, changes 266742795, confirmed 98608883, crashes 525120395, doubled 16632005, flood 635137695, honest 971318012, hostile 589189676, keys 808973752, lab 625745232, last-follower 374210307, last-holder 768286865, late 785408063, leaps 951627118, mergers 224160121, one-way 495533555, operators 112309543, overlaps 934551565, pauses 185933541, plain 299838272, rest 399397867, restarts 226462199, shared-keys 881115629, skew 251317671, small 424126866, stops 250058916, unseen 361345699.

- **P97 and P100** are known issues, bugs [45](bugs/45-clock-a-day-ahead.md) and [32](bugs/32-spare-whose-clock-is-ahead.md). In both, the signers' logs say that a clock which was far ahead has barred them.
- **P121,** as at `3a45ba5`. A steady builder said `witnessed: false` of slot 5, and then of the next while that ran. Another node had taken a vote at 3,987 ms, and alone ended with 2,757 votes for the others' 2,756.
  So the builder did lack a vote, and its answer is the safe one, but the clause allows a steady node no `false`. Probably that node's digest showed the vote, for which [bug 180](bugs/180-denied-while-behind.md)'s rule makes a builder disown the slot. The record has no digests to prove it. No test shows this.
- **P49 and P50 hold again.** Nodes restarted on their own disks at 0.8 and 0.88 of a slot and counted their votes again, and no steady node refused an answer. So do the eight others that newly broke at `a71e6dc`. The audit's own faults that are named below are not mended.
- **One later change to the code** was not in these binaries. `fd87f4c` undoes a signer apart's longer wait for a slow node, with which a tester had made it **vote twice** for a client ([bug 313](bugs/313-a-clients-vote-by-an-old-time.md)).
  The audit asks for no vote through the Remote Signing API, and so did not find that. Nor does a promise that holds here say anything of [the other faults that it does not play](#what-the-audit-does-not-play), or lift a [known issue](../docs/known-issues.md).
- **The core has changed** since P31 and P32 were simulated, by the mends of bugs 348, 349, 404 and 405 among others.

## Fourteen runs at `3a45ba5`

That code has the mends of bugs 180, 316, 329 to 332 and 355 to 359. The release build, four runs at a time on seven cores, under a load of 44 to 166 on 32. Each was played once, on a fresh seed.
The other runs were not played, so the list does not have these results.

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| restarts | 135072725 | FAIL | `steady_nodes_tell_who_voted` 10 and 0 of 974; `steady_nodes_tell_outcomes` 10 and 0 of 487; `steady_nodes_witness` 1 and 0 of 484 |
| shared-keys | 283165616 | FAIL | `packed_forms_agree` 1 and 0 of 174 |

These passed, each with its seed: alone 340445968, confirmed 177118667, honest 174474305, keys 35108328, leaps 717394587, operators 135474719, overlaps 279208548, pauses 98512533, plain 729662819, rest 342053534, small 761357575, unseen 278212836.

- **P49 and P50 broke in a new way.** A node restarted on its own disk at 0.92 of slot 9, and counted its 400 timely votes again. Its signer was barred in slot 10, and all ten steady nodes gave a 503 for that slot in place of "did not vote".
  Probably [bug 180](bugs/180-denied-while-behind.md)'s mend took the restored votes for late ones, and awaited their keys.
- **P121.** A steady builder said `witnessed: false` of slot 32, in which another node took a vote at 3,995 ms. That was not traced.
- **P9** failed by a fault of the audit, which is not mended. It takes the slot for ended, but that node's clock was 4 s slow, and it gained votes in the 25 ms between the two readings.

## A fresh clone at `a71e6dc`

With no test vectors beside it, on two cores of a busy machine, both of the README's commands passed at the first try. `devnet` took 14 min 37 s to build.
The tests took 15 min 19 s to build and about as long to run: 1,332 passed, and 55 are left to CI. Every Rust test that the known issues name is among them.

## The whole check at `a71e6dc`

The code is that of `b8a4739`. The release build, eight runs at a time on seven cores, **under a load of up to 491 on 32.** Those cores were hardly ever idle, the host took up to 16% of their time, and the first two tries of `rest` shared them.
Each run was played once, on a fresh seed, except the new `rest`. No clause was changed. No aggregate was false, no signer signed a conflict, and no process died or hung.

Of 129 promises, 113 hold, 14 are broken, one is only reported, and P80 keeps its old result. Four of the 14 are known issues (P31, P32, P97 and P100). The other ten held at `b8a4739`, and are traced below.

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| beacon | 371102931 | UNDECIDED | `delivered_by_two_thirds` 0 and 1 of 310 |
| flood | 549972282 | FAIL | `forwards_within_votes` 59 and 0 of 1,142; `delivered_by_two_thirds` 13 and 490 of 4,464; `late_votes_spread` 39 and 0 of 4,400; `signers_vote` 12 and 0 of 962; `every_node_was_read` 275 and 0 of 1,079; `signers_batch` 4 and 0 of 392; `probes_are_acked` 163 and 0 of 1,050; `digests_are_as_documented` 164 and 0 of 1,050 |
| harsh | 450080731 | FAIL | `a_clock_that_was_ahead_costs_eight_slots` 3 and 0 of 4 |
| hostile | 545129523 | FAIL | `singles_through_a_spare_node_arrive` 15 and 0 of 78; `cuts_and_evidence_keep_to_their_quota` 1 and 0 of 12 |
| plain | 211514048 | FAIL | `forwards_within_votes` 36 and 0 of 1,132; `repeats_cost_nothing` 1 and 0 of 4; `delivered_by_two_thirds` 0 and 287 of 4,224; `signers_vote` 19 and 0 of 936; `every_node_was_read` 331 and 0 of 1,069; `signers_batch` 8 and 0 of 364; `probes_are_acked` 187 and 0 of 1,110; `digests_are_as_documented` 184 and 0 of 1,110 |
| restarts | 627957908 | FAIL | `signers_vote` 3 and 0 of 504; `steady_nodes_tell_who_voted` 5 and 0 of 972; `steady_nodes_tell_outcomes` 5 and 0 of 485 |
| shared-keys | 997262083 | FAIL | `forwards_within_votes` 44 and 0 of 1,140; `repeats_cost_nothing` 2 and 0 of 4; `delivered_by_two_thirds` 63 and 83 of 4,136; `late_votes_spread` 11 and 0 of 4,056; `refused_after_the_end` 240 and 0 of 2,191; `signers_vote` 33 and 0 of 946; `every_node_was_read` 189 and 0 of 1,052; `probes_are_acked` 140 and 0 of 1,020; `digests_are_as_documented` 144 and 0 of 1,020 |
| simulated | 611183531, 517613780, 762839422 | FAIL | `small_random_networks_deliver` 27 and 0 of 992; `a_censoring_fifth_causes_no_miss` 1 and 0 of 1; `full_networks_deliver` 1 and 0 of 3 |
| spares | 929188504 | FAIL | `a_spare_whose_clock_is_ahead_costs_no_vote` 4 and 0 of 9 |
| stops | 732066729 | UNDECIDED | `delivered_by_two_thirds` 0 and 14 of 368 |

These passed, each with its seed: alone 547199580, beacons 699394321, bridges 435531312, builders 640069209, changes 511902689, confirmed 542277864, crashes 57495450, doubled 278063560, honest 196239636, keys 405609124, lab 573113733, last-follower 961461732, last-holder 35866977, late 628663242, leaps 283641980, mergers 670674569, one-way 139762476, operators 740319299, overlaps 888664362, pauses 638970130, rest 737389444, skew 884784929, small 990063759, unseen 115914936.

- **P14, P15, P18, P35, P37 and P69: the audit's own client was starved.** In about 30 slots of each of `plain`, `shared-keys` and `flood`, its requests waited 0.3 to 3.2 s to leave. It feeds the chain and carries the separate signers' votes.
  Two of its readings then fell into one slot, for which P14's clause allows no forward, and its replays came after the slot's end. All 240 cases of P37 are such replays, in one slot. Votes were lost for good in slot 80 of `flood`, where it stood still for 2.6 s.
  Not every case was traced. In `restarts`, three signers' first start ran into slot 1. `beacon` and `stops` lack timely readings.
- **A control** played those three standard runs on the same seeds, with no other run beside them, under a load of 58 to 362. It replaces no verdict. `plain` and `flood` passed. **`shared-keys` failed again,** with 12 cases each of P18 and P35, all for one vote of slot 17.
  That is a fault of the audit, which is not mended. Its stranger says hello at 0.28 of the slot and sends a vote once at 0.3, without waiting for a welcome. Both times node 5 was restarting, and listened only after that hello. A node [drops such a payload](../docs/datagrams.md), and did not acknowledge it.
- **P49 and P50.** A node woke at 0.88 of slot 34 and cast 640 votes, of which 158 reached some nodes before the end. Five steady nodes that had none of them gave a 503 in place of "did not vote". That answer is the safe one ([bug 180](bugs/180-denied-while-behind.md)), and the clauses allow a steady node no refusal.
- **P17.** A follower checked 200 singles that lay inside a sum which it held, where its own requests had paid for 163. Two other nodes then checked as many, so it probably checked them to serve them. The promise allows that within a quota, and the clause does not. Why they were wanted was not traced. No count changed.
- **P90.** The starved audit took 35 s to sign its votes, and posted them after their slots had ended.

**P31 and P32, simulated.** At 2,500 nodes, on seed 523725850, `larchmont` (one slot) and `larchmont-day` (five) pass. `larchmont-day-faults` (four) has one miss, by 20 ms, and lacks a late vote 23 times.
The first slot of `larchmont-censor` (281573173) has 27,835 misses in 128,512, and 45,517 of the censors' own validators; 112,173 lack a late vote. Of those two kinds of miss, 43,139 were for good. So [bug 60](bugs/60-censoring-fifth.md)'s mend shows no gain at full size.
Of 992 small networks from 784559549 on, 2 miss (784559897 and 784559960, whose votes all came later), 8 lack a late vote, and 21 an attacker's honest one.

**P128 and P129** have clauses now, in `rest`. None of them has a plant. Its first draft (128004459) failed two: one could not start, for a wrong key in its network file.
In the other, the only beacon node took three slots over every answer about duties, and **no vote was cast from the next epoch on,** for as long as that lasted. The guide promises only the committees that the node holds.
So that clause now has a spare, and another has none and a delay of 1.2 slots, as in [bug 155](bugs/155-signer-apart-waits-for-duties.md).

## The whole check at `b8a4739`

This is the code after two mends were undone. The release build, nine runs at a time on eight cores, under a load of up to 26 on 32, as CI ran on the same machine. Each of the 32 runs was played once, on a fresh seed, and all finished. No clause was changed.
30 passed, and 2 failed by known issues: in both, the signers' logs say that a clock which was far ahead has barred them.

Of 129 promises, 121 hold, 2 are broken (P97 and P100), one is only reported, and 5 were not played. None is newly broken.
P31, P32 and P80 keep their old results, and the audit has no check of P128 and P129. [What it does not play](#what-the-audit-does-not-play) is as before, and includes the faults behind the two undone mends.
Beside a real Lodestar, the split passed, and **`real_chain.py` failed 2 of its 13 tests** after the two Lodestars had forked. [The cause](beside-a-chain.md#the-failed-run-traced) was a block that one of them dropped.

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| harsh | 540247473 | FAIL | `a_clock_that_was_ahead_costs_eight_slots` 3 and 0 of 4. Bug 45 |
| spares | 159664597 | FAIL | `a_spare_whose_clock_is_ahead_costs_no_vote` 4 and 0 of 9. Bug 32 |

These passed, each with its seed: alone 214290583, beacon 482463216, beacons 126962723, bridges 131291335, builders 879226748, changes 906452988, confirmed 830412940, crashes 599263176, doubled 368495706, flood 463153161, honest 902378972, hostile 190204349, keys 758914981, lab 524179174, last-follower 398828466, last-holder 469090659, late 178387357, leaps 51007488, mergers 753557669, one-way 742235270, operators 678486762, overlaps 436759608, pauses 283962576, plain 58279760, restarts 59350840, shared-keys 593221525, skew 723237024, small 943526369, stops 117198896, unseen 208822735.

## The whole check at `0b66e30`

The release build, seven runs at a time on eight cores, under a load of up to 53 on 32, as CI ran on the same machine. Each of the 32 runs was played once, on a fresh seed, with that commit's audit. No clause was changed.
30 passed, and 2 failed by known issues: in both, the signers' logs say that a clock which was far ahead has barred them. No aggregate was false, no signer signed a conflict, no process died or hung, and every plant was caught.

Of 129 promises, 121 hold, 2 are broken (P97 and P100), one is only reported, and 5 were not played. None is newly broken.

- **P69 held** in this check. Nothing was mended for it, so starts as slow as those at `315fa60` would break its clause again.
- **Not played** were `simulated` and the stock clients, so P31, P32 and P80 keep their old results. The audit has no check of P128 and P129.
- **Later commits** were not in these binaries. `3f9223f` undoes the mend of [bug 347](bugs/347-a-builder-drowns-as-a-false-go-between.md) and the second of [313](bugs/313-a-clients-vote-by-an-old-time.md), so it changes the core and the signer apart.

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| harsh | 821562344 | FAIL | `a_clock_that_was_ahead_costs_eight_slots` 3 and 0 of 4. Bug 45 |
| spares | 4674197 | FAIL | `a_spare_whose_clock_is_ahead_costs_no_vote` 4 and 0 of 9. Bug 32 |

These passed, each with its seed: alone 689019811, beacon 475084025, beacons 8528124, bridges 850044256, builders 17396263, changes 184457376, confirmed 972084545, crashes 219592214, doubled 796080800, flood 967402011, honest 218444254, hostile 996754434, keys 295113321, lab 41919776, last-follower 195321460, last-holder 333089968, late 793060751, leaps 270380845, mergers 626331926, one-way 128749549, operators 846418826, overlaps 322344875, pauses 576942373, plain 657471854, restarts 169605638, shared-keys 229285748, skew 708521078, small 137567533, stops 32538007, unseen 242565302.

### What the audit does not play

These kinds of request and fault are behind bugs 76 to 79 and 300 to 364, and by reading the audit, it has none of them. So a promise that holds above says nothing of those fixes. They rest on the project's own tests, and on the testers whom their pages name.

| bugs | not played | the nearest that is |
| --- | --- | --- |
| 76, 77, 346, 347 | Many builders, thousands of singles or rival batches at cut-off ones, a builder that is new just before a cut, and lossy or thin links | `builders`: two that have met, with an honest load |
| 78, 79 | Mergers that restart just after acknowledging a guest's singles, or where one follower cast a committee's only votes | `mergers` and `restarts`, under the usual load |
| 300 to 303, 310 | Any watch beside a beacon chain, and a watch through two nodes | `small` and `keys`: one node, no beacon chain |
| 304, 315 | A stuck beacon node and a refusing spare at once | `beacons`: one fault at a time |
| 307, 314 | A stall or pause past the time for aggregates. No clause judges the aggregates that are published to a beacon node | `votes_reach_the_chain`, for singles |
| 308, 313, 315, 343, 363 | Votes and aggregates through the Remote Signing API | blocks through that API, and votes through the node's own |
| 305, 311, 326, 341 | A data folder that is removed or moved under a running process, and a disk that hangs | disks that are swapped between lives, full, slow or failing |
| 312, 342, 344 | A vouch after damage, and damage to a saved change | a vouch on an empty disk, and a damaged signing record |
| 320, 323, 324, 330, 361 | A lone node's answers while its keystores open, overlapping batches before a kill, and a stop of the only live merger or of a signer in mid-post | `confirmed`: singles, on twelve nodes; `stops` |
| 328, 329, 331 | The outcome of a batch that a sum cuts across, two nodes that the roster lacks, and loss of only long datagrams | `overlaps`; `unseen`, with one such node |
| 321, 340, 345, 362 | A proxy that buffers or holds replies, a slow head beside slow clocks, and a first node that was never fed | `small` and `spares`: nodes that die or hang |
| 306, 322, 325, 327, 360, 364 | The wording of warnings, `doctor`'s verdicts, certificates, an embedded node, and commands on the wrong folder or during a start | `operators`: bad input to commands |

## The whole check at `315fa60`

The release build, five runs at a time on six cores, under a load of 11 to 81 on 32. Each of the 32 runs was played once, on a fresh seed, with that commit's audit.
27 passed, 2 failed by known issues, 2 by the audit's own faults, and 1 by starts that were slower than its clause allows. No aggregate was false, and no signer signed a conflict. No process hung, and one refused to start.

Of 129 promises, 120 hold, 3 are broken (P69, P97 and P100), one is only reported, and 4 were not played. P80 has [its own part](#stock-clients-at-315fa60).

- **Builders that are cut off together now deliver** (P21, P22 and P35). Ten more runs of `builders` followed on fresh seeds, and all passed, with no timely or late miss in 12,880 cases
  (938218600, 277442817, 396170507, 358979573, 7425694, 754896754, 223470991, 764975821, 1615721 and 727247137). They have two builders, which had met before the cut. [Bug 54](bugs/54-builders-carry-nothing.md) still breaks those promises in other cases.
- **`digests_are_as_documented` held** in all 648 cases of `flood`, and in the 1,398 of the other two standard runs. That does not explain its one failure at `379bd58`.
- **Not played** was `simulated`, so P31 and P32 keep their old results. The audit has no check of P128 and P129. Later commits were not in these binaries.

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| harsh | 856370457 | FAIL | `a_clock_that_was_ahead_costs_eight_slots` 3 and 0 of 4. Bug 45 |
| plain | 604710216 | FAIL | `every_node_was_read` 0 and 0 of 1,073, plant not caught. The plant was wrong (below) |
| shared-keys | 307775474 | FAIL | `signers_vote` 3 and 0 of 976. Slow starts (below) |
| spares | 891872618 | FAIL | `a_spare_whose_clock_is_ahead_costs_no_vote` 4 and 0 of 9. Bug 32 |
| stops | 389140780 | FAIL | `votes_reach_the_chain` 17 and 0 of 2,651; `delivered_by_two_thirds` 0 and 4 of 418; `ends_only_when_told` 1 and 0 of 64. The audit's own export (below) |

These passed, each with its seed: alone 170521859, beacon 742130384, beacons 452009416, bridges 801516531, builders 145519732, changes 374543410, confirmed 21957995, crashes 209522006, doubled 585080574, flood 123325307, honest 943107702, hostile 109255787, keys 259507890, lab 978481332, last-follower 617059873, last-holder 566327129, late 459226320, leaps 625532252, mergers 594481235, one-way 893581911, operators 88694097, overlaps 367685107, pauses 992157862, restarts 327550989, skew 189365080, small 460194123, unseen 337886452.

**Slow starts (P69).** Three nodes began 0.74 to 0.78 s before a slot, and sat it out. Their signers started 0.29 to 0.43 s after their processes, where that run's median is 0.11 s, and so within the last 500 ms, which count as the next slot.
The operator's guide says just that, but the clause allows a start only 200 ms. A clause that went by the signer's own word would be looser, so it stays, and the run has failed.

**The export.** The audit exports from a copy of a disk while it restarts that disk's signer. Since [bug 243](bugs/243-export-while-the-keys-sign.md), an export also locks the keystores, which the two shared. Once the export came first, so the node ended with code 2, and lost 17 votes.
In the other 23 cases the export was refused, so that `exports_cover_earlier_lives` saw hardly any. It [now has a copy of the keystores too](changed-tests.md#the-check-at-315fa60). With that, `stops` (591783411) and `beacon` (370264112) passed,
and 38 exports by command were judged, where there had been one. The list counts those two runs. The node's message in such a case names "another signer", and not an export.

**The plant.** It took away one reading at two-thirds of slot 1, and in this record there were two. It now takes all. Judged again, the same record passes.

### Stock clients at `315fa60`

All 55 tests of `interop/clients` were played, in two or three lanes on six shared cores. **P80 stays undecided:** by each test's last result, 51 passed, 2 were skipped as they only record, and 2 failed.

At first 38 passed and 15 did not. Our build of Lodestar hashed slowly, and took up to a minute to make its genesis state.

| tests | what happened |
| --- | --- |
| 11, of shares, restarts and the outage | Lodestar had not started in 60 s, so no node ran |
| 2, of the share of 50% | It started in slot 6 and its clients in slot 8. That slot's votes were lost, also those that did not go through Sealcast |
| `test_every_vote_is_gathered` | The signers started 1.1 and 0.8 s before genesis, and sat out epoch 0. By reading, a start within a slot of genesis does so, as on an external chain. The operator's guide now says it |
| `test_the_chain_reorganised_and_finalised` | The test was wrong: the node gave the block that it held back to the spare, so no reorg came. It [now holds it at both](changed-tests.md#the-check-at-315fa60) |

With that build and that test mended, those four files were played once more, on the same binary. Of their 27 tests 25 passed, among them all of `real_chain.py`. The two others were not played again:

- **An orderly restart lost the rest of its epoch,** as the chain had not justified epoch 2, which [the guide](../docs/guides/operator.md#a-chain-that-is-not-justifying) allows. The stock client that holds most of the chain, and uses no Sealcast node, had skipped slot 22.
- **`doctor` was not content** at the share of 100%, and rightly: Lodestar's client had skipped slot 43, as its last task had taken over a slot. Why it did was not traced. Every judged vote was in a block.

## The whole check at `379bd58`

The release build, eight runs at a time on 16 cores, under a load of 35 to 101 on 32. Each of the 31 runs was played once, on a fresh seed, with that commit's audit. `unseen` is new, and followed on the same binary.
Of the 32, 28 passed, 3 failed by known issues, and `flood` failed by one digest. No aggregate was false, no signer signed a conflict, and no process died or hung.

Of 129 promises, 118 hold, 5 are broken (P21, P22, P35, P97 and P100), one is only reported, and 5 were not played. None is newly broken. P121 to P129 are new.

- **P22** shares its count with P21, and had no miss of its own: where builders were the only bridge, 96 timely misses have become none. It stays broken, since bug 54 still breaks it in other splits.
- **Not played** were `simulated` and the stock clients, so P31, P32 and P80 keep their old results. The audit has no check of P128 and P129.
- **Later commits** were not in these binaries. They begin with `9b20df7`, which changes the signer's horizon.
- **Judged again** were the records of `alone` and `restarts`, with the two new clauses on `witnessed`, and those of the three standard runs, with the mended plants. No verdict changed.

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| builders | 515093791 | FAIL | `delivered_by_two_thirds` 5 and 0 of 1,288; `late_votes_spread` 10 and 0 of 1,288. Bug 54: all are in slots 3 to 5, where the builders are cut off together |
| flood | 697889819 | FAIL | `digests_are_as_documented` 1 and 0 of 678. We take it for the clause's fault (below) |
| harsh | 908116102 | FAIL | `a_clock_that_was_ahead_costs_eight_slots` 3 and 0 of 4. Bug 45 |
| spares | 61183246 | FAIL | `a_spare_whose_clock_is_ahead_costs_no_vote` 4 and 0 of 9. Bug 32 |

These passed, each with its seed: alone 768430490, beacon 716439087, beacons 988201226, bridges 613964502, changes 105298083, confirmed 739943369, crashes 264222701, doubled 547063738, honest 568071721, hostile 100891159, keys 94371392, lab 557087279, last-follower 973193055, last-holder 969428352, late 775586412, leaps 841883113, mergers 820623077, one-way 509488267, operators 372800530, overlaps 901422755, pauses 367010931, plain 566807960, restarts 313111945, shared-keys 58229682, skew 736779544, small 452373680, stops 144580274, unseen 777633531.

**The digest.** In slot 31, 0.9 s after a split had healed, node 11 was sent the digest of what it had just served, and replied with the same marks instead of none. Within 30 ms of that first reading it served 160 votes more.
A node rightly does not agree while it has votes that the digest does not cover, but the record does not show whether it had these yet. It had gained votes in all four exchanges, and the clause never excuses the fourth.
That rule keeps the clause strict, so it stays, and the run has failed. No numbered promise rests on it.

**Plants that were not caught.** Under load, a tester's `plain` (760831111) and `flood` (419253607) had failed because `delivered_by_two_thirds` missed a plant. The plants always took slot 1, whose block had come at 0.26 and 0.28 of it.
In one, the sampled votes were confirmed only after one-third slot, and so were not owed. In the other, no batch had come by then. The plants [now choose their slot](changed-tests.md#the-audits-plants-and-its-new-clauses), and are caught in both records.
That `plain` still fails `every_node_was_read`, in 7 of 1,062 cases.

**That `unseen` can fail.** While it was written, it passed on this binary (398174348, and 699343156 for the staggered votes alone). On a build from before these fixes, seven of its eight clauses failed (362109843, 149341668).
Never seen to fail is `votes_of_tiny_committees_cross_a_bridge`.

## The whole check at `09d5e1d`

The release build, five runs at a time on each of two sets of eight cores, while CI had the other 16, under a load of 4 to 26 on 32.
Each run was played once, on a fresh seed, and no clause was changed for it. Of 31 runs, 28 passed and 3 failed, each by a known issue. No aggregate was false, no signer signed a conflict, and no process died or hung.

Of 120 promises, 111 hold, 5 are broken (P21, P22, P35, P97 and P100), one is only reported, and 3 were not played. P18 and P120, which bug 70 broke, now hold.

- **Not played** were `simulated` and the stock clients. So the list keeps P31 and P32 as broken at `956593b`, and P80 as undecided at `5401b0a` and `49054f1`.
- **A promise that holds here held in these cases.** The [known issues](../docs/known-issues.md) break some of them in others, such as P19 (bug 49), P47 (bugs 1 and 93) and P115 (bugs 152 and 155).
- **One later commit,** `39a445e`, changes `doubts.rs` and `history.rs` so that they do not import each other. It was not in these binaries.

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| builders | 918402355 | FAIL | `delivered_by_two_thirds` 103 and 0 of 1,288; `late_votes_spread` 107 and 0 of 1,288. Bug 54: 7 timely misses where the builders are cut off together, and 96 where they are the only bridge |
| harsh | 736159092 | FAIL | `a_clock_that_was_ahead_costs_eight_slots` 3 and 0 of 4. Bug 45: the signer does not vote again after its clock has come back |
| spares | 791696036 | FAIL | `a_spare_whose_clock_is_ahead_costs_no_vote` 4 and 0 of 9. Bug 32: a spare that is an hour ahead stops the votes |

These passed, each with its seed: alone 902151830, beacon 265727373, beacons 627056292, bridges 860643995, changes 604895599, confirmed 975992696, crashes 996024672, doubled 664312852, flood 938907691, honest 525167381, hostile 450929997, keys 551173382, lab 536093653, last-follower 834778395, last-holder 767361880, late 314805247, leaps 723603489, mergers 372349659, one-way 245290432, operators 938775436, overlaps 2092259, pauses 210972369, plain 303343656, restarts 841158834, shared-keys 645236890, skew 644134687, small 169180687, stops 103700626.

## Runs between the fixes, up to `46a8fe0`

Two or three at a time on five cores, which stock clients shared, under a load of 44 to 171 on 32. The drafts are of the core that landed as `22992a0`.

| code | passed | failed |
| --- | --- | --- |
| first draft | bridges 195988793, one-way 751911742, mergers 792911709, hostile 615022642, last-follower 940490027, overlaps 824644931, late 299796816, restarts 491915822 | builders 943259214 (bug 54: 108 timely and 153 late). shared-keys 299698684 (**2 repeats were checked,** and 3 digests). plain 804651799 (2 digests). doubled 59072098 (2 refusals in a slot that the audit did not read) |
| `49054f1` | honest 141936317, small 45532589, stops 354361606, restarts 58464327 | harsh 841682054: **P97 is newly broken,** in 3 of 4 cases. The mend of [bug 45](bugs/45-clock-a-day-ahead.md) gave that up so as not to vote twice |
| second draft | doubled 844147187, bridges 257306638, leaps 477835233, confirmed 37422611, pauses 939016568 | shared-keys 319399310 (**22 misses, bug 70;** one plant found no vote to take in slot 1). builders 129407839 (bug 54: 151 timely, 1 undecided and 152 late). plain 216820541 (1 digest). hostile 991938090 (one clause found no case) |
| `46a8fe0` | plain 154444465, keys 51531809, operators 42106583, small 962012024, and changes 700003567 with the mended audit | honest 185129399 (bug 70, 3 of 5). spares 159939772 (bug 32). changes 385405231 (the audit killed one process twice, and lost its exit code) |

The digests, the unread slot, the clause with no case and the exit code were the audit's own faults, and are [mended](#clauses-that-were-changed).

- **[Bug 70](bugs/70-singles-of-a-refused-batch.md).** A batch came in time and was refused for an overlap. Its singles came 0.9 s later, as the audit's proxy had stalled, and were taken for late votes. With no fault, that repeats whenever they come after 0.4 of the slot,
  also at `956593b`. It is now P120. Its mend came after these runs.
- **The repeats.** Two nodes each checked one batch that they had counted already, after the deadline. By reading, repair now goes on then, and takes such a batch for a piece to serve. The promise allows that only if it is about to be served, which does not show from outside.
  It did not recur in 16 later cases, and nothing was changed for it.
- **Stock clients** (P80). `interop/clients` was begun at `5401b0a` and stopped after 43 of its 55 tests: 36 passed, 2 were skipped and 5 failed. At `49054f1`, 13 tests of restarts, shares and validators were played: 10 passed and 3 failed.
  Those 3 lost votes just in the slots that the stock client which holds most of the chain skipped for want of CPU. So did the first attempt's restarts, in slots 17 and 22, and the chain then justified too late for a restarted signer.
  Its shares lost votes in a slot whose block was late, as did that client. The shares of 50% and 100% were not played. This decides nothing, and needs quiet cores.

## The whole check at `956593b`

The release build, four runs at a time on five cores, while other work kept the load at 41 to 124 on 32. It is the first check with P106 to P119, and with P31 and P32 in the simulator.
No aggregate was false, no signer signed a conflict, and no process died or hung.

Of 119 promises, 108 hold, 9 are broken (P21, P22, P31, P32, P35, P49, P50, P100 and P116), one is only reported, and P80 was not tried.

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| bridges | 610513250 | FAIL | `late_votes_spread` 28 and 0 of 2,128. Bug 49: in slot 10 behind one node, and in slots 33 to 36 behind two in a row |
| builders | 552124540 | FAIL | `delivered_by_two_thirds` 144 and 0 of 1,288; `late_votes_spread` 158 and 0 of 1,288. Bug 54: 8 timely misses where the builders are cut off together, and 136 where they are the only bridge |
| flood | 439381810 | FAIL | `every_node_was_read` 4 and 0 of 1,049. The audit's own client stood still for about half a second in slot 44, and told four nodes of the block too late. So that slot was not judged at those |
| late | 669366216 | PASS | `the_last_votes_spread` 3 and 0 of 56. That clause is only reported |
| restarts | 644625766 | FAIL | `steady_nodes_tell_who_voted` 1 and 0 of 972; `steady_nodes_tell_outcomes` 1 and 0 of 486. **New,** and traced below |
| shared-keys | 349430306 | FAIL | `late_votes_spread` 45 and 0 of 4,404. 5 by bug 49, in slot 9. The other 40 are in slot 75, and traced below |
| simulated | 151350353 | FAIL | `small_random_networks_deliver` 46 and 0 of 987; `full_networks_deliver` 3 and 0 of 4. Simulated. Of the small networks, 35 lack a late vote (bug 55), 20 an attacker's honest one (61), and a lone node is ready too soon (10). At full size `larchmont` passes, `-day` has 6 misses, `-day-faults` 526 and `-censor` 42,056 (bugs 57, 60) |
| spares | 883099876 | FAIL | `a_spare_whose_clock_is_ahead_costs_no_vote` 4 and 0 of 9. Bug 32 |

These passed, each with its seed: alone 915267387, beacon 93664147, beacons 811182643, changes 342920457, confirmed 246661076, crashes 375059247, doubled 839877863, harsh 125744836, honest 505104108, hostile 57322838, keys 531644578, lab 574956230, last-follower 418804734, last-holder 484463554, leaps 229537098, mergers 914213025, one-way 346109046, operators 958085062, overlaps 578741897, pauses 386902879, plain 616032567, skew 359927598, small 28761113, stops 148452832.

**A healthy node disowned a slot.** In `restarts`, node 10 said that it had not seen all of slot 28. Earlier checks had met that twice, and found no cause. By the logs it befell about one steady node and slot in 300,
but the clause shows it only where a key that it asks about did not vote. A build with prints showed that the node found no peer that had answered: if a signature was being checked as the slot ended,
the core began the next slot, and forgot its peers, before the driver asked for them ([bug 96](bugs/96-busy-at-a-slots-end.md)). The new clause `a_busy_node_knows_who_did_not_vote` failed in 13 of 20 slots (724113643), and idle nodes refused none of 525 such questions.
That build played `changes` (793431458) and `restarts` (894447386), which passed, and `restarts` (644625766), which failed by one such refusal. It printed five such slots, that one among them, and all had this cause.

**A batch that was refused for an overlap was lost.** In `shared-keys`, two signers with keys in common were killed as their batches came, and lost their disks. One node refused a batch of four, while another had accepted singles of
the two members that overlapped. The other two votes never counted, although the promise excuses only what nobody can split. That is the kind of bug 52. The rest of those cases' votes had no such pieces; the promise excuses them, and the audit does not.

Twelve runs followed at `5401b0a`, on the mends of bugs 1, 9 and 10.

| result | runs and seeds |
| --- | --- |
| passed | harsh 710436375, confirmed 551074472, changes 468581917, operators 279804872, alone 36885274, pauses 69038400, keys 827825156, beacons 653010605 |
| failed as above | restarts 894447386 (one slot disowned), honest 223883100 (13 of 20), spares 811413449 (bug 32) |
| failed anew | small 23638186: since bug 10, a lone node that restarts after one-third slot refuses that slot's aggregates, so `a_restarted_node_is_sent_the_votes_again` read none in 4 of 4 cases. Its log had all 64. That mend went too far, and was corrected |

## The whole check at `7de1cf1`

The release build, eight runs at a time on 32 cores, under a load of 2 to 22. Some other work ran beside it, including one build at the lowest priority. No clause was changed, and no run was played twice.
Some reports call the commit dirty, for edits to this journal. No aggregate was false, no signer signed a conflict, and no process died or hung.

Of 115 promises, 96 hold, 5 are broken (P19, P21, P22, P35 and P100), one is only reported, and 13 were not tried (P31, P32, P80 and P106 to P115). P33 now holds. Every failure is a known issue.
`bridges` and `builders` missed more than in the check below, and `one-way` and `changes` passed. The seeds differ, so that shows neither a loss nor a mend.

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| bridges | 451554411 | FAIL | `delivered_by_two_thirds` 86 and 0 of 2,128; `late_votes_spread` 40 and 0 of 2,128. Bug 49. The timely misses are in slots 9, 11, 14, 16 and 18, each with one node as the bridge, and all those votes were there by the slot's end |
| builders | 279379104 | FAIL | `delivered_by_two_thirds` 139 and 0 of 1,288; `late_votes_spread` 157 and 0 of 1,288. Bug 54: 11 timely misses where the builders are cut off together, and 128 where they are the only bridge |
| flood | 926660687 | FAIL | `late_votes_spread` 2 and 0 of 4,408. We take it for bug 49. In slot 51, as node 5 became the only bridge, nodes 7 and 9 never got one late vote |
| late | 689092082 | PASS | `the_last_votes_spread` 2 and 0 of 56. That clause is only reported. Both votes were given to a builder at 0.95 of the slot |
| shared-keys | 230428405 | FAIL | `late_votes_spread` 2 and 0 of 4,404. Bug 49. In slot 51, nodes 5 and 10 were behind node 7, and never got four late votes |
| spares | 501447611 | FAIL | `a_spare_whose_clock_is_ahead_costs_no_vote` 4 and 0 of 9. Bug 32: a spare that is an hour ahead stops the votes |

These passed, each with its seed: alone 726141004, beacon 516707649, changes 23607954, confirmed 683783722, crashes 387729647, doubled 468288314, harsh 893786177, hostile 887430068, keys 174341787, last-follower 108721475, last-holder 864024141, leaps 530244077, mergers 27130588, one-way 394191610, overlaps 152017965, pauses 216489404, plain 84397488, restarts 471233759, skew 151834174, small 488850420, stops 289191931.

Two small mends followed, for bugs 63 and 66, and three runs were played once on their code, `54a9512`. `beacon` (109609602) and `leaps` (785154042) passed.
`spares` (117527716) failed by bug 32 as above, in 4 of 9 cases. The other 24 were not played on that code. The mend of bug 66 was then undone, and later [put back](bugs/66-old-heads-value-told-too-late.md).

## The whole check at `1b853f9`

The release build, four runs at a time on six cores. The machine's other work included builds at the lowest priority on those cores too, and its load was 27 to 111 on 32 cores.
That may have made a vote late, as in `bridges`. It does not explain a vote that never came. No aggregate was false, no signer signed a conflict, and no process died or hung.

Of 115 promises, 95 hold, 6 are broken (P19, P21, P22, P33, P35 and P100), one is only reported, and 13 were not tried. At `2a7fa1c`, 21 of the first 86 were broken, and so were all of P87 to P105.

| run | seed | verdict | clauses that did not hold: broken and undecided, of all cases |
| --- | --- | --- | --- |
| bridges | 251348045 | FAIL | `delivered_by_two_thirds` 11 and 16 of 2,128; `late_votes_spread` 29 and 0 of 2,128. Bug 49. The timely misses are all in slot 15, with nodes 3 and 6 behind node 11; those votes came after the deadline |
| builders | 966713012 | FAIL | `delivered_by_two_thirds` 103 and 0 of 1,288; `late_votes_spread` 129 and 0 of 1,288. Bug 54: 7 timely misses where the builders are cut off together, and 96 where they are the only bridge |
| changes | 449073028 | FAIL | `late_votes_spread` 1 and 0 of 1,584. Slot 24: merger 11 never got a single that node 7 took at 0.73 of the slot. We take it for bug 55, but did not trace it |
| flood | 584684868 | FAIL | `votes_given_to_callers_count` 12 and 0 of 1,647. **New: bug 63.** In slot 1, nodes 3 and 5 each gave a caller three votes before they knew the slot's values, and never counted them. `2a7fa1c` does the same on this seed |
| late | 975879660 | PASS | `the_last_votes_spread` 1 and 0 of 56. That clause is only reported |
| one-way | 862030644 | FAIL | `late_votes_spread` 5 and 0 of 1,680. Bug 49, in slots 16 and 17, where three nodes hear only one other |
| plain | 583949493 | FAIL | `votes_given_to_callers_count` 3 and 0 of 1,407. The clause was wrong ([below](#clauses-that-were-changed)). Judged again, the same record passes |
| restarts | 528475029 | FAIL | `no_answer_before_catching_up` 0 and 0 of 23, plant not caught; `ready_means_caught_up` 0 and 0 of 36, plant not caught. The plant was wrong (below). Judged again, the same record passes |
| spares | 999754818 | FAIL | `a_spare_whose_clock_is_ahead_costs_no_vote` 4 and 0 of 9. Bug 32: a spare that stays an hour ahead stops the votes. One that is 8 s ahead no longer does |

These passed, each with its seed: alone 805377781, beacon 880471112, confirmed 293526722, crashes 490671231, doubled 928561443, harsh 479065286, hostile 296024306, keys 332082038, last-follower 726468314, last-holder 373638880, leaps 325235320, mergers 904564338, overlaps 401239275, pauses 573319835, shared-keys 713621293, skew 750532045, small 121082002, stops 617528582.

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

The clauses of P106 to P119 were played on `2a7fa1c` (operators 332227807, beacons 422975205), and on a copy of `956593b` with seven plants (beacons 445693132, honest 119316771, hostile 716273118).
Each clause of `beacons` and `honest` failed on one of them, and so did six of the ten of `operators`. Never seen to fail are those on imports, a large signer, a closed port, a named guest and witnesses, and the two of `lab`.

## Clauses that were changed

| clause | change | why |
| --- | --- | --- |
| the excuse for overlaps | It covered all members of two batches if either had gone to a node outside the group. It now covers only the rest of one batch, at a node that holds just the other, if no node of the group had a finer piece or could ask their signer. A new plant passes the old clause, and fails this one | It was wider than the promise |
| `digests_are_as_documented` | Every digest needs a reply, and one with no marks must be true. Two more plants | The frames' version 4 |
| `ended_slots_are_kept_across_a_restart` | A 503 will do only for two slots after the start | It ignored all 503s, and so found no case |
| `votes_given_to_callers_count` | If a node started within the slot and refuses to serve it, the vote must be at every node that is connected to it | It took that rightful 503 for a vote that was not counted. In `plain`, the node's one peer had all three |
| the plant of `no_answer_before_catching_up` and `ready_means_caught_up` | It empties only the slot of a start | It emptied all later readings too, and so wiped out what the clauses compare with |
| `a_beacon_nodes_address_stays_secret` | Its page sends the least that a browser does. It still fails at `2a7fa1c` | It had sent a `Host` with none of a browser's usual headers, as only a program can |
| `a_restarted_node_is_sent_the_votes_again` | Four more cases restart the node early. For a while it also took `liveness` in place of a refused reading (319764650 passed, and 17510160 failed with the signer stopped); that is undone | Stricter. The refusal was the node's fault, and not the clause's |
| `digests_are_as_documented` | A node that gained votes during an exchange need not agree in it. It is asked again, up to four times in all, and the last time always counts | Its marks lag what it has, and it rightly does not agree then. All six such cases had gained votes. A second reader [accepted it](changed-tests.md#the-rest-since-f1aaf83) |
| `cuts_and_evidence_keep_to_their_quota` | Its merger connects just before its first slot. The limits are the same | It found no case, probably since nodes shun one that has supplied nothing before (834015203, 477252246, but not 289524297). Then it found 8 in each of four runs |
| the last readings, and ending a process | They include the slot in which the run ends. A signal no longer reaps a process | The audit could not see that votes were counted under another value, and once lost an exit code |

## After the last fixes

A model that wrote none of the code repeated the check of all 200 promises at `a480ab1e`, on small networks of real processes and beside made-up beacon nodes.

| | held | in part | broke | not played |
| --- | --- | --- | --- | --- |
| `c305bc52` | 77 | 92 | 16 | 15 |
| `a480ab1e` | 87 | 96 | 2 | 15 |

The same scripts and checker broke none. The two are Q12 and Q13, delivery, in one more case: [a few deaf nodes beside a builder](bugs/861-one-way-cut-beside-a-builder.md).
Bugs 624 and 940 did not show in this one run, but their rests are open. An upgrade of 11 nodes from `a812170d`, one at a time, lost nothing.
