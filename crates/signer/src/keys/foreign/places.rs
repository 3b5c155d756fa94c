//! Where other clients keep a keystore's password.

use std::path::{Component, Path, PathBuf, absolute};

use crate::keystore::Keystore;

/// The keystore's own folder, and the folders of passwords that clients make beside the one or two above it.
pub(super) fn usual_folders(keystore: &Path) -> Vec<PathBuf> {
    let keystore = absolute(keystore).unwrap_or_default();
    let above = keystore.ancestors().skip(1).take(3);
    let beside = above.flat_map(|it| ["secrets", "passwords", "local-passwords"].map(|name| it.join(name)));
    keystore.parent().map(PathBuf::from).into_iter().chain(beside).collect()
}

/// The file in `folder` with the password of the keystore at `path`. Lighthouse, Nimbus and Lodestar name it for the key,
/// as they do the keystore's folder. Teku, Charon and Web3Signer name it for the keystore, in the same subfolders.
/// Others have one for all.
pub(super) fn password_in(folder: &Path, path: &Path, keystore: &Keystore) -> Option<PathBuf> {
    let key = keystore.public_key().map(|key| PathBuf::from(key.to_string()));
    let by_key = key.into_iter().flat_map(|key| [key.clone(), key.with_extension("txt")]);
    let by_name = ["txt", "password"].into_iter().flat_map(|ending| tails(&path.with_extension(ending)));
    let by_folder = path.parent().and_then(Path::file_name).map(PathBuf::from);
    let for_all = ["password.txt", "secret"].map(PathBuf::from);
    let names = by_key.chain(by_name).chain(by_folder).chain(for_all);
    names.map(|name| folder.join(name)).find(|file| file.is_file())
}

/// `a/b/c`, `b/c` and `c` for `/a/b/c`: what is left of a path once a folder in it has moved.
pub(super) fn tails(path: &Path) -> Vec<PathBuf> {
    let parts = Vec::from_iter(path.components().filter(|part| matches!(part, Component::Normal(_))));
    (0..parts.len()).map(|skipped| PathBuf::from_iter(&parts[skipped..])).collect()
}
