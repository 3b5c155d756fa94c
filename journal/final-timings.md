# The final timings on one machine

All figures are measured, on real processes and release builds. The machine had 32 virtual AMD EPYC cores without IFMA, and ran nothing else.
*This version* is `c69ac67d`, and 0.1.0 is `1eafe69`. Two commits took turns for three rounds, the older first, with no warm-up run.
Rounds 1 to 3 had the seeds 907411 to 907413, on which nothing was tuned. These are all the runs, and none was repeated.

Times are in ms, and costs are means for a node and slot. *Late lost* is the count of the clause `late_delivered`. Coverage is the least at any slot's end.
Each commit is judged by its own checker.

## Against 0.1.0

`box-128` has six scored slots. *The day on 128* is `box-160-day` with 128 nodes and 20,480 validators.

| scenario | version | round | misses | late lost | settle p50 | p99 | max | coverage | frames | kB | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `box-128` | 0.1.0 | 1 | 0 of 49,920 | 0 | 275 | 388 | 408 | 1 | 466 | 71 | 252 |
| | | 2 | 0 | 0 | 268 | 386 | 416 | 1 | 467 | 71 | 255 |
| | | 3 | 0 | 0 | 268 | 389 | 408 | 1 | 456 | 70 | 246 |
| | this | 1 | 0 | 0 | 272 | 394 | 420 | 1 | 335 | 63 | 224 |
| | | 2 | 0 | 0 | 272 | 394 | 437 | 1 | 345 | 65 | 231 |
| | | 3 | 0 | 0 | 264 | 388 | 419 | 1 | 327 | 62 | 212 |
| the day on 128 | 0.1.0 | 1 | 1 of 93,760 | 0 | 513 | 1,272 | 1,825 | 1 | 752 | 186 | 461 |
| | | 2 | 48 of 94,592 | 0 | 511 | 2,144 | 2,502 | 1 | 965 | 238 | 519 |
| | | 3 | 3 of 93,760 | 0 | 489 | 1,154 | 1,656 | 1 | 880 | 221 | 476 |
| | this | 1 | 0 | 0 | 514 | 712 | 1,152 | 1 | 420 | 117 | 379 |
| | | 2 | 0 | 0 | 517 | 869 | 1,109 | 1 | 430 | 121 | 406 |
| | | 3 | 0 | 0 | 518 | 731 | 1,244 | 1 | 420 | 119 | 378 |
| `box-160-day` | 0.1.0 | 1 | 9,282 of 116,160 | 32,275 | 673 | never | never | 0.39 | 1,570 | 439 | 534 |
| | | 2 | 58,498 of 116,800 | 75,977 | never | never | never | 0.02 | 2,959 | 954 | 689 |
| | | 3 | 11,188 of 116,160 | 27,418 | 644 | never | never | 0.26 | 1,634 | 471 | 513 |
| | this | 1 | 0 | 0 | 601 | 859 | 1,286 | 1 | 414 | 119 | 383 |
| | | 2 | **3** | 0 | 613 | 933 | 1,367 | 1 | 466 | 132 | 403 |
| | | 3 | 0 | 0 | 619 | 947 | 1,334 | 1 | 451 | 129 | 382 |

- **The goal of no miss in the first three runs of `box-160-day` is missed.** The three misses fell in scored slot 9, which has no block, so that its timely votes are all released within 13 ms.
  The votes came late, and were not lost: the slowest settled in 1,367 ms. The cause was not traced, and the run's records were not kept.
- A tidy slot has 28% fewer frames, 11% fewer bytes and 11% less CPU, by medians. It settles no sooner: 394 ms against 388.
- The day on 128 has 52% fewer frames, 46% fewer bytes and 20% less CPU, and its p99 is 43% lower. **The goal of half the CPU is missed.**
- This version broke no other clause. On `box-160-day`, 0.1.0 also broke `late_accepted` (232, 2,677, 474) and `late_spread` (91, 4,068, 195), and in round 2 `votes_when_asked` (1) and `complete` (5).

## Against the first version and `subnets`

The first version is `3aba8ec`, with its default strategy `flat`. `subnets` and `grid` are this version's. Each run has six scored slots and a limit of 80 s, which none reached.
This was another machine of the same kind. The first version's checker does not count lost late votes.

| scenario | strategy | round | misses | late lost | settle p50 | p99 | max | coverage | frames | kB | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `bench-32` | first version | 1 | 0 of 12,672 | | 678 | 1,276 | 1,304 | 1 | 4,153 | 1,791 | 1,552 |
| | | 2 | 0 | | 658 | 1,098 | 1,189 | 1 | 4,090 | 1,734 | 1,503 |
| | | 3 | 0 | | 707 | 1,135 | 1,210 | 1 | 4,210 | 1,856 | 1,559 |
| | `subnets` | 1 | 0 | 2,929 | 811 | 1,097 | 1,122 | 0.922 | 3,191 | 1,334 | 902 |
| | | 2 | 0 | 381 | 809 | 1,073 | 1,108 | 0.998 | 3,193 | 1,372 | 886 |
| | | 3 | 0 | 0 | 345 | 950 | 1,009 | 1 | 3,235 | 1,405 | 952 |
| | `grid` | 1 | 0 | 0 | 239 | 424 | 424 | 1 | 235 | 56 | 196 |
| | | 2 | 0 | 0 | 254 | 445 | 656 | 1 | 239 | 56 | 187 |
| | | 3 | 0 | 0 | 218 | 406 | 414 | 1 | 226 | 54 | 179 |
| `box-128` | first version | 1 | 49,920 of 49,920 | | never | never | never | 0.056 | 3,525 | 1,432 | 950 |
| | | 2 | 49,920 | | never | never | never | 0.055 | 3,427 | 1,420 | 953 |
| | | 3 | 49,920 | | never | never | never | 0.052 | 3,551 | 1,443 | 951 |
| | `subnets` | 1 | 47,139 | 29,913 | never | never | never | 0.076 | 4,413 | 1,703 | 966 |
| | | 2 | 47,793 | 21,089 | never | never | never | 0.075 | 4,417 | 1,705 | 966 |
| | | 3 | 46,911 | 21,203 | never | never | never | 0.059 | 4,445 | 1,753 | 965 |

