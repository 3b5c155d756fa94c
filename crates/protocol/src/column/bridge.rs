//! Rule 17: finding out that a node reaches peers which cannot reach each other.
//!
//! A troubled node tells some peers whom it cannot reach. One that gets acks from both is a *go-between*, and says so
//! to everyone. `linking` has what it then does.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::IndexedRandom;
use rustc_hash::{FxHashMap, FxHashSet};
use types::NodeId;

use super::io::{Io, Scene};
use super::outbox::Turn;
use super::peers::Peers;
use super::quotas::{COMPLAINTS_PER_PEER, COMPLAINTS_PER_SLOT, spend};
use super::times::{NEVER, SLACK};
use crate::view::mix;
use crate::wire::{Item, MOST_NAMED};
use crate::{CommitteeIndex, Peer, Time};

/// How many peers are told at the first trouble, and in each round after that.
const TOLD_AT_FIRST: usize = 32;
const TOLD_LATER: usize = 4;
/// How many nodes a go-between names, from both sides, and how many such nodes are probed before each is heard for only two.
const NAMED: usize = 4;
const MOST_BEYOND: usize = 12;
/// See [`Bridge::are_few`].
const FEW: usize = 8;

/// `by` cannot reach `of`, as we heard at `at`.
#[derive(Debug)]
struct Complaint {
    by: NodeId,
    of: NodeId,
    at: Time,
    /// By when both must have answered us, and whether they have.
    until: Time,
    is_upheld: bool,
}

/// One slot's complaints, and the go-betweens that they have found.
#[derive(Debug, Default)]
pub(super) struct Bridge {
    told: FxHashSet<NodeId>,
    /// How many were silent when we began to tell those. They are told again of twice as many.
    told_of: usize,
    retold: usize,
    tell_at: Time,
    complaints: Vec<Complaint>,
    complainers: FxHashMap<NodeId, usize>,
    /// The live nodes that have been named, each with the first peer to name it.
    named: FxHashMap<NodeId, NodeId>,
    /// Whether we have found that we reach what our peers cannot, and whether we act on that or on the last slot's finding.
    is_confirmed: bool,
    is_between: bool,
    repeat_at: Option<Time>,
    /// The peers that have said so of themselves, with the nodes that each has named, and all those nodes.
    known: BTreeMap<NodeId, Vec<NodeId>>,
    beyond: BTreeSet<NodeId>,
    /// Whether so many originals have come that mergers may fall behind.
    pub(super) is_loaded: bool,
    /// Whether links may have to be made.
    pub(super) is_stirred: bool,
    /// When links were last asked for again, and last answered.
    pub(super) asked_at: Time,
    pub(super) answered_at: Time,
}

impl Bridge {
    pub(super) fn is_between(&self) -> bool {
        self.is_between
    }

    pub(super) fn has_complained(&self, node: NodeId) -> bool {
        self.complainers.contains_key(&node)
    }

    pub(super) fn knows(&self, node: NodeId) -> bool {
        self.known.contains_key(&node)
    }

    /// Where many reach both sides, none needs another. Load can make all seem to, and links among them would add to it.
    pub(super) fn are_few(&self) -> bool {
        self.known.len() <= FEW
    }

    /// A go-between's word proves nothing. This is whether we have ourselves failed to reach a peer.
    pub(super) fn is_cut_off<P>(&self, io: &Io<P>) -> bool {
        self.is_troubled(io) || self.beyond.iter().any(|node| self.is_lost(*node, io))
    }

    pub(super) fn is_troubled<P>(&self, io: &Io<P>) -> bool {
        let mut lost = io.peers.tried().filter(|node| self.is_lost(*node, io));
        io.peers.is_troubled() && lost.nth(io.peers.few() - 1).is_some()
    }

    /// Under load, peers answer late, and links would only add to it. So their silence must then have lasted.
    fn is_lost<P>(&self, node: NodeId, io: &Io<P>) -> bool {
        if self.is_loaded || io.peers.are_busy() {
            io.peers.is_long_lost(node, io.now)
        } else {
            io.peers.is_lost(node)
        }
    }

