//! Makes folders and writes files so that they outlast a power cut.
//!
//! A synced file is still lost with the power if its name is not, or the name of a folder above it. So the product makes
//! every folder with [`make_folder`] or [`make_private_folder`]. But a node must start though syncs fail or are slow, so
//! it uses [`make_unsynced`], and [`sync_above`] before it confirms the first thing that it keeps there.

use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::Path;
use std::thread;

use tempfile::{NamedTempFile, TempPath};

/// Makes a folder and those above it that are missing, and syncs each into its parent. It may exist already.
pub fn make_folder(path: &Path) -> io::Result<()> {
    make(path, 0o777, &mut sync_parent)
}

/// The same, but only their owner can look into the new ones.
pub fn make_private_folder(path: &Path) -> io::Result<()> {
    make(path, 0o700, &mut sync_parent)
}

/// Makes a folder and those above it that are missing, with these permissions. A power cut may take them all.
pub fn make_unsynced(path: &Path, mode: u32) -> io::Result<()> {
    make(path, mode, &mut |_| Ok(()))
}

/// Syncs a folder into its parent, and so on up to the root of its file system, since any of them may be new.
pub fn sync_above(folder: &Path) -> io::Result<()> {
    let (folder, device) = (folder.canonicalize()?, folder.metadata()?.dev());
    let is_inner =
        |it: &&Path| it.parent().is_some_and(|up| up.metadata().is_ok_and(|up| up.dev() == device));
    side_by_side(folder.ancestors().take_while(is_inner), &sync_parent)
}

/// So that on a slow disk a deep folder takes no longer than a shallow one.
fn side_by_side<'a>(
    folders: impl Iterator<Item = &'a Path>,
    sync: &(impl Fn(&Path) -> io::Result<()> + Sync),
) -> io::Result<()> {
    thread::scope(|scope| {
        let begun =
            Vec::from_iter(folders.map(|it| (it, thread::Builder::new().spawn_scoped(scope, || sync(it)))));
        begun.into_iter().try_for_each(|(folder, thread)| match thread {
            Ok(thread) => thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
            Err(_) => sync(folder),
        })
    })
}

/// Syncs a file that someone else wrote, and its name. A pipe, or one that is gone or not ours to sync, is left alone.
pub fn sync_given_file(path: &Path) -> io::Result<()> {
    let Some(path) = path.canonicalize().ok().filter(|path| path.is_file()) else { return Ok(()) };
    [&path, folder_of(&path)].into_iter().try_for_each(sync_if_ours)?;
    sync_above(folder_of(&path))
}

/// The folder that holds `path`; `.` for a bare name.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Nothing is confirmed in a folder before its name is synced. So of those that exist, only an empty one is synced again,
/// which a crash may have left.
fn make(path: &Path, mode: u32, sync_parent: &mut impl FnMut(&Path) -> io::Result<()>) -> io::Result<()> {
    if !path.is_dir() {
        if folder_of(path) != path {
            make(folder_of(path), mode, sync_parent)?;
        }
        // Another process may make it at the same moment.
        DirBuilder::new()
            .mode(mode)
            .create(path)
            .or_else(|error| path.is_dir().then_some(()).ok_or(error))?;
    } else if !fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_none()) {
        return Ok(());
    }
    sync_parent(path)
}

fn sync_parent(folder: &Path) -> io::Result<()> {
    sync_if_ours(&folder.join(".."))
}

fn sync_if_ours(path: &Path) -> io::Result<()> {
    use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    match File::open(path).and_then(|it| it.sync_all()) {
        // It is not ours to sync, as with the parent of a volume in a read-only container.
        Err(error)
            if matches!(error.kind(), PermissionDenied | InvalidInput | ReadOnlyFilesystem | Unsupported) =>
        {
            Ok(())
        }
        outcome => outcome,
    }
}

/// Writes a file so that a crash leaves either the old content or the new. One that exists keeps its owners and
/// permissions, and a symbolic link to it stays a link.
pub fn write_atomically(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let path = &fs::canonicalize(path).unwrap_or_else(|_| path.into());
    make_folder(folder_of(path))?;
    let draft = Draft::new(path, 0o666)?;
    if let Ok(old) = path.metadata() {
        let _ = take_access(draft.file.as_file(), &old);
    }
    draft.with(bytes)?.replace(sync_folder)
}

