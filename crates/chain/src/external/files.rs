//! The feed's JSON files: the latest seeds and values for a quick restart, and the changes that earlier releases saved.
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

use super::update::{EpochUpdate, SlotUpdate};
use crate::disk::make_unsynced;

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

    /// The changes that were saved in a file each, from number `first` up to the first that cannot be read.
    pub(super) fn changes_from(&self, first: usize) -> impl Iterator<Item = EpochUpdate> {
        (first..).map(|number| self.0.join(format!("change-{number:06}.json"))).map_while(|path| {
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
