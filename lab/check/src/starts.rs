//! Where and when [waits](crate::waits) begin.
//!
//! That goes by the plan: a signer is asked when its own clock shows the ballot's time, however late it gets to the request,
//! and the planned faults say whether it is connected. So a node's waits can be counted from its own records. Only the votes
//! that never came are left to the [referee](crate::network), who knows which signers were right to refuse.

use std::ops::Range;

use crate::network::reachable_groups;
use crate::record::{Ballot, Micros, NodeId, Run, Runs, SlotPlan};
use crate::tickets::Tickets;
use crate::timeline::{MS, Span, Troubles};
use crate::waits::Waits;

/// Where and when a slot's waits begin.
#[derive(Debug)]
pub(crate) struct Starts {
    /// For each node, the group that the planned faults leave it in from one-third slot to the end, if any.
    groups: Vec<Option<u32>>,
    /// For each committee, in order of tickets.
    stretches: Vec<Vec<Stretch>>,
}

/// Neighbouring votes that one ballot asks for. Of two that ask for one vote, it is the first.
#[derive(Debug)]
struct Stretch {
    tickets: Range<u32>,
    ballot: u32,
    asked: Micros,
    group: u32,
}

impl Starts {
    pub(crate) fn new<'a>(run: &Run, plan: &SlotPlan, committees: impl Iterator<Item = &'a Tickets>) -> Self {
        let moments = run.moments(plan.slot);
        let troubles = Vec::from_iter((0..run.nodes.len() as NodeId).map(|node| Troubles::of(run, node)));
        let (span, hostile_since) = (Span::new(moments.third, moments.end), run.hostile_since());
        let takes_part = |node: &NodeId| {
            let (planned, troubles) = (&run.nodes[*node as usize], &troubles[*node as usize]);
            hostile_since[*node as usize] >= moments.end
                && !troubles.during(span).any(|(_, kind)| kind.holds_down())
                && !planned.below_minimum
                && !troubles.below_minimum(planned.cores, Span::new(moments.start, moments.deadline))
        };
        let nodes = Vec::from_iter((0..run.nodes.len() as NodeId).filter(takes_part));
        let mut groups = vec![None; run.nodes.len()];
        for (index, group) in (0..).zip(reachable_groups(&run.faults, &nodes, span)) {
            group.into_iter().for_each(|node| groups[node as usize] = Some(index));
        }
        let start = |ballot: &Ballot| {
            let asked = troubles.get(ballot.node as usize)?.first_running(ballot.at)?;
            Some((asked, groups[ballot.node as usize]?)).filter(|_| asked <= moments.three_quarters)
        };
        let starts = Vec::from_iter(plan.ballots.iter().map(start));
        Self { stretches: committees.map(|it| stretches(it, &starts)).collect(), groups }
    }

    /// Notes the waits that end as a node counts these votes.
    pub(crate) fn counted(&self, node: NodeId, committee: u32, votes: &Runs, at: Micros, waits: &mut Waits) {
        let (Some(&Some(group)), mut rest) =
            (self.groups.get(node as usize), &self.stretches[committee as usize][..])
        else {
            return;
        };
        for run in votes.ranges() {
            rest = &rest[rest.partition_point(|it| it.tickets.end <= run.start)..];
            for it in rest.iter().take_while(|it| it.tickets.start < run.end).filter(|it| it.group == group) {
                let count = it.tickets.end.min(run.end) - it.tickets.start.max(run.start);
                waits.add(at.saturating_sub(it.asked).div_ceil(MS) as usize, count.into());
            }
        }
    }

    /// Each vote of a committee that somebody waits for, with its ballot.
    pub(crate) fn awaited(&self, committee: u32) -> impl Iterator<Item = (u32, u32)> {
        let stretches = self.stretches[committee as usize].iter();
        stretches.flat_map(|it| it.tickets.clone().map(|ticket| (ticket, it.ballot)))
    }
}

/// `starts` has for each ballot when it is asked and in which group, unless nobody waits for it.
fn stretches(tickets: &Tickets, starts: &[Option<(Micros, u32)>]) -> Vec<Stretch> {
    let mut stretches: Vec<Stretch> = Vec::new();
    for asking in tickets.ballots.chunk_by(|one, other| one.0 == other.0) {
        let first = asking.iter().filter_map(|&(_, ballot)| Some((starts[ballot as usize]?, ballot))).min();
        let (ticket, Some(((asked, group), ballot))) = (asking[0].0, first) else { continue };
        match stretches.last_mut() {
            Some(last) if last.ballot == ballot && last.tickets.end == ticket => last.tickets.end += 1,
            _ => stretches.push(Stretch { tickets: ticket..ticket + 1, ballot, asked, group }),
        }
    }
    stretches
}
