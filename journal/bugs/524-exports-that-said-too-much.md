# Three exports that said more than they knew

**Found** by a model that tested the operator's tools on real processes. The first two gave slashable votes.

**A passing history revived a key.** A key moved from A to B and on to C. B's later export still listed it, dated to now, and importing that at A ended its retirement there. An export covers keys that have left, but does not stop them.
The file of seals now marks the keys of which the exporter had no keystore, and those come back only with the export that retired them. Another client's file has no such mark, so a key that stopped over two epochs before the others counts as one that had left. The command names each key that it brings back.
Reviving only keys that the operator names was the other option. It breaks the documented move back.

**`--vouch` took a record in which the keys never voted:** one that was only begun, or that 0.1.0 had imported into. The export then had an old source, dated to now. It now needs a vote of the key's own. Until a record has pruned a slot, all its marks are imported ones, which tells for 0.1.0's too.

**An export that was given other keystores did not retire the signer's.** It noted them beside the record, and a start ignored that for any key with a keystore. A start now takes over the retirements of an export that its keystores have not heard of.

**The first fix was too narrow,** as a second model showed on real processes. A key that leaves by export leaves its keystore behind, so "has a keystore" did not mean "signs here": it moved on with the folder's other keys, and voted twice.
Retired keys are now marked too, and `keys import` of a folder passes over a key that left before the others. A leftover file of seals no longer turns off the rule for other clients, and a missed export also ends an earlier move.
Two causes of silence went too: a signer notes where its data folder has moved to, if its keystores are writable, and a copied folder inherits the list of exports.

**Tests.** `crates/operator/tests/it/keys/retired.rs`, from `the_export_of_a_signer_that_no_longer_has_a_key_does_not_bring_it_back` on.

**Cost.** A key that was idle in another client while its other keys voted needs `keys import` to come back. So does one whose export was repeated, if the first file is lost.

**What was left,** a passing history without its file of seals, is mended in [bug 530](530-keys-came-back-with-others.md), with what these fixes broke.
