//! The facts that the ledger keeps of one slot.

use std::sync::Arc;

use chain::Assignment;
use protocol::{Committee, CommitteeIndex, ReceiptKind, Refusal};
use rustc_hash::FxHashMap;
use types::{NodeId, Seat, Slot, ValidatorIndex};

use crate::Best;

#[derive(Clone, Default)]
pub(crate) struct SlotRecord {
    /// Whether a roster node ran with another network file, release or committees.
    pub(crate) is_estranged: bool,
    pub(crate) votes: FxHashMap<ValidatorIndex, OwnVote>,
    /// None while the slot is running.
    pub(crate) end: Option<SlotEnd>,
    /// Its final aggregates, shared with the history.
    pub(crate) aggregates: Arc<[Best]>,
    pub(crate) blocks: LaterBlocks,
    /// The embedded signer's longest wait for its disk.
    pub(crate) sync_ms: u32,
    /// Its place in the order of opening. Slots' numbers do not give that once the clock has been wrong.
    pub(super) opened: u64,
}

/// How many of a beacon chain's blocks have been read since a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum LaterBlocks {
    /// There is no such chain, or it could not be asked.
    #[default]
    Unread,
    TooFew,
    /// The slot's votes should be in them.
    Enough,
}

/// A validator's bit in a slot's aggregates.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Place {
    pub(crate) committee: u32,
    pub(crate) position: u32,
}

impl From<Assignment> for Place {
    fn from(duty: Assignment) -> Self {
        Self { committee: duty.committee, position: duty.position }
    }
}

impl Place {
    pub(crate) fn of_seat(
        index: CommitteeIndex,
        committee: &Committee,
        seat: Seat,
    ) -> (ValidatorIndex, Self) {
        (
            committee.validator(seat),
            Self { committee: index.into(), position: committee.position(seat) as u32 },
        )
    }

    pub(crate) fn is_in(self, aggregates: &[Best]) -> bool {
        aggregates
            .iter()
            .any(|it| u32::from(it.committee) == self.committee && it.bits.get(self.position as usize))
    }
}

/// How things stood when a slot ended.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SlotEnd {
    /// Validators in its aggregates, and those who had a duty. Beside a beacon chain, only those on Sealcast.
    pub(crate) votes: usize,
    pub(crate) voters: usize,
    pub(crate) last_vote_ms: Option<u32>,
    /// When its votes were due.
    pub(crate) third_ms: u32,
    /// Roster peers that answered.
    pub(crate) peers: usize,
    pub(crate) is_clock_skewed: bool,
    /// Whether the node noticed the end long after it, as when it is paused.
    pub(crate) was_stalled: bool,
    /// Whether the node ran for all of the slot.
    pub(crate) is_whole: bool,
    /// Whether it would have seen any vote of the slot, so that it may call one absent.
    pub(crate) is_witnessed: bool,
    /// Whether the chain gave a value to vote for.
    pub(crate) had_head: bool,
    /// Whether a reorg had replaced its committees or put them in doubt, and it did not get the new ones in time.
    pub(crate) lacked_committees: bool,
    /// Whether that value's source was from before the previous epoch.
    pub(crate) is_unjustified: bool,
    /// False if the roster has no other node, or the core gives no receipts.
    pub(crate) expects_receipts: bool,
}

impl SlotEnd {
    /// Whether a vote that came then had lost half of its time to spread. Stock clients vote a moment after they are due.
    pub(super) fn is_late(&self, at_ms: u32) -> bool {
        at_ms > self.third_ms * 3 / 2
    }
}

/// One of our validators in one slot. Times are from the slot's start.
#[derive(Clone, Debug, Default)]
pub(crate) struct OwnVote {
    pub(crate) place: Place,
    pub(crate) stage: Stage,
    /// Whether its key is in the embedded signer.
    pub(crate) is_signers: bool,
    /// Whether the roster gives it to this node, or a client has voted with it here before.
    pub(crate) is_expected: bool,
    /// Whether it may have voted where this node cannot count that: under another network file, or on another fork.
    pub(crate) may_vote_apart: bool,
    /// Whether it was first counted here in a sealed batch.
    pub(crate) in_batch: bool,
    /// Whether a node off the roster had brought it before it was submitted here.
    pub(crate) came_by_a_guest: bool,
    /// Whether a peer's sum held only others of its batch. The core then asks for no sum that would show it.
    pub(crate) is_cut_across: bool,
    /// Beside a beacon chain, whether one of its nodes took the vote, if it was offered.
    pub(crate) handed_over: Option<bool>,
    /// The slot of the first block that holds the vote.
    pub(crate) block: Option<Slot>,
    /// When the chain gave the value that it is for.
    pub(crate) head_ms: Option<u32>,
    pub(crate) submitted_ms: Option<u32>,
    /// The first receipt of the best kind so far.
    pub(crate) confirmation: Option<Confirmation>,
}

/// How far a vote got inside this node.
#[derive(Clone, Debug, Default)]
pub(crate) enum Stage {
    #[default]
    Due,
    NotSigned(Arc<signer::Refusal>),
    Refused(Refusal),
    Counted,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Confirmation {
    pub(crate) by: NodeId,
    pub(crate) kind: ReceiptKind,
    pub(crate) at_ms: u32,
}

impl OwnVote {
    pub(crate) fn is_counted(&self) -> bool {
        matches!(self.stage, Stage::Counted)
    }

    /// False if it is known only from refused messages, which anyone may have forged.
    pub(crate) fn is_ours(&self) -> bool {
        self.is_signers || self.is_expected || self.is_counted()
    }

    /// Nothing undoes a counted vote. Nor does a client's refused message, which anyone could have made, hide what
    /// the signer did.
    pub(crate) fn reach(&mut self, stage: Stage, by_signer: bool) {
        let replaces = match (&self.stage, &stage) {
            (Stage::Counted, _) => false,
            (_, Stage::Counted) => true,
            _ => by_signer || !self.is_signers,
        };
        self.is_signers |= by_signer;
        if replaces {
            self.stage = stage;
        }
    }

    /// The same for the verdict on a message that was submitted at this time.
    pub(crate) fn submit(&mut self, stage: Stage, by_signer: bool, at_ms: u32) {
        let was_counted = self.is_counted();
        self.reach(stage, by_signer);
        if !was_counted && matches!(self.stage, Stage::Counted | Stage::Refused(_)) {
            self.submitted_ms = Some(at_ms);
        }
    }

    pub(crate) fn confirm(&mut self, confirmation: Confirmation) {
        if self.confirmation.is_none_or(|held| held.kind < confirmation.kind) {
            self.confirmation = Some(confirmation);
        }
    }
}
