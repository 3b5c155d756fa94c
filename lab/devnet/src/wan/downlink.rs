//! A socket's downlink. It works in the node's own thread, and keeps a datagram only while the link is behind.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use net::Batch;

use super::pipe::Pipe;

/// Timers fire about a millisecond late, so what is due within this much goes at once.
const TIMER_LAG: Duration = Duration::from_millis(1);

pub(super) struct Downlink {
    pipe: Pipe,
    /// Stands for zero on the socket's clock.
    origin: Instant,
    last_read: Duration,
    queue: VecDeque<(Duration, SocketAddr, Vec<u8>)>,
}

impl Downlink {
    pub(super) fn new(mbit_s: Option<f64>) -> Self {
        Self {
            pipe: Pipe::new(mbit_s),
            origin: Instant::now(),
            last_read: Duration::ZERO,
            queue: VecDeque::new(),
        }
    }

    /// Takes what has just been read, and leaves what is through by now.
    pub(super) fn pass(&mut self, now: Duration, datagrams: &mut Batch<SocketAddr>) {
        // They came at some time since the last read, and the link did not stand still while the node was busy.
        let earliest = self.origin + std::mem::replace(&mut self.last_read, now);
        datagrams.retain(|from, bytes| {
            let Some(through) = self.pipe.pass(earliest, self.origin + now, bytes.len()) else {
                return false;
            };
            let due = (through - self.origin).saturating_sub(TIMER_LAG);
            let waits = due > now || !self.queue.is_empty();
            if waits {
                self.queue.push_back((due, from, bytes.into()));
            }
            !waits
        });
        while let Some((_, from, bytes)) = self.queue.pop_front_if(|(due, ..)| *due <= now) {
            datagrams.push(from, &bytes);
        }
    }

    pub(super) fn next_due(&self) -> Option<Duration> {
        self.queue.front().map(|(due, ..)| *due)
    }
}
