//! Cutting a held sum finer, because someone wants only a part of it.
//!
//! The part is asked for from those who made cells of it or gave it to us, and then from its sources. They answer with
//! their pieces one by one. So a merger comes to hold originals, and can then complete any sum, however that was padded.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;
use types::Seats;

use super::io::{Io, Scene};
use super::pool::Pool;
use crate::{CommitteeIndex, Output, Peer, Piece, Point, Source, Time};

/// After this many tries a seat is given up: it is padding, or its source is gone.
const TRIES: u8 = 3;
/// The most sources that one try goes to, for a merger. Other nodes cut only for a few.
const MOST_SOURCES: usize = 128;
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
    /// The seats of all that are open or given up.
    sought: Seats,
    /// The seats that have been asked for at least once, twice, and so on. An answer that is no original wins no new tries.
    tried: [Seats; TRIES as usize],
    /// Those that a peer waits for, and that are not only in our own way.
    for_peers: Seats,
    /// The sums that cuts have brought. Those are originals, if their senders are honest.
    parts: FxHashSet<Seats>,
    /// Those who gave us a sum, and did not take it apart when asked.
    refusers: FxHashSet<Peer>,
    /// Who says that they have the originals of which seats.
    holders: BTreeMap<Peer, Seats>,
}

impl Cuts {
    pub(super) fn note_holder(&mut self, peer: Peer, seats: &Seats) {
        if !seats.is_empty() && (self.holders.len() < MOST_HOLDERS || self.holders.contains_key(&peer)) {
            self.holders.entry(peer).or_default().add(seats);
        }
    }

    pub(super) fn claim_of(&self, peer: Peer) -> Option<&Seats> {
        self.holders.get(&peer)
    }

    pub(super) fn is_holder(&self, peer: Peer) -> bool {
        self.holders.contains_key(&peer)
    }

    /// Whether a piece is one that its giver would not take apart.
    pub(super) fn is_refused(&self, giver: Peer, seats: &Seats) -> bool {
        self.refusers.contains(&giver) && !self.parts.contains(seats)
    }

    pub(super) fn is_part(&self, seats: &Seats) -> bool {
        self.parts.contains(seats)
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
        self.parts.insert(seats.clone());
    }

    pub(super) fn next_due(&self) -> Option<Time> {
        self.open.iter().map(|cut| cut.due).min()
    }

