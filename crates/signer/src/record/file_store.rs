//! Rows in a redb file. One [`Store::write`] is one transaction and one sync.

use std::fs::{self, File, TryLockError};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use redb::{Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition, TableError};
use types::Slot;
use xxhash_rust::xxh3::xxh3_128;

use super::header_last::HeaderLast;
use super::quick_open;
use super::store::{Changes, RecordError, Row, Store};

/// The record's name inside the signer's folder.
pub const RECORD_FILE: &str = "signing-record.redb";
/// Its name while it is being made.
const DRAFT_FILE: &str = "signing-record.draft";
/// The record is read once, at the start, so the cache needs room only for one step's pages.
const CACHE_BYTES: usize = 1 << 20;
/// The progress that redb's repair reports only when the last commit fails its checksums.
const GOING_BACK: f64 = 0.3;
/// The flags in redb's header, and the parts of its description of a commit.
const SECOND_IS_PRIMARY: u8 = 1;
const NEEDS_RECOVERY: u8 = 2;
const TWO_PHASE: u8 = 4;
const ROOT_OF_ROWS: Range<usize> = 8..32;
const TRANSACTION_ID: Range<usize> = 104..112;
/// Left by a start that found the last write not whole. Its votes may have been released.
const WENT_BACK_FILE: &str = "last-write-lost";
/// So many damaged records are kept. On a disk that goes on damaging them, each new one replaces the last.
const DAMAGED_KEPT: u32 = 16;

/// The format that this release writes, and the latest that it reads. A record that states none is of version 1. Raise it
/// with any change by which an earlier release would miss something that was signed.
const VERSION: u64 = 2;
/// Every release looks here first, so its name and types never change.
const VERSION_TABLE: TableDefinition<(), u64> = TableDefinition::new("version");
const HEADER_BYTES: usize = 320;

const SLOT_ROWS: [fn(Slot) -> Row; 4] = [Row::Votes, Row::Seals, Row::Memberships, Row::Blocks];

/// Each kind has its own table, so that writing a vote copies no page of keys or seals.
fn table(row: Row) -> TableDefinition<'static, u64, &'static [u8]> {
    TableDefinition::new(match row {
        Row::Keys => "keys.v1",
        Row::Marks => "marks.v1",
        Row::Stop => "stop.v1",
        Row::Uses => "uses.v1",
        Row::Votes(_) => "votes.v1",
        Row::Seals(_) => "seals.v1",
        Row::Memberships(_) => "memberships.v1",
        Row::Blocks(_) => "blocks.v1",
    })
}

/// Gives the database its file. The laboratory has one of its own, to put a faulty disk in between.
pub type Mount = Arc<dyn Fn(File) -> io::Result<Box<dyn StorageBackend>> + Send + Sync>;

/// The record's file, in a folder that stays locked for as long as this lives.
pub struct FileStore {
    dir: PathBuf,
    mount: Option<Mount>,
    /// Closed after any failure, because redb then refuses all work until it is opened again.
    database: Option<Database>,
    /// The file that was last opened. Only while it has the record's name will a start find what is written to it.
    file: Option<File>,
    /// Its length and header as the open database last left them.
    last_seen: Option<(u64, [u8; HEADER_BYTES])>,
    /// Whether the open database is known to state [`VERSION`].
    has_version: bool,
    /// Whether it is we who have taken the name from that file.
    is_set_aside: bool,
    /// Whether the record has been removed or overwritten in this life. A removal is how a move to another file system ends.
    was_removed: bool,
    /// Declared after the database, so that it is released after that has closed.
    folder: File,
    /// Those that had the folder's name before. One that was only moved must not serve a second signer.
    earlier_folders: Vec<File>,
}

fn lock_folder(dir: &Path) -> Result<File, TryLockError> {
    let folder = chain::disk::make_unsynced(dir, 0o777).and_then(|()| File::open(dir));
    let folder = folder.map_err(TryLockError::Error)?;
    folder.try_lock().map(|()| folder)
}

/// Whether `path` names the open file. None if it names nothing.
pub(crate) fn is_at(file: &File, path: &Path) -> io::Result<Option<bool>> {
    let ours = file.metadata()?;
    match path.metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        named => named.map(|it| Some((it.dev(), it.ino()) == (ours.dev(), ours.ino()))),
    }
}

