//! Time as an argument.

use std::ops::{Add, Sub};
use std::time::Duration;

/// Microseconds since the Unix epoch, by the node's own clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);

impl Time {
    /// How long after `earlier` this is; zero if it is not after.
    pub fn since(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, span: Duration) -> Time {
        Time(self.0.saturating_add(span.as_micros() as u64))
    }
}

impl Sub<Duration> for Time {
    type Output = Time;

    fn sub(self, span: Duration) -> Time {
        Time(self.0.saturating_sub(span.as_micros() as u64))
    }
}

/// How many slots of 4 s, for which quotas and ceilings are given, fit in one of this length. A part counts as one.
pub(crate) fn usual_slots(length: Duration) -> usize {
    length.div_duration_f64(Duration::from_secs(4)).ceil().max(1.0) as usize
}