    /// Takes the seats that peers need cut out now, and those that we do to make room. Returns whom to ask for which.
    pub(super) fn tend<P: Point>(
        &mut self,
        committee: CommitteeIndex,
        (for_peers, room): (Seats, Seats),
        pool: &Pool<P>,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> BTreeMap<Peer, Seats> {
        let (now, mut needed) = (io.now, for_peers.union(&room));
        self.for_peers = for_peers;
        let mut fresh = needed.difference(&self.sought);
        // A merger is asked for many different parts, so it takes a cell apart once and for all.
        if scene.place.i_merge(committee) && now < scene.times.deadline {
            let is_cell = |piece: &Piece<P>| {
                piece.original.is_none()
                    && matches!(piece.from, Source::Peer(peer) if scene.place.merger_for(peer, committee).is_some())
            };
            let pieces = pool.tallies().iter().flat_map(|tally| tally.touching(&needed));
            let cells: Vec<_> =
                pieces.filter(|piece| is_cell(piece) && !self.parts.contains(&piece.seats)).collect();
            cells.iter().for_each(|piece| needed.add(&piece.seats));
            fresh = needed.difference(&self.sought);
        }
        self.sought.add(&fresh);
        for tries in 0..TRIES {
            let seats = fresh.difference(&self.tried[usize::from(tries)]);
            fresh.remove(&seats);
            self.open.extend((!seats.is_empty()).then_some(Cut { seats, due: now, tries }));
        }
        let mut asks = BTreeMap::new();
        for mut cut in self.open.extract_if(.., |cut| cut.due <= now).collect::<Vec<_>>() {
            // What nobody needs any more may be sought again later.
            cut.seats = cut.seats.intersection(&self.sought);
            self.sought.remove(&cut.seats.difference(&needed));
            cut.seats = cut.seats.intersection(&needed);
            if cut.seats.is_empty() || cut.tries == TRIES {
                continue;
            }
            self.tried[usize::from(cut.tries)].add(&cut.seats);
            let targets = self.targets(&cut, committee, pool, scene, io);
            let wait = targets
                .keys()
                .map(|peer| scene.patience(*peer, &io.peers))
                .max()
                .unwrap_or(scene.times.round(now));
            (cut.tries, cut.due) = (cut.tries + 1, now + wait + scene.times.tick());
            targets.into_iter().for_each(|(peer, seats)| add(&mut asks, peer, &seats));
            self.open.push(cut);
        }
        asks
    }

    /// Whether all the mergers that claim these seats have refused a cut before.
    fn has_no_maker(&self, seats: &Seats, scene: &Scene, committee: CommitteeIndex) -> bool {
        let mut makers = self.holders.iter().filter(|(peer, held)| {
            scene.place.merger_for(**peer, committee).is_some() && !held.is_disjoint(seats)
        });
        makers.all(|(peer, _)| self.refusers.contains(peer))
    }

    fn targets<P: Point>(
        &mut self,
        cut: &Cut,
        committee: CommitteeIndex,
        pool: &Pool<P>,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> BTreeMap<Peer, Seats> {
        let (seats, place, members) = (&cut.seats, &scene.place, scene.committee(committee));
        let is_silent = |peer: &Peer| matches!(peer, Peer::Node(node) if io.peers.is_silent(*node));
        let (mut targets, mut at_source, mut own) = (BTreeMap::new(), Seats::new(), Vec::new());
        for tally in pool.tallies() {
            for piece in tally.touching(seats).filter(|piece| piece.seats.len() > 1) {
                let part = piece.seats.intersection(seats);
                let Source::Peer(giver) = piece.from else {
                    // Either part will do, and each single costs a signature.
                    let rest = piece.seats.difference(&part);
                    let is_rest_smaller = !rest.is_empty() && rest.len() < part.len();
                    own.push(Output::Split(
                        committee,
                        tally.value.clone(),
                        if is_rest_smaller { rest } else { part.clone() },
                    ));
                    continue;
                };
                if cut.tries > 0 && piece.original.is_none() && !self.parts.contains(&piece.seats) {
                    self.refusers.insert(giver);
                }
                add(&mut targets, giver, &part);
                // Only its signer can cut a batch.
                if piece.original.is_some()
                    || is_silent(&giver)
                    || (place.i_merge(committee)
                        && (cut.tries == 1 || (cut.tries == 0 && self.has_no_maker(&part, scene, committee))))
                {
                    at_source.add(&part);
                }
            }
        }
        let is_maker = |peer: &Peer| place.i_merge(committee) && place.merger_for(*peer, committee).is_some();
        let givers: Vec<_> = targets.keys().filter_map(|giver| self.holders.get(giver)).collect();
        let mut sources = BTreeMap::new();
        for (peer, held) in self.holders.iter().filter(|(_, held)| !held.is_disjoint(seats)) {
            // A twin whose cell is the giver's own would only send the same originals again.
            if is_maker(peer) && (cut.tries > 0 || !givers.contains(&held) || !held.is_disjoint(&at_source)) {
                add(&mut targets, *peer, &held.intersection(seats));
            } else if !held.is_disjoint(&at_source) {
                add(&mut sources, *peer, &held.intersection(&at_source));
            }
        }
        for seat in at_source.iter() {
            if let Some(node) = members.operator(seat).filter(|node| !place.is_me(*node)) {
                add(&mut sources, Peer::Node(node), &Seats::one(seat));
            }
        }
        sources.retain(|peer, _| !is_silent(peer));
        let most = if place.i_merge(committee) { MOST_SOURCES } else { MOST_SOURCES / 8 };
        let skip = (usize::from(cut.tries) * most) % sources.len().saturating_sub(most - 1).max(1);
        sources.into_iter().skip(skip).take(most).for_each(|(peer, part)| add(&mut targets, peer, &part));
        targets.retain(|peer, _| !is_silent(peer) || cut.tries == 1);
        io.outputs.extend(own);
        targets
    }
}

fn add(asks: &mut BTreeMap<Peer, Seats>, peer: Peer, seats: &Seats) {
    asks.entry(peer).or_default().add(seats);
}
