//! Why the signer did not sign.

use types::{Epoch, Slot, Spec};

use crate::RecordError;

/// A start bars slots until the end of the next epoch at most. A clock that was a little out adds up to so many.
const SLOTS_OF_GRACE: u64 = 8;

/// The reason why one validator's signature is withheld. Variant names serve as API reasons and metric labels.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr, strum::VariantNames)]
#[strum(serialize_all = "snake_case")]
pub enum Refusal {
    /// We do not hold the key.
    #[error("this signer does not hold the validator's key")]
    UnknownValidator,
    /// Voting only on duty is what lets a restart bar slots, and not whole epochs, where committees cannot change.
    #[error("the validator has no duty in this slot that the signer knows of")]
    NoDuty,
    /// The clock or the chain feed has not come this far, or no node says how far that is.
    #[error(
        "the slot has not come yet, by this signer's clock or by its chain feed, or none of its nodes answers"
    )]
    NotYet,
    /// Nothing shows that the clock and the chain are not both behind, as on a restored machine.
    #[error(
        "too few roster peers have told the node the time since its machine booted, or it has none and the record may \
         be old or lost, so the signer cannot tell which slots are over; let it reach half of them, or check the clock and run `sealcast keys confirm-time` on the node's data folder"
    )]
    TimeUnconfirmed,
    /// Clock and chain may both be ahead. A later life with the right time would not know to bar the slot.
    #[error(
        "the slot has not come by the time that the node's peers, or `sealcast keys confirm-time`, have told it; \
         correct this machine's clock, or theirs if they are behind"
    )]
    AheadOfPeers,
    /// The slot is before the restart horizon.
    #[error(
        "the key may have signed for the slot before this signer started, or got it; it signs anew from slot {first}"
    )]
    Barred {
        /// The first slot for which this kind of thing can be signed.
        first: Slot,
    },
    /// The same for longer than a start explains. Only [`as_reported`](Self::as_reported) gives it.
    #[error(
        "a clock was far ahead, this machine's or a beacon node's, or this machine's is far behind its peers', so the \
         signer signs nothing until slot {first}; correct the wrong clock, and then restart the signer"
    )]
    BarredForLong {
        /// The first slot for which it can sign.
        first: Slot,
    },
    /// The watch for the key elsewhere has not ended.
    #[error(
        "the signer is still watching for the key elsewhere, and its node has yet to say that the last epoch was quiet"
    )]
    Watching,
    /// Only health gives it.
    #[error(
        "some keys are withheld: they were seen elsewhere, were exported, or could not be stored; the log says which, and what to do"
    )]
    Withheld,
    /// Only health gives it.
    #[error("this signer has no keys; import some")]
    NoKeys,
    /// Its vote could be in no block, and would spend the key's one vote of the epoch.
    #[error(
        "another signer of the shared record follows a newer chain, so this one leaves the votes to it; check its node's beacon nodes"
    )]
    ChainBehind,
    /// The slot has been pruned from the record.
    #[error("the slot is older than the signing record keeps")]
    TooOld,
    /// The value is one that no honest validator signs.
    #[error("the value cannot be signed: {0}")]
    BadValue(&'static str),
    /// It conflicts with a recorded vote.
    #[error("the validator has voted for another value in this slot or epoch")]
    DoubleVote,
    /// It might surround a vote of an earlier life that the record has lost.
    #[error(
        "the chain has not justified epoch {lowest} or a later one, so the vote could surround one from before this \
         signer started or got the key; wait for that, or if its disk is surely current, run `sealcast keys vouch`"
    )]
    NeedsVouch {
        /// The lowest source that is safe on any disk.
        lowest: Epoch,
    },
    /// It surrounds a recorded vote or is surrounded by one.
    #[error("the vote could surround, or be surrounded by, an earlier one")]
    SurroundVote,
    /// It does not clear the high-water marks.
    #[error("the vote is not above the validator's pruned or imported history")]
    BelowMarks,
    /// It conflicts with a recorded seal.
    #[error("the validator has sealed another batcher for this slot")]
    DoubleSeal,
    /// It conflicts with a recorded block.
    #[error("the validator has signed another block for this slot")]
    DoubleBlock,
    /// A block does not clear the key's high-water mark.
    #[error("the validator's history has a block in slot {highest}, so only later ones are signed")]
    BelowLastBlock {
        /// The slot of its latest block.
        highest: Slot,
    },
    /// It was deleted or exported at a signer of the same record.
    #[error(
        "the key has left the shared record; delete it here too, or once no other signer has it, post it again, \
         or give its keystore alone to `sealcast keys import` and restart this signer"
    )]
    Left,
    /// The shared record's store cannot be reached or written.
    #[error("{0}")]
    SharedRecord(String),
    /// The record cannot be made durable.
    #[error("the signing record cannot be written: {0}")]
    Disk(String),
}

impl Refusal {
    /// What the operator is told of a vote that was refused in this slot. An ordinary bar raises no alarm.
    pub fn as_reported(&self, spec: &Spec, slot: Slot) -> Self {
        let usual = spec.first_slot(spec.epoch_of(slot) + 2).saturating_add(SLOTS_OF_GRACE);
        match *self {
            Refusal::Barred { first } if first > usual => Refusal::BarredForLong { first },
            _ => self.clone(),
        }
    }

    /// Whether it holds for every vote until the chain or the operator does something.
    pub(crate) fn lasts(&self) -> bool {
        use Refusal::*;
        matches!(
            self,
            NeedsVouch { .. }
                | TimeUnconfirmed
                | AheadOfPeers
                | BarredForLong { .. }
                | ChainBehind
                | Disk(_)
                | Left
                | SharedRecord(_)
                | Withheld
        )
    }

    /// A short name, such as `double_vote`.
    pub fn label(&self) -> &'static str {
        self.into()
    }
}

impl From<RecordError> for Refusal {
    fn from(error: RecordError) -> Self {
        match error {
            RecordError::Store(_) => Refusal::SharedRecord(error.to_string()),
            RecordError::Found(slot) => Refusal::Barred { first: slot.saturating_add(1) },
            _ => Refusal::Disk(error.to_string()),
        }
    }
}
