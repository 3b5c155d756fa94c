//! Accepts connections, and has the kernel drop those of an address that floods, so that its queue has room for others.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use net::Sieve;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

/// What a connection counts as in the [`Sieve`]. So all addresses may open 625 a second, and beyond that each 64.
const COST: u64 = 16;
/// What the kernel holds for a client that does not read. By default that is megabytes, which count against a container's memory.
const UNSENT: u32 = 64 << 10;

pub(crate) struct Door {
    listener: TcpListener,
    sieve: Sieve,
    origin: Instant,
}

impl Door {
    pub(crate) fn new(listener: TcpListener) -> Self {
        Self { listener, sieve: Sieve::default(), origin: Instant::now() }
    }

    /// `known` gives the addresses that trusted requests have come from.
    pub(crate) async fn accept(&mut self, known: impl Fn() -> Vec<IpAddr>) -> (TcpStream, IpAddr) {
        loop {
            let now = self.origin.elapsed();
            let spared = || {
                known()
                    .into_iter()
                    .chain([std::net::Ipv4Addr::LOCALHOST.into()])
                    .map(|address| SocketAddr::new(address, 0))
            };
            self.sieve.review(now, &self.listener, &[], spared);
            let patience = self.sieve.next_due().map_or(Duration::MAX, |due| due.saturating_sub(now));
            if let Ok((socket, from)) =
                timeout(patience, axum::serve::Listener::accept(&mut self.listener)).await
            {
                if !may_be_a_proxy(from.ip()) {
                    self.sieve.note(self.origin.elapsed(), SocketAddr::new(from.ip(), 0), COST);
                }
                Sieve::lift(&socket);
                // Fails only if the client has gone already.
                _ = socket.set_nodelay(true);
                _ = SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT);
                return (socket, from.ip());
            }
        }
    }
}

/// A signer that has yet to show its token may come from there together with a flood.
fn may_be_a_proxy(address: IpAddr) -> bool {
    match address.to_canonical() {
        IpAddr::V4(address) => address == Ipv4Addr::LOCALHOST || address.is_private(),
        IpAddr::V6(address) => address.is_loopback() || address.is_unique_local(),
    }
}