/// A database's length and header. None if the file does not begin as one.
fn look_at(file: &File) -> io::Result<Option<(u64, [u8; HEADER_BYTES])>> {
    let mut header = [0; HEADER_BYTES];
    match file.read_exact_at(&mut header, 0) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
        read => read?,
    }
    Ok(header.starts_with(b"redb").then_some((file.metadata()?.len(), header)))
}

/// redb's header describes the last two commits, in 128 bytes each, of which the last 16 are a checksum. If the later one's
/// is wrong, redb goes back to the other without a word. So it does if the flags, which have no checksum, name the earlier one
/// and say that it is not to be doubted.
fn has_damaged_header(file: &File) -> bool {
    let Ok(Some((_, header))) = look_at(file) else { return false };
    let (flags, mut commits) = (header[9], [&header[64..192], &header[192..]]);
    commits.rotate_left(usize::from(flags & SECOND_IS_PRIMARY));
    let [primary, other] = commits;
    let is_damaged = |commit: &[u8]| xxh3_128(&commit[..112]).to_le_bytes() != commit[112..];
    let is_other_later = other[TRANSACTION_ID].iter().rev().gt(primary[TRANSACTION_ID].iter().rev());
    let is_trusted = flags & TWO_PHASE != 0 || flags & NEEDS_RECOVERY == 0;
    // A crash in one of redb's own commits, as it opens or closes, leaves a later one too, but with the same rows.
    commits.into_iter().any(is_damaged)
        || is_trusted && is_other_later && other[ROOT_OF_ROWS] != primary[ROOT_OF_ROWS]
}

/// The repair leaves no other trace for a later life, so there must be none without this. An empty file needs no room, as a rule.
fn note_going_back(dir: &Path) -> io::Result<()> {
    File::create(dir.join(WENT_BACK_FILE)).and_then(|_| File::open(dir)?.sync_all())?;
    tracing::warn!(
        record = %dir.join(RECORD_FILE).display(),
        "the signing record's last write is not whole, so it goes back to the one before; unless power \
         was lost or that write failed, as on a full disk, the disk is damaging data, and do not vouch for it"
    );
    Ok(())
}

impl FileStore {
    /// Locks the folder. The lock is on the folder itself, so it needs no free space and outlives the file.
    pub fn lock(dir: &Path) -> Result<Self, RecordError> {
        let folder = lock_folder(dir).map_err(|error| match error {
            TryLockError::WouldBlock => RecordError::Locked(dir.into()),
            TryLockError::Error(error) => RecordError::Disk(dir.into(), error.to_string()),
        })?;
        Ok(FileStore {
            dir: dir.into(),
            mount: None,
            database: None,
            file: None,
            last_seen: None,
            has_version: false,
            is_set_aside: false,
            was_removed: false,
            folder,
            earlier_folders: Vec::new(),
        })
    }

    /// Opens the database through `mount`, if there is one.
    pub fn through(self, mount: Option<Mount>) -> Self {
        FileStore { mount, ..self }
    }

    fn commit(&mut self, changes: Changes) -> Result<(), RecordError> {
        let has_version = self.has_version;
        self.with_database(|database| {
            let transaction = database.begin_write()?;
            if !has_version {
                transaction.open_table(VERSION_TABLE)?.insert((), VERSION)?;
            }
            for (row, bytes) in changes.rows {
                transaction
                    .open_table(table(row))?
                    .insert(row.slot().map_or(0, |slot| slot.0), bytes.as_slice())?;
            }
            if let Some(first) = changes.drop_before {
                for row_at in SLOT_ROWS {
                    transaction.open_table(table(row_at(Slot(0))))?.retain_in(..first.0, |_, _| false)?;
                }
            }
            Ok(transaction.commit()?)
        })?;
        self.has_version = true;
        Ok(())
    }

    fn version(&mut self) -> Result<u64, RecordError> {
        self.with_database(|database| match database.begin_read()?.open_table(VERSION_TABLE) {
            Err(TableError::TableDoesNotExist(_)) => Ok(1),
            table => Ok(table?.get(())?.map_or(1, |version| version.value())),
        })
    }

