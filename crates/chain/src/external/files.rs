//! The feed's state on disk: each change for ever, and the latest seeds and values for a quick restart.
//!
//! The chain can always send any of it again, so a file that is missing or damaged is only a gap to be filled. Each
//! begins with the hash of the rest, so that damage shows. Those of older releases have none.

use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tracing::warn;
use tree_hash::Hash256;

use super::{EpochUpdate, SlotUpdate};
use crate::disk::{make_unsynced, sync_above, write_atomically};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Recent {
    /// Only those without changes.
    pub epochs: Vec<EpochUpdate>,
    pub slots: Vec<SlotUpdate>,
}

#[derive(Debug)]
pub(super) struct Files(PathBuf);

impl Files {
    pub(super) fn new(dir: &Path) -> io::Result<Self> {
        make_unsynced(dir, 0o777).map(|()| Files(dir.into()))
    }

    fn change(&self, number: u64) -> PathBuf {
        self.0.join(format!("change-{number:06}.json"))
    }

    /// In order, up to the first that cannot be read.
    pub(super) fn changes(&self) -> impl Iterator<Item = EpochUpdate> {
        // An earlier life may have been killed between naming its last change and syncing that name.
        if self.change(0).exists()
            && let Err(error) = fs::File::open(&self.0).and_then(|folder| folder.sync_all())
        {
            warn!(folder = %self.0.display(), %error, "cannot sync the chain's changes; check the disk");
        }
        (0..).map(|number| self.change(number)).map_while(|path| {
            let change = read(&path);
            if change.is_none() && path.exists() {
                warn!(file = %path.display(), "a saved change cannot be read; the chain must send it again, and all later ones");
            }
            change
        })
    }

    pub(super) fn recent(&self) -> Recent {
        read(&self.0.join("recent.json")).unwrap_or_default()
    }

    pub(super) fn save_change(&self, update: &EpochUpdate) -> io::Result<()> {
        if update.changes_before == 0 {
            sync_above(&self.0)?;
        }
        write_atomically(&self.change(update.changes_before), &hashed(update)?)
    }

    /// Not synced: the signer is using the disk at this moment, and losing it costs only a resend.
    pub(super) fn save_recent(&self, recent: &Recent) -> io::Result<()> {
        let draft = self.0.join("recent.draft");
        fs::write(&draft, hashed(recent)?)?;
        fs::rename(draft, self.0.join("recent.json"))
    }
}

/// All of a file that comes before `data`. The file is JSON too.
fn heading(data: &[u8]) -> String {
    format!(r#"{{"sha256":"{:x}","data":"#, Hash256::new(Sha256::digest(data).into()))
}

fn hashed(data: &impl Serialize) -> io::Result<Vec<u8>> {
    let data = serde_json::to_vec(data)?;
    Ok([heading(&data).as_bytes(), &data, b"}"].concat())
}

/// A damaged file cannot pass for one without a hash, since it lacks that one's fields.
fn read<T: DeserializeOwned>(path: &Path) -> Option<T> {
    let file = fs::read(path).ok()?;
    let data = file.get(heading(&[]).len()..).and_then(|rest| rest.strip_suffix(b"}"));
    serde_json::from_slice(data.filter(|data| file.starts_with(heading(data).as_bytes())).unwrap_or(&file))
        .ok()
}
