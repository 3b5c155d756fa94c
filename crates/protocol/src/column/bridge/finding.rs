//! Rule 11: finding out that a node reaches peers which cannot reach each other.
//!
//! A troubled node tells some peers whom it cannot reach. One that gets acks from both is a *go-between*, and says so
//! to everyone. `linking` has what it then does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use rustc_hash::{FxHashMap, FxHashSet};
use types::NodeId;

use crate::column::egress::{Io, Turn};
use crate::column::policy::{COMPLAINTS_PER_PEER, COMPLAINTS_PER_SLOT, GUESTS, NEVER, SLACK, Scene, spend};
use crate::column::watch::Peers;
use crate::mix::mix;
use crate::wire::Item;
use crate::{CommitteeIndex, Peer, Time};

/// How many peers a node of a small side tells in each round.
const TOLD_BY_FEW: usize = 32;
/// In a large network so many may say at once that they are go-betweens. The others first wait to hear of those.
const FIRST_TO_SPEAK: u64 = 256;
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
pub(crate) struct Bridge {
    told: FxHashSet<NodeId>,
    /// How many were silent when we began to tell those. They are told again of twice as many.
    told_of: usize,
    retold: usize,
    guests_told: FxHashMap<Peer, usize>,
    tell_at: Time,
    complaints: Vec<Complaint>,
    complainers: FxHashMap<NodeId, usize>,
    /// The live nodes that have been named, each with the first peer to name it.
    named: FxHashMap<NodeId, NodeId>,
    /// Whether we have found that we reach what our peers cannot, and whether we act on that or on the last slot's finding.
    pub(super) is_confirmed: bool,
    is_between: bool,
    /// When we will say so, if few others have by then.
    speak_at: Option<Time>,
    repeat_at: Option<Time>,
    /// The peers that have said so of themselves, with the nodes that each has named, and all those nodes.
    known: BTreeMap<Peer, Vec<NodeId>>,
    beyond: BTreeSet<NodeId>,
    /// The builders among them, the last to have said so first. One that still reaches both sides says so anew.
    builders: Vec<Peer>,
    /// When the first of those peers did. An ack from before then may be older than the split.
    pub(super) heard_at: Time,
    /// Those of them that are yet to be probed.
    untried: Vec<NodeId>,
    /// Whether so many originals have come that mergers may fall behind.
    pub(super) is_loaded: bool,
    /// Whether links may have to be made.
    pub(super) is_stirred: bool,
    /// When links were last asked for again, and last answered.
    pub(super) asked_at: Time,
    pub(super) answered_at: Time,
}

impl Bridge {
    pub(crate) fn is_between(&self) -> bool {
        self.is_between
    }

    /// Whether we know of any go-between, or are one.
    pub(crate) fn is_any(&self) -> bool {
        self.is_between || !self.known.is_empty()
    }

    pub(crate) fn has_complained(&self, node: NodeId) -> bool {
        self.complainers.contains_key(&node)
    }

    pub(crate) fn knows(&self, node: NodeId) -> bool {
        self.known.contains_key(&Peer::Node(node))
    }

    /// Where many reach both sides, none needs another. Load can make all seem to, and links among them would add to it.
    pub(crate) fn are_few(&self) -> bool {
        self.on_roster().count() <= FEW
    }

    /// Whether there are more than attackers could be, so that most of any few are true, or none is needed.
    pub(crate) fn are_everywhere(&self, scene: &Scene) -> bool {
        !self.are_few() && 4 * self.on_roster().count() > scene.place.roster.len()
    }

    fn on_roster(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.known.keys().filter_map(|peer| if let Peer::Node(node) = peer { Some(*node) } else { None })
    }

    /// A go-between's word proves nothing. This is whether we have ourselves failed to reach a peer.
    pub(crate) fn is_cut_off<P>(&self, io: &Io<P>) -> bool {
        self.is_troubled(io) || self.beyond.iter().any(|node| self.is_lost(*node, io))
    }

