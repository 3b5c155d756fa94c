//! The feed's JSON files: the latest seeds and values, notes on the log, its snapshot, and the changes that earlier releases saved.
//!
//! The chain can always send any of it again, so a file that is missing or damaged is only a gap to be filled. Each
//! begins with the hash of the rest, so that damage shows. Those of older releases have none.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, io};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tracing::warn;
use tree_hash::Hash256;
use types::Epoch;

use super::doubts::Doubts;
use super::snapshot::Snapshot;
use super::update::{EpochUpdate, SlotUpdate};
use crate::PeerId;
use crate::disk::{Draft, make_unsynced, sync_above, sync_folder};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Recent {
    /// Only earlier releases kept epochs here.
    pub epochs: Vec<EpochUpdate>,
    /// To be taken in this order.
    pub slots: Vec<SlotUpdate>,
}

#[derive(Debug)]
pub(super) struct Files {
    folder: PathBuf,
    is_folder_synced: AtomicBool,
}

impl Files {
    pub(super) fn new(dir: &Path) -> io::Result<Self> {
        make_unsynced(dir, 0o777).map(|()| Files { folder: dir.into(), is_folder_synced: false.into() })
    }

    pub(super) fn folder(&self) -> &Path {
        &self.folder
    }

    fn change_paths(&self, first: usize) -> impl Iterator<Item = PathBuf> {
        (first..).map(|number| self.folder.join(format!("change-{number:06}.json")))
    }

    /// The changes that were saved in a file each, from number `first` up to the first that cannot be read.
    pub(super) fn changes_from(&self, first: usize) -> impl Iterator<Item = EpochUpdate> {
        self.change_paths(first).map_while(|path| {
            let change = read(&path);
            if change.is_none() && path.exists() {
                warn!(file = %path.display(), "a saved change cannot be read; the chain must send it again, and all later ones");
            }
            change
        })
    }

    /// Removes those files, the last first, so that a crash leaves no gap. The next save syncs that.
    pub(super) fn remove_changes_from(&self, first: usize) -> io::Result<()> {
        let paths = Vec::from_iter(self.change_paths(first).take_while(|path| path.exists()));
        paths.into_iter().rev().try_for_each(fs::remove_file)
    }

    /// The held epochs that have no changes, and so are not in the log.
    pub(super) fn plain_epochs(&self) -> Vec<EpochUpdate> {
        read(&self.folder.join("epochs.json")).unwrap_or_default()
    }

    pub(super) fn save_plain_epochs(&self, epochs: &[EpochUpdate]) -> io::Result<()> {
        self.save(&self.folder.join("epochs.json"), &epochs)
    }

    pub(super) fn doubts(&self) -> Doubts {
        read(&self.folder.join("doubts.json")).unwrap_or_default()
    }

    pub(super) fn save_doubts(&self, doubts: &Doubts) -> io::Result<()> {
        self.save(&self.folder.join("doubts.json"), doubts)
    }

    /// The network file's active nodes when the change of this epoch was checked, if that kept the last node from leaving.
    /// It is not in the log, whose bytes must be the same under every release.
    pub(super) fn last_node_premise(&self, epoch: Epoch) -> Option<BTreeSet<PeerId>> {
        read(&self.last_node_path(epoch))?
    }

    pub(super) fn save_last_node_premise(
        &self,
        epoch: Epoch,
        active: Option<BTreeSet<PeerId>>,
    ) -> io::Result<()> {
        let path = self.last_node_path(epoch);
        if active.is_some() || path.exists() { self.save(&path, &active) } else { Ok(()) }
    }

    fn last_node_path(&self, epoch: Epoch) -> PathBuf {
        self.folder.join(format!("last-node-{epoch}.json"))
    }

    fn save(&self, path: &Path, data: &impl Serialize) -> io::Result<()> {
        Draft::named(&path.with_extension("draft"), path, 0o666)?
            .with(&hashed(data)?)?
            .replace(sync_folder)?;
        if !self.is_folder_synced.load(Ordering::Relaxed) {
            sync_above(&self.folder)?;
            self.is_folder_synced.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    pub(super) fn recent(&self) -> Recent {
        read(&self.folder.join("recent.json")).unwrap_or_default()
    }

    /// Not synced: the signer is using the disk at this moment, and the chain posts the running slot again anyway.
    pub(super) fn save_recent(&self, recent: &Recent) -> io::Result<()> {
        self.save_unsynced("recent.json", recent)
    }

    pub(super) fn snapshot(&self) -> Option<Snapshot> {
        read(&self.folder.join("snapshot.json"))
    }

    /// Not synced: without it, a start only takes longer.
    pub(super) fn save_snapshot(&self, snapshot: &Snapshot) -> io::Result<()> {
        self.save_unsynced("snapshot.json", snapshot)
    }

    fn save_unsynced(&self, name: &str, data: &impl Serialize) -> io::Result<()> {
        let path = self.folder.join(name);
        let draft = path.with_extension("draft");
        fs::write(&draft, hashed(data)?)?;
        fs::rename(draft, path)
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
