//! Writing, removing and setting aside files of secrets, so that a crash leaves each whole or absent.

use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;
use std::{fs, io};

use chain::disk::{Draft, folder_of};

/// Writes or replaces a file that only its owner can read, durably.
pub(super) fn replace(path: &Path, content: &[u8]) -> io::Result<()> {
    replace_with_mode(path, content, 0o600)
}

/// The same for one that others may read too.
pub(super) fn replace_readable(path: &Path, content: &[u8]) -> io::Result<()> {
    replace_with_mode(path, content, 0o644)
}

/// The same whatever the umask, and for a file that several may write. It is for what a command leaves to a signer of another user.
pub(super) fn share(path: &Path, content: &[u8]) -> io::Result<()> {
    let draft = Draft::new(path, 0o644)?;
    // Some file systems have no permissions.
    let _ = fs::set_permissions(draft.location(), fs::Permissions::from_mode(0o644));
    draft.with(content)?.replace(sync_folder)
}

fn replace_with_mode(path: &Path, content: &[u8], mode: u32) -> io::Result<()> {
    Draft::named(&draft_of(path), path, mode)?.with(content)?.replace(sync_folder)
}

/// Removes a file durably, and any draft of it that a crash has left. It need not exist.
pub(super) fn remove(path: &Path) -> io::Result<()> {
    for path in [&draft_of(path), path] {
        match fs::remove_file(path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    // Even if it was gone: an earlier try may have been killed before its sync.
    sync_folder(folder_of(path))
}

/// As [`remove`], but keeps the file as `NAME.deleted`, or with a number if that holds something else.
pub(super) fn set_aside(path: &Path) -> io::Result<()> {
    if path.symlink_metadata().is_ok() {
        fs::rename(path, next_aside_name(path)?)?;
    }
    remove(path)
}

pub(super) fn next_aside_name(path: &Path) -> io::Result<PathBuf> {
    let content = fs::read(path).ok();
    let is_free = |name: &PathBuf| {
        name.symlink_metadata().is_err() || content.is_some() && fs::read(name).ok() == content
    };
    aside_names(path).find(is_free).ok_or(io::ErrorKind::AlreadyExists.into())
}

/// The names under which a file is set aside, in the order in which they are used.
pub(super) fn aside_names(path: &Path) -> impl Iterator<Item = PathBuf> {
    let numbered = (2..u32::MAX).map(|number| format!("deleted-{number}"));
    ["deleted".into()].into_iter().chain(numbered).map(|it| path.with_added_extension(it))
}

/// Its inode and its time of birth, which it keeps when it is renamed or mounted elsewhere, and which a copy lacks.
/// Inodes alone are used again, and the roots of all volumes have the same.
pub(super) fn identity_of(path: &Path) -> Option<(u64, u64)> {
    let file = path.metadata().ok()?;
    let born = file.created().ok()?.duration_since(UNIX_EPOCH).ok().filter(|it| !it.is_zero())?;
    Some((file.ino(), born.as_nanos() as u64))
}

pub(super) fn is_an_aside_name(path: &Path) -> bool {
    let ending = path.extension().unwrap_or_default().to_string_lossy();
    ending == "deleted" || ending.strip_prefix("deleted-").is_some_and(|it| it.parse::<u32>().is_ok())
}

pub(super) fn draft_of(path: &Path) -> PathBuf {
    path.with_added_extension("draft")
}

pub(super) fn sync_folder(folder: &Path) -> io::Result<()> {
    #[cfg(test)]
    if FAILING_SYNCS.replace(FAILING_SYNCS.get().saturating_sub(1)) > 0 {
        return Err(io::Error::other("the test's disk fails"));
    }
    chain::disk::sync_folder(folder)?;
    #[cfg(feature = "faulty-disk")]
    ON_FOLDER_SYNC.get().inspect(|tell| tell(folder));
    Ok(())
}

#[cfg(test)]
thread_local! {
    /// So many of this thread's next syncs of a folder fail.
    pub(crate) static FAILING_SYNCS: std::cell::Cell<u32> = const { std::cell::Cell::new(0) };
}

#[cfg(feature = "faulty-disk")]
static ON_FOLDER_SYNC: std::sync::OnceLock<fn(&Path)> = std::sync::OnceLock::new();

/// Has this process tell the laboratory of each sync of a folder of secrets, so that it can undo what had none.
#[cfg(feature = "faulty-disk")]
pub fn on_folder_sync(tell: fn(&Path)) {
    ON_FOLDER_SYNC.get_or_init(|| tell);
}
