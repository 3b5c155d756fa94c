//! Our requests for one duty. A merge that is not a cell is taken only in answer to one.

use rustc_hash::FxHashMap;
use types::Seats;

use super::io::{Io, Scene};
use super::outbox::Turn;
use super::quotas::{WANTS_PER_DUTY, spend};
use crate::wire::{Item, Want, WantKind};
use crate::{CommitteeIndex, Event, Peer};

/// For each peer: all the seats that it was asked for, and in how many requests.
#[derive(Debug, Default)]
pub(super) struct Asks(FxHashMap<Peer, (Seats, usize)>);

impl Asks {
    pub(super) fn ask<P>(&mut self, to: Peer, want: Want, scene: &Scene, io: &mut Io<P>) {
        let (seats, count) = self.0.entry(to).or_default();
        if want.wanted.is_empty() && want.kind == WantKind::Only {
            return;
        }
        if io.peers.is_banned(to) || !spend(count, WANTS_PER_DUTY) {
            return;
        }
        seats.add(&want.wanted);
        let (slot, committee) = (scene.slot(), want.committee);
        io.trace(Event::Asked { to, slot, committee, value: None, want: want.wanted.clone() });
        io.outbox.put(to, slot, &Item::Want(want), Turn::Repair);
        if let Peer::Node(node) = to {
            io.probe(node, slot, Turn::Repair);
        }
    }

    /// Whether a peer was asked for any of these seats.
    pub(super) fn covers(&self, peer: Peer, seats: &Seats) -> bool {
        self.0.get(&peer).is_some_and(|(asked, _)| !asked.is_disjoint(seats))
    }

    pub(super) fn count(&self, peer: Peer) -> usize {
        self.0.get(&peer).map_or(0, |(_, count)| *count)
    }
}

/// A request for exactly these seats.
pub(super) fn only(committee: CommitteeIndex, wanted: Seats) -> Want {
    Want { committee, kind: WantKind::Only, wanted, loose: Seats::new() }
}
