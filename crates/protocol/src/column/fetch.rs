//! Rules 6 and 11: how a merger gets votes that a peer claims, and the pieces of a sum that is too coarse.
//!
//! An honest original lies wholly inside or wholly outside any valid sum, so its piece always fits. Only those who
//! gathered a subtree's originals have its pieces at first, so it is they who are asked.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use types::{NodeId, Seat, Seats};

use super::asks::Asks;
use super::io::{Io, Scene};
use super::place::WITNESSES;
use super::times::{NEVER, SLACK};
use crate::{CommitteeIndex, Peer, Time};

/// About a row's. More are stuck only under an attack that has put all sources in doubt.
const FEW_SOURCES: usize = 32;

const FEW_RUNS: usize = 16;
/// About one batch.
const FEW_STUCK: usize = 12;

#[derive(Debug)]
struct Claim {
    seats: Seats,
    due: Time,
}

/// One duty's fetches.
#[derive(Debug, Default)]
pub(super) struct Fetch {
    /// What each peer is yet to be asked for, and what it will be asked for once more.
    claims: BTreeMap<(Peer, bool), Claim>,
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
}

impl Fetch {
    /// A peer holds these votes. It is asked for those that are still unseen when they are due.
    pub(super) fn claimed(&mut self, peer: Peer, seats: &Seats, due: Time) {
        self.note((peer, false), seats, due);
    }

    /// The same for votes that it has been asked for.
    pub(super) fn ask_again(&mut self, peer: Peer, seats: &Seats, due: Time) {
        self.note((peer, true), seats, due);
    }

    fn note(&mut self, key: (Peer, bool), seats: &Seats, due: Time) {
        let claim = self.claims.entry(key).or_insert(Claim { seats: Seats::new(), due });
        claim.seats.add(seats);
        claim.due = claim.due.min(due);
    }

    /// Whether a cut along these seats is of use to us.
    pub(super) fn seeks(&self, seats: &Seats) -> bool {
        !seats.is_disjoint(&self.sought) || !seats.is_disjoint(&self.of_givers)
    }

    pub(super) fn seek_of_giver(&mut self, seats: &Seats) {
        self.of_givers.add(seats);
    }

    pub(super) fn seek(&mut self, seats: &Seats) {
        self.sought.add(seats);
    }

    pub(super) fn next_due(&self) -> Time {
        self.claims
            .values()
            .map(|it| it.due)
            .chain(self.awaited.iter().map(|it| it.0.max(self.rested_at)))
            .chain(self.is_behind.then_some(self.rested_at))
            .min()
            .unwrap_or(NEVER)
    }

    pub(super) fn follow_claims<P>(
        &mut self,
        committee: CommitteeIndex,
        seen: &Seats,
        pouring_until: Time,
        asks: &mut Asks,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        let due: Vec<_> = self.claims.extract_if(.., |_, claim| claim.due <= io.now).collect();
        for ((peer, is_again), Claim { seats, .. }) in due {
            let unseen = seats.difference(seen);
            // Many pieces are dear, and the next cell may well hold them all.
            let later = pouring_until.max(scene.times.first_round + SLACK);
            if unseen.run_count() > FEW_RUNS && io.now < later {
                self.note((peer, is_again), &unseen, later);
                continue;
            }
            let wanted = if is_again { unseen } else { asks.unasked(peer, &unseen) };
            if !is_again && !wanted.is_empty() {
                self.note((peer, true), &wanted, io.now + scene.patience(peer, &io.peers) + 2 * SLACK);
            }
            asks.ask_pieces(peer, committee, wanted, scene, io);
        }
    }

    pub(super) fn overdue(&self) -> &Seats {
        &self.overdue
    }

    /// Asks the gatherers for the pieces of the seats that are `needed`, now and as they get them. If answers are still
    /// `stuck` on some when those should have come, it asks once more.
    pub(super) fn cut<P>(
        &mut self,
        committee: CommitteeIndex,
        needed: &Seats,
        stuck: &Seats,
        asks: &mut Asks,
        scene: &Scene,
        io: &mut Io<P>,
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
            asks.ask_pieces(Peer::Node(*node), committee, theirs, scene, io);
        }
        let mut wants: BTreeMap<NodeId, Vec<Range<Seat>>> = BTreeMap::new();
        for (row, seats) in by_row(&wanted) {
            // A probe takes as long as the request, so it asks whoever is not known to be silent.
            // A few stuck votes are as a rule those of a batch that crosses another, which nobody can cut.
            let count = if seats.len() < FEW_STUCK
                && seats.is_disjoint(&again)
                && !io.peers.is_troubled()
                && !place.has_short_columns()
            {
                place.topology.mergers_per_row()
            } else {
                WITNESSES
            };
            for node in place.gatherers(row, committee).filter(|node| io.peers.may_answer(*node)).take(count)
            {
                wants.entry(node).or_default().extend(seats.runs());
            }
        }
        for (node, runs) in wants.into_iter().filter(|(node, _)| !place.is_me(*node)) {
            let mut seats = Seats::new();
            runs.into_iter().for_each(|run| seats.push_run(run));
            asks.ask_pieces(Peer::Node(node), committee, seats, scene, io);
        }
        if !wanted.is_empty() {
            self.requests += 1;
            self.rested_at = now + SLACK * (1 + if scene.is_small() { 0 } else { self.requests });
        }
    }
}
