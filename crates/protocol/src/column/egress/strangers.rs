//! What the transport lets all strangers be sent together, as the core reckons it.

use std::time::Duration;

use crate::Time;

/// What an answer costs, but for its seats.
pub(crate) const SUM: usize = 104;
/// The transport drops what strangers are sent beyond their share. Its pool has a sixteenth of the uplink and holds a
/// second of that. Their own parts have as much between them, and hold two. Headers and values' names take up to a quarter.
const POOL_OF_UPLINK: f64 = 0.75 / 16.0;
const MOST_POOLED: f64 = (256 << 10) as f64;
pub(crate) const SECOND: Duration = Duration::from_secs(1);

/// The transport's pool for all that strangers are sent.
#[derive(Debug, Default)]
pub(crate) struct StrangersPool {
    /// When it will be full again.
    refilled_at: Time,
}

impl StrangersPool {
    pub(crate) fn has_room(&self, now: Time) -> bool {
        self.refilled_at < now + SECOND
    }

    /// Whether a good part of it is used.
    pub(crate) fn is_tight(&self, now: Time) -> bool {
        self.refilled_at > now + SECOND / 8
    }

    /// So many bytes have left, on an uplink of so many a second.
    pub(crate) fn spend(&mut self, bytes: usize, uplink: f64, now: Time) {
        self.refilled_at = self.refilled_at.max(now) + time_in_pool(bytes, uplink);
    }
}

pub(crate) fn time_in_pool(bytes: usize, uplink: f64) -> Duration {
    SECOND.mul_f64(bytes as f64 / (uplink * POOL_OF_UPLINK).clamp(1.0, MOST_POOLED))
}
