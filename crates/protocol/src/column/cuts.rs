//! Cutting a held sum finer, because someone wants only a part of it.
//!
//! A merger fetches the originals: from those who made cells of them, and then from their sources. Holding originals,
//! it can complete any sum, however that was padded. Any other node asks whoever gave it the sum for just that part.

use std::collections::BTreeMap;

use types::Seats;

use super::io::{Io, Scene};
use super::pool::Pool;
use crate::{CommitteeIndex, Output, Peer, Point, Source, Time};

const TRIES: u8 = 4;
/// The most sources that one try goes to.
const MOST_SOURCES: usize = 64;
const MOST_HOLDERS: usize = 1024;

#[derive(Debug)]
struct Cut {
    seats: Seats,
    due: Time,
    tries: u8,
}

#[derive(Debug, Default)]
pub(super) struct Cuts {
    open: Vec<Cut>,
    /// The seats of all that are open.
    sought: Seats,
    /// Those of them that a peer waits for, and that are not only in our own way.
    for_peers: Seats,
    /// Who says that they have the originals of which seats.
    holders: BTreeMap<Peer, Seats>,
}

impl Cuts {
    pub(super) fn note_holder(&mut self, peer: Peer, seats: &Seats) {
        if !seats.is_empty() && (self.holders.len() < MOST_HOLDERS || self.holders.contains_key(&peer)) {
            self.holders.entry(peer).or_default().add(seats);
        }
    }

    pub(super) fn sought(&self) -> &Seats {
        &self.sought
    }

    pub(super) fn for_peers(&self) -> &Seats {
        &self.for_peers
    }

    /// A sum of these seats has been cut out.
    pub(super) fn done(&mut self, seats: &Seats) {
        self.sought.remove(seats);
    }

    pub(super) fn next_due(&self) -> Option<Time> {
        self.open.iter().filter(|cut| cut.tries < TRIES).map(|cut| cut.due).min()
    }

    /// Takes the parts that peers need now, and those that we need to make room. Returns whom to ask for exactly which seats.
    pub(super) fn tend<P: Point>(
        &mut self,
        committee: CommitteeIndex,
        (mut needed, room): (Vec<Seats>, Vec<Seats>),
        pool: &Pool<P>,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Vec<(Peer, Seats)> {
        self.for_peers = needed.iter().fold(Seats::new(), |all, seats| all.union(seats));
        let all = room.iter().fold(self.for_peers.clone(), |all, seats| all.union(seats));
        needed.extend(room);
        self.sought = self.sought.intersection(&all);
        self.open.iter_mut().for_each(|cut| cut.seats = cut.seats.intersection(&self.sought));
        self.open.retain(|cut| !cut.seats.is_empty());
        let i_merge = scene.place.i_merge(committee);
        for seats in if i_merge { std::slice::from_ref(&all) } else { &needed } {
            let fresh = seats.difference(&self.sought);
            if !fresh.is_empty() {
                self.sought.add(&fresh);
                self.open.push(Cut { seats: fresh, due: io.now, tries: 0 });
            }
        }
        let mut asks = Vec::new();
        let now = io.now;
        for cut in self.open.iter_mut().filter(|cut| cut.due <= now && cut.tries < TRIES) {
            let mut to = Targets { committee, i_merge, asks: Vec::new() };
            to.givers(&cut.seats, pool, io);
            // A silent giver is as good as one that has failed.
            let is_silent =
                |(peer, _): &(Peer, Seats)| matches!(peer, Peer::Node(node) if io.peers.is_silent(*node));
            let has_failed = cut.tries > 0 || to.asks.iter().any(is_silent);
            to.holders(&cut.seats, &self.holders, has_failed, pool, scene);
            to.asks.retain(|ask| !is_silent(ask) || cut.tries == 1);
            let patience = |(peer, _): &(Peer, Seats)| match peer {
                Peer::Node(node) => scene.patience(*node, &io.peers),
                Peer::Guest(_) => scene.times.far,
            };
            let wait = to.asks.iter().map(patience).max().unwrap_or(scene.times.round(io.now));
            (cut.tries, cut.due) = (cut.tries + 1, io.now + wait);
            asks.extend(to.asks);
        }
        asks
    }
}

/// One try's requests.
struct Targets {
    committee: CommitteeIndex,
    i_merge: bool,
    asks: Vec<(Peer, Seats)>,
}

impl Targets {
    /// A merger is answered piece by piece, so it needs one request for a peer. Others get one sum for each request.
    fn add(&mut self, peer: Peer, seats: Seats) {
        let is_like =
            |(other, asked): &&mut (Peer, Seats)| *other == peer && (self.i_merge || seats.is_subset(asked));
        match self.asks.iter_mut().find(is_like) {
            Some((_, asked)) => asked.add(&seats),
            None => self.asks.push((peer, seats)),
        }
    }

    /// Whoever gave us each piece that is in the way. Our own signer or client is asked for singles.
    fn givers<P: Point>(&mut self, seats: &Seats, pool: &Pool<P>, io: &mut Io<P>) {
        for tally in pool.tallies() {
            for piece in tally.touching(seats).filter(|piece| piece.seats.len() > 1) {
                let part = piece.seats.intersection(seats);
                match piece.from {
                    Source::Peer(peer) => self.add(peer, part),
                    _ => io.emit(Output::Split(self.committee, tally.value.clone(), part)),
                }
            }
        }
    }

    /// The makers of cells with these seats, and once the givers have failed, the votes' sources too.
    fn holders<P: Point>(
        &mut self,
        seats: &Seats,
        holders: &BTreeMap<Peer, Seats>,
        has_failed: bool,
        pool: &Pool<P>,
        scene: &Scene,
    ) {
        let members = scene.committee(self.committee);
        // Only its signer can cut a batch.
        let is_batch = |seats: &Seats| {
            pool.tallies().iter().any(|it| it.touching(seats).any(|piece| piece.original.is_some()))
        };
        let mut sources: BTreeMap<Peer, Seats> = BTreeMap::new();
        for (peer, held) in holders.iter().filter(|(_, held)| !held.is_disjoint(seats)) {
            let part = held.intersection(seats);
            if self.i_merge && scene.place.merger_for(*peer, self.committee).is_some() {
                self.add(*peer, part);
            } else if has_failed || is_batch(&part) {
                sources.insert(*peer, part);
            }
        }
        for seat in seats.iter().filter(|_| has_failed) {
            if let Some(node) = members.operator(seat).filter(|node| !scene.place.is_me(*node)) {
                sources.entry(Peer::Node(node)).or_default().add(&Seats::one(seat));
            }
        }
        let most = if self.i_merge { MOST_SOURCES } else { MOST_SOURCES / 8 };
        let skip = if sources.len() > most { seats.len() % (sources.len() - most + 1) } else { 0 };
        sources.into_iter().skip(skip).take(most).for_each(|(peer, part)| self.add(peer, part));
    }
}
