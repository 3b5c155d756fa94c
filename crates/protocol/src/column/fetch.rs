//! Rules 6 and 11: how a merger gets votes that a peer claims, and the pieces of a sum that is too coarse.
//!
//! An honest original lies wholly inside or wholly outside any valid sum, so its piece always fits. Only those who
//! gathered a subtree's originals have its pieces at first, so it is they who are asked.

use std::collections::BTreeMap;

use types::Seats;

use super::asks::Asks;
use super::io::{Io, Scene};
use super::place::WITNESSES;
use super::times::{NEVER, SLACK};
use crate::{CommitteeIndex, Peer, Row, Time};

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
    /// The subtrees whose pieces have been asked for, each with when those should have come; none once that has passed.
    open: BTreeMap<Row, Option<Time>>,
    /// The seats whose pieces are of use to us, and those whose pieces should have come.
    sought: Seats,
    overdue: Seats,
}

impl Fetch {
    /// A peer holds these votes. It is asked for those that are still unseen when they are due.
    pub(super) fn claimed(&mut self, peer: Peer, seats: &Seats, due: Time) {
        self.note((peer, false), seats, due);
    }

    fn note(&mut self, key: (Peer, bool), seats: &Seats, due: Time) {
        let claim = self.claims.entry(key).or_insert(Claim { seats: Seats::new(), due });
        claim.seats.add(seats);
        claim.due = claim.due.min(due);
    }

    /// Whether a cut along these seats is of use to us.
    pub(super) fn seeks(&self, seats: &Seats) -> bool {
        !seats.is_disjoint(&self.sought)
    }

    pub(super) fn seek(&mut self, seats: &Seats) {
        self.sought.add(seats);
    }

    pub(super) fn next_due(&self) -> Time {
        self.claims.values().map(|it| it.due).chain(self.open.values().flatten().copied()).min().unwrap_or(NEVER)
    }

    pub(super) fn follow_claims<P>(&mut self, committee: CommitteeIndex, seen: &Seats, asks: &mut Asks, scene: &Scene, io: &mut Io<P>) {
        let due: Vec<_> = self.claims.extract_if(.., |_, claim| claim.due <= io.now).collect();
        for ((peer, is_again), Claim { seats, .. }) in due {
            let unseen = seats.difference(seen);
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

    /// Asks the gatherers of these subtrees for all the pieces that they have or will have. If answers are still `stuck`
    /// in one when those should have come, it asks once more.
    pub(super) fn open<P>(&mut self, committee: CommitteeIndex, rows: &[Row], stuck: &Seats, asks: &mut Asks, scene: &Scene, io: &mut Io<P>) {
        let (place, members, now) = (&scene.place, scene.committee(committee), io.now);
        // A probe takes as long as the request, so it asks whoever is not known to be silent.
        let gatherers = |row| {
            let first = place.gatherers(row, committee).filter(|node| io.peers.may_answer(*node)).take(WITNESSES);
            first.filter(|node| !place.is_me(*node)).map(Peer::Node)
        };
        let mut wants: BTreeMap<Peer, Seats> = BTreeMap::new();
        for (&row, due) in self.open.iter_mut().filter(|(_, due)| due.is_some_and(|due| due <= now)) {
            let subtree = Seats::from(members.subtree(row));
            *due = None;
            self.overdue.add(&subtree);
            let seats = stuck.intersection(&subtree);
            gatherers(row).filter(|_| !seats.is_empty()).for_each(|peer| wants.entry(peer).or_default().add(&seats));
        }
        for &row in rows.iter().filter(|row| !self.open.contains_key(row)).collect::<Vec<_>>() {
            let subtree = Seats::from(members.subtree(row));
            self.sought.add(&subtree);
            self.open.insert(row, Some(now.max(scene.times.third) + io.peers.patience(place.region(row)) + 2 * SLACK));
            gatherers(row).for_each(|peer| wants.entry(peer).or_default().add(&subtree));
        }
        wants.into_iter().for_each(|(peer, seats)| asks.ask_pieces(peer, committee, seats, scene, io));
    }
}
