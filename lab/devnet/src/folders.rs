//! Where a run keeps its files.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// The three folders of a run, which may be one. All paths are absolute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Folders {
    /// What is small and worth collecting: the report or summary, and `nodes.json`.
    pub(super) out: PathBuf,
    /// The nodes' disks and logs, and the files that they start from.
    pub(super) data: PathBuf,
    /// The raw records.
    pub(super) records: PathBuf,
}

impl Folders {
    pub(super) fn manifest(&self) -> PathBuf {
        self.data.join("devnet.json")
    }

    pub(super) fn network(&self) -> PathBuf {
        self.data.join("network.toml")
    }

    /// The bearer token of the APIs that are open to other hosts.
    pub(super) fn token(&self) -> PathBuf {
        self.data.join("api.token")
    }

    pub(super) fn lifeline(&self) -> PathBuf {
        self.data.join("launcher.lock")
    }

    /// Says which run the records are of, and when its launcher was last alive.
    pub(super) fn heartbeat(&self) -> PathBuf {
        self.records.join("launcher.heartbeat")
    }

    pub(super) fn record_files(&self) -> PathBuf {
        self.records.join(check::files::RECORDS)
    }

    pub(super) fn node(&self, id: u32) -> NodeFolder {
        NodeFolder(self.data.join(format!("node-{id}")))
    }
}

/// One node's files.
pub(super) struct NodeFolder(PathBuf);

impl NodeFolder {
    pub(super) fn path(&self) -> &Path {
        &self.0
    }

    /// All that the node itself keeps.
    pub(super) fn disk(&self) -> PathBuf {
        self.0.join("disk")
    }

    /// The copy of the disk that the plan's fault of this index brings back.
    pub(super) fn old_disk(&self, fault: usize) -> PathBuf {
        self.0.join(format!("disk-before-fault-{fault}"))
    }

    /// Keystores and their passwords, which an old or empty disk leaves as they are.
    pub(super) fn keys(&self) -> PathBuf {
        self.0.join("keys")
    }

    pub(super) fn identity(&self) -> PathBuf {
        self.0.join("identity")
    }

    pub(super) fn log(&self) -> PathBuf {
        self.0.join("log")
    }

    /// Why the launcher's reads of its aggregates failed, if any did.
    pub(super) fn failed_reads(&self) -> PathBuf {
        self.0.join("failed-reads")
    }

    pub(super) fn birth(&self) -> PathBuf {
        self.0.join("pid")
    }

    /// A few figures of the last slot, for the launcher's progress line.
    pub(super) fn slot_stats(&self) -> PathBuf {
        self.0.join("last-slot.json")
    }
}
