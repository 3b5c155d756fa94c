# What the fixes since `a812170d` cost

**They cost a sixth to a quarter more CPU, and a sixth to a third more frames.**

Measured with real processes on a virtual machine of 32 AMD EPYC cores that ran nothing else. `a812170d` and `ac685a74` ran in turn, on the fresh seeds 208417391, 577203864 and 915662048. These are all the runs.

| scenario | version | misses | settle p99, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `box-128` | before | 0, 0, 0 | 390, 395, 401 | 341, 349, 358 | 62, 71, 69 | 214, 227, 233 |
| | after | 0, 0, 0 | 399, 396, 394 | 446, 439, 470 | 77, 83, 85 | 275, 276, 283 |
| `box-160-day` | before | 1, 1, 0 | 946, 852, 922 | 439, 416, 433 | 123, 118, 121 | 397, 375, 383 |
| | after | **4,** 0, **468** | 1,107, 913, 1,520 | 525, 499, 600 | 138, 130, 160 | 465, 458, 513 |

No run lost a late vote, or broke another clause. The day owes about 116,000 aggregates, and none of its misses is traced.
The 468 fell in that run's last three slots. In that turn the machine's cores waited 102 s in all for their host, against 2 to 9 s in the other five, so we infer a stall. The old version met no such stall, and may or may not have borne it better.
The sentence at the top leaves that run out.

## The other scenarios on one machine

Measured at `c914f434` on such a machine: its first three runs, on the fresh seeds 341906257, 668023119 and 829514473. The old version was not run beside them. In each turn of 700 s the cores waited 98, 25 and 49 s for their host.
The last changes to the core came after both this and `ac685a74`.

| `box-128-` | misses | of attackers' own validators | late | settle p99, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `faults` | 0, 0, 0 | | 0 | 754, 770, 791 | 679, 728, 671 | 112, 120, 111 | 317, 305, 307 |
| `burst` | 0, 0, 0 | | 0 | 663, 601, 678 | 418, 407, 424 | 90, 86, 92 | 432, 404, 448 |
| `thin` | 0, 0, 0 | | 0 | 730, 726, 698 | 779, 774, 775 | 205, 203, 198 | 474, 462, 468 |
| `open` | 0, 0, 0 | | 0 | 482, 476, 452 | 585, 591, 595 | 98, 101, 97 | 263, 272, 271 |
| `attacks` | 0, 0, **11** | 6,086, 11,984, 8,973 | 6, 256, 124 | 1,024, 968, 1,017 | 994, 1,193, 1,144 | 219, 253, 242 | 401, 413, 411 |
| `siege` | **1,** 0, 0 | 4,144, 2,547, 3,582 | 180, 0, 184 | 953, 768, 608 | 1,212, 1,114, 1,300 | 208, 176, 225 | 304, 304, 296 |
| `day-attacks` | **1,323, 2,080, 4,033** | 8,640, 12,200, 10,378 | 834, 1,156, 4,462 | 1,348, 1,452, 1,848 | 1,440, 1,543, 1,666 | 427, 451, 479 | 589, 616, 642 |

**The day under attacks is no better than at `c69ac67d`,** which had 1,053, 3,577 and 610 misses on other seeds, and takes about a sixth more CPU. None of these misses is traced.

## At `c27ed750`

On such a machine, `a812170d` and `c27ed750` ran in turn, on seeds 81270201 to 81270203.

```bash
sealcast devnet scenarios/box-128.toml --slots 6 --seed 81270201
sealcast devnet scenarios/box-160-day.toml --seed 81270201
```

| scenario | version | misses | settle p99, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `box-128` | before | 0, 0, 0 | 398, 396, 392 | 340, 331, 336 | 66, 62, 65 | 231, 219, 218 |
| | after | 0, 0, 0 | 402, 400, 391 | 451, 439, 439 | 81, 75, 78 | 278, 270, 281 |
| `box-160-day` | before | 0, 0, 1 | 879, 921, 908 | 427, 436, 431 | 121, 126, 120 | 395, 408, 395 |
| | after | 1, 1, 0 | 976, 993, 963 | 500, 511, 507 | 132, 137, 131 | 467, 473, 456 |

