//! The promises, cut into clauses that can each be broken on their own, and the tally of verdicts.

use serde::{Deserialize, Serialize};
use strum::{EnumCount, EnumMessage, IntoEnumIterator};

use crate::record::{NodeId, Slot};

/// A promise, or one of the three other things that a run must get right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Promise {
    /// Nobody is counted who did not sign, did not seal, or is counted already.
    Counting,
    /// Only what adds an unseen vote is checked and forwarded.
    Forwarding,
    /// What reaches one node by one-third slot is at all by two-thirds.
    Delivery,
    /// Votes are taken until the slot ends, and not after.
    Lateness,
    /// No signer contradicts itself.
    Signing,
    /// No honest node is banned.
    Blame,
    /// A node's work is bounded, and it says that it is ready only when it is.
    Conduct,
    /// The evidence is complete.
    Records,
}

/// One rule. Its comment is also its text in the report.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumCount,
    strum::EnumIter,
    strum::EnumMessage,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Clause {
    /// Whatever is accepted, sent or served verifies against exactly its members' keys, each once.
    Verifies,
    /// Nobody sends or serves the identity point.
    NoIdentity,
    /// A batch has two or more members who all sealed its batcher, who is one of them and signed the membership.
    BatchSealed,
    /// A batch lies in one subtree, and the API refuses any other.
    BatchInOneSubtree,
    /// Several votes enter the network together only as a batch.
    NoUnsealedBundle,
    /// The API refuses an invalid message that holds a vote which the node has not counted.
    InvalidRefused,
    /// A merge is taken only from a roster peer, whether it was asked for or not.
    MergeFromRoster,
    /// An unasked merge is taken only from a roster peer whose turn it is by a public ranking.
    MergeTurn,
    /// An unasked merge is taken only in the shape due from that peer.
    MergeShape,
    /// Only a documented number of unasked merges is taken for each peer and duty, however often it connects.
    MergeQuota,
    /// Any other merge is taken only in answer to the node's own request.
    MergeAskedFor,
    /// Only a documented number of answers is checked or taken for each request.
    AnswerQuota,
    /// Nothing is counted, kept or shown as evidence unless the verifier saw it, or the node's own signer released it.
    VerifiedFirst,
    /// Every vote that a node sends traces back to a message that it verified.
    TracesBack,
    /// A best aggregate never loses a vote.
    NeverShrinks,
    /// A node that restarts on its own disk still serves every vote that it had served.
    OutlivesRestart,
    /// The aggregates served are exactly the votes that the trace says were accepted.
    ServedIsAccepted,

    /// A message is accepted only if it holds an unseen vote.
    AcceptsOnlyUnseen,
    /// A message with no unseen vote costs no signature check.
    NoIdleCheck,
    /// Pieces asked for or about to be served, evidence, and memberships ahead of their votes are checked only within a quota.
    CheckQuota,
    /// Every vote signature that the verifier saw is in the node's trace as a check.
    ChecksAreTraced,
    /// Each forward holds a validator that is in none of the node's earlier forwards for the duty.
    ForwardAddsVote,
    /// Forwards for one duty never exceed the committee's size.
    ForwardBound,
    /// An answer holds a vote that the peer asked for.
    AnswerWanted,
    /// An answer is repeated only on a new request, and never on one reliable connection.
    AnswerOnce,
    /// Answers stay under the committee's size for each peer and duty, however often it connects.
    AnswerBound,
    /// An answer that only cuts a held sum finer changes no count, and is never pushed on.
    FinerCutStays,
    /// What the node put on the wire is in the node's trace.
    WireIsTraced,

    /// Every connected honest node holds every owed vote by two-thirds slot.
    Delivered,
    /// That goes for the votes of validators whose keys an attacker holds too, unless they signed in conflict.
    DeliveredFromAttackers,

    /// Votes that arrive between one-third slot and its end are accepted.
    LateAccepted,
    /// They are also spread: one that a client gave by three-quarters slot reaches at least one other node.
    LateSpread,
    /// A vote that comes by three-quarters slot is at every connected honest node by the slot's end.
    LateDelivered,
    /// From the slot's end the API refuses votes with a clear error.
    OverRefused,
    /// From the slot's end peers' copies are dropped.
    OverDropped,
    /// From the slot's end its aggregates no longer change.
    OverFrozen,

    /// No validator signs two values for one slot or one target.
    OneValue,
    /// No vote surrounds another of the same validator.
    NoSurround,
    /// No validator seals two batchers for one slot.
    OneBatcher,
    /// No batcher signs two memberships for one duty.
    OneMembership,
    /// Asking again for the same thing gives the same bytes.
    SameBytes,
    /// No signature leaves the signer before its record is synced.
    Durable,
    /// After a start, nothing new is signed for a slot that an earlier life could have signed.
    Barred,
    /// Nothing is signed before its slot has come, or for a seal, the slot before.
    NotEarly,
    /// A running signer that is asked to vote by one-third slot does so within the slot, unless its disk failed or the slot is barred.
    VotesWhenAsked,

    /// No honest node bans an honest node.
    NoHonestBan,

    /// A node's bytes, frames and signature checks in a slot stay under the ceiling that its protocol states.
    UnderCeiling,
    /// A node's own memory stays under its stated ceiling.
    UnderMemoryCeiling,
    /// A restarted node says that it is ready only once it has caught up.
    ReadyWhenCaughtUp,

    /// No record is missing, cut short or malformed.
    Complete,
    /// A node is down only while a fault holds it down.
    DownByFault,
    /// The node's own counters agree with what was measured of it.
    CountsAgree,
    /// Some node was owed some vote, so that the run says something of delivery.
    SomethingOwed,
}

