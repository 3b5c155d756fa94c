//! TCP, then a ticket, noise and yamux: libp2p's usual stack, with the [gate](super::gate) before and after noise.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{BoxFuture, Either, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use libp2p::core::muxing::StreamMuxerBox;
use libp2p::core::transport::{DialOpts, ListenerId, TransportError, TransportEvent};
use libp2p::core::upgrade::{InboundConnectionUpgrade, OutboundConnectionUpgrade};
use libp2p::identity::ed25519;
use libp2p::multiaddr::Protocol;
use libp2p::{Multiaddr, PeerId, noise, yamux};
use multistream_select::{Version, dialer_select_proto, listener_select_proto};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{Sleep, sleep, timeout};

use super::LinkMetrics;
use super::gate::{Denied, Gate};
use super::socket::{self, Io, Socket, WrapSocket};
use super::ticket::{self, Ticket};

const NOISE: &str = "/noise";
const YAMUX: &str = "/yamux/1.0.0";
/// The kernel waits a second before it repeats a lost SYN. Trying afresh sooner finds a healed path sooner.
const CONNECT_AGAIN_AFTER: Duration = Duration::from_millis(300);
const CONNECT_ATTEMPTS: usize = 6;
/// Several round trips of 400 ms, between two nodes that are both busy starting.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
/// Accepted sockets that have not said who they are. Beyond this the oldest goes, so silence cannot bar the door.
const MAX_SILENT_SOCKETS: usize = 1024;
const LISTEN_BACKLOG: u32 = 4096;
const ACCEPTS_PER_TURN: usize = 64;
/// Frames use one stream and another protocol may use some. Each may buffer a window of unread bytes.
const MAX_STREAMS: usize = 8;

type Connection = (PeerId, StreamMuxerBox);
type Connecting = BoxFuture<'static, io::Result<Connection>>;

/// Binds the port for peers, even while connections of an earlier life linger on it.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Carries `host:port` through the swarm. A name is resolved at each dial, so a peer that moves is found again.
pub(super) fn multiaddr(address: &str) -> Multiaddr {
    Protocol::Dns(address.into()).into()
}

/// All that a handshake needs.
pub(super) struct Handshaker {
    pub(super) identity: ed25519::Keypair,
    pub(super) noise: noise::Config,
    pub(super) gate: Gate,
    pub(super) wrap: Option<WrapSocket>,
    pub(super) metrics: LinkMetrics,
    pub(super) guest_bytes_per_second: u32,
}

