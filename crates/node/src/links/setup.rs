//! What the links are made from, and the swarm that is made from it.

use std::time::Duration;

use anyhow::Context;
use libp2p::core::muxing::StreamMuxerBox;
use libp2p::core::transport::Boxed;
use libp2p::core::upgrade::Version;
use libp2p::identity::{Keypair, ed25519};
use libp2p::swarm::behaviour::toggle::Toggle;
use libp2p::swarm::{self, NetworkBehaviour};
use libp2p::{PeerId, StreamProtocol, Swarm, Transport, noise};
use tokio::net::TcpListener;

use super::WrapSocket;
use super::gate::{Gate, Limits};
use super::greeting::Greeter;
use super::metrics::LinkMetrics;
use super::transport::{Handshaker, Tcp};
use crate::Clock;

/// A connection on which no stream is open is closed after this long.
const IDLE_CONNECTION: Duration = Duration::from_secs(2);

/// All that [`Links`](super::Links) needs.
pub struct Setup {
    /// Who we are.
    pub identity: ed25519::Keypair,
    /// The stream's protocol name, from [`protocol_name`](crate::protocol_name).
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
    /// Another transport in place of TCP, for experiments. It passes no gate, and its bytes are not counted.
    pub transport: Option<Boxed<(PeerId, StreamMuxerBox)>>,
}

impl Setup {
    /// Links that only dial, with the default limits.
    pub fn new(identity: ed25519::Keypair, protocol: String) -> Self {
        let (limits, clock, metrics) = Default::default();
        Self {
            identity,
            protocol,
            listener: None,
            limits,
            clock,
            metrics,
            wrap_socket: None,
            transport: None,
        }
    }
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
    let transport = setup.transport.unwrap_or_else(|| Tcp::new(handshaker, setup.listener).boxed());
    Ok((Swarm::new(transport, Behaviour { greeter, other: other.into() }, own, config), gate))
}