    pub(crate) fn is_troubled<P>(&self, io: &Io<P>) -> bool {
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
    pub(crate) fn ranking(&self, committee: CommitteeIndex, scene: &Scene, peers: &Peers) -> Vec<NodeId> {
        let others = self.on_roster().filter(|node| !peers.is_silent(*node));
        let others = others.map(|node| (self.is_idle(Peer::Node(node), peers), node));
        let me = scene.place.me.filter(|_| self.is_between).map(|me| (peers.is_troubled(), me));
        let mut nodes: Vec<_> = others.chain(me).collect();
        nodes.sort_by_cached_key(|(is_idle, node)| {
            (
                *is_idle,
                mix(
                    mix(scene.slot().0, (usize::from(committee) % scene.place.topology.columns()) as u64),
                    node.0.into(),
                ),
            )
        });
        nodes.into_iter().map(|it| it.1).collect()
    }

    /// The same for builders.
    pub(crate) fn builders(&self, peers: &Peers) -> Vec<Peer> {
        let mut guests = self.builders.clone();
        guests.sort_by_key(|guest| self.is_idle(*guest, peers));
        guests
    }

    /// Whether a go-between has named no node that we have lost.
    pub(crate) fn is_idle(&self, peer: Peer, peers: &Peers) -> bool {
        self.known.get(&peer).is_none_or(|named| !named.iter().any(|it| peers.is_lost(*it)))
    }

    /// Peers have fallen silent or turned up.
    pub(crate) fn reconsider(&mut self) {
        self.is_stirred |= !self.known.is_empty();
    }

    /// A peer cannot reach these nodes. A probe of one shows whether we can.
    pub(crate) fn take_complaint<P>(&mut self, by: NodeId, nodes: &[NodeId], scene: &Scene, io: &mut Io<P>) {
        let place = &scene.place;
        if !scene.may_go_between(place.me.is_none())
            || !spend(self.complainers.entry(by).or_default(), COMPLAINTS_PER_PEER)
        {
            return;
        }
        self.is_stirred |= self.knows(by);
        // Those who have complained often must not keep out one who has not.
        let is_full = self.complaints.len() >= COMPLAINTS_PER_SLOT && self.complainers[&by] > 1;
        // In a large network, every node of a plain split would else test dozens.
        if self.is_confirmed || is_full || (!scene.effort.has_few_rows && self.has_lost_a_side(io)) {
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
    pub(crate) fn take_go_between<P>(&mut self, peer: Peer, named: &[NodeId], scene: &Scene, io: &mut Io<P>) {
        let place = &scene.place;
        let is_new = !self.known.contains_key(&peer);
        let strangers = || self.known.keys().filter(|it| it.is_stranger()).count();
        if place.me.is_none() || (is_new && peer.is_stranger() && strangers() >= GUESTS) {
            return;
        }
        if self.known.is_empty() {
            self.heard_at = io.now;
        }
        self.is_stirred |= is_new;
        if matches!(peer, Peer::Guest(_)) && !named.is_empty() {
            self.builders.retain(|it| *it != peer);
            self.builders.insert(0, peer);
        }
        // One lost probe must not cost a node its only way out.
        if let Peer::Node(node) = peer
            && io.peers.is_lost(node)
            && !io.peers.is_probed(node)
        {
            io.probe(node, scene.slot(), Turn::Request);
        }
        let names = self.known.entry(peer).or_default();
        let is_other = |node: &&NodeId| !place.is_me(**node) && place.topology.row_of(**node).is_some();
        let count = if self.beyond.len() < MOST_BEYOND { NAMED } else { 2 };
        // It names those of the last slot's split first, and then this slot's.
        for node in named.iter().take(count).filter(is_other).copied() {
            if names.contains(&node) || names.len() >= 2 * NAMED {
                continue;
            }
            names.push(node);
            self.is_stirred = true;
            let has_room = !peer.is_stranger() || self.beyond.len() < MOST_BEYOND;
            self.untried.extend(Some(node).filter(|node| has_room && self.beyond.insert(*node)));
        }
        if !scene.effort.has_heads {
            self.try_beyond(scene, io);
        }
    }

    /// Probes the nodes that go-betweens have named. Those could not answer the whole of a large roster.
    pub(crate) fn try_beyond<P>(&mut self, scene: &Scene, io: &mut Io<P>) {
        for node in self.untried.drain(..) {
            if !io.peers.is_silent(node) {
                io.probe(node, scene.slot(), Turn::Request);
            }
        }
    }

    /// Probes so many go-betweens that have fallen silent. They are busy, and may be the only way out.
    pub(crate) fn try_again<P>(&self, count: usize, scene: &Scene, io: &mut Io<P>) {
        let lost = self.on_roster().filter(|node| io.peers.is_lost(*node)).take(count);
        for node in lost.filter(|node| !io.peers.is_probed(*node)).collect::<Vec<_>>() {
            io.probe(node, scene.slot(), Turn::Request);
        }
    }

    /// Of two sides, one has lost a good part of the roster. A few busy peers are no reason to have everyone probe them.
    fn has_lost_a_side<P>(&self, io: &Io<P>) -> bool {
        io.peers.is_troubled()
            && 4 * io.peers.tried().filter(|node| self.is_lost(*node, io)).count() >= io.peers.tried().count()
    }

    /// Complains, and becomes a go-between if there is reason to. Returns when it is next due.
    pub(crate) fn tend<P>(&mut self, scene: &Scene, io: &mut Io<P>) -> Time {
        // After a heal everyone reaches what others could not, until those have noticed it too.
        let has_healed =
            |at: Time| (at..at + scene.times.trips.far + 2 * scene.times.round()).contains(&io.now);
        if io.peers.healed_at.is_some_and(has_healed) {
            (self.is_confirmed, self.is_between, self.speak_at, io.memory.went_between) =
                (false, false, None, None);
            self.complaints.iter_mut().for_each(|it| (it.until, it.is_upheld) = (Time(0), false));
        }
        if !self.is_confirmed && self.reaches_what_others_cannot(scene, io) {
            (self.is_confirmed, self.speak_at) = (true, Some(io.now + self.wait_to_speak(scene)));
        }
        let is_needed = !scene.effort.has_heads || self.is_between || self.are_few();
        let is_found = self.speak_at.take_if(|at| *at <= io.now).is_some() && is_needed;
        if is_found {
            let upheld = self.complaints.iter().filter(|it| it.is_upheld).flat_map(|it| [it.by, it.of]);
            io.memory.went_between = Some((scene.slot(), upheld.take(NAMED).collect()));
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
        [self.repeat_at, self.speak_at].into_iter().flatten().fold(self.complain(scene, io), Time::min)
    }

    /// A whole region may reach both sides, and each that says so costs every node a frame.
    fn wait_to_speak(&self, scene: &Scene) -> Duration {
        let lot = mix(scene.slot().0, scene.place.me.map_or(0, |me| me.0.into())) >> 32;
        let is_first = lot % (scene.place.roster.len() as u64) < FIRST_TO_SPEAK;
        match self.is_between || is_first {
            true => Duration::ZERO,
            false => scene.times.trips.far / 2 + 2 * SLACK,
        }
    }

    /// In trouble, tells peers that may answer of some that do not.
    fn complain<P>(&mut self, scene: &Scene, io: &mut Io<P>) -> Time {
        if !io.peers.is_troubled() || scene.place.me.is_none() {
            return NEVER;
        }
        if self.tell_at > io.now {
            return self.tell_at;
        }
        self.tell_at = io.now + scene.times.round();
        self.reconsider();
        let peers = &io.peers;
        let mut lost: Vec<_> = peers.tried().filter(|node| self.is_lost(*node, io)).collect();
        let tried = peers.tried().count();
        if !self.has_lost_a_side(io) {
            return self.tell_at;
        }
        lost.sort_unstable();
        // A small side has few voices, of which none must be lost, and few peers to tell.
        let has_told = |node: NodeId| self.told.contains(&node) || !peers.may_answer(node);
        let is_unheard =
            2 * lost.len() > tried && self.known.is_empty() && scene.place.anyone(0).all(has_told);
        if (scene.effort.is_small && lost.len() > 2 * self.told_of)
            || (is_unheard && !self.told.is_empty() && spend(&mut self.retold, COMPLAINTS_PER_PEER - 1))
        {
            self.told_of = lost.len();
            self.told.clear();
        }
        let count = match () {
            () if peers.is_scarce() => TOLD_BY_FEW,
            () if self.told.is_empty() => scene.effort.told,
            () => scene.effort.told_later,
        };
        let fresh = scene.place.anyone(io.rng.random::<u32>() as usize);
        let mut fresh: Vec<_> =
            fresh.filter(|node| peers.may_answer(*node) && !self.told.contains(node)).collect();
        // Those of the roll call are sent a frame anyway.
        fresh.sort_by_key(|node| peers.is_live(*node) == self.told.is_empty());
        fresh.truncate(count);
        self.told.extend(&fresh);
        let mut guests = if scene.may_go_between(true) { io.guests() } else { Vec::new() };
        guests.retain(|guest| spend(self.guests_told.entry(*guest).or_default(), COMPLAINTS_PER_PEER));
        for peer in fresh.into_iter().map(Peer::Node).chain(guests) {
            let of = lost.choose_multiple(&mut io.rng, scene.effort.named).copied().collect();
            io.outbox.put(peer, scene.slot(), &Item::Unreached(of), Turn::Bulk);
        }
        self.tell_at
    }

    /// Whether enough complaints have been upheld: both nodes have answered us in good time. Lost frames explain a few.
    fn reaches_what_others_cannot<P>(&mut self, scene: &Scene, io: &Io<P>) -> bool {
        let mut is_news = false;
        for it in self.complaints.iter_mut().filter(|it| !it.is_upheld && io.now <= it.until) {
            // Both sides of a split complain. A node does not complain of one that it has banned.
            it.is_upheld = [it.by, it.of].iter().all(|node| io.peers.has_answered_since(*node, it.at))
                && (self.complainers.contains_key(&it.of)
                    || !scene.effort.has_few_rows
                    || !io.peers.are_forgers_about());
            is_news |= it.is_upheld;
        }
        let enough = (1 + scene.place.roster.len() / 64).min(scene.effort.complaints);
        is_news && self.complaints.iter().filter(|it| it.is_upheld).count() >= enough
    }
}
