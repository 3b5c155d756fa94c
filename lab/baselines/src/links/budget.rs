//! A token bucket.

use std::time::Duration;

use tokio::time::Instant;

/// An allowance that refills at a steady rate, up to a burst.
pub(super) struct Budget {
    per_second: f64,
    burst: f64,
    left: f64,
    refilled: Instant,
}

impl Budget {
    pub(super) fn new(per_second: u32, burst: u32) -> Self {
        let (per_second, burst) = (f64::from(per_second.max(1)), f64::from(burst));
        Self { per_second, burst, left: burst, refilled: Instant::now() }
    }

    /// Takes one, if there is one.
    pub(super) fn take(&mut self) -> bool {
        self.refill();
        let enough = self.left >= 1.0;
        if enough {
            self.left -= 1.0;
        }
        enough
    }

    /// Takes `amount` regardless, and says how long any debt takes to clear.
    pub(super) fn spend(&mut self, amount: usize) -> Option<Duration> {
        self.refill();
        self.left -= amount as f64;
        (self.left < 0.0).then(|| Duration::from_secs_f64(-self.left / self.per_second))
    }

    fn refill(&mut self) {
        let now = Instant::now();
        let earned = (now - self.refilled).as_secs_f64() * self.per_second;
        self.left = (self.left + earned).min(self.burst);
        self.refilled = now;
    }
}
