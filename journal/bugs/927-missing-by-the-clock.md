# 927. A stuck beacon node made a vote `not_in_block`

**Fixed.** Found by a model that tested nodes beside a made-up chain with a real tree of blocks, on real processes.

**How it showed.** The only beacon node got no block for two epochs. A vote that the chain's next block held was called missing, with no block read (measured).

**Cause.** The rule of [776](776-left-out-only-by-orphans.md) went by the clock for whether any block could still take the vote.

**Fix.** It takes a block of an epoch that is too late for the vote.

**Test.** `test_927_` in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** On a chain that has halted, votes stay `waiting`.
