//! What is left of one node's records for one slot: its own verdicts, and what the other nodes are judged by.
//!
//! Sets of votes are sets of [tickets](crate::tickets), and times are microseconds into the slot.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::clause::Verdicts;
use crate::conflicts::Conflicts;
use crate::record::{Cost, Micros, NodeId, Runs, Signature, Slot};
use crate::timeline::Span;
use crate::waits::Waits;

/// Points on the curve of votes held against time in the slot.
pub(crate) const CURVE_POINTS: usize = 60;

/// One node in one slot, as [`NodeJudge::close`](crate::NodeJudge::close) leaves it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub(crate) node: NodeId,
    pub(crate) slot: Slot,
    pub(crate) verdicts: Verdicts,
    /// When it was dead, paused or hostile.
    pub(crate) down: Vec<Span>,
    /// When the life began that it lived at one-third slot, unless that is its first.
    pub(crate) restarted: Option<Micros>,
    /// At some moment up to the deadline, and up to the slot's end.
    pub(crate) below_minimum: bool,
    pub(crate) below_minimum_by_end: bool,
    pub(crate) links: Vec<LinkChange>,
    pub(crate) asks: Vec<Ask>,
    pub(crate) readied: Vec<Readied>,
    /// One for each committee; none if the node is hostile.
    pub(crate) duties: Vec<Holding>,
    /// Whether what reached its host's nodes from peers is [listed](crate::packing) once for several of them.
    pub(crate) is_pooled: bool,
    pub(crate) cost: Cost,
    /// The share of each ceiling that it used, by the cost's name.
    pub(crate) ceiling_used: Vec<(String, f32)>,
    pub(crate) forwards: u64,
    pub(crate) answers: u64,
    /// When it came to hold two thirds of the slot's validators.
    pub(crate) quorum: Option<u32>,
    /// Of the votes that it counted. Those of several nodes may be [pooled](crate::packing) at one.
    pub(crate) waits: Waits,
    /// How many more validators it held at each of [`CURVE_POINTS`] than at the one before.
    pub(crate) curve: Vec<u32>,
    /// Votes that came for values which the chain does not know.
    pub(crate) unknown_votes: u64,
    /// Named counts for the report: refusals, what attackers sent, and what came of it.
    pub(crate) counters: BTreeMap<String, u64>,
    pub(crate) sample: Option<Sample>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LinkChange {
    pub(crate) at: u32,
    /// `None`: all its links, because a new life began.
    pub(crate) peer: Option<NodeId>,
    pub(crate) up: bool,
}

/// A ballot that was really put to the node's signer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ask {
    pub(crate) ballot: u32,
    pub(crate) at: u32,
    /// Validators for which the signer was right to refuse.
    pub(crate) excused: Runs,
}

/// The moment at which one life of the node said that it was ready.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Readied {
    pub(crate) born: Micros,
    pub(crate) at: Micros,
    /// For each committee, the timely votes that it lacked.
    pub(crate) lacks: Vec<Runs>,
}

/// What came to one node for one duty, and what it made of it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub(crate) by_third: Reached,
    pub(crate) by_three_quarters: Reached,
    /// From its own clients, after one-third slot and by [`Moments::just_late`](crate::timeline::Moments).
    pub(crate) just_late: Arc<Runs>,
    /// What had reached a process of this node that ended before one-third slot. It is not in the two above.
    pub(crate) in_ended_life: Arc<Runs>,
    /// Taken by one-third slot from hostile nodes' merges.
    pub(crate) from_hostile: Arc<Runs>,
    /// What it had of the attackers' validators. These sets are of seats.
    pub(crate) conflicts: Conflicts,
    /// Its clients' late votes that it never counted, because its CPU was below the minimum.
    pub(crate) starved_of: Arc<Runs>,
    /// The timely votes that its best aggregates lacked at two-thirds slot. For a builder, the late ones too.
    pub(crate) lacks_at_deadline: Arc<Runs>,
    pub(crate) lacks_at_end: Arc<Runs>,
    /// When it came to hold timely votes, in order, after [`quiet_until`](crate::Duties::quiet_until).
    pub(crate) steps: Vec<Step>,
    /// Whether those were cut down to what a settle time needs.
    pub(crate) lacks_steps: bool,
    /// The valid sums that it had by two-thirds slot. `None` where they were not kept.
    pub(crate) pieces: Option<Vec<Arc<Runs>>>,
    /// Those that it got later. They are kept if those are.
    pub(crate) late_pieces: Vec<Arc<Runs>>,
}

/// The votes that had reached a node by some moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reached {
    /// From its own clients.
    pub(crate) direct: Arc<Runs>,
    /// From peers.
    pub(crate) relayed: Arc<Runs>,
    /// Votes that it held later, and that may have come from peers in time. `None` unless detail was given up.
    #[serde(skip)]
    pub(crate) presumed: Option<Arc<Runs>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Step {
    pub(crate) at: u32,
    pub(crate) votes: Arc<Runs>,
    /// If not, these are only some of the votes that came then, and any other may have come by then.
    pub(crate) is_whole: bool,
}

/// An aggregate that the node served, for whoever collects the summaries to verify again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sample {
    pub(crate) committee: u32,
    pub(crate) value: u32,
    pub(crate) members: Runs,
    pub(crate) signature: Signature,
}

/// How to take what a summary leaves open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Doubt {
    /// Against the nodes, as every verdict does.
    Harsh,
    /// In their favour. Where the two agree, a figure is exact.
    Lenient,
}

impl Reached {
    /// Adds these votes to `all`.
    pub(crate) fn add_to(&self, all: &mut Runs, doubt: Doubt) {
        all.add(&self.direct);
        all.add(&self.relayed);
        self.presumed.iter().filter(|_| doubt == Doubt::Harsh).for_each(|presumed| all.add(presumed));
    }
}

impl Summary {
    pub(crate) fn is_up(&self, span: Span) -> bool {
        !self.down.iter().any(|down| down.overlaps(span))
    }
}
