//! The time, as the caller tells it.

use std::time::Duration;

/// One moment by two clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// By a clock that is never set, from any origin. All timers and quotas use it.
    pub steady: Duration,
    /// Microseconds since the Unix epoch, by a clock that may be wrong or step. Only packets' stamps use it.
    pub unix_micros: u64,
}

impl Now {
    pub(crate) fn unix(self) -> Duration {
        Duration::from_micros(self.unix_micros)
    }
}

pub(crate) fn micros(span: Duration) -> u64 {
    u64::try_from(span.as_micros()).unwrap_or(u64::MAX)
}
