//! The bottom of a connection, beneath noise: counts its bytes and paces its reading.
//!
//! Pacing here bounds everything above, decryption and yamux's own control frames included. No socket is read
//! for more than [`TURN_BYTES`] while others wait, and one that is not a roster node's has a rate limit.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::Sleep;

use super::LinkMetrics;
use super::budget::Budget;
use super::gate::Place;

const TURN_BYTES: usize = 32 * 1024;
/// A guest pays for each read as for this many bytes at least: a system call costs more than a small frame.
const LEAST_READ_CHARGE: usize = 1024;
/// Data still unacknowledged this long after its first retry ends the connection. TCP doubles its wait after
/// each loss, so a link that outlived a partition would stay silent long after it healed; a fresh one does not.
const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_secs(1);

/// A byte stream that can stand in for a TCP socket.
pub trait Io: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Io for T {}

/// Wraps each new TCP socket. It is told the address dialled, or `None` for an accepted socket.
pub type WrapSocket = Arc<dyn Fn(TcpStream, Option<SocketAddr>) -> Box<dyn Io> + Send + Sync>;

pub(super) fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    {
        let socket = socket2::SockRef::from(stream);
        socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_LIMIT))?;
        // With few packets in flight, retry at a steady pace instead of doubling the wait. Only a nicety.
        let _ = socket.set_tcp_thin_linear_timeouts(true);
    }
    Ok(())
}

pub(super) struct Socket {
    io: Box<dyn Io>,
    metrics: LinkMetrics,
    /// Filled in when the handshake has named the peer.
    place: Arc<OnceLock<Place>>,
    guest_budget: Budget,
    resting: Option<Pin<Box<Sleep>>>,
    read_this_turn: usize,
}

impl Socket {
    pub(super) fn new(io: Box<dyn Io>, metrics: LinkMetrics, guest_bytes_per_second: u32) -> Self {
        let guest_budget = Budget::new(guest_bytes_per_second, guest_bytes_per_second);
        Self { io, metrics, place: Arc::default(), guest_budget, resting: None, read_this_turn: 0 }
    }

    pub(super) fn place(&self) -> Arc<OnceLock<Place>> {
        Arc::clone(&self.place)
    }
}

impl futures::AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut [u8]) -> Poll<io::Result<usize>> {
        if let Some(rest) = &mut self.resting {
            ready!(rest.as_mut().poll(cx));
            self.resting = None;
        }
        let mut buf = ReadBuf::new(buf);
        if Pin::new(&mut self.io).poll_read(cx, &mut buf)?.is_pending() {
            self.read_this_turn = 0;
            return Poll::Pending;
        }
        let read = buf.filled().len();
        self.metrics.bytes_received.inc_by(read as u64);
        self.read_this_turn += read;
        let on_roster = self.place.get().is_some_and(|place| place.on_roster);
        let debt = if on_roster { None } else { self.guest_budget.spend(read.max(LEAST_READ_CHARGE)) };
        // The layers above poll again at once when told to wait, so only a timer makes them give way.
        let give_way = (self.read_this_turn >= TURN_BYTES).then_some(Duration::from_millis(1));
        if let Some(rest) = debt.or(give_way) {
            self.read_this_turn = 0;
            self.resting = Some(Box::pin(tokio::time::sleep(rest)));
        }
        Poll::Ready(Ok(read))
    }
}

impl futures::AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.io).poll_write(cx, buf))?;
        self.metrics.wrote(written);
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_flush(cx)
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(cx)
    }
}
