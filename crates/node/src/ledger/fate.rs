//! Did a vote arrive, and if not, why? The answer from the ledger's facts, with what the operator can do.

use std::collections::BTreeMap;
use std::fmt;

use protocol::{ReceiptKind, Refusal};
use serde::Serialize;

use super::lateness::Lateness;
use super::record::{LaterBlocks, SlotEnd, SlotRecord};
use super::vote::{OwnVote, Stage};
use crate::meaning::meaning;

/// The short answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Outcome {
    InBlock,
    Delivered,
    Counted,
    /// It was delivered or counted, but perhaps not by the time that builders read the aggregates.
    Late,
    Pending,
    /// It left this node, or should have, and nobody has said that it arrived. It may have.
    Unconfirmed,
    /// This node has refused it, or has read the blocks that lack it.
    LeftOut,
    Refused,
    NotSigned,
    Missed,
    NotSeen,
    NoDuty,
    Unknown,
}

/// The long answer. Its `Display` is for people.
#[derive(Clone, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Fate {
    InBlock,
    NotInBlock,
    NotHandedOver,
    ShownByPeer,
    NobodyToConfirm,
    ArrivedLate(Lateness),
    FromElsewhere,
    Running,
    Stalled,
    NoPeers,
    ClockSkewed,
    Late,
    /// No peer showed it, in a slot in which those that hold it may have been out of reach.
    #[strum(serialize = "not_witnessed")]
    OutOfReach,
    #[strum(serialize = "not_witnessed")]
    OfAnotherFork,
    CutAcross,
    NotMerged,
    Unconfirmed,
    SignerLate,
    SignersRefused(Refusal),
    ClientsRefused(Refusal),
    NoVote,
    /// The same, while a signer apart that has restarted would be waiting for a vouch.
    #[strum(serialize = "no_vote")]
    NoVoteUnjustified,
    /// The same, and what a client did send in its name was refused.
    OnlyRefused(Refusal),
    /// No vote was counted, but its key may be voting where this node cannot count that.
    #[strum(serialize = "not_witnessed")]
    MayVoteApart,
    NoHead,
    /// There was a head, but not the committees to vote for it in.
    #[strum(serialize = "no_head")]
    NoCommittees,
    NotSigned(signer::Refusal),
    NotSeen,
    NoDuty,
    JustStarted,
    NotWitnessed,
    NotKept,
}

impl Fate {
    pub(crate) fn of(vote: &OwnVote, end: Option<&SlotEnd>) -> Self {
        let receipt = vote.confirmation.map(|it| it.kind);
        match (&vote.stage, end) {
            _ if vote.block.is_some() => Self::InBlock,
            _ if receipt == Some(ReceiptKind::Shown) => Self::ShownByPeer,
            (Stage::NotSigned(why), _) => Self::NotSigned((**why).clone()),
            (Stage::Refused(why), _) if vote.is_signers => Self::SignersRefused(*why),
            (Stage::Refused(why), Some(end)) if vote.is_expected && end.is_witnessed => {
                Self::OnlyRefused(*why)
            }
            (Stage::Refused(why), _) => Self::ClientsRefused(*why),
            (_, None) => Self::Running,
            (Stage::OfAnotherFork, _) if vote.handed_over == Some(true) => Self::OfAnotherFork,
            (Stage::OfAnotherFork, _) => Self::NotHandedOver,
            (Stage::Counted, Some(end)) if !end.expects_receipts => Self::NobodyToConfirm,
            (_, Some(end)) if !end.is_whole => Self::JustStarted,
            (Stage::Due, Some(end)) if !end.had_head => Self::NoHead,
            (Stage::Due, Some(end)) if vote.is_expected && !vote.is_signers => {
                if !end.is_witnessed {
                    // Its client may have turned to another node.
                    Self::NotWitnessed
                } else if end.is_unjustified {
                    Self::NoVoteUnjustified
                } else {
                    Self::NoVote
                }
            }
            (Stage::Due, Some(end)) if end.lacked_committees => Self::NoCommittees,
            (Stage::Due, Some(_)) => Self::SignerLate,
            (Stage::Counted, Some(end)) if end.was_stalled => Self::Stalled,
            (Stage::Counted, Some(end)) if end.peers == 0 && receipt.is_none() => Self::NoPeers,
            (Stage::Counted, Some(_)) if vote.came_by_a_guest => Self::FromElsewhere,
            (Stage::Counted, Some(end)) if end.is_clock_skewed => Self::ClockSkewed,
            (Stage::Counted, Some(end)) if vote.submitted_ms.is_some_and(|at| end.is_late(at)) => Self::Late,
            (Stage::Counted, Some(end)) if !end.is_witnessed => Self::OutOfReach,
            (Stage::Counted, Some(_)) if receipt.is_some() && vote.is_cut_across => Self::CutAcross,
            (Stage::Counted, Some(_)) if receipt.is_some() => Self::NotMerged,
            (Stage::Counted, Some(_)) => Self::Unconfirmed,
        }
    }

