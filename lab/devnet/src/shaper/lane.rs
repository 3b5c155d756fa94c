//! The arithmetic of one direction of one connection: when each chunk of bytes comes out.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

/// The most that is booked on a pipe at a time, so that busy connections take turns as TCP flows do.
pub(super) const CHUNK: usize = 16 * 1024;
/// The most that one direction holds: a TCP window. It fills only during a partition or a flood.
const WINDOW: usize = 2 * 1024 * 1024;
/// A connection may book this far ahead however much it has waiting, or coarse timers would idle the pipe.
const BOOKING_SLACK: Duration = Duration::from_millis(4);
/// Payload of a full packet on an ordinary network.
const SEGMENT: usize = 1448;
/// IP and TCP headers of each packet, which use bandwidth too.
const HEADERS: usize = 52;

/// The wide-area path that one direction of a connection takes.
pub(crate) trait Route: Send + 'static {
    /// How long the next `packets` packets take to cross, with jitter and retransmissions drawn afresh.
    fn delay(&mut self, packets: usize) -> Duration;
    /// If the path is cut at `at`, when it is whole again.
    fn cut_until(&self, at: Instant) -> Option<Instant>;
}

/// A node's uplink or downlink, which all its connections share in order of arrival.
#[derive(Debug)]
pub(super) struct Pipe {
    nanos_per_byte: f64,
    origin: Instant,
    free_at_nanos: AtomicU64,
}

impl Pipe {
    pub(super) fn new(mbit_s: f64) -> Arc<Self> {
        let nanos_per_byte = 8_000.0 / mbit_s;
        Arc::new(Self { nanos_per_byte, origin: Instant::now(), free_at_nanos: AtomicU64::new(0) })
    }

    /// Queues `bytes` and says when their last bit has passed.
    fn book(&self, now: Instant, bytes: usize) -> Instant {
        let now = now.saturating_duration_since(self.origin).as_nanos() as u64;
        let cost = (bytes as f64 * self.nanos_per_byte) as u64;
        let after = |free_at: u64| free_at.max(now) + cost;
        let before = self.free_at_nanos.update(Ordering::Relaxed, Ordering::Relaxed, after);
        self.origin + Duration::from_nanos(after(before))
    }
}

/// Bytes in flight, in order. An empty chunk stands for the end of the stream.
pub(super) struct Lane {
    pipe: Option<Arc<Pipe>>,
    route: Option<Box<dyn Route>>,
    chunks: VecDeque<(Instant, Bytes)>,
    held: usize,
    /// Nothing is sent before this: the end of TCP's own handshake.
    opens_at: Instant,
    /// When the pipe is through with this lane's bytes, and how many it booked since it last was.
    booked: (Instant, usize),
}

impl Lane {
    pub(super) fn new(pipe: Option<Arc<Pipe>>, route: Option<Box<dyn Route>>, opens_at: Instant) -> Self {
        Self { pipe, route, chunks: VecDeque::new(), held: 0, opens_at, booked: (opens_at, 0) }
    }

    pub(super) fn is_full(&self) -> bool {
        self.held >= WINDOW
    }

    /// When this lane may book the pipe again, if not now.
    pub(super) fn next_turn(&self, now: Instant) -> Option<Instant> {
        let (through_at, bytes) = self.booked;
        (bytes >= CHUNK && through_at > now + BOOKING_SLACK).then(|| through_at - BOOKING_SLACK)
    }

    pub(super) fn push(&mut self, now: Instant, chunk: Bytes) {
        let packets = chunk.len().div_ceil(SEGMENT).max(1);
        let mut due = now;
        if let Some(pipe) = &self.pipe {
            let (through_at, bytes) = self.booked;
            let waiting = if through_at > now + BOOKING_SLACK { bytes } else { 0 };
            due = pipe.book(now, chunk.len() + packets * HEADERS);
            self.booked = (due, waiting + chunk.len());
        }
        due = due.max(self.opens_at);
        if let Some(route) = &mut self.route {
            let delay = route.delay(packets);
            // What is on the way when a cut begins is lost too, and is sent again when it ends.
            while let Some(whole_at) = route.cut_until(due).or_else(|| route.cut_until(due + delay)) {
                due = whole_at;
            }
            due += delay;
        }
        self.held += chunk.len();
        self.chunks.push_back((due, chunk));
    }

    /// When the first chunk comes out. Later ones wait behind it, whatever their own delay.
    pub(super) fn next_due(&self) -> Option<Instant> {
        self.chunks.front().map(|(due, _)| *due)
    }

    /// Takes up to `limit` bytes that are due by `now`.
    pub(super) fn pop(&mut self, now: Instant, limit: usize) -> Option<Bytes> {
        let (_, first) = self.chunks.front_mut().filter(|(due, _)| *due <= now)?;
        let taken = first.split_to(limit.min(first.len()));
        if first.is_empty() {
            self.chunks.pop_front();
        }
        self.held -= taken.len();
        Some(taken)
    }
}
