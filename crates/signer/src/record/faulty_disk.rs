//! A disk that can be slow, full or lose power, for tests and the laboratory. An operator's build leaves it out.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{fmt, io};

use redb::{BackendError, StorageBackend};

use super::file_store::Mount;

/// How a [`FaultyDisk`] behaves at this moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskState {
    /// Writes and syncs fail.
    pub full: bool,
    /// Each sync takes this much longer.
    pub sync_delay: Duration,
}

/// Holds writes in the process's own memory until they are synced, so killing the process loses them as a
/// power cut would. It asks for its state before every write, and again before each one reaches the file.
#[derive(Clone)]
pub struct FaultyDisk {
    state: Arc<dyn Fn() -> DiskState + Send + Sync>,
    on_sync: Arc<dyn Fn() + Send + Sync>,
}

impl FaultyDisk {
    /// A disk that behaves as `state` says, each time that it is called.
    pub fn new(state: impl Fn() -> DiskState + Send + Sync + 'static) -> Self {
        FaultyDisk { state: Arc::new(state), on_sync: Arc::new(|| ()) }
    }

    /// Calls `on_sync` whenever a sync has succeeded, before the database hears of it.
    pub fn on_sync(self, on_sync: impl Fn() + Send + Sync + 'static) -> Self {
        FaultyDisk { on_sync: Arc::new(on_sync), ..self }
    }

    fn mount(&self, mut file: File) -> io::Result<Mounted> {
        let mut bytes = Vec::new();
        io::Read::read_to_end(&mut file, &mut bytes)?;
        Ok(Mounted { disk: self.clone(), file, cache: Mutex::new(Cache { bytes, unsynced: Vec::new() }) })
    }

    fn writable(&self) -> io::Result<DiskState> {
        Some((self.state)()).filter(|state| !state.full).ok_or(io::ErrorKind::StorageFull.into())
    }
}

impl From<FaultyDisk> for Mount {
    fn from(disk: FaultyDisk) -> Self {
        Arc::new(move |file| Ok(Box::new(disk.mount(file)?)))
    }
}

impl fmt::Debug for FaultyDisk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("FaultyDisk")
    }
}

#[derive(Debug)]
struct Mounted {
    disk: FaultyDisk,
    file: File,
    cache: Mutex<Cache>,
}

#[derive(Debug)]
struct Cache {
    bytes: Vec<u8>,
    unsynced: Vec<Range<usize>>,
}

impl Cache {
    fn range(&self, offset: u64, len: usize) -> io::Result<Range<usize>> {
        let end = (offset as usize).checked_add(len).filter(|&end| end <= self.bytes.len());
        Ok(offset as usize..end.ok_or(io::ErrorKind::UnexpectedEof)?)
    }
}

impl Mounted {
    fn cache(&self) -> MutexGuard<'_, Cache> {
        self.cache.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl StorageBackend for Mounted {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.cache().bytes.len() as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let cache = self.cache();
        out.copy_from_slice(&cache.bytes[cache.range(offset, out.len())?]);
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.disk.writable()?;
        self.cache().bytes.resize(len as usize, 0);
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.disk.writable()?;
        let mut cache = self.cache();
        let range = cache.range(offset, data.len())?;
        cache.bytes[range.clone()].copy_from_slice(data);
        cache.unsynced.push(range);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        std::thread::sleep(self.disk.writable()?.sync_delay);
        let mut cache = self.cache();
        let len = cache.bytes.len() as u64;
        if self.file.metadata()?.len() < len {
            self.file.set_len(len)?;
        }
        // Newest first: a real disk keeps no order either, and this one is the least kind to a database.
        while let Some(range) = cache.unsynced.pop() {
            self.disk.writable()?;
            if let Some(bytes) = cache.bytes.get(range.clone()) {
                self.file.write_all_at(bytes, range.start as u64)?;
            }
        }
        if self.file.metadata()?.len() > len {
            self.file.set_len(len)?;
        }
        self.file.sync_data()?;
        (self.disk.on_sync)();
        Ok(())
    }
}
