//! Comparing all committees at once with a few random nodes, which is how a node learns that it may lack something.
//!
//! A peer replies only if its own digest differs. Only replies are heeded, so nobody can put a node in doubt at will.

use rand::Rng;
use rustc_hash::FxHashMap;
use types::{NodeId, Seats};

use super::io::{Io, Scene};
use super::outbox::Turn;
use super::quotas::{DIGESTS_PER_SLOT, spend};
use crate::wire::{Item, Mark};
use crate::{Peer, Refusal};

/// The bit of the salt that makes a digest a reply.
const REPLY: u16 = 1 << 15;

/// What a peer holds for one committee, beside what we do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Comparison {
    Same,
    Fewer,
    Other,
}

#[derive(Debug, Default)]
pub(super) struct Digests {
    awaited: Vec<(Peer, u16)>,
    replies: FxHashMap<Peer, usize>,
}

impl Digests {
    pub(super) fn send<P>(&mut self, held: &[Seats], scene: &Scene, io: &mut Io<P>) {
        let is_first = io.now < scene.times.last_call;
        let salt = io.rng.random::<u16>() & !REPLY;
        let digest = Item::Digest(salt, held.iter().map(|seats| Mark::of(seats, salt)).collect());
        let (place, luck) = (&scene.place, io.rng.random::<u32>() as usize);
        // A near one replies sooner, and one from anywhere may be across a divide.
        let is_near = |node: &NodeId| {
            place.row_of(Peer::Node(*node)).map(|row| place.region(row)) == Some(place.region(place.row))
        };
        let mut partners =
            io.peers.choose(place.anyone(luck).filter(is_near), 1 + usize::from(is_first), None);
        partners.extend(io.peers.choose(
            place.anyone(io.rng.random::<u32>() as usize).filter(|node| !partners.contains(node)),
            1,
            None,
        ));
        for node in partners {
            io.outbox.put(Peer::Node(node), scene.slot(), &digest, Turn::Repair);
            io.probe(node, scene.slot(), Turn::Repair);
            self.awaited.push((Peer::Node(node), salt));
        }
    }

    /// A peer has sent an ack. Returns whether that was all its reply to a digest, which says that it holds the same.
    pub(super) fn acked(&mut self, by: Peer) -> bool {
        self.awaited.iter().position(|(peer, _)| *peer == by).map(|at| self.awaited.swap_remove(at)).is_some()
    }

    /// Takes a peer's digest. If it replies to ours, returns how each committee compares.
    pub(super) fn take<P>(
        &mut self,
        from: Peer,
        (salt, theirs): (u16, &[Mark]),
        held: impl FnOnce() -> Vec<Seats>,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Result<Vec<Comparison>, Refusal> {
        if theirs.len() != scene.view.committees.len() {
            return Err(Refusal::Malformed);
        }
        let (is_reply, salt) = (salt & REPLY != 0, salt & !REPLY);
        if is_reply {
            let at = self.awaited.iter().position(|it| *it == (from, salt)).ok_or(Refusal::OutOfTurn)?;
            self.awaited.swap_remove(at);
        } else if !spend(self.replies.entry(from).or_default(), DIGESTS_PER_SLOT) {
            return Err(Refusal::OverQuota);
        }
        let ours: Vec<_> = held().iter().map(|seats| Mark::of(seats, salt)).collect();
        if is_reply {
            let compare = |(ours, theirs): (&Mark, &Mark)| match () {
                () if ours == theirs => Comparison::Same,
                () if theirs.count < ours.count => Comparison::Fewer,
                () => Comparison::Other,
            };
            return Ok(ours.iter().zip(theirs).map(compare).collect());
        }
        if ours != theirs {
            io.outbox.put(from, scene.slot(), &Item::Digest(salt | REPLY, ours), Turn::Repair);
        }
        Ok(Vec::new())
    }
}

/// Whether a mark in a digest with this salt, a reply or not, stands for these seats.
pub(super) fn is_mark_of(mark: Mark, seats: &Seats, salt: u16) -> bool {
    mark == Mark::of(seats, salt & !REPLY)
}
