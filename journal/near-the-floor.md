# A second try at halving a node's CPU outside the core

**The problem.** On [2,500 real nodes](full-size.md) a tidy slot cost a node 317 ms: calendar 94, network 80, checker 74, signer 19, and the laboratory's threads. The goal was 200, or half of `1eafe69` on `box-128`.

**That is missed.** The calendar of a full-size node fell by about a tenth, which is near the noise, and small checks with AVX-512 IFMA by up to a quarter. `box-128` on a processor without IFMA did not change.
What is left is mostly field products at the multiplier's speed, and wakeups that the core asks for. The whole network was not run again.

Figures are **measured** unless marked, on one of two machines:

- **Quiet**: 32 virtual AMD EPYC cores without IFMA. Release builds of `e160e1b8`, and of that with only this work, in turn. These are all the runs.
- **Busy**: four shared Zen 5 cores with IFMA, in the development profile. Their speed varied by a factor of two, so old and new mostly ran at the same time on the same cores. Each ratio is from one to three such runs, and is only a guide.

| quiet machine, ms for a node and slot | before | after |
| --- | --- | --- |
| calendar of 20 nodes of `larchmont`'s roster on 8 cores, with the other nodes down | 169, 172, 147 | **155, 126, 141** |
| their HTTP thread | 8.3, 8.5, 7.3 | **6.2, 5.9, 5.7** |
| their shaper, whose code is the same | 52, 52, 44 | 48, 44, 43 |
| summing a slot's keys, alone on a core | 107, 97, 108 | 102, 97, 99 |
| `box-128`, four slots, seed 572903; no run had a miss | 222, 212, 232 | 225, 228, 225 |
| its settle p99 | 392, 393, 391 | 390, 389, 392 |

The calendar's median fell by 17% and the shaper's by 15%, so much of that may be the machine. Pair by pair, the calendar fell by 0%, 14% and 3% more than the shaper.

## Each change

| change | gain by itself, on the busy machine |
| --- | --- |
| Up to four elements of the extension field share one vector, with real and imaginary parts side by side. Miller loops, subgroup tests and hashes use that for their last few points (IFMA only) | jobs of 1, 2, 8, 16 and 64 singles: × 0.87, 0.79, 0.88, 0.88 to 1.00, and 0.96. One membership × 0.75 |
| Every key is prefetched, a long group's runs are added in vectors, totals grow by mixed additions, and the prepared lists are sized once | key sums × 0.9 to 1.0 on an otherwise idle core. The calendar of five real nodes 101 → 87 ms, part of which only the development profile pays |
| Freed pages are kept while a slot is prepared, and given back after | about 2,200 fewer page faults a slot. The calendar 87 → 79 ms, and its kernel time 10.7 → 4.9. **Peak memory 126 → 129 MB,** where it was 128 before both changes |
| A small aggregate's bits are made from its voters, and not from its absentees | for a head with 3% of the votes, 12,000 steps in place of 388,000 (calculated). With the next row, the HTTP thread above |
| Bitlists, keys and signatures are written as hex with vector instructions | not timed alone |
| After eight large jobs in a row, the checker finds idle cores by trying, and starts the next job before the core acts on the last | not timed alone. On pinned cores of a busy machine, the 125 jobs of a post ran as 472 parts |
| A post's votes go to the core by committee | 20,000 singles 0.71 → 0.52 s, timed once with the client sorting them |

**Why the packed vectors are sound.** The formulas are the same complete ones, written once over a trait. Each signature still has its own subgroup test and its own weight, and the tests compare full, packed and mixed vectors with blst.

## What did not work, and wrong guesses

All on the busy machine.

| tried | result |
| --- | --- |
| huge pages for the key table | 44 ms against 44, and 34 against 35. Keys are summed a row at a time, so their pages are found already |
| a doubling with two squarings for two products, and an addition with 12 products for 15 | × 0.97 to 1.02. Their extra sums cost what they save |
| weighting keys in bulk from 9 on, and not 17 | no difference |