    /// The go-betweens, we among them, for one duty. Lost frames and busy peers make false ones, so those come first
    /// that have named a node which we have lost. Beyond that the order is public, so that mergers agree on it.
    pub(super) fn ranking(&self, committee: CommitteeIndex, scene: &Scene, peers: &Peers) -> Vec<NodeId> {
        let others = self.known.iter().filter(|(node, _)| !peers.is_silent(**node));
        let others = others.map(|(node, named)| (!named.iter().any(|it| peers.is_lost(*it)), *node));
        let me = scene.place.me.filter(|_| self.is_between).map(|me| (peers.is_troubled(), me));
        let mut nodes: Vec<_> = others.chain(me).collect();
        nodes.sort_by_key(|(is_idle, node)| {
            (*is_idle, mix(mix(scene.slot().0, committee.into()), node.0.into()))
        });
        nodes.into_iter().map(|it| it.1).collect()
    }

    /// Peers have fallen silent or turned up.
    pub(super) fn reconsider(&mut self) {
        self.is_stirred |= !self.known.is_empty();
    }

    /// A peer cannot reach these nodes. A probe of one shows whether we can.
    pub(super) fn take_complaint<P>(&mut self, by: NodeId, nodes: &[NodeId], scene: &Scene, io: &mut Io<P>) {
        let place = &scene.place;
        if !scene.has_go_betweens() || !spend(self.complainers.entry(by).or_default(), COMPLAINTS_PER_PEER) {
            return;
        }
        self.is_stirred |= self.knows(by);
        // Those who have complained often must not keep out one who has not.
        let is_full = self.complaints.len() >= COMPLAINTS_PER_SLOT && self.complainers[&by] > 1;
        if self.is_confirmed || is_full {
            return;
        }
        let is_other =
            |node: &&NodeId| !place.is_me(**node) && **node != by && place.topology.row_of(**node).is_some();
        let named = || nodes.iter().filter(is_other).copied();
        // One that is live for us, and that another has named too, is no mere lost frame.
        let is_telling =
            |node: &NodeId| io.peers.is_live(*node) && *self.named.entry(*node).or_insert(by) != by;
        let of = named().find(is_telling).or(named().find(|node| !io.peers.is_silent(*node)));
        let Some(of) = of.or(named().next()) else { return };
        let patience = |node| scene.patience(Peer::Node(node), &io.peers);
        let until = io.now + patience(by).max(patience(of));
        self.complaints.push(Complaint { by, of, at: io.now, until, is_upheld: false });
        if !io.peers.is_silent(of) {
            [by, of].into_iter().for_each(|node| io.probe(node, scene.slot(), Turn::Request));
        }
    }

    /// A peer says that it is a go-between. Probes show whether we need one to reach those that it names.
    pub(super) fn take_go_between<P>(
        &mut self,
        node: NodeId,
        named: &[NodeId],
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        let place = &scene.place;
        if !scene.has_go_betweens() {
            return;
        }
        self.is_stirred |= !self.knows(node);
        // One lost probe must not cost a node its only way out.
        if io.peers.is_lost(node) && !io.peers.is_probed(node) {
            io.probe(node, scene.slot(), Turn::Request);
        }
        let names = self.known.entry(node).or_default();
        let is_other = |node: &&NodeId| !place.is_me(**node) && place.topology.row_of(**node).is_some();
        let count = if self.beyond.len() < MOST_BEYOND { NAMED } else { 2 };
        // It names those of the last slot's split first, and then this slot's.
        for node in named.iter().take(count).filter(is_other).copied() {
            if names.contains(&node) || names.len() >= 2 * NAMED {
                continue;
            }
            names.push(node);
            self.is_stirred = true;
            if self.beyond.insert(node) && !io.peers.is_silent(node) {
                io.probe(node, scene.slot(), Turn::Request);
            }
        }
    }

