# 1401. A stated home with a high number split a network for good

**Fixed, by undoing a part of [1282](1282-a-home-could-be-pinned.md).** Found by a model that attacked that fix, on real processes.

**How it showed.** Nodes of `a1767648` took a chain's epoch with a statement that was numbered in nanoseconds, and were upgraded. A new node was given the same epoch, and left the statement out.
From then on it had another `boot_hash` and other seats. It counted 16 of 64 votes in every slot, and the others 48 (measured). Any holder of a key could have done that during an upgrade.

**Cause.** The rule against such numbers also judged a chain's epochs. Nodes are given those at any time, and each keeps its own verdict in its log.

**Fix.** Only `network admit` applies the rule. A node judges an epoch as the earlier release did.

**Test.** `a_statement_that_the_previous_release_took_is_taken_whatever_its_number` in `external/tests/homes.rs` of the crate `chain`.

**Cost.** On a chain of one's own, a home can be pinned again unless the chain refuses such a statement. That puts some validators in a far row, which is less harm than a split.

**Not chosen.** To keep such a statement and pass over it would still part the releases, since the earlier one refuses all later statements of its validators as outdated.
