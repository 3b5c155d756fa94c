//! How many answers a node's requests let one peer send it, for one duty.

use rustc_hash::FxHashSet;

use super::bench::Bench;
use crate::clause::Clause;
use crate::record::{Message, NodeId, Runs};

#[derive(Default)]
pub(super) struct Allowance<'a> {
    earned: usize,
    taken: usize,
    /// A merge that cut across may be checked again once it fits.
    checked: FxHashSet<&'a Message>,
}

impl<'a> Allowance<'a> {
    pub(super) fn asked(&mut self, bench: &Bench<'_>, committee: u32, wanted: &Runs) {
        let Some(grid) = &bench.run.grid else { return };
        let is_merger = bench.duties.is_merger(grid, bench.summary.node, committee);
        let most_seats = if is_merger { usize::MAX } else { grid.seats_per_request as usize };
        self.earned += grid.answers_per_request as usize + wanted.len().min(most_seats);
    }

    /// An answer was counted, or kept as a finer cut. One that nobody asked for breaks another clause.
    pub(super) fn took(&mut self, bench: &mut Bench<'_>, peer: NodeId) {
        self.taken += 1;
        let Self { earned, taken, .. } = *self;
        if earned > 0 {
            let detail = || format!("took {taken} answers from node {peer}; its requests allow {earned}");
            bench.require(Clause::AnswerQuota, taken <= earned, detail);
        }
    }

    /// A merge went to the verifier. The trace does not say how it came, so a fellow merger's may have been pushed.
    pub(super) fn checked(
        &mut self,
        bench: &mut Bench<'_>,
        committee: u32,
        peer: NodeId,
        merge: &'a Message,
    ) {
        let Some(grid) = bench.run.grid.as_ref().filter(|_| self.earned > 0) else { return };
        self.checked.insert(merge);
        let is_in_column =
            [peer, bench.summary.node].iter().all(|it| bench.duties.is_merger(grid, *it, committee));
        let (checked, most) =
            (self.checked.len(), self.earned + if is_in_column { grid.merges_per_link as usize } else { 0 });
        let detail = || format!("checked {checked} merges from node {peer}, where {most} are allowed");
        bench.require(Clause::AnswerQuota, checked <= most, detail);
    }
}
