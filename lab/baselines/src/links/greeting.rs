//! Opens the one frame stream of each connection and hands it over.
//!
//! When two nodes dial each other at once, both must keep the same connection. So one of them decides: the
//! *chooser*, whose identity sorts lower. The other greets first, and a connection becomes the link only when
//! the chooser greets back. No frame is ever sent on a connection that lost.
//!
//! Frames bypass the handler and the swarm's event queues: [`Links`](super::Links) holds the stream itself.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::task::{Context, Poll};
use std::time::Duration;
use std::{io, iter};

use futures::future::BoxFuture;
use futures::{AsyncReadExt, AsyncWriteExt, FutureExt};
use libp2p::core::Endpoint;
use libp2p::core::transport::PortUse;
use libp2p::core::upgrade::{InboundUpgrade, OutboundUpgrade, UpgradeInfo};
use libp2p::swarm::handler::ConnectionEvent;
use libp2p::swarm::{
    ConnectionDenied, ConnectionHandler, ConnectionHandlerEvent, ConnectionId, FromSwarm, NetworkBehaviour,
    SubstreamProtocol, ToSwarm,
};
use libp2p::{Multiaddr, PeerId, Stream, StreamProtocol};

const TIMEOUT: Duration = Duration::from_secs(4);

/// The first 16 bytes each way: two big-endian integers.
#[derive(Clone, Copy, Debug)]
pub(super) struct Greeting {
    /// Drawn afresh at each start, so that a restart shows.
    pub(super) life: u64,
    /// Counts the chooser's choices in this life, so that a delayed one cannot undo a later one. Else 0.
    pub(super) choice: u64,
}

impl Greeting {
    pub(super) fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.life) << 64 | u128::from(self.choice)).to_be_bytes()
    }

    fn from_bytes(bytes: [u8; 16]) -> Self {
        let both = u128::from_be_bytes(bytes);
        Self { life: (both >> 64) as u64, choice: both as u64 }
    }
}

pub(super) fn chooses(own: &PeerId, other: &PeerId) -> bool {
    own.to_bytes() < other.to_bytes()
}

/// A stream on which the peer has greeted, or why there is none.
pub(super) type Opened = Result<(Stream, Greeting), String>;

#[derive(Clone)]
pub(super) struct Greet {
    protocol: StreamProtocol,
    first: Option<Greeting>,
}

impl Greet {
    async fn run(self, mut stream: Stream) -> io::Result<(Stream, Greeting)> {
        if let Some(greeting) = self.first {
            stream.write_all(&greeting.to_bytes()).await?;
            stream.flush().await?;
        }
        let mut bytes = [0; 16];
        stream.read_exact(&mut bytes).await?;
        Ok((stream, Greeting::from_bytes(bytes)))
    }
}

impl UpgradeInfo for Greet {
    type Info = StreamProtocol;
    type InfoIter = iter::Once<StreamProtocol>;

    fn protocol_info(&self) -> Self::InfoIter {
        iter::once(self.protocol.clone())
    }
}

impl InboundUpgrade<Stream> for Greet {
    type Output = (Stream, Greeting);
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Output>>;

    fn upgrade_inbound(self, stream: Stream, _: StreamProtocol) -> Self::Future {
        self.run(stream).boxed()
    }
}

impl OutboundUpgrade<Stream> for Greet {
    type Output = (Stream, Greeting);
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Output>>;

    fn upgrade_outbound(self, stream: Stream, _: StreamProtocol) -> Self::Future {
        self.run(stream).boxed()
    }
}

pub(super) struct Handler {
    greet: Greet,
    must_open: bool,
    opened: Option<Opened>,
    /// A connection gets one stream; any further one is dropped.
    done: bool,
}

impl ConnectionHandler for Handler {
    type FromBehaviour = Infallible;
    type ToBehaviour = Opened;
    type InboundProtocol = Greet;
    type OutboundProtocol = Greet;
    type InboundOpenInfo = ();
    type OutboundOpenInfo = ();

    fn listen_protocol(&self) -> SubstreamProtocol<Greet> {
        SubstreamProtocol::new(self.greet.clone(), ()).with_timeout(TIMEOUT)
    }

    fn poll(&mut self, _: &mut Context<'_>) -> Poll<ConnectionHandlerEvent<Greet, (), Opened>> {
        if std::mem::take(&mut self.must_open) {
            return Poll::Ready(ConnectionHandlerEvent::OutboundSubstreamRequest {
                protocol: self.listen_protocol(),
            });
        }
        self.opened
            .take()
            .map_or(Poll::Pending, |opened| Poll::Ready(ConnectionHandlerEvent::NotifyBehaviour(opened)))
    }

    fn on_behaviour_event(&mut self, never: Infallible) {
        match never {}
    }

    fn on_connection_event(&mut self, event: ConnectionEvent<Greet, Greet>) {
        let opened = match event {
            ConnectionEvent::FullyNegotiatedInbound(stream) => Ok(stream.protocol),
            ConnectionEvent::FullyNegotiatedOutbound(stream) => Ok(stream.protocol),
            ConnectionEvent::DialUpgradeError(failure) => Err(format!("{:?}", failure.error)),
            ConnectionEvent::ListenUpgradeError(failure) => Err(failure.error.to_string()),
            _ => return,
        };
        if !std::mem::replace(&mut self.done, true) {
            self.opened = Some(opened);
        }
    }
}

pub(super) struct Greeter {
    own: PeerId,
    life: u64,
    protocol: StreamProtocol,
    opened: VecDeque<(PeerId, ConnectionId, Opened)>,
}

impl Greeter {
    pub(super) fn new(own: PeerId, life: u64, protocol: StreamProtocol) -> Self {
        Self { own, life, protocol, opened: VecDeque::new() }
    }

    fn handler(&self, peer: &PeerId, must_open: bool) -> Handler {
        let first = (!chooses(&self.own, peer)).then_some(Greeting { life: self.life, choice: 0 });
        Handler {
            greet: Greet { protocol: self.protocol.clone(), first },
            must_open,
            opened: None,
            done: false,
        }
    }
}

impl NetworkBehaviour for Greeter {
    type ConnectionHandler = Handler;
    type ToSwarm = (PeerId, ConnectionId, Opened);

    fn handle_established_inbound_connection(
        &mut self,
        _: ConnectionId,
        peer: PeerId,
        _: &Multiaddr,
        _: &Multiaddr,
    ) -> Result<Handler, ConnectionDenied> {
        Ok(self.handler(&peer, false))
    }

    fn handle_established_outbound_connection(
        &mut self,
        _: ConnectionId,
        peer: PeerId,
        _: &Multiaddr,
        _: Endpoint,
        _: PortUse,
    ) -> Result<Handler, ConnectionDenied> {
        Ok(self.handler(&peer, true))
    }

    fn on_swarm_event(&mut self, _: FromSwarm) {}

    fn on_connection_handler_event(&mut self, peer: PeerId, connection: ConnectionId, opened: Opened) {
        self.opened.push_back((peer, connection, opened));
    }

    fn poll(&mut self, _: &mut Context<'_>) -> Poll<ToSwarm<Self::ToSwarm, Infallible>> {
        self.opened.pop_front().map_or(Poll::Pending, |opened| Poll::Ready(ToSwarm::GenerateEvent(opened)))
    }
}
