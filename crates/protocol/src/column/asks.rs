//! Our requests for one duty. A merge that is not pushed in the column is taken only in answer to one.

use rustc_hash::FxHashMap;
use types::Seats;

use super::io::{Io, Scene};
use super::outbox::Turn;
use super::quotas::{WANTS_PER_DUTY, spend};
use crate::wire::{Item, Want, WantKind};
use crate::{CommitteeIndex, Event, Peer};

/// What one peer has been asked for.
#[derive(Debug, Default)]
struct Asked {
    /// In requests for the rest, and for pieces.
    rest: Seats,
    pieces: Seats,
    count: usize,
}

#[derive(Debug, Default)]
pub(super) struct Asks(FxHashMap<Peer, Asked>);

impl Asks {
    pub(super) fn ask<P>(&mut self, to: Peer, want: Want, scene: &Scene, io: &mut Io<P>) {
        let (asked, is_for_pieces) = (self.0.entry(to).or_default(), want.kind == WantKind::Only);
        if (is_for_pieces && want.wanted.is_empty())
            || io.peers.is_banned(to)
            || !spend(&mut asked.count, WANTS_PER_DUTY)
        {
            return;
        }
        if is_for_pieces { &mut asked.pieces } else { &mut asked.rest }.add(&want.wanted);
        let (slot, committee) = (scene.slot(), want.committee);
        io.trace(Event::Asked { to, slot, committee, value: None, want: want.wanted.clone() });
        io.outbox.put(to, slot, &Item::Want(want), Turn::Request);
        if let Peer::Node(node) = to
            && (!is_for_pieces || io.peers.is_unknown(node))
        {
            io.probe(node, slot, Turn::Request);
        }
    }

    /// Asks for the pieces that hold these seats.
    pub(super) fn ask_pieces<P>(
        &mut self,
        to: Peer,
        committee: CommitteeIndex,
        wanted: Seats,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        self.ask(to, Want { committee, kind: WantKind::Only, wanted, loose: Seats::new() }, scene, io);
    }

    /// Those of these seats whose pieces a peer has not been asked for.
    pub(super) fn unasked(&self, peer: Peer, seats: &Seats) -> Seats {
        self.0.get(&peer).map_or_else(|| seats.clone(), |asked| seats.difference(&asked.pieces))
    }

    /// Whether a sum of these seats answers what a peer was asked.
    pub(super) fn covers(&self, peer: Peer, seats: &Seats) -> bool {
        self.0.get(&peer).is_some_and(|asked| !seats.is_disjoint(&asked.rest))
            || self.covers_piece(peer, seats)
    }

    /// Whether it answers a request for pieces.
    pub(super) fn covers_piece(&self, peer: Peer, seats: &Seats) -> bool {
        self.0.get(&peer).is_some_and(|asked| !seats.is_disjoint(&asked.pieces))
    }
}