    /// A file that is emptied or written over keeps its name, and redb goes on from its cache and writes a new header.
    /// So before each use the file must be as the last one left it, and after it, with no `last_seen`, a database still.
    fn check_content(&mut self) -> Result<(), redb::Error> {
        let Some(file) = &self.file else { return Ok(()) };
        let seen = look_at(file)?;
        if seen.is_none() || self.last_seen.is_some_and(|last| seen != Some(last)) {
            self.was_removed = true;
            return Err(redb::Error::Corrupted("it was emptied or written over while the signer ran".into()));
        }
        self.last_seen = seen;
        Ok(())
    }

    fn check_place(&self) -> io::Result<()> {
        let record = self.file.as_ref().map_or(Ok(None), |file| is_at(file, &self.path()))?;
        match (is_at(&self.folder, &self.dir)?, record) {
            (Some(true), Some(true)) if self.was_removed => Err(io::Error::other(
                "it was removed, written over, or moved to another file system, while the signer ran, so restart the signer",
            )),
            (Some(true), Some(true)) => Ok(()),
            _ => Err(io::Error::other("it was removed, moved or replaced while the signer ran")),
        }
    }

    /// A record that has taken the place of ours may hold what this life does not know of. One that was moved may serve the next
    /// life, and would lack what a new one held. So may the copy of one that is gone. That is made anew in case there is no
    /// copy, since the write after a failure is of every row, but no later write is confirmed.
    fn take_place(&mut self) -> io::Result<()> {
        if let Some(file) = &self.file {
            match is_at(file, &self.path())? {
                Some(true) => {}
                Some(false) => {
                    return Err(io::Error::other(
                        "it was replaced while the signer ran, so restart the signer",
                    ));
                }
                None if self.is_set_aside => {}
                None if file.metadata()?.nlink() > 0 => {
                    return Err(io::Error::other(
                        "it was moved while the signer ran, so put its `signer` folder back, or restart the signer where it is now",
                    ));
                }
                None => {
                    self.was_removed = true;
                    tracing::warn!(record = %self.path().display(), "the signing record was removed; making it anew")
                }
            }
        }
        if is_at(&self.folder, &self.dir)? != Some(true) {
            let folder = lock_folder(&self.dir)?;
            self.earlier_folders.push(std::mem::replace(&mut self.folder, folder));
        }
        Ok(())
    }

    fn open(&mut self) -> Result<Database, redb::Error> {
        self.take_place()?;
        let is_new =
            self.path().symlink_metadata().is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
        // A new one gets its name only once it is whole, so a record that is not whole has been damaged.
        let path = if is_new { self.dir.join(DRAFT_FILE) } else { self.path() };
        let file = File::options().read(true).write(true).create(is_new).truncate(is_new).open(&path)?;
        // A synced file is still lost with the power if its name is not.
        if is_new {
            chain::disk::sync_above(&self.dir)?;
        } else if file.metadata()?.len() == 0 {
            return Err(redb::Error::Corrupted("it is empty".into()));
        }
        let mut builder = Database::builder();
        // Without the check, redb verifies its checksums only after a crash.
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
        // It is opened again only after a failure of our own, and then loses nothing by going back.
        if self.file.is_none() {
            let dir = self.dir.clone();
            if has_damaged_header(&file) {
                note_going_back(&dir).map_err(|_| redb::Error::RepairAborted)?;
            }
            builder.set_repair_callback(move |repair| {
                if repair.progress() == GOING_BACK && note_going_back(&dir).is_err() {
                    repair.abort();
                }
            });
        }
        // Not a clone, which would share the database's lock and could keep it past a failure.
        let handle = File::options().read(true).write(true).open(&path)?;
        let backend = match &self.mount {
            Some(mount) => mount(file)?,
            None => Box::new(HeaderLast::new(file)),
        };
        // The name's sync runs beside the file's, since a vote from before a crash may be waiting for both.
        let (opened, named) = std::thread::scope(|scope| {
            let named = scope.spawn(|| if is_new { Ok(()) } else { self.folder.sync_all() });
            (quick_open::open(&builder, backend, is_new), named.join())
        });
        named.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        if is_new && opened.is_err() {
            let _ = fs::remove_file(&path);
        }
        let database = opened?;
        if is_new {
            fs::rename(&path, self.path())?;
        }
        (self.file, self.is_set_aside) = (Some(handle), false);
        if is_new {
            self.folder.sync_all()?;
        }
        Ok(database)
    }

