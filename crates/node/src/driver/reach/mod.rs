//! How much of the roster this node could hear in a slot, so that one side of a split does not speak for the other.
//!
//! A roster node is *in reach* if a vote of one of its validators came, or it answered the core, and *out of reach* if
//! it left the core unanswered for a while from one third on. A large network's nodes deal with few others. So one whose
//! validators did not vote, and that was not tried, is taken to be like those of its row that were, and to be out of
//! reach if none was. That tells idle keys, as on a new network, from keys beyond a split.
//!
//! A node says "did not vote" only with over two thirds of the roster in reach, and not of a validator whose operator is
//! in a row of which half or less was. A node that is cut off looks like one that is down, so both count alike.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use protocol::{CommitteeIndex, Peer, PeerHealth, PeerState, SlotView, Time};
use rustc_hash::FxHashMap;
use types::{NodeId, Seats, Slot};

use super::attendance::{LONELY_SLOTS, SHORTEST_SILENCE, patience};
use crate::KEPT_SLOTS;

/// Committees are read until they have this many seats for each node, which shows nearly every operator.
const SEATS_PER_NODE: usize = 16;
/// A running slot that lacks a quorum is weighed again after this part of its length.
const WEIGHINGS: u32 = 40;

/// What a slot showed of the roster.
pub struct Reach {
    /// The share of it that was in reach.
    share: f64,
    /// Those among them that the core has dealt with.
    pub peers: Vec<NodeId>,
    /// All others that may be counted on, for a fair sample of them to bear out.
    pub(super) counted: Vec<NodeId>,
    /// Those that were out of reach for a while, and answer again.
    pub returned: Vec<NodeId>,
    /// The nodes of the rows that were mostly out of reach, in order.
    pub(super) unheard: Arc<[NodeId]>,
}

impl Reach {
    /// Whether over two thirds of the roster are in reach, if this share of those who were `still` are.
    pub fn has_quorum(&self, still: f64) -> bool {
        // Exactly two thirds must not pass by a rounding.
        3.0 * self.share * still > 2.0 + 1e-9
    }
}

/// The core's word on its peers, taken several times in the running slot, since a split may heal before the end.
#[derive(Default)]
pub struct Looks {
    last: Option<(Slot, Time)>,
    /// Whether each that was tried had answered, at the last look.
    answered: BTreeMap<NodeId, bool>,
    /// Those that had not at two looks in a row. One late reply on a busy machine says nothing.
    silent: BTreeSet<NodeId>,
    /// When the running slot's votes were last weighed, and whether they showed a quorum.
    weighed: Option<(Time, bool)>,
}

impl Looks {
    /// Asks for the core's `peers` if a look is due.
    pub fn look(&mut self, view: &SlotView, now: Time, peers: impl FnOnce() -> Vec<PeerHealth>) {
        let last = self.last.filter(|(slot, at)| *slot == view.slot && *at <= now);
        if last.is_none() {
            *self = Self::default();
        }
        if view.third() <= now && last.is_none_or(|(_, at)| now.since(at) >= patience(view.length)) {
            let answered = answers(&peers());
            let is_still_silent =
                |node: &&NodeId| !answered[*node] && self.answered.get(node) == Some(&false);
            self.silent.extend(answered.keys().filter(is_still_silent));
            (self.last, self.answered) = (Some((view.slot, now)), answered);
        }
    }

    /// Those that have left this node unanswered for a while in the running slot.
    pub(super) fn silent(&self) -> &BTreeSet<NodeId> {
        &self.silent
    }

    /// Whether under a third of those tried in the running slot are silent, counting this node as tried.
    pub(super) fn are_few_silent(&self) -> bool {
        3 * self.silent.len() <= self.answered.len()
    }

    /// When it last looked in the running slot, if all that were tried were then silent.
    fn found_all_silent(&self) -> Option<Time> {
        let are_silent = !self.answered.is_empty() && !self.answered.values().any(|has| *has);
        self.last.filter(|_| are_silent).map(|(_, at)| at)
    }