impl Handshaker {
    async fn dial(self: Arc<Self>, address: String, peer: PeerId) -> io::Result<Connection> {
        let stream = connect(&address).await?;
        let dialled = stream.peer_addr()?;
        let handshake = async {
            let mut io = self.wrap(stream, Some(dialled))?;
            let ticket = ticket::write(&self.identity, &peer);
            io.write_all(&ticket).await?;
            self.metrics.wrote(ticket.len());
            let socket = Socket::new(io, self.metrics.clone(), self.guest_bytes_per_second);
            let place = socket.place();
            // Lazy negotiation sends each proposal along with the first data, which saves two round trips.
            let (_, io) = dialer_select_proto(socket, [NOISE], Version::V1Lazy).await?;
            let (peer, io) =
                self.noise.clone().upgrade_outbound(io, NOISE).await.map_err(io::Error::other)?;
            let _ = place.set(self.gate.admit(peer).map_err(|denied| self.deny(denied))?);
            let (_, io) = dialer_select_proto(io, [YAMUX], Version::V1Lazy).await?;
            Ok((peer, StreamMuxerBox::new(muxer().upgrade_outbound(io, YAMUX).await?)))
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    async fn accept(&self, stream: TcpStream, evicted: oneshot::Receiver<()>) -> io::Result<Connection> {
        let ticket = match select(Box::pin(read_ticket(&stream)), evicted).await {
            Either::Left((ticket, _)) => ticket?,
            Either::Right(_) => return Err(self.deny(Denied::NoRoom)),
        };
        self.metrics.bytes_received.inc_by(ticket.as_ref().map_or(0, |_| 1 + ticket::BYTES as u64));
        self.gate.allow_handshake(ticket.as_ref()).map_err(|denied| self.deny(denied))?;
        let socket = Socket::new(self.wrap(stream, None)?, self.metrics.clone(), self.guest_bytes_per_second);
        let place = socket.place();
        let (_, io) = listener_select_proto(socket, [NOISE]).await?;
        let (peer, io) = self.noise.clone().upgrade_inbound(io, NOISE).await.map_err(io::Error::other)?;
        let _ = place.set(self.gate.admit(peer).map_err(|denied| self.deny(denied))?);
        let (_, io) = listener_select_proto(io, [YAMUX]).await?;
        Ok((peer, StreamMuxerBox::new(muxer().upgrade_inbound(io, YAMUX).await?)))
    }

    fn wrap(&self, stream: TcpStream, dialled: Option<SocketAddr>) -> io::Result<Box<dyn Io>> {
        socket::tune(&stream)?;
        Ok(match &self.wrap {
            Some(wrap) => wrap(stream, dialled),
            None => Box::new(stream),
        })
    }

    fn deny(&self, denied: Denied) -> io::Error {
        self.metrics.denied.get_or_create(&[("reason", denied.into())]).inc();
        io::Error::other(denied)
    }
}

fn muxer() -> yamux::Config {
    let mut config = yamux::Config::default();
    config.set_max_num_streams(MAX_STREAMS);
    config
}

async fn read_ticket(stream: &TcpStream) -> io::Result<Option<Ticket>> {
    let mut mark = [0];
    stream.peek(&mut mark).await?;
    if mark != [ticket::MARK] {
        return Ok(None);
    }
    let mut bytes = [0; 1 + ticket::BYTES];
    let mut filled = 0;
    while filled < bytes.len() {
        stream.readable().await?;
        match stream.try_read(&mut bytes[filled..]) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(read) => filled += read,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
    }
    let [_, body @ ..] = bytes;
    Ok(Ticket::parse(&body))
}

/// Connects to the first of a name's addresses that answers, starting another attempt whenever one is slow.
async fn connect(address: &str) -> io::Result<TcpStream> {
    let addresses: Vec<_> = timeout(HANDSHAKE_TIMEOUT, tokio::net::lookup_host(address)).await??.collect();
    let mut attempts = FuturesUnordered::new();
    for (tried, &target) in addresses.iter().cycle().take(CONNECT_ATTEMPTS).enumerate() {
        attempts.push(TcpStream::connect(target));
        match timeout(CONNECT_AGAIN_AFTER, attempts.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) if tried + 1 >= addresses.len() => return Err(error),
            _ => {}
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

pub(super) struct Tcp {
    handshaker: Arc<Handshaker>,
    listener: Option<(ListenerId, TcpListener)>,
    /// Dropping one evicts its socket, if that is still silent. Oldest first.
    silent: VecDeque<oneshot::Sender<()>>,
    accepted_this_turn: usize,
    resting: Option<Pin<Box<Sleep>>>,
}

impl Tcp {
    pub(super) fn new(handshaker: Handshaker, listener: Option<TcpListener>) -> Self {
        Self {
            handshaker: Arc::new(handshaker),
            listener: listener.map(|listener| (ListenerId::next(), listener)),
            silent: VecDeque::new(),
            accepted_this_turn: 0,
            resting: None,
        }
    }

    fn start_accepting(&mut self, stream: TcpStream) -> Connecting {
        let (keep, evicted) = oneshot::channel();
        self.silent.retain(|socket| !socket.is_canceled());
        if self.silent.len() == MAX_SILENT_SOCKETS {
            self.silent.pop_front();
        }
        self.silent.push_back(keep);
        let handshaker = Arc::clone(&self.handshaker);
        async move { timeout(HANDSHAKE_TIMEOUT, handshaker.accept(stream, evicted)).await? }.boxed()
    }
}

impl libp2p::Transport for Tcp {
    type Output = Connection;
    type Error = io::Error;
    type ListenerUpgrade = Connecting;
    type Dial = Connecting;

    /// The one listener is bound beforehand, so that a port in use is an error at start.
    fn listen_on(&mut self, _: ListenerId, address: Multiaddr) -> Result<(), TransportError<io::Error>> {
        Err(TransportError::MultiaddrNotSupported(address))
    }

    fn remove_listener(&mut self, _: ListenerId) -> bool {
        false
    }

    fn dial(&mut self, address: Multiaddr, _: DialOpts) -> Result<Connecting, TransportError<io::Error>> {
        let mut parts = address.iter();
        match (parts.next(), parts.next()) {
            (Some(Protocol::Dns(host_and_port)), Some(Protocol::P2p(peer))) => {
                Ok(Arc::clone(&self.handshaker).dial(host_and_port.into_owned(), peer).boxed())
            }
            _ => Err(TransportError::MultiaddrNotSupported(address.clone())),
        }
    }

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<TransportEvent<Connecting, io::Error>> {
        loop {
            if let Some(rest) = &mut self.resting {
                ready!(rest.as_mut().poll(cx));
                self.resting = None;
            }
            let Some((listener_id, listener)) = &self.listener else { return Poll::Pending };
            let listener_id = *listener_id;
            let Poll::Ready(accepted) = listener.poll_accept(cx) else {
                self.accepted_this_turn = 0;
                return Poll::Pending;
            };
            self.accepted_this_turn += 1;
            // Out of file descriptors, accepting fails again at once: rest instead of spinning.
            if accepted.is_err() || self.accepted_this_turn >= ACCEPTS_PER_TURN {
                self.accepted_this_turn = 0;
                self.resting = Some(Box::pin(sleep(Duration::from_millis(5))));
            }
            if let Ok((stream, from)) = accepted {
                return Poll::Ready(TransportEvent::Incoming {
                    listener_id,
                    upgrade: self.start_accepting(stream),
                    local_addr: Multiaddr::empty(),
                    send_back_addr: Multiaddr::from(from.ip()).with(Protocol::Tcp(from.port())),
                });
            }
        }
    }
}
