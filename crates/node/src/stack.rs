//! What spreads a node's votes: a core, the layout that it expects, and the transport beneath it.
//!
//! The product has one stack, the grid over [`Links`]. The laboratory puts others in its place, and they get all
//! the rest of a node as it is: calendar, signature checks, signer, API and metrics.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::Context;
use bls::Signature;
use chain::{Network, Roster};
use libp2p::multiaddr::Protocol;
use protocol::{Strategy, Topology, grid};
use sha2::{Digest, Sha256};
use types::NodeId;

use crate::identity::Identity;
use crate::links::{self, Links, WrapSocket};
use crate::{Config, Handle, Transport};

/// A protocol core over real signatures.
pub type Core = Box<dyn Strategy<Signature>>;

/// The name of the product's own stack.
pub const GRID: &str = "grid";

/// One way to spread votes.
pub trait Stack: Send + Sync {
    /// What it is called in logs, in the API and in its [`protocol_name`].
    fn name(&self) -> &'static str;

    /// The rows of this roster, which give validators their homes.
    fn topology(&self, roster: &Roster) -> Topology;

    /// A fresh core for this roster node, or for a builder.
    fn core(&self, node: Option<NodeId>) -> Core;

    /// Opens the node's port. Called inside the network thread's runtime.
    fn transport(&self, endpoint: Endpoint<'_>) -> anyhow::Result<Box<dyn Transport>>;
}

/// The node for which a transport is opened.
pub struct Endpoint<'a> {
    /// Its address and its limits on guests.
    pub config: &'a Config,
    /// Its network, clock and metrics.
    pub node: &'a Handle,
    /// Its key.
    pub identity: Identity,
    /// The lab's shaping.
    pub wrap_socket: Option<WrapSocket>,
}

impl Endpoint<'_> {
    /// Binds the port, for links over libp2p.
    pub fn for_links(self) -> anyhow::Result<links::Setup> {
        let Endpoint { config, node, identity, wrap_socket } = self;
        let listen = |address| {
            links::listen(address)
                .with_context(|| format!("cannot listen for peers on {address}; set another with --listen"))
        };
        Ok(links::Setup {
            listener: config.listen.or_else(|| roster_port(node)).map(listen).transpose()?,
            clock: node.clock().clone(),
            limits: config.guests.clone(),
            metrics: node.metrics().links.clone(),
            wrap_socket,
            ..links::Setup::new(identity, protocol_name(node.network(), node.strategy()))
        })
    }
}

pub(crate) struct GridStack {
    settings: grid::Settings,
    region: Option<String>,
}

impl GridStack {
    /// Takes its settings from the network file's `[protocol]` table.
    pub(crate) fn new(config: &Config, network: &Network) -> anyhow::Result<Self> {
        let what = || format!("network file {}: [protocol]", config.network.display());
        Ok(Self {
            settings: network.protocol.clone().try_into().with_context(what)?,
            region: config.region.clone(),
        })
    }
}

impl Stack for GridStack {
    fn name(&self) -> &'static str {
        GRID
    }

    fn topology(&self, roster: &Roster) -> Topology {
        Topology::new(roster.active().map(|(id, node)| (id, node.region.as_deref())), self.settings.shape())
    }

    fn core(&self, node: Option<NodeId>) -> Core {
        let role =
            node.map_or_else(|| grid::Role::Builder { region: self.region.clone() }, grid::Role::Member);
        Box::new(grid::Grid::new(role, self.settings.clone(), rand::random()).with_receipts())
    }

    fn transport(&self, endpoint: Endpoint<'_>) -> anyhow::Result<Box<dyn Transport>> {
        Ok(Box::new(Links::new(endpoint.for_links()?)?))
    }
}

/// The name of a network's frame protocol. Nodes that would misread each other get different ones.
pub fn protocol_name(network: &Network, strategy: &str) -> String {
    let spec = &network.spec;
    let id = Sha256::new()
        .chain_update(spec.genesis_validators_root)
        .chain_update(spec.fork_version.0)
        .chain_update(spec.genesis_time.to_be_bytes())
        .finalize();
    format!("/sealcast/{}/{strategy}/{}", hex::encode(&id[..4]), protocol::wire::VERSION)
}

/// Our roster entry's port, on every interface.
fn roster_port(handle: &Handle) -> Option<SocketAddr> {
    let epoch = handle.chain().spec().epoch_of(handle.current_slot().unwrap_or_default());
    let entry = handle.network().entry_of(&handle.peer_id(), epoch)?;
    let mut parts = entry.address.iter();
    match (parts.next()?, parts.next()?) {
        (Protocol::Ip6(_) | Protocol::Dns6(_), Protocol::Tcp(port)) => {
            Some((Ipv6Addr::UNSPECIFIED, port).into())
        }
        (_, Protocol::Tcp(port)) => Some((Ipv4Addr::UNSPECIFIED, port).into()),
        _ => None,
    }
}
