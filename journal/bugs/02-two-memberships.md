# 2. A batcher signed two memberships for one duty

**How it showed.** A signer announced a batch, restarted within the slot on its own disk, and was given the same positions in a committee of another size.
A reorg, a second node or a node that lies can do that. It signed a second membership, and both signatures verified. That breaks the signing promise.

**Cause.** A membership signs a bitlist, and a bitlist has a length. The record kept only the positions, and the length came from the new duties.

**Fix.** The record keeps the committee's size with the positions, and so does the file of seals (`committee_size`). If the size differs, or was not recorded,
the batcher signs no membership, and the members vote as singles.

**Tests.** `a_batcher_signs_one_membership_although_its_committee_has_another_size_after_a_restart`,
`a_memberships_size_travels_with_the_seals_and_one_without_is_not_signed_again`, and `a_membership_that_was_recorded_without_its_size_still_binds`.

**Cost.** Two formats have a new field. On disk the sizes follow the old row's bytes, so each version reads the other's record. In the slot of the upgrade itself,
votes that are sent again go as singles.

**Attacked.** A second reader ran the old and the new program in turn on one data folder, with kills and orderly stops. After each, both exported the same history, seals and
memberships from a copy of it, but for the new field. Reading the claim of a membership showed no way round it. No existing test was changed.
