//! Makes folders and writes files so that they outlast a power cut.
//!
//! A synced file is still lost with the power if its name is not, or the name of a folder above it. So the product makes
//! every folder with [`make_folder`] or [`make_private_folder`].

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

/// Makes a folder and those above it that are missing, and syncs each into its parent. It may exist already.
pub fn make_folder(path: &Path) -> io::Result<()> {
    make(path, 0o777, &mut sync_parent)
}

/// The same, but only their owner can look into the new ones.
pub fn make_private_folder(path: &Path) -> io::Result<()> {
    make(path, 0o700, &mut sync_parent)
}

/// The folder that holds `path`; `.` for a bare name.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Nothing is put in a folder before its name is synced. So of those that exist, only an empty one can have been left
/// unsynced by a crash, and a restart pays for no sync.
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
    use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
    match File::open(folder.join("..")).and_then(|parent| parent.sync_all()) {
        // Such a parent is not ours to sync, as where the folder is a volume in a read-only container.
        Err(error) if matches!(error.kind(), PermissionDenied | InvalidInput | ReadOnlyFilesystem) => Ok(()),
        outcome => outcome,
    }
}

/// Writes a file so that a crash leaves either the old content or the new. One that exists keeps its permissions, and a
/// symbolic link to it stays a link.
pub fn write_atomically(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let path = &fs::canonicalize(path).unwrap_or_else(|_| path.into());
    let folder = folder_of(path);
    make_folder(folder)?;
    let mut file = tempfile::Builder::new().make_in(folder, |path| File::create_new(path))?;
    if let Ok(old) = path.metadata() {
        // Not every file system has them.
        let _ = file.as_file().set_permissions(old.permissions());
    }
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(folder)?.sync_all()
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
}
