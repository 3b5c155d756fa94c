//! When keys were last brought to a folder on purpose. That tells a folder which was filled again after its keys' export
//! from a restored one, and from a copy of their next signer's.
//!
//! It is apart from the history, so that it needs no lock and stops no earlier release. Its loss lets no key sign.
//! Beside a record, it has when an earlier release's export was copied there.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use types::PublicKeyBytes;

use crate::keys::{KeyError, blame, files};

pub(in crate::keys) const ADDED_FILE: &str = ".sealcast-added";

/// Its [identity](files::identity_of), or else its inode and its device.
type FolderId = (u64, u64);

fn id_of(dir: &Path) -> FolderId {
    files::identity_of(dir).or_else(|| dir.metadata().ok().map(|it| (it.ino(), it.dev()))).unwrap_or_default()
}

/// The keys that one command brought.
#[derive(Serialize, Deserialize)]
pub(super) struct Arrival {
    /// In Unix microseconds.
    pub(super) time: u64,
    folder: FolderId,
    /// Whether it was an import of history, which holds only while the folder has that history.
    pub(super) is_by_history: bool,
    pub(super) keys: Vec<PublicKeyBytes>,
}

/// See the [module](self).
pub(super) struct Added {
    file: PathBuf,
    folder: FolderId,
    /// Oldest first. Each is the latest of some key.
    pub(super) arrivals: Vec<Arrival>,
    /// Each key's place among those.
    latest: FxHashMap<PublicKeyBytes, usize>,
}

fn latest_among(arrivals: &[Arrival]) -> FxHashMap<PublicKeyBytes, usize> {
    arrivals.iter().enumerate().flat_map(|(at, it)| it.keys.iter().map(move |key| (*key, at))).collect()
}

impl Added {
    pub(super) fn read(dir: &Path) -> Self {
        let (file, folder) = (dir.join(ADDED_FILE), id_of(dir));
        let arrivals: Vec<_> =
            text::read(&file).ok().and_then(|json| serde_json::from_str(&json).ok()).unwrap_or_default();
        Added { file, folder, latest: latest_among(&arrivals), arrivals }
    }

    /// When the key last came, and whether that was to this very folder.
    pub(super) fn of(&self, key: &PublicKeyBytes) -> Option<(u64, bool)> {
        self.latest.get(key).map(|at| &self.arrivals[*at]).map(|it| (it.time, it.folder == self.folder))
    }

    pub(super) fn note(
        &mut self,
        keys: &[PublicKeyBytes],
        time: u64,
        is_by_history: bool,
    ) -> Result<(), KeyError> {
        if keys.is_empty() {
            return Ok(());
        }
        self.arrivals.push(Arrival { time, folder: self.folder, is_by_history, keys: keys.into() });
        let (needed, mut places) = (FxHashSet::from_iter(latest_among(&self.arrivals).into_values()), 0..);
        self.arrivals.retain(|_| places.next().is_some_and(|at| needed.contains(&at)));
        self.latest = latest_among(&self.arrivals);
        let json = serde_json::to_vec(&self.arrivals).expect("it is plain data");
        files::replace_readable(&self.file, &json).map_err(blame(&self.file))
    }
}
