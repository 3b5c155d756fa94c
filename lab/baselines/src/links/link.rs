//! One peer's stream of frames: each is a big-endian `u32` length and that many bytes.
//!
//! Two lengths that no frame can have belong to the link itself: [`ASK_TIME`], and [`TELL_TIME`] with a
//! big-endian `u64` of microseconds since the Unix epoch.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use futures::task::AtomicWaker;
use futures::{AsyncRead, AsyncWrite};
use libp2p::swarm::ConnectionId;
use libp2p::{PeerId, Stream};
use parking_lot::Mutex;
use protocol::{Peer, Time};
use tokio::time::Instant;

use super::greeting::Greeting;

const PREFIX_BYTES: usize = 4;
pub(super) const ASK_TIME: [u8; PREFIX_BYTES] = [0x80, 0, 0, 0];
pub(super) const TELL_TIME: [u8; PREFIX_BYTES] = [0x80, 0, 0, 8];
/// The largest frame takes under a second at the slowest supported line rate.
const SLOW_FRAME: Duration = Duration::from_secs(4);

/// Why a link ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr, strum::EnumIter)]
#[strum(serialize_all = "snake_case")]
pub enum Closed {
    /// The peer closed it, or the network did.
    #[error("the connection was lost")]
    Lost,
    /// A newer connection with the same peer took over.
    #[error("a newer connection replaced it")]
    Replaced,
    /// The peer's length prefix was over the limit.
    #[error("the peer announced a frame over the size limit")]
    FrameTooLarge,
    /// The peer began a frame and did not finish it in time.
    #[error("the peer left a frame unfinished")]
    FrameTooSlow,
    /// The peer read too slowly.
    #[error("the peer fell too far behind in reading")]
    SendQueueFull,
    /// The peer joined or left the roster.
    #[error("the peer's place on the roster changed")]
    RosterChanged,
    /// We ended it.
    #[error("this node closed it")]
    Dropped,
}

#[derive(Debug, PartialEq)]
pub(super) enum Incoming {
    Frame(Bytes),
    AskTime,
    TellTime(Time),
}

/// The links that may have something to read or room to write, in the order of their turns.
#[derive(Default)]
pub(super) struct Turns {
    queue: Mutex<VecDeque<Arc<Turn>>>,
    task: AtomicWaker,
}

impl Turns {
    pub(super) fn next(&self, cx: &Context<'_>) -> Option<Peer> {
        self.task.register(cx.waker());
        let turn = self.queue.lock().pop_front()?;
        turn.queued.store(false, Ordering::Release);
        Some(turn.peer)
    }
}

struct Turn {
    peer: Peer,
    queued: AtomicBool,
    turns: std::sync::Weak<Turns>,
}

impl Wake for Turn {
    fn wake(self: Arc<Self>) {
        if !self.queued.swap(true, Ordering::AcqRel)
            && let Some(turns) = self.turns.upgrade()
        {
            turns.queue.lock().push_back(self);
            turns.task.wake();
        }
    }
}

pub(super) struct Link {
    pub(super) identity: PeerId,
    pub(super) connection: ConnectionId,
    pub(super) greeting: Greeting,
    pub(super) since: Instant,
    /// Whether it has been told the time since the last sweep. Once is enough.
    pub(super) told_time: bool,
    stream: Stream,
    waker: Waker,
    incoming: Reassembly,
    outgoing: BytesMut,
}

impl Link {
    pub(super) fn new(
        peer: Peer,
        (identity, connection): (PeerId, ConnectionId),
        (stream, greeting): (Stream, Greeting),
        turns: &Arc<Turns>,
    ) -> Self {
        let waker = Waker::from(Arc::new(Turn { peer, queued: false.into(), turns: Arc::downgrade(turns) }));
        waker.wake_by_ref();
        let (incoming, outgoing) = Default::default();
        Self {
            identity,
            connection,
            greeting,
            since: Instant::now(),
            told_time: false,
            stream,
            waker,
            incoming,
            outgoing,
        }
    }

    /// Bytes that the stream has not taken yet.
    pub(super) fn queued(&self) -> usize {
        self.outgoing.len()
    }