No run lost a late vote. The three misses are not traced. The fixes were not timed one by one. We infer that the frames are the comparison at each slot's end and the [late pulses](bugs/722-no-watch-after-the-deadline.md), and most of the CPU the check of a node's own seals, which takes two pairings for each batch.
At `34f15ee4`, on seeds 5310901 to 5310903, the day's p99 was 1,070 to 1,286 ms, against 874 to 917. We infer that [bug 734](bugs/734-large-batches-were-verified-late.md) caused most of that.

## The scorecard

Simulated on the fresh seed 366845249, before and after bugs [510](bugs/510-batches-left-no-time-to-vote.md), 627 and [628](bugs/628-an-original-given-to-one-node.md) were mended. No row that had no miss has one now, and the tidy slot and the day cost the same. These rows moved most:

| row | misses |
| --- | --- |
| `day-2s/stalled` | 760 → 3,060 |
| `half-split/short` | 1,120 → 2,026 |
| `heal/short` | 3 → 27 |
| `censor/ample` | 31 → 62 |
| `day-attacks/ample` | 218 → 271 |
| `day-attacks/short` | 4,684 → 3,376 |
| `bridges/ample` | 163 → 126 |

On three other seeds the old core has 577 to 4,468 misses in `half-split/short`, and 181 to 374 in `heal/short`, so those two are within what seeds differ by. So is `day-2s/stalled`: on seeds 21 to 23, `a812170d` has 681, 640 and 782 misses, and `3ebc91fe` has 1,437, 302 and 339.

### After bugs 721 to 813

`ecca2f46` → `63bea825`, simulated once on each of the fresh seeds 81270101 to 81270103. The three runs of `random` share nearly all their networks, and count as one.

A healthy slot takes about a fifth more frames, or a tenth if CPU is short. The random networks and `heal/short` gain. **`bridges/ample`, `half-split/short` and the day in 2 s slots have more misses, and so has `half-split/stalled` on one seed.**
All but the 2 s slots were [bug 802](bugs/802-detours-held-up-large-splits.md), which is mended. In `day-2s/ample`, the first seed's 27 misses go if a follower does not probe its supplier ([bug 723](bugs/723-a-sum-that-one-follower-had.md)). That is one run, and was not traced. Left to try: probe only after the deadline.

