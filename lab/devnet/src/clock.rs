//! True time, as the launcher and the recorders keep it. A node's skewed clock never touches this.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use check::record::Micros;
use tokio::time::Instant;

/// Unix time.
pub(super) fn now() -> Micros {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as Micros
}

/// Tells the time as a plan does: from the start of slot 0.
#[derive(Clone, Copy, Debug)]
pub(super) struct Clock {
    genesis: Micros,
    origin: Instant,
}

impl Clock {
    pub(super) fn starting_at(unix_seconds: u64) -> Self {
        let (genesis, now) = (unix_seconds.saturating_mul(1_000_000), now());
        let (ahead, behind) = (genesis.saturating_sub(now), now.saturating_sub(genesis));
        let origin = Instant::now() + Duration::from_micros(ahead) - Duration::from_micros(behind);
        Self { genesis, origin }
    }

    /// The start of slot 0 on the clock that timers use.
    pub(super) fn origin(self) -> Instant {
        self.origin
    }

    /// A moment of the plan in Unix time.
    pub(super) fn unix(self, time: Duration) -> Micros {
        self.genesis + time.as_micros() as Micros
    }

    /// How far the run has come; `None` before it begins.
    pub(super) fn elapsed(self) -> Option<Duration> {
        now().checked_sub(self.genesis).map(Duration::from_micros)
    }

    /// How long it is until a moment of the plan; zero if that has passed.
    pub(super) fn until(self, time: Duration) -> Duration {
        Duration::from_micros(self.unix(time).saturating_sub(now()))
    }

    /// Returns no earlier than `time`.
    pub(super) async fn sleep_until(self, time: Duration) {
        while !self.until(time).is_zero() {
            tokio::time::sleep(self.until(time)).await;
        }
    }
}
