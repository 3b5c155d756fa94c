//! The marks that a deletion leaves beside the keystores.

use std::path::{Path, PathBuf};

use chain::disk::folder_of;

use crate::keystore::Keystore;

const MARK: &str = "sealcast-gone-";

pub(super) const DELETED: &str = "its key was deleted here, and may be signing elsewhere; remove this copy, or once no \
                                  other signer has the key, give it alone to `sealcast keys import`";

/// The same for all keystores that state one key.
pub(super) fn id_of(keystore: &Keystore) -> String {
    keystore.public_key().map_or_else(|| keystore.fingerprint().to_string(), |key| key.to_string())
}

pub(super) fn mark_of(dir: &Path, keystore: &Keystore) -> PathBuf {
    dir.join(format!("{MARK}{}", id_of(keystore)))
}

pub(super) fn is_a_mark(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(MARK))
}

/// The files that the mark of this keystore's key names: what was set aside, and then perhaps a decoy. None unless all are
/// still there. A mark that a full disk or a power cut has left empty counts.
pub(super) fn named_by_mark(dir: &Path, keystore: &Keystore) -> Option<Vec<String>> {
    let mark = text::read(&mark_of(dir, keystore)).ok()?;
    let names = Vec::from_iter(mark.trim_end_matches('\0').lines().map(String::from));
    names.iter().all(|name| dir.join(name).exists()).then_some(names)
}

/// Whether the key of the keystore at `path` was deleted in that folder, and has not been brought back.
pub(super) fn is_deleted(path: &Path, keystore: &Keystore) -> bool {
    named_by_mark(folder_of(path), keystore).is_some()
}
