//! What travels on gossip topics, in SSZ: EIP-8243's `WireAttestation`, and Electra's
//! `SignedAggregateAndProof`.

use std::sync::Arc;

use bytes::Bytes;
use protocol::{
    BatchProof, Committee, CommitteeIndex, Form, Message, Refusal, SignatureBytes, SlotView, Value,
};
use sha2::{Digest, Sha256};
use ssz::{Decode, Encode};
use ssz_derive::{Decode, Encode};
use tree_hash::{Hash256, TreeHash};
use types::{
    Attestation, AttestationData, BatchAttestation, Bitlist, Seat, Seats, SingleAttestation, Spec,
    WireAttestation,
};

use super::AggregatorClaim;

/// The consensus spec's `TARGET_AGGREGATORS_PER_COMMITTEE`.
const AGGREGATORS: usize = 16;

/// The aggregate stays in bytes here, since its layout depends on the network.
#[derive(Encode, Decode)]
struct AggregateAndProof {
    aggregator_index: u64,
    aggregate: Vec<u8>,
    selection_proof: types::SignatureBytes,
}

#[derive(Encode, Decode)]
struct SignedAggregateAndProof {
    message: AggregateAndProof,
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
        vouched: Vouched,
        /// The root of that.
        root: Hash256,
        /// Its signature.
        signature: SignatureBytes,
    },
}

/// An aggregate, and the proof that its maker was drawn to make it.
#[derive(Clone, Debug)]
pub struct Vouched {
    aggregator: u64,
    aggregate: Attestation,
    selection_proof: SignatureBytes,
}

impl Gossiped {
    /// Reads a message of a votes topic.
    pub fn vote(bytes: &[u8]) -> Result<Self, Refusal> {
        WireAttestation::from_ssz_bytes(bytes).map(Gossiped::Vote).map_err(|_| Refusal::Malformed)
    }

    /// Reads a message of the aggregates topic.
    pub fn aggregate(spec: &Spec, bytes: &[u8]) -> Result<Self, Refusal> {
        let SignedAggregateAndProof { message, signature } =
            SignedAggregateAndProof::from_ssz_bytes(bytes).map_err(|_| Refusal::Malformed)?;
        let aggregate = Attestation::from_ssz(spec, &message.aggregate).map_err(|_| Refusal::Malformed)?;
        let vouched = Vouched {
            aggregator: message.aggregator_index,
            aggregate,
            selection_proof: message.selection_proof.0,
        };
        Ok(Gossiped::Aggregate { root: vouched.root(spec), vouched, signature: signature.0 })
    }

    /// The value voted for.
    pub fn data(&self) -> &AttestationData {
        match self {
            Gossiped::Vote(WireAttestation::Single(single)) => &single.data,
            Gossiped::Vote(WireAttestation::Batch(batch)) => &batch.data,
            Gossiped::Aggregate { vouched, .. } => &vouched.aggregate.data,
        }
    }

    /// The one committee that it is for.
    pub fn committee(&self) -> Result<CommitteeIndex, Refusal> {
        let index = match self {
            Gossiped::Vote(WireAttestation::Single(single)) => single.committee_index,
            Gossiped::Vote(WireAttestation::Batch(batch)) => batch.committee_index,
            Gossiped::Aggregate { vouched, .. } => {
                let bits = &vouched.aggregate.committee_bits;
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
                vouched: Vouched { aggregator: by, aggregate, selection_proof },
                root,
                signature,
            } => {
                if !is_aggregator(committee, selection_proof) {
                    return Err(Refusal::Malformed);
                }
                aggregator = Some(AggregatorClaim {
                    slot: view.slot,
                    aggregator: committee.validator(seat_of(committee, *by)?),
                    selection_proof: (*selection_proof).into(),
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

impl Vouched {
    /// A merge, as the aggregator in this seat puts it forward.
    pub fn new(
        spec: &Spec,
        view: &SlotView,
        merge: &Message,
        seat: Seat,
        selection_proof: SignatureBytes,
    ) -> Self {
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
        Vouched { aggregator: committee.validator(seat).into(), aggregate, selection_proof }
    }

    /// The tree hash of the `AggregateAndProof`.
    pub fn root(&self, spec: &Spec) -> Hash256 {
        let of_bytes = |bytes: &[u8]| tree_hash::merkle_root(bytes, 0);
        let of_fields =
            |fields: &[Hash256]| of_bytes(&fields.iter().flat_map(|field| field.0).collect::<Vec<_>>());
        let Attestation { aggregation_bits, data, signature, committee_bits } = &self.aggregate;
        let limit = spec.max_validators_per_committee as usize * spec.max_committees_per_slot();
        let aggregate = [
            aggregation_bits.root(limit),
            data.tree_hash_root(),
            of_bytes(&signature.0),
            of_bytes(committee_bits),
        ];
        of_fields(&[self.aggregator.tree_hash_root(), of_fields(&aggregate), of_bytes(&self.selection_proof)])
    }

    /// The bytes of the signed aggregate.
    pub fn encode(&self, signature: SignatureBytes) -> Bytes {
        let message = AggregateAndProof {
            aggregator_index: self.aggregator,
            aggregate: self.aggregate.to_ssz(),
            selection_proof: self.selection_proof.into(),
        };
        SignedAggregateAndProof { message, signature: signature.into() }.as_ssz_bytes().into()
    }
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
    let hash = Sha256::digest(selection_proof);
    let draw = u64::from_le_bytes(std::array::from_fn(|index| hash[index]));
    draw.is_multiple_of((committee.size() / AGGREGATORS).max(1) as u64)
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