- On `bench-32`, by medians, the first version has 2.7 times the grid's p99, 18 times its frames, 32 times its bytes and 8.3 times its CPU. For `subnets` the factors are 2.5, 14, 25 and 4.8.
  Committees this small [show little of what subnets save](yardsticks.md).
- On `box-128` both collapse. They use the whole machine, so their costs show its limit and not their need.
- **On `bench-32` the grid was once quicker.** At `9b6d9d6` it had [a p99 of 281 ms and 122 frames](quiet-box.md), for 92 kB and 236 ms of CPU. That was another seed and occasion, and the cause was not traced.
- The first version also broke `over_dropped` on `bench-32` (19, 7, 0). On `box-128` it broke `over_dropped` (192, 192, 448), `late_accepted` (1, 40, 0) and `late_spread` (375, 701, 216).
- `subnets` broke `merge_from_roster`, `merge_turn` and `forward_adds_vote` in every run. On `box-128` it also broke `late_accepted` (16, 6, 0) and `late_spread` (64, 13, 13).

## Under attacks and faults

This was a third machine of the same kind. For lack of time, `box-128-attacks` was not run, and 0.1.0 did not run `box-128-faults`.
*Attackers' own* counts misses of the votes of attackers' own validators, which *misses* leaves out.

| scenario | version | round | misses | attackers' own | late lost | settle p50 | p99 | max | coverage | frames | kB | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `box-128-day-attacks` | 0.1.0 | 1 | 87,181 of 133,120 | 1,994 | 126,397 | never | never | never | 0.027 | 4,214 | 1,509 | 879 |
| | | 2 | 95,084 | 3,405 | 128,825 | never | never | never | 0.033 | 4,391 | 1,608 | 887 |
| | | 3 | 71,496 | 3,879 | 123,434 | 1,826 | never | never | 0.027 | 4,692 | 1,672 | 871 |
| | this | 1 | **1,053** | 9,741 | 1,204 | 657 | 1,302 | never | 0.990 | 1,218 | 372 | 539 |
| | | 2 | **3,577** | 9,081 | 1,426 | 646 | 1,601 | never | 0.985 | 1,321 | 410 | 531 |
| | | 3 | **610** | 8,091 | 177 | 626 | 1,275 | never | 0.992 | 1,182 | 370 | 512 |
| `box-128-faults` | this | 1 | 0 of 223,232 | | 0 | 294 | 713 | 1,162 | 1 | 615 | 105 | 264 |
| | | 2 | 0 of 223,104 | | 0 | 278 | 698 | 1,227 | 1 | 601 | 99 | 251 |
| | | 3 | 0 of 223,104 | | 0 | 293 | 780 | 1,307 | 1 | 611 | 101 | 255 |

- **The goal of no miss is met under faults, and missed under attacks.** The network no longer collapses, as 0.1.0 does.
- **These misses are far more than the 100, 144 and 310 of `0cc6a6a3`,** a few rules earlier, which also had 8,573 to 10,646 of attackers' own, a p99 of 1,112 to 1,190 ms and 466 to 512 ms of CPU.
  Those three runs had the seed 771903 and another occasion, so we cannot tell a regression from a difference of seeds or machines.
- In round 1 of this version the cores waited 91 s in all for their host, against 8 and 3 s in the others. So such waiting does not explain the worst round.
- This version broke no other clause. 0.1.0 also broke `late_accepted` (2,211, 1,667, 5,663) and `late_spread` (2,963, 3,281, 1,395).

This version's misses of both kinds, by the attack of their slot:

| round | censor | harvest | overlap | equivocate | replay | withhold | sybil | forge, junk |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 632 | 1,155 | 8,699 | 0 | 0 | 0 | 1 | 307 |
| 2 | 1,554 | 276 | 8,389 | 14 | 25 | 1,369 | 0 | 1,031 |
| 3 | 872 | 253 | 7,276 | 0 | 0 | 14 | 0 | 286 |

## To repeat it

Build a checkout of each commit with `cargo build --release --locked`, and run these in it for each `SEED`. `S` is this version's `scenarios` folder.
Add `--out FOLDER` to keep the `report.json` that has the figures.

```sh
run() { target/release/sealcast devnet "$@" --seed $SEED; }
run $S/box-128.toml --slots 6
run $S/box-160-day.toml --set operators.nodes=128 --set chain.validators=20480
run $S/box-160-day.toml
run $S/bench-32.toml
run $S/bench-32.toml --strategy subnets
run $S/box-128.toml --slots 6 --strategy subnets
run $S/box-128-day-attacks.toml
run $S/box-128-faults.toml
```

## Seed or regression?

`box-128-day-attacks` at `0cc6a6a3` and at `64160c88`, in turn on one machine of 32 cores, once each (measured). Seed 771903 had 76 and 22 misses, and seed 907412 had 992 and 1,287. So the seed explains most of the difference from the earlier figures.
