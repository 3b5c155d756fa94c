# Spending less between one-third slot and the deadline

On a realistic day, repair ran out of CPU. A node spent 587 ms a slot: 91 on joint checks, 79 on their signatures, 43 on summing keys for them, and 115 on preparing (simulated, `larchmont-day`).
We made three changes. Together they take about a tenth off a day, and nothing off a tidy one. **The aim of 250 ms on `larchmont` is not met**: see [the end](#what-is-left).

| `larchmont-day`, seed 1, simulated, one run each | p99, ms | misses | frames | CPU, ms |
| --- | --- | --- | --- | --- |
| an ordinary slot, before | 616 | 0 | 1,466 | 587 |
| after | 583 | 0 | 1,238 | 538 |
| a split vote, with only the third change | 1,336 | 632 | 2,012 | 727 |
| after | 989 | 3 | 1,768 | 656 |

## Keys are summed by operator

A total that lacks a quarter of its votes cost an addition for each absent seat. But operators vote or stay away whole. We wrote down every claim of ten simulated nodes, and counted what each design would add.

| thousands of additions, a node and slot (calculated from those claims) | ordinary | split vote | sums kept for a committee |
| --- | --- | --- | --- |
| running totals at each subtree, as it was | 170 | 306 | 43 |
| and each sum made from the earlier ones of its committee | 136 | 284 | 43 |
| running totals every 16 seats | 111 | 194 | 428 |
| every 8 | 98 | 169 | 818 |
| **at each operator of 8 seats or more** | 92 | 168 | 289 |
| of 4 or more | 76 | 134 | 561 |
| that, and from earlier sums | 62 | 124 | 561 |

We kept no running totals, which would have to be affine to be cheap. Each such operator's keys are summed into a [*bundle*](../crates/node/src/verify/recipe.rs), and a subtree is summed from its bundles.
So preparing still adds each key once, and an absent operator costs one addition. Bundles from 6 seats made preparing 18% dearer, and from 8 only 6% (measured). With no operators on record, a bundle is up to 16 neighbours.

**Why it is sound.** A bundle is a sum of the registry's own keys, so every recipe gives the same point as adding the keys one by one. A test compares the two on 200 sets. A bundle whose keys cancel is left out.

Sharing sums between claims was our first guess, and gained least: each new answer is mostly other seats than the last.

## Small checks have cheaper weights

Below the [sieve](node-cpu.md), each signature cost 115 µs beyond decoding: about 52 for its subgroup, and the rest for a 64-bit weight on it and on its key.
A weight is now [11 digits](../crates/bls/src/sparse.rs) from `±1, ±ω, ±ω²`, which cost 11 additions and no table. The sieve now begins at 25 signatures and not 17.

**Why it is sound.** A joint check needs only that a weight is secret and is one of many different numbers modulo the group's order. There are `C(54, 11) * 6^11`, or 2^64.9, and the module's first lines say why they all differ.
Each signature's subgroup is still tested first, and only there does the cheap map multiply by `ω`. Processors with IFMA keep their own way.

## Preparing waits for the deadline

A node drew the next slot's committees from 0.55 slot, and summed their keys from 0.68. The simulator did both from 0.55, so it took a share of the CPU from the last 470 ms of repair that a real node did not.
Now both begin at 0.68, the core has the slot before the keys are summed, and a checker that needs them first sums them itself.

## The prices

The `quiet` prices are of a Zen 3, which we did not have. So we ran `SEALCAST_AVX2_ONLY=1 sealcast costs` on two cores of a shared Xeon, old and new side by side, three times, and multiplied each price by the ratio of the medians.

| µs, measured | old | new | `quiet`, old | new |
| --- | --- | --- | --- | --- |
| `weight_few` | 92.4 (91.8 to 93.0), for 16 | 65.4 (64.9 to 65.9), for 24 | 92.4 | 65.4 |
| `check` | 638 (635 to 657) | 651 (651 to 670) | 678 | 692 |
| `key` | 0.313 (0.306 to 0.313) | 0.325 (0.323 to 0.354) | 0.257 | 0.267 |
| summing a slot's keys, ms | 117 (116 to 120) | 124 (124 to 127) | 93.9 | 99.5 |
| a job of 8 singles | 2,092 | 1,892 | | |
| of 32 | 4,506 | 4,508 | | |

A real node of 400,000 validators had 102 to 105 MB resident, against 103 to 106 (measured, `--bench restart`). Its operators are small; Larchmont's bundles take about 3 MB (calculated).

The simulator now counts additions by the node's own recipes. For 64 totals that lack one operator in four it charges 16.2 ms, and they take 15.2. The `crowded` prices were not measured again.

## What did not help

- **The subgroup test in four lanes of AVX2** saved 7 µs of about 52 on the Xeon, where those lanes decompress no faster than blst. A Zen 3 might gain more. We would not add 110 lines of our own arithmetic on a guess.
- **The shuffle compiled for AVX2:** 17.2 ms against 16.6.
- **One subgroup test for a whole job** is not sound: see [joint-checking](joint-checking.md).

## What is left

A tidy slot of seed 1 takes 336 ms, as before: its checks save about 5 ms, and preparing costs 5 more (simulated). Of that, 100 are the 400,000 additions that [we cannot avoid](preparing-a-slot.md), 39 are seals, and 66 are frames and the core. The rest of the way to 250 is fewer jobs and fewer frames, which is the protocol's to find.
A job costs 0.9 ms before its first signature, and 0.24 ms more for each further head in it.
