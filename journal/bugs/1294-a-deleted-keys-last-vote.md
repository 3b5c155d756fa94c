# 1294. A key that was deleted just after its vote lost that vote

**Fixed.** Found by a model that tested the connectors, on real processes.

**How it showed.** With `--batches`, three keys voted and were deleted within the slot. Their committee had no aggregator on Sealcast, and no vote reached the beacon node.

**Cause.** To hand a vote over, the signer signs it again. By then the key was gone. Also, the record could drop a vote 48 slots after it, though blocks take it for up to 63.

**Fix.** Whenever keys are dropped, their recorded votes in slots that are not settled are signed again first, and the signatures are kept until the chain has them. No secret stays. The record keeps all votes of the running epoch and the one before.

**Cost.** A deletion signs once more for the keys that voted in the last two slots, or in up to two epochs while the chain takes nothing. The signatures are in memory, so a crash before the next slot's middle still loses them. The record holds up to 95 slots in place of 64.

**Tests.** `on_a_beacon_chain_a_removed_keys_vote_can_be_handed_over_until_the_chain_has_it`, `on_a_beacon_chain_the_record_holds_a_vote_until_the_next_epoch_ends`.
