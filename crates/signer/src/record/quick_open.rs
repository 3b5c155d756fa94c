//! Opens a record with one sync, where redb would make five in a row.
//!
//! The first makes all that was read durable, so a recorded vote may then be sent again. The others carry only headers that
//! describe those same rows, each of which a later start can open. So they wait for the sync of the next commit.

use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use redb::{BackendError, Builder, Database, DatabaseError, StorageBackend};

use super::header_last::pass_on_locks;

#[derive(Debug)]
struct QuickOpen {
    file: Box<dyn StorageBackend>,
    may_skip_syncs: Arc<AtomicBool>,
    /// Whether all but the header is known to be on the disk.
    are_pages_synced: AtomicBool,
}

/// A file that `is_new` gets every sync, since its header is all that makes it a database.
pub(super) fn open(
    builder: &Builder,
    file: Box<dyn StorageBackend>,
    is_new: bool,
) -> Result<Database, DatabaseError> {
    let may_skip_syncs = Arc::new(AtomicBool::new(!is_new));
    let backend = QuickOpen { file, may_skip_syncs: may_skip_syncs.clone(), are_pages_synced: false.into() };
    let opened = builder.create_with_backend(backend);
    may_skip_syncs.store(false, SeqCst);
    opened
}

impl StorageBackend for QuickOpen {
    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.are_pages_synced.fetch_and(offset == 0, SeqCst);
        self.file.write(offset, data)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        if !(self.may_skip_syncs.load(SeqCst) && self.are_pages_synced.load(SeqCst)) {
            self.file.sync_data()?;
            self.are_pages_synced.store(true, SeqCst);
        }
        Ok(())
    }

    fn len(&self) -> Result<u64, BackendError> {
        self.file.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.file.read(offset, out)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.are_pages_synced.store(false, SeqCst);
        self.file.set_len(len)
    }

    fn close(&self) -> Result<(), BackendError> {
        self.file.close()
    }

    pass_on_locks!();
}
