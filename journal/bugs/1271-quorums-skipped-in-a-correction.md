# 1271. The quorum stream skipped slots during a correction

**Fixed.** Found by two models, which tested the connectors and the core, on real processes.

**How it showed.** Between the steps of a correction a reader got slots 4, 12 and 13, and no gap. The node then served certificates for 5 to 11 (measured).

**Cause.** One test was true both of a slot with other committees, and of one whose epoch was yet to be given again.

**Fix.** A slot has [one of four states](../replacing-epochs.md#the-states-of-a-slot). The stream waits at a dropped one, and at a stored one that did not verify under an epoch which is dropped since.

**Test.** `the_quorum_stream_waits_for_a_dropped_epoch` in `own_chain/replaced/midway.rs` of the operator.

**Cost.** The stream of a client that never sends `missing_epochs` waits for 64 slots, and ends with a gap.
