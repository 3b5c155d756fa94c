//! Rules 6 and 11: how a merger gets votes that a peer claims, and the pieces of a sum that is too coarse.
//!
//! An honest original lies wholly inside or wholly outside any valid sum, so its piece always fits. Only those who
//! gathered a subtree's originals have its pieces at first, so it is they who are asked.

use std::collections::BTreeMap;

use types::Seats;

use super::asks::Asks;
use super::io::{Io, Scene};
use super::place::WITNESSES;
use super::pool::Pool;
use super::times::{NEVER, SLACK};
use crate::{CommitteeIndex, Peer, Point, Row, Source, Time};

/// Who is asked for a subtree's pieces, as long as they are needed: how many of its gatherers, and whether again.
const STAGES: [(usize, bool); 3] = [(2, false), (WITNESSES, false), (WITNESSES / 2, true)];

#[derive(Debug)]
struct Claim {
    seats: Seats,
    due: Time,
}

/// Seats of one subtree that are to be cut finer.
#[derive(Debug)]
struct Cut {
    row: Row,
    seats: Seats,
    stage: usize,
    due: Time,
}

/// One duty's fetches.
#[derive(Debug, Default)]
pub(super) struct Fetch {
    /// What each peer is yet to be asked for, and what it will be asked for once more.
    claims: BTreeMap<(Peer, bool), Claim>,
    cuts: Vec<Cut>,
    /// The seats of all cuts so far.
    sought: Seats,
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

    pub(super) fn next_due(&self) -> Time {
        self.claims.values().map(|it| it.due).chain(self.cuts.iter().map(|it| it.due)).min().unwrap_or(NEVER)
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

    /// Asks for the pieces of these seats, which are in sums that are too coarse.
    pub(super) fn cut<P: Point>(
        &mut self,
        (committee, coarse): (CommitteeIndex, &Seats),
        pool: &Pool<P>,
        asks: &mut Asks,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        let (members, new, now) = (scene.committee(committee), coarse.difference(&self.sought), io.now);
        let mut wants: BTreeMap<Peer, Seats> = BTreeMap::new();
        if !new.is_empty() {
            self.sought.add(&new);
            for row in scene.place.rows().filter(|row| new.count_in(members.subtree(*row)) > 0) {
                self.cuts.push(Cut { row, seats: new.intersection(&members.subtree(row).into()), stage: 0, due: now });
            }
            for (_, piece) in pool.touching(&new) {
                if let Source::Peer(giver) = piece.from {
                    wants.entry(giver).or_default().add(&asks.unasked(giver, &piece.seats.intersection(&new)));
                }
            }
        }
        for cut in self.cuts.iter_mut().filter(|cut| cut.due <= now) {
            let (count, is_again) = STAGES[cut.stage];
            cut.seats = cut.seats.intersection(coarse);
            (cut.stage, cut.due) = (cut.stage + 1, now + io.peers.patience(scene.place.region(cut.row)) + SLACK);
            // A probe takes as long as the request, so it asks whoever is not known to be silent.
            let gatherers = scene.place.gatherers(cut.row, committee).filter(|node| io.peers.may_answer(*node)).take(count);
            for peer in gatherers.filter(|node| !scene.place.is_me(*node)).map(Peer::Node) {
                let seats = if is_again { cut.seats.clone() } else { asks.unasked(peer, &cut.seats) };
                wants.entry(peer).or_default().add(&seats);
            }
        }
        self.cuts.retain(|cut| cut.stage < STAGES.len() && !cut.seats.is_empty());
        wants.into_iter().for_each(|(peer, seats)| asks.ask_pieces(peer, committee, seats, scene, io));
    }
}
