# Where a real node's CPU goes, and what removed it

On a quiet box, 130 real nodes settled in 530 ms where the simulator gave 280, and missed votes under faults and attacks.
All figures are **measured** unless marked. There were two machines, and the difference between them shaped the work:

- **Xeon**: 32 shared cores with AVX-512 IFMA. Profiles and small benchmarks ran here. Trust its CPU times and not its wall times.
- **Quiet box**: 32 virtual AMD Zen 3 cores, **without** IFMA, and nothing else running. Versions took turns here, three runs each.

## The result

| `box-128`, quiet box | settle p50 | p99 | CPU ms | kB |
| --- | --- | --- | --- | --- |
| before (`2ac4bd5`) | 358 | 530 (526 to 539) | 288 | 87 |
| with the sieve (`9e26325`) | 317 | **421** (401 to 421) | 268 | 94 |

With IFMA, a node-slot's checker fell from 133 ms to 62, and the whole node from 206 to 134 (32 nodes on the Xeon, one profile each).
**No quiet machine with IFMA could be had**, so what that does to settling is not measured. Nor was any of this run at full size.

| one job on the Xeon, ms | before | now, blst only | now, with IFMA |
| --- | --- | --- | --- |
| 1 single | 0.95 | 0.94 | 0.68 |
| 8 singles | 2.1 | 2.1 | 1.0 |
| 32 | 5.6 | 4.4 | 2.2 |
| 64 | 9.1 | 6.1 | 3.8 |
| 512 | 60 | 31 | 24 |
| 8 memberships | 9.9 | 9.8 | 3.2 |
| 64 roots of 6,250 seats that each lack 1% | 11.2 | 8.2 | 4.2 |

The simulator still charges the first column.

**Under faults and attacks the quiet box still misses votes**, though far fewer. The grid's repair was rewritten at the same time, and we did not run the two changes apart,
so these rows do not say which did how much. The first row is from [quiet-box](quiet-box.md), on another day. These are all the runs.

| misses | `box-128-faults`, of 223,104 | `box-128-attacks`, of 133,120 |
| --- | --- | --- |
| before both | 1,058, 2,044 and 1,151 | 4,371, 1,523 and 3,947 |
| this work, and the first version of the new repair | 15, 10 and 0 | 85, 27 and 60 |
| `72ba9c8` | 3, 1 and 0 | 48, 94 and 110 |

In the last row, the faults' misses were all in the slot where the network is cut in halves. All but four of the attacks' fell under `censor` and `overlap`.
A node-slot took 335 ms of CPU under faults and 490 under attacks.

## The profile

`bench/profile` gives CPU time by thread and by part of the slot. For each of 32 nodes: checker 133 ms, network 30, signer 26, recorder 9,
launcher 6, calendar 5, HTTP 3. From the last votes on (1,200 to 1,600 ms), three quarters of it was the checker. A slot had 25 jobs, with 270 vote
signatures and 55 memberships. Of a vote's 140 µs, 34 were decompression, 59 the subgroup test and most of the rest its weight.

## Checking in eight lanes

The lanes that summed keys now also decompress, test subgroups, hash to the curve, apply weights and pair ([`lanes`](../crates/bls/src/lanes/mod.rs)).
That is 1,300 lines of arithmetic of our own, against our wish to use libraries. We know of no library that has it, and these rules keep it honest:

- Each function gives **exactly blst's value**, or nothing, and then blst does it. The tests compare them, on points of every small order too.
- Additions use complete formulas, so no input has a special case. They cost about a quarter more (calculated).
- Each value carries a bound on its size that does not depend on the data. An overflow would fail an assertion on any input, and not on a rare one.
- A decompressed point is squared back, and blst compresses it again to the same bytes.
- `SEALCAST_BLST_ONLY=1` turns it all off.

One element of the pairing's field lies across six lanes, which is why even a lone signature gains. The first version was 1.5 times slower than
the last: a fifth of its time went to copying values, and the reduction waited on itself. Karatsuba's method was left out, since its sums need carries that cost what it saves (calculated).

**Signing stays in blst.** Lanes would save perhaps 12 ms a slot (calculated), but secrets should meet only reviewed constant-time code.

