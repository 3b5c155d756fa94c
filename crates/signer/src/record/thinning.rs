//! Bounds the record while it cannot be pruned, since [a gap in time](super::history::History::believed) may yet be undone.
//!
//! Seals and memberships are most of its bytes. Of the older ones after the gap it keeps only who has signed one, and those
//! keys sign none for that slot again. Every release reads such a row that way.

use types::Slot;

use super::history::{History, WINDOW};
use super::{Record, Row};

impl History {
    pub(super) fn is_thinned(&self, row: Row) -> bool {
        match row {
            Row::Seals(slot) => self.seals.get(&slot).is_some_and(|it| it.by_batcher.is_empty()),
            Row::Memberships(slot) => self.memberships.get(&slot).is_some_and(|row| {
                row.values().all(|it| it.positions.is_empty() && it.committee_size.is_none())
            }),
            _ => false,
        }
    }
}

impl Record {
    /// Thins the slots after `believed`, but for the last window of those that were sealed before `now`.
    pub(super) fn thin(&mut self, believed: Slot, now: Slot) {
        let History { seals, memberships, .. } = &self.history;
        let last = seals.range(..now).nth_back(WINDOW as usize).map(|(slot, _)| *slot);
        // Seals come a slot ahead.
        let Some(old) = last.map(|last| believed.saturating_add(2)..=last).filter(|it| !it.is_empty()) else {
            return;
        };
        let rows = seals.range(old.clone()).map(|(slot, _)| Row::Seals(*slot));
        let rows = rows.chain(memberships.range(old.clone()).map(|(slot, _)| Row::Memberships(*slot)));
        self.unsynced.extend(rows.filter(|row| !self.history.is_thinned(*row)));
        for (_, seals) in
            self.history.seals.range_mut(old.clone()).filter(|(_, it)| !it.by_batcher.is_empty())
        {
            seals.by_batcher.clear();
            seals.all.optimize();
        }
        for members in self.history.memberships.range_mut(old).flat_map(|(_, row)| row.values_mut()) {
            members.positions.clear();
            members.committee_size = None;
        }
    }
}
