//! The votes that clients have lately given a node beside a beacon chain, each by itself. The core keeps only their sums,
//! and a sum cannot be added to a beacon node's that holds a part of it.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use protocol::CommitteeIndex;
use types::{Seat, Slot};

use crate::best::Best;
use crate::recent::Counted;

/// The running slot, the next, and the last, for an aggregator that is late.
const SLOTS_KEPT: usize = 3;

/// By each message's first seat, so a committee has no more than it has members.
type OfSlot = BTreeMap<(CommitteeIndex, Seat), Best>;

#[derive(Default)]
pub(crate) struct Submitted(Mutex<BTreeMap<Slot, OfSlot>>);

impl Submitted {
    pub(crate) fn keep(&self, counted: &[&Counted]) {
        let mut slots = self.0.lock();
        for (view, message) in counted.iter().copied() {
            slots.retain(|slot, _| slot.0.abs_diff(view.slot.0) < SLOTS_KEPT as u64);
            if let Some((first, piece)) = message.seats.iter().next().zip(Best::of_message(view, message)) {
                slots.entry(view.slot).or_default().entry((message.committee, first)).or_insert(piece);
            }
        }
    }

    /// They may be false: the core checks no message whose votes it has counted already.
    pub(crate) fn of(&self, slot: Slot, committee: CommitteeIndex) -> Vec<Best> {
        let slots = self.0.lock();
        let pieces = slots.get(&slot).into_iter().flat_map(BTreeMap::values);
        pieces.filter(|it| it.committee == committee).cloned().collect()
    }
}
