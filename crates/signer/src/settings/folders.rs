//! Where things are in a data folder.

use std::path::{Path, PathBuf};

/// The record's folder inside a data folder. Node and signer agree on it, so its lock keeps them apart.
pub fn record_dir(data_dir: &Path) -> PathBuf {
    data_dir.join("signer")
}