| row | misses | late | frames | also broken |
| --- | --- | --- | --- | --- |
| `tidy/ample` | 0, 0, 0 → 0, 0, 0 | 0, 0, 0 → 0, 0, 0 | 477, 430, 419 → 581, 515, 496 | |
| `day/ample` | 0, 0, 0 → 0, 0, 0 | 0, 0, 0 → 0, 0, 0 | 554, 579, 526 → 645, 671, 622 | |
| `late-block/ample` | 0, 0, 0 → 0, 0, 0 | 0, 0, 0 → 0, 0, 0 | 688, 658, 623 → 793, 760, 717 | |
| `column-crash/ample` | 0, 0, 0 → 0, 0, 0 | 0, 0, 0 → 0, 0, 0 | 856, 856, 823 → 953, 926, 900 | |
| `column-withhold/ample` | 0, 0, 0 → 0, 0, 0 | 0, 0, 0 → 0, 0, 0 | 562, 533, 529 → 687, 651, 643 | |
| `day-2s/ample` | 0, 0, 2 → 27, 4, 3 | 2, 1, 6 → 0, 0, 0 | 565, 609, 574 → 656, 704, 671 | |
| `small-side/ample` | 0, 0, 0 → 0, 0, 0 | 0, 0, 0 → 0, 0, 0 | 1112, 1189, 1149 → 1138, 1253, 1229 | |
| `fifth-crash/ample` | 20, 1, 0 → 35, 1, 0 | 0, 0, 0 → 0, 0, 0 | 1171, 1208, 1166 → 1222, 1253, 1223 | |
| `half-split/ample` | 53, 0, 0 → 41, 0, 0 | 0, 0, 0 → 0, 0, 0 | 1412, 1390, 1400 → 1505, 1494, 1488 | |
| `bridges/ample` | 6018, 63, 16 → 4535, 3660, 1816 | 50910, 31647, 38870 → 35660, 19088, 13404 | 2529, 2653, 2487 → 3180, 3168, 3146 | |
| `heal/ample` | 0, 0, 0 → 0, 0, 0 | 0, 0, 0 → 0, 0, 0 | 1440, 1512, 1399 → 1579, 1685, 1532 | |
| `overlap/ample` | 0, 0, 0 → 0, 0, 0 | 0, 0, 0 → 0, 0, 0 | 3786, 3845, 3766 → 3974, 4020, 3905 | A 41472 in all six |
| `censor/ample` | 123, 9, 110 → 127, 18, 92 | 0, 421, 0 → 0, 415, 0 | 2270, 2305, 2318 → 2497, 2534, 2482 | A 76, 987, 3 → 43, 1101, 0 |
| `day-attacks/ample` | 331, 529, 243 → 222, 600, 313 | 1276, 1035, 1647 → 1037, 1582, 2690 | 1356, 1281, 1376 → 1544, 1380, 1525 | A 8457, 11177, 11411 → 8141, 10375, 11975 |
| `tidy/short` | 0, 0, 0 → 0, 0, 0 | 0, 0, 0 → 0, 0, 0 | 416, 396, 384 → 453, 444, 416 | |
| `day/short` | 0, 0, 0 → 0, 0, 0 | 0, 0, 0 → 0, 0, 0 | 438, 441, 430 → 462, 465, 457 | |
| `late-block/short` | 0, 0, 0 → 0, 0, 0 | 0, 0, 0 → 0, 0, 0 | 506, 502, 478 → 526, 520, 505 | |
| `column-crash/short` | 0, 0, 0 → 0, 0, 0 | 0, 0, 0 → 0, 0, 0 | 506, 478, 493 → 543, 553, 545 | |
| `column-withhold/short` | 0, 0, 0 → 0, 0, 0 | 0, 0, 0 → 0, 0, 0 | 485, 465, 459 → 547, 535, 523 | |
| `day-2s/short` | 98232, 98515, 98701 → 97740, 97609, 97731 | 102400, 102400, 102400 → 102400, 102400, 102400 | 843, 839, 835 → 854, 852, 844 | B 100, 90, 89 → 107, 96, 95; C 2043, 2599, 1209 → 1697, 2870, 1304; D 3710, 2224, 3124 → 4113, 2979, 3480; E 1, 0, 2 → 2, 0, 1 |
| `small-side/short` | 0, 0, 0 → 0, 0, 0 | 0, 0, 0 → 0, 0, 0 | 959, 1038, 1013 → 1001, 1133, 1061 | |
| `fifth-crash/short` | 1, 2, 0 → 0, 2, 1 | 0, 0, 1 → 0, 0, 0 | 918, 923, 888 → 966, 957, 942 | |
| `half-split/short` | 1543, 383, 1047 → 2478, 469, 2502 | 25, 13, 10 → 52, 34, 75 | 1168, 1137, 1151 → 1208, 1176, 1203 | |
| `bridges/short` | 50929, 49125, 49597 → 51066, 50299, 51051 | 51188, 51156, 51070 → 51200, 51179, 51111 | 1316, 1339, 1310 → 1410, 1412, 1417 | D 0, 3, 0 → 11, 2, 1 |
| `heal/short` | 102, 378, 116 → 21, 26, 28 | 0, 0, 0 → 0, 0, 0 | 1245, 1289, 1213 → 1304, 1367, 1293 | C 40, 0, 0 → 26, 0, 0 |
| `overlap/short` | 0, 0, 0 → 0, 0, 0 | 151, 159, 109 → 141, 72, 114 | 1173, 1171, 1160 → 1197, 1212, 1190 | A 41472 in all six |
| `censor/short` | 30589, 10666, 22354 → 30599, 11887, 25015 | 81191, 80723, 80933 → 81060, 80160, 80490 | 1157, 1195, 1183 → 1155, 1193, 1191 | A 9870, 19681, 99 → 8945, 20086, 69 |
| `day-attacks/short` | 13726, 6146, 10611 → 10757, 6970, 6093 | 21235, 8951, 25874 → 18753, 13473, 19874 | 1372, 1059, 1228 → 1335, 1126, 1156 | A 9868, 11704, 14427 → 9739, 12685, 13122; C 357, 129, 0 → 381, 21, 0; D 5, 0, 2 → 9, 2, 0 |
| `day/stalled` | 0, 0, 0 → 0, 0, 0 | 0, 0, 0 → 0, 0, 0 | 586, 710, 466 → 848, 769, 498 | |
| `day-2s/stalled` | 157, 227, 251 → 467, 262, 469 | 686, 113, 289 → 595, 174, 163 | 682, 593, 557 → 725, 704, 661 | |
| `small-side/stalled` | 0, 1, 0 → 4, 2, 0 | 0, 0, 0 → 0, 0, 0 | 1169, 1208, 1199 → 1363, 1255, 1239 | |
| `fifth-crash/stalled` | 46, 2, 0 → 0, 2, 0 | 0, 0, 0 → 0, 0, 0 | 1181, 1285, 1102 → 1235, 1321, 1118 | |
| `half-split/stalled` | 64, 3, 1 → 837, 2, 6 | 3, 0, 0 → 0, 0, 0 | 1483, 1500, 1346 → 1632, 1573, 1419 | |
| `random` | 1, 1, 1 → 0, 0, 0 | 224, 224, 224 → 143, 143, 143 | 242, 242, 242 → 320, 320, 320 | A 757, 757, 757 → 414, 414, 414 |

