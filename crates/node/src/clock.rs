//! The node's clock.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use protocol::Time;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// No thread sleeps longer than this towards a time of day, so that a step of the clock is noticed.
pub(crate) const LONGEST_SLEEP: Duration = Duration::from_millis(250);

/// The system's time of day, which only the lab may skew.
#[derive(Clone, Default)]
pub struct Clock {
    offset_us: Option<Arc<dyn Fn() -> i64 + Send + Sync>>,
    chain_is_true: bool,
}

impl Clock {
    /// A clock that is ahead of the system's by as many microseconds as the function says.
    pub fn skewed(offset_us: impl Fn() -> i64 + Send + Sync + 'static) -> Self {
        Self { offset_us: Some(Arc::new(offset_us)), chain_is_true: false }
    }

    /// Makes the development chain keep the system's time for signers apart, as a real chain would.
    pub fn beside_a_true_chain(self) -> Self {
        Self { chain_is_true: true, ..self }
    }

    /// The time by which the API says how far the development chain has come.
    pub(crate) fn chain_time(&self) -> Duration {
        if self.chain_is_true { Self::default().unix_time() } else { self.unix_time() }
    }

    /// The time now.
    pub fn now(&self) -> Time {
        let system = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Time(system.saturating_add_signed(self.offset_us.as_ref().map_or(0, |offset| offset())))
    }

    /// The time now, as the `chain` crate takes it.
    pub fn unix_time(&self) -> Duration {
        self.now().since(Time(0))
    }
}

/// When this machine booted, since the Unix epoch.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct BootTime(Duration);

impl BootTime {
    pub(crate) fn if_it_is(now: Duration) -> Self {
        Self(now.saturating_sub(since_boot()))
    }

    /// The time now, since the Unix epoch.
    pub(crate) fn now(self) -> Duration {
        self.0.saturating_add(since_boot())
    }
}

/// It counts on while the machine is suspended, and cannot be set.
pub(crate) fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}
