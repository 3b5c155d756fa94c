//! The marks that a deletion leaves beside the keystores.

use std::io::ErrorKind;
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

/// Whether this keystore's key was deleted in `dir`, and what was set aside then is still there.
/// A mark that a full disk or a power cut has left empty counts, and so does another user's.
pub(super) fn is_deleted_in(dir: &Path, keystore: &Keystore) -> bool {
    match text::read(&mark_of(dir, keystore)) {
        Ok(aside) => dir.join(aside.trim_end_matches('\0')).symlink_metadata().is_ok(),
        Err(error) => error.kind() == ErrorKind::PermissionDenied,
    }
}

/// The same for the keystore at `path`, in its own folder.
pub(super) fn is_deleted(path: &Path, keystore: &Keystore) -> bool {
    is_deleted_in(folder_of(path), keystore)
}
