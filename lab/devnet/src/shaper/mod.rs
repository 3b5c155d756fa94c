//! A wide-area network in user space: delay, jitter, bandwidth, loss and silent partitions.
//!
//! The shaper wraps a TCP socket beneath encryption and multiplexing, so the protocol cannot see it, and it
//! adds nothing to the wire, so an ordinary node can join a shaped network. Only the side that dialled knows
//! who is at the other end, so it applies the [`Route`] in both directions. Each side applies its own
//! bandwidth. Bytes are never dropped or reordered: as on TCP, a loss or a cut shows as delay.

mod lane;
#[cfg(test)]
mod tests;

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
pub(super) use lane::Route;
use lane::{CHUNK, Lane, Pipe};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::Notify;
use tokio::time::{Instant, Sleep, sleep_until};

/// Timers fire about a millisecond late, so bytes that are due within this much go at once.
const TIMER_LAG: Duration = Duration::from_millis(1);

/// One node's access link.
#[derive(Debug, Clone)]
pub(super) struct Shaper {
    up: Option<Arc<Pipe>>,
    down: Option<Arc<Pipe>>,
}

impl Shaper {
    /// An access link with these limits in Mbit/s, where `None` is no limit.
    pub(super) fn new(up_mbit_s: Option<f64>, down_mbit_s: Option<f64>) -> Self {
        Self { up: up_mbit_s.map(Pipe::new), down: down_mbit_s.map(Pipe::new) }
    }

    /// Shapes a connection that this node accepted, or one to a stranger: bandwidth only.
    pub(super) fn accepted(&self, socket: TcpStream) -> Shaped {
        self.wrap(socket, None, None, Instant::now())
    }

    /// Shapes a connection that this node dialled. It opens after a round trip over both routes.
    pub(super) fn dialled(&self, socket: TcpStream, mut out: impl Route, mut back: impl Route) -> Shaped {
        let opens_at = Instant::now() + out.delay(1) + back.delay(1);
        self.wrap(socket, Some(Box::new(out)), Some(Box::new(back)), opens_at)
    }

    fn wrap(
        &self,
        socket: TcpStream,
        out: Option<Box<dyn Route>>,
        back: Option<Box<dyn Route>>,
        opens_at: Instant,
    ) -> Shaped {
        let (reader, writer) = socket.into_split();
        let lane = Lane::new(self.up.clone(), out, opens_at);
        let state = Mutex::new(OutboundState { lane, blocked_writer: None, ended: false });
        let outbound = Arc::new(Outbound { state, filled: Notify::new() });
        tokio::spawn(Arc::clone(&outbound).pump(writer));
        Shaped {
            reader: Some(reader),
            inbound: Lane::new(self.down.clone(), back, opens_at),
            read_timer: Box::pin(sleep_until(opens_at)),
            outbound,
            write_timer: Box::pin(sleep_until(opens_at)),
        }
    }
}

/// A shaped connection. What was written is still delivered after it is dropped.
pub(super) struct Shaped {
    /// `None` once the socket has ended; the end then travels down `inbound` like any chunk.
    reader: Option<OwnedReadHalf>,
    inbound: Lane,
    read_timer: Pin<Box<Sleep>>,
    outbound: Arc<Outbound>,
    write_timer: Pin<Box<Sleep>>,
}

struct Outbound {
    state: Mutex<OutboundState>,
    filled: Notify,
}

struct OutboundState {
    lane: Lane,
    blocked_writer: Option<Waker>,
    ended: bool,
}

impl Outbound {
    /// Writes each chunk when it is due, until the end of the stream.
    async fn pump(self: Arc<Self>, mut socket: OwnedWriteHalf) {
        loop {
            let next_due = self.state.lock().lane.next_due();
            match next_due {
                None => self.filled.notified().await,
                Some(due) if due > Instant::now() + TIMER_LAG => sleep_until(due - TIMER_LAG).await,
                Some(due) => {
                    let Some(chunk) = self.take(due) else { continue };
                    if chunk.is_empty() {
                        return;
                    }
                    // A failure must not show at once, perhaps through a partition: the reader reports it.
                    let _ = socket.write_all(&chunk).await;
                }
            }
        }
    }

    fn take(&self, due: Instant) -> Option<Bytes> {
        let mut state = self.state.lock();
        if let Some(writer) = state.blocked_writer.take() {
            writer.wake();
        }
        state.lane.pop(due, CHUNK)
    }

    fn end(&self) {
        let mut state = self.state.lock();
        if !std::mem::replace(&mut state.ended, true) {
            state.lane.push(Instant::now(), Bytes::new());
            self.filled.notify_one();
        }
    }
}

fn poll_until(timer: &mut Pin<Box<Sleep>>, at: Instant, cx: &mut Context<'_>) -> Poll<()> {
    if timer.deadline() != at {
        timer.as_mut().reset(at);
    }
    timer.as_mut().poll(cx)
}

impl Shaped {
    /// Moves what the socket holds into the inbound lane, as far as there is room.
    fn fill(&mut self, now: Instant, cx: &mut Context<'_>) {
        let mut space = [const { std::mem::MaybeUninit::uninit() }; CHUNK];
        while let Some(reader) = &mut self.reader {
            if self.inbound.is_full() || self.inbound.next_turn(now).is_some() {
                return;
            }
            let mut buffer = ReadBuf::uninit(&mut space);
            if Pin::new(reader).poll_read(cx, &mut buffer).is_pending() {
                return;
            }
            if buffer.filled().is_empty() {
                self.reader = None;
            }
            self.inbound.push(now, Bytes::copy_from_slice(buffer.filled()));
        }
    }
}

impl AsyncRead for Shaped {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        loop {
            let now = Instant::now();
            this.fill(now, cx);
            if let Some(chunk) = this.inbound.pop(now + TIMER_LAG, out.remaining()) {
                out.put_slice(&chunk);
                return Poll::Ready(Ok(()));
            }
            let Some(due) = this.inbound.next_due() else {
                return if this.reader.is_some() { Poll::Pending } else { Poll::Ready(Ok(())) };
            };
            let wake_at = this.inbound.next_turn(now).unwrap_or(due).min(due - TIMER_LAG);
            ready!(poll_until(&mut this.read_timer, wake_at, cx));
        }
    }
}

impl AsyncWrite for Shaped {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        let mut state = this.outbound.state.lock();
        if state.ended {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        if state.lane.is_full() {
            state.blocked_writer = Some(cx.waker().clone());
            return Poll::Pending;
        }
        let now = Instant::now();
        if let Some(turn) = state.lane.next_turn(now) {
            ready!(poll_until(&mut this.write_timer, turn, cx));
        }
        let taken = bytes.len().min(CHUNK);
        if taken > 0 {
            state.lane.push(now, Bytes::copy_from_slice(&bytes[..taken]));
            this.outbound.filled.notify_one();
        }
        Poll::Ready(Ok(taken))
    }

    /// As with a kernel's send buffer, written bytes are on their way.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.outbound.end();
        Poll::Ready(Ok(()))
    }
}

impl Drop for Shaped {
    fn drop(&mut self) {
        self.outbound.end();
    }
}