## The sieve, for processors without IFMA

The lanes did nothing on the quiet box: p99 581 (556 to 621) before and 560 (559 to 574) after, and 320 ms of CPU for both. We had assumed that it had IFMA, as the cluster did.

[joint-checking](joint-checking.md) said that the subgroup test cannot be shared, since a weighted sum hides a stray point one time in 13. But eighteen sums hide it one time
in 13^18, and a multi-scalar multiplication in base 13 makes those sums anyway. So [`sieve`](../crates/bls/src/sieve.rs) tests them and not the signatures. The weights are the same 64 bits,
and at most one of them hides a given stray point: 2^-64, as for a forgery. If a sum fails, each signature is tested alone, and the sender is banned as before.

| signatures, already decompressed | 8 | 14 | 20 | 32 | 64 |
| --- | --- | --- | --- | --- | --- |
| a test each, ms | 1.7 | 2.5 | 3.1 | 4.4 | 6.4 |
| sieve | 2.4 | 2.6 | 2.8 | 3.1 | 3.8 |

It is used from 17 on. It helps most when a node is behind, since jobs are then full.

**Why 7% less CPU gave 21% off p99.** The saving is all at the peak. And a job that takes over 90 ms on the clock makes a node lag and space its waves, which
shorter jobs now mostly avoid. We infer that from these runs, and did not log the lag:

| `box-128` p99, each run | | | |
| --- | --- | --- | --- |
| `check_size = 128`, at `9e26325` | 581 | 553 | 552 |
| defaults, six slots, with the first version of the new repair | 605 | 406 | 413 |
| the same, `wave_lag_share = 0` | 400 | 472 | 498 |
| the same, `check_size = 40` | 467 | 429 | 416 |

The runs of 552 ms and more sent a fifth fewer bytes, as spaced waves do. During the first round of the last three rows, the host took 30 times its usual time from the machine.
So the gain is real but near an edge: a slightly slower machine is back at 550 ms. The defaults stay.

## Smaller changes

These were not timed alone on the quiet box.

- The signer hashes a slot's seals and memberships together, in the slot before. At the slot's start it took 5 ms in a profile of 64 nodes, against 9.5 in one of 32 before.
- A job's absent keys are summed together, which took 64 roots from 5.8 to 4.2 ms with IFMA. Without it there is no gain.
- The next slot's keys, most of preparation at full size, are summed after the deadline and not from 0.55 slot. A node on which that would be tight begins earlier.
- Adding the identity is skipped, and the recorder writes hex with vector instructions. It writes the same bytes.

## What did not work

| thread scheduling, `box-128` p99 | | | |
| --- | --- | --- | --- |
| as it is | 559 | 553 | 533 |
| short time slices for the network thread and the signer | 548 | 543 | 563 |
| checker and recorder at a low priority | 605 | 611 | 618 |
| both, and long slices for the checker | 617 | 597 | 593 |

- **Priorities.** We expected each hop to wait for several wakeups. But when the cores are full, the checker is the critical path.
- **Larger jobs.** They are cheaper for each signature, and we advised them before measuring. See above.
- **Sharing inversions among a committee's key sums without IFMA**: 0.437 µs a key against blst's 0.428. Removed.
- **The network thread** has no lump to remove. Of its 25 ms at 64 nodes, about 4 were curve arithmetic and 3 wakeups, and no other function took 1 ms.
- **The launcher** takes about 0.1 ms for each node in each 200 ms of the peak. It was not stealing the cores.
- **AVX2 lanes** were not built. A product needs about 850 operations for four elements, which is no better than blst when both threads of a core are busy (calculated).

## Left

Without IFMA, decompression is now over half of what one more signature costs. Sending `y` too would remove it for 48 or 96 bytes a message, which is 15 to 30% more bytes
on `box-128` (calculated). It changes the wire format, and was not built.

## To repeat it

```sh
cargo run --release -p sealcast-node --example costs          # and again with SEALCAST_BLST_ONLY=1
cargo build --release
taskset -c 0-7 bench/profile scenarios/box-128.toml --slots 5 --set operators.nodes=32 --set chain.validators=5120
bench/boxes scenarios/box-128.toml                            # at each commit in turn
```
