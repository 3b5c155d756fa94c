//! Evidence of equivocation, in the chain's own terms so that it outlives its slot.

use protocol::{CommitteeIndex, Evidence, Form, Message, SignatureBytes, SlotView};
use types::{AttestationData, Bitlist, ValidatorIndex};

use crate::best::bits;

/// Two verified messages that one validator should not both have signed.
#[derive(Clone, Debug)]
pub struct Equivocation {
    /// The validators that are in both.
    pub validators: Vec<ValidatorIndex>,
    /// The one that was counted.
    pub first: SignedVotes,
    /// The one under another value, batcher or membership.
    pub second: SignedVotes,
}

/// A single, a batch or a merge.
#[derive(Clone, Debug)]
pub struct SignedVotes {
    /// The committee.
    pub committee: CommitteeIndex,
    /// What they voted for.
    pub data: AttestationData,
    /// Who voted.
    pub bits: Bitlist,
    /// The sum of their signatures.
    pub signature: SignatureBytes,
    /// A batch's proof.
    pub sealed_by: Option<SealedBy>,
}

/// What makes votes a batch.
#[derive(Clone, Debug)]
pub struct SealedBy {
    /// The batcher.
    pub batcher: ValidatorIndex,
    /// The sum of the members' seals.
    pub seal: SignatureBytes,
    /// The batcher's signature over the membership.
    pub batcher_signature: SignatureBytes,
}

impl Equivocation {
    pub(crate) fn new(view: &SlotView, Evidence { first, second }: &Evidence) -> Option<Self> {
        let committee = view.committee(first.committee)?;
        let signed = |message: &Message| SignedVotes {
            committee: message.committee,
            data: message.value.data.clone(),
            bits: bits(committee, &message.seats),
            signature: message.signature,
            sealed_by: match &message.form {
                Form::Batch(proof) => Some(SealedBy {
                    batcher: committee.validator(proof.batcher),
                    seal: proof.seal,
                    batcher_signature: proof.batcher_signature,
                }),
                Form::Single | Form::Merge => None,
            },
        };
        let validators =
            first.seats.intersection(&second.seats).iter().map(|seat| committee.validator(seat)).collect();
        Some(Self { validators, first: signed(first), second: signed(second) })
    }
}
