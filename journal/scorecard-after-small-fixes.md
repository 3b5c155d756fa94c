# The scorecard after bugs 1310 to 1321

All figures are simulated: 800 nodes, on the fresh seed 936913489, as `a1767648` > the new core and signer. Of the 40 rows, these changed in misses or in lost late votes. No headroom changed.

| row | misses | late |
| --- | --- | --- |
| `bridges/ample` | 995 > 989 | 8,537 > 7,901 |
| `day-1500ms/ample` | 3 > 11 | 6 > 18 |
| `day-2s/ample` | 0 > 1 | 0 > 0 |
| `day-2s/short` | 87,802 > 91,871 | 102,400 > 102,400 |
| `day-2s/stalled` | 249 > 1,667 | 2 > 8 |
| `day-attacks/ample` | 270 > 205 | 1,460 > 1,284 |
| `day-attacks/short` | 7,256 > 6,467 | 14,531 > 10,909 |
| `half-split/stalled` | 0 > 2 | 108 > 0 |
| `heal/short` | 56 > 81 | 0 > 0 |
| `random` | 0 > 0 | 144 > 314 |
| `small-side/short` | 32 > 52 | 1 > 0 |

We looked further into the two largest rises. The others were not traced.

**`day-2s/stalled`** varies that much by chance. To see it, we also ran both versions with all prices a ten-thousandth higher. These are the misses on seeds 11 to 14, and on the card's:

| | usual prices | a ten-thousandth more | in all |
| --- | --- | --- | --- |
| `a1767648` | 137; 4,366; 750; 3,229; 249 | 470; 5,374; 153; 3,092; 569 | 18,389 |
| new | 1,411; 4,802; 2,361; 3,500; 1,667 | 82; 5,987; 52; 2,871; 397 | 23,130 |

The new version is worse in six pairs of ten. That shows no rise, and does not rule out one of a quarter.

**`random`** rose in one network, 936913557, which has a wiped disk, a partition, a censor and a replay. On 24 other seeds it lost 295 late votes in 5 runs before, and 552 in 9 runs now. That is not traced either.

**Not measured.** The card at 2,500 nodes was not run; the four long tests of that size pass. Nor was the cost on real processes compared with `a1767648`.
