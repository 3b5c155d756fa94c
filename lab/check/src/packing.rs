//! Makes one host's summaries of a slot small, and makes them whole again.
//!
//! Two steps change no verdict and no figure. What is only ever added up over connected nodes is *pooled* among those
//! that are sure to be connected. And a ballot all of whose votes are in a set is *named* once, and not listed in
//! every committee. Beyond that, a [`Detail`] says what is given up. That can only add to what is owed or lengthen a
//! settle time, and the judge works out which figures it has made into bounds.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::clause::{Promise, Verdicts};
use crate::network::Cut;
use crate::record::{Fault, FaultKind, NodeId, Run, Runs, Transport};
use crate::summary::{Holding, Step};
use crate::timeline::Span;
use crate::{Committee, Duties, Summary};

/// How many runs are kept of a step that is not kept whole.
const WITNESSES: usize = 2;

/// The large sets of a duty, which are named by ballot.
const LARGE_SETS: [fn(&mut Holding) -> &mut Arc<Runs>; 4] = [
    |holding| &mut holding.lacks_at_deadline,
    |holding| &mut holding.lacks_at_end,
    |holding| &mut holding.by_third.relayed,
    |holding| &mut holding.by_three_quarters.relayed,
];

/// What is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Detail {
    /// The most runs in one duty's whole steps. The latest steps are the ones kept.
    step_runs: usize,
    /// Without the pieces no overlap is excused.
    pieces: bool,
    /// Without this, a vote that a node held later is presumed to have come in time, if its signer is [near](Sides).
    arrivals: bool,
    /// Waits are rounded up to so many milliseconds.
    wait_grain: usize,
}

impl Detail {
    pub(crate) const ALL: Self = Self { step_runs: usize::MAX, pieces: true, arrivals: true, wait_grain: 1 };
    /// From the most to the least. What decides a verdict goes last.
    pub(crate) const LEVELS: [Self; 5] = [
        Self::ALL,
        Self { step_runs: 64, ..Self::ALL },
        Self { step_runs: 0, wait_grain: 10, ..Self::ALL },
        Self { step_runs: 0, pieces: false, arrivals: true, wait_grain: 10 },
        Self { step_runs: 0, pieces: false, arrivals: false, wait_grain: 50 },
    ];
}

/// One host's summaries of one slot.
#[derive(Serialize, Deserialize)]
pub(crate) struct Packed {
    pub(crate) detail: Detail,
    /// Each with the ballots that are named in each of its [`LARGE_SETS`].
    summaries: Vec<(Summary, [Runs; LARGE_SETS.len()])>,
}

/// Where a slot's planned partitions put the nodes. A signer is *near* those on its side, unless a fault stops it.
pub(crate) struct Sides<'a> {
    run: &'a Run,
    duties: &'a Duties,
    of_node: Vec<usize>,
    /// For each side and committee.
    votes: Vec<Vec<Votes>>,
}

/// One duty's votes, as seen from one side.
struct Votes {
    near: Runs,
    /// Those of signers that are certainly not connected to it, and so end none of its settle times.
    far: Runs,
}

impl<'a> Sides<'a> {
    pub(crate) fn new(run: &'a Run, duties: &'a Duties) -> Self {
        let faults = || run.faults.iter().filter(|fault| fault.span().overlaps(duties.moments.whole()));
        let cuts: Vec<_> = faults().filter_map(Cut::new).collect();
        let stopped: Runs =
            faults().filter(|it| it.kind.holds_down()).flat_map(|it| it.nodes.iter().copied()).collect();
        let mut sides = FxHashMap::default();
        let side = |node| {
            let next = sides.len();
            *sides.entry(cuts.iter().map(|cut| cut.side(node)).collect::<Vec<_>>()).or_insert(next)
        };
        let of_node: Vec<_> = (0..run.nodes.len() as NodeId).map(side).collect();
        let is_unbridged = |fault: &&Fault| matches!(fault.kind, FaultKind::Partition { others: None, .. });
        let splits = faults().filter(is_unbridged).filter(|it| it.span().overlaps(duties.moments.window()));
        let splits: Vec<_> = splits.filter_map(Cut::new).collect();
        let votes = |side| {
            let member = of_node.iter().position(|it| *it == side).unwrap_or(0) as NodeId;
            let signers = || duties.plan.ballots.iter().map(|ballot| ballot.node);
            let is_near = |signer: NodeId| {
                of_node[signer as usize] == side
                    && !stopped.contains(signer)
                    && duties.is_honest(signer, duties.moments.end)
            };
            let is_far = |signer| splits.iter().any(|split| split.parts(member, signer));
            let (is_near, is_far): (Vec<_>, Vec<_>) = signers().map(|it| (is_near(it), is_far(it))).unzip();
            let of_committee = |committee: &Committee| Votes {
                near: committee.tickets.of_ballots(|ballot| is_near[ballot as usize]),
                far: committee
                    .tickets
                    .all
                    .minus(&committee.tickets.of_ballots(|ballot| !is_far[ballot as usize])),
            };
            duties.committees.iter().map(of_committee).collect()
        };
        Self { votes: (0..sides.len()).map(votes).collect(), run, duties, of_node }
    }

