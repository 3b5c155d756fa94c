//! The two kinds of time that signing rests on. Unix time is a `Duration` since the epoch, and its clock may be set or
//! wrong. [`Monotonic`] time only tells how long ago something was. Neither can be given for the other.

use std::ops::Add;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Reads the time: since the Unix epoch, unless it is a `Clock<Monotonic>`.
pub type Clock<T = Duration> = Arc<dyn Fn() -> T + Send + Sync>;

/// A moment by a clock that nobody can set, counted from any origin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Monotonic(pub Duration);

impl Monotonic {
    /// The machine's, counted from now.
    pub fn clock() -> Clock<Self> {
        let made = Instant::now();
        Arc::new(move || Monotonic(made.elapsed()))
    }

    /// One that goes by a simulated clock, which must never be set.
    pub fn simulated(clock: Clock) -> Clock<Self> {
        Arc::new(move || Monotonic(clock()))
    }

    /// Zero if `earlier` is not.
    pub fn since(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }

    /// What a clock shows at this moment, if it shows the Unix time `time` at the moment `at`.
    pub fn unix_time(self, time: Duration, at: Self) -> Duration {
        time.saturating_add(self.0).saturating_sub(at.0)
    }

    /// When a clock that shows the Unix time `now` at this moment shows `then`.
    pub fn when(self, now: Duration, then: Duration) -> Self {
        Monotonic(self.0.saturating_add(then).saturating_sub(now))
    }
}

impl Add<Duration> for Monotonic {
    type Output = Self;

    fn add(self, later: Duration) -> Self {
        Monotonic(self.0 + later)
    }
}
