//! Watches the network file, so that a running node takes the roster changes that are added to it.

use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use chain::{Network, NetworkError};
use signer::beat::next_beat;
use tracing::{info, warn};
use types::{Epoch, Slot};

use crate::Handle;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Runs until it is dropped. A file that will not do is reported once, and the node goes on as it was.
pub(crate) async fn run(handle: Handle, path: PathBuf, listen: Option<SocketAddr>) {
    let mut watch = Watch { handle, path, listen, seen: None, is_unread: false };
    loop {
        next_beat(LOOK_EVERY).await;
        let mut next = watch.clone();
        let look = move || {
            next.look(Network::load);
            next
        };
        watch = tokio::task::spawn_blocking(look).await.unwrap_or(watch);
    }
}

/// Differs once the file has been written, replaced or removed.
type Stamp = Option<(u64, u64, i64, i64)>;

fn stamp(path: &Path) -> Stamp {
    let file = path.metadata().ok()?;
    Some((file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
}

#[derive(Clone)]
struct Watch {
    handle: Handle,
    path: PathBuf,
    /// If it is set, the node does not follow its port on the roster.
    listen: Option<SocketAddr>,
    seen: Option<Stamp>,
    /// Whether that version could not be read, which says nothing of the next try.
    is_unread: bool,
}

impl Watch {
    fn look(&mut self, load: impl FnOnce(&Path) -> Result<Network, NetworkError>) {
        let stamp = Some(stamp(&self.path));
        let is_new = std::mem::replace(&mut self.seen, stamp) != stamp;
        if !is_new && !self.is_unread {
            return;
        }
        let loaded = load(&self.path);
        self.is_unread = matches!(loaded, Err(NetworkError::Io { .. }));
        let problem = match loaded {
            Ok(network) => self.take(network).err(),
            Err(NetworkError::Io { path, error }) => is_new.then(|| {
                format!("network file {}: {error}; it is taken once it can be read", path.display())
            }),
            Err(error) => Some(error.to_string()),
        };
        if let Some(problem) = problem {
            warn!(problem, "the network file has changed and was not taken; the node goes on as it was");
        }
    }

    fn take(&self, new: Network) -> Result<(), String> {
        // The next slot may be prepared already.
        let begun = new.spec.epoch_of(self.handle.current_slot().map_or(Slot(0), |slot| slot + 1));
        let added = self.handle.schedule().update(new, begun);
        for epoch in added.map_err(|problem| format!("network file {}: {problem}", self.path.display()))? {
            if epoch > begun {
                info!(epoch, "the roster will change");
            } else {
                warn!(
                    epoch,
                    "a roster change came late, so votes may have been missed; it holds from the next slot to be prepared"
                );
            }
        }
        self.listen.inspect(|listen| self.warn_of_new_port(*listen));
        Ok(())
    }

    fn warn_of_new_port(&self, listen: SocketAddr) {
        let network = self.handle.schedule().network();
        let port_in = |epoch| network.entry_of(&self.handle.peer_id(), epoch).filter(|it| it.active)?.port();
        let now = network.spec.epoch_of(self.handle.current_slot().unwrap_or_default());
        // A change that came late may be in force already.
        let at_start = self.handle.network().entry_of(&self.handle.peer_id(), now).and_then(|it| it.port());
        if let Some(port) = port_in(Epoch::MAX).filter(|port| at_start.unwrap_or(listen.port()) != *port) {
            warn!(
                port,
                %listen,
                "the roster gives this node a new port, but `listen` is set; restart it without that, and it moves at the right moment"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use chain::RosterChange;

    use super::*;

    #[test]
    fn a_file_that_could_not_be_read_is_tried_again_until_it_is() {
        let (folder, handle) = Handle::idle();
        let mut edited = handle.network().clone();
        edited.changes.push(RosterChange { epoch: Epoch::MAX, ..RosterChange::default() });
        let path = folder.path().join("network.toml");
        let mut watch = Watch { handle: handle.clone(), path, listen: None, seen: None, is_unread: false };
        for _ in 0..2 {
            watch.look(|path| {
                Err(NetworkError::Io { path: path.into(), error: std::io::Error::other("EIO") })
            });
        }
        watch.look(|_| Ok(edited.clone()));
        assert_eq!(*handle.schedule().network(), edited);
        watch.look(|_| panic!("it has not changed"));
    }
}
