# 1460. One vote on an orphaned block stopped the other signer for an epoch

**How it showed.** Found by a model that tested the fix of 1351. One signer of a shared record voted once on a late block that justified an epoch and was then orphaned. The other, whose chain was right, had 0 of 64 votes in blocks in that epoch, and said `chain_behind`. The release had 64.

**Cause.** Any recorded vote of this epoch or the last with a later source made a signer refuse, whatever had happened since, and whoever's keys had cast it.

**Fix** (`crates/signer/src/lag.rs`). A later source counts only in the latest slot that has votes, and only until the signer gets a new head. If the record shows two heads with such a source, that branch is growing, and it counts for two slots after its last vote. An older one only makes the signer wait an eighth of a slot. And a signer refuses only if the partner's vote was cast by one of its own keys, since nobody else would cast the votes that it leaves. Its health says `chain_behind` either way.

**Tests.** `a_partners_vote_on_an_orphaned_block_stops_no_vote_on_the_next_block` and `a_signer_leaves_no_vote_to_a_partner_that_has_other_keys`. The two slots of a growing branch have no test of their own. Measured in the finder's case: 64 of 64 with other keys, and 64, 64 and 56 with the same keys. The 8 match the keys of the one slot in which the partner can decide first, for the orphan. The case of 1351 keeps 64 of 64.

**Cost.** A signer on a minority branch that gets blocks may spend a vote, as in the release, if its partner has not voted in the last two slots. That is likely with few keys.

**What is left.** If a chain has had no block for a whole epoch, a partner's vote on an orphan still stops a signer of the same keys until the next block.
