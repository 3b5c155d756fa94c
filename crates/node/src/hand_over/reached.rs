//! Finds out whose votes a block or a published aggregate has brought to the chain.

use beacon::attesters;
use chain::Feed;
use roaring::RoaringBitmap;
use types::{Attestation, Epoch, Hash256, SignedAggregateAndProof, ValidatorIndex};

use crate::Handle;
use crate::beacon_chain::BeaconChain;

/// Notes the block's votes of this epoch. It stays unread while the committees are unknown or in doubt.
pub(crate) async fn note_block(
    chain: &BeaconChain,
    epoch: Epoch,
    root: Hash256,
    attestations: &[Attestation],
) {
    if chain.dues.has_read(epoch, root) {
        return;
    }
    let mut all = RoaringBitmap::new();
    for attestation in attestations.iter().filter(|it| chain.feed.spec().epoch_of(it.data.slot) == epoch) {
        let Some(voters) = voters(chain, attestation).await else { return };
        all.extend(voters.iter().map(|it| it.0));
    }
    chain.dues.note_block(epoch, root, all);
}

/// A beacon node has taken these. It may have dropped one whose aggregator it had heard before, so they count only in their own
/// slot, and if this life has seen all of that.
pub(crate) async fn note_published(node: &Handle, aggregates: &[SignedAggregateAndProof]) {
    let Some(chain) = node.beacon_chain() else { return };
    let (now, began_in) = (node.current_slot(), chain.began_in);
    for message in aggregates.iter().map(|it| &it.message) {
        let (slot, by) = (message.aggregate.data.slot, message.aggregator_index.try_into());
        if Some(slot) == now && now > began_in && by.is_ok_and(|by| chain.dues.note_aggregator(slot, by)) {
            chain.dues.note_taken(slot, &voters(chain, &message.aggregate).await.unwrap_or_default());
        }
    }
}

/// Nobody, if its bits are of other committees than the chain's. None while those are unknown or in doubt.
async fn voters(chain: &BeaconChain, attestation: &Attestation) -> Option<Vec<ValidatorIndex>> {
    let (slot, feed) = (attestation.data.slot, &chain.feed);
    let epoch = feed.spec().epoch_of(slot);
    let info = feed.epoch(epoch)?;
    let fits = chain.fits(&attestation.data).await.ok()?;
    let are_sure = !feed.awaits_committees(slot) && feed.dependent_root(epoch) == Some(info.seed);
    let committees = info.committees.filter(|_| are_sure)?;
    Some(attesters(attestation, &committees).filter(|_| fits).unwrap_or_default())
}
