//! Writes the files that `sealcast sim` leaves.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};

/// Returns the path, for printing.
pub(super) fn save(path: &Path, text: &str) -> Result<String> {
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path.display().to_string())
}
