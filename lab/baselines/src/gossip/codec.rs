//! What travels on gossip topics, in SSZ: EIP-8243's `WireAttestation`, and Electra's
//! `SignedAggregateAndProof`.

use std::sync::Arc;

use bytes::Bytes;
use protocol::{
    BatchProof, Committee, CommitteeIndex, Form, Message, Refusal, SignatureBytes, SlotView, Value,
};
use ssz::{Decode, Encode};
use ssz_derive::{Decode, Encode};
use types::{
    AggregateAndProof, Attestation, AttestationData, BatchAttestation, Bitlist, Hash256, Seat, Seats,
    SingleAttestation, Spec, WireAttestation,
};

use super::AggregatorClaim;

/// An `AggregateAndProof` whose aggregate stays in bytes, since its layout depends on the network.
#[derive(Encode, Decode)]
struct SszAggregate {
    aggregator_index: u64,
    aggregate: Vec<u8>,
    selection_proof: types::SignatureBytes,
}

#[derive(Encode, Decode)]
struct SszSignedAggregate {
    message: SszAggregate,
    signature: types::SignatureBytes,
}

/// A decoded message that is not yet held against its slot's committees.
#[derive(Clone, Debug)]
pub enum Gossiped {
    /// A single or a batch.
    Vote(WireAttestation),
    /// An aggregator's aggregate.
    Aggregate {
        /// What the aggregator signed.
        message: AggregateAndProof,
        /// The root of that.
        root: Hash256,
        /// Its signature.
        signature: SignatureBytes,
    },
}

impl Gossiped {
    /// Reads a message of a votes topic.
    pub fn vote(bytes: &[u8]) -> Result<Self, Refusal> {
        WireAttestation::from_ssz_bytes(bytes).map(Gossiped::Vote).map_err(|_| Refusal::Malformed)
    }

    /// Reads a message of the aggregates topic.
    pub fn aggregate(spec: &Spec, bytes: &[u8]) -> Result<Self, Refusal> {
        let SszSignedAggregate { message, signature } =
            SszSignedAggregate::from_ssz_bytes(bytes).map_err(|_| Refusal::Malformed)?;
        let aggregate = Attestation::from_ssz(spec, &message.aggregate).map_err(|_| Refusal::Malformed)?;
        let SszAggregate { aggregator_index, selection_proof, .. } = message;
        let message = AggregateAndProof { aggregator_index, aggregate, selection_proof };
        Ok(Gossiped::Aggregate { root: message.root(spec), message, signature: signature.0 })
    }

    /// The value voted for.
    pub fn data(&self) -> &AttestationData {
        match self {
            Gossiped::Vote(WireAttestation::Single(single)) => &single.data,
            Gossiped::Vote(WireAttestation::Batch(batch)) => &batch.data,
            Gossiped::Aggregate { message, .. } => &message.aggregate.data,
        }
    }

    /// The one committee that it is for.
    pub fn committee(&self) -> Result<CommitteeIndex, Refusal> {
        let index = match self {
            Gossiped::Vote(WireAttestation::Single(single)) => single.committee_index,
            Gossiped::Vote(WireAttestation::Batch(batch)) => batch.committee_index,
            Gossiped::Aggregate { message, .. } => {
                let bits = &message.aggregate.committee_bits;
                let mut set = (0..bits.len() * 8).filter(|bit| bits[bit / 8] >> (bit % 8) & 1 == 1);
                set.next().filter(|_| set.next().is_none()).ok_or(Refusal::Malformed)? as u64
            }
        };
        index.try_into().map_err(|_| Refusal::Malformed)
    }

