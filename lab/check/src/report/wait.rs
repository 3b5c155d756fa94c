//! The percentiles of [waits](crate::waits).

use serde::Serialize;

use super::bounds::Bounds;
use super::settle::time;
use crate::waits::Waits;

/// Times are `None` for never, and if there are no samples.
#[derive(Debug, Serialize)]
pub(super) struct Wait {
    p50: Option<f64>,
    p99: Option<f64>,
    samples: u64,
    never: u64,
}

impl Wait {
    pub(super) fn of(waits: &Waits) -> Self {
        Self {
            p50: waits.percentile(50),
            p99: waits.percentile(99),
            samples: waits.samples(),
            never: waits.never,
        }
    }

    /// The median and p99, as they are printed.
    pub(super) fn show(&self, bounds: &Bounds) -> [String; 2] {
        [("wait_ms.p50", self.p50), ("wait_ms.p99", self.p99)]
            .map(|(path, ms)| if self.samples == 0 { "-".to_owned() } else { bounds.show(path, time(ms)) })
    }
}