    fn close(&mut self) {
        let database = self.database.take();
        (self.last_seen, self.has_version) = (None, false);
        let _ = catch_unwind(AssertUnwindSafe(|| drop(database)));
    }

    fn with_database<T>(
        &mut self,
        work: impl FnOnce(&Database) -> Result<T, redb::Error>,
    ) -> Result<T, RecordError> {
        // redb asserts on some kinds of damage, and bytes from a disk must not end the process.
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            if self.database.is_some() {
                self.check_content()?;
            }
            let database = match self.database.take() {
                Some(database) => database,
                None => self.open()?,
            };
            let done = work(self.database.insert(database))?;
            self.last_seen = None;
            self.check_content()?;
            self.check_place()?;
            Ok(done)
        }));
        let error = match outcome {
            Ok(Ok(done)) => return Ok(done),
            Ok(Err(redb::Error::RepairAborted)) => io::Error::other(format!(
                "its last write is not whole, and {WENT_BACK_FILE} cannot be made beside it"
            ))
            .into(),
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

/// The damaged records that have been set aside in a record's folder, and the note that it has lost its last write.
pub fn damaged_records(dir: &Path) -> impl Iterator<Item = PathBuf> {
    (1..=DAMAGED_KEPT)
        .map(|n| damaged_name(dir, n))
        .chain([dir.join(WENT_BACK_FILE)])
        .filter(|path| path.try_exists().unwrap_or(true))
}

fn damaged_name(dir: &Path, n: impl std::fmt::Display) -> PathBuf {
    dir.join(format!("{RECORD_FILE}.damaged-{n}"))
}

impl Store for FileStore {
    fn path(&self) -> PathBuf {
        self.dir.join(RECORD_FILE)
    }

    fn read_all(&mut self) -> Result<Vec<(Row, Vec<u8>)>, RecordError> {
        let version = self.version()?;
        if version > VERSION {
            return Err(RecordError::Newer(self.path(), version));
        }
        self.with_database(|database| {
            let transaction = database.begin_read()?;
            let mut rows = Vec::new();
            let singletons: [fn(Slot) -> Row; 4] =
                [|_| Row::Keys, |_| Row::Marks, |_| Row::Stop, |_| Row::Uses];
            for row_at in singletons.into_iter().chain(SLOT_ROWS) {
                let rows_of_kind = match transaction.open_table(table(row_at(Slot(0)))) {
                    Err(TableError::TableDoesNotExist(_)) => continue,
                    opened => opened?,
                };
                for entry in rows_of_kind.iter()? {
                    let (slot, bytes) = entry?;
                    rows.push((row_at(Slot(slot.value())), bytes.value().to_vec()));
                }
            }
            Ok(rows)
        })
    }

    fn write(
        &mut self,
        changes: Changes,
        meanwhile: &mut dyn FnMut() -> bool,
    ) -> Result<Duration, RecordError> {
        let started = Instant::now();
        std::thread::scope(|scope| {
            let sync = scope.spawn(|| self.commit(changes).map(|()| started.elapsed()));
            while !sync.is_finished() && meanwhile() {}
            sync.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    fn set_aside(&mut self) -> Result<PathBuf, RecordError> {
        self.close();
        let name = |n| damaged_name(&self.dir, n);
        let kept = (1..DAMAGED_KEPT).map(name).find(|path| !path.exists()).unwrap_or(name(DAMAGED_KEPT));
        fs::rename(self.path(), &kept).map_err(|error| RecordError::Disk(self.path(), error.to_string()))?;
        self.is_set_aside = true;
        Ok(kept)
    }

    fn keeps_damaged(&self) -> bool {
        damaged_records(&self.dir).next().is_some()
    }
}
