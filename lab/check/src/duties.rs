//! Everything about one slot that is the same for all nodes: its committees, their seats and the planned votes.

use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::record::{
    Bitlist, Chain, FaultKind, Grid, Micros, NodeId, Run, Runs, Slot, SlotPlan, Value, ValueName, VoteData,
};
use crate::shuffle::shuffled;
use crate::starts::Starts;
use crate::tickets::{Planned, Tickets};
use crate::timeline::{MS, Moments};

/// One slot's committees, drawn by the checker's own shuffle.
#[derive(Debug)]
pub struct Duties {
    pub(crate) plan: SlotPlan,
    pub(crate) chain: Chain,
    pub(crate) moments: Moments,
    pub(crate) committees: Vec<Committee>,
    /// For each ballot, the validators that have a duty in this slot and are to vote.
    pub(crate) voters: Vec<Runs>,
    /// No settle time begins before this, so summaries need not say when earlier votes came.
    pub(crate) quiet_until: Micros,
    pub(crate) starts: Starts,
    /// Whether a fault or an attack may have begun by now, as on many hosts a fault from outside always may. Until then
    /// no vote can be cut off from its signer.
    pub(crate) disturbed: bool,
    /// The committee and seat of each validator that has a duty in this slot.
    seats: FxHashMap<u32, (u32, u32)>,
    hostile_since: Vec<Micros>,
    rows: Vec<Option<u32>>,
}

/// One committee. Its members are numbered by *seat*: sorted by home, operator and validator index.
#[derive(Debug)]
pub struct Committee {
    validators: Vec<u32>,
    positions: Vec<u32>,
    homes: Vec<u32>,
    /// Seats whose keys are an attacker's by the deadline, and by the slot's end. Only these can be
    /// [dishonest](crate::conflicts).
    pub(crate) stolen: Runs,
    pub(crate) stolen_by_end: Runs,
    pub(crate) tickets: Tickets,
}

impl Duties {
    /// Draws the committees of a slot.
    pub fn new(run: &Run, plan: SlotPlan) -> Self {
        let chain = &run.chain;
        let moments = run.moments(plan.slot);
        let hostile_since = run.hostile_since();
        let order = shuffled(chain.validators, &plan.seed);
        let per_epoch = u64::from(chain.committees) * chain.slots_per_epoch;
        let edge = |committee: u32| {
            let index =
                plan.slot % chain.slots_per_epoch * u64::from(chain.committees) + u64::from(committee);
            (order.len() as u64 * index / per_epoch) as usize
        };

        let on_duty: Runs = order[edge(0)..edge(chain.committees)].iter().copied().collect();
        let voters = plan.ballots.iter().map(|ballot| match run.nodes.get(ballot.node as usize) {
            Some(node) => node.validators.minus(&ballot.absent).intersection(&on_duty),
            None => Runs::default(),
        });
        let voters: Vec<_> = voters.collect();
        let planned = Planned::new(run, &plan, &voters);
        let stolen = [moments.deadline + 1, moments.end].map(|before| {
            let attackers = run.nodes.iter().zip(&hostile_since).filter(|(_, since)| **since < before);
            attackers.flat_map(|(node, _)| node.validators.ranges()).collect()
        });
        let places = places(chain);
        let committees: Vec<_> = (0..chain.committees)
            .into_par_iter()
            .map(|index| Committee::new(&order[edge(index)..edge(index + 1)], &places, &stolen, &planned))
            .collect();

        Self {
            quiet_until: quiet_until(run, &plan, &voters, &hostile_since),
            starts: Starts::new(run, &plan, committees.iter().map(|it| &it.tickets)),
            disturbed: !run.hosts.is_empty()
                || run.faults.iter().any(|fault| fault.from < moments.end)
                || hostile_since.iter().any(|since| *since < moments.end),
            seats: seats(&committees),
            rows: rows(run),
            chain: chain.clone(),
            plan,
            moments,
            committees,
            voters,
            hostile_since,
        }
    }

    /// Which slot.
    pub fn slot(&self) -> Slot {
        self.plan.slot
    }

    /// Its committees, in order.
    pub fn committees(&self) -> &[Committee] {
        &self.committees
    }

    /// The values that the chain knows.
    pub fn values(&self) -> &[Value] {
        &self.plan.values
    }

    pub(crate) fn value_named(&self, name: &ValueName) -> Option<usize> {
        self.values().iter().position(|value| value.name == *name)
    }

    pub(crate) fn value_saying(&self, data: &VoteData) -> Option<usize> {
        self.values().iter().position(|value| value.data == *data)
    }

    /// The seats of those of these validators that have a duty, by committee.
    pub(crate) fn seats_of(&self, validators: &Runs) -> impl Iterator<Item = (u32, Runs)> {
        let mut by_committee = BTreeMap::<_, Vec<_>>::new();
        let known = validators.iter().take_while(|&validator| validator < self.chain.validators);
        for &(committee, seat) in known.filter_map(|validator| self.seats.get(&validator)) {
            by_committee.entry(committee).or_default().push(seat);
        }
        by_committee.into_iter().map(|(committee, seats)| (committee, seats.into_iter().collect()))
    }

    /// Whether `node` is one of the run's nodes and has not begun to attack.
    pub(crate) fn is_honest(&self, node: NodeId, at: Micros) -> bool {
        self.hostile_since.get(node as usize).is_some_and(|&since| at < since)
    }

