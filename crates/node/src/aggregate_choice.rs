//! Which aggregate an aggregator is given beside a beacon chain: never less than its beacon node would have given it.
//!
//! That node hears the chain's other validators, and this one hears Sealcast's. Sums that partly overlap cannot be
//! merged. Then the beacon node's is taken, even if ours is larger, since a vote that is only there is owed to a block
//! whether or not its validator has heard of Sealcast. The votes of this node's own clients are then added one by one.
//!
//! A slow beacon node is waited for as a client would wait, unless that would keep back votes that are not handed over.

use std::pin::pin;

use bls::Signature;
use protocol::CommitteeIndex;
use tokio::time::timeout;
use types::{Attestation, Bitlist, Hash256, Slot};

use crate::beacon_chain::BeaconChain;
use crate::{Best, Handle};

/// The part of a slot that a beacon node has for its aggregate before a spare is asked.
const PATIENCE_DIVISOR: u32 = 8;
/// The share of the slot at which an aggregator goes without that. A signer holds a client's aggregate back a little longer.
const GIVE_UP_AT: f64 = 0.85;

/// None if neither has a vote for the value with this root.
pub(crate) async fn for_aggregator(
    node: &Handle,
    chain: &BeaconChain,
    (slot, committee): (Slot, CommitteeIndex),
    root: Hash256,
) -> Option<Attestation> {
    let (spec, length) = (node.chain().spec(), node.chain().spec().slot_duration());
    let patience = length / PATIENCE_DIVISOR;
    let end = spec.slot_start(slot).saturating_add(length.mul_f64(GIVE_UP_AT));
    let left = end.saturating_sub(node.clock().unix_time()).max(patience);
    let mut asking = pin!(chain.pool.aggregate(slot, committee.into(), root, patience));
    let held = || held(node, chain, (slot, committee), root);
    let theirs = match timeout(left, &mut asking).await {
        Ok(theirs) => theirs,
        Err(_) if held().await.is_some_and(|ours| has_no_other_way(node, chain, slot, &ours)) => None,
        Err(_) => asking.await,
    };
    // Read second, so that it holds the votes that reached both at the same moment.
    let ours = held().await.and_then(|best| packed(node, &best));
    let chosen = match (ours, theirs) {
        (Some(ours), Some(theirs)) => choose(ours, theirs),
        (ours, theirs) => return ours.or(theirs),
    };
    let mut lacking = chain.submitted.of(slot, committee);
    lacking.retain(|it| it.value.root == root && !chosen.aggregation_bits.covers(&it.bits));
    let lacking = node.verified(slot, lacking).await;
    let pieces = lacking.iter().filter_map(|it| packed(node, it));
    Some(pieces.fold(chosen, |sum, piece| merged(&sum, &piece).unwrap_or(sum)))
}

/// A block is better off with a part than with none, so it does not matter here whether this node has caught up.
async fn held(
    node: &Handle,
    chain: &BeaconChain,
    (slot, committee): (Slot, CommitteeIndex),
    root: Hash256,
) -> Option<Best> {
    let held = node.held_of(slot, vec![committee]).await.ok()??;
    held.aggregates.iter().find(|best| best.value.root == root && !chain.may_be_reshuffled(slot)).cloned()
}

/// Whether it has votes that this node does not hand over.
fn has_no_other_way(node: &Handle, chain: &BeaconChain, slot: Slot, ours: &Best) -> bool {
    let record = node.0.ledger.slot(slot).unwrap_or_default();
    let mut batched = record.votes.values().filter(|vote| vote.in_batch);
    !chain.hands_over || batched.any(|vote| vote.place.is_in(std::slice::from_ref(ours)))
}

fn packed(node: &Handle, best: &Best) -> Option<Attestation> {
    let sum = Signature::from_bytes(&best.signature).ok()?;
    let parts = [(best.committee.into(), &best.bits, &sum)];
    Some(Attestation::pack(node.chain().spec(), best.value.data.clone(), parts))
}

fn choose(ours: Attestation, theirs: Attestation) -> Attestation {
    if ours.aggregation_bits.covers(&theirs.aggregation_bits) {
        return ours;
    }
    merged(&ours, &theirs).unwrap_or(theirs)
}

fn merged(ours: &Attestation, theirs: &Attestation) -> Option<Attestation> {
    let (bits, more) = (&ours.aggregation_bits, &theirs.aggregation_bits);
    if ours.data != theirs.data || bits.len() != more.len() || more.positions().any(|at| bits.get(at)) {
        return None;
    }
    let point = |it: &Attestation| Signature::from_bytes(&it.signature.0).ok();
    let sum = point(ours)?.plus(&point(theirs)?);
    let aggregation_bits = Bitlist::from_positions(bits.len(), bits.positions().chain(more.positions()));
    (!sum.is_identity()).then(|| Attestation { aggregation_bits, signature: sum.into(), ..ours.clone() })
}

#[cfg(test)]
mod tests {
    use bls::{Message, SecretKey};
    use types::Spec;

    use super::*;

    fn of(voters: &[u32]) -> Attestation {
        let votes = voters.iter().map(|voter| SecretKey::interop(*voter).sign(&Message::hash(Hash256::ZERO)));
        let sum = votes.fold(Signature::identity(), |sum, vote| sum.plus(&vote));
        let bits = Bitlist::from_positions(8, voters.iter().map(|voter| *voter as usize));
        Attestation::pack(&Spec::ethereum(1), Default::default(), [(0, &bits, &sum)])
    }

    #[test]
    fn no_vote_that_the_beacon_node_holds_is_dropped() {
        assert_eq!(choose(of(&[1, 2, 3]), of(&[2])), of(&[1, 2, 3]));
        assert_eq!(choose(of(&[2]), of(&[1, 2, 3])), of(&[1, 2, 3]));
        assert_eq!(choose(of(&[1, 2]), of(&[5, 6])), of(&[1, 2, 5, 6]));
        assert_eq!(choose(of(&[1, 2, 3, 4]), of(&[4, 5])), of(&[4, 5]));
    }
}
