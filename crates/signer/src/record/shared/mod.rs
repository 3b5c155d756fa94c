//! A signing record in etcd, which several signers of the same keys use at once. `journal/shared-record.md` has the argument.
//!
//! Each signer keeps a copy in memory, judges its claims by that, and writes them only if nobody has written since.
//! Otherwise it is *overtaken*: it drops its claims, takes in the other's, and tries the step again. So every decision was
//! judged against all earlier ones, and no leader, lease or clock has a say.
//!
//! That holds while the store keeps what it has confirmed, which a signer can know only within one [contact](contact). With
//! each new contact all keys count as just arrived, and nothing that was found in the store is signed.

mod address;
mod contact;
mod etcd;
mod health;
mod kind;
mod leavings;
mod link;
mod moves;
mod numbering;
mod replica;
mod snapshot;

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use tracing::{error, info, warn};
use types::Slot;

pub use self::address::SharedRecord;
pub use self::health::SharedStore;
pub use self::kind::RecordKind;
use self::numbering::{KEYS, Numbering, pack, rekey};
pub(super) use self::replica::Replica;
use self::replica::{MOVES, damaged};
use self::snapshot::{SLOTS, Snapshot, slot_folder};
use super::history::{History, Marks};
use super::{KeyId, KeySet, Record, RecordError, Row};

/// How often a step is tried. Each time that it is overtaken, another signer's has been done.
pub(crate) const TRIES: usize = 64;
const KINDS: [(&str, RowAt); 4] = [
    ("votes", Row::Votes),
    ("seals", Row::Seals),
    ("memberships", Row::Memberships),
    ("blocks", Row::Blocks),
];

type RowAt = fn(Slot) -> Row;

/// None for a row that is kept in another way. The note of a stop says nothing of other signers, and is not kept.
fn name_of(row: Row) -> Option<String> {
    match (row, row.slot()) {
        (Row::Marks, _) => Some("marks".into()),
        (Row::Uses, _) => Some("uses".into()),
        (_, slot) => {
            let (kind, _) = KINDS.iter().find(|(_, row_at)| slot.map(row_at) == Some(row))?;
            Some(format!("{}{kind}", slot_folder(slot?)))
        }
    }
}

fn row_named(name: &str) -> Option<Row> {
    let slot = name.strip_prefix(SLOTS).and_then(|rest| rest.split('/').next()?.parse().ok()).map(Slot);
    let of_slot = KINDS.iter().filter_map(|(_, row_at)| slot.map(row_at));
    of_slot.chain([Row::Marks, Row::Uses]).find(|row| name_of(*row).as_deref() == Some(name))
}

impl History {
    /// Goes on refusing all that it does now, whatever a store turns out to hold.
    fn keep_as_floors(&mut self) {
        let mut marks = Marks {
            votes: take(&mut self.kept.votes),
            blocks: take(&mut self.kept.blocks),
            ..Marks::default()
        };
        // Imported marks may all differ, and each raise looks at all of them.
        self.marks.votes.iter().for_each(|(span, keys)| *marks.votes.entry(*span).or_default() |= keys);
        self.votes.values().flatten().for_each(|votes| marks.raise(votes.span, &votes.keys));
        let recent = self.blocks.iter().flat_map(|(slot, signed)| signed.keys().map(move |key| (key, slot)));
        recent.chain(&self.marks.blocks).for_each(|(key, slot)| marks.raise_block(*key, *slot));
        (self.kept.votes, self.kept.blocks) = (marks.votes, marks.blocks);
    }
}

impl Record {
    /// Whether other signers may write it too.
    pub fn is_shared(&self) -> bool {
        self.replica.is_some()
    }

    /// Makes a record that has not been read a copy of this store's. Its own store then only holds the folder.
    pub(crate) fn share(&mut self, store: Option<SharedStore>) {
        self.replica = store.map(Replica::new);
    }

    pub(super) fn load_shared(&mut self) -> Result<(), RecordError> {
        self.replica.iter().try_for_each(|replica| replica.store.link.await_contact())?;
        self.catch_up()?;
        if self.replica.as_ref().is_some_and(|it| it.applied.is_none()) {
            return Err(RecordError::Store("the contact with its store has just ended".into()));
        }
        let floors = take(&mut self.floors);
        self.hold_to(floors);
        Ok(())
    }

