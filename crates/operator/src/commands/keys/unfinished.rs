//! Tells an export that was killed before its file appeared from one whose file may be in use elsewhere.
//!
//! The file gets its name by a rename. So for as long as its draft is there, nobody has been given that history.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use types::PublicKeyBytes;

/// Beside the keystores. Without it, a killed export counts as whole.
const NOTE: &str = ".sealcast-export";
/// There too. Without it, the keys that a killed export has stopped count as having left at another signer.
const STOPPING_NOTE: &str = ".sealcast-stopping";

#[derive(Serialize, Deserialize)]
pub(super) struct Export {
    /// An absolute path.
    pub draft: PathBuf,
    /// The one that it has left in the data folder.
    pub stamp: String,
    /// The keys that could sign on that folder until then.
    pub stopped: Vec<PublicKeyBytes>,
}

/// Keep it until the draft has got its name, or is gone.
pub(super) struct UnderWay(PathBuf);

impl UnderWay {
    pub(super) fn note(keystores: &Path, export: &Export) -> Self {
        let note = keystores.join(NOTE);
        let _ = serde_json::to_vec(export).map(|json| chain::disk::write_atomically(&note, &json));
        UnderWay(note)
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

/// The times at which exports that have given out no file stopped keys in a shared record. Such keys have gone nowhere.
pub(super) struct Stopping {
    note: PathBuf,
    pub times: Vec<u64>,
}

impl Stopping {
    /// Adds one. That shows too that the keystores' folder can be written, so call it before any key is stopped.
    pub(super) fn at(keystores: &Path, time: u64) -> Result<Self> {
        let note = keystores.join(STOPPING_NOTE);
        let earlier = fs::read(&note).ok().and_then(|json| serde_json::from_slice(&json).ok());
        let times = [earlier.unwrap_or_default(), vec![time]].concat();
        chain::disk::write_atomically(&note, &serde_json::to_vec(&times)?).with_context(|| {
            format!("cannot write to {}, so nothing is exported, and no key has stopped", keystores.display())
        })?;
        Ok(Stopping { note, times })
    }

    /// Call it once the file is out. If the note stays, the keys still count as retired by that export.
    pub(super) fn end(self) {
        let _ = fs::remove_file(self.note);
    }
}

/// If the last export from these keystores was killed, has `undo` take it back, and removes its draft.
pub(super) fn clear(keystores: &Path, undo: impl FnOnce(&Export) -> Result<()>) -> Result<()> {
    let Ok(json) = fs::read(keystores.join(NOTE)) else { return Ok(()) };
    // Where a rename could replace another file, the name is given by a link. And keys must be able to leave a full disk,
    // so a failure only leaves them retired.
    if let Ok(export) = serde_json::from_slice::<Export>(&json)
        && fs::metadata(&export.draft).is_ok_and(|it| it.nlink() == 1)
        && undo(&export).is_ok()
    {
        let _ = fs::remove_file(export.draft);
    }
    fs::remove_file(keystores.join(NOTE)).with_context(|| format!("cannot write to {}", keystores.display()))
}
