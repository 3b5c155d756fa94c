# Real processes on a quiet machine

Healthy, 128 nodes meet their targets. **Under faults and under attacks they miss votes, in every run**, and the
simulator is too hopeful about CPU and settling.

All figures are measured, except the simulator's. The machine had 32 AMD EPYC cores, virtual, and ran nothing else.
Release builds of `v1` (`3aba8ec`, default `flat`) and of `ce73924` (default `grid`) took turns for three rounds, each
scenario with its own seed. These are all the runs. Later commits changed the grid's repair and are **not** measured here.

## Against the targets

Medians of three, with ranges. Costs are means for a node and slot.

| what | target | found | |
| --- | --- | --- | --- |
| `box-128` | p99 600 ms, 300 kB, coverage 1 | 533 ms (531 to 536), 88 kB, 1 | met |
| `box-128-burst` | p99 1,200 ms, 300 kB, coverage 1 | 613 ms (596 to 614), 81 kB, 1 | met |
| `box-128-faults` | no miss | 1,151 (1,058 to 2,044) of 223,104 | **missed** |
| `box-128-attacks` | no miss | 3,947 (1,523 to 4,371) of 133,120 | **missed** |
| simulated `box-128`, bytes | within 20% of real | 99 kB against 88: 13% over | met |
| simulated `box-128`, CPU | within 40% | 172 ms against 289: 40.5% under | **missed**, narrowly |
| simulated `box-128`, settle p99 | within 40% | 276 ms against 533: 48% under | **missed** |

## Against the first version

| `bench-32` | settle p50 | settle p99 | kB | frames | CPU ms |
| --- | --- | --- | --- | --- | --- |
| `v1` | 608 | 961 (938 to 1,141) | 1,887 | 4,220 | 1,456 |
| `ce73924` | 159 | 289 (285 to 290) | 85 | 115 | 237 |
| `v1` divided by it | 3.8 | 3.3 | 22 | 37 | 6.1 |

## Every run

Times are in ms. Coverage is the least at any slot's end.

| scenario | round | verdict | misses | settle p50 | p99 | max | coverage | kB | frames | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `bench-32` at `v1` | 1 | pass | 0 | 754 | 1,141 | 1,177 | 1 | 1,819 | 4,223 | 1,615 |
| | 2 | **fail** | 0 | 608 | 961 | 1,007 | 1 | 1,887 | 4,220 | 1,456 |
| | 3 | pass | 0 | 580 | 938 | 991 | 1 | 1,922 | 4,188 | 1,440 |
| `bench-32` | 1 | pass | 0 | 161 | 285 | 623 | 1 | 85 | 115 | 251 |
| | 2 | pass | 0 | 159 | 289 | 624 | 1 | 85 | 115 | 237 |
| | 3 | pass | 0 | 154 | 290 | 621 | 1 | 85 | 115 | 226 |
| `box-128` | 1 | pass | 0 | 356 | 536 | 694 | 1 | 85 | 218 | 289 |
| | 2 | pass | 0 | 351 | 533 | 691 | 1 | 88 | 224 | 283 |
| | 3 | pass | 0 | 365 | 531 | 692 | 1 | 90 | 234 | 296 |
| `box-128`, simulated | all | pass | 0 | 218 | 276 | 335 | 1 | 99 | 221 | 172 |
| `box-128-burst` | 1 | pass | 0 | 454 | 614 | 730 | 1 | 81 | 257 | 405 |
| | 2 | pass | 0 | 448 | 613 | 1,026 | 1 | 83 | 268 | 398 |
| | 3 | pass | 0 | 440 | 596 | 941 | 1 | 81 | 238 | 385 |
| `box-128-faults` | 1 | **fail** | 1,058 | 434 | 1,329 | 1,982 | 0.9988 | 120 | 469 | 363 |
| | 2 | **fail** | 2,044 | 421 | 1,406 | 1,986 | 1 | 122 | 468 | 357 |
| | 3 | **fail** | 1,151 | 425 | 1,354 | 1,830 | 0.9995 | 124 | 479 | 365 |
| `box-128-attacks` | 1 | **fail** | 4,371 | 574 | 1,569 | never | 0.9664 | 212 | 1,091 | 534 |
| | 2 | **fail** | 1,523 | 562 | 1,443 | 2,513 | 0.9927 | 214 | 1,092 | 527 |
| | 3 | **fail** | 3,947 | 576 | 1,550 | never | 0.9221 | 211 | 1,071 | 538 |

`v1`'s failure is of lateness: `over_dropped`, 7 times. In the six other failures delivery alone broke.

## Where the misses fell

| scored slots | what happens | round 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| faults, 11 | the network is cut in halves | 26 | 12 | 1 |
| 13 | that cut heals | 1,007 | 2,020 | 1,139 |
| 15 | a third lose power | 22 | 3 | 7 |
| 21, 22 | a one-way cut | 3 | 9 | 4 |
| attacks, 0 to 2 | censor | 1,771 | 748 | 549 |
| 3, 4 | harvest | 80 | 65 | 169 |
| 5, 6 | overlap | 532 | 354 | 760 |
| 7, 8 | equivocate | 891 | 159 | 1,193 |
| 9, 10 | replay | 859 | 114 | 697 |
| 11, 12 | withhold | 93 | 0 | 23 |
| 13, 14 | sybil | 145 | 83 | 556 |
| 15 to 19 | forge, junk | 0 | 0 | 0 |

The worst slot under faults was always 13, with a settle p99 of 1,617, 1,824 and 1,597 ms. Under attacks it was slot 2
(1,212 misses, p99 1,754 ms), slot 2 (518, 1,573 ms) and slot 7 (702, 1,850 ms).

The cause was not established. The 130 nodes share 32 cores, a quarter of a core each where the scenario, and so the
simulator, allows a half, and they are all busy at the same moment. That may explain part of the misses and of the
simulator's gap in settling. Told of the quarter core (`--set operators.cores=0.246`, at `8127e6e`), the simulator gives a p99 of 406 ms, 24% under. The rest is a guess.

## To repeat it

A round takes eight minutes. For `v1`, build a checkout of the tag and call this tree's script from there.

```sh
cargo build --release
bench/boxes scenarios/{bench-32,box-128,box-128-burst,box-128-faults,box-128-attacks}.toml
bench/boxes --sim scenarios/box-128.toml
```
