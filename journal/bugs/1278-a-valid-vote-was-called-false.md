# 1278. A valid vote under a new fork was said not to verify

**Fixed.** Found by a model that attacked the fixes of bugs 562 and 676, on real processes.

**How it showed.** The schedule of forks [turned within a slot](756-a-turn-within-a-slot.md), and a client was told that its signature was false.

**Cause.** The core checks by the slot's fork, and the API passed its verdict on.

**Fix.** The reply says that the schedule has changed, and whether a beacon node took the vote. A single fails with `other_committees`. A batch keeps `bad_signature`, on which released signers send it again as singles.

**Test.** `test_1278_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** None. The vote is still not counted.
