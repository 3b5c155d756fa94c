//! Rule 8: how a merger gets the pieces of a sum that is too coarse.
//!
//! An honest original lies wholly inside or wholly outside any valid sum, so its piece always fits. Only those who
//! gathered a subtree's originals have its pieces at first, so it is they who are asked.

use std::collections::BTreeSet;
use std::time::Duration;

use types::Seats;

use super::requests::{Ask, Requests};
use crate::column::egress::Io;
use crate::column::policy::{NEVER, SLACK, Scene, WITNESSES};
use crate::{CommitteeIndex, Peer, Time};

/// About a row's. More are stuck only under an attack that has put all sources in doubt.
const FEW_SOURCES: usize = 32;

/// About one batch.
const FEW_STUCK: usize = 12;

/// One duty's search for pieces.
#[derive(Debug, Default)]
pub(crate) struct Cuts {
    /// The seats of each request for pieces, with when those should have come.
    awaited: Vec<(Time, Seats)>,
    /// How many such requests there have been, and the earliest for another. The first find most of what is needed.
    requests: u32,
    rested_at: Time,
    is_behind: bool,
    /// The seats whose pieces are of use to us, and those whose pieces should have come.
    sought: Seats,
    overdue: Seats,
    /// Those that have been asked of whoever gave us their piece. The witnesses may still be asked for them.
    of_givers: Seats,
    /// The earliest for another request for what would complete a lost peer's sum.
    complete_at: Time,
}

impl Cuts {
    /// Whether a cut along these seats is of use to us.
    pub(crate) fn seeks(&self, seats: &Seats) -> bool {
        !seats.is_disjoint(&self.sought) || !seats.is_disjoint(&self.of_givers)
    }

    pub(crate) fn seek_of_giver(&mut self, seats: &Seats) {
        self.of_givers.add(seats);
    }

    /// Whether such a request may leave now. If so, the next must wait for this `rest`.
    pub(crate) fn may_complete(&mut self, now: Time, rest: Duration) -> bool {
        let is_due = self.complete_at <= now;
        if is_due {
            self.complete_at = now + rest;
        }
        is_due
    }

    pub(crate) fn seek(&mut self, seats: &Seats) {
        self.sought.add(seats);
    }

    pub(crate) fn next_due(&self) -> Time {
        self.awaited
            .iter()
            .map(|it| it.0.max(self.rested_at))
            .chain(self.is_behind.then_some(self.rested_at))
            .min()
            .unwrap_or(NEVER)
    }

    pub(crate) fn overdue(&self) -> &Seats {
        &self.overdue
    }

    /// Asks the gatherers for the pieces of the seats that are `needed`, now and as they get them. If answers are still
    /// `stuck` on some when those should have come, it asks once more.
    pub(crate) fn ask_gatherers<P>(
        &mut self,
        committee: CommitteeIndex,
        needed: &Seats,
        stuck: &Seats,
        requests: &mut Requests,
        scene: &Scene,
        io: &Io<P>,
    ) {
        let (place, members, now) = (&scene.place, scene.committee(committee), io.now);
        let mut wanted = needed.difference(&self.sought);
        self.is_behind = !wanted.is_empty() && now < self.rested_at;
        if now < self.rested_at {
            return;
        }
        let by_row = |seats: &Seats| {
            let rows =
                place.rows().filter(|row| !seats.is_empty() && seats.count_in(members.subtree(*row)) > 0);
            rows.map(|row| (row, seats.intersection(&members.subtree(row).into()))).collect::<Vec<_>>()
        };
        self.sought.add(&wanted);
        for (row, seats) in by_row(&wanted) {
            let due = now.max(scene.times.third) + io.peers.patience(place.region(row)) + SLACK;
            match self.awaited.iter_mut().find(|it| it.0 == due) {
                Some((_, awaited)) => awaited.add(&seats),
                None => self.awaited.push((due, seats)),
            }
        }
        let mut again = Seats::new();
        for (_, seats) in self.awaited.extract_if(.., |it| it.0 <= now) {
            self.overdue.add(&seats);
            again.add(&seats.intersection(stuck));
        }
        wanted.add(&again);
        // Sources that have no doubts of their own have told no witness.
        let sources: BTreeSet<_> = again.iter().filter_map(|seat| members.operator(seat)).collect();
        for node in sources.iter().filter(|node| sources.len() <= FEW_SOURCES && !place.is_me(**node)) {
            let theirs = again.iter().filter(|seat| members.operator(*seat) == Some(*node)).collect();
            requests.plan(Ask::CutAgain, Peer::Node(*node), &theirs, now);
        }
        for (row, seats) in by_row(&wanted) {
            // A probe takes as long as the request, so it asks whoever is not known to be silent.
            // A few stuck votes are as a rule those of a batch that crosses another, which nobody can cut.
            let is_one_batch =
                seats.len() < FEW_STUCK && seats.is_disjoint(&again) && !place.has_short_columns();
            // What is fetched ahead and kept back by the home's mergers, its source gives us.
            let is_ahead = seats.is_disjoint(stuck) && now < scene.times.third;
            let count = if (is_one_batch || is_ahead) && !io.peers.is_troubled() {
                place.topology.mergers_per_row()
            } else {
                WITNESSES
            };
            for node in place.gatherers(row, committee).filter(|node| io.peers.may_answer(*node)).take(count)
            {
                if !place.is_me(node) {
                    requests.plan(Ask::CutAgain, Peer::Node(node), &seats, now);
                }
            }
        }
        if !wanted.is_empty() {
            self.requests += 1;
            self.rested_at = now + SLACK * (1 + self.requests * u32::from(scene.effort.has_heads));
        }
    }
}
