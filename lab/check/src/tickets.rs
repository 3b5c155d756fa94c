//! A second numbering of a duty's votes, which keeps summaries small.
//!
//! A set of *seats* has a hole for every absent, late or dissenting validator, some hundreds in a large
//! committee. A *ticket* is a place in the list of planned votes, sorted by timely or late, then value, then
//! seat. "All that was due" is then one run, and "what a node lacks" is usually empty. The plan serves only as
//! this dictionary: a vote that comes without a ticket fails the run.

use std::sync::{Arc, Mutex, PoisonError};

use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use crate::record::{FaultKind, Run, Runs, SlotPlan};
use crate::timeline::MS;

/// Which ballots ask each validator to vote early enough to matter.
pub(crate) struct Planned {
    by_validator: Vec<SmallVec<[u32; 2]>>,
    /// For each ballot, its section of the list: the value, after all timely sections if it is late.
    sections: Vec<usize>,
    values: usize,
}

impl Planned {
    pub(crate) fn new(run: &Run, plan: &SlotPlan, voters: &[Runs]) -> Self {
        let moments = run.moments(plan.slot);
        // A fast clock asks its signer before the planned time.
        let skews = run.faults.iter().filter(|fault| fault.span().overlaps(moments.whole()));
        let skews =
            skews.map(|fault| if let FaultKind::ClockSkew { ms } = fault.kind { ms.max(0) } else { 0 });
        let margin = (skews.sum::<i64>().unsigned_abs() + 1) * MS;

        let values = plan.values.len();
        let mut by_validator = vec![SmallVec::new(); run.chain.validators as usize];
        let mut sections = Vec::with_capacity(plan.ballots.len());
        for ((index, ballot), voters) in (0..).zip(&plan.ballots).zip(voters) {
            let late = ballot.at > moments.third + margin;
            sections.push(ballot.value as usize + if late { values } else { 0 });
            if ballot.at <= moments.three_quarters + margin && (ballot.value as usize) < values {
                voters.iter().for_each(|validator| by_validator[validator as usize].push(index));
            }
        }
        Self { by_validator, sections, values }
    }
}

/// The planned votes of one duty.
#[derive(Debug)]
pub(crate) struct Tickets {
    /// For each section and seat, the first ticket at or after that seat.
    ranks: Vec<Vec<u32>>,
    values: usize,
    /// The seat of each ticket.
    seats: Vec<u32>,
    /// `(ticket, ballot)`, in order. A key in two signers has one ticket and two ballots.
    pub(crate) ballots: Vec<(u32, u32)>,
    /// The votes planned for one-third slot or before.
    pub(crate) timely: Runs,
    /// Those, and the votes planned for up to three-quarters slot.
    pub(crate) all: Runs,
    shared: Mutex<FxHashSet<Arc<Runs>>>,
}

impl Tickets {
    pub(crate) fn new(validators: &[u32], planned: &Planned) -> Self {
        let (mut ranks, mut seats, mut ballots, mut timely) = (Vec::new(), Vec::new(), Vec::new(), 0);
        for section in 0..2 * planned.values {
            let mut rank = Vec::with_capacity(validators.len() + 1);
            for (seat, &validator) in (0..).zip(validators) {
                let ticket = seats.len() as u32;
                rank.push(ticket);
                let section_of = |ballot: u32| planned.sections[ballot as usize];
                let asking = planned.by_validator[validator as usize].iter().copied();
                let alike =
                    asking.filter(|&ballot| section_of(ballot) % planned.values == section % planned.values);
                if alike.clone().map(section_of).min() == Some(section) {
                    seats.push(seat);
                    ballots.extend(alike.map(|ballot| (ticket, ballot)));
                }
            }
            rank.push(seats.len() as u32);
            ranks.push(rank);
            if section < planned.values {
                timely = seats.len() as u32;
            }
        }
        let (timely, all) = ((0..timely).into(), (0..seats.len() as u32).into());
        Self { ranks, values: planned.values, seats, ballots, timely, all, shared: Mutex::default() }
    }

    /// The tickets of these seats' votes for one value.
    pub(crate) fn of(&self, value: usize, seats: &Runs) -> Runs {
        let sections = [&self.ranks[value], &self.ranks[self.values + value]].into_iter().flat_map(|rank| {
            let at = |seat: u32| rank[(seat as usize).min(rank.len() - 1)];
            seats.ranges().map(move |run| at(run.start)..at(run.end))
        });
        Runs::in_order(sections)
    }

    /// The tickets of one set of seats for each value.
    pub(crate) fn of_each(&self, by_value: &[Runs]) -> Runs {
        let each = by_value.iter().enumerate().map(|(value, seats)| self.of(value, seats));
        each.reduce(|all, more| all.union(&more)).unwrap_or_default()
    }

    /// The tickets of these seats, whatever the value.
    pub(crate) fn of_seats(&self, seats: &Runs) -> Runs {
        (0..self.values).fold(Runs::default(), |all, value| all.union(&self.of(value, seats)))
    }

    /// The tickets that one of the chosen ballots asks for.
    pub(crate) fn of_ballots(&self, mut chosen: impl FnMut(u32) -> bool) -> Runs {
        let asked = self.ballots.iter().filter(|(_, ballot)| chosen(*ballot));
        Runs::in_order(asked.map(|&(ticket, _)| ticket..ticket + 1))
    }

    /// The ballots that ask for a ticket.
    pub(crate) fn ballots_of(&self, ticket: u32) -> impl Iterator<Item = u32> + '_ {
        let first = self.ballots.partition_point(|entry| entry.0 < ticket);
        self.ballots[first..].iter().take_while(move |entry| entry.0 == ticket).map(|entry| entry.1)
    }

    pub(crate) fn seat(&self, ticket: u32) -> u32 {
        self.seats[ticket as usize]
    }

    /// One copy of a set for all nodes: those of a row mostly hear the same.
    pub(crate) fn share(&self, tickets: Runs) -> Arc<Runs> {
        if tickets.ranges().len() <= 2 {
            return Arc::new(tickets);
        }
        let mut shared = self.shared.lock().unwrap_or_else(PoisonError::into_inner);
        shared.get(&tickets).cloned().unwrap_or_else(|| {
            let tickets = Arc::new(tickets);
            shared.insert(Arc::clone(&tickets));
            tickets
        })
    }
}
