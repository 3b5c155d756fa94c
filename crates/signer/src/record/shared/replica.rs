//! What a record in memory knows of the store that it is a copy of.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use types::Slot;

use super::health::SharedStore;
use super::moves::{KnownMoves, Moves};
use super::numbering::{Numbering, rekey};
use super::snapshot::Snapshot;
use crate::keys::moves::MoveNotes;
use crate::record::history::History;
use crate::record::{KeySet, RecordError, Row};

/// The row that says which keys have left.
pub(super) const MOVES: &str = "moves";

/// See the [module](self).
pub(crate) struct Replica {
    pub(super) store: SharedStore,
    /// What the history is a copy of, but for its unsynced rows.
    pub(super) applied: Option<Arc<Snapshot>>,
    pub(super) numbering: Numbering,
    pub(super) moves: KnownMoves,
    /// Their row, with the move that is being written.
    pub(super) new_moves: Option<Moves>,
    /// Where they are kept for later lives, and whether the last write there failed.
    pub(super) notes: Option<MoveNotes>,
    pub(super) is_note_failing: bool,
    /// The slots' rows that were there when this contact began. A restore may have revived a write that had lost.
    pub(super) found: BTreeSet<Row>,
    /// The keys that may have signed anything until now, and that the signer has yet to bar.
    pub(super) arrived: KeySet,
    pub(super) is_overtaken: bool,
    /// Whether the store is known to have lost something in this life.
    pub(super) has_lost: bool,
}

impl Replica {
    pub(super) fn new(store: SharedStore) -> Self {
        Replica {
            store,
            applied: None,
            numbering: Numbering::default(),
            moves: KnownMoves::default(),
            new_moves: None,
            notes: None,
            is_note_failing: false,
            found: BTreeSet::new(),
            arrived: KeySet::new(),
            is_overtaken: false,
            has_lost: false,
        }
    }

    pub(crate) fn has_lost(&self) -> bool {
        self.has_lost
    }

    /// Fails if what is in these rows may not be signed, even once they are synced.
    pub(crate) fn permits(&mut self, rows: &[Row]) -> Result<(), RecordError> {
        if let Some(slot) = rows.iter().find(|row| self.found.contains(row)).and_then(|row| row.slot()) {
            return Err(RecordError::Found(slot));
        }
        if self.arrived.is_empty() || rows.iter().all(|row| row.slot().is_none()) {
            Ok(())
        } else {
            Err(self.overtaken())
        }
    }

    fn overtaken(&mut self) -> RecordError {
        self.is_overtaken = true;
        RecordError::Store("other signers keep writing first".into())
    }

    /// Writes these rows if the store is as it was applied.
    pub(super) fn write(
        &mut self,
        rows: Vec<(String, Vec<u8>)>,
        first_slot: Slot,
        meanwhile: &mut dyn FnMut() -> bool,
    ) -> Result<Duration, RecordError> {
        let base = self.applied.clone().ok_or_else(|| self.store.link.trouble().unwrap_or_else(damaged))?;
        let write = Arc::new(base.write(rows, first_slot));
        let (newest, took) = self.store.link.write(&base, write.clone(), meanwhile)?;
        if !newest.is_made_by(&write) {
            return Err(self.overtaken());
        }
        self.applied = Some(newest);
        Ok(took)
    }

    pub(super) fn take_moves(
        &mut self,
        snapshot: &Snapshot,
        is_new_contact: bool,
        history: &mut History,
    ) -> Option<()> {
        let row = snapshot.rows.get(MOVES).map(|row| postcard::from_bytes(&row.bytes).ok());
        let mut stored = row.unwrap_or(Some(Moves::new()))?;
        rekey(&mut stored, |key| self.numbering.ours(key))?;
        // One that has left again is barred too, since its history goes by that.
        self.arrived |= self.moves.take_in(stored, is_new_contact);
        history.left = self.moves.left();
        Some(())
    }
}

pub(super) fn damaged() -> RecordError {
    RecordError::Store(
        "some of its rows were changed by hand; restore the store, or empty it with `etcdctl del --prefix sealcast/`".into(),
    )
}