impl Clause {
    /// Those that open bugs break in runs of every kind: 61 and 55. A run that breaks one fails. But the tests of other
    /// things let that pass, and a test of the known issue holds each. Take it out of here once it is mended.
    pub const KNOWN_ISSUES: [Self; 2] = [Self::DeliveredFromAttackers, Self::LateDelivered];

    /// The promise that it belongs to.
    pub fn promise(self) -> Promise {
        // The variants are declared promise by promise.
        match self {
            _ if self <= Self::ServedIsAccepted => Promise::Counting,
            _ if self <= Self::WireIsTraced => Promise::Forwarding,
            Self::Delivered | Self::DeliveredFromAttackers => Promise::Delivery,
            _ if self <= Self::OverFrozen => Promise::Lateness,
            _ if self <= Self::VotesWhenAsked => Promise::Signing,
            Self::NoHonestBan => Promise::Blame,
            _ if self <= Self::ReadyWhenCaughtUp => Promise::Conduct,
            _ => Promise::Records,
        }
    }

    /// The rule in words.
    pub fn rule(self) -> &'static str {
        self.get_documentation().unwrap_or_default()
    }
}

/// How often something was checked, and how often it did not hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    /// Cases looked at.
    pub checked: u64,
    /// Cases in which it did not hold.
    pub broken: u64,
}

impl Count {
    /// What these cases show.
    pub fn verdict(self) -> Verdict {
        match self {
            Self { broken: 1.., .. } => Verdict::Broken,
            Self { checked: 0, .. } => Verdict::NotTried,
            _ => Verdict::Held,
        }
    }
}

/// What a run shows of a clause or a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "lowercase")]
pub enum Verdict {
    /// It was checked, and held every time.
    Held,
    /// It was broken at least once.
    Broken,
    /// Nothing in the run put it to the test. That does not fail the run, and is no evidence for the clause.
    #[strum(serialize = "not tried")]
    NotTried,
}

impl std::ops::AddAssign for Count {
    fn add_assign(&mut self, other: Self) {
        self.checked += other.checked;
        self.broken += other.broken;
    }
}

/// One case of a broken clause.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    /// What was broken.
    pub clause: Clause,
    /// By or at which node.
    pub node: NodeId,
    /// In which slot.
    pub slot: Slot,
    /// In which committee, if it concerns one.
    pub committee: Option<u32>,
    /// When, from the slot's start.
    pub at_ms: i64,
    /// The votes, peers and times concerned.
    pub detail: String,
}

/// Counts for every clause, and the first few findings of each.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Verdicts {
    counts: Vec<Count>,
    pub(crate) findings: Vec<Finding>,
}

impl Default for Verdicts {
    fn default() -> Self {
        Self { counts: vec![Count::default(); Clause::COUNT], findings: Vec::new() }
    }
}

impl Verdicts {
    /// Findings kept for each clause by one judge of one node or committee.
    const EXAMPLES: u64 = 2;

    /// Counts one case, and describes it if it is among the first broken ones.
    pub(crate) fn judge(&mut self, clause: Clause, holds: bool, finding: impl FnOnce() -> Finding) {
        let count = &mut self.counts[clause as usize];
        *count += Count { checked: 1, broken: u64::from(!holds) };
        if !holds && count.broken <= Self::EXAMPLES {
            self.findings.push(finding());
        }
    }

    /// Adds the counts of `other`, and its findings until there are `examples` of a clause.
    pub(crate) fn absorb(&mut self, other: &Self, examples: usize) {
        self.counts.iter_mut().zip(&other.counts).for_each(|(ours, theirs)| *ours += *theirs);
        for finding in &other.findings {
            if self.findings.iter().filter(|kept| kept.clause == finding.clause).count() < examples {
                self.findings.push(finding.clone());
            }
        }
    }

    /// Withdraws every verdict on a clause.
    pub(crate) fn withdraw(&mut self, clause: Clause) {
        self.counts[clause as usize] = Count::default();
        self.findings.retain(|finding| finding.clause != clause);
    }

    pub(crate) fn counts(&self) -> impl Iterator<Item = (Clause, Count)> + '_ {
        Clause::iter().zip(self.counts.iter().copied())
    }

    pub(crate) fn breaks(&self, promise: Promise) -> bool {
        self.counts().any(|(clause, count)| clause.promise() == promise && count.broken > 0)
    }
}
