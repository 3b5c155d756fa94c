//! Tells a node's data folder from a remote signer's. One folder may serve both, at once or in turn.

use std::fs::{self, File, TryLockError};
use std::path::Path;

use anyhow::{Result, ensure};

/// Each running node has a share in its lock.
const NODE_LOCK: &str = "node.lock";
/// It is there from a remote signer's start until a node's.
const SIGNERS_MARK: &str = "signer-started-last";

/// Keep the result while the node runs. A node must start though its disk is full, so nothing here fails.
pub(super) fn note_node(data_dir: &Path) -> Option<File> {
    let _ = (fs::remove_file(data_dir.join(SIGNERS_MARK)), chain::disk::make_unsynced(data_dir, 0o700));
    File::create(data_dir.join(NODE_LOCK)).ok().filter(|file| file.lock_shared().is_ok())
}

pub(super) fn note_signer(data_dir: &Path) {
    let _ = File::create(data_dir.join(SIGNERS_MARK));
}

/// Fails unless a node will read what is written there.
pub(super) fn ensure_is_a_nodes(data_dir: &Path) -> Result<()> {
    let (name, mark, fix) =
        (data_dir.display(), data_dir.join(SIGNERS_MARK), "start the node, and give its --data-dir");
    ensure!(data_dir.is_dir(), "there is no folder {name}; {fix}");
    ensure!(
        data_dir.join("recent").exists() || !signer::record_dir(data_dir).exists(),
        "{name} is a signer's folder, and no node has run on it; {fix}"
    );
    let is_running = |lock: File| matches!(lock.try_lock(), Err(TryLockError::WouldBlock));
    ensure!(
        !mark.exists() || File::open(data_dir.join(NODE_LOCK)).is_ok_and(is_running),
        "{name} is a signer's folder now, as {} shows, and no node runs on it; {fix}",
        mark.display()
    );
    Ok(())
}
