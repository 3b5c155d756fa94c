# 823. A source took withheld rows for a slow network

**Fixed,** as a cause of [bug 59](59-slow-repair.md), which stays open. Found by a model that counted the misses of `box-128-day-attacks` by cause. Figures are simulated: each attack's first slot alone, on seeds 1 to 12.

**How it showed.** Under `withhold`, nearly every missed vote first came to an honest merger over 660 ms after one-third slot. Both mergers of its home were hostile, and its source sent no copy until the last call.

**Cause.** A source put its copies off while most totals were thin, so as not to add to a load. But withheld rows make totals thin too.

**Fix.** Thin totals put copies off only if the network reports a lag, or originals have streamed in.

| misses | `withhold` | `forge` | `censor` | frames with no attack |
| --- | --- | --- | --- | --- |
| before | 369 | 743 | 1,793 | 584 |
| after | 35 | | | |
| copies to two more gatherers at once, who check them only once the home's cell is overdue | 4 | 1,171 | 1,631 | 659 |

The copies were tried for homes by index, which have no audit. They cost `forge` more than they saved, and are in `experiments/repair/attacks-and-bridges.patch`.

**Test.** `a_source_does_not_take_withheld_rows_for_a_slow_network`. Its case had 344 misses before the fix and has 19, where the test allows 119.

**A saved seed flipped.** Seed 1 of `a_realistic_day_is_delivered_while_a_fifth_withholds` got one miss, of 8 ms. Two batches with a shared key met only at their witnesses, and the busy source did not split its own in time.
A proof of shared keys waited in the last lane of checks. One from the roster now goes in the first, and the seed passes. Its shape still misses on five of seeds 3 to 8, so the margin is thin, and the pass may owe something to chance.

**What is left.** Under `censor`, a script put about a third of the misses down to two hostile home mergers, a quarter to a column whose cells crossed, and the rest to followers whose column had the vote. In the cases that we read, the cells crossed on keys that an attacker shares with an honest signer.
