//! Whom a node asks for one committee's total.
//!
//! It follows the first merger in its order that is not silent. While it is in doubt, it also shows what it holds to
//! others, two in each round.

use types::NodeId;

use super::asks::Asks;
use super::digests::Comparison;
use super::io::{Io, Scene};
use super::outbox::Turn;
use super::peers::Peers;
use super::times::Times;
use crate::wire::{Want, WantKind};
use crate::{Peer, Time};

/// Those who check on our merger are drawn from at least this many, so that some are honest.
pub(super) const AUDITORS: usize = 8;
/// How many are asked in each of the first rounds of doubt. With a fifth hostile, ten all are once in ten million.
const AUDITS: [usize; 3] = [3, 4, 3];
const AUDITS_AFTER_SPLIT: [usize; 4] = [1, 2, 2, 2];
/// The most suppliers that answer and yet send nothing, before no more are followed.
const MOST_FOLLOWED: usize = 6;
/// What digests must have said against a total before it is in doubt.
const DOUBT: u8 = 2;
const LEAD: i8 = 2;

#[derive(Debug, Default)]
pub(super) struct Supply {
    followed: Vec<NodeId>,
    grew_at: Time,
    grew_much_at: Time,
    /// What digests have said against our total since it last grew, or was last checked on.
    suspicion: u8,
    audits: usize,
    /// By how many the digests that agreed outnumber those that differed, of the last few.
    lead: i8,
}

impl Supply {
    pub(super) fn follows(&self, peer: Peer) -> bool {
        matches!(peer, Peer::Node(node) if self.followed.contains(&node))
    }

    pub(super) fn is_suspect(&self) -> bool {
        self.suspicion > 0
    }

    pub(super) fn audits(&self) -> usize {
        self.audits
    }

    pub(super) fn grew_at(&self) -> Time {
        self.grew_at
    }

    /// While waves still come, a digest that differs may only be ahead or behind. A supplier cannot use that to put
    /// us off beyond the last call.
    pub(super) fn grew(&mut self, is_repair: bool, is_much: bool, now: Time, times: &Times) {
        self.grew_at = now;
        if is_much {
            self.grew_much_at = now;
        }
        if is_repair {
            // Our supplier has kept something from us, and there may be more.
            self.suspicion = DOUBT;
        } else if is_much && !times.is_last_call(now) {
            (self.suspicion, self.lead) = (0, 0);
        }
    }

    /// Takes a peer's digest. One that has fewer votes may just be slow, so at first it takes two of those.
    pub(super) fn compared(&mut self, comparison: Comparison) {
        let (lead, suspicion) = match comparison {
            Comparison::Same => (1, 0),
            Comparison::Fewer if self.audits == 0 => (-1, 1),
            Comparison::Fewer | Comparison::Other => (-1, DOUBT),
        };
        (self.lead, self.suspicion) =
            ((self.lead + lead).clamp(-LEAD, LEAD), self.suspicion.saturating_add(suspicion));
    }

    /// Follows the first supplier that is not silent, unless it does already.
    pub(super) fn follow<P>(
        &mut self,
        rest: impl Fn() -> Want,
        committee: u16,
        asks: &mut Asks,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        for node in io.peers.choose(scene.place.suppliers(committee), 1, None) {
            if !self.followed.contains(&node) {
                self.subscribe(node, rest(), asks, scene, io);
            }
        }
    }

    pub(super) fn has_lost_one(&self, peers: &Peers) -> bool {
        self.followed.iter().any(|node| peers.is_silent(*node))
    }

    pub(super) fn probe_followed<P>(&self, scene: &Scene, io: &mut Io<P>) {
        self.followed.iter().for_each(|node| io.probe(*node, scene.slot(), Turn::Repair));
    }