    fn votes(&self, node: NodeId) -> &[Votes] {
        self.of_node.get(node as usize).map_or(&[], |side| &self.votes[*side])
    }

    /// Nodes of one host with the same key are in the same groups, whatever is done to that host from outside.
    fn pool_key(&self, summary: &Summary) -> impl Eq + std::hash::Hash + use<> {
        let moments = self.duties.moments;
        // After a fault, connections may part any two nodes.
        let alone = self.run.transport == Transport::Connections;
        let states = [
            summary.is_up(moments.window()),
            summary.is_up(Span::new(moments.third, moments.end)),
            summary.below_minimum,
            summary.below_minimum_by_end,
            summary.verdicts.breaks(Promise::Records),
        ];
        (self.of_node[summary.node as usize], states, alone.then_some(summary.node))
    }
}

impl Packed {
    pub(crate) fn new(sides: &Sides<'_>, mut summaries: Vec<Summary>, detail: Detail) -> Self {
        summaries.iter_mut().for_each(|summary| give_up(sides, summary, detail));
        let mut pools = FxHashMap::<_, Vec<_>>::default();
        for summary in summaries.iter_mut().filter(|summary| !summary.duties.is_empty()) {
            pools.entry(sides.pool_key(summary)).or_default().push(summary);
        }
        pools.values_mut().for_each(|members| pool(members));
        let with_names = |mut summary: Summary| {
            let named = LARGE_SETS.map(|set| name_ballots(sides.duties, &mut summary, set));
            (summary, named)
        };
        Self { detail, summaries: summaries.into_iter().map(with_names).collect() }
    }

    pub(crate) fn unpack(self, sides: &Sides<'_>) -> Vec<Summary> {
        let unpack = |(mut summary, named): (Summary, [Runs; LARGE_SETS.len()])| {
            for (set, named) in LARGE_SETS.into_iter().zip(named).filter(|(_, named)| !named.is_empty()) {
                let ballots = 0..sides.duties.voters.len() as u32;
                let is_named: Vec<_> = ballots.map(|ballot| named.contains(ballot)).collect();
                for (holding, committee) in summary.duties.iter_mut().zip(&sides.duties.committees) {
                    let votes = committee.tickets.of_ballots(|ballot| is_named[ballot as usize]);
                    *set(holding) = committee.tickets.share(set(holding).union(&votes));
                }
            }
            if !self.detail.arrivals {
                presume(sides, &mut summary);
            }
            summary
        };
        self.summaries.into_iter().map(unpack).collect()
    }
}

fn give_up(sides: &Sides<'_>, summary: &mut Summary, detail: Detail) {
    // Only connections can keep apart two nodes that reach each other.
    if sides.run.transport == Transport::Datagrams {
        summary.links.clear();
    }
    if detail != Detail::ALL {
        let verdicts = std::mem::take(&mut summary.verdicts);
        Verdicts::absorb(&mut summary.verdicts, &verdicts, 1);
    }
    if !detail.arrivals {
        presume(sides, summary);
    }
    summary.waits.coarsen(detail.wait_grain);
    let moments = sides.duties.moments;
    for (holding, votes) in summary.duties.iter_mut().zip(sides.votes(summary.node)) {
        for reached in [&mut holding.by_third, &mut holding.by_three_quarters] {
            if let Some(presumed) = reached.presumed.take() {
                reached.relayed = Arc::new(reached.relayed.minus(&presumed));
            }
        }
        if !detail.pieces {
            (holding.pieces, holding.late_pieces) = (None, Vec::new());
        }
        shorten(holding, detail.step_runs, votes, moments.offset(moments.deadline));
    }
}

fn presume(sides: &Sides<'_>, summary: &mut Summary) {
    let duties = summary.duties.iter_mut().zip(&sides.duties.committees);
    for ((holding, committee), Votes { near, .. }) in duties.zip(sides.votes(summary.node)) {
        let tickets = &committee.tickets;
        let timely = near.intersection(&tickets.timely);
        holding.by_third.presumed = Some(tickets.share(timely.minus(&holding.lacks_at_deadline)));
        holding.by_three_quarters.presumed = Some(tickets.share(near.minus(&holding.lacks_at_end)));
    }
}

