//! One direction of an access link: a queue that drains at a rate, and drops what finds it full.

use std::time::{Duration, Instant};

/// As the simulator has it.
const LONGEST_QUEUE: Duration = Duration::from_millis(250);
/// The headers of IPv6 and UDP, which use bandwidth too.
const HEADERS: usize = 48;

pub(super) struct Pipe {
    mbit_s: Option<f64>,
    free_at: Option<Instant>,
}

impl Pipe {
    pub(super) fn new(mbit_s: Option<f64>) -> Self {
        Self { mbit_s, free_at: None }
    }

    /// When a datagram is through that came at some moment between these two, unless it is dropped.
    pub(super) fn pass(&mut self, earliest: Instant, now: Instant, bytes: usize) -> Option<Instant> {
        let Some(mbit_s) = self.mbit_s else { return Some(now) };
        let begins = self.free_at.map_or(earliest, |free_at| free_at.max(earliest));
        let through = begins + Duration::from_secs_f64((bytes + HEADERS) as f64 * 8e-6 / mbit_s);
        (begins <= now + LONGEST_QUEUE).then(|| *self.free_at.insert(through))
    }
}
