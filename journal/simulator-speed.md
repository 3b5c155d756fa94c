# Where the simulator's time goes

**The aim** was a quarter of the time and memory, so that a slot of 10,000 nodes fits in 64 GB. **It was missed.** Time fell by about 40% under a censor, and elsewhere by less than the noise. Memory fell by 4% to 7% in large runs.
We guessed that the engine and the judge took much of both. They take a fifth to a quarter of the time and a tenth of the heap, and the cores, with their sets and allocations, take most of the rest.

Figures are measured on one core of a busy machine, where a run's time varies by a quarter either way: one run each unless more are given, seed 840200. The build had no LTO, and one code unit for each hot crate.
**Every `report.json` was the same to the byte.** Each large case is one slot of a scorecard case, with no warm-up.

| case | user time, s | resident, MB |
| --- | --- | --- |
| `censor`, 8 committees of 4,000 | 123 → 74 | 1,690 → 1,575 |
| `day`, 16 committees of 12,500, 100 builders | 21, 16, 13 → 17, 13, 16 | 1,309 → 1,252 |
| `day` on `20x8`, `crowded` | 45 → 41 | 1,631 → 1,567 |
| 40 small random networks | 32 → 31 | 88 → 74 |

## What each change gains

| change | gain by itself |
| --- | --- |
| the judge sorts tangled votes into classes once for a group, and keeps each search's result | 21% of `censor`'s samples; none without overlaps |
| mimalloc collects after a million slow allocations, not 10,000 | collecting was 1% of the day's samples, and 5% of the 64-committee `censor` case's |
| a bitset has words only over its span, in one allocation if it is short | **no time,** and 5% of the day's memory |
| bits are counted by `popcnt` | 6.8% → 4.4% of the day's samples |
| shared machines pass over idle nodes | none that shows at 800 nodes on one thread. Busy nodes' shares are now set in parallel |
| lost: a [cache of freed blocks](../experiments/block-cache.rs) before mimalloc | 21.1 → 20.8 s. The allocator's share fell from 7.5% to 3.2%, but the misses moved to whoever first used a block |

We expected much from short bitsets, but most sets that stay are of whole committees. The meter still counts a change as if the set began at seat 0, or every seed would have moved.

**A build with `lto = "off"` and many code units inlines next to nothing.** `Seats::is_empty` was a call, and the day took 26 s in place of 21, which is within the noise.

**The judge is as strict as before.** A class that a node holds in part gave two equal columns, so it is enough to know which classes it touches. Old and new agreed on 120,000 random cases, 50,160 of them with stuck votes.

## What is left

Of the day's live heap of 1,047 MB, about 160 are the histories that digests compare, over 200 other sets that the cores keep, and 150 pools and slot state.
Scaled by nodes and committees, 10,000 nodes with 64 such committees need 55 GB (calculated), and probably more, since they have more rows. That was not run.
Only a core that keeps less can change it much. Not tried: sharing equal sets among nodes, which would put a table for the simulator's sake into the product.

## A second look

We hoped that the rebuilt core had a few hot spots. **It has none, and the simulator itself was not made faster.** All figures are measured, in the test profile on a busy machine.

In 25 of the 28 long tests, the allocator has the largest function, with 7% of the samples. Nine tenths of that is one load, from a free block that has left the cache. No other function has 3%.
By call graph, the cores take two thirds of `half-split`, and the judge with its diaries a ninth. So a simulator and a judge that cost nothing would save a third.

| tried | result |
| --- | --- |
| one slot of the scorecard's `day`, 0.1.0's release build and this one in turn | 27, 24, 20 s against 27, 26, 22 s, and 1,476 against 1,467 MB |
| `larchmont-open`, one slot with no warm-up | **ended by us at 63 GB,** after 970 s of CPU, still growing and with no slot judged |
| no debug assertions in the six hot crates | 102 → 108 s over four tests, which is noise. Not kept |
| collecting less often in the tests too | collecting is 1.4% of a full-size test's samples. Not kept |

The tests gained from the allocator and from threads; [test-times](test-times.md#the-long-tests-and-four-lanes) has that.
