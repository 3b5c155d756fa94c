//! Why something was not taken, and whether its sender is to blame.

/// Why something was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, strum::IntoStaticStr, strum::EnumIter)]
#[strum(serialize_all = "snake_case")]
pub enum Refusal {
    /// Every vote in it is counted already.
    NothingNew,
    /// Its slot has ended.
    SlotOver,
    /// Its slot has not come.
    TooEarly,
    /// The chain does not know its value.
    UnknownValue,
    /// Its sender has other committees for the slot, as on another side of a reorg.
    OtherCommittees,
    /// It partly overlaps a sum that is counted; its missing votes are fetched instead.
    Overlap,
    /// A batch whose members have different homes.
    SpansHomes,
    /// It is the identity point, or would make the aggregate one.
    Identity,
    /// A merge that was neither asked for nor due from this peer.
    OutOfTurn,
    /// The sender's queue is full, or its ration is used up.
    OverQuota,
    /// It cannot be decoded, or contradicts itself.
    Malformed,
    /// One of its signatures is false.
    BadSignature,
}

impl Refusal {
    /// Whether it proves the sender at fault. An honest peer can cause all the others.
    pub fn convicts(self) -> bool {
        matches!(self, Refusal::Malformed | Refusal::BadSignature)
    }
}

/// Why a message cannot be counted, although it may be valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Misfit {
    /// It holds no unseen vote.
    NothingNew,
    /// It cuts across a held piece.
    Overlap,
    /// With it the aggregate would be the identity.
    Identity,
}

impl From<Misfit> for Refusal {
    fn from(misfit: Misfit) -> Refusal {
        match misfit {
            Misfit::NothingNew => Refusal::NothingNew,
            Misfit::Overlap => Refusal::Overlap,
            Misfit::Identity => Refusal::Identity,
        }
    }
}
