//! Watches the network file, so that a running node takes the roster changes that are added to it.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use chain::Network;
use tracing::{info, warn};
use types::{Epoch, Slot};

use crate::Handle;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Runs until it is dropped. A file that will not do is reported once, and the node goes on as it was.
pub(crate) async fn run(handle: Handle, path: PathBuf) {
    let mut seen = None;
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let (handle, path) = (handle.clone(), path.clone());
        let look = move || {
            let stamp = Some(stamp(&path));
            if stamp != seen
                && let Err(problem) = take(&handle, &path)
            {
                warn!(problem, "the network file has changed and was not taken; the node goes on as it was");
            }
            stamp
        };
        seen = tokio::task::spawn_blocking(look).await.unwrap_or(seen);
    }
}

/// Differs once the file has been written, replaced or removed.
fn stamp(path: &Path) -> Option<(u64, u64, i64, i64)> {
    let file = path.metadata().ok()?;
    Some((file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
}

fn take(handle: &Handle, path: &Path) -> Result<(), String> {
    let (old, new) = (handle.schedule().network(), Network::load(path).map_err(|error| error.to_string())?);
    // The next slot may be prepared already.
    let begun = new.spec.epoch_of(handle.current_slot().map_or(Slot(0), |slot| slot + 1));
    let own_address = |network: &Network| {
        network
            .entry_of(&handle.peer_id(), Epoch::MAX)
            .filter(|entry| entry.active)
            .map(|entry| entry.address)
    };
    let moves_to = own_address(&new).filter(|address| Some(address) != own_address(&old).as_ref());
    let added = handle.schedule().update(new, begun);
    for epoch in added.map_err(|problem| format!("network file {}: {problem}", path.display()))? {
        if epoch > begun {
            info!(epoch, "the roster will change");
        } else {
            warn!(
                epoch,
                "a roster change came late, so votes may have been missed; it holds from the next slot to be prepared"
            );
        }
    }
    if let Some(address) = moves_to {
        warn!(%address, "this node gets a new address; unless it listens on that port already, restart it with --listen");
    }
    Ok(())
}
