//! The roster nodes and named guests that were heard a short while ago. One of them that falls silent may be cut off, and taking any key's
//! votes, so no key is called idle without its answer.
//!
//! One that is down looks the same, and a large roster always has some. So there that wait ends. Only a prompt question or
//! answer of a [comparison](super::closing) counts as being heard, or a node that is deaf or slow would be waited for without
//! end. Each node is heard so by only some others, and an asker adds up their lists. Times are by a steady clock.

use std::ops::RangeInclusive;
use std::time::Duration;

use protocol::Peer;
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;
use types::{NodeId, Spec};

use super::wire::RUNS_PER_PAGE;

/// For so many slots after a node was last heard, an epoch that begins needs its answer. For about as long, a node that is
/// cut off may still look well to its clients.
const SLOTS_AWAITED: u32 = 3;

pub(crate) struct Lately {
    span: Duration,
    heard: FxHashMap<NodeId, Duration>,
    guests: FxHashMap<Peer, Duration>,
}

impl Lately {
    pub(crate) fn new(spec: &Spec) -> Self {
        Self {
            span: spec.slot_duration() * SLOTS_AWAITED,
            heard: FxHashMap::default(),
            guests: FxHashMap::default(),
        }
    }

    pub(crate) fn heard(&mut self, node: NodeId, now: Duration) {
        self.heard.insert(node, now);
    }

    /// Anyone can make up other guests, and have them fall silent.
    pub(crate) fn heard_guest(&mut self, guest: Peer, now: Duration) {
        self.guests.extend(guest.is_named_guest().then_some((guest, now)));
    }

    /// Those whose answer an epoch needs that `began` then.
    pub(crate) fn guests(&self, began: Duration) -> Vec<Peer> {
        self.guests.iter().filter(|(_, at)| began < **at + self.span).map(|(guest, _)| *guest).collect()
    }

    /// Whether an epoch needs this node's answer that `began` then, or at the clock's start if that was later.
    pub(crate) fn contains(&self, node: NodeId, began: Duration) -> bool {
        self.heard.get(&node).is_some_and(|at| began < *at + self.span)
    }

    /// The ids of all such nodes. If one answer has no room for them, its last run takes in the rest.
    pub(crate) fn all(&self, began: Duration) -> Vec<RangeInclusive<u32>> {
        let ids = RoaringBitmap::from_iter(
            self.heard.keys().filter(|it| self.contains(**it, began)).map(|it| it.0),
        );
        let mut rest = ids.iter();
        let mut runs = Vec::from_iter(std::iter::from_fn(|| rest.next_range()).take(RUNS_PER_PAGE));
        if let Some((last, end)) = runs.last_mut().zip(ids.max()) {
            *last = *last.start()..=end;
        }
        runs
    }
}