    /// Whether the running slot shows a quorum by the rule for an ended one, once some votes are in and all are due.
    /// A split before one third shows only so, since the peers that were tried are mostly of this node's side.
    pub(super) fn has_quorum_so_far(
        &mut self,
        view: &SlotView,
        now: Time,
        us: Option<NodeId>,
        so_far: impl FnOnce() -> (BTreeMap<CommitteeIndex, Seats>, Vec<PeerHealth>),
    ) -> bool {
        let step = view.length / WEIGHINGS;
        let is_due = self.weighed.is_none_or(|(at, has_quorum)| !has_quorum && now.since(at) >= step);
        if is_due && view.two_thirds() <= now + step {
            let (voted, peers) = so_far();
            self.weighed =
                Some((now, voted.is_empty() || self.reach(view, us, &voted, &peers).has_quorum(1.0)));
        }
        self.weighed.is_none_or(|(_, has_quorum)| has_quorum)
    }

    /// Takes the slot's votes and the core's last word, and begins afresh.
    pub fn ended(
        &mut self,
        view: &SlotView,
        us: Option<NodeId>,
        voted: &BTreeMap<CommitteeIndex, Seats>,
        peers: &[PeerHealth],
    ) -> Reach {
        std::mem::take(self).reach(view, us, voted, peers)
    }

    fn reach(
        &self,
        view: &SlotView,
        us: Option<NodeId>,
        voted: &BTreeMap<CommitteeIndex, Seats>,
        peers: &[PeerHealth],
    ) -> Reach {
        let (rows, mut answered) = (view.topology().rows(), answers(peers));
        let returned = self.silent.iter().copied().filter(|node| answered.get(node) == Some(&true)).collect();
        // One that was given up only at the last moment is not yet known to be silent.
        answered.extend(self.answered.iter().filter(|(_, has)| **has));
        answered.extend(self.silent.iter().map(|node| (*node, false)));
        let nodes: usize = rows.iter().map(Vec::len).sum();
        let mut has_voted = operators(view, voted, SEATS_PER_NODE * nodes);
        has_voted.extend(self.silent.iter().map(|node| (*node, false)).chain(us.map(|node| (node, true))));

        let (mut in_reach, mut known, mut unheard) = (0.0, 0.0, Vec::new());
        for row in rows {
            let Some(share) = share_in_reach(row, &has_voted, &answered) else { continue };
            in_reach += share * row.len() as f64;
            known += row.len() as f64;
            unheard.extend(row.iter().filter(|_| share <= 0.5));
        }
        unheard.sort_unstable();
        let is_in_reach = |node: &NodeId| answered[node] || has_voted.get(node) == Some(&true);
        let is_listed = |node: &NodeId| view.topology().row_of(*node).is_some();
        let peers = answered.keys().copied().filter(is_in_reach).filter(is_listed).collect();
        let mut counted = counted(rows, &has_voted, &answered);
        counted.retain(|node| Some(*node) != us);
        Reach { share: in_reach / f64::max(known, 1.0), peers, counted, returned, unheard: unheard.into() }
    }
}

/// As [`Looks::are_few_silent`], by the core's word at this moment.
pub(super) fn are_few_silent_now(peers: &[PeerHealth]) -> bool {
    let answered = answers(peers);
    3 * answered.values().filter(|has| !**has).count() <= answered.len()
}

/// Roster nodes that run, and that this node cannot hear since their network file, release or committees are others.
/// Unlike those that are merely silent, they are known not to be down, and any key may be voting there.
#[derive(Default)]
pub(super) struct Estranged(BTreeMap<NodeId, Slot>);

impl Estranged {
    /// Takes those that have shown it in a slot which has ended. Earlier ones count until they answer, leave the roster,
    /// or have not shown it for long.
    pub(super) fn ended(&mut self, view: &SlotView, new: BTreeSet<NodeId>, peers: &[PeerHealth]) {
        let answered = answers(peers);
        self.0.retain(|node, since| {
            view.slot.0.abs_diff(since.0) < KEPT_SLOTS as u64 && answered.get(node) != Some(&true)
        });
        self.0.extend(new.into_iter().map(|node| (node, view.slot)));
        self.0.retain(|node, _| view.topology().row_of(*node).is_some());
    }

    pub(super) fn contains(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    pub(super) fn first(&self) -> Option<NodeId> {
        self.0.keys().next().copied()
    }
}

/// For how many slots in a row roster peers were heard, and answered nothing that this node sent.
#[derive(Default)]
pub(super) struct OneWay(u32);

impl OneWay {
    pub(super) fn slot_ended(&mut self, has_heard: bool, peers: &[PeerHealth]) {
        let answered = answers(peers);
        let is_one_way = has_heard && !answered.is_empty() && !answered.values().any(|has| *has);
        self.0 = if is_one_way { self.0.saturating_add(1) } else { 0 };
    }

