//! Looks up the roster's DNS names on threads of their own, again and again, so that a node that moves is found.
//! While a name fails, its last address stays.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::time::{Duration, Instant};
use std::{io, thread};

use crate::PublicKey;

const REFRESH: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_secs(2);
/// The system's resolver blocks, for seconds if a name's server is down.
const MAX_THREADS: usize = 16;

/// Its threads end when it is dropped.
pub(super) struct Resolver {
    found: Receiver<(PublicKey, SocketAddr)>,
    _keep_running: Vec<Sender<()>>,
}

impl Resolver {
    /// Finds for each `host:port` an address that a socket bound to `local` can send to.
    pub(super) fn start(names: &[(PublicKey, String)], local: SocketAddr) -> io::Result<Self> {
        let (tell, found) = mpsc::sync_channel(names.len());
        let spawn = |names: &[(PublicKey, String)]| {
            let (keep_running, stop) = mpsc::channel();
            let worker = Worker { local, tell: tell.clone(), stop };
            let names = names.to_vec();
            thread::Builder::new().name("resolver".into()).spawn(move || worker.run(names))?;
            Ok(keep_running)
        };
        let shares = names.chunks(names.len().div_ceil(MAX_THREADS).max(1));
        Ok(Self { found, _keep_running: shares.map(spawn).collect::<io::Result<_>>()? })
    }

    pub(super) fn found(&self) -> impl Iterator<Item = (PublicKey, SocketAddr)> {
        self.found.try_iter()
    }
}

struct Worker {
    local: SocketAddr,
    tell: SyncSender<(PublicKey, SocketAddr)>,
    stop: Receiver<()>,
}

impl Worker {
    fn run(self, names: Vec<(PublicKey, String)>) {
        let mut names: Vec<_> =
            names.into_iter().map(|(key, name)| (Instant::now(), key, name, None)).collect();
        while let Some((due, key, name, last)) = names.iter_mut().min_by_key(|(due, ..)| *due)
            && self.stop.recv_timeout(due.saturating_duration_since(Instant::now()))
                == Err(RecvTimeoutError::Timeout)
        {
            // The system puts first the addresses that it has a route to.
            let address = name.to_socket_addrs().into_iter().flatten().find(|to| can_send(self.local, *to));
            *due = Instant::now() + if address.is_some() { REFRESH } else { RETRY };
            if let Some(address) = address
                && last.replace(address) != Some(address)
            {
                // It fails only once the resolver is dropped.
                let _ = self.tell.send((*key, address));
            }
        }
    }
}

/// Only `[::]` serves both families.
fn can_send(local: SocketAddr, to: SocketAddr) -> bool {
    local.is_ipv4() == to.is_ipv4() || (local.is_ipv6() && local.ip().is_unspecified())
}
