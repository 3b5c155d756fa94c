//! A single or a batch in terms that need no committees, as a proof carries it.

use protocol::{Message, SignatureBytes, SlotView};
use types::{AttestationData, ValidatorIndex};

/// Its signature may be unchecked.
pub(crate) struct Signed {
    pub(crate) data: AttestationData,
    pub(crate) signature: SignatureBytes,
    pub(crate) validators: Vec<ValidatorIndex>,
}

impl Signed {
    pub(crate) fn of(view: &SlotView, original: &Message) -> Option<Self> {
        let members = view.committee(original.committee)?.validators();
        let validators =
            original.seats.iter().filter_map(|seat| members.get(seat.index()).copied()).collect();
        Some(Self { data: original.value.data.clone(), signature: original.signature, validators })
    }
}