    /// No total has come. Those that we follow may have restarted and forgotten us, or be keeping it back.
    pub(super) fn follow_more<P>(&mut self, rest: &Want, asks: &mut Asks, scene: &Scene, io: &mut Io<P>) {
        let mut nodes: Vec<_> =
            self.followed.iter().copied().filter(|node| !io.peers.is_silent(*node)).collect();
        let others = scene.place.suppliers(rest.committee).filter(|node| !self.followed.contains(node));
        let more =
            if nodes.len() < MOST_FOLLOWED { io.peers.choose_safely(others, 2, None) } else { Vec::new() };
        nodes.retain(|node| asks.count(Peer::Node(*node)) < 2);
        for node in nodes.into_iter().chain(more) {
            self.subscribe(node, rest.clone(), asks, scene, io);
        }
    }

    /// Whether votes are pouring in, so that asking for more would only fetch what is on its way.
    pub(super) fn is_growing(&self, times: &Times, now: Time) -> bool {
        now < self.grew_much_at + times.wave(now) * 3 / 2
            && now + times.far + times.round(now) < times.last_word
    }

    pub(super) fn is_in_doubt(&self, times: &Times, now: Time) -> bool {
        self.suspicion >= DOUBT
            && !self.is_growing(times, now)
            && (now >= self.grew_at + 2 * times.wave(now) || times.is_last_call(now))
    }

    /// Shows what we hold to a near merger and to one from anywhere, and in the next rounds to more. They all answer
    /// again before the deadline, so after that one more in each round is enough.
    pub(super) fn audit<P>(
        &mut self,
        rest: &Want,
        is_sure: bool,
        asks: &mut Asks,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Vec<NodeId> {
        // Where most digests agree with ours, the few that do not are probably lies.
        let is_full = io.now < scene.times.last_word && (is_sure || self.lead < 0);
        // A split explains it without malice, and leaves everyone with much to fetch.
        let plan = if io.peers.was_split() { &AUDITS_AFTER_SPLIT[..] } else { &AUDITS };
        let count = plan.get(self.audits).copied().filter(|_| is_full).unwrap_or(1);
        let among =
            |nth: usize| if nth.is_multiple_of(2) { AUDITORS * (1 + self.audits) } else { usize::MAX };
        let asked = (0..count).flat_map(|nth| ask_one(rest, among(nth), asks, scene, io)).collect();
        (self.audits, self.suspicion) = (self.audits + usize::from(is_full), 0);
        asked
    }

    fn subscribe<P>(&mut self, node: NodeId, rest: Want, asks: &mut Asks, scene: &Scene, io: &mut Io<P>) {
        if !self.followed.contains(&node) {
            self.followed.push(node);
        }
        asks.ask(Peer::Node(node), Want { kind: WantKind::Follow, ..rest }, scene, io);
    }
}

/// Asks enough of the first `among` of the column that one will answer, those asked least first. Committees of one column
/// draw the same, and so share frames.
pub(super) fn ask_one<P>(
    rest: &Want,
    among: usize,
    asks: &mut Asks,
    scene: &Scene,
    io: &mut Io<P>,
) -> Vec<NodeId> {
    let (place, peers) = (&scene.place, &io.peers);
    let is_merger = |node: &NodeId| place.topology.merges(*node, rest.committee);
    let is_live = |node: &NodeId| !peers.is_silent(*node) && (!peers.is_scarce() || peers.is_heard(*node));
    let live = place.suppliers(rest.committee).filter(is_live).enumerate();
    let is_near = |(nth, node): &(usize, NodeId)| *nth < AUDITORS || (*nth < among && is_merger(node));
    let mut pool: Vec<_> = live.take_while(is_near).map(|(_, node)| node).collect();
    pool.sort_by_cached_key(|node| (asks.count(Peer::Node(*node)), !is_merger(node), scene.lot(*node)));
    let chosen = io.peers.choose(pool.into_iter(), 1, None);
    chosen.iter().for_each(|node| asks.ask(Peer::Node(*node), rest.clone(), scene, io));
    chosen
}
