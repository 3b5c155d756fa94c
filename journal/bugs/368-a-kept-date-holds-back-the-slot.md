# 368. A `Date` that a server kept for a second held back blocks and votes

**Who found it.** A tester of the API and beacon nodes, on real processes.

**How it showed.** Some HTTP servers write a new `Date` only a second after the last. Beside such a beacon node, with all clocks right, 10 of 20 block signatures waited 0.95 s (measured).

**Cause.** The feed's guess at the slot took the old second for a clock that had been put back, and ours for fast. Its [proven bounds](../chain-time.md) already allowed for such a `Date`.

**Fix.** The guess is at least the proven earlier bound, but no later than our clock for that. It is our clock where that is within 250 ms of the bound. The ceiling still goes by the bound, and a higher guess can only raise a floor.

**Test.** `a_date_that_was_kept_for_a_second_does_not_hold_back_the_slot_nor_does_a_fast_clock_open_it` fails without the fix. In the tester's case no signature of 20 waited over 10 ms (measured).

**Cost.** A beacon node's clock that was ahead by under two seconds, and is put back, looks the same. If ours is fast too, a slot opens that much early, as it did before the correction.

**Attacked,** by a tester who did not write the fix, on real processes (measured). With a kept `Date`, 1 of 60 block signatures waited, for 0.96 s, and it was the first of its run. With a beacon node's clock put ahead by 0.5 or 3 slots, or behind by 2, and then back, blocks, votes and the reported slot were as with the old program.
