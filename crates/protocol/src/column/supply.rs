//! Whom a node asks for one committee's total.
//!
//! It follows the first merger in its order that is not silent. While it is in doubt, it also shows what it holds to
//! others, a few in each round.

use rand::seq::SliceRandom;
use types::NodeId;

use super::asks::Asks;
use super::io::{Io, Scene};
use super::outbox::Turn;
use super::times::Times;
use crate::wire::{Want, WantKind};
use crate::{Peer, Time};

/// Those who check on our merger are drawn from at least this many, so that some are honest.
const AUDITORS: usize = 16;
/// The most suppliers that answer and yet send nothing, before no more are followed.
const MOST_FOLLOWED: usize = 6;

#[derive(Debug, Default)]
pub(super) struct Supply {
    followed: Vec<NodeId>,
    has_total: bool,
    grew_at: Time,
    /// What digests have said against our total since it last grew, or was last checked on.
    suspicion: u8,
    /// In how many rounds it has been in doubt.
    doubts: usize,
}

impl Supply {
    pub(super) fn has_total(&self) -> bool {
        self.has_total
    }

    /// A sum has come from this peer.
    pub(super) fn answered(&mut self, by: Peer) {
        self.has_total |= matches!(by, Peer::Node(node) if self.followed.contains(&node));
    }

    pub(super) fn grew_at(&self) -> Time {
        self.grew_at
    }

    /// While waves still come, a digest that differs may only be ahead or behind. A supplier cannot use that to put
    /// us off beyond the last call.
    pub(super) fn grew(&mut self, now: Time, times: &Times) {
        self.grew_at = now;
        if !times.is_last_call(now) {
            self.suspicion = 0;
        }
    }

    /// A peer's digest differs. One that has fewer votes may just be slow, so it takes two of those.
    pub(super) fn differs(&mut self, has_fewer: bool) {
        self.suspicion = self.suspicion.saturating_add(if has_fewer { 1 } else { 2 });
    }

    /// Follows the first supplier that is not silent, unless it does already.
    pub(super) fn follow<P>(&mut self, rest: &Want, asks: &mut Asks, scene: &Scene, io: &mut Io<P>) {
        for node in io.peers.choose(scene.place.suppliers(rest.committee), 1, None) {
            if !self.followed.contains(&node) {
                self.subscribe(node, rest.clone(), asks, scene, io);
            }
        }
    }

    /// Probes those that we follow, if none has sent anything.
    pub(super) fn check<P>(&self, scene: &Scene, io: &mut Io<P>) {
        for node in self.followed.iter().filter(|_| !self.has_total) {
            io.probe(*node, scene.slot(), Turn::Repair);
        }
    }

    /// One round of a node that does not merge the committee. `is_thin` says that other committees have far more.
    pub(super) fn round<P>(
        &mut self,
        rest: &Want,
        is_thin: bool,
        asks: &mut Asks,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        if !self.has_total && io.now < scene.times.deadline {
            // Those that we follow may have died, or restarted and forgotten us.
            let live: Vec<_> =
                self.followed.iter().copied().filter(|node| !io.peers.is_silent(*node)).collect();
            let others = scene.place.suppliers(rest.committee).filter(|node| !self.followed.contains(node));
            let more = if live.len() < MOST_FOLLOWED { io.peers.choose(others, 1, None) } else { Vec::new() };
            for node in live
                .into_iter()
                .filter(|node| asks.count(Peer::Node(*node)) < 2)
                .chain(more)
                .collect::<Vec<_>>()
            {
                self.subscribe(node, rest.clone(), asks, scene, io);
            }
        } else if self.is_in_doubt(scene, io.now) || is_thin {
            self.audit(rest, asks, scene, io);
        }
    }

    /// One round of a merger, which has no supplier. Its row depends on it, so it always checks on its column.
    pub(super) fn merger_round<P>(
        &mut self,
        rest: &Want,
        has_gap: bool,
        asks: &mut Asks,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        if self.is_in_doubt(scene, io.now) || has_gap {
            self.audit(rest, asks, scene, io);
        } else if io.now < scene.times.deadline {
            self.ask_some(rest, 1, usize::MAX, asks, scene, io);
        }
    }

    fn is_in_doubt(&self, scene: &Scene, now: Time) -> bool {
        self.suspicion >= 2 && (now >= self.grew_at + 2 * scene.times.wave(now) || scene.times.is_last_call(now))
    }

    /// Asks a near merger, and from the second time one from anywhere as well.
    fn audit<P>(&mut self, rest: &Want, asks: &mut Asks, scene: &Scene, io: &mut Io<P>) {
        self.ask_some(rest, 1, AUDITORS, asks, scene, io);
        if self.doubts > 0 {
            self.ask_some(rest, 1, usize::MAX, asks, scene, io);
        }
        (self.doubts, self.suspicion) = (self.doubts + 1, 0);
    }

    /// Asks `count` peers, drawn from the first `among` of the column, those asked least first.
    fn ask_some<P>(
        &self,
        rest: &Want,
        count: usize,
        among: usize,
        asks: &mut Asks,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        let (place, peers) = (&scene.place, &io.peers);
        let is_merger = |node: &NodeId| place.topology.merges(*node, rest.committee);
        let is_live =
            |node: &NodeId| !peers.is_silent(*node) && (!peers.is_scarce() || peers.is_heard(*node));
        let live = place.suppliers(rest.committee).filter(is_live).enumerate();
        let mut pool: Vec<_> = live
            .take_while(|(nth, node)| *nth < AUDITORS || (*nth < among && is_merger(node)))
            .map(|it| it.1)
            .collect();
        pool.shuffle(&mut io.rng);
        pool.sort_by_cached_key(|node| (asks.count(Peer::Node(*node)), !is_merger(node)));
        for node in io.peers.choose(pool.into_iter(), count, None) {
            asks.ask(Peer::Node(node), rest.clone(), scene, io);
        }
    }

    fn subscribe<P>(&mut self, node: NodeId, rest: Want, asks: &mut Asks, scene: &Scene, io: &mut Io<P>) {
        if !self.followed.contains(&node) {
            self.followed.push(node);
        }
        asks.ask(Peer::Node(node), Want { kind: WantKind::Follow, ..rest }, scene, io);
    }
}
