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

## To repeat it

Build a checkout of each commit with `cargo build --release --locked`, and run these in it for each `SEED`. `S` is this version's `scenarios` folder.
Add `--out FOLDER` to keep the `report.json` that has the figures.

```sh
run() { target/release/sealcast devnet "$@" --seed $SEED; }
run $S/box-128.toml --slots 6
run $S/box-160-day.toml --set operators.nodes=128 --set chain.validators=20480
run $S/box-160-day.toml
```
