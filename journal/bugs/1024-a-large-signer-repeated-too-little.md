# 1024. A large signer repeated only its last slots

**Fixed.** Found by a model that tested nodes beside a made-up chain with a real tree of blocks, on real processes.

**How it showed.** With 3,072 votes a slot, an outage of five slots and a kill, 6,144 votes were lost (measured).

**Cause.** Repeats stopped after 8,192 singles, with any settings. By reading we found two more caps: a beacon node's backlog holds 8 MB, and the record was sure to hold only 16 slots, which is half of mainnet's epoch.

**Fix.** The signer [asks what the chain lacks](../left-over-votes.md), and so needs no cap. What falls out of a backlog is due again. Beside a beacon chain the record is pruned an epoch later.

**Test.** `test_1024_` in `interop/test_left_over.py`.

**Cost.** The record holds 48 to 64 of mainnet's slots in full, for 16 to 32 (calculated).
