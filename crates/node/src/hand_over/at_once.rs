//! Which singles go to the beacon nodes at once, and whether one has taken those that it was given.

use std::sync::Arc;

use beacon::{NotTaken, Sending};
use protocol::SlotView;
use tracing::{info, warn};
use types::{SingleAttestation, Slot, ValidatorIndex};

use crate::Handle;
use crate::beacon_chain::BeaconChain;

/// The slots whose votes are due, each with its view if the node has one whose committees are sure to be the chain's.
pub(crate) struct Seats<'a>(Vec<(Slot, Option<Arc<SlotView>>)>, &'a BeaconChain);

impl<'a> Seats<'a> {
    pub(crate) fn new(node: &Handle, chain: &'a BeaconChain) -> Self {
        let now = node.current_slot().unwrap_or_default();
        let due = [now].into_iter().chain(node.view(now + 1).map(|next| next.slot));
        Self(
            due.map(|slot| (slot, node.view(slot).filter(|_| !chain.may_be_reshuffled(slot)))).collect(),
            chain,
        )
    }

    /// Whether this vote is due or its slot's fork has lost, and no aggregate of the node that fits a block can be relied on to
    /// hold it. It is then handed over even by a node that hands no others over.
    pub(crate) fn lack(&self, slot: Slot, committee: u64, validator: u64) -> bool {
        let seat =
            |view: &SlotView| view.committee(committee.try_into().ok()?)?.seat_of(validator.try_into().ok()?);
        self.0.iter().any(|(due, view)| *due == slot && view.as_deref().and_then(seat).is_none())
            || self.1.has_other_fork(slot)
    }

    /// Whether one that is posted to the API goes at once. A copy of a vote that travels in a batch does not while its slot runs,
    /// since with it anyone could make a sum that cuts across the batch.
    pub(crate) fn let_go(&self, node: &Handle, single: &SingleAttestation, is_from_node: bool) -> bool {
        let (spec, slot, now) = (node.chain().spec(), single.data.slot, node.clock().unix_time());
        let travels_alone = || {
            spec.slot_at(now) > Some(slot)
                || !single.attester_index.try_into().is_ok_and(|voter| node.0.ledger.is_batched(slot, voter))
        };
        let is_after_aggregators = spec.slot_at(now) >= Some(slot) && spec.aggregates_due(slot) <= now;
        ((self.1.hands_over || is_from_node || is_after_aggregators) && travels_alone())
            || self.lack(slot, single.committee_index, single.attester_index)
    }
}

/// Ends when a beacon node has taken them, or they are no longer offered to any.
pub(crate) async fn note_outcome(node: Handle, sending: Sending, singles: &[SingleAttestation]) {
    let Some(BeaconChain { dues, .. }) = node.beacon_chain() else { return };
    dues.note_offer(singles, true);
    let note = |failure: Option<&NotTaken>| {
        for (at, single) in singles.iter().enumerate() {
            let Ok(voter) = ValidatorIndex::try_from(single.attester_index) else { continue };
            let is_taken = !failure.is_some_and(|it| it.includes(at));
            node.0.ledger.handed_over(single.data.slot, voter, is_taken);
            if is_taken {
                dues.note_taken(single.data.slot, &[voter]);
            }
        }
    };
    let failure = sending.clone().outcome().await.err();
    note(failure.as_ref());
    if let Some((error, first)) = failure.zip(singles.first()) {
        node.metrics().failed_hand_overs.inc();
        let (slot, votes) = (first.data.slot.0, singles.len());
        warn!(slot, votes, error = error.to_string(), "no beacon node has taken all of these votes");
        if sending.is_ever_taken().await {
            note(None);
            info!(slot, votes, "a beacon node has taken these votes after all");
        }
    }
    dues.note_offer(singles, false);
}
