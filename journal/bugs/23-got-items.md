# 23. One roster node could take a whole core with `Got` items

**How it showed.** A node carried 2,000 singles. The 2 MiB of acknowledgements that a peer may send in a second then took its network thread 2.0 s (measured).

**Cause.** A `Got` is three bytes and has no quota, and each one searched all of the duty's originals. The attacker can supply those too.

**Fix.** Originals are indexed by their first seat. A wide batch or merge that adds nothing was as dear, and is never checked, so the seats in a peer's sums now have a quota for each duty.

**Tests.** `a_seconds_worth_of_acknowledgements_from_one_peer_takes_under_a_fifth_of_a_core`, and the same `of_wide_batches`. They read the thread's CPU time, so that a busy machine does not fail them.

**Cost.** One entry of a map for each original.
