//! Keeps a deleted key from signing when a restore or a script puts its keystore back beside `NAME.deleted`.
//!
//! That file alone does not show it, since it stays when a key is brought back on purpose. So a deletion also leaves a
//! mark that names it, which only such a return removes. It is a file of its own, which no older backup can overwrite.

use std::path::{Path, PathBuf};

use chain::disk::folder_of;

use super::error::{KeyError, blame};
use super::files;
use super::finding::{keystore_paths, name_of, read_keystore};
use super::marks::{id_of, mark_of};
use crate::keystore::Keystore;

/// Marks a keystore and sets it aside, durably.
pub(super) fn delete(path: &Path) -> Result<(), KeyError> {
    if let (Ok(keystore), Ok(aside)) = (read_keystore(path), files::next_aside_name(path)) {
        // Keys must be able to leave a full disk.
        let _ = std::fs::write(mark_of(folder_of(path), &keystore), name_of(&aside));
    }
    files::set_aside(path).map_err(blame(path))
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
    for copy in keystore_paths(dir)?.iter().filter(is_a_copy) {
        files::set_aside(copy).map_err(blame(copy))?;
    }
    write()?;
    Ok(files::remove(&mark).map_err(blame(&mark))?)
}
