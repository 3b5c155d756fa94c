//! What the signer is told, and what it gives back.

use std::sync::Arc;

use bls::Signature;
use types::{
    AttestationData, BatchAttestation, Bitlist, SingleAttestation, Slot, ValidatorIndex, WireAttestation,
};

use crate::Refusal;

/// A validator's place in one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Duty {
    /// Who.
    pub validator: ValidatorIndex,
    /// Its committee's index in the slot.
    pub committee: u32,
    /// Its bit in `aggregation_bits`.
    pub position: u32,
    /// The length of `aggregation_bits`.
    pub committee_size: u32,
    /// Its home. A batch never spans two.
    pub home: u32,
}

impl Duty {
    /// Duties may come from another process.
    pub(crate) fn is_sound(&self) -> bool {
        self.position < self.committee_size && self.committee_size as usize <= Bitlist::MAX_LEN
    }
}

/// A batch without its votes.
#[derive(Clone, Debug)]
pub struct Membership<P = Signature> {
    /// The duty's slot.
    pub slot: Slot,
    /// The duty's committee.
    pub committee: u32,
    /// Two or more, the batcher among them.
    pub members: Vec<Duty>,
    /// The same members, by position.
    pub bits: Bitlist,
    /// Whom they all sealed.
    pub batcher: ValidatorIndex,
    /// The sum of their seals.
    pub seal: P,
    /// The batcher's signature over `bits`.
    pub batcher_signature: P,
}

/// Votes under one signature.
#[derive(Clone, Debug)]
pub enum Ballot<P = Signature> {
    /// One validator's vote.
    Single(Duty, P),
    /// The summed votes of all members.
    Batch(Arc<Membership<P>>, P),
}

impl<P> Ballot<P> {
    /// Who voted. They share a committee.
    pub fn voters(&self) -> &[Duty] {
        match self {
            Ballot::Single(duty, _) => std::slice::from_ref(duty),
            Ballot::Batch(membership, _) => &membership.members,
        }
    }

    /// The signature over the value.
    pub fn signature(&self) -> &P {
        let (Ballot::Single(_, signature) | Ballot::Batch(_, signature)) = self;
        signature
    }
}

impl Ballot {
    /// As the API takes it. `data` must be the value that was signed.
    pub fn to_wire(&self, data: &AttestationData) -> WireAttestation {
        match self {
            Ballot::Single(duty, signature) => WireAttestation::Single(SingleAttestation {
                committee_index: duty.committee.into(),
                attester_index: duty.validator.into(),
                data: data.clone(),
                signature: signature.into(),
            }),
            Ballot::Batch(membership, signature) => WireAttestation::Batch(BatchAttestation {
                committee_index: membership.committee.into(),
                aggregation_bits: membership.bits.clone(),
                data: data.clone(),
                signature: signature.into(),
                batcher: membership.batcher.into(),
                batch_seal: membership.seal.into(),
                batcher_signature: membership.batcher_signature.into(),
            }),
        }
    }
}

/// What a signature says.
#[derive(Clone, Copy, Debug)]
pub enum Statement<'a> {
    /// A vote for this value.
    Vote(&'a AttestationData),
    /// A seal.
    Seal {
        /// The duty's slot.
        slot: Slot,
        /// The duty's committee.
        committee: u32,
        /// Who may batch the vote.
        batcher: ValidatorIndex,
    },
    /// A batcher's word on who is in its batch. It comes with the members, though only the batcher signs.
    Membership {
        /// The duty's slot.
        slot: Slot,
        /// The duty's committee.
        committee: u32,
        /// Who signs.
        batcher: ValidatorIndex,
    },
}

/// What has become of a statement.
#[derive(Clone, Copy, Debug)]
pub enum Step<'a, P = Signature> {
    /// The signer has been asked, and has done nothing yet. Sending recorded votes again is not asking.
    Asked,
    /// The sum of these validators' signatures is about to leave the signer.
    Released(&'a P),
    /// They will not sign.
    Refused(&'a Refusal),
}

/// Sees every request, refusal and signature, on the signer's thread. A signature leaves only after the call.
pub type Observer<P = Signature> = Arc<dyn Fn(Statement<'_>, &[ValidatorIndex], Step<'_, P>) + Send + Sync>;
