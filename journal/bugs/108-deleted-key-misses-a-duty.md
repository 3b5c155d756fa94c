# 108. A deleted key was reported to have missed its next duty

**Found by** a tester of the operator's tools.

**How it showed.** A `DELETE` late in a slot raised `missed_duties_total` in the next, blamed the disk, and made `doctor` fail for 64 slots (measured).

**Cause.** The next slot's duties are entered in the ledger at the sealing, and nothing took them back.

**Fix.** When the signer's keys change, duties of those that left are taken back if they are still open. A validator that the roster gives this node is still
expected.

**Test.** `a_key_that_leaves_the_signer_misses_no_duty_that_was_still_to_come`. The tester's script now shows no missed duty (measured).

**Cost.** None.

**Attacked.** A tester sent five `DELETE`s at different points of a slot, and no duty was reported missed (measured).
