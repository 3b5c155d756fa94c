# 752. Votes for a block that came during a pause were not counted

**Fixed.** Found by a model that tested nodes under faults, on real processes.

**How it showed.** A node was paused for three slots, or its beacon node got their blocks at once. For 32 slots it then refused a lagging validator's vote for one of them with `unknown_value`. After a restart it did so if the vote had that block's older source (measured).

**Cause.** The head's ancestors were read only as a session began, and were given only our own source.

**Fix.** Every new head's chain is read back to the first known block. Each block that has no value of its own is expected with our source, and with the checkpoints of its own epoch and the one before.

**Test.** `test_752_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** One header from each beacon node for each block, and up to 96 at a start, where it was 33 (calculated). A source that is older than both of those and than ours is still not guessed.
