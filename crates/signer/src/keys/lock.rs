//! The lock on a folder of keystores.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use tracing::warn;

use super::error::{KeyError, blame};
use crate::record::is_at;
use crate::record_dir;

pub(super) const NOTES_LOCK_FILE: &str = ".sealcast-notes-lock";

/// Keeps other signers from a folder of keystores for as long as it lives. The lock on the record does not, since
/// they may have another data folder.
pub struct KeystoresLock {
    /// Each folder that has had its name.
    folders: Arc<Mutex<Vec<File>>>,
}

/// Gives a share in a lock, for as long as someone holds that.
#[derive(Default)]
pub(super) struct WeakLock(Weak<Mutex<Vec<File>>>);

impl WeakLock {
    pub(super) fn upgrade(&self) -> Option<KeystoresLock> {
        self.0.upgrade().map(|folders| KeystoresLock { folders })
    }
}

impl KeystoresLock {
    /// Call it with the record in `data_dir` locked. None if that is the same folder, if the folder cannot be opened,
    /// which reading it will explain, or if its file system has no locks.
    pub fn take(dir: &Path, data_dir: &Path) -> Result<Option<Self>, KeyError> {
        // A second lock would take us for another signer.
        if dir.canonicalize().is_ok_and(|dir| record_dir(data_dir).canonicalize().ok() == Some(dir)) {
            return Ok(None);
        }
        Self::take_alone(dir)
    }

    /// The same for one who holds no record.
    pub fn take_alone(dir: &Path) -> Result<Option<Self>, KeyError> {
        Ok(lock(dir)?.map(|folder| KeystoresLock { folders: Mutex::new(vec![folder]).into() }))
    }

    pub(super) fn downgrade(&self) -> WeakLock {
        WeakLock(Arc::downgrade(&self.folders))
    }

    /// Also locks a folder that has taken the name `dir`, as a restored copy does. Says whether there was one.
    pub(super) fn follow(&self, dir: &Path) -> Result<bool, KeyError> {
        let mut folders = self.folders.lock().unwrap_or_else(PoisonError::into_inner);
        if !folders.iter().all(|ours| matches!(is_at(ours, dir), Ok(Some(false)))) {
            return Ok(false);
        }
        Ok(lock(dir)?.map(|new| folders.push(new)).is_some())
    }
}

/// Waits until no other `keys import` is changing the notes in `dir`. They can run side by side, and beside a signer.
pub fn lock_notes(dir: &Path) -> Option<File> {
    let path = dir.join(NOTES_LOCK_FILE);
    let file = File::create(&path).or_else(|_| File::open(&path)).ok()?;
    file.lock().ok().map(|()| file)
}

fn lock(dir: &Path) -> Result<Option<File>, KeyError> {
    let Ok(folder) = File::open(dir) else { return Ok(None) };
    match folder.try_lock() {
        Ok(()) => Ok(Some(folder)),
        Err(TryLockError::WouldBlock) => Err(blame(dir)(
            "another signer is using these keystores, and two could get them slashed: stop it first. \
             If `sealcast keys export-history` has them, start no signer on keys that are leaving",
        )),
        Err(TryLockError::Error(error)) => {
            warn!(folder = %dir.display(), %error, "cannot lock the keystores; make sure that no other signer uses them");
            Ok(None)
        }
    }
}
