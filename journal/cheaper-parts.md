# Halving a node's CPU outside the core: a miss

**The problem.** On 125 real machines a node of `1eafe69` took 550 ms of CPU in a tidy slot. A profile put preparing the slot at 142 ms against a floor of 29, wakeups at 88 to 150 against 15,
and subgroup tests and weights at 33 against 11. The goal was half of the whole.

**The result is 4% on `box-128`, on a processor without AVX-512 IFMA.** There, over half of a node is checking in blst, which nothing here changes. With IFMA, one pair of runs of 20 nodes gave 11%.
Nothing was run at full size. Figures are **measured** unless marked, on one of two machines:

- **Quiet**: 32 AMD EPYC cores without IFMA. Release builds of `ffd814b5` and `d8bc53b0` in turn, three runs each. The second has other work too, on stake, members and clocks.
- **Busy**: two shared Zen 5 cores with IFMA, and the development profile. Their speed varied by a factor of two, so old and new code took turns inside one process, and only ratios are given.

| quiet machine | before | after |
| --- | --- | --- |
| `box-128`, six slots, seeds 964401 to 964403: CPU, ms a node and slot | 239, 243, 235 | 228, 233, 229 |
| its checker | 124, 125, 126 | 121, 127, 124 |
| its network thread | 39, 39, 36 | 37, 37, 36 |
| its signer, without threads that have ended | 36, 35, 34 | 32, 31, 31 |
| its calendar | 18, 17, 16 | 11, 11, 11 |
| settle p99, ms; no run had a miss | 400, 401, 409 | 394, 396, 397 |
| resident MB | 47 to 48 | **49 to 50** |
| `sealcast costs`: shuffling 400,000, ms | 14.4, 14.6, 14.5 | 6.3, 6.3, 6.2 |
| seating them; not changed | 7.4, 7.3, 7.4 | 7.6, 7.5, 7.2 |
| summing their keys | 107, 106, 106 | 96, 96, **118**; then 98, 96, 95 in `cargo bench` |
| a table of a message's multiples | 2.42, 2.44, 2.44 | 1.79, 1.79, 1.79 |

## Each change

| change | gain by itself | machine |
| --- | --- | --- |
| The shuffle swaps with AVX2. We had believed that the compiler did so | × 0.43 | quiet |
| Keys and operators are read a row at a time for all committees, which share a row's pages | × 0.91, with the next row | quiet |
| Key sums keep every round full, transpose in registers, and fetch the next keys during the arithmetic | a slot's keys × 0.85 to 0.90, scattered absent keys × 0.74. With AVX2, × 0.93 to 1.00 for a slot's | busy |
| Weights share the subgroup test's doublings (IFMA only) | jobs of 2, 8, 64 and 160: × 0.95, 0.86, 0.83 and 0.69; with a forgery × 0.98 | busy |
| The Miller loop's squaring has four terms and not six (IFMA only) | a lone check × 0.97 | busy |
| A table's even multiples come by doubling | × 0.73 | quiet |
| From 24 batches on, their votes share such a table | 64 votes: 13.1 → 7.4 ms (calculated from the prices) | quiet |
| Batches are signed, and jobs of 48 votes or more checked, on idle cores | **not timed alone.** 64 votes on five cores: 2.9 ms (calculated) | |
| The signer's thread asks for niceness −5, and the calendar has 0 in place of 5 | **not timed alone,** nor in a collapse | |

**Why the shared weights are sound.** Every signature still gets Scott's test, in its own lane, by complete formulas. The test doubles the point 63 times, and a [sparse weight](../crates/bls/src/sparse.rs) is a sum of 11 of those doublings.
If any lane fails, the sum is dropped and each signature is tested alone. There are still over 2^64 weights. The vector code for plain 64-bit weights had no user left, and is gone.

**Idle cores** are those that we may use, less the threads that `/proc/loadavg` counts as running at that moment. A node that is allowed one core never reads it. The timing of earlier jobs would not do:
nodes that share a machine all become busy at once. Where the count is missing, or the host has other busy cores, nothing is split, as before.

**Own votes first.** We chose a priority over holding checks back while the signer works. A hold must be short, since a disk can stall, and a starved signer needs 180 ms (simulated). Lowering the checker lost [before](node-cpu.md#what-did-not-work).
The cost is that a raised priority needs a privilege. The systemd units grant it, and the runs above had it. Without it the signer is an ordinary thread.
A check also no longer waits for sums that the calendar has begun: it makes its committee's itself.

## What did not work, and wrong guesses

All on the busy machine.

| tried | result |
| --- | --- |
| Karatsuba's method in the extension field | × 0.91 to 0.93 while the core was quiet, and 0.96 to 1.01 while it was crowded. Not kept then; [a later form](calendar-and-checks.md) is |
| loading a coordinate's six words with a mask | it waits for the cache line beyond the key, which was never fetched. That cost about a tenth, and hid the gain of prefetching |
| 448 vectors of keys at once, to share inversions more widely | × 0.89, against 0.85 with 160 or 256 |
| no core timer sooner than 4 ms | 208 → 205 wakeups of a node and slot |
| keeping freed pages for 1 or 10 s | 335 → 123 or 130 page faults, no gain in CPU that we could see, and 4 MB more. With 400,000 validators on four nodes, 4 to 7% less CPU at 1 or 5 s, for 34 to 46 MB. Not kept: see [node-memory](node-memory.md) |

**We expected to find the wakeups' cost in the driver, and it is mostly the core's.** With 20 nodes, the network thread woke 208 times a slot, for 44 ms. Of its 156 turns, 82 were for frames or requests, 33 for the core's timers and 9 for checks,
and 30 found nothing. We take the other 52 wakeups to be the steps of Tokio's timer wheel. In a profile of 14 nodes, the kernel and the runtime were about a fifth of the thread. So a timer of our own would save about 1% of a node (calculated), and was not built.
Fewer turns need a longer pause between reads, which is [the core's choice](lag.md).

## Distance to the roofline

Milliseconds for a node and tidy slot at full size, with IFMA. *Then* is the profile above, *now* is that times the ratios here, and the floors count only field products and hashes. All are **calculated**.

| part | then | now | floor | what is left |
| --- | --- | --- | --- | --- |
| shuffle | 24 | 10 | 6 | hashing |
| key sums | 68 | 53 | 18 | over half is the products themselves, which take up to twice the floor's time on a crowded core. An eighth is waiting for keys, and a tenth is blst's inversions and additions |
| seating, lookups, page faults | 50 | 50 at most | 5 | a radix sort takes 3.1 ms where the sort of `d8bc53b0` takes 7.8 (measured) |
| subgroup tests and weights | 33 | 22 | 11 | 63 doublings a signature, and lanes that small jobs leave empty |
| a job's fixed work | 49 | 47 | 15 | fewer jobs. Two pairs use two lanes of eight; filling them would save 8% of a job |
| signing | 28 | 25 | 14 | seals and memberships each have their own message, and secrets stay in blst |
| wakeups | 88 | 88 | 15 | the core's turns |

So cheaper parts give about 15% of these. **The rest of a half must come from fewer frames, turns, jobs and memberships,** which the protocol decides.

## To repeat it

```sh
cargo bench -p sealcast-costs        # and with SEALCAST_AVX2_ONLY=1
bench/threads.py out scenarios/box-128.toml --set slots=6 --seed 964401
```
