//! When `keys import` last brought each key to a folder. That tells a folder which was filled again on purpose, after its
//! keys' export, from a restored one.
//!
//! It is apart from the history, so that it needs no lock and stops no earlier release. Its loss lets no key sign.

use std::path::Path;

use rustc_hash::FxHashMap;
use types::PublicKeyBytes;

use crate::keys::{KeyError, blame, files};

pub(in crate::keys) const ADDED_FILE: &str = ".sealcast-added";

/// In Unix microseconds. The keys of one command have one time.
pub(super) type Added = FxHashMap<PublicKeyBytes, u64>;

pub(super) fn read(dir: &Path) -> Added {
    text::read(&dir.join(ADDED_FILE))
        .ok()
        .and_then(|json| serde_json::from_str(&json).ok())
        .unwrap_or_default()
}

pub(super) fn write(added: &Added, beside: &Path) -> Result<(), KeyError> {
    let json = serde_json::to_vec(added).expect("it is plain data");
    let path = beside.with_file_name(ADDED_FILE);
    files::replace_readable(&path, &json).map_err(blame(&path))
}
