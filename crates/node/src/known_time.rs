//! A node's [note of the time](signer::known_time), by which a restart needs no peer.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use signer::known_time::{BootTime, LOOK_EVERY};
use signer::{Backing, CLOCK_MARGIN, PeersClocks, record_dir};
use tokio::task::spawn_blocking;
use tracing::warn;

use crate::Handle;

/// Tells the node on `data_dir`, which need not be running, that the Unix time is `now`.
pub fn confirm(data_dir: &Path, now: Duration) -> Result<()> {
    write(data_dir, BootTime::if_it_is(now))
}

/// The Unix time by what the node or the remote signer on `data_dir` was told in this boot.
pub fn noted(data_dir: &Path) -> Option<Duration> {
    [data_dir, &record_dir(data_dir)].into_iter().filter_map(BootTime::read).map(BootTime::now).max()
}

fn write(data_dir: &Path, booted_at: BootTime) -> Result<()> {
    chain::disk::make_unsynced(data_dir, 0o700)
        .with_context(|| format!("cannot make {}", data_dir.display()))?;
    booted_at.write(data_dir)
}

/// Reads the note, and writes it while enough peers tell the time. A node's own clock alone never goes into it.
pub(crate) async fn keep(node: Handle, data_dir: PathBuf) {
    // The note serves for both ends of the time, so slow answers will not do.
    let is_from_peers = |it: &PeersClocks| {
        it.backing > Backing::Few && it.age.is_some() && it.latest.saturating_sub(it.earliest) <= CLOCK_MARGIN
    };
    // If the answers are evenly split, the two ends cross, and the half that agrees with our clock is believed.
    let time_by = |it: PeersClocks| it.earliest.min(node.clock().unix_time()).max(it.latest);
    let mut has_warned = false;
    loop {
        // The operator may confirm the time at any moment.
        let dir = data_dir.clone();
        let noted = spawn_blocking(move || BootTime::read(&dir)).await.ok().flatten();
        noted.inspect(|noted| *node.0.booted_at.lock() = Some(*noted));
        match node.peers_clocks().told().filter(is_from_peers).map(time_by).map(BootTime::if_it_is) {
            Some(new) if new.differs_from(noted) => {
                *node.0.booted_at.lock() = Some(new);
                let dir = data_dir.clone();
                match spawn_blocking(move || write(&dir, new)).await {
                    Ok(Ok(())) => has_warned = false,
                    Ok(Err(error)) if !std::mem::replace(&mut has_warned, true) => {
                        warn!(
                            error = format!("{error:#}"),
                            "after a restart, signers will wait for a peer's time"
                        )
                    }
                    _ => {}
                }
            }
            _ => {}
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
