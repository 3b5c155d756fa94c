# 1284. A node that had lost its folder checked every stated home before it counted a vote

**Fixed.** Found by the benchmark `homes`, on real processes.

**How it showed.** With 10,000 statements its first slot was prepared after 1.7 s on a fast core (measured), so a slow node was not ready in 2 s.

**Cause.** The checks were joint and on all cores already, and each statement can move any later one.

**Fix.** A start that finds over 512 unchecked statements takes them for true, and checks them in an eighth of the time that follows. If one is false, the next slot is prepared without it. That start now takes 0.17 s (measured once, on three busy cores).

**Test.** `a_start_waits_for_few_statements_and_checks_many_afterwards` of the crate `chain`, and `a_forgery_among_more_statements_than_a_start_waits_for_is_soon_passed_over` in `homes.rs` of the operator.

**Cost.** If the file's keeper has forged a statement, such a node has other seats than its peers until it finds that: about 14 s on one fast core (calculated). Before, it was only not ready for 1.7 s.
