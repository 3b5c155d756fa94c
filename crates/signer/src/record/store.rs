//! Rows in a redb file. One [`Store::write`] is one transaction and one sync.

use std::fs::{self, File};
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};

use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};
use types::Slot;

use super::{FaultyDisk, RecordError};

/// The record's name inside the signer's folder.
pub const RECORD_FILE: &str = "signing-record.redb";
/// The record is read once, at the start, so the cache needs room only for one step's pages.
const CACHE_BYTES: usize = 1 << 20;

/// A row's address. Each kind has its own table, so that writing a vote copies no page of keys or seals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Row {
    Keys,
    Marks,
    Votes(Slot),
    Seals(Slot),
    Memberships(Slot),
}

const SLOT_ROWS: [fn(Slot) -> Row; 3] = [Row::Votes, Row::Seals, Row::Memberships];

impl Row {
    fn table(self) -> TableDefinition<'static, u64, &'static [u8]> {
        TableDefinition::new(match self {
            Row::Keys => "keys.v1",
            Row::Marks => "marks.v1",
            Row::Votes(_) => "votes.v1",
            Row::Seals(_) => "seals.v1",
            Row::Memberships(_) => "memberships.v1",
        })
    }

    pub(crate) fn slot(self) -> Option<Slot> {
        match self {
            Row::Keys | Row::Marks => None,
            Row::Votes(slot) | Row::Seals(slot) | Row::Memberships(slot) => Some(slot),
        }
    }
}

/// Rows to replace, and the slots to drop, all or nothing.
#[derive(Debug)]
pub(crate) struct Changes {
    pub rows: Vec<(Row, Vec<u8>)>,
    pub drop_before: Option<Slot>,
}

#[derive(Debug)]
pub(crate) struct Store {
    dir: PathBuf,
    disk: Option<FaultyDisk>,
    /// Closed after any failure, because redb then refuses all work until it is opened again.
    database: Option<Database>,
    /// Declared last, so that it is released after the database has closed.
    folder: File,
}

impl Store {
    /// Locks the folder. The lock is on the folder itself, so it needs no free space and outlives the file.
    pub(crate) fn lock(dir: &Path, disk: Option<FaultyDisk>) -> Result<Self, RecordError> {
        let unusable = |error: io::Error| RecordError::Disk(dir.into(), error.to_string());
        fs::create_dir_all(dir).map_err(unusable)?;
        let folder = File::open(dir).map_err(unusable)?;
        match folder.try_lock() {
            Ok(()) => Ok(Store { dir: dir.into(), disk, database: None, folder }),
            Err(fs::TryLockError::WouldBlock) => Err(RecordError::Locked(dir.into())),
            Err(fs::TryLockError::Error(error)) => Err(unusable(error)),
        }
    }

    pub(crate) fn path(&self) -> PathBuf {
        self.dir.join(RECORD_FILE)
    }

    pub(crate) fn read_all(&mut self) -> Result<Vec<(Row, Vec<u8>)>, RecordError> {
        self.with_database(|database| {
            let transaction = database.begin_read()?;
            let mut rows = Vec::new();
            let singletons: [fn(Slot) -> Row; 2] = [|_| Row::Keys, |_| Row::Marks];
            for row_at in singletons.into_iter().chain(SLOT_ROWS) {
                let table = match transaction.open_table(row_at(Slot(0)).table()) {
                    Err(TableError::TableDoesNotExist(_)) => continue,
                    table => table?,
                };
                for entry in table.iter()? {
                    let (slot, bytes) = entry?;
                    rows.push((row_at(Slot(slot.value())), bytes.value().to_vec()));
                }
            }
            Ok(rows)
        })
    }

    /// Returns once the changes are synced. After an error they may or may not be on the disk.
    pub(crate) fn write(&mut self, changes: Changes) -> Result<(), RecordError> {
        self.with_database(|database| {
            let transaction = database.begin_write()?;
            for (row, bytes) in changes.rows {
                transaction
                    .open_table(row.table())?
                    .insert(row.slot().map_or(0, u64::from), bytes.as_slice())?;
            }
            if let Some(first) = changes.drop_before {
                for row_at in SLOT_ROWS {
                    transaction.open_table(row_at(Slot(0)).table())?.retain_in(..first.0, |_, _| false)?;
                }
            }
            Ok(transaction.commit()?)
        })
    }

    /// Keeps a damaged file under another name, and makes way for an empty one.
    pub(crate) fn set_aside(&mut self) -> Result<PathBuf, RecordError> {
        self.close();
        let names = (1u32..).map(|n| self.dir.join(format!("{RECORD_FILE}.damaged-{n}")));
        let kept = names.into_iter().find(|path| !path.exists()).unwrap_or_default();
        fs::rename(self.path(), &kept).map_err(|error| RecordError::Disk(self.path(), error.to_string()))?;
        Ok(kept)
    }

    fn open(&self) -> Result<Database, redb::Error> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(self.path())?;
        // A synced file is still lost with the power if its name is not.
        self.folder.sync_all()?;
        let mut builder = Database::builder();
        // Without the check, redb verifies its checksums only after a crash.
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
        Ok(match &self.disk {
            Some(disk) => builder.create_with_backend(disk.mount(file)?)?,
            None => builder.create_with_backend(redb::backends::FileBackend::new(file))?,
        })
    }

    fn close(&mut self) {
        let database = self.database.take();
        let _ = catch_unwind(AssertUnwindSafe(|| drop(database)));
    }

    fn with_database<T>(
        &mut self,
        work: impl FnOnce(&Database) -> Result<T, redb::Error>,
    ) -> Result<T, RecordError> {
        // redb asserts on some kinds of damage, and bytes from a disk must not end the process.
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            let database = match self.database.take() {
                Some(database) => database,
                None => self.open()?,
            };
            work(self.database.insert(database))
        }));
        let error = match outcome {
            Ok(Ok(done)) => return Ok(done),
            Ok(Err(error)) => error,
            Err(_) => redb::Error::Corrupted("its pages are inconsistent".into()),
        };
        self.close();
        let damaged = match &error {
            redb::Error::Io(io) => {
                matches!(io.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
            }
            redb::Error::Backend(_) | redb::Error::PreviousIo | redb::Error::DatabaseAlreadyOpen => false,
            _ => true,
        };
        let kind = if damaged { RecordError::Damaged } else { RecordError::Disk };
        Err(kind(self.path(), error.to_string()))
    }
}