/// Keeps whole the latest steps that fit, and of the rest a few votes of those that may end a settle time.
fn shorten(holding: &mut Holding, mut runs: usize, Votes { near, far }: &Votes, deadline: u32) {
    let steps = &mut holding.steps;
    if steps.iter().map(|step| step.votes.ranges().len()).sum::<usize>() <= runs {
        return;
    }
    holding.lacks_steps = true;
    steps.iter_mut().for_each(|step| step.votes = Arc::new(step.votes.minus(far)));
    steps.retain(|step| !step.votes.is_empty());
    let mut fits =
        |step: &Step| runs.checked_sub(step.votes.ranges().len()).map(|left| runs = left).is_some();
    let Some(last) = steps.iter().rposition(|step| !fits(step)) else { return };
    let in_part = |step: &Step| {
        let votes = Runs::in_order(step.votes.intersection(near).ranges().take(WITNESSES));
        Step { at: step.at, votes: Arc::new(votes), is_whole: false }
    };
    // One for each side of the deadline: what came after it is known from what the node lacked then.
    let in_time =
        steps[..last].iter().rfind(|step| step.at <= deadline).filter(|_| steps[last].at > deadline);
    let kept: Vec<_> = in_time.into_iter().chain([&steps[last]]).map(in_part).collect();
    steps.splice(..=last, kept);
}

/// Gives the first of these nodes what reached any of them from peers, and all their pieces and waits.
fn pool(members: &mut [&mut Summary]) {
    // One that has restarted may not be owed votes yet, and its waits then do not count.
    let mut waits = members.iter_mut().filter(|it| it.restarted.is_none()).map(|it| &mut it.waits);
    if let Some(first) = waits.next() {
        waits.for_each(|other| *first += &std::mem::take(other));
    }
    let [first, others @ ..] = members else { return };
    for other in others {
        (first.is_pooled, other.is_pooled) = (true, true);
        for (ours, theirs) in first.duties.iter_mut().zip(&mut other.duties) {
            for (ours, theirs) in [
                (&mut ours.by_third.relayed, &mut theirs.by_third.relayed),
                (&mut ours.by_three_quarters.relayed, &mut theirs.by_three_quarters.relayed),
                (&mut ours.from_hostile, &mut theirs.from_hostile),
            ] {
                let theirs: Arc<Runs> = std::mem::take(theirs);
                *ours = Arc::new(ours.union(&theirs));
            }
            if let Some((ours, theirs)) = ours.pieces.as_mut().zip(theirs.pieces.as_mut()) {
                ours.append(theirs);
            }
            ours.late_pieces.append(&mut theirs.late_pieces);
            ours.conflicts.absorb(&std::mem::take(&mut theirs.conflicts));
        }
    }
    for Holding { pieces, late_pieces, .. } in &mut first.duties {
        let mut met = FxHashSet::default();
        for pieces in pieces.iter_mut().chain([late_pieces]) {
            pieces.retain(|piece| met.insert(Arc::clone(piece)));
        }
    }
}

/// Takes out of one set of each duty the ballots that are wholly in them all, and returns those.
fn name_ballots(duties: &Duties, summary: &mut Summary, set: fn(&mut Holding) -> &mut Arc<Runs>) -> Runs {
    let whole: Vec<_> = summary.duties.iter_mut().map(|holding| Runs::clone(set(holding))).collect();
    let runs = |sets: &[Runs]| sets.iter().map(|it| it.ranges().len()).sum::<usize>();
    // Sets of few runs are as short as they get.
    if runs(&whole) <= 2 * whole.len() {
        return Runs::default();
    }
    let mut is_named = vec![true; duties.voters.len()];
    for (whole, committee) in whole.iter().zip(&duties.committees) {
        let outside = committee.tickets.all.minus(whole);
        let ballots = outside.iter().flat_map(|ticket| committee.tickets.ballots_of(ticket));
        ballots.for_each(|ballot| is_named[ballot as usize] = false);
    }
    let named: Runs = (0..).zip(&is_named).filter(|(_, named)| **named).map(|(ballot, _)| ballot).collect();
    let rest = whole.iter().zip(&duties.committees).map(|(whole, committee)| {
        whole.minus(&committee.tickets.of_ballots(|ballot| is_named[ballot as usize]))
    });
    let rest: Vec<_> = rest.collect();
    if runs(&rest) + named.ranges().len() >= runs(&whole) {
        return Runs::default();
    }
    summary.duties.iter_mut().zip(rest).for_each(|(holding, rest)| *set(holding) = Arc::new(rest));
    named
}
