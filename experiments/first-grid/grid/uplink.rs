//! An estimate of the uplink's queue. The core cannot see the real one, so it assumes Larchmont's 25 Mbit/s.

use std::time::Duration;

use crate::Time;

const NANOS_PER_BYTE: u64 = 320;
/// A queue shorter than this delays nothing that matters.
const SLACK: Duration = Duration::from_millis(10);

pub(super) fn time_to_send(bytes: usize) -> Duration {
    Duration::from_nanos(bytes as u64 * NANOS_PER_BYTE)
}

#[derive(Debug, Default)]
pub(super) struct Uplink {
    free_at: Time,
}

impl Uplink {
    pub(super) fn note_sent(&mut self, bytes: usize, now: Time) {
        self.free_at = self.free_at.max(now) + time_to_send(bytes);
    }

    pub(super) fn is_behind(&self, now: Time) -> bool {
        self.free_at > now + SLACK
    }
}
