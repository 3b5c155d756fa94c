# The calendar and the checks

**Problem.** With 400,000 validators, preparing a slot and checking signatures were nearly half of a node's CPU. A profile on a Xeon had them at 118 and 102 ms a slot, against floors of 22 and 36.

**Result.** With AVX-512 IFMA the calendar takes about 0.73 of what it did, and the checks 0.79. With only AVX2 both take about 0.92. **The aim of half is missed,** and arithmetic alone will not reach it:
most of what is left is products in the field, made at near the multiplier's speed. Only fewer jobs and memberships can cut the checks much further.

Figures are **measured** unless marked. There were two machines:

- **Busy**: 32 Zen 5 threads with IFMA, under a load of 40 to 180. Its speed varied by a third from minute to minute. So old and new ran at once on one core, and each counted its own CPU time. Such ratios repeat to about 2%.
  "AVX2" and "blst" are this machine with `SEALCAST_AVX2_ONLY` and `SEALCAST_BLST_ONLY`.
- **Quiet**: 32 AMD EPYC cores without IFMA, and nothing else running.

## All changes together

The [replay](../experiments/check-replay/README.md) gives the real verifier the jobs of a simulated slot. Milliseconds for a node, `aec1ac97` → `2d701d03`, on the busy machine:

| | IFMA | AVX2 | blst |
| --- | --- | --- | --- |
| calendar, 400,000 validators | 63 → 48 | 157 → 142 | 259 → 197 |
| checks in `larchmont-day`: 33 jobs, 776 votes, 40 memberships | 72 → 57 | 188 → 176 | 226 → 225 |
| checks in `box-160-day`: 40 jobs, 549 votes, 53 memberships | 54 → 42 | 169 → 155 | 204 → 203 |

On real nodes, with 400,000 validators on 20 of them, two pairs of runs in turn gave 76 → 54 and 73 → 52 for the calendar, and 63 → 46 and 59 → 42 for the checker.
The old build's third run gave 64 and 59, and has no partner. The new build also had [the other threads' changes](threads-and-idle.md), and ran fewer jobs.

**On the quiet machine the gain was within the noise.** `622ec361` and `cb2c9b29` took turns, three runs each. That was before hashing and subgroup tests had AVX2 code.

| ms a node and slot | checker | calendar | signer | whole node |
| --- | --- | --- | --- | --- |
| `box-160-day`, old | 215, 214 | 15, 14 | 100, 87 | 467, 453 |
| new | 211, 222, 205 | 13, 14, 14 | 84, 97, 79 | 441, 480, 435 |
| the 20 nodes, old | 221, 229, 287 | 156, 163, 161 | 108, 116, 115 | 622, 662, 763 |
| new | 204, 230, 249 | 137, 155, 141 | 100, 112, 102 | 556, 622, 632 |

In the first round of `box-160-day` the host held the cores back. The old build's run failed with no settle time, and left no figures. The new build's had one miss. We traced neither.

## Each change by itself

| change | what was timed | ratio |
| --- | --- | --- |
| The shuffle moves planes of bytes, and hashes 16 blocks at once | shuffling 400,000 | 0.64 |
| Seating sorts in two passes of 16-bit numbers, and finds operators' runs from the sorted places | seating and summing together | 0.93 |
| Keys are summed from one list, 192 blocks at once, and sums leave the vectors without a loop over limbs | a slot's sums | 0.88 |
| A product's rows fill the waits of its reduction | a slot's sums; jobs | 0.96; 1.00 |
| Each key is fetched into the nearest cache three steps ahead | a slot's sums | 0.88 to 0.95 |
| A long row is summed block by block for all committees | the sums of a network with one row | 0.88 |
| Without vectors, short sums share their inversions | a slot's sums, in blst; with homes by index | 0.82; 0.64 |
| [The sieve in vectors](../crates/bls/src/lanes/dense.rs) | 24, 32, 64 and 512 decompressed votes, in turn | 0.87, 0.78, 0.59, 0.34 |
| Mixed additions of signatures | a sum of 1,000, in turn | lost in the noise; about 0.75, calculated |
| The map to the curve takes two exponentiations, not three | hashing | 0.88 |
| The final exponentiation stays in vectors | a job of 1 to 8 votes | 0.96 |
| Karatsuba's method in the extension field | votes; memberships; hashing | 0.93; 0.89; 0.94 |
| Long runs of doublings go in Jacobian form | hashing; votes | 0.95; 0.98 |
| Hashing in four lanes of AVX2 | hashing, AVX2 | 0.73 |
| Subgroup tests in four lanes | 4 to 24 votes; 64 votes, AVX2 | 0.88 to 0.94; 0.95 |

**The sieve** draws each weight as 18 digits, of which any two give different multiples of any point outside the subgroup. It tests the 18 sums under those digits, so a stray point passes one time in 12^18.
It pays from 17 signatures on. It only says that all hold. A job that fails is checked again with fresh weights, so a forger costs one more pass, and has two chances of about 2^-64.
A model that wrote none of it [attacked it](checking-the-shared-record.md). The Jacobian doublings and the four lanes came after that, and have only the tests against blst, that model's among them.

