//! The node's clock.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use protocol::Time;
pub(crate) use signer::known_time::{BootTime, since_boot};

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