A is `delivered_from_attackers`, B `complete`, C `late_accepted`, D `late_spread`, E `votes_when_asked`.

### From `49c3eb68` to `0a67dd1f`

Simulated once on each of the fresh seeds 173400521, 463517524 and 753634527, without the rows of headroom. Later changes to the core are not in these figures.
The rows that are not listed have no miss and lose no late vote, before or after. A healthy slot's frames are about the same.
**`overlap/short` loses more late votes on every seed. `bridges/ample` and `day-2s/stalled` are much worse on one seed each, and three small random misses are new.** None of that is traced.

| row | misses | late |
| --- | --- | --- |
| `day-2s/ample` | 3, 2, 0 → 0, 0, 0 | 0 |
| `day-2s/short` | 98513, 96666, 98567 → 98056, 98484, 97664 | all |
| `day-2s/stalled` | 207, 1069, 3258 → 128, 509, 8049 | 77, 316, 6998 → 44, 384, 11086 |
| `small-side/stalled` | 0, 0, 20 → 0, 1, 0 | 0 |
| `fifth-crash/short` | 0, 1, 8 → 0, 2, 11 | 4, 0, 0 → 0, 0, 0 |
| `fifth-crash/stalled` | 0 | 0, 0, 0 → 1, 0, 0 |
| `half-split/short` | 236, 3051, 638 → 109, 2235, 453 | 27, 254, 12 → 7, 45, 15 |
| `half-split/stalled` | 0, 6, 423 → 1, 8, 34 | 0, 0, 110 → 0, 0, 1 |
| `heal/short` | 51, 19, 6 → 3, 4, 2 | 0 |
| `bridges/ample` | 745, 147, 109 → 2751, 231, 14 | 49968, 48722, 20386 → 48180, 49027, 40325 |
| `bridges/short` | 49842, 49630, 48256 → 49740, 49773, 49038 | nearly all |
| `overlap/ample` | 0 | 0, 0, 0 → 1, 0, 0 |
| `overlap/short` | 1, 0, 0 → 0, 4, 0 | 84, 33, 24 → 177, 674, 53 |
| `censor/ample` | 70, 449, 136 → 64, 509, 151 | 146, 641, 0 → 157, 640, 0 |
| `censor/short` | 30458, 24361, 25094 → 30519, 25230, 25019 | about 80,000 |
| `day-attacks/ample` | 348, 101, 220 → 312, 213, 208 | 636, 789, 428 → 881, 548, 941 |
| `day-attacks/short` | 6910, 4547, 6729 → 7545, 4667, 5655 | 11380, 8149, 18889 → 8754, 7291, 18528 |
| `random` | 1, 0, 0 → 0, 0, 3 | 110, 248, 92 → 124, 174, 75 |