    /// For a validator with a duty, of whose vote this node knows nothing.
    pub(crate) fn of_absent(end: Option<&SlotEnd>) -> Self {
        match end {
            None => Self::Running,
            Some(end) if !end.is_whole => Self::JustStarted,
            Some(end) if !end.is_witnessed => Self::NotWitnessed,
            Some(_) => Self::NotSeen,
        }
    }

    pub(crate) fn outcome(&self) -> Outcome {
        match self {
            Self::InBlock => Outcome::InBlock,
            Self::ShownByPeer => Outcome::Delivered,
            Self::NobodyToConfirm | Self::FromElsewhere => Outcome::Counted,
            Self::ArrivedLate(_) => Outcome::Late,
            Self::Running => Outcome::Pending,
            Self::Stalled | Self::NoPeers | Self::ClockSkewed | Self::Late | Self::OutOfReach => {
                Outcome::Unknown
            }
            Self::NotMerged | Self::Unconfirmed | Self::NotHandedOver => Outcome::Unconfirmed,
            Self::SignersRefused(_) | Self::NotInBlock => Outcome::LeftOut,
            Self::ClientsRefused(_) => Outcome::Refused,
            Self::SignerLate | Self::NoHead | Self::NoCommittees | Self::NotSigned(_) => Outcome::NotSigned,
            Self::NoVote | Self::NoVoteUnjustified | Self::OnlyRefused(_) => Outcome::Missed,
            Self::MayVoteApart | Self::OfAnotherFork => Outcome::Unknown,
            Self::NotSeen => Outcome::NotSeen,
            Self::NoDuty => Outcome::NoDuty,
            Self::CutAcross | Self::JustStarted | Self::NotWitnessed | Self::NotKept => Outcome::Unknown,
        }
    }

    pub(crate) fn has_arrived(&self) -> bool {
        matches!(self.outcome(), Outcome::InBlock | Outcome::Delivered | Outcome::Counted | Outcome::Late)
    }

    pub(crate) fn has_arrived_late(&self) -> bool {
        self.outcome() == Outcome::Late
    }

    /// Whether it was left out, or may well have been. A peer may hold it, and have had no way or time to say so.
    pub(crate) fn may_be_left_out(&self) -> bool {
        matches!(self, Self::Stalled | Self::NoPeers | Self::ClockSkewed | Self::Late | Self::OutOfReach)
            || matches!(self.outcome(), Outcome::Unconfirmed | Outcome::LeftOut)
    }

    /// Whether a vote of ours was due and is not known to have arrived. What a client sent and was refused may be anyone's
    /// forgery.
    pub(crate) fn is_failure(&self) -> bool {
        self.may_be_left_out() || self.had_no_vote()
    }

