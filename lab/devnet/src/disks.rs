//! Old and empty disks. A node's disk is a folder; its keys are not in it, so it keeps them.

use std::io;
use std::path::Path;

/// Makes `to` a copy of `from`. A folder that does not exist is copied as an empty one.
pub(super) fn replace(to: &Path, from: &Path) -> io::Result<()> {
    wipe(to)?;
    if !from.exists() {
        return Ok(());
    }
    for entry in from.read_dir()? {
        let entry = entry?;
        let copy = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            replace(&copy, &entry.path())?;
        } else {
            std::fs::copy(entry.path(), copy)?;
        }
    }
    Ok(())
}

/// Leaves an empty folder.
pub(super) fn wipe(folder: &Path) -> io::Result<()> {
    if folder.exists() {
        std::fs::remove_dir_all(folder)?;
    }
    std::fs::create_dir_all(folder)
}
