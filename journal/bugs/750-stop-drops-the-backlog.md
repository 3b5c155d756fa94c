# 750. SIGTERM dropped votes that had waited for over two slots

**Fixed.** [Bug 575](575-stop-after-a-400.md) had left it open.

**How it showed.** A beacon node refused eight votes for three slots, and was well again as the signal came. The node exited at once, and none reached it (measured).

**Cause.** A stop waited only for the first two slots' tries, and not for the backlogs, which are in memory.

**Fix.** A stop offers again all votes and aggregates that no beacon node has taken. It waits until each is taken or refused, or has failed for a slot, within its five seconds.

**Test.** `test_750_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** For an epoch after all beacon nodes have gone, a stop can take those five seconds. If they are still away then, only a Sealcast signer sends its votes again. A stock client was told `not_handed_over`, and would have lost them without Sealcast too.

**Attacked** by a model that did not write the fix, on real processes. Votes whose two slots ended during the stop were still dropped. The backlogs are now offered after that wait too.
