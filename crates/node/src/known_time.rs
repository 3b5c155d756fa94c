//! Keeps what a node has learnt of the time until its machine reboots, so that a restart needs no peer.
//!
//! The note in `data_dir` says when the machine booted, by the peers' clocks or the operator's word, and names that boot.
//! With the kernel's count since then it gives the time, whatever has become of the clock. An old copy of it is as true as
//! the last, and after a reboot or on another machine it says nothing. So a restored machine must be told anew.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use signer::{Backing, PeersClocks};
use tokio::task::spawn_blocking;
use tracing::warn;

use crate::Handle;
use crate::clock::BootTime;

const FILE: &str = "known-time";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A smaller change is not worth a write.
const GRAIN: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
struct Note {
    boot_id: String,
    booted_at: BootTime,
}

fn boot_id() -> Result<String> {
    Ok(text::read(Path::new(BOOT_ID)).with_context(|| format!("cannot read {BOOT_ID}"))?.trim().into())
}

/// Tells the node on `data_dir`, which need not be running, that the Unix time is `now`.
pub fn confirm(data_dir: &Path, now: Duration) -> Result<()> {
    write(data_dir, BootTime::if_it_is(now))
}

/// The Unix time by the note in `data_dir`, if that is of this boot.
pub fn noted(data_dir: &Path) -> Option<Duration> {
    read(data_dir).map(BootTime::now)
}

/// It is not synced, since it is worth nothing after a power cut.
fn write(data_dir: &Path, booted_at: BootTime) -> Result<()> {
    let (file, note) = (data_dir.join(FILE), serde_json::to_vec(&Note { boot_id: boot_id()?, booted_at })?);
    let written = chain::disk::make_unsynced(data_dir, 0o700).and_then(|()| std::fs::write(&file, note));
    written.with_context(|| format!("cannot write {}", file.display()))
}

fn read(data_dir: &Path) -> Option<BootTime> {
    let note: Note = serde_json::from_slice(&std::fs::read(data_dir.join(FILE)).ok()?).ok()?;
    (note.boot_id == boot_id().ok()?).then_some(note.booted_at)
}

/// Writes the note while enough peers tell the time, and else reads it. A node's own clock never goes into it.
pub(crate) async fn keep(node: Handle, data_dir: PathBuf) {
    let mut written: Option<BootTime> = None;
    let dir = data_dir.clone();
    let noted = spawn_blocking(move || read(&dir)).await;
    *node.0.booted_at.lock() = noted.ok().flatten();
    loop {
        let (told, dir) = (node.peers_clocks().told(), data_dir.clone());
        let is_from_peers = |it: &PeersClocks| it.backing > Backing::Few && it.age.is_some();
        let learnt = told.filter(is_from_peers).map(|clocks| clocks.latest);
        match learnt.map(BootTime::if_it_is) {
            Some(new) if written.is_some_and(|old| old.now().abs_diff(new.now()) < GRAIN) => {}
            Some(new) => {
                (*node.0.booted_at.lock(), written) = (Some(new), Some(new));
                if let Ok(Err(error)) = spawn_blocking(move || write(&dir, new)).await {
                    warn!(
                        error = format!("{error:#}"),
                        "after a restart, signers will wait for a peer's time"
                    );
                }
            }
            None => {
                if let Ok(Some(noted)) = spawn_blocking(move || read(&dir)).await {
                    *node.0.booted_at.lock() = Some(noted);
                }
            }
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_gives_the_time_only_in_the_boot_that_wrote_it() {
        let (folder, then) = (tempfile::tempdir().unwrap(), Duration::from_secs(1_700_000_000));
        assert!(read(folder.path()).is_none());
        confirm(folder.path(), then).unwrap();
        assert!((then..then + Duration::from_secs(60)).contains(&read(folder.path()).unwrap().now()));

        let file = folder.path().join(FILE);
        let note = text::read(&file).unwrap();
        for other in [&note.replace(&boot_id().unwrap(), "an earlier boot"), &note[..note.len() - 1]] {
            std::fs::write(&file, other).unwrap();
            assert!(read(folder.path()).is_none(), "{other}");
        }
    }
}
