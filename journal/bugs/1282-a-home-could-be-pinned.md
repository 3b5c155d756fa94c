# 1282. Whoever had held the keys could pin their home for good

**Fixed for a network file, and [open](../../docs/known-issues.md) on a chain of one's own.** Found by a model that attacked stated homes, on real processes.

**How it showed.** After `--after 18446744073709551614`, no later statement could be newer.

**Cause.** Any sequence number was taken.

**Fix.** `admit` refuses a number above 2^48, unless it is at most 65,536 above a statement that it replaces. No time in milliseconds comes near that.
To refuse it in a chain's epoch too [split networks](1401-a-high-number-split-the-releases.md), and was undone. That needs an epoch from which all nodes apply the rule, as a new version of the wire would give.

**Test.** `no_statement_can_take_a_number_that_leaves_none_for_the_next` of the crate `chain`. `known_issue_1282_` is expected to fail.

**Cost.** A statement that is published already stays in force, whatever its number, since nodes of both releases must agree on it.