The rows that had grown worse were played again at `c305bc52`, which rations unasked rivals. `overlap/short` loses 50 and 35 late votes on the first two seeds, and the third seed's first 300 random networks have no miss.
The first seed of `bridges/ample` still has 3,168 misses; other seeds have had from 14 to nearly 4,000. The 15,000 misses of `day-2s` on seed 81270105 are of one batch in each committee, whose keys are in two signers of which one is short of CPU and uplink.

Measured at `0a67dd1f` on those seeds, `box-160-day` broke no clause. Its p99 was 937, 1,245 and 952 ms, with 496, 519 and 492 frames, 132, 137 and 131 kB, and 458, 455 and 435 ms of CPU.

## Real processes under faults and attacks

`a812170d` → `49c3eb68`, measured in turn on an idle machine of 32 cores, once each.

| scenario | seed | misses | late | settle p99, ms | frames | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `box-128-faults` | 40917733 | 0 | 0 | 707 → 754 | 599 → 689 | 258 → 310 |
| `box-128-burst` | 40917733 | 0 | 0 | 445 → 603 | 336 → 407 | 317 → 402 |
| `box-128-thin` | 48572054 | 0 | 0 | 718 → 746 | 638 → 789 | 407 → 476 |
| `box-128-open` | 48572054 | 0 | 0 | 462 → 461 | 503 → 629 | 216 → 264 |
| `box-160-day` | 48572054 | 0 | 4 → 0 | 856 → 955 | 414 → 490 | 371 → 441 |
| `box-128-attacks` | 56226375 | 0 | 5 → 102 | 899 → 932 | 982 → 1,120 | 349 → 402 |
| `box-128-siege` | 56226375 | 1 → 5 | 17 → 89 | 750 → 792 | 1,433 → 1,497 | 269 → 321 |

In the last two, attackers' own validators also had 8,438 → 8,942 and 3,570 → 3,767 misses, nearly all in the slots of `overlap`.

## After bugs 900 to 972

`c305bc52` → `a480ab1e`, simulated on the fresh seed 368541966. The rows that are left out had no miss and lost no late vote, before or after.

| row | misses | late |
| --- | --- | --- |
| `day-2s/ample` | 0 → 0 | 11,451 → 14,364 |
| `bridges/ample` | 663 → 153 | 48,628 → 50,877 |
| `overlap/ample` | 0 → 0 | 648 → 648 |
| `censor/ample` | 52 → 52 | 1,158 → 1,192 |
| `day-attacks/ample` | 386 → 213 | 275 → 405 |
| `day-2s/short` | 98,301 → 98,469 | 102,400 → 102,400 |
| `half-split/short` | 675 → 194 | 39 → 25 |
| `bridges/short` | 49,177 → 49,222 | 51,172 → 51,178 |
| `heal/short` | 28 → 30 | 0 → 0 |
| `overlap/short` | 1 → 0 | 729 → 735 |
| `censor/short` | 23,046 → 19,868 | 81,927 → 81,599 |
| `day-attacks/short` | 6,718 → 6,320 | 12,241 → 10,014 |
| `day-2s/stalled` | 369 → 2,675 | 18,165 → 31,642 |
| `half-split/stalled` | 1 → 802 | 0 → 1 |
| `random` | 0 → 2 | 16 → 80 |

Three rows are worse: `half-split/stalled`, `day-2s/stalled` and `random`. Their counts are the same with bug 970's rule off, and we did not trace them further.
On the next three seeds, `half-split/stalled` went from 0, 15 and 6 misses to 0, 2 and 5. Of 2,000 small networks from seed 9700000 on, two miss before and after, and 26 → 21 lose a late vote. So we infer chance.
This seed also loses many late votes with ample CPU in `day-2s` and `overlap`, before and after, where earlier seeds lost one at most. That is not traced either.
