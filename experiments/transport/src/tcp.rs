//! The node's links: libp2p's noise and yamux over kept TCP connections.

use std::collections::HashSet;
use std::net::Ipv4Addr;
use std::pin::pin;
use std::time::Instant;

use anyhow::Result;
use node::Contact;
use node::identity;
use baselines::links::{self, Event, Links};
use protocol::Peer;
use types::NodeId;

use crate::{Setup, Transport, secret};

pub struct Tcp {
    links: Links,
    linked: HashSet<Peer>,
}

impl Transport for Tcp {
    fn open(setup: &Setup) -> Result<Self> {
        let key = |node| identity::from_secret(secret(node));
        let listener = Some(links::listen((Ipv4Addr::UNSPECIFIED, setup.port).into())?);
        let mut links =
            Links::new(links::Setup { listener, ..links::Setup::new(key(setup.own), "/frames/1".into()) })?;
        let contacts = setup.roster.iter().map(|&(node, address)| Contact {
            node: NodeId(node),
            identity: identity::peer_id(&key(node)),
            address: address.to_string(),
        });
        links.set_roster(contacts.collect());
        Ok(Self { links, linked: HashSet::new() })
    }

    fn connect(&mut self, node: u32) {
        if !self.linked.contains(&Peer::Node(NodeId(node))) {
            self.links.dial(NodeId(node));
        }
    }

    fn send(&mut self, node: u32, frame: &[u8]) {
        self.connect(node);
        self.links.send(Peer::Node(NodeId(node)), frame);
    }

    async fn run_until(&mut self, until: Instant, mut on_frame: impl FnMut(u32, &[u8])) -> Result<()> {
        let mut timer = pin!(tokio::time::sleep_until(until.into()));
        loop {
            tokio::select! {
                biased;
                event = self.links.next_event() => match event {
                    Event::Frame(Peer::Node(NodeId(node)), frame) => on_frame(node, &frame),
                    Event::Up(peer) => _ = self.linked.insert(peer),
                    Event::Down(peer, _) => _ = self.linked.remove(&peer),
                    _ => {}
                },
                () = &mut timer => return Ok(()),
            }
        }
    }
}
