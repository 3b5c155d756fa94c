# 1361. A policer behind a small MTU was never found

**How it showed.** Found by a model that tested the transport. On lines with an MTU of 1,000 and a policer, most slots stayed late, and only `small_mtu` was named.

**Cause.** Trains had only full probes, which such a line loses all.

**Fix.** Once a path is known to be narrow, its trains have probes of 508 bytes, which peers echo at that size. The trial that finds a small MTU does not send them yet, so that is found as soon as before.

**Test.** `a_policer_is_found_behind_a_small_mtu`. In the finder's case, none of 12 slots was late (one run).

**Cost.** Older nodes count such probes as malformed, and show nothing.

**What is left.** The two faults are found one after the other. Such a train has 8 kB, so it shows only a policer whose bursts are under about 5 kB. A longer one would pass the quota of echoes for one peer. `known_issue_1361_so_is_one_that_lets_larger_bursts_pass` shows that.
