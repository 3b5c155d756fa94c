# Preparing a slot without AVX-512

The aim is 250 ms of CPU for a node and slot on `larchmont`. On a processor without AVX-512 IFMA, preparing the slot alone took 199 ms.
It now takes **115 ms**. We found no way to avoid the work, so we made it cheaper, and it is still nearly half of the aim.

All figures are **measured** on an idle 32-core AMD Zen 3, unless marked. Old and new took turns, five runs each: the median, and the range.

| | before | after |
| --- | --- | --- |
| shuffling 400,000 validators, ms | 25.9 (25.7 to 26.0) | 14.5 (14.3 to 15.0) |
| seating them, ms; not changed | 6.2 (5.9 to 6.4) | 6.2 (6.0 to 6.3) |
| summing their keys, ms | 166.5 (165.6 to 168.9) | 93.9 (93.4 to 94.9) |
| **`prepare`**, µs a member | 0.497 (0.494 to 0.503) | **0.288** (0.284 to 0.289) |
| **`key`**, µs for an absent voter's key | 0.419 (0.412 to 0.422) | **0.257** (0.237 to 0.268) |
| **`decode`**, µs a signature | 34.6 (34.6 to 35.0) | **24.1** (24.0 to 24.3) |
| a job of 32 singles, ms | 4.46 (4.44 to 4.56) | 4.17 (4.12 to 5.16) |
| a job of 256 singles, ms | 17.2 (17.1 to 17.6) | 14.5 (14.5 to 15.1) |

The three prices in bold went into the simulator's `quiet` set. Jobs of one or two signatures gain nothing, so those are now charged about 10 µs a signature too little.

## Can the additions be avoided?

Every node checks a root for each of 64 committees, and they are drawn anew in each slot. Each check needs its committee's sum of keys. These are all **calculated**:

| idea | why not |
| --- | --- |
| subtree sums only for the committees that a node merges | they are free: a committee's sum is made of them, in the same number of additions |
| the last committee from the constant total | saves one in 64, and that committee would lack its subtree sums |
| a table of pairs of neighbouring keys, made once | in groups of 16 it is 290 MB, and saves a tenth |
| take the sums from a peer, and spot-check them | a check of half the keys misses a lie half of the time, and a false sum lets in forged votes |
| one check over all committees against the total | errors in two committees could cancel, and each aggregate must verify alone |

So a slot takes 400,000 additions, each of six multiplications in the field when they share an inversion. blst already did that.
A chain that keeps its committees for several slots would divide the cost; that is not ours to choose.

## Four lanes of AVX2

What is left is the multiplication, which takes blst about 37 ns. We timed candidates alone, for one element of four:

| | ns |
| --- | --- |
| doubles with fused multiply-add, 8 limbs of 48 bits: by rows, by columns, as a loop | 28 to 49 |
| integers, 13 limbs of 30 bits, written out | 34 to 42 |
| **the same as a loop whose columns stay in registers** | **19** (once 28) |

We built the last with 14 limbs of 29 bits, since 30 bits overflow a column. That leaves room to multiply by a difference without carrying it.
[`field_avx2`](../crates/bls/src/lanes/field_avx2.rs) is 220 lines. Summing keys and decompressing are now written once, over [`Vector`](../crates/bls/src/lanes/vector.rs), for both widths.
The rules of [node-cpu](node-cpu.md) hold: each result is exactly blst's, the tests compare both widths with blst on any machine that has both, and no secret comes here.
Five errors that we planted in the new code each failed a test, and 472,000 fuzzed inputs in five minutes found no difference.

| µs a key, for 400,000 in a table, best of seven | |
| --- | --- |
| blst | 0.41 |
| four lanes | 0.26 |
| with differences not carried, no blending where all lanes are full, and half as many keys at once | 0.24 |
| the same, if all keys were in the cache | 0.21 |

The shuffle hashes each round's inputs in one go, with no hasher, and swaps eight pairs for each byte of bits.

## What did not help, and wrong guesses

- **Memory order.** Summing a row's keys for all committees together, so that pages are read once, gave 0.245 for 0.26. Fetching the next keys during the additions gave nothing that we could see. Neither is kept.
- **We expected doubles to win**, at 13 ns, since they need the fewest operations. They need more registers than there are.
- **[node-cpu](node-cpu.md) had calculated that AVX2 is no better than blst** when both threads of a core are busy. We timed one thread, as the `quiet` prices do. Both busy is not measured.
- **Subgroup tests, weights and pairings** stay with blst. Their vector code spends up to twice the multiplications to keep the lanes in step, which would cancel the gain (calculated).
- **The gain depends on the processor.** On a busy Zen 5 with IFMA turned off, keys went from about 0.30 to 0.20 µs, and decompression did not change. No Intel processor was timed, and ARM has only the shuffle's gain.

## To repeat it

```sh
cargo bench -p sealcast-costs        # and with SEALCAST_AVX2_ONLY=1 or SEALCAST_BLST_ONLY=1
```
