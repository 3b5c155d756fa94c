# 1023. Votes whose aggregators died reached no block

**Fixed.** Found by a model that tested nodes beside a made-up chain with a real tree of blocks, on real processes.

**How it showed.** Under `--no-hand-over`, 7 confirmed votes were lost in 2 of 10 random runs (measured). Batched votes could be lost in the same way.

**Cause.** Nothing looked at whether any aggregator had published a vote.

**Fix.** [One rule](../left-over-votes.md) hands over each vote that neither an aggregate from this node nor the next block holds.

**Test.** `test_1023_` in `interop/test_left_over.py`.
