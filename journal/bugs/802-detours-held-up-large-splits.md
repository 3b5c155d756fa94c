# 802. Detours added misses where a large network was split

**Fixed.** Found by the scorecard. Our fix of [bug 800](800-no-merge-crossed-a-builder.md) caused it. Figures are simulated, on seeds 81270101 to 81270103.

| misses | before detours | with them | now |
| --- | --- | --- | --- |
| `bridges/ample` | 6,018, 63, 16 | 4,535, 3,660, 1,816 | 7,366, 127, 34 |
| `half-split/short` | 1,543, 383, 1,047 | 2,478, 469, 2,502 | 975, 533, 1,427 |
| `half-split/stalled`, first seed | 64 | 837 | 47 |

**Cause.** Turning rules off one by one showed that it was the detours. We infer that each builder made two more go-betweens, which were slow, and that nodes followed those in place of the direct ones. The steps were not traced.

**Fix.** With over 512 nodes on the roster, a node asks for a detour only from the deadline on, and only if it knows no go-between. Sizes from 129 to 512 were not compared.

**Test.** `builders_do_not_hold_up_the_go_betweens_of_a_large_roster`. Its case had 3,655 misses without the rule.

**Cost.** On such a roster, no owed vote crosses a builder in time in a split's first slot. `bridges/ample` also loses about as many late votes again as before the detours, which had saved nearly half.
