//! The `frames` benchmark with libp2p's QUIC beneath the same links. See `journal/transport.md`.

#[path = "../../../crates/node/examples/frames/mesh.rs"]
mod mesh;

use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll};

use clap::Parser;
use libp2p::core::muxing::StreamMuxerBox;
use libp2p::core::transport::{DialOpts, ListenerId, TransportError, TransportEvent};
use libp2p::multiaddr::Protocol;
use libp2p::{Multiaddr, Transport, quic};
use sealcast_node::links::{self, Setup};

#[derive(Parser)]
struct Args {
    /// Use TCP, as the node does
    #[arg(long)]
    tcp: bool,
    #[command(flatten)]
    mesh: mesh::Options,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    mesh::run(&args.mesh, if args.tcp { over_tcp } else { over_quic })
}

fn over_tcp(setup: &mut Setup, address: SocketAddr) -> anyhow::Result<()> {
    setup.listener = Some(links::listen(address)?);
    Ok(())
}

fn over_quic(setup: &mut Setup, address: SocketAddr) -> anyhow::Result<()> {
    let mut quic = quic::tokio::Transport::new(quic::Config::new(&setup.identity.clone().into()));
    quic.listen_on(ListenerId::next(), quic_address(address))?;
    setup.transport = Some(Quic(quic).map(|(peer, connection), _| (peer, StreamMuxerBox::new(connection))).boxed());
    Ok(())
}

fn quic_address(address: SocketAddr) -> Multiaddr {
    Multiaddr::from(address.ip()).with(Protocol::Udp(address.port())).with(Protocol::QuicV1)
}

/// Turns the links' `host:port` into a QUIC address.
struct Quic(quic::tokio::Transport);

type Inner = quic::tokio::Transport;

impl Transport for Quic {
    type Output = <Inner as Transport>::Output;
    type Error = quic::Error;
    type ListenerUpgrade = <Inner as Transport>::ListenerUpgrade;
    type Dial = <Inner as Transport>::Dial;

    fn listen_on(&mut self, id: ListenerId, address: Multiaddr) -> Result<(), TransportError<quic::Error>> {
        self.0.listen_on(id, address)
    }

    fn remove_listener(&mut self, id: ListenerId) -> bool {
        self.0.remove_listener(id)
    }

    fn dial(&mut self, address: Multiaddr, options: DialOpts) -> Result<Self::Dial, TransportError<quic::Error>> {
        let socket = match address.iter().next() {
            Some(Protocol::Dns(host_and_port)) => host_and_port.parse().ok(),
            _ => None,
        };
        self.0.dial(socket.map_or(address, quic_address), options)
    }

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<TransportEvent<Self::ListenerUpgrade, quic::Error>> {
        Pin::new(&mut self.0).poll(cx)
    }
}
