//! Keeps a deleted key from signing when a restore or a script puts its keystore back beside `NAME.deleted`.
//!
//! That file alone does not show it, since it stays when a key is brought back on purpose. So a deletion also leaves a
//! mark that names it, which only such a return removes. It is a file of its own, which no older backup can overwrite.
//!
//! Earlier releases know nothing of marks. But their Keymanager API writes a key's keystore as `0xKEY.json.draft`, and
//! renames that. So a mark has that as a second name, its *decoy*. Such a return then writes over the mark, and a restore
//! does not. Without the decoy the key stays deleted.

use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use chain::disk::folder_of;
use rustc_hash::FxHashSet;

use super::error::{KeyError, blame};
use super::files;
use super::finding::{entries_of, keystore_paths, name_of, read_keystore};
use super::marks::{id_of, is_deleted_in, mark_of};
use crate::keystore::Keystore;

/// Marks a keystore and sets it aside, durably.
pub(super) fn delete(path: &Path) -> Result<(), KeyError> {
    if let (Ok(keystore), Ok(aside)) = (read_keystore(path), files::next_aside_name(path)) {
        // Keys must be able to leave a full disk.
        let _ = write_mark(&mark_of(folder_of(path), &keystore), &aside);
    }
    files::set_aside(path).map_err(blame(path))
}

/// An old one may have become another name of a keystore, and this one may too.
fn write_mark(mark: &Path, aside: &Path) -> std::io::Result<()> {
    let _ = std::fs::remove_file(mark);
    OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(mark)?
        .write_all(name_of(aside).as_bytes())
}

fn decoy_of(dir: &Path, keystore: &Keystore) -> Option<PathBuf> {
    Some(files::draft_of(&dir.join(format!("{}.json", keystore.public_key()?))))
}

/// Gives each deleted key that is not among the `live` a mark, though an earlier release deleted it, and a decoy.
pub(super) fn mark_all<'a>(dir: &Path, live: impl Iterator<Item = &'a Keystore>) -> std::io::Result<()> {
    let (live, mut done, mut has_written) =
        (FxHashSet::from_iter(live.map(id_of)), FxHashSet::default(), false);
    for aside in entries_of(dir).into_iter().flatten().rev().filter(|it| files::is_an_aside_name(it)) {
        let Some(keystore) = read_keystore(&aside).ok().filter(|it| done.insert(id_of(it))) else { continue };
        let mark = mark_of(dir, &keystore);
        if live.contains(&id_of(&keystore)) {
            // It may be a copy of the keystore by now.
            let _ = std::fs::remove_file(&mark);
            continue;
        }
        if !is_deleted_in(dir, &keystore) {
            write_mark(&mark, &aside)?;
            has_written = true;
        }
        if let Some(decoy) =
            decoy_of(dir, &keystore).filter(|_| mark.metadata().is_ok_and(|it| it.nlink() == 1))
        {
            let _ = (std::fs::remove_file(&decoy), std::fs::hard_link(&mark, &decoy));
        }
    }
    if has_written { files::sync_folder(dir) } else { Ok(()) }
}

/// Has `write` add this keystore to `dir`, and then ends any deletion of its key. Copies that have come since that are
/// set aside, as they may need another password.
pub fn undelete<E: From<KeyError>>(
    dir: &Path,
    keystore: &Keystore,
    write: impl FnOnce() -> Result<(), E>,
) -> Result<(), E> {
    let (mark, id) = (mark_of(dir, keystore), id_of(keystore));
    // Not to read all others for each of thousands that return.
    let is_anothers =
        |name: String| name.starts_with("0x") && name.len() > id.len() && !name.starts_with(&id);
    let is_a_copy =
        |path: &&PathBuf| !is_anothers(name_of(path)) && read_keystore(path).is_ok_and(|it| id_of(&it) == id);
    if !mark.exists() {
        return write();
    }
    // A write that fails must leave the mark as it is.
    if let Some(decoy) = decoy_of(dir, keystore).filter(|it| it.exists()) {
        std::fs::remove_file(&decoy).map_err(blame(&decoy))?;
    }
    for copy in keystore_paths(dir)?.iter().filter(is_a_copy) {
        files::set_aside(copy).map_err(blame(copy))?;
    }
    write()?;
    Ok(files::remove(&mark).map_err(blame(&mark))?)
}
