//! A node's [note of the time](signer::known_time), by which a restart needs no peer.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use signer::beat::next_beat;
use signer::known_time::{BootTime, LOOK_EVERY};
use signer::{Backing, CLOCK_MARGIN, PeersClocks, PeersTime, record_dir};
use tokio::task::spawn_blocking;
use tracing::warn;

use crate::Handle;

/// Tells the node on `data_dir`, which need not be running, that the Unix time is `now`.
pub fn confirm(data_dir: &Path, now: Duration) -> Result<()> {
    write(data_dir, BootTime::if_it_is(now))
}

/// The Unix time by what the node or the remote signer on `data_dir` was told in this boot.
pub fn noted(data_dir: &Path) -> Option<Duration> {
    let notes = [data_dir, &record_dir(data_dir)].map(BootTime::read);
    notes.into_iter().flatten().filter(|it| !it.is_own_clock).map(BootTime::now).max()
}

fn write(data_dir: &Path, booted_at: BootTime) -> Result<()> {
    chain::disk::make_unsynced(data_dir, 0o700)
        .with_context(|| format!("cannot make {}", data_dir.display()))?;
    booted_at.write(data_dir)
}

/// Reads the note, and writes it while enough peers tell the time. A node that is the whole roster writes its own clock,
/// but never over another's word.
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
        let learnt = match node.peers_clocks() {
            // With another's word from this boot, a lone node has been told.
            PeersTime::Alone => Some(BootTime::by_own_clock(node.clock().unix_time())),
            told => told.told().filter(is_from_peers).map(time_by).map(BootTime::if_it_is),
        };
        match learnt {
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
        next_beat(LOOK_EVERY).await;
    }
}
