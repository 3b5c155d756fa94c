//! Tells an export that was killed before its file appeared from one whose file may be in use elsewhere.
//!
//! The file gets its name by a rename. So for as long as its draft is there, nobody has been given that history.

use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use signer::interchange::Interchange;

/// Beside the keystores, with the path of their last export's draft. Without it, a killed export counts as whole.
const NOTE: &str = ".sealcast-export";

/// Keep it until the draft has got its name, or is gone.
pub(super) struct UnderWay(PathBuf);

impl UnderWay {
    pub(super) fn note(keystores: &Path, draft: &Path) -> Self {
        let note = keystores.join(NOTE);
        let _ = std::path::absolute(draft)
            .and_then(|draft| chain::disk::write_atomically(&note, &draft.into_os_string().into_vec()));
        UnderWay(note)
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

/// If the last export from these keystores was killed, has `undo` take its history back, and removes its draft.
/// Call it before every export, since a later one could not be told from the killed one.
pub(super) fn clear(keystores: &Path, undo: impl FnOnce(Interchange) -> Result<()>) -> Result<()> {
    let Ok(draft) = fs::read(keystores.join(NOTE)).map(OsString::from_vec).map(PathBuf::from) else {
        return Ok(());
    };
    // Where a rename could replace another file, the name is given by a link.
    let has_no_name = fs::metadata(&draft).is_ok_and(|it| it.nlink() == 1);
    let bytes = fs::read(&draft).ok().filter(|_| has_no_name);
    // Keys must be able to leave a full disk, so a failure only leaves them retired.
    if bytes.and_then(|bytes| serde_json::from_slice(&bytes).ok()).is_some_and(|it| undo(it).is_ok()) {
        let _ = fs::remove_file(draft);
    }
    fs::remove_file(keystores.join(NOTE)).with_context(|| format!("cannot write to {}", keystores.display()))
}
