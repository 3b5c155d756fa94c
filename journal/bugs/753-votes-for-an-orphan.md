# 753. A restart within the slot lost confirmed votes whose head had become an orphan

**Fixed.** Found by a model that tested nodes under faults, on real processes.

**How it showed.** Votes for the last block got a 200, and the slot's block then built on that one's parent. The node was killed, and was back at once. No node ever had those votes, and aggregates that it had served were a 503 (measured).

**Cause.** Kept votes were counted again only if the feed knew their value, and after a start that knows only the head's ancestors.

**Fix.** The feed also expects the values of the votes and served aggregates that the node finds on its disk. Their signatures are checked as before, and none becomes a head.

**Test.** `test_753_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** None.
