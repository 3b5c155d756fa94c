# Real processes on a quiet machine

Healthy, 128 nodes meet their targets. **With the final protocol they still miss votes: in two runs of three under faults,
and in every run under attacks.** At `ce73924` they missed far more, and the simulator was too hopeful about CPU and settling.

All figures are measured, except the simulator's. The machine had 32 AMD EPYC cores, virtual, and ran nothing else.
Release builds of `v1` (`3aba8ec`, default `flat`) and of `ce73924` (default `grid`) took turns for three rounds, each
scenario with its own seed. These are all the runs. Later commits changed the grid's repair; the final protocol has [its own section](#2027-01-04-the-final-protocol).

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

## 2027-01-04: the final protocol

Measured on the same kind of machine (32 virtual AMD EPYC cores, no IFMA), with release builds of `9b6d9d6`. It took turns for three rounds with
`fec48af`, from before the new repair, on `box-128`, and then with `v1` on `bench-32`. To save time, `bench-32` had 4 scored slots instead of 6 on both sides.
These are all the runs, and none was repeated. Times are in ms.

| scenario | commit | round | verdict | misses | settle p50 | p99 | max | coverage | kB | frames | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `box-128` | `fec48af` | 1 | pass | 0 | 368 | 549 | 693 | 1 | 87 | 226 | 295 |
| | | 2 | pass | 0 | 359 | 524 | 694 | 1 | 89 | 222 | 291 |
| | | 3 | pass | 0 | 352 | 520 | 693 | 1 | 89 | 222 | 281 |
| `box-128` | `9b6d9d6` | 1 | pass | 0 | 340 | 518 | 547 | 1 | 97 | 264 | 291 |
| | | 2 | pass | 0 | 317 | 418 | 534 | 1 | 94 | 216 | 264 |
| | | 3 | pass | 0 | 328 | 471 | 750 | 1 | 98 | 269 | 278 |
| `box-128-faults` | `9b6d9d6` | 1 | pass | 0 | 364 | 1,047 | 1,384 | 1 | 126 | 493 | 353 |
| | | 2 | **fail** | 18 | 353 | 1,009 | 1,448 | 0.9948 | 126 | 476 | 334 |
| | | 3 | **fail** | 1 | 363 | 1,052 | 1,530 | 1 | 125 | 487 | 344 |
| `box-128-attacks` | `9b6d9d6` | 1 | **fail** | 314 | 531 | 1,320 | never | 0.9848 | 187 | 976 | 541 |
| | | 2 | **fail** | 123 | 489 | 1,250 | never | 0.9897 | 191 | 993 | 514 |
| | | 3 | **fail** | 138 | 476 | 1,255 | never | 0.9948 | 198 | 1,029 | 504 |
| `bench-32`, `flat` | `3aba8ec` | 1 | **fail** | 0 | 766 | 1,170 | 1,304 | 1 | 1,774 | 4,093 | 1,610 |
| | | 2 | pass | 0 | 719 | 1,116 | 1,212 | 1 | 1,843 | 4,230 | 1,565 |
| | | 3 | pass | 0 | 739 | 1,106 | 1,192 | 1 | 1,968 | 4,527 | 1,608 |
| `bench-32`, `grid` | `9b6d9d6` | 1 | pass | 0 | 154 | 285 | 708 | 1 | 92 | 122 | 229 |
| | | 2 | pass | 0 | 159 | 281 | 709 | 1 | 92 | 122 | 236 |
| | | 3 | pass | 0 | 160 | 280 | 708 | 1 | 92 | 121 | 254 |

`v1` failed on `over_dropped`, 4 times. In the five other failures delivery alone broke.

- **Healthy, the targets are met.** The median p99 fell from 524 to 471 ms, for 9% more bytes. The runs spread over 100 ms and the ranges almost touch, so the
  size of the gain is uncertain. The 421 ms of [node-cpu.md](node-cpu.md), at an earlier commit, was matched in one run of three. The ranges of CPU overlap.
- **Under faults, "no miss" is missed.** Of 223,104 checks, 18 failed in slot 11 (the cut in halves) in round 2, and 1 in slot 13 (its healing) in round 3.
- **Under attacks, "no miss" is missed.** Of 133,120 checks, by round: censor 82, 25, 58; overlap 205, 88, 80; equivocate 25, 10, 0; withhold 1, 0, 0; sybil 1, 0, 0.
  That is far fewer than at `ce73924`, but **more than the 48, 94 and 110 of `72ba9c8`**, a few commits earlier. Those were measured on another occasion,
  so we cannot tell a regression from a difference between machines.
- **Against `v1`**, by medians: p99 is 4.0 times lower, bytes 20 times, frames 35 times and CPU 6.8 times.
- In the first round of `9b6d9d6` at 128 nodes the cores waited 33 s in all for their host, against 3 to 4 s in the others. It is counted like the rest.
