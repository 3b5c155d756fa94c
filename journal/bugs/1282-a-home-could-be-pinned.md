# 1282. Whoever had held the keys could pin their home for good

**Fixed.** Found by a model that attacked stated homes, on real processes.

**How it showed.** After `--after 18446744073709551614`, no later statement could be newer.

**Cause.** Any sequence number was taken.

**Fix.** `admit` and a chain's epoch refuse a number above 2^48, unless it is at most 65,536 above a statement that it replaces. The rule reads no clock, so all nodes agree, and no time in milliseconds comes near it.

**Test.** `no_statement_can_take_a_number_that_leaves_none_for_the_next` of the crate `chain`.

**Cost.** A statement that is published already stays in force, whatever its number, since nodes of both releases must agree on it.
