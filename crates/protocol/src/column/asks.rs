//! Our requests for one duty. A merge that is not a cell is taken only in answer to one.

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
    /// In requests for the rest, and for exactly some seats.
    rest: Seats,
    only: Seats,
    count: usize,
}

#[derive(Debug, Default)]
pub(super) struct Asks(FxHashMap<Peer, Asked>);

impl Asks {
    pub(super) fn ask<P>(&mut self, to: Peer, want: Want, scene: &Scene, io: &mut Io<P>) {
        let (asked, is_exact) = (self.0.entry(to).or_default(), want.kind == WantKind::Only);
        if (is_exact && want.wanted.is_empty())
            || io.peers.is_banned(to)
            || !spend(&mut asked.count, WANTS_PER_DUTY)
        {
            return;
        }
        if is_exact { &mut asked.only } else { &mut asked.rest }.add(&want.wanted);
        let (slot, committee, kind) = (scene.slot(), want.committee, want.kind);
        io.trace(Event::Asked { to, slot, committee, value: None, want: want.wanted.clone() });
        io.outbox.put(to, slot, &Item::Want(want), Turn::Repair);
        if let Peer::Node(node) = to
            && (kind == WantKind::Follow
                || asked.count == 2
                || (io.peers.has_lost_many() && !io.peers.is_heard(node)))
        {
            io.probe(node, slot, Turn::Repair);
        }
    }

    /// Whether a sum of these seats answers what a peer was asked.
    pub(super) fn covers(&self, peer: Peer, seats: &Seats) -> bool {
        self.0
            .get(&peer)
            .is_some_and(|asked| !seats.is_disjoint(&asked.rest) || !seats.is_disjoint(&asked.only))
    }

    /// Whether it lies inside an exact request, and so should be one piece.
    pub(super) fn is_exact(&self, peer: Peer, seats: &Seats) -> bool {
        self.0.get(&peer).is_some_and(|asked| seats.is_subset(&asked.only))
    }

    pub(super) fn count(&self, peer: Peer) -> usize {
        self.0.get(&peer).map_or(0, |asked| asked.count)
    }
}

/// A request for exactly these seats.
pub(super) fn only(committee: CommitteeIndex, wanted: Seats) -> Want {
    Want { committee, kind: WantKind::Only, wanted, loose: Seats::new() }
}
