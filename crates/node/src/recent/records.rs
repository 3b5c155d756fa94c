//! Votes and aggregates as they are written down. They name validators and positions, since seats depend on the roster.

use std::sync::Arc;

use protocol::{BatchProof, CommitteeIndex, Form, Forward, Message, SlotView, Value};
use ssz_derive::{Decode, Encode};
use types::{
    AttestationData, Bitlist, Hash256, Seat, Seats, SignatureBytes, SingleAttestation, ValidatorIndex,
};

use crate::best::Best;
use crate::history::Ended;

/// A single or a batch. Nothing vouches for its signatures.
#[derive(Clone, Debug, PartialEq, Eq, Encode)]
pub(crate) struct KeptVote {
    signed: Signed,
    /// 0 if it was confirmed, 1 if it was refused as an overlap, or [`CARRIED`].
    kind: u8,
}

/// A peer has brought it. It is not this node's own, and nobody was told that it is saved.
const CARRIED: u8 = 2;

impl ssz::Decode for KeptVote {
    fn is_ssz_fixed_len() -> bool {
        false
    }

    /// Release 0.1.0 wrote only the first field, and ended the validators of a refused batch with `u32::MAX`.
    fn from_ssz_bytes(bytes: &[u8]) -> Result<Self, ssz::DecodeError> {
        let older = |mut signed: Signed| {
            let is_refused = signed.validators.pop_if(|last| *last == u32::MAX).is_some();
            (signed, u8::from(is_refused))
        };
        let (signed, kind) =
            ssz::Decode::from_ssz_bytes(bytes).or_else(|_| ssz::Decode::from_ssz_bytes(bytes).map(older))?;
        Ok(Self { signed, kind })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
struct Signed {
    committee: CommitteeIndex,
    data: AttestationData,
    validators: Vec<u32>,
    signature: SignatureBytes,
    proof: Option<KeptProof>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
struct KeptProof {
    batcher: u32,
    seal: SignatureBytes,
    batcher_signature: SignatureBytes,
}

impl KeptVote {
    pub(crate) fn new(view: &SlotView, message: &Message) -> Option<Self> {
        let committee = view.committee(message.committee)?;
        let proof = message.membership().map(|membership| KeptProof {
            batcher: committee.validator(membership.proof.batcher).0,
            seal: SignatureBytes(membership.proof.seal),
            batcher_signature: SignatureBytes(membership.proof.batcher_signature),
        });
        let signed = Signed {
            committee: message.committee,
            data: message.value.data.clone(),
            validators: message.seats.iter().map(|seat| committee.validator(seat).0).collect(),
            signature: SignatureBytes(message.signature),
            proof,
        };
        Some(Self { signed, kind: 0 })
    }

    /// About how many bytes one would have.
    pub(crate) fn size_of(message: &Message) -> usize {
        4 * message.seats.len() + if message.form == Form::Single { 256 } else { 448 }
    }

    pub(super) fn refused(self) -> Self {
        Self { kind: 1, ..self }
    }

    pub(crate) fn is_refused(&self) -> bool {
        self.kind == 1
    }

    pub(super) fn carried(self) -> Self {
        Self { kind: CARRIED, ..self }
    }

    pub(crate) fn is_carried(&self) -> bool {
        self.kind == CARRIED
    }

    pub(crate) fn data(&self) -> &AttestationData {
        &self.signed.data
    }

    pub(crate) fn validators(&self) -> impl Iterator<Item = u32> {
        self.signed.validators.iter().copied()
    }

    pub(crate) fn is_single(&self) -> bool {
        self.signed.proof.is_none()
    }

    /// None unless it is a single that this node has confirmed.
    pub(crate) fn single(&self) -> Option<SingleAttestation> {
        let Signed { committee, data, validators, signature, .. } = &self.signed;
        let voter = validators.first().filter(|_| self.is_single() && self.kind == 0)?;
        let (committee_index, attester_index) = ((*committee).into(), (*voter).into());
        Some(SingleAttestation { committee_index, attester_index, data: data.clone(), signature: *signature })
    }

    /// None if the slot has other committees now.
    pub(crate) fn message(&self, view: &SlotView) -> Option<Message> {
        let committee = view.committee(self.signed.committee)?;
        let seat = |validator: &u32| committee.seat_of(ValidatorIndex(*validator));
        let form = match &self.signed.proof {
            None => Form::Single,
            Some(KeptProof { batcher, seal, batcher_signature }) => Form::Batch(Arc::new(BatchProof {
                batcher: seat(batcher)?,
                seal: seal.0,
                batcher_signature: batcher_signature.0,
            })),
        };
        Some(Message {
            committee: self.signed.committee,
            value: Value::new(self.data().clone()),
            seats: self.validators().map(|it| seat(&it)).collect::<Option<_>>()?,
            signature: self.signed.signature.0,
            form,
        })
    }
}

/// A forward that this node has made. Its seats mean something only under that [seating](SlotView::seating).
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct KeptForward {
    seating: u32,
    committee: CommitteeIndex,
    /// Each run's first seat, and the one after its last.
    runs: Vec<(u16, u16)>,
    signature: SignatureBytes,
    is_merge: bool,
}

impl KeptForward {
    pub(crate) fn new(
        view: &SlotView,
        &Forward { committee, ref seats, signature, is_merge }: &Forward,
    ) -> Self {
        let runs = seats.runs().map(|run| (run.start.0, run.end.0)).collect();
        Self { seating: view.seating, committee, runs, signature: SignatureBytes(signature), is_merge }
    }

    /// None if the slot has other committees now.
    pub(crate) fn forward(&self, view: &SlotView) -> Option<Forward> {
        let size = view.committee(self.committee).filter(|_| self.seating == view.seating)?.size();
        let mut seats = Seats::new();
        for &(first, end) in &self.runs {
            (seats.end().0 <= first && first < end && usize::from(end) <= size).then_some(())?;
            seats.push_run(Seat(first)..Seat(end));
        }
        Some(Forward {
            committee: self.committee,
            seats,
            signature: self.signature.0,
            is_merge: self.is_merge,
        })
    }
}

/// A quorum as it was found, for when the chain no longer tells the stakes that it was weighed by.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct KeptQuorum {
    pub(crate) data: AttestationData,
    /// Zero withdraws the one that was kept of its slot.
    pub(crate) stake: u128,
    pub(crate) total_stake: u128,
    /// What decided the committees, and the stakes.
    pub(crate) basis: (Hash256, Hash256),
}

#[derive(Encode)]
pub(super) struct KeptSlot {
    aggregates: Vec<KeptAggregate>,
    committees: Option<Hash256>,
    is_witnessed: bool,
}

impl ssz::Decode for KeptSlot {
    fn is_ssz_fixed_len() -> bool {
        false
    }

    /// Earlier releases wrote only the first two fields.
    fn from_ssz_bytes(bytes: &[u8]) -> Result<Self, ssz::DecodeError> {
        let older = || ssz::Decode::from_ssz_bytes(bytes).map(|(first, second)| (first, second, false));
        let (aggregates, committees, is_witnessed) =
            ssz::Decode::from_ssz_bytes(bytes).or_else(|_| older())?;
        Ok(Self { aggregates, committees, is_witnessed })
    }
}

impl From<&Ended> for KeptSlot {
    fn from(&Ended { ref aggregates, committees, is_witnessed }: &Ended) -> Self {
        Self { aggregates: aggregates.iter().map(KeptAggregate::from).collect(), committees, is_witnessed }
    }
}

impl From<KeptSlot> for Ended {
    fn from(KeptSlot { aggregates, committees, is_witnessed }: KeptSlot) -> Self {
        Self { aggregates: aggregates.into_iter().map(Best::from).collect(), committees, is_witnessed }
    }
}

#[derive(Encode, Decode)]
struct KeptAggregate {
    committee: CommitteeIndex,
    data: AttestationData,
    bits: Bitlist,
    signature: SignatureBytes,
}

impl From<&Best> for KeptAggregate {
    fn from(best: &Best) -> Self {
        let (data, bits) = (best.value.data.clone(), best.bits.clone());
        Self { committee: best.committee, data, bits, signature: SignatureBytes(best.signature) }
    }
}

impl From<KeptAggregate> for Best {
    fn from(KeptAggregate { committee, data, bits, signature }: KeptAggregate) -> Self {
        Self { committee, value: Value::new(data), bits, signature: signature.0 }
    }
}
