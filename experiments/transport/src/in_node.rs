//! The same datagrams as the node runs them: inside a Tokio task, with its metrics, and a copy of each frame for the core.

use std::net::Ipv4Addr;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::Result;
use node::datagrams::{self, Datagrams};
use node::{Contact, identity};
use protocol::{Input, Peer};
use types::NodeId;

use crate::{Setup, Transport, secret};

pub struct InNode(Box<dyn node::Transport>);

impl Transport for InNode {
    fn open(setup: &Setup) -> Result<Self> {
        let key = |node| identity::from_secret(secret(node));
        let constants = net::Constants::new([("name", "benchmark")])?;
        let mut own = datagrams::Setup::new(&key(setup.own), constants, Duration::from_secs(4));
        (own.listen, own.config.inbound_port) = ((Ipv4Addr::UNSPECIFIED, setup.port).into(), true);
        let contacts = setup.roster.iter().map(|&(node, address)| Contact {
            node: NodeId(node),
            identity: identity::peer_id(&key(node)),
            address: address.to_string(),
        });
        let mut transport = Self(Box::new(Datagrams::new(own)?));
        transport.0.set_roster(contacts.collect());
        Ok(transport)
    }

    fn send(&mut self, node: u32, frame: &[u8]) {
        self.0.send(Peer::Node(NodeId(node)), frame);
    }

    async fn run_until(&mut self, until: Instant, mut on_frame: impl FnMut(u32, &[u8])) -> Result<()> {
        let mut timer = pin!(tokio::time::sleep_until(until.into()));
        self.0.flush();
        loop {
            tokio::select! {
                biased;
                input = std::future::poll_fn(|cx| self.0.poll_input(cx)) => {
                    if let Input::Frame(Peer::Node(NodeId(node)), frame) = input {
                        on_frame(node, &frame);
                    }
                }
                () = &mut timer => return Ok(()),
            }
        }
    }
}