    /// Whether this network got no vote for a duty of ours.
    fn had_no_vote(&self) -> bool {
        self.got_none_from_a_client() || self.outcome() == Outcome::NotSigned
    }

    pub(crate) fn got_none_from_a_client(&self) -> bool {
        self.outcome() == Outcome::Missed || *self == Self::MayVoteApart
    }

    /// Whether a duty of ours had no vote at all. A signer that sits out a slot after its start is meant to.
    pub(crate) fn is_missed_duty(&self) -> bool {
        self.had_no_vote() && !self.is_barred()
    }

    pub(crate) fn is_barred(&self) -> bool {
        matches!(self, Self::NotSigned(signer::Refusal::Barred { .. }))
    }

    pub(crate) fn is_missing_from_blocks(&self) -> bool {
        *self == Self::NotInBlock
    }

    /// A stable name for programs.
    pub(crate) fn reason(&self) -> &'static str {
        match self {
            Self::SignersRefused(why) | Self::ClientsRefused(why) | Self::OnlyRefused(why) => why.into(),
            Self::NotSigned(why) => why.label(),
            Self::ArrivedLate(lateness) => lateness.delay.into(),
            other => other.into(),
        }
    }
}

impl fmt::Display for Fate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::InBlock => "a block of the chain holds the vote",
            Self::NotInBlock => {
                "the vote left this node, but the blocks that followed do not hold it; check that the beacon node \
                 has peers, and that batching is off and votes are handed over unless most validators are on Sealcast"
            }
            Self::NotHandedOver => {
                "no beacon node took the vote, and no block is known to hold it; the node's log has their answers"
            }
            Self::NoVote => {
                "no vote came for this duty; check that its validator client or signer runs, and reaches this node"
            }
            Self::NoVoteUnjustified => {
                "no vote came for this duty, and the chain is not justifying; check that its validator client or signer \
                 runs, and whether a signer that has restarted asks in its log for `sealcast keys vouch`"
            }
            Self::MayVoteApart => {
                "no vote was counted for this duty, but the key may be voting on another fork, at a node that is silent or \
                 has another network file or release, or at another node too late or in a batch that overlaps; run \
                 `sealcast doctor`, and start no second signer until the first is stopped"
            }
            Self::OnlyRefused(why) => {
                return write!(f, "the only vote for this duty was refused: {}", meaning(*why));
            }
            Self::ShownByPeer => "a peer has shown that it holds the vote",
            Self::NobodyToConfirm => "the vote is in this node's aggregate, and no peer is expected to confirm it",
            Self::ArrivedLate(lateness) => return lateness.fmt(f),
            Self::FromElsewhere => "the vote came through another node, and is in this node's aggregate",
            Self::Running => "the slot is not over; ask again",
            Self::Stalled => {
                "this node stood still until after the slot, so the vote may have left unconfirmed or not at all; \
                 look for a paused machine, swapping or a step of the clock"
            }
            Self::NoPeers => {
                "the vote was counted here, but no peer answered; check the connection, the firewall, and that \
                 the network file is everyone's"
            }
            Self::ClockSkewed => {
                "no peer confirmed the vote, and this node's clock is over 250 ms from theirs; check time \
                 synchronisation"
            }
            Self::Late => {
                "the vote came after half the slot, and no peer confirmed it before the end; look for a slow \
                 disk, a late head or a slow validator client"
            }
            Self::OutOfReach => {
                "no peer confirmed the vote, and this node could not see all of the network in that slot; ask another \
                 node, and run `sealcast doctor`"
            }
            Self::OfAnotherFork => {
                "the vote was signed and a beacon node took it, but no peer got it, since the committees or the schedule of \
                 forks changed after the slot was prepared; unless there was a reorg, check that all beacon nodes are upgraded"
            }
            Self::CutAcross => {
                "a peer acknowledged the vote, but another of its batch also came by another way, so no sum could \
                 show it here; ask another node"
            }
            Self::NotMerged => {
                "a peer acknowledged the vote, but no peer's sum showed it; look for it at another node, and if it is \
                 missing there again and again, tell that peer's operator"
            }
            Self::Unconfirmed => {
                "the vote was counted here and some peers answered, but none confirmed it; look for it at another node, \
                 and run `sealcast doctor`"
            }
            Self::SignerLate => {
                "the signer had not voted when the slot ended; look for a slow disk, a late head or a lack of CPU"
            }
            Self::NoHead => "the chain gave this node nothing to vote for; check the chain's feed",
            Self::NoCommittees => {
                "a reorg put the slot's committees in doubt, and this node did not get the new ones in time; if this \
                 repeats, its log says why"
            }
            Self::NotSeen => {
                "no vote was submitted here, and none came from a peer; check that its signer runs, and ask the \
                 node that it uses"
            }
            Self::NoDuty => "the validator is in no committee of this slot",
            Self::JustStarted => {
                "this node started during the slot, and the vote may have left before that; ask another node"
            }
            Self::NotWitnessed => {
                "this node stood still, had no head or not the voters' head or committees, or could not reach enough of \
                 the network in that slot, so it may have missed the vote; ask another node"
            }
            Self::NotKept => "this node was not running in that slot, or no longer keeps it; ask another node",
            Self::NotSigned(why) => return write!(f, "the signer did not sign: {why}"),
            Self::SignersRefused(Refusal::NothingNew) | Self::ClientsRefused(Refusal::NothingNew) => {
                "a vote for another value was counted already; check that the key is in one signer only"
            }
            Self::SignersRefused(why) | Self::ClientsRefused(why) => {
                return write!(f, "this node refused the vote: {}", meaning(*why));
            }
        })
    }
}

