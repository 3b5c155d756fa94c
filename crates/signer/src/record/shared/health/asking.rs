//! What a signer asks of its record to learn how both stand, and what it tells their health.

use crate::record::Row;
use crate::standing::Standing;
use crate::{Record, RecordError, Refusal};

impl Record {
    /// The number of the contact from which its copy of a shared record is.
    pub(crate) fn contact(&self) -> Option<u64> {
        Some(self.replica.as_ref()?.applied.as_ref()?.contact)
    }

    /// Tells its health what bars the signer, going by the record as it was last read. With none, nothing is known.
    pub(crate) fn note_standing(&self, standing: Option<Standing>) {
        if let Some(replica) = &self.replica {
            let bar = |it: Standing| move || if it.holds() { it.bar.clone() } else { Some(Refusal::NotYet) };
            *replica.store.standing.lock() = self.contact().zip(standing.map(|it| Box::new(bar(it)) as _));
        }
    }

    /// Fails if a write would. A disk is tried only if its last write has failed.
    pub(crate) fn try_writing(&mut self) -> Result<(), RecordError> {
        match &self.replica {
            Some(replica) => replica.store.link.trouble().map_or(Ok(()), Err),
            None if self.has_failed => self.sync(),
            None => Ok(()),
        }
    }

    /// Fails unless its copy of a shared record is the store's present one. That takes a write, which changes nothing.
    pub(crate) fn prove_current(&mut self) -> Result<(), RecordError> {
        if !self.is_shared() {
            return Ok(());
        }
        self.unsynced.insert(Row::Uses);
        self.sync()
    }
}
