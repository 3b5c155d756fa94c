//! A single or a batch in terms that need no committees, as a proof carries it.

use bls::{KeySum, Signature};
use chain::{Committees, Registry};
use protocol::{CommitteeIndex, Message, SignatureBytes, SlotView};
use types::{AttestationData, Bitlist, Slot, Spec, ValidatorIndex};

/// Its signature may be unchecked.
#[derive(Clone)]
pub(crate) struct Signed {
    pub(crate) data: AttestationData,
    pub(crate) signature: SignatureBytes,
    pub(crate) validators: Vec<ValidatorIndex>,
    /// Of a batch that this node cannot read: its committee and bits. The `validators` are then only those that it knows.
    pub(crate) places: Option<(CommitteeIndex, Bitlist)>,
}

impl Signed {
    pub(crate) fn of(view: &SlotView, original: &Message) -> Option<Self> {
        let members = view.committee(original.committee)?.validators();
        let validators =
            original.seats.iter().filter_map(|seat| members.get(seat.index()).copied()).collect();
        Some(Self {
            data: original.value.data.clone(),
            signature: original.signature,
            validators,
            places: None,
        })
    }

    /// Those whom a batch's bits stand for, if they fit that committee. The slot must be of these committees' epoch.
    pub(crate) fn members(
        committees: &Committees,
        slot: Slot,
        index: CommitteeIndex,
        bits: &Bitlist,
    ) -> Option<Vec<ValidatorIndex>> {
        let committee = committees.of_slot(slot).nth(index.into()).filter(|it| it.len() == bits.len())?;
        Some(bits.positions().map(|at| committee[at]).collect())
    }

    /// Whether its keys have signed it, under whichever fork is near to ours.
    pub(crate) fn is_genuine(&self, spec: &Spec, registry: &Registry) -> bool {
        let keys = self.validators.iter().map(|it| registry.key(*it)).collect::<Option<Vec<_>>>();
        keys.map(KeySum::of).zip(Signature::from_bytes(&self.signature).ok()).is_some_and(
            |(key, signature)| {
                let mut roots = spec.vote_roots_of_near_forks(&self.data, None).into_iter();
                roots.any(|root| signature.verify(&bls::Message::hash(root), key))
            },
        )
    }
}
