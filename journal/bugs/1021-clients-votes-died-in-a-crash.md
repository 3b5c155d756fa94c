# 1021. Under `--no-hand-over`, clients' votes died with their node

**Fixed.** Found by a model that tested nodes beside a made-up chain with a real tree of blocks, on real processes.

**How it showed.** The beacon node took no posts for two slots, and the node was killed. None of 22 votes that had got a 200 reached the chain (measured).

**Cause.** Their aggregates waited in memory, and only a signer's were made again.

**Fix.** [One rule](../left-over-votes.md) hands over what the chain lacks. Singles that are still in doubt after two slots are written to `recent/*/left-over-*`.

**Test.** `test_1021_` in `interop/test_left_over.py`.
