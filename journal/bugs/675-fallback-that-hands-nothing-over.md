# 675. A fallback under `--no-hand-over` counts as a beacon node that has taken the votes

**Open.** Found by a model that attacked the fixes of bugs 575 to 670, on real processes.

**How it shows.** The node's beacon node refused eight votes for a moment. Its fallback, a Sealcast node, gave a 200, so a stop did not wait, and no beacon node got them (measured).

**Cause.** That 200 says only that the votes are counted.

**Left to try.** Have a node hand over all votes that a follower gives it, or say in its reply that it has not. No fix was tried, for want of time.

**Test,** which is expected to fail: `test_known_issue_675_`.
