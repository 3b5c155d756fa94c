//! Rule 11: the guest, if any, through which each node's frames are also sent. `detours` finds such guests.
//!
//! Any node answers by the way that a frame came. Only one that has a guest's offer tries that guest for other nodes.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::{FxHashMap, FxHashSet};
use types::{NodeId, Slot};

use crate::Peer;

/// A guest has places apart for each of these. A node that is heard but does not hear gains nothing by one, since it is
/// answered directly. So it must not take those of the nodes that it cannot hear.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Client {
    Node,
    UnheardNode,
    Guest,
}

/// Each slot in it is the last in which its entry was renewed. The entry lasts for one more.
#[derive(Debug, Default)]
pub(crate) struct Ways {
    slot: Slot,
    /// The guests that have offered to pass our frames on.
    pub(super) offers: BTreeMap<Peer, Slot>,
    /// As a guest: those to whom we have offered that.
    pub(super) clients: BTreeMap<Peer, (Client, Slot)>,
    /// The nodes whose last frame came through a guest.
    through: BTreeMap<NodeId, (Peer, Slot)>,
    /// Those of them that are new, and may have missed what we pushed before.
    pub(super) opened: BTreeSet<NodeId>,
    /// The guest that has last brought a frame, and whose frame that is until it has been taken.
    last: Option<Peer>,
    arriving: Option<NodeId>,
    /// The nodes whose last frame came directly, while we have had an offer.
    direct: FxHashSet<NodeId>,
    /// The nodes that have been heard directly in this slot while they were lost.
    pub(super) deaf: FxHashSet<NodeId>,
    /// The guests that have been tried for each lost node in this slot, the latest last.
    tried: FxHashMap<NodeId, Vec<Peer>>,
    /// What the driver goes by.
    told: BTreeMap<NodeId, Peer>,
}

impl Ways {
    /// Returns the nodes whose detours have ended.
    pub(crate) fn begin_slot(&mut self, slot: Slot) -> Vec<NodeId> {
        let lasts = |renewed: Slot| renewed.0.abs_diff(slot.0) <= 1;
        self.slot = slot;
        self.offers.retain(|_, renewed| lasts(*renewed));
        self.clients.retain(|_, (_, renewed)| lasts(*renewed));
        self.through.retain(|_, (_, renewed)| lasts(*renewed));
        self.tried.clear();
        self.deaf.clear();
        if self.offers.is_empty() {
            self.direct.clear();
        }
        let ended = Vec::from_iter(self.told.keys().copied().filter(|node| self.to(*node).is_none()));
        self.told.retain(|node, _| ended.binary_search(node).is_err());
        ended
    }

    /// The next frame is this node's, and has come through this guest.
    pub(crate) fn expect(&mut self, node: NodeId, guest: Peer) {
        if self.through.insert(node, (guest, self.slot)).is_none() {
            self.opened.insert(node);
        }
        self.direct.remove(&node);
        (self.last, self.arriving) = (Some(guest), Some(node));
    }

    /// A frame has come from it.
    pub(crate) fn heard(&mut self, node: NodeId, is_lost: bool) {
        if self.arriving.take() != Some(node) {
            self.deaf.extend(is_lost.then_some(node));
            self.through.remove(&node);
            self.direct.extend((!self.offers.is_empty()).then_some(node));
        }
    }

    /// The nodes that we hear only through this guest.
    pub(crate) fn behind(&self, guest: Peer) -> impl Iterator<Item = NodeId> + '_ {
        self.through.iter().filter(move |(_, (it, _))| *it == guest).map(|(node, _)| *node)
    }

    /// Whether its last frame came through a guest.
    pub(crate) fn is_behind_any(&self, node: NodeId) -> bool {
        self.through.contains_key(&node)
    }

    /// Turns to a guest that has not yet been tried for a lost node. Returns whether there is one.
    pub(crate) fn try_next(&mut self, node: NodeId) -> bool {
        let tried = self.tried.entry(node).or_default();
        let failed = self.through.get(&node).map(|it| it.0);
        let untried = self.offers.keys().copied().filter(|guest| !tried.contains(guest));
        let next = untried.min_by_key(|guest| (Some(*guest) == failed, Some(*guest) != self.last));
        tried.extend(next);
        next.inspect(|_| _ = self.through.remove(&node)).is_some()
    }

    fn to(&self, node: NodeId) -> Option<Peer> {
        let known = self.through.get(&node).map(|it| it.0).or_else(|| self.tried.get(&node)?.last().copied());
        let usual =
            self.last.filter(|it| self.offers.contains_key(it)).or(self.offers.keys().next().copied());
        known.or(usual.filter(|_| !self.direct.contains(&node)))
    }

    /// The way of a frame that leaves for this node now, and whether that is news to the driver.
    pub(crate) fn choose(&mut self, node: NodeId) -> (Option<Peer>, bool) {
        let way = self.to(node);
        let before = match way {
            Some(guest) => self.told.insert(node, guest),
            None => self.told.remove(&node),
        };
        (way, way != before)
    }
}
