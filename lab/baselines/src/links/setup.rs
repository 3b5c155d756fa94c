//! What the links are made from, and the swarm that is made from it.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use anyhow::Context;
use chain::Network;
use libp2p::core::upgrade::Version;
use libp2p::identity::{Keypair, ed25519};
use libp2p::multiaddr::Protocol;
use libp2p::swarm::behaviour::toggle::Toggle;
use libp2p::swarm::{self, NetworkBehaviour};
use libp2p::{StreamProtocol, Swarm, Transport, noise};
use sha2::{Digest, Sha256};
use tokio::net::TcpListener;

use super::WrapSocket;
use super::gate::Gate;
use super::greeting::Greeter;
use super::limits::Limits;
use super::metrics::LinkMetrics;
use super::transport::{Handshaker, Tcp, listen};
use node::{Clock, Endpoint, Handle};

/// A connection on which no stream is open is closed after this long.
const IDLE_CONNECTION: Duration = Duration::from_secs(2);

/// All that [`Links`](super::Links) needs.
pub struct Setup {
    /// Who we are.
    pub identity: ed25519::Keypair,
    /// The stream's protocol name, from [`protocol_name`].
    pub protocol: String,
    /// Where peers dial us, from [`listen`](super::listen). Without one we only dial.
    pub listener: Option<TcpListener>,
    /// Bounds on guests.
    pub limits: Limits,
    /// The clock that is compared with peers'.
    pub clock: Clock,
    /// Where to count.
    pub metrics: LinkMetrics,
    /// The lab's shaping.
    pub wrap_socket: Option<WrapSocket>,
}

impl Setup {
    /// Links that only dial, with the default limits.
    pub fn new(identity: ed25519::Keypair, protocol: String) -> Self {
        let (limits, clock, metrics) = Default::default();
        Self { identity, protocol, listener: None, limits, clock, metrics, wrap_socket: None }
    }

    /// As a node's settings have it. Binds the port.
    pub fn for_node(endpoint: Endpoint<'_>, wrap_socket: Option<WrapSocket>) -> anyhow::Result<Self> {
        let Endpoint { config, node, identity, .. } = endpoint;
        let listen = |address| {
            listen(address)
                .with_context(|| format!("cannot listen for peers on {address}; set another with --listen"))
        };
        Ok(Setup {
            listener: config.listen.or_else(|| roster_port(node)).map(listen).transpose()?,
            clock: node.clock().clone(),
            limits: Limits::from(&config.guests),
            metrics: LinkMetrics::of(node.metrics()),
            wrap_socket,
            ..Setup::new(identity, protocol_name(node.network(), node.strategy()))
        })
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
    let entry = handle.own_entry()?;
    Some(match entry.address.iter().next()? {
        Protocol::Ip6(_) | Protocol::Dns6(_) => (Ipv6Addr::UNSPECIFIED, entry.port()?).into(),
        _ => (Ipv4Addr::UNSPECIFIED, entry.port()?).into(),
    })
}

#[derive(NetworkBehaviour)]
pub(super) struct Behaviour<B: NetworkBehaviour> {
    pub(super) greeter: Greeter,
    pub(super) other: Toggle<B>,
}

pub(super) fn swarm<B: NetworkBehaviour>(
    setup: Setup,
    other: Option<B>,
    life: u64,
) -> anyhow::Result<(Swarm<Behaviour<B>>, Gate)> {
    let keypair = Keypair::from(setup.identity.clone());
    let own = keypair.public().to_peer_id();
    let gate = Gate::new(own, &setup.limits);
    let handshaker = Handshaker {
        identity: setup.identity,
        noise: noise::Config::new(&keypair).context("cannot make a noise key")?,
        gate: gate.clone(),
        wrap: setup.wrap_socket,
        metrics: setup.metrics,
        guest_bytes_per_second: setup.limits.guest_bytes_per_second,
    };
    let greeter = Greeter::new(own, life, StreamProtocol::try_from_owned(setup.protocol)?);
    let config = swarm::Config::with_tokio_executor()
        .with_idle_connection_timeout(IDLE_CONNECTION)
        .with_substream_upgrade_protocol_override(Version::V1Lazy);
    let transport = Tcp::new(handshaker, setup.listener).boxed();
    Ok((Swarm::new(transport, Behaviour { greeter, other: other.into() }, own, config), gate))
}