    /// Drops the claims that were not written, and takes in other signers'. It waits for nothing.
    ///
    /// Call it only between steps: a claim that is dropped must not be taken for one that is synced.
    pub(crate) fn catch_up(&mut self) -> Result<(), RecordError> {
        let Some(mut replica) = self.replica.take() else { return Ok(()) };
        let (before, mut outcome) = (replica.applied.take(), Ok(()));
        let is_claim = |row: &Row| row.slot().is_some() && !self.history.is_thinned(*row);
        let has_claims = take(&mut self.has_failed) || self.unsynced.iter().any(is_claim);
        replica.is_overtaken = false;
        match replica.store.link.newest().or(before.clone()) {
            Some(newest) if has_claims || before.as_ref().is_none_or(|it| !Arc::ptr_eq(it, &newest)) => {
                if self.apply(&mut replica, before.as_deref(), &newest).is_some() {
                    replica.applied = Some(newest);
                } else {
                    self.history = History { kept: take(&mut self.history.kept), ..History::default() };
                    outcome = Err(damaged());
                }
            }
            same => replica.applied = same,
        }
        self.replica = Some(replica);
        self.note_moves();
        outcome
    }

    /// None if a row cannot be read.
    fn apply(&mut self, replica: &mut Replica, before: Option<&Snapshot>, newest: &Snapshot) -> Option<()> {
        // Pruning is a claim too, so its rows come back with it.
        let claimed = take(&mut self.unsynced);
        let pruned = |row: &Row| row.slot().is_some_and(|slot| slot < self.history.marks.first_slot);
        let mut stale = BTreeSet::from_iter(
            before.iter().flat_map(|it| it.rows.keys()).filter_map(|it| row_named(it)).filter(pruned),
        );
        stale.extend(claimed);
        replica.new_moves = None;
        if let Some(before) = before.filter(|it| it.contact != newest.contact) {
            self.read_rows(replica, before, &take(&mut stale))?;
            self.history.keep_as_floors();
            stale.extend(before.rows.keys().filter_map(|name| row_named(name)));
            replica.has_lost |= !newest.may_follow(before);
            if newest.may_follow(before) {
                warn!(
                    "the shared record's store was out of reach, and may have been restored; signing is barred as after a start"
                );
            } else {
                error!(
                    "the shared record's store was restored, emptied or replaced; signing is barred as after a start"
                );
            }
        }
        let known = before.filter(|it| it.contact == newest.contact);
        let names = newest.rows.keys().chain(known.iter().flat_map(|it| it.rows.keys()));
        let changed = Vec::from_iter(
            names.filter(|name| known.and_then(|it| it.rows.get(*name)) != newest.rows.get(*name)),
        );
        if known.is_none() || changed.iter().any(|name| name.starts_with(KEYS)) {
            let had = self.keys.len() as KeyId;
            replica.numbering = Numbering::read(&newest.rows, |key| self.enrol(key))?;
            // Another signer's new keys can be deleted here too, and their history goes by their bar.
            replica.arrived.insert_range(had..self.keys.len() as KeyId);
        }
        stale.extend(changed.iter().filter_map(|name| row_named(name)));
        self.read_rows(replica, newest, &stale)?;
        if known.is_none() {
            replica.found = newest
                .rows
                .keys()
                .filter_map(|name| row_named(name))
                .filter(|row| row.slot().is_some())
                .collect();
            replica.arrived = (0..self.keys.len() as KeyId).collect();
            info!(keys = replica.numbering.len(), writes = newest.writes(), "read the shared record");
        }
        if known.is_none() || changed.iter().any(|name| *name == MOVES) {
            replica.take_moves(newest, &mut self.history)?;
        }
        self.unsynced = BTreeSet::from_iter((replica.numbering.len() < self.keys.len()).then_some(Row::Keys));
        Some(())
    }

    /// Makes these rows of the history what they are in `snapshot`.
    fn read_rows(&mut self, replica: &Replica, snapshot: &Snapshot, rows: &BTreeSet<Row>) -> Option<()> {
        for &row in rows {
            self.history.forget_row(row);
            if let Some(stored) = name_of(row).and_then(|name| snapshot.rows.get(&name)) {
                replica.numbering.read_row(&mut self.history, row, &stored.bytes)?;
            }
        }
        Some(())
    }