**Karatsuba's method had [lost twice](cheaper-parts.md),** and lost again when we wrote it the plain way. The profile pointed at the sums' carries and the two reductions, each a chain in which the multiplier waits.
It gains once the carries go beside the products and the reductions take turns.

## Distance from the floors

One IFMA instruction takes 0.147 ns on the busy machine, so eight products need 39 ns. With the other thread of the core busy they take 55 to 65.

| thread, IFMA | floor on the Xeon, calculated | the same here, calculated | now | what is left |
| --- | --- | --- | --- | --- |
| calendar | 22 | 16 | 43 to 48 alone, and 53 in a node | Products take 19. Loading keys and waiting for them take 7, seating 7, the shuffle 4, and blst's inversions and running totals 3 |
| checks at full size | 36 | 26 | 57 | Products take three fifths. A job's fixed part is 0.4 ms, and a membership about 0.2 |

Without IFMA, a job's fixed part is 0.95 ms. A membership costs each node that checks it 1.1 ms, and its signer 1.6 (calculated from the quiet machine's prices).

## The check of a node's own seals stays

It hashes each seal and membership again, and pairs it. The changes above make that about a fifth cheaper with IFMA (calculated from the table). We found nothing else that is as strict:

| idea | why not |
| --- | --- |
| Compare roots, and check that the points are on the curve | It misses a fault inside the hashing, or in a secret during one multiplication |
| Use the signer's hashed points again | It misses a fault inside the hashing |
| One check with the votes' | It saves one final exponentiation of 0.2 ms, and moves 90 pairs from the slot before onto the votes' path |
| Multiply by the secrets again, in bulk | Secrets would meet code that does not take constant time |

## The simulator's prices

`--costs day-box` is fitted to the quiet machine's runs of `cb2c9b29`. The default prices are unchanged, and so is every simulated run.

The fit gave the signer a factor of 2.4, because the simulator does not charge for the check of a node's own seals. With that factor the simulated network collapsed: 75 and 236 misses where the real one had none, and a third run that never settled.
We infer that the factor makes votes late, where the real work is done in the slot before. So the set leaves the signer's prices as measured, and **charges about 40 ms too little for that thread.**

| real / simulated | frames | CPU ms | settle p99 | checker | misses |
| --- | --- | --- | --- | --- | --- |
| seed 8801 | 513 / 495 | 441 / 402 | 883 / 931 | 210 / 210 | 1 / 0 |
| seed 8802 | 511 / 469 | 480 / 387 | 928 / 867 | 222 / 198 | 0 / 0 |
| seed 8803 | 490 / 486 | 435 / 382 | 899 / 1,007 | 205 / 195 | 0 / 0 |

The factors come from the first two seeds. But we had seen all three when we dropped the signer's, and when we took `unfairness` and `read_interval` from `busy-box`. So no run is a fair test of this set. There is no new set for IFMA, since we had no quiet machine with it.

## What failed, and wrong guesses

| tried | result |
| --- | --- |
| Finding operators' runs by a binary search for each | 4.5 ms, which was more than it saved. A cursor that counts eight seats at once takes about 1 |
| 320 vectors of keys at once, or 512 blocks | No gain, and 6% worse |
| A squaring in the extension field whose reductions take turns | No gain |
| The sieve for blst from 21 signatures, once tests were cheaper | 13% worse at 21. It stays at 25 |
| Two square roots whose reductions take turns | Squarings 0.80, which is under 2% of the checks (calculated). Not built further |

We expected Jacobian doublings to give a fifth, by the count of products. Their extra sums ate most of it. They stay because the four lanes need them.

An earlier prototype dealt validators to their seats through one table, and summed a slot's keys in 768 running sums, as a second algorithm. Each gave a tenth of the calendar on the Xeon.
We kept the sort and the one way of summing, and removed their overheads. That needs no table of 1.6 MB, and keys that cancel still send only 192 blocks to blst, not the slot. We did not time the two against each other.

**Calculated and not built:**

- **Summing once an epoch.** Every slot's committees are new, so each key is added once a slot whatever is kept. [Preparing a slot](preparing-a-slot.md) has the other ways around that, and why they fail.
- **Miller loops in affine form, with a product in each lane.** They gain from 26 pairs on, and 30% at 90. That is under 1% of a node.
- **Miller loops in four lanes.** About 156 µs a pair and 280 a job, against blst's 175 a pair.
- **A pairing that needs no clearing of the cofactor.** Its loop is twice as long, which costs what it saves.
- **Compressed squares in the final exponentiation.** The prototype measured 18 µs a job.

## To repeat it

```sh
cargo bench -p sealcast-costs        # and with SEALCAST_AVX2_ONLY=1 or SEALCAST_BLST_ONLY=1
bench/calibrate.py compare bench/real-runs/day-box.jsonl lab/sim/costs/day-box.toml    # with a build of cb2c9b29
```
