//! Keeps a deleted key from signing when a restore or a script puts its keystore back beside `NAME.deleted`.
//!
//! That file alone does not show it, since it stays when a key is brought back on purpose. So a deletion also leaves an
//! empty mark, which only such a return removes. It is a file of its own, which no older backup can overwrite.

use std::path::{Path, PathBuf};

use chain::disk::folder_of;

use super::error::{KeyError, blame};
use super::files;
use super::finding::{entries_of, is_hidden, keystore_paths, read_keystore};
use crate::keystore::Keystore;

const MARK: &str = "gone";

pub(super) const DELETED: &str = "its key was deleted here, and may be signing elsewhere; remove this copy, or once no \
                                  other signer has the key, give it alone to `sealcast keys import`";

/// The same for all of a folder's keystores that state one key.
fn mark_of(dir: &Path, keystore: &Keystore) -> PathBuf {
    let name =
        keystore.public_key().map_or_else(|| keystore.fingerprint().to_string(), |key| key.to_string());
    dir.join(format!(".{name}.{MARK}"))
}

fn has_mark(path: &Path, mark: &Path) -> bool {
    read_keystore(path).is_ok_and(|it| mark_of(folder_of(mark), &it) == mark)
}

pub(super) fn is_a_mark(path: &Path) -> bool {
    is_hidden(path) && path.extension().is_some_and(|it| it == MARK)
}

/// Marks a keystore and sets it aside, durably.
pub(super) fn delete(path: &Path) -> Result<(), KeyError> {
    if let Ok(keystore) = read_keystore(path) {
        // Keys must be able to leave a full disk.
        let _ = std::fs::write(mark_of(folder_of(path), &keystore), "");
    }
    files::set_aside(path).map_err(blame(path))
}

/// Whether the key of the keystore at `path` was deleted in that folder, and what was set aside then is still there.
pub(super) fn is_deleted(path: &Path, keystore: &Keystore) -> bool {
    let mark = mark_of(folder_of(path), keystore);
    let is_set_aside = |path: PathBuf| {
        path.extension().is_some_and(|it| it.to_string_lossy().starts_with("deleted"))
            && has_mark(&path, &mark)
    };
    mark.exists()
        && (files::aside_names(path).take(1).any(is_set_aside)
            || entries_of(folder_of(path)).into_iter().flatten().any(is_set_aside))
}

/// Call it before this keystore is added to `dir`. Copies that have come since the deletion are set aside, as they may
/// need another password.
pub fn undelete(dir: &Path, keystore: &Keystore) -> Result<(), KeyError> {
    let mark = mark_of(dir, keystore);
    if mark.exists() {
        for copy in keystore_paths(dir)?.iter().filter(|path| has_mark(path, &mark)) {
            files::set_aside(copy).map_err(blame(copy))?;
        }
        files::remove(&mark).map_err(blame(&mark))?;
    }
    Ok(())
}
