//! What a group of connected nodes has for taking overlapping sums apart.

use std::sync::Arc;

use rustc_hash::FxHashSet;

use super::Referee;
use crate::network::overlap::Sums;
use crate::record::{NodeId, Runs};
use crate::summary::Holding;

impl Referee<'_> {
    /// The votes that a signer in the group can give one by one.
    pub(super) fn splittable(&self, group: &[NodeId]) -> Runs {
        let is_here = |ballot: u32| group.binary_search(&self.scene.source(ballot)).is_ok();
        self.committee
            .tickets
            .of_ballots(|ballot| self.scene.asks[ballot as usize].is_some() && is_here(ballot))
    }

    /// All sums that the group had by the deadline, and each node's `more`, without those votes. `None` if some were not kept.
    pub(super) fn sums(
        &self,
        group: &[NodeId],
        splittable: &Runs,
        more: fn(&Holding) -> &[Arc<Runs>],
    ) -> Option<Sums> {
        let mut met = FxHashSet::default();
        let mut sums = Vec::new();
        for holding in group.iter().filter_map(|&node| self.holding(node)) {
            let pieces = holding.pieces.as_ref()?.iter().chain(more(holding));
            sums.extend(
                pieces.filter(|piece| met.insert(Arc::as_ptr(piece))).map(|piece| piece.minus(splittable)),
            );
        }
        Some(Sums::new(sums.into_iter()))
    }

    /// Who could split a node's late votes: those that stay with it `to_end`, and all that the promise calls connected.
    pub(super) fn splitters(&self, node: NodeId, to_end: &[NodeId]) -> Vec<NodeId> {
        let connected = self.scene.in_window.iter().filter(|group| group.binary_search(&node).is_ok());
        connected.flatten().chain(to_end).copied().collect::<Runs>().iter().collect()
    }

    /// Those of the `votes` that none of these `nodes` could count, with all that the group had by the slot's end.
    pub(super) fn stuck_for_all<'h>(
        &self,
        group: &[NodeId],
        nodes: impl Iterator<Item = &'h Holding>,
        votes: &Runs,
    ) -> Option<Runs> {
        let splittable = self.splittable(group);
        let mut stuck = votes.minus(&splittable);
        if stuck.is_empty() {
            return Some(stuck);
        }
        let sums = self.sums(group, &splittable, |holding| &holding.late_pieces)?;
        let held = nodes.map(|node| self.committee.tickets.all.minus(&node.lacks_at_end).minus(&splittable));
        for held in held.collect::<FxHashSet<_>>() {
            stuck = stuck.intersection(&sums.stuck(&held));
        }
        Some(stuck)
    }
}