impl SlotRecord {
    /// A vote that this node never took may have gone through another, or left in an earlier life.
    pub(crate) fn fate(&self, vote: &OwnVote) -> Fate {
        let fate = Fate::of(vote, self.end.as_ref());
        let was_taken = fate.has_arrived() || vote.is_counted();
        let fate = if !was_taken && !self.has_old_seats && vote.place.is_in(&self.aggregates) {
            Fate::FromElsewhere
        } else {
            fate
        };
        if fate.outcome() == Outcome::Missed && (vote.may_vote_apart || self.is_estranged) {
            return Fate::MayVoteApart;
        }
        if vote.handed_over == Some(false) && vote.block.is_none() && fate.has_arrived() {
            return Fate::NotHandedOver;
        }
        // Any other may have been entered after its block was read.
        let is_overdue = self.blocks == LaterBlocks::Enough && vote.block.is_none() && vote.is_ours();
        let lateness = || Lateness::of(vote, self.end.as_ref()?, self.sync_ms);
        match fate {
            _ if is_overdue && fate.has_arrived() => Fate::NotInBlock,
            Fate::ShownByPeer | Fate::NobodyToConfirm => lateness().map_or(fate, Fate::ArrivedLate),
            _ => fate,
        }
    }

    pub(crate) fn fates(&self) -> impl Iterator<Item = Fate> {
        self.votes.values().map(|vote| self.fate(&vote))
    }

    /// The commonest of the fates that `wanted` picks, and how many votes it picks in all.
    pub(crate) fn commonest(&self, wanted: impl Fn(&Fate) -> bool) -> Option<(Fate, usize)> {
        commonest(self.fates().filter(wanted))
    }
}

/// The commonest of these, and how many they are in all.
pub(crate) fn commonest(fates: impl Iterator<Item = Fate>) -> Option<(Fate, usize)> {
    let mut counts = BTreeMap::new();
    fates.for_each(|fate| counts.entry(fate.reason()).or_insert((fate, 0)).1 += 1);
    let all = counts.values().map(|(_, count)| count).sum();
    counts.into_values().max_by_key(|(_, count)| *count).map(|(fate, _)| (fate, all))
}
