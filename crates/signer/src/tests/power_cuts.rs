//! Lives of one record that end in `kill -9`, which keeps the kernel's cache, or in a power cut, which keeps any part of it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, MutexGuard};

use proptest::prelude::*;
use redb::{BackendError, StorageBackend};
use types::Slot;

use crate::record::{Changes, FileStore, Mount, RECORD_FILE, Row, Store};

#[derive(Debug)]
enum Change {
    Bytes(usize, Vec<u8>),
    Length(usize),
}

/// What lies under the file, which stands for the cache.
#[derive(Debug, Default)]
struct Disk {
    synced: Vec<u8>,
    unsynced: Vec<Change>,
    /// Until the process dies.
    operations_left: u32,
}

impl Disk {
    /// Each bit of `kept` says whether one change arrives.
    fn persist(&mut self, kept: u64) {
        for (change, _) in self.unsynced.drain(..).zip(0..).filter(|(_, at)| kept.rotate_right(*at) & 1 == 1)
        {
            match change {
                Change::Length(length) => self.synced.resize(length, 0),
                Change::Bytes(at, bytes) => {
                    self.synced.iter_mut().skip(at).zip(bytes).for_each(|(old, new)| *old = new)
                }
            }
        }
    }
}

#[derive(Debug)]
struct Cached(File, Arc<Mutex<Disk>>);

impl Cached {
    fn if_alive(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let mut disk = self.1.lock().unwrap();
        disk.operations_left = disk.operations_left.checked_sub(1).ok_or(io::ErrorKind::BrokenPipe)?;
        Ok(disk)
    }
}

impl StorageBackend for Cached {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.metadata()?.len())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.0.read_exact_at(out, offset)?)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.if_alive()?.unsynced.push(Change::Length(len as usize));
        Ok(self.0.set_len(len)?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.if_alive()?.unsynced.push(Change::Bytes(offset as usize, data.into()));
        Ok(self.0.write_all_at(data, offset)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.if_alive()?.persist(u64::MAX);
        Ok(())
    }
}

#[derive(Debug)]
struct Life {
    /// The length of each row that it writes.
    rows: Vec<usize>,
    dies_after: u32,
    /// The unsynced changes that a power cut then keeps.
    power_cut: Option<u64>,
}

fn life() -> impl Strategy<Value = Life> {
    let rows = prop::collection::vec(prop_oneof![9 => 1..3000usize, 1 => 100_000..600_000usize], 0..3);
    let kept = prop_oneof![Just(0), any::<u64>()];
    (rows, 0..40u32, prop::option::of(kept)).prop_map(|(rows, dies_after, power_cut)| Life {
        rows,
        dies_after,
        power_cut,
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// A row that has been read counts as released, since its vote is then sent again with no other sync.
    #[test]
    fn no_row_that_was_written_or_read_is_lost_by_kills_and_power_cuts(lives in prop::collection::vec(life(), 20)) {
        let (dir, disk) = (tempfile::tempdir().unwrap(), Arc::<Mutex<Disk>>::default());
        let (mut released, mut slots) = (BTreeMap::new(), 0..);
        let whole = || Life { rows: vec![1], dies_after: u32::MAX, power_cut: None };
        for life in [whole()].into_iter().chain(lives).chain([whole()]) {
            disk.lock().unwrap().operations_left = life.dies_after;
            let under = disk.clone();
            let mount: Mount = Arc::new(move |file| Ok(Box::new(Cached(file, under.clone()))));
            let mut store = FileStore::lock(dir.path()).unwrap().through(Some(mount));
            match store.read_all() {
                Ok(rows) => {
                    let rows = BTreeMap::from_iter(rows);
                    prop_assert!(released.iter().all(|(row, bytes)| rows.get(row) == Some(bytes)));
                    released = rows;
                    for (length, slot) in life.rows.into_iter().zip(&mut slots) {
                        let rows = vec![(Row::Votes(Slot(slot)), vec![slot as u8; length])];
                        let changes = Changes { rows: rows.clone(), drop_before: None };
                        released.extend(store.write(changes, &mut || false).map_or(Vec::new(), |_| rows));
                    }
                }
                Err(error) => prop_assert!(disk.lock().unwrap().operations_left == 0, "{error}"),
            }
            drop(store);
            if let Some(kept) = life.power_cut {
                let mut disk = disk.lock().unwrap();
                disk.persist(kept);
                fs::write(dir.path().join(RECORD_FILE), &disk.synced).unwrap();
            }
        }
    }
}
