//! What is left of one node's records for one slot: its own verdicts, and what the other nodes are judged by.
//!
//! Sets of votes are sets of [tickets](crate::tickets), and times are microseconds into the slot.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Duties;
use crate::clause::Verdicts;
use crate::record::{Cost, Micros, NodeId, Runs, Signature, Slot};
use crate::timeline::Span;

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
    pub(crate) below_minimum: bool,
    pub(crate) links: Vec<LinkChange>,
    pub(crate) asks: Vec<Ask>,
    pub(crate) readied: Vec<Readied>,
    /// One for each committee; none if the node is hostile.
    pub(crate) duties: Vec<Holding>,
    /// Ballots of which it lacks every vote, at two-thirds slot and at the end. Filled by [`Self::shrink`].
    unheard: [Runs; 2],
    pub(crate) cost: Cost,
    /// The share of each ceiling that it used, by the cost's name.
    pub(crate) ceiling_used: Vec<(String, f32)>,
    pub(crate) forwards: u64,
    pub(crate) answers: u64,
    /// When it came to hold two thirds of the slot's validators.
    pub(crate) quorum: Option<u32>,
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
    /// The timely votes that its best aggregates lacked at two-thirds slot. For a builder, the late ones too.
    pub(crate) lacks_at_deadline: Arc<Runs>,
    pub(crate) lacks_at_end: Arc<Runs>,
    /// When it came to hold timely votes, in order, after [`Duties::quiet_until`].
    pub(crate) steps: Vec<Step>,
    /// The valid sums that it had by two-thirds slot. `None` where they were not kept.
    pub(crate) pieces: Option<Vec<Arc<Runs>>>,
}

/// The votes that had reached a node by some moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reached {
    /// From its own clients.
    pub(crate) direct: Arc<Runs>,
    /// From peers. `None` where that was not kept: then all that it held later is presumed to have come in time,
    /// which can only add to what is owed.
    pub(crate) relayed: Option<Arc<Runs>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Step {
    pub(crate) at: u32,
    /// `None` where that was not kept: then it may be any vote, which can only lengthen a settle time.
    pub(crate) votes: Option<Arc<Runs>>,
}

/// An aggregate that the node served, for whoever collects the summaries to verify again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sample {
    pub(crate) committee: u32,
    pub(crate) value: u32,
    pub(crate) members: Runs,
    pub(crate) signature: Signature,
}

impl Reached {
    /// Adds these votes to `all`. `due` and `lacks` are what the node could have held later, and did not.
    pub(crate) fn add_to(&self, all: &mut Runs, due: &Runs, lacks: &Runs) {
        all.add(&self.direct);
        match &self.relayed {
            Some(relayed) => all.add(relayed),
            None => all.add(&due.minus(lacks)),
        }
    }

    fn shrink(&mut self, lacks: &Runs) {
        if let Some(relayed) = self.relayed.take() {
            self.direct = Arc::new(self.direct.union(&relayed.intersection(lacks)));
        }
    }
}

impl Summary {
    pub(crate) fn is_up(&self, span: Span) -> bool {
        !self.down.iter().any(|down| down.overlaps(span))
    }

    /// Gives up detail, always in the direction of a harsher verdict, until each duty's steps hold no more than
    /// `runs` runs. [`Self::unfold`] must be called before it is judged.
    pub(crate) fn shrink(&mut self, duties: &Duties, runs: usize) {
        let deadline = duties.moments.offset(duties.moments.deadline);
        for holding in &mut self.duties {
            holding.by_third.shrink(&holding.lacks_at_deadline);
            holding.by_three_quarters.shrink(&holding.lacks_at_end);
            holding.from_hostile = Arc::default();
            holding.pieces = None;
            let mut left = runs;
            let too_much = holding.steps.iter().rposition(|step| {
                let size = step.votes.as_ref().map_or(usize::MAX, |votes| votes.ranges().len());
                left.checked_sub(size).map(|rest| left = rest).is_none()
            });
            if let Some(blurred) = too_much {
                // One time for each side of the deadline: what came after it is known from what it lacked then.
                let blur = |step: &Step| Step { at: step.at, votes: None };
                let in_time = holding.steps[..blurred].iter().rfind(|step| step.at <= deadline).map(blur);
                let last = blur(&holding.steps[blurred]);
                let in_time = in_time.filter(|_| last.at > deadline);
                holding.steps.splice(..=blurred, in_time.into_iter().chain([last]));
            }
        }
        // A dead or cut-off signer leaves a hole in every committee: name its ballot once instead.
        for moment in 0..2 {
            let mut heard = vec![false; duties.voters.len()];
            for (holding, committee) in self.duties.iter_mut().zip(&duties.committees) {
                let lacks = holding.lacks(moment);
                let held = committee.tickets.ballots.iter().filter(|(ticket, _)| !lacks.contains(*ticket));
                held.for_each(|&(_, ballot)| heard[ballot as usize] = true);
            }
            self.unheard[moment] =
                (0..).zip(&heard).filter(|(_, heard)| !**heard).map(|(at, _)| at).collect();
            for (holding, committee) in self.duties.iter_mut().zip(&duties.committees) {
                let named = committee.tickets.of_ballots(|ballot| !heard[ballot as usize]);
                *holding.lacks(moment) = Arc::new(holding.lacks(moment).minus(&named));
            }
        }
    }

    /// Puts back what [`Self::shrink`] named by ballot.
    pub(crate) fn unfold(&mut self, duties: &Duties) {
        for (moment, unheard) in std::mem::take(&mut self.unheard).iter().enumerate() {
            let mut named = vec![false; duties.voters.len()];
            unheard
                .iter()
                .take_while(|&at| (at as usize) < duties.voters.len())
                .for_each(|at| named[at as usize] = true);
            for (holding, committee) in self.duties.iter_mut().zip(&duties.committees) {
                let tickets = &committee.tickets;
                let lacks = holding.lacks(moment).union(&tickets.of_ballots(|ballot| named[ballot as usize]));
                *holding.lacks(moment) = tickets.share(lacks);
            }
        }
    }
}

impl Holding {
    fn lacks(&mut self, moment: usize) -> &mut Arc<Runs> {
        if moment == 0 { &mut self.lacks_at_deadline } else { &mut self.lacks_at_end }
    }
}
