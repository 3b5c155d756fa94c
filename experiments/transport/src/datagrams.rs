//! Plain datagrams under keys derived from the roster: `crates/net`.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use anyhow::Result;
use net::{Batch, Config, Constants, Contact, Identity, Options, Origin, Peer, Priority, Socket};
use types::NodeId;

use crate::{Setup, Transport, secret};

pub struct Datagrams {
    socket: Socket,
    payloads: Batch<Origin>,
}

impl Transport for Datagrams {
    fn open(setup: &Setup) -> Result<Self> {
        let identity = |node| Identity::from_secret(&secret(node));
        let config = Config::new(identity(setup.own), Constants::new([("name", "benchmark")])?);
        let mut options = Options::default();
        options.read_interval = setup.read_interval.unwrap_or(options.read_interval);
        let mut socket = Socket::bind((Ipv4Addr::UNSPECIFIED, setup.port).into(), config, options)?;
        let contacts = setup.roster.iter().map(|&(node, address)| Contact {
            node: NodeId(node),
            key: identity(node).public(),
            address: Some(address.to_string()),
        });
        socket.set_roster(&contacts.collect::<Vec<_>>())?;
        Ok(Self { socket, payloads: Batch::default() })
    }

    fn send(&mut self, node: u32, frame: &[u8]) {
        let _ = self.socket.send(Peer::Node(NodeId(node)), frame, Priority::Normal, Duration::from_secs(1));
    }

    /// Blocks the thread, which has nothing else to do.
    async fn run_until(&mut self, until: Instant, mut on_frame: impl FnMut(u32, &[u8])) -> Result<()> {
        loop {
            self.socket.wait(until.saturating_duration_since(Instant::now()), &mut self.payloads)?;
            while self.socket.poll_event().is_some() {}
            for (origin, frame) in self.payloads.iter() {
                if let Peer::Node(NodeId(node)) = origin.peer {
                    on_frame(node, frame);
                }
            }
            if Instant::now() >= until {
                return Ok(());
            }
        }
    }
}
