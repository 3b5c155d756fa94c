# 23. One roster node could take a whole core with `Got` items

**How it showed.** A node carried 2,000 singles. The 2 MiB of acknowledgements that a peer may send in a second then took its network thread 2.0 s (measured).

**Cause.** A `Got` is three bytes and has no quota, and each one searched all of the duty's originals. The attacker can supply those too.

**Fix.** Originals are indexed by their first seat. A wide batch or merge that adds nothing was as dear, and is never checked, so the seats in a peer's sums now have a quota for each duty.

**Tests.** `a_seconds_worth_of_acknowledgements_from_one_peer_takes_under_a_fifth_of_a_core`, and the same `of_wide_batches`. They read the thread's CPU time, so that a busy machine does not fail them.

**Cost.** One entry of a map for each original.

**Attacked.** A second reader sent a core 2 MiB of each of 22 sorts of item. `Got` took under 0.1 s, as did all others but wide batches. A batch of votes that are all seen is never checked, and so convicts nobody, but finding its pieces took 0.57 s
at a merger with 6,250 singles, and 1.7 s with 16,000 (measured). A peer's sums now have a quota of seats, and the first case takes 0.02 s: `a_seconds_worth_of_wide_batches_from_one_peer_takes_under_a_fifth_of_a_core`.