    /// The row that a roster node is in.
    pub(crate) fn row_of(&self, node: NodeId) -> Option<u32> {
        *self.rows.get(node as usize)?
    }

    /// Whether it is this roster node's turn to merge a committee in its row.
    pub(crate) fn is_merger(&self, grid: &Grid, node: NodeId, committee: u32) -> bool {
        let rows = self.plan.placed.as_ref().unwrap_or(&grid.rows);
        let row = self.row_of(node).and_then(|row| rows.get(row as usize));
        let first = grid.mergers * (committee % grid.columns.max(1));
        row.is_some_and(|row| {
            !row.is_empty()
                && (first..first + grid.mergers).any(|rank| row[rank as usize % row.len()] == node)
        })
    }
}

impl Committee {
    fn new(members: &[u32], places: &[(u32, u32)], stolen: &[Runs; 2], planned: &Planned) -> Self {
        let seated =
            members.iter().zip(0..).map(|(&member, position)| (places[member as usize], member, position));
        let mut seated: Vec<_> = seated.collect();
        seated.sort_unstable();
        let validators: Vec<u32> = seated.iter().map(|seat| seat.1).collect();
        let [stolen, stolen_by_end] = stolen.each_ref().map(|keys| {
            (0..).zip(&validators).filter(|(_, key)| keys.contains(**key)).map(|(seat, _)| seat).collect()
        });
        Self {
            positions: seated.iter().map(|seat| seat.2).collect(),
            homes: seated.iter().map(|seat| seat.0.0).collect(),
            stolen,
            stolen_by_end,
            tickets: Tickets::new(&validators, planned),
            validators,
        }
    }

    /// The validator in each seat.
    pub fn validators(&self) -> &[u32] {
        &self.validators
    }

    /// These seats as the API writes them: one bit for each position in the committee.
    pub fn bitlist(&self, seats: &Runs) -> Bitlist {
        let positions = seats.iter().filter_map(|seat| self.positions.get(seat as usize).copied());
        Bitlist::new(self.size(), positions)
    }

    pub(crate) fn size(&self) -> usize {
        self.validators.len()
    }

    /// The seats of a bitlist, if it is as long as the committee.
    pub(crate) fn seats(&self, bits: &Bitlist) -> Option<Runs> {
        let set = (0..).zip(&self.positions).filter(|(_, position)| bits.get(**position as usize));
        (bits.bit_count() == Some(self.size())).then(|| set.map(|(seat, _)| seat).collect())
    }

    /// Whether these are seats of this committee, and at least one.
    pub(crate) fn has(&self, seats: &Runs) -> bool {
        !seats.is_empty() && seats.span().end as usize <= self.size()
    }

    pub(crate) fn subtree(&self, home: u32) -> Range<u32> {
        let edge = |home: u32| self.homes.partition_point(|&other| other < home) as u32;
        edge(home)..edge(home + 1)
    }

    pub(crate) fn in_one_subtree(&self, seats: &Runs) -> bool {
        let span = seats.span();
        self.has(seats) && self.homes[span.start as usize] == self.homes[span.end as usize - 1]
    }
}

/// Each validator's home and operator.
fn places(chain: &Chain) -> Vec<(u32, u32)> {
    let mut places = vec![(0, 0); chain.validators as usize];
    for entry in &chain.registry {
        for validator in entry.validators.iter().take_while(|&validator| validator < chain.validators) {
            places[validator as usize] = (entry.home, entry.operator);
        }
    }
    places
}

fn seats(committees: &[Committee]) -> FxHashMap<u32, (u32, u32)> {
    let seated = (0..).zip(committees).flat_map(|(index, committee)| {
        (0..).zip(&committee.validators).map(move |(seat, &validator)| (validator, (index, seat)))
    });
    seated.collect()
}

fn rows(run: &Run) -> Vec<Option<u32>> {
    let mut rows = vec![None; run.nodes.len()];
    let Some(grid) = &run.grid else { return rows };
    let members = (0..).zip(&grid.rows).flat_map(|(row, nodes)| nodes.iter().map(move |&node| (node, row)));
    for (node, row) in members {
        if let Some(place) = rows.get_mut(node as usize) {
            *place = Some(row);
        }
    }
    rows
}

/// The last ballot that is sure to be asked for by one-third slot, because nothing is planned for its node.
fn quiet_until(run: &Run, plan: &SlotPlan, voters: &[Runs], hostile_since: &[Micros]) -> Micros {
    const TIMER_SLACK: Micros = 30 * MS;
    let moments = run.moments(plan.slot);
    let lately = moments.whole().widened(run.slot_length(), 0);
    let faults = run.faults.iter().filter(|fault| fault.span().overlaps(lately));
    let faults = faults.filter(|fault| !matches!(fault.kind, FaultKind::Partition { .. }));
    let troubled: Runs = faults.flat_map(|fault| fault.nodes.iter().copied()).collect();
    let sure = plan.ballots.iter().zip(voters).filter(|(ballot, voters)| {
        !voters.is_empty()
            && ballot.at + TIMER_SLACK <= moments.third
            && !troubled.contains(ballot.node)
            && hostile_since[ballot.node as usize] > moments.end
    });
    sure.map(|(ballot, _)| ballot.at).max().unwrap_or(moments.start)
}
