//! Comparing all committees at once with a few random nodes, which is how a node learns that it may lack something.
//!
//! A peer replies only if its own digest differs. Only replies are heeded, so nobody can put a node in doubt at will.

use rand::Rng;
use rustc_hash::FxHashMap;
use types::Seats;

use super::io::{Io, Scene};
use super::outbox::Turn;
use super::quotas::{DIGESTS_PER_SLOT, spend};
use crate::wire::{Item, Mark};
use crate::{CommitteeIndex, Peer, Refusal};

/// How many peers that answer are asked in a round.
const PARTNERS: usize = 2;
/// The bit of the salt that makes a digest a reply.
const REPLY: u16 = 1 << 15;

#[derive(Debug, Default)]
pub(super) struct Digests {
    awaited: Vec<(Peer, u16)>,
    replies: FxHashMap<Peer, usize>,
}

impl Digests {
    pub(super) fn send<P>(&mut self, held: &[Seats], scene: &Scene, io: &mut Io<P>) {
        let salt = io.rng.random::<u16>() & !REPLY;
        let digest = Item::Digest(salt, held.iter().map(|seats| Mark::of(seats, salt)).collect());
        for node in io.peers.choose(scene.place.anyone(io.rng.random::<u32>() as usize), PARTNERS, None) {
            io.outbox.put(Peer::Node(node), scene.slot(), &digest, Turn::Repair);
            io.probe(node, scene.slot(), Turn::Repair);
            self.awaited.push((Peer::Node(node), salt));
        }
    }

    /// Takes a peer's digest. If it replies to ours, returns the committees that differ, and whether the peer has fewer votes in each.
    pub(super) fn take<P>(
        &mut self,
        from: Peer,
        (salt, theirs): (u16, &[Mark]),
        held: impl FnOnce() -> Vec<Seats>,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Result<Vec<(CommitteeIndex, bool)>, Refusal> {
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
            let differing = (0..).zip(ours.iter().zip(theirs)).filter(|(_, (ours, theirs))| ours != theirs);
            return Ok(differing.map(|(committee, (ours, theirs))| (committee, theirs.count < ours.count)).collect());
        }
        if ours != theirs {
            io.outbox.put(from, scene.slot(), &Item::Digest(salt | REPLY, ours), Turn::Repair);
        }
        Ok(Vec::new())
    }
}
