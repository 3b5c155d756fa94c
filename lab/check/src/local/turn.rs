//! Who may send a merge unasked, to whom, and in what shape.

use super::bench::Bench;
use crate::clause::Clause;
use crate::record::{Form, Grid, Message, NodeId, Runs};

/// Judges a merge that the node took unasked. Returns the grid if the sender had a turn at all.
pub(super) fn require_due<'a>(
    bench: &mut Bench<'a>,
    committee: u32,
    peer: NodeId,
    seats: &Runs,
) -> Option<&'a Grid> {
    let grid = bench.run.grid.as_ref();
    let due = grid.and_then(|grid| cell(bench, grid, committee, peer, seats));
    let detail = || format!("took a merge of seats {seats:?} unasked from node {peer}, whose turn it is not");
    bench.require(Clause::MergeTurn, due.is_some_and(|due| due.in_time), detail);
    let detail = || format!("took seats {seats:?} unasked from node {peer}, from which no such shape is due");
    bench.require(Clause::MergeShape, due?.in_shape, detail);
    grid
}

/// On the grid a node pushes no merge but a cell, as a merger and to the committee's other mergers.
pub(super) fn require_may_push(bench: &mut Bench<'_>, committee: u32, to: &[NodeId], message: &Message) {
    let Some(grid) = bench.run.grid.as_ref().filter(|_| message.form == Form::Merge) else {
        return;
    };
    let (duties, node, seats) = (bench.duties, bench.summary.node, &message.members);
    let outsider = to.iter().chain([&node]).find(|&&it| !duties.is_merger(grid, it, committee));
    let detail = || format!("pushed a merge of seats {seats:?}, though node {outsider:?} is no merger");
    bench.require(Clause::MergeTurn, outsider.is_none(), detail);
    let is_cell = duties.committees[committee as usize].in_one_subtree(seats);
    bench.require(Clause::MergeShape, is_cell, || {
        format!("pushed a merge of seats {seats:?}, which is no cell")
    });
}

/// A merge from a peer that may send this node some.
#[derive(Clone, Copy)]
struct Due {
    in_time: bool,
    in_shape: bool,
}

/// A cell between two mergers. One for another subtree than the sender's waits for one-third slot.
fn cell(bench: &Bench<'_>, grid: &Grid, index: u32, peer: NodeId, seats: &Runs) -> Option<Due> {
    let (duties, node) = (bench.duties, bench.summary.node);
    let committee = &duties.committees[index as usize];
    let is_home = seats.is_subset(&committee.subtree(duties.row_of(peer)?).into());
    let may_foster = bench.troubles.clock(bench.at).1 >= duties.moments.third;
    let has_turn = peer != node && [peer, node].iter().all(|&it| duties.is_merger(grid, it, index));
    has_turn.then(|| Due { in_time: is_home || may_foster, in_shape: committee.in_one_subtree(seats) })
}
