//! The aggregates that readers were given of running slots, and which of them are still to be written.
//!
//! However many read and however slow the disk, it holds one list for each of a few slots, and only what changed is written.

use std::collections::{BTreeSet, VecDeque};

use protocol::CommitteeIndex;
use ssz::Encode;
use types::{Hash256, Slot};

use super::records::KeptSlot;
use crate::best::{Best, enter};
use crate::history::Ended;

/// The running slot and the next, and one that a wrong clock has left.
pub(super) const SLOTS: usize = 3;
/// After so many bytes of changes a slot's list is written whole, in their place. That keeps a start quick.
const CHANGES_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Served(VecDeque<OfSlot>);

struct OfSlot {
    slot: Slot,
    committees: Option<Hash256>,
    list: Vec<Best>,
    unwritten: BTreeSet<CommitteeIndex>,
    changes_bytes: usize,
}

/// One line for a slot's file.
pub(super) struct Line {
    pub(super) slot: Slot,
    pub(super) aggregates: KeptSlot,
    /// Whether it makes the slot's other lines needless.
    pub(super) is_whole: bool,
}

impl Served {
    /// Takes aggregates whose bits are of the `committees` with that digest, and tells whether any was new.
    pub(super) fn note<'a>(
        &mut self,
        slot: Slot,
        committees: Option<Hash256>,
        aggregates: impl IntoIterator<Item = &'a Best>,
    ) -> bool {
        let mut is_any_new = false;
        for best in aggregates {
            let of_slot = self.of_slot(slot, committees);
            if enter(&mut of_slot.list, best) {
                of_slot.unwritten.insert(best.committee);
                is_any_new = true;
            }
        }
        is_any_new
    }

    /// Takes what is in the files already, so that a list which is written whole has that too.
    pub(super) fn note_written(&mut self, slot: Slot, written: &Ended) {
        let list = &mut self.of_slot(slot, written.committees).list;
        written.aggregates.iter().for_each(|best| _ = enter(list, best));
    }

    fn of_slot(&mut self, slot: Slot, committees: Option<Hash256>) -> &mut OfSlot {
        let at = self.0.iter().position(|it| (it.slot, it.committees) == (slot, committees));
        let at = at.unwrap_or_else(|| {
            if self.0.len() == SLOTS {
                self.0.remove(self.0.iter().position(|it| it.unwritten.is_empty()).unwrap_or(0));
            }
            let (list, unwritten) = Default::default();
            self.0.push_back(OfSlot { slot, committees, list, unwritten, changes_bytes: 0 });
            self.0.len() - 1
        });
        &mut self.0[at]
    }

    pub(super) fn take_unwritten(&mut self) -> Vec<Line> {
        let line = |of_slot: &mut OfSlot| {
            let OfSlot { slot, committees, ref list, ref mut unwritten, ref mut changes_bytes } = *of_slot;
            let (changed, is_whole) = (std::mem::take(unwritten), *changes_bytes > CHANGES_BYTES);
            let aggregates =
                list.iter().filter(|it| is_whole || changed.contains(&it.committee)).cloned().collect();
            let aggregates = KeptSlot::from(&Ended { aggregates, committees, is_witnessed: false });
            *changes_bytes = if is_whole { 0 } else { *changes_bytes + aggregates.ssz_bytes_len() };
            Line { slot, aggregates, is_whole }
        };
        self.0.iter_mut().filter(|it| !it.unwritten.is_empty()).map(line).collect()
    }

    /// After a write has failed.
    pub(super) fn write_all_again(&mut self) {
        self.0.iter_mut().for_each(|it| it.unwritten.extend(it.list.iter().map(|best| best.committee)));
    }
}