    pub(super) fn queue(&mut self, bytes: &[u8]) {
        self.outgoing.extend_from_slice(bytes);
    }

    /// Hands the stream all that is queued in one piece, which becomes one write to the socket.
    pub(super) fn write(&mut self) -> Result<(), Closed> {
        while !self.outgoing.is_empty() {
            match Pin::new(&mut self.stream).poll_write(&mut Context::from_waker(&self.waker), &self.outgoing)
            {
                Poll::Ready(Ok(0) | Err(_)) => return Err(Closed::Lost),
                Poll::Ready(Ok(written)) => self.outgoing.advance(written),
                Poll::Pending => break,
            }
        }
        Ok(())
    }

    /// Reads one frame at most, and goes to the back of the line if there may be more.
    pub(super) fn read(&mut self, scratch: &mut [u8], max_frame: usize) -> Result<Option<Incoming>, Closed> {
        loop {
            if let Some(frame) = self.incoming.next_frame(max_frame)? {
                self.waker.wake_by_ref();
                return Ok(Some(frame));
            }
            match Pin::new(&mut self.stream).poll_read(&mut Context::from_waker(&self.waker), scratch) {
                Poll::Ready(Ok(0) | Err(_)) => return Err(Closed::Lost),
                Poll::Ready(Ok(read)) => self.incoming.bytes.extend_from_slice(&scratch[..read]),
                Poll::Pending => return Ok(None),
            }
        }
    }

    pub(super) fn is_stalled(&self, now: Instant) -> bool {
        self.incoming.unfinished_since.is_some_and(|since| now - since > SLOW_FRAME)
    }
}

/// The length prefix for a frame.
pub(super) fn prefix(frame: &[u8]) -> [u8; PREFIX_BYTES] {
    u32::try_from(frame.len()).unwrap_or(u32::MAX).to_be_bytes()
}

/// Memory grows with the bytes that arrive, never with the length that a peer announces.
#[derive(Default)]
struct Reassembly {
    bytes: BytesMut,
    unfinished_since: Option<Instant>,
}

impl Reassembly {
    fn next_frame(&mut self, max_frame: usize) -> Result<Option<Incoming>, Closed> {
        if let Some(&prefix) = self.bytes.first_chunk() {
            let length = match prefix {
                ASK_TIME | TELL_TIME => usize::from(prefix[3]),
                _ => u32::from_be_bytes(prefix) as usize,
            };
            if length > max_frame {
                return Err(Closed::FrameTooLarge);
            }
            if self.bytes.len() >= PREFIX_BYTES + length {
                self.bytes.advance(PREFIX_BYTES);
                self.unfinished_since = None;
                return Ok(Some(match prefix {
                    ASK_TIME => Incoming::AskTime,
                    TELL_TIME => Incoming::TellTime(Time(self.bytes.get_u64())),
                    _ => Incoming::Frame(self.bytes.split_to(length).freeze()),
                }));
            }
        }
        if !self.bytes.is_empty() {
            self.unfinished_since.get_or_insert_with(Instant::now);
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn frames_survive_being_cut_anywhere(frames in any::<Vec<Vec<u8>>>(), cut in 1usize..300) {
            let wire: Vec<u8> = frames.iter().flat_map(|frame| [&prefix(frame)[..], frame].concat()).collect();
            let (mut reassembly, mut received) = (Reassembly::default(), Vec::new());
            for piece in wire.chunks(cut) {
                reassembly.bytes.extend_from_slice(piece);
                while let Some(Incoming::Frame(frame)) = reassembly.next_frame(1000).unwrap() {
                    received.push(frame.to_vec());
                }
            }
            prop_assert_eq!(received, frames);
            prop_assert!(reassembly.unfinished_since.is_none());
        }

        #[test]
        fn arbitrary_bytes_never_yield_an_oversized_frame(bytes in proptest::collection::vec(0u8..3, 0..600)) {
            let mut reassembly = Reassembly { bytes: bytes.as_slice().into(), unfinished_since: None };
            while let Ok(Some(Incoming::Frame(frame))) = reassembly.next_frame(256) {
                prop_assert!(frame.len() <= 256);
            }
        }
    }
}
