//! Syncs files, on a thread of its own so that a slow sync holds up no write. One sync serves all who wait.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};

use tokio::sync::oneshot;
use tracing::{info, warn};

/// Files that are written, and who waits for them.
pub(super) struct Unsynced {
    pub(super) files: BTreeSet<PathBuf>,
    /// Set if a sync fails. The system may then have dropped those lines, and a later sync would not say so.
    pub(super) is_spoilt: Arc<AtomicBool>,
    pub(super) synced: oneshot::Sender<()>,
}

type Sync = Box<dyn FnMut(&Path) -> io::Result<()> + Send>;

pub(super) struct Syncer {
    /// Takes a file or a folder. Tests give a disk that loses its power.
    pub(super) sync: Sync,
    /// Whether a file's name, or a folder's above it, may not be synced yet.
    pub(super) has_new_names: Arc<AtomicBool>,
    /// Cleared whenever the disk has answered.
    pub(super) is_stuck: Arc<AtomicBool>,
    /// What a failure costs, for the log.
    cost: &'static str,
}

impl Syncer {
    pub(super) fn new(cost: &'static str) -> Self {
        let sync = Box::new(|path: &Path| File::open(path)?.sync_all());
        Self { sync, has_new_names: Arc::new(true.into()), is_stuck: Arc::default(), cost }
    }

    pub(super) fn run(mut self, waiting: mpsc::Receiver<Unsynced>) {
        let mut is_failing = false;
        while let Ok(first) = waiting.recv() {
            let all = Vec::from_iter([first].into_iter().chain(waiting.try_iter()));
            let outcome = self.sync_all(all.iter().flat_map(|it| &it.files).collect());
            self.is_stuck.store(false, Ordering::Relaxed);
            for Unsynced { is_spoilt, synced, .. } in all {
                is_spoilt.fetch_or(outcome.is_err(), Ordering::Relaxed);
                if !is_spoilt.load(Ordering::Relaxed) {
                    let _ = synced.send(());
                }
            }
            match (&outcome, std::mem::replace(&mut is_failing, outcome.is_err())) {
                (Err(error), false) => {
                    warn!(%error, "cannot sync, so {}; check data_dir", self.cost)
                }
                (Ok(()), true) => info!("recent votes and slots are synced again"),
                _ => {}
            }
        }
    }

    fn sync_all(&mut self, files: BTreeSet<&PathBuf>) -> io::Result<()> {
        files.iter().try_for_each(|file| (self.sync)(file))?;
        let Some(folder) = files.first().map(|file| chain::disk::folder_of(file)) else { return Ok(()) };
        if !self.has_new_names.swap(false, Ordering::Relaxed) {
            return Ok(());
        }
        let synced = (self.sync)(folder).and_then(|()| chain::disk::sync_above(folder));
        synced.inspect_err(|_| self.has_new_names.store(true, Ordering::Relaxed))
    }
}