/// A file that is written beside `path`, and gets that name only once it is whole and synced. Dropping it removes it.
pub struct Draft<'a> {
    file: NamedTempFile,
    path: &'a Path,
}

impl<'a> Draft<'a> {
    /// An empty one with these permissions, under a name that no other writer has.
    pub fn new(path: &'a Path, mode: u32) -> io::Result<Self> {
        let create = |name: &Path| File::options().write(true).create_new(true).mode(mode).open(name);
        Ok(Draft { file: tempfile::Builder::new().make_in(folder_of(path), create)?, path })
    }

    /// The same for the only writer of `path`, which can find under `name` what a crash has left.
    pub fn named(name: &Path, path: &'a Path, mode: u32) -> io::Result<Self> {
        let file = File::options().write(true).create(true).truncate(true).mode(mode).open(name)?;
        Ok(Draft { file: NamedTempFile::from_parts(file, TempPath::try_from_path(name)?), path })
    }

    /// Where it is until it gets its name.
    pub fn location(&self) -> &Path {
        self.file.path()
    }

    /// Writes and syncs its content.
    pub fn with(self, bytes: &[u8]) -> io::Result<Self> {
        self.file.as_file().write_all(bytes)?;
        self.file.as_file().sync_all()?;
        Ok(self)
    }

    /// Gives it its name durably, unless another file has that.
    pub fn create(self) -> io::Result<()> {
        self.file.persist_noclobber(self.path)?;
        sync_folder(folder_of(self.path))
    }

    /// The same in place of any other. `sync` is [`sync_folder`], or wraps it.
    pub fn replace(self, sync: fn(&Path) -> io::Result<()>) -> io::Result<()> {
        self.file.persist(self.path)?;
        sync(folder_of(self.path))
    }
}

/// Makes the names in a folder durable.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// Whoever could read the old file can read the new one. Not everybody may give a file away, nor has every disk owners.
fn take_access(new: &File, old: &Metadata) -> io::Result<()> {
    let kept = fchown(new, None, Some(old.gid())).and_then(|()| fchown(new, Some(old.uid()), None));
    let usual = if kept.is_ok() { 0 } else { new.metadata()?.mode() };
    new.set_permissions(Permissions::from_mode(old.mode() | usual))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_new_folder_is_synced_into_its_parent_though_an_earlier_try_failed() {
        let root = tempfile::tempdir().unwrap();
        fs::write(root.path().join("file"), "").unwrap();
        let [outer, inner] = ["a", "a/b"].map(|name| root.path().join(name));
        let synced = || {
            let mut synced = Vec::new();
            let mut note = |folder: &Path| {
                synced.push(folder.to_owned());
                Ok(())
            };
            make(&inner, 0o700, &mut note).unwrap();
            synced
        };
        make(&inner, 0o700, &mut |_| Err(ErrorKind::StorageFull.into())).unwrap_err();
        assert_eq!(synced(), [outer, inner.clone()]);
        fs::write(inner.join("file"), "").unwrap();
        assert!(synced().is_empty());
        make_folder(&inner.join("file/c")).unwrap_err();
    }

    #[test]
    fn no_folders_sync_waits_for_anothers_and_any_failure_counts() {
        let (tell, told) = std::sync::mpsc::channel();
        let told = std::sync::Mutex::new(told);
        let outcome = side_by_side(["slow", "full"].map(Path::new).into_iter(), &|folder| {
            if folder.ends_with("slow") {
                return told
                    .lock()
                    .unwrap()
                    .recv_timeout(std::time::Duration::from_secs(60))
                    .map_err(io::Error::other);
            }
            tell.send(()).unwrap();
            Err(ErrorKind::StorageFull.into())
        });
        assert_eq!(outcome.unwrap_err().kind(), ErrorKind::StorageFull);
    }

    #[test]
    fn a_file_that_root_replaces_keeps_its_owners() {
        let file = tempfile::NamedTempFile::new().unwrap();
        // It fails for others, who then replace a file of their own.
        let _ = fchown(&file, Some(1234), Some(5678));
        let access = || file.path().metadata().map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
        let before = access();
        write_atomically(file.path(), b"new").unwrap();
        assert_eq!(access(), before);
    }
}
