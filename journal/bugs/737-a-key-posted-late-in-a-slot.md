# 737. A key that was added late in a slot missed the next

**Who found it.** A model that tested the operator's tools, on real processes. The previous release has it too.

**How it showed.** A key that was posted after 72% of a slot cast no vote in the next, though nothing barred it. That raised the alert for missed duties.

**Cause.** The next slot is planned then, and only a reorg had it planned again. A remote signer also asked its node for the new key's first report up to a quarter of a slot late, which barred that slot.

**Fix.** In the slot of a change of keys and the next, the signer reads the duties again before it votes. New keys vote as singles beside the sealed batches. A remote signer asks at once.

**Tests.** `a_key_that_comes_after_the_next_slot_was_sealed_votes_in_it_and_breaks_no_batch`, and for the remote signer `a_key_that_comes_to_a_signer_apart_late_in_a_slot_votes_in_the_next`.

**Cost.** One more look at the duties in each of those two slots.
