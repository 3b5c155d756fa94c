# 232. A fast clock opened a slot that the next life did not bar

**Found by** working out [the invariant](../chain-time.md) for bug 230.

**How it showed.** A signer whose clock was fast signed a block and a vote before their slot: 1 s early beside a `Date`, 3 s after a late answer, and 6 s with no `Date` (simulated, 12 s slots).
A life that began in that time, with a right clock and an empty disk, took the slot for new. That is slashable.

**Cause.** As in [bug 230](230-a-slow-clock-inside-a-reading.md), on the other side. The floor allows for an earlier life that was 250 ms early, and the ceiling let it be early by the whole width of a reading.

**Fix.** A slot opens only once the feed's earlier bound is within 250 ms of it, or a beacon node has its block.

**Tests.** `a_fast_clock_inside_a_reading_opens_no_slot_that_the_next_life_would_not_bar`, and the random test of bug 230. Both fail without the fix.

**Cost.** None with a `Date` and round trips under 250 ms, but that the first slot after a node's start may open 150 ms late: [the list](../chain-time.md#what-it-costs).

**Attacked.** A tester looked for its cost, with 4 s slots, two of them empty, and a restart within a slot. No vote was lost, and those that were timed came as early as before. That held with 400 ms to the beacon node, 200 and 100 ms on the two hops, a `Date` 0.9 s stale, and clocks up to 240 ms out, and with an old signer at a new node and the reverse (measured, one run each). No faster clock was tried.