    /// Finds its voters' seats. `view` and `value` are those of [`Gossiped::data`].
    pub fn seat(
        &self,
        view: &SlotView,
        value: Arc<Value>,
    ) -> Result<(Message, Option<AggregatorClaim>), Refusal> {
        let index = self.committee()?;
        let committee = view.committee(index).ok_or(Refusal::Malformed)?;
        let mut aggregator = None;
        let (seats, signature, form) = match self {
            Gossiped::Vote(WireAttestation::Single(single)) => {
                (Seats::one(seat_of(committee, single.attester_index)?), single.signature, Form::Single)
            }
            Gossiped::Vote(WireAttestation::Batch(batch)) => {
                let batcher = seat_of(committee, batch.batcher)?;
                let proof = BatchProof {
                    batcher,
                    seal: batch.batch_seal.0,
                    batcher_signature: batch.batcher_signature.0,
                };
                (seats_of(committee, &batch.aggregation_bits)?, batch.signature, Form::Batch(proof.into()))
            }
            Gossiped::Aggregate {
                message: AggregateAndProof { aggregator_index: by, aggregate, selection_proof },
                root,
                signature,
            } => {
                if !is_aggregator(committee, &selection_proof.0) {
                    return Err(Refusal::Malformed);
                }
                aggregator = Some(AggregatorClaim {
                    slot: view.slot,
                    aggregator: committee.validator(seat_of(committee, *by)?),
                    selection_proof: *selection_proof,
                    root: *root,
                    signature: (*signature).into(),
                });
                (seats_of(committee, &aggregate.aggregation_bits)?, aggregate.signature, Form::Merge)
            }
        };
        form.screen(&seats, committee)?;
        Ok((Message { committee: index, value, seats, signature: signature.0, form }, aggregator))
    }
}

/// A merge, as the aggregator in this seat puts it forward.
pub fn aggregate_and_proof(
    spec: &Spec,
    view: &SlotView,
    merge: &Message,
    seat: Seat,
    selection_proof: SignatureBytes,
) -> AggregateAndProof {
    let index = usize::from(merge.committee);
    let committee = &view.committees[index];
    let mut committee_bits = vec![0; spec.max_committees_per_slot().div_ceil(8)];
    committee_bits[index / 8] = 1 << (index % 8);
    let aggregate = Attestation {
        aggregation_bits: bits_of(committee, &merge.seats),
        data: merge.value.data.clone(),
        signature: merge.signature.into(),
        committee_bits,
    };
    let aggregator_index = committee.validator(seat).into();
    AggregateAndProof { aggregator_index, aggregate, selection_proof: selection_proof.into() }
}

/// The bytes of a signed aggregate.
pub fn encode_aggregate(message: &AggregateAndProof, signature: SignatureBytes) -> Bytes {
    let &AggregateAndProof { aggregator_index, ref aggregate, selection_proof } = message;
    let message = SszAggregate { aggregator_index, aggregate: aggregate.to_ssz(), selection_proof };
    SszSignedAggregate { message, signature: signature.into() }.as_ssz_bytes().into()
}

/// The bytes of a single or batch of this slot. A merge has none.
pub fn encode_vote(message: &Message, view: &SlotView) -> Option<Bytes> {
    let committee = view.committee(message.committee)?;
    let (committee_index, data) = (message.committee.into(), message.value.data.clone());
    let signature = message.signature.into();
    let vote = match &message.form {
        Form::Single => {
            let attester_index = committee.validator(message.seats.first()?).into();
            WireAttestation::Single(SingleAttestation { committee_index, attester_index, data, signature })
        }
        Form::Batch(proof) => WireAttestation::Batch(BatchAttestation {
            committee_index,
            aggregation_bits: bits_of(committee, &message.seats),
            data,
            signature,
            batcher: committee.validator(proof.batcher).into(),
            batch_seal: proof.seal.into(),
            batcher_signature: proof.batcher_signature.into(),
        }),
        Form::Merge => return None,
    };
    Some(vote.as_ssz_bytes().into())
}

/// The consensus spec's lottery: whether this selection proof makes its signer an aggregator.
pub fn is_aggregator(committee: &Committee, selection_proof: &SignatureBytes) -> bool {
    AggregateAndProof::is_chosen(&(*selection_proof).into(), committee.size() as u32)
}

fn seat_of(committee: &Committee, validator: u64) -> Result<Seat, Refusal> {
    validator.try_into().ok().and_then(|validator| committee.seat_of(validator)).ok_or(Refusal::Malformed)
}

fn seats_of(committee: &Committee, bits: &Bitlist) -> Result<Seats, Refusal> {
    let seats = || bits.positions().filter_map(|position| committee.seat_at(position)).collect();
    (bits.len() == committee.size()).then(seats).ok_or(Refusal::Malformed)
}

fn bits_of(committee: &Committee, seats: &Seats) -> Bitlist {
    Bitlist::from_positions(committee.size(), seats.iter().map(|seat| committee.position(seat)))
}
