//! The record's file, with each commit's header written after its pages.
//!
//! redb writes them in any order before its one sync. A process that is killed in between would leave a header whose pages
//! are missing, which looks just like a disk that has lost released votes. This way only a power cut can do that.

use std::fs::File;
use std::ops::Bound;
use std::sync::{Mutex, MutexGuard, PoisonError};

use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};

#[derive(Debug)]
pub(super) struct HeaderLast {
    file: FileBackend,
    /// What has been given for the file's start, and is not in it yet.
    header: Mutex<Option<Vec<u8>>>,
}

impl HeaderLast {
    pub(super) fn new(file: File) -> Self {
        HeaderLast { file: FileBackend::new(file), header: Mutex::default() }
    }

    fn header(&self) -> MutexGuard<'_, Option<Vec<u8>>> {
        self.header.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The file, with all that has been given.
    fn whole(&self) -> Result<&FileBackend, BackendError> {
        self.header().take().map_or(Ok(()), |header| self.file.write(0, &header))?;
        Ok(&self.file)
    }
}

/// The locks of a backend that wraps another, called `file`.
macro_rules! pass_on_locks {
    () => {
        pass_on_locks!(try_lock_range -> bool, try_lock_shared_range -> bool, query_lock_range -> bool);
        pass_on_locks!(lock_range -> (), lock_shared_range -> (), unlock_range -> ());
    };
    ($($name:ident -> $answer:ty),*) => {$(
        fn $name(&self, start: Bound<u64>, end: Bound<u64>) -> Result<$answer, BackendError> {
            self.file.$name(start, end)
        }
    )*};
}
pub(super) use pass_on_locks;

impl StorageBackend for HeaderLast {
    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        if offset == 0 {
            return self.whole().map(|_| *self.header() = Some(data.into()));
        }
        // After a failure the commit will never be whole.
        self.file.write(offset, data).inspect_err(|_| *self.header() = None)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.whole()?.sync_data()
    }

    fn len(&self) -> Result<u64, BackendError> {
        self.file.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.whole()?.read(offset, out)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.whole()?.set_len(len)
    }

    fn close(&self) -> Result<(), BackendError> {
        self.whole().map(drop).and(self.file.close())
    }

    pass_on_locks!();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_that_is_killed_before_its_sync_leaves_the_old_header() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "old old").unwrap();
        let backend = HeaderLast::new(file.reopen().unwrap());
        [0, 4].into_iter().for_each(|offset| backend.write(offset, b"new").unwrap());
        assert_eq!(std::fs::read(&file).unwrap(), b"old new");
        backend.sync_data().unwrap();
        assert_eq!(std::fs::read(&file).unwrap(), b"new new");
    }

    #[test]
    fn a_commit_whose_page_was_not_written_leaves_the_old_header() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "old").unwrap();
        let backend = HeaderLast::new(file.reopen().unwrap());
        backend.write(0, b"new").unwrap();
        backend.write(u64::MAX - 3, b"new").unwrap_err();
        backend.close().unwrap();
        assert_eq!(std::fs::read(&file).unwrap(), b"old");
    }
}
