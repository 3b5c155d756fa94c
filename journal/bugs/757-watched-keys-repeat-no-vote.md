# 757. With `--watch-epochs`, votes that were signed before a crash are never handed over

**Open.** Found by a model that tested nodes under faults, on real processes.

**How it shows.** The beacon node refused eight votes, and the node was killed and came back at once. With no watch all reached the beacon node, and with one none did (measured).

**Cause.** The record has no signatures, so [a repeat](504-votes-died-with-their-node.md) signs again. Watched keys sign no vote, and the watch outlasts the epoch in which a block could take these.

**Left to try.** Let a watched key sign exactly the values that its record holds from before the start. No fix was tried, for want of time.

**Test,** which is expected to fail: `test_known_issue_757_`.
