//! What a record in memory knows of the store that it is a copy of.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use types::Slot;

use super::health::SharedStore;
use super::moves::{KnownMoves, Moves};
use super::numbering::{Numbering, rekey};
use super::snapshot::{Change, Snapshot};
use crate::keys::moves::MoveNotes;
use crate::record::history::History;
use crate::record::{KeySet, RecordError, Row};

/// The row that says which keys have left.
pub(super) const MOVES: &str = "moves";

/// Other signers' writes, for one of ours.
const MOST_PASSED_OVER: usize = 64;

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
    /// Whether the step in hand is overtaken only by a write of the very rows that it changes, or of the moves.
    pub(super) minds_only_own_rows: bool,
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
            minds_only_own_rows: false,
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

    pub(super) fn stays_plain(&self) -> bool {
        self.applied.as_ref().is_none_or(|it| it.stays_plain())
    }

    /// Writes these rows if the store is as it was applied. Only an import has too many to be replaced all at once.
    pub(super) fn write(
        &mut self,
        rows: Vec<(String, Vec<u8>)>,
        first_slot: Slot,
        meanwhile: &mut dyn FnMut() -> bool,
    ) -> Result<Duration, RecordError> {
        let parts = Change::in_parts(rows, self.stays_plain());
        parts.iter().try_fold(Duration::ZERO, |_, part| self.write_part(part, first_slot, meanwhile))
    }

    fn write_part(
        &mut self,
        change: &Change,
        first_slot: Slot,
        meanwhile: &mut dyn FnMut() -> bool,
    ) -> Result<Duration, RecordError> {
        let applied =
            self.applied.clone().ok_or_else(|| self.store.link.trouble().unwrap_or_else(damaged))?;
        let (mut base, mut passed_over) = (applied.clone(), 0);
        loop {
            let write = Arc::new(base.write(change, first_slot));
            let took;
            (base, took) = self.store.link.write(&base, write.clone(), meanwhile)?;
            if !base.is_made_by(&write) {
                passed_over += 1;
                let is_alike = applied.is_alike(&base, change.names().chain([MOVES]), first_slot);
                if !(self.minds_only_own_rows && is_alike && passed_over < MOST_PASSED_OVER) {
                    return Err(self.overtaken());
                }
            } else if write.is_last {
                // The history has yet to take in the writes that were passed over.
                self.applied = Some(if passed_over == 0 {
                    base
                } else {
                    applied.with_rows_of(&base, change.names()).into()
                });
                return Ok(took);
            }
        }
    }

    pub(super) fn take_moves(&mut self, snapshot: &Snapshot, history: &mut History) -> Option<()> {
        let row = snapshot.rows.get(MOVES).map(|row| postcard::from_bytes(&row.bytes).ok());
        let mut stored = row.unwrap_or(Some(Moves::new()))?;
        rekey(&mut stored, |key| self.numbering.ours(key))?;
        // One that has left again is barred too, since its history goes by that.
        self.arrived |= self.moves.take_in(stored);
        history.left = self.moves.left();
        Some(())
    }
}

pub(super) fn damaged() -> RecordError {
    RecordError::Store(
        "some of its rows were changed by hand; restore the store, or empty it with `etcdctl del --prefix sealcast/`".into(),
    )
}