    /// Whether what it sends may be getting anywhere.
    pub(super) fn is_heard(&self, peers: impl FnOnce() -> Vec<PeerHealth>) -> bool {
        self.0 < LONELY_SLOTS || answers(&peers()).values().any(|has| *has)
    }
}

/// Since when no roster peer has answered. A node that nobody hears is sent no totals, whatever else it is sent.
#[derive(Default)]
pub(super) struct Unanswered {
    since: Option<Time>,
    /// The last look that was taken into account.
    look: Option<Time>,
}

impl Unanswered {
    /// Whether that has lasted longer than a busy peer explains.
    pub(super) fn has_lasted(
        &mut self,
        looks: &Looks,
        now: Time,
        peers: impl FnOnce() -> Vec<PeerHealth>,
    ) -> bool {
        if let Some(at) = looks.found_all_silent().filter(|at| self.look.replace(*at) != Some(*at)) {
            self.since = Some(self.since.map_or(at, |since| since.min(at)));
        }
        self.since.take_if(|_| answers(&peers()).values().any(|has| *has));
        self.since.is_some_and(|since| now.since(since) >= SHORTEST_SILENCE)
    }
}

fn answers(peers: &[PeerHealth]) -> BTreeMap<NodeId, bool> {
    let answer = |it: &PeerHealth| match it.peer {
        Peer::Node(node) => Some((node, it.state == PeerState::Answering)),
        _ => None,
    };
    peers.iter().filter_map(answer).collect()
}

/// The operators that had a duty among about so many seats, and whether a vote of theirs came.
fn operators(
    view: &SlotView,
    voted: &BTreeMap<CommitteeIndex, Seats>,
    seats: usize,
) -> FxHashMap<NodeId, bool> {
    let (mut operators, mut read) = (FxHashMap::default(), 0);
    for (index, committee) in (0..).zip(&view.committees) {
        let voted = voted.get(&index);
        for seat in committee.all().iter() {
            if let Some(node) = committee.operator(seat) {
                *operators.entry(node).or_default() |= voted.is_some_and(|voted| voted.contains(seat));
            }
        }
        read += committee.size();
        if read >= seats {
            break;
        }
    }
    operators
}

/// The roster without the silent. Untried nodes whose votes did not come are left out too, if such nodes are down as a rule
/// and enough remain. That only spares questions: a node that is left out counts as out of reach.
fn counted(
    rows: &[Vec<NodeId>],
    has_voted: &FxHashMap<NodeId, bool>,
    answered: &BTreeMap<NodeId, bool>,
) -> Vec<NodeId> {
    let (mut counted, mut untried, mut idle, mut silent) = (Vec::new(), Vec::new(), 0, 0);
    for node in rows.iter().flatten() {
        match (has_voted.get(node), answered.get(node)) {
            (Some(true), _) | (None, None) => counted.push(*node),
            (_, Some(true)) => {
                counted.push(*node);
                idle += 1;
            }
            (_, Some(false)) => silent += 1,
            (Some(false), None) => untried.push(*node),
        }
    }
    if idle > silent || 3 * counted.len() <= 2 * (counted.len() + untried.len() + silent) {
        counted.extend(untried);
    }
    counted
}

/// None if no node of the row had a duty or was tried.
fn share_in_reach(
    row: &[NodeId],
    has_voted: &FxHashMap<NodeId, bool>,
    answered: &BTreeMap<NodeId, bool>,
) -> Option<f64> {
    let (mut voting, mut idle, mut silent, mut untried) = (0.0, 0.0, 0.0, 0.0);
    for node in row {
        match (has_voted.get(node), answered.get(node)) {
            (Some(true), _) => voting += 1.0,
            (_, Some(true)) => idle += 1.0,
            (_, Some(false)) => silent += 1.0,
            (Some(false), None) => untried += 1.0,
            (None, None) => {}
        }
    }
    let (known, idle_share) = (voting + idle + silent + untried, idle / f64::max(idle + silent, 1.0));
    (known > 0.0).then(|| (voting + idle + untried * idle_share) / known)
}

#[cfg(test)]
mod tests;
