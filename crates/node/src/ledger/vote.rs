//! The facts that the ledger keeps of one vote.

use std::sync::Arc;

use chain::Assignment;
use protocol::{Committee, CommitteeIndex, ReceiptKind, Refusal};
use types::{NodeId, Seat, Slot, ValidatorIndex};

use crate::Best;

/// A validator's bit in a slot's aggregates.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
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
    pub(super) fn of_duty(duty: &signer::Duty) -> (ValidatorIndex, Self) {
        (duty.validator, Self { committee: duty.committee, position: duty.position })
    }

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

/// One of our validators in one slot. Times are from the slot's start.
#[derive(Clone, Debug, Default, PartialEq)]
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
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) enum Stage {
    #[default]
    Due,
    NotSigned(Arc<signer::Refusal>),
    /// It was signed after a reorg or a turn of the schedule of forks that its slot did not follow, and so is only for the beacon nodes.
    OfAnotherFork,
    Refused(Refusal),
    Counted,
}

#[derive(Clone, Copy, Debug, PartialEq)]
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