- **We took a fifth of the key sums for waiting on memory.** Most of it was a cast that the development profile checks, and so passes through the stack. With debug assertions off, a slot's sums took 35 ms before any change, and half of that was products.
- **Our first timing of a large post was up to twice too long.** The node that had signed the votes was signing them again on the same cores. On the quiet machine that gave 1.5 to 1.9 s before and 1.5 to 1.8 after.

Not built, with **calculated** gains for a node and slot:

| idea | gain | why not |
| --- | --- | --- |
| shuffling three planes of bytes, which each fit the cache | up to 5 ms on a crowded machine | slower on a quiet one, and 400 more page faults |
| one square root fewer in each half of a hash | 0.5 ms | |
| one timer for the looks at the network file, the vouch and the time | 2 ms | |
| the sieve in vectors | under 15% of a job of 64 | loses below about 45 signatures |
| compressed keys for a boot | 51 s → about 27, once | another format to resume and to check. A boot is bound by the boot node's quarter of its uplink |

## Distance to the roofline

Milliseconds for a node and tidy slot at full size, with IFMA. *Then* was measured on 125 machines, and the rest is **calculated**.

| part | then | now | floor | what is left |
| --- | --- | --- | --- | --- |
| calendar | 94 | about 83 | 29 | alone on a core it takes about 50. The rest is sharing cores and caches with 19 other nodes |
| checker | 74 | about 68 | 38 | seven tenths of its time is field products. Only fewer jobs and signatures would cut those |
| network | 80 | about 78 | 23, and the core's own work | in a network of 24, it made 284 waits and 195 reads a slot. Most reads find one datagram or none, since the core asks for no longer pause |
| signer | 19 | 19 | 14 | secrets stay in blst |

So a node should now take about 295 ms. Half of `1eafe69`'s 550 is 275.

## The interfaces

One node of 400,000 validators, on four cores of the quiet machine that it shares with a Python client. That client needs about 0.12 s for any 200 requests.

| ms | before | after | goal |
| --- | --- | --- | --- |
| 1 single | 5 to 7 | 5 to 7 | |
| 1,000 singles | 70 to 86 | 67 to 83 | |
| 20,000 singles, JSON | 1,357, 1,510, 1,882 | 1,317, 1,276, 1,336 | **500: missed** |
| the same, SSZ | 1,370, 1,389, 1,474 | 1,238, 1,239, 1,288 | **500: missed** |
| 200 readers of `committees` | 405, 319, 376 | 289, 320, 325 | 1,000: met |
| 200 of `aggregates`, `attestations`, `certificates`, `status` or `metrics` | 108 to 161 | 119 to 169 | |
| the first certificate with proofs | 304 to 332 | 308 to 313 | |
| `duties` or `validators` of 30,000 | 47 to 108 | 41 to 71 | |
| 20 readers of those `validators` | 1,311, 1,230, 1,345 | 1,087, 1,126, 1,111 | |
| importing 100 keystores that take no time to open, beside 1 key or 3,101 | 801 to 879 | 802 to 903 | |
| importing 3,000; that code is the same | 3,666, 5,917, 4,434 | 6,318, 6,381, 5,686 | |
| removing 3,201 | 1,217 to 1,378 | 1,191 to 1,270 | |

- **A large post is bound by its checks.** The core gives out one job of 160 at a time, which takes 10 ms without IFMA, or 19 ms of CPU in four parts (calculated). Four cores gained next to nothing on the quiet machine, and we did not find out why. They may be two cores' threads. Larger jobs for a client's backlog would cost less to split.
- **Importing is no longer quadratic.** A keystore that states no public key, or has another password than the folder's one, is encrypted again with scrypt: 100 of the first kind took 62 s on the busy machine.
- **`signer/vote` signs on one thread,** and so takes seconds for 20,000 validators. It is off by default, and was left.
- Event streams were not timed, nor [a boot](boot.md) again.

## To repeat it

```sh
cargo build --release
taskset -c 0-3 bench/interfaces.py target/release/sealcast
seq -f '127.0.0.%g' 125 > hosts
taskset -c 0-7 bench/threads.py out scenarios/larchmont.toml --set slots=4 --set warmup_slots=2 --seed 451207 \
    --hosts hosts --host-index 0 --start $(($(date +%s) + 6))
```
