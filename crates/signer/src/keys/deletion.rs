//! Keeps a deleted key from signing when a restore or a script puts its keystore back beside `NAME.deleted`.
//!
//! That file alone does not show it, since it stays when a key is brought back on purpose. So a deletion also leaves a
//! mark that names it, which only such a return removes. It is a file of its own, which no older backup can overwrite.

use std::path::{Path, PathBuf};

use chain::disk::folder_of;

use super::error::{KeyError, blame};
use super::files;
use super::finding::{keystore_paths, name_of, read_keystore};
use crate::keystore::Keystore;

const MARK: &str = "sealcast-gone-";

pub(super) const DELETED: &str = "its key was deleted here, and may be signing elsewhere; remove this copy, or once no \
                                  other signer has the key, give it alone to `sealcast keys import`";

/// The same for all keystores that state one key.
fn id_of(keystore: &Keystore) -> String {
    keystore.public_key().map_or_else(|| keystore.fingerprint().to_string(), |key| key.to_string())
}

fn mark_of(dir: &Path, keystore: &Keystore) -> PathBuf {
    dir.join(format!("{MARK}{}", id_of(keystore)))
}

pub(super) fn is_a_mark(path: &Path) -> bool {
    name_of(path).starts_with(MARK)
}

/// Marks a keystore and sets it aside, durably.
pub(super) fn delete(path: &Path) -> Result<(), KeyError> {
    if let (Ok(keystore), Ok(aside)) = (read_keystore(path), files::next_aside_name(path)) {
        // Keys must be able to leave a full disk.
        let _ = std::fs::write(mark_of(folder_of(path), &keystore), name_of(&aside));
    }
    files::set_aside(path).map_err(blame(path))
}

/// Whether the key of the keystore at `path` was deleted in that folder, and what was set aside then is still there.
/// A mark that a full disk or a power cut has left empty counts.
pub(super) fn is_deleted(path: &Path, keystore: &Keystore) -> bool {
    let dir = folder_of(path);
    text::read(&mark_of(dir, keystore)).is_ok_and(|aside| dir.join(aside.trim_end_matches('\0')).exists())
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
