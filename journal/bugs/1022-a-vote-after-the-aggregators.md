# 1022. Under `--no-hand-over`, a vote after two-thirds slot reached no block

**Fixed.** Found by a model that tested nodes beside a made-up chain with a real tree of blocks, on real processes.

**How it showed.** A vote at 0.8 of the slot got a 200, and never reached the chain (measured).

**Cause.** Every aggregator had published, and the vote fitted the node's aggregates, so it was not handed over.

**Fix.** A single that is posted once aggregates are due is handed over at once.

**Test.** `test_1022_` in `interop/test_left_over.py`.

**Cost.** Such a vote fails with `not_handed_over` if no beacon node takes it, as it does by default.
