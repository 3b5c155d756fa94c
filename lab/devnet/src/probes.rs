//! Messages that a node's API must refuse, posted by the launcher and recorded with their replies.
//!
//! They are signed with the public development keys, and only ever for the value that the plan gives a validator.

use std::sync::Arc;

use bls::{Message, SecretKey, Signature};
use check::record::{Aggregate, Members};
use protocol::SlotView;
use types::{
    AttestationData, BatchAttestation, Bitlist, Hash256, Seat, SingleAttestation, Slot, ValidatorIndex,
    WireAttestation,
};

use super::duties::Duties;
use super::observed::Observed;
use super::setup::Setup;

/// In each slot, one node in this many is sent bad messages.
const ONE_NODE_IN: u64 = 8;
/// The share of the slot after which they are: past the deadline, so that they delay nothing that is owed.
const IN_TIME: f64 = 0.85;

/// Posts a forged single, and a batch that spans homes if there are several, while the slot still runs.
pub(super) async fn post_bad_messages(node: Arc<Observed>, slot: Slot, duties: Arc<Duties>) {
    let setup = &node.setup;
    if !(u64::from(node.id) + slot.0).is_multiple_of(ONE_NODE_IN) {
        return;
    }
    setup.clock.sleep_until(setup.plan.time_in(slot, IN_TIME)).await;
    let view = duties.view(slot).await;
    let Some(served) = node.read(slot).await else { return };
    let forged = single(setup, &view, &served, node.id, |voter| SecretKey::interop(voter.0 + 1));
    let messages: Vec<_> = forged.into_iter().chain(batch_across_homes(setup, &view, node.id)).collect();
    post(&node, &view, &messages).await;
}

/// Posts a valid vote for a slot that has ended.
pub(super) async fn post_late_vote(node: &Observed, view: &SlotView, served: &[Aggregate]) {
    post(
        node,
        view,
        single(&node.setup, view, served, node.id, |voter| SecretKey::interop(voter.0)).as_slice(),
    )
    .await;
}

async fn post(node: &Observed, view: &SlotView, messages: &[WireAttestation]) {
    node.record_all(node.client.submit(view, messages).await);
}

/// A vote signed with `key_of` its voter: one that is not among those `served`, if there is any.
fn single(
    setup: &Setup,
    view: &SlotView,
    served: &[Aggregate],
    salt: u32,
    key_of: impl Fn(ValidatorIndex) -> SecretKey,
) -> Option<WireAttestation> {
    let lacking = |index: usize| {
        let sums: Vec<_> = served.iter().filter(|it| it.committee as usize == index).collect();
        let is_held =
            |position| sums.iter().any(|it| matches!(&it.members, Members::Bits(bits) if bits.get(position)));
        (0..view.committees[index].size())
            .find(|position| !is_held(*position))
            .map(|position| (index, position))
    };
    let count = view.committees.len();
    let first = (salt as usize + view.slot.0 as usize) % count;
    let (index, position) = (first..count).chain(0..first).find_map(lacking).unwrap_or((first, 0));
    let committee = &view.committees[index];
    let voter = committee.validator(committee.seat_at(position)?);
    let data = planned_value(setup, view.slot, voter)?;
    let signature = (&sign(&key_of(voter), setup.spec.vote_root(&data))).into();
    let (committee_index, attester_index) = (index as u64, voter.into());
    Some(WireAttestation::Single(SingleAttestation { committee_index, attester_index, data, signature }))
}

/// A batch whose signatures all hold, of a committee's first and last seat.
fn batch_across_homes(setup: &Setup, view: &SlotView, salt: u32) -> Option<WireAttestation> {
    let (spec, slot, index) = (&setup.spec, view.slot, salt % view.committees.len() as u32);
    let committee = &view.committees[index as usize];
    let seats = [Seat(0), Seat::from_index(committee.size().checked_sub(1)?)];
    let members @ [batcher, other] = seats.map(|seat| committee.validator(seat));
    let data = planned_value(setup, slot, batcher)?;
    if committee.home(seats[0]) == committee.home(seats[1]) || planned_value(setup, slot, other)? != data {
        return None;
    }
    let keys = members.map(|member| SecretKey::interop(member.0));
    let both = SecretKey::sum(&keys)?;
    let bits = Bitlist::from_positions(committee.size(), seats.map(|seat| committee.position(seat)));
    Some(WireAttestation::Batch(BatchAttestation {
        committee_index: index.into(),
        signature: (&sign(&both, spec.vote_root(&data))).into(),
        batcher: batcher.into(),
        batch_seal: (&sign(&both, spec.seal_root(slot, index, batcher))).into(),
        batcher_signature: (&sign(&keys[0], spec.membership_root(slot, index, &bits))).into(),
        aggregation_bits: bits,
        data,
    }))
}

fn planned_value(setup: &Setup, slot: Slot, validator: ValidatorIndex) -> Option<AttestationData> {
    let plan = &setup.plan;
    let signer = plan.signers.iter().find(|signer| signer.validators.binary_search(&validator).is_ok())?;
    let asks = plan.asks_at(signer.node, slot);
    let head = asks.iter().find(|ask| ask.operator == signer.operator).map_or(0, |ask| ask.value);
    Some(plan.dev_chain().value(&setup.spec, slot, head as u32))
}

fn sign(key: &SecretKey, root: Hash256) -> Signature {
    key.sign(&Message::hash(root))
}
