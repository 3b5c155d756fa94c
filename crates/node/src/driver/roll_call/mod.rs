//! Asks the whole of a large roster what it holds, before a node that has caught up calls itself ready.
//!
//! The core asks a sample, and all of those may be dead or lying. This sends every other roster node a digest with no
//! marks, to which a core replies with its count for each committee. Only `ready` waits for the replies, and only until the
//! slot ends. Votes are taken, served and fetched as without it, so a node that claims more can cost no vote.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use protocol::wire::{Frame, Item};
use protocol::{CommitteeIndex, SlotView, Time};
use rustc_hash::FxHashSet;
use types::{NodeId, Seats, Slot};

use super::shown::{REPLY, Shown};
use crate::KEPT_SLOTS;

/// The core asks so many, and so all of a small roster.
const SAMPLE: usize = 32;
/// So many are asked at a time, and so often. With their cookies, that is a third of the slowest link that is promised.
const AT_ONCE: usize = 32;
const ASK_EVERY: Duration = Duration::from_millis(16);
/// A cookie and a reply, on the longest round trip that is promised.
const PATIENCE: Duration = Duration::from_millis(800);
/// A node that stalls again and again is short of CPU, and must not make itself or the roster shorter.
const SLOTS_BETWEEN: u64 = KEPT_SLOTS as u64;
/// Without the bits that make a digest a reply, or have it cover late votes.
const SALTS: u16 = 1 << 14;

#[derive(Default)]
pub(super) struct RollCall {
    last: Option<Slot>,
    open: Option<Call>,
}

struct Call {
    view: Arc<SlotView>,
    salt: u16,
    unasked: Vec<NodeId>,
    awaited: FxHashSet<NodeId>,
    /// When to ask the next, or after the last, to wait no more.
    due: Time,
    shown: Shown,
}

impl RollCall {
    /// The node is catching up in this slot. `others` gives the roster nodes that it can call.
    pub(super) fn begin(&mut self, view: &Arc<SlotView>, now: Time, others: impl FnOnce() -> Vec<NodeId>) {
        if self.last.is_none_or(|last| last.0.abs_diff(view.slot.0) >= SLOTS_BETWEEN) {
            let (unasked, salt, (awaited, shown)) =
                (others(), rand::random_range(0..SALTS), Default::default());
            let call = Call { view: view.clone(), salt, unasked, awaited, due: now, shown };
            (self.last, self.open) = (Some(view.slot), Some(call).filter(|it| it.unasked.len() > SAMPLE));
        }
    }

    /// The digest and the nodes that are to get it now, if any are.
    pub(super) fn due(&mut self, now: Time) -> Option<(Frame, Vec<NodeId>)> {
        self.open.take_if(|call| !(call.view.start..call.view.end()).contains(&now));
        let call = self.open.as_mut().filter(|call| call.due <= now)?;
        if call.unasked.is_empty() {
            call.awaited.clear();
            return None;
        }
        let nodes = call.unasked.split_off(call.unasked.len().saturating_sub(AT_ONCE));
        call.awaited.extend(&nodes);
        call.due = now + if call.unasked.is_empty() { PATIENCE } else { ASK_EVERY };
        let items = vec![Item::Seating(call.view.seating), Item::Digest(call.salt, Vec::new())];
        Some((Frame { slot: call.view.slot, items }, nodes))
    }

    pub(super) fn next_due(&self) -> Option<Time> {
        self.open.as_ref().filter(|call| call.is_waiting()).map(|call| call.due)
    }

    /// Takes a node's first reply out of its frame, since the core would call that out of turn.
    pub(super) fn take(&mut self, from: NodeId, bytes: &mut Bytes, now: Time) {
        let Some(call) = self.open.as_mut().filter(|call| call.awaited.contains(&from)) else { return };
        let Some(mut frame) = Frame::decode(bytes).ok().filter(|it| it.slot == call.view.slot) else {
            return;
        };
        let is_reply = |item: &mut Item| matches!(item, Item::Digest(salt, _) if *salt == call.salt | REPLY);
        let reply = Frame { slot: frame.slot, items: frame.items.extract_if(.., is_reply).collect() };
        if !reply.items.is_empty() {
            call.awaited.remove(&from);
            call.shown.note(&reply, now);
            *bytes = frame.encode();
        }
    }

    /// Whether all have replied or had their time, and the node has `counted` as many votes as any has shown.
    pub(super) fn is_over(
        &mut self,
        counted: impl FnOnce(&SlotView) -> BTreeMap<CommitteeIndex, Seats>,
    ) -> bool {
        self.open.take_if(|call| {
            !call.is_waiting() && call.shown.is_within(&call.view, &counted(&call.view), &BTreeMap::new())
        });
        self.open.is_none()
    }
}

impl Call {
    fn is_waiting(&self) -> bool {
        !(self.unasked.is_empty() && self.awaited.is_empty())
    }
}