    /// One write for all claims, unless they are an import's many rows. Keys that the store does not list yet go first, in
    /// writes of their own.
    pub(super) fn write_shared(
        &mut self,
        meanwhile: &mut dyn FnMut() -> bool,
    ) -> Result<Duration, RecordError> {
        let (replica, mut took) = (self.replica.as_mut().ok_or_else(damaged)?, Duration::ZERO);
        while let pages @ [_, ..] = &replica.numbering.additions(&self.keys)[..] {
            took = replica.write(pages.to_vec(), Slot(0), meanwhile)?;
            let listed =
                replica.applied.as_ref().and_then(|it| Numbering::read(&it.rows, |key| self.ids[key]));
            replica.numbering = listed.ok_or_else(damaged)?;
        }
        let (number, mut rows) = (|key| replica.numbering.theirs(key), Vec::new());
        for (row, name) in self.unsynced.iter().filter_map(|row| Some((*row, name_of(*row)?))) {
            let plain = replica.numbering.write_row(&self.history, row).ok_or_else(damaged)?;
            rows.push((name, if replica.stays_plain() { plain } else { pack(row, plain) }));
        }
        let moves = replica.new_moves.clone().or_else(|| replica.moves.to_restore());
        if let Some(mut moves) = moves.clone() {
            rekey(&mut moves, number).ok_or_else(damaged)?;
            rows.push((MOVES.into(), postcard::to_stdvec(&moves).expect("rows are plain data")));
        }
        // The marks are in the first part, and so in one write with the pruning that they stand for.
        took = took.max(replica.write(rows, self.history.marks.first_slot, meanwhile)?);
        if let Some(written) = replica.applied.clone().filter(|_| moves.is_some()) {
            replica.new_moves = None;
            replica.take_moves(&written, &mut self.history).ok_or_else(damaged)?;
            self.note_moves();
        }
        Ok(took)
    }

    /// Whether the last step failed only because another signer wrote first.
    pub(crate) fn is_overtaken(&self) -> bool {
        self.replica.as_ref().is_some_and(|it| it.is_overtaken)
    }

    /// The keys that the signer must now bar as after a start. No signature is released until they are taken.
    pub(crate) fn take_arrived(&mut self) -> KeySet {
        self.replica.as_mut().map(|it| take(&mut it.arrived)).unwrap_or_default()
    }

    /// As [`Self::agreed`], for a step that only adds refusals. It may come after any decision, so it is not done again for one.
    pub(super) fn agreed_on_own_rows<T>(&mut self, step: impl FnMut(&mut Self) -> T) -> T {
        self.replica.iter_mut().for_each(|it| it.minds_only_own_rows = true);
        let outcome = self.agreed(step);
        self.replica.iter_mut().for_each(|it| it.minds_only_own_rows = false);
        // A record that cannot be read takes no write.
        let _ = self.catch_up();
        outcome
    }

    /// Does a step that signs nothing, again if it is overtaken.
    pub(super) fn agreed<T>(&mut self, mut step: impl FnMut(&mut Self) -> T) -> T {
        for _ in 1..TRIES {
            // A record that cannot be read takes no write.
            let _ = self.catch_up();
            let outcome = step(self);
            if !self.is_overtaken() {
                return outcome;
            }
        }
        step(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Span;

    /// By this thread's CPU time, which a busy machine does not stretch.
    #[test]
    fn keeping_imported_marks_as_floors_costs_about_as_much_as_reading_them() {
        let cpu_time =
            || Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime)).unwrap();
        let mark = |key: KeyId| (Span { source: key.into(), target: u64::from(key) + 1 }, [key].into());
        let (mut history, began) = (History::default(), cpu_time());
        history.marks.votes = (0..20_000).map(mark).collect();
        history.read_row(Row::Marks, &history.write_row(Row::Marks)).unwrap();
        let read_at = cpu_time();
        history.keep_as_floors();
        let (reading, keeping) = (read_at - began, cpu_time() - read_at);
        assert_eq!(history.kept.votes, history.marks.votes);
        assert!(keeping < 20 * reading, "{keeping:?} against {reading:?}");
    }
}
