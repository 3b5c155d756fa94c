//! The marks that a deletion leaves beside the keystores.

use std::path::{Path, PathBuf};

use chain::disk::folder_of;
use types::PublicKeyBytes;

use super::files;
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

pub(super) fn has_a_mark(dir: &Path, key: &PublicKeyBytes) -> bool {
    dir.join(format!("{MARK}{key}")).exists()
}

pub(super) fn is_a_mark(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(MARK))
}

/// Where the Keymanager API of every release keeps this key.
pub(super) fn posted_as(dir: &Path, keystore: &Keystore) -> Option<PathBuf> {
    Some(dir.join(format!("{}.json", keystore.public_key()?)))
}

/// How a mark names a decoy.
pub(super) fn line_for(decoy: &Path) -> Option<String> {
    files::identity_of(decoy).map(|(inode, born)| format!("{inode} {born}"))
}

/// If this keystore's key is deleted in `dir`, its mark's two lines: what was set aside, which is still there, and the
/// decoy, which has not become the key's keystore. A mark that a full disk or a power cut has left empty counts.
pub(super) fn mark_in(dir: &Path, keystore: &Keystore) -> Option<(String, String)> {
    let mark = text::read(&mark_of(dir, keystore)).ok()?;
    let mut lines = mark.trim_end_matches('\0').lines().map(String::from);
    let (aside, decoy) = (lines.next().unwrap_or_default(), lines.next().unwrap_or_default());
    let was_posted = posted_as(dir, keystore).and_then(|it| line_for(&it)).is_some_and(|it| it == decoy);
    (dir.join(&aside).symlink_metadata().is_ok() && !was_posted).then_some((aside, decoy))
}

/// Whether the key of the keystore at `path` is deleted in that folder.
pub(super) fn is_deleted(path: &Path, keystore: &Keystore) -> bool {
    mark_in(folder_of(path), keystore).is_some()
}
