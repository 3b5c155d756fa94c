//! What the links are made from, and the swarm that is made from it.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::Context;
use libp2p::core::muxing::StreamMuxerBox;
use libp2p::core::transport::Boxed;
use libp2p::core::upgrade::Version;
use libp2p::identity::{Keypair, ed25519};
use libp2p::swarm::behaviour::toggle::Toggle;
use libp2p::swarm::{self, NetworkBehaviour};
use libp2p::{PeerId, StreamProtocol, Swarm, Transport, noise};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use protocol::Peer;
use serde::{Deserialize, Serialize};
use strum::IntoEnumIterator;
use tokio::net::TcpListener;

use super::gate::{Denied, Gate};
use super::greeting::Greeter;
use super::transport::{Handshaker, Tcp};
use super::{Closed, WrapSocket};
use crate::Clock;

/// A connection on which no stream is open is closed after this long.
const IDLE_CONNECTION: Duration = Duration::from_secs(2);

/// Bounds on what identities off the roster can cost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Connections with strangers at one time. As many again are kept for guests that have behaved.
    pub max_guests: usize,
    /// Handshakes that all strangers together may start in a second.
    pub stranger_handshakes_per_second: u32,
    /// What is read from one guest in a second.
    pub guest_bytes_per_second: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self { max_guests: 32, stranger_handshakes_per_second: 8, guest_bytes_per_second: 512 * 1024 }
    }
}

/// Counters with one label.
pub type Labelled = Family<[(&'static str, &'static str); 1], Counter>;

/// What the links count.
#[derive(Clone, Debug, Default)]
pub struct LinkMetrics {
    /// All bytes written to peers' sockets, handshakes included.
    pub bytes_sent: Counter,
    /// All bytes read from them.
    pub bytes_received: Counter,
    /// Writes to peers' sockets.
    pub writes: Counter,
    /// The same, each counted once for each 1,280 bytes begun.
    pub frames_sent: Counter,
    /// Whole frames read.
    pub frames_received: Counter,
    /// Dials that ended without a connection.
    pub dials_failed: Counter,
    /// Links that ended, by reason.
    pub closed: Labelled,
    /// Connections turned away, by reason.
    pub denied: Labelled,
    /// Links to roster nodes.
    pub peers: Gauge,
    /// Links to guests.
    pub guests: Gauge,
    /// Seconds by which our clock is ahead of our peers'.
    pub clock_skew: Gauge<f64, AtomicU64>,
}

impl LinkMetrics {
    pub(super) fn wrote(&self, bytes: usize) {
        /// What fits in one packet on any path.
        const FRAME_BYTES: usize = 1_280;
        self.bytes_sent.inc_by(bytes as u64);
        self.writes.inc();
        self.frames_sent.inc_by(bytes.div_ceil(FRAME_BYTES) as u64);
    }

    /// Starts every reason at zero, so that its first increase shows as one.
    pub(crate) fn show_all_reasons(&self) {
        Closed::iter().for_each(|why| drop(self.closed.get_or_create(&[("reason", why.into())])));
        Denied::iter().for_each(|why| drop(self.denied.get_or_create(&[("reason", why.into())])));
    }

    pub(super) fn open_links(&self, like: Peer) -> &Gauge {
        if let Peer::Node(_) = like { &self.peers } else { &self.guests }
    }
}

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