    /// Complains, and becomes a go-between if there is reason to. Returns when it is next due.
    pub(super) fn tend<P>(&mut self, scene: &Scene, io: &mut Io<P>) -> Time {
        let is_found = !self.is_confirmed && self.reaches_what_others_cannot(scene, io);
        if is_found {
            let upheld = self.complaints.iter().filter(|it| it.is_upheld).flat_map(|it| [it.by, it.of]);
            io.memory.went_between = Some((scene.slot(), upheld.take(NAMED).collect()));
            self.is_confirmed = true;
        }
        // A split as a rule outlasts a slot, and takes long to find.
        let lately = io.memory.went_between.as_ref().filter(|it| it.0 + 1 >= scene.slot());
        // This slot's split may be another than the last one's.
        let is_news = is_found || !self.is_between;
        let is_due = |_: &_| is_news || self.repeat_at.is_some_and(|at| at <= io.now);
        if let Some(item) = lately.filter(is_due).map(|it| Item::Between(it.1.clone())) {
            // It is said twice, since a frame may be lost.
            self.repeat_at = is_news.then(|| io.now + 2 * SLACK);
            (self.is_between, self.is_stirred) = (true, true);
            for node in scene.place.anyone(0).filter(|_| self.repeat_at.is_some() || self.are_few()) {
                io.outbox.put(Peer::Node(node), scene.slot(), &item, Turn::Bulk);
            }
        }
        self.repeat_at.take_if(|at| *at <= io.now);
        self.complain(scene, io).min(self.repeat_at.unwrap_or(NEVER))
    }

    /// In trouble, tells peers that may answer of some that do not.
    fn complain<P>(&mut self, scene: &Scene, io: &mut Io<P>) -> Time {
        let is_tiny = scene.is_tiny();
        if !io.peers.is_troubled() {
            return NEVER;
        }
        if self.tell_at > io.now {
            return self.tell_at;
        }
        self.tell_at = io.now + scene.times.round();
        self.reconsider();
        let peers = &io.peers;
        let mut lost: Vec<_> = peers.tried().filter(|node| self.is_lost(*node, io)).collect();
        // Of two sides, one has lost a good part of the roster. A few busy peers are no reason to have everyone probe them.
        let tried = peers.tried().count();
        if 4 * lost.len() < tried {
            return self.tell_at;
        }
        lost.sort_unstable();
        // A small side has few voices, of which none must be lost, and few peers to tell.
        let has_told = |node: NodeId| self.told.contains(&node) || !peers.may_answer(node);
        let is_unheard =
            2 * lost.len() > tried && self.known.is_empty() && scene.place.anyone(0).all(has_told);
        if (is_tiny && lost.len() > 2 * self.told_of)
            || (is_unheard && !self.told.is_empty() && spend(&mut self.retold, COMPLAINTS_PER_PEER - 1))
        {
            self.told_of = lost.len();
            self.told.clear();
        }
        let count =
            if self.told.is_empty() || peers.is_scarce() || is_tiny { TOLD_AT_FIRST } else { TOLD_LATER };
        let fresh = scene.place.anyone(io.rng.random::<u32>() as usize);
        let mut fresh: Vec<_> =
            fresh.filter(|node| peers.may_answer(*node) && !self.told.contains(node)).collect();
        // Those of the roll call are sent a frame anyway.
        fresh.sort_by_key(|node| peers.is_live(*node) == self.told.is_empty());
        for node in fresh.into_iter().take(if lost.is_empty() { 0 } else { count }) {
            self.told.insert(node);
            let of =
                lost.choose_multiple(&mut io.rng, if is_tiny { MOST_NAMED } else { 1 }).copied().collect();
            io.outbox.put(Peer::Node(node), scene.slot(), &Item::Unreached(of), Turn::Bulk);
        }
        self.tell_at
    }

    /// Whether enough complaints have been upheld: both nodes have answered us in good time. Lost frames explain a few.
    fn reaches_what_others_cannot<P>(&mut self, scene: &Scene, io: &Io<P>) -> bool {
        let mut is_news = false;
        for it in self.complaints.iter_mut().filter(|it| !it.is_upheld && io.now <= it.until) {
            it.is_upheld = [it.by, it.of].iter().all(|node| io.peers.has_answered_since(*node, it.at));
            is_news |= it.is_upheld;
        }
        let enough = if scene.is_tiny() { 1 } else { (1 + scene.place.roster.len() / 64).min(4) };
        is_news && self.complaints.iter().filter(|it| it.is_upheld).count() >= enough
    }
}
