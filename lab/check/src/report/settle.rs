//! Settle times, and their percentiles.

use serde::Serialize;

use crate::record::NodeId;

/// A settle time for a node that never settled.
pub(crate) const NEVER: u32 = u32::MAX;

/// One node's settle time for one duty lies between these microseconds. Either may be [`NEVER`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Settled {
    pub(crate) node: NodeId,
    pub(crate) most: u32,
    pub(crate) least: u32,
}

/// Times are `None` for never.
#[derive(Debug, Serialize)]
pub(super) struct Settle {
    pub(super) p50: Option<f64>,
    pub(super) p99: Option<f64>,
    pub(super) max: Option<f64>,
    pub(super) builders_max: Option<f64>,
    pub(super) samples: usize,
    pub(super) never: usize,
    /// False if no signer was asked by one-third slot, so that every sample is 0.
    pub(super) tried: bool,
}

impl Settle {
    pub(super) fn of(samples: &mut [u32], slowest_builder: Option<u32>, tried: bool) -> Self {
        samples.sort_unstable();
        Self {
            p50: percentile(samples, 50),
            p99: percentile(samples, 99),
            max: percentile(samples, 100),
            builders_max: ms(slowest_builder.unwrap_or(0)),
            samples: samples.len(),
            never: samples.iter().rev().take_while(|&&sample| sample == NEVER).count(),
            tried,
        }
    }
}

/// The smallest of the sorted samples that this many in a hundred do not exceed.
pub(super) fn percentile(sorted: &[u32], hundredths: usize) -> Option<f64> {
    ms(*sorted.get((sorted.len() * hundredths).div_ceil(100).checked_sub(1)?)?)
}

pub(super) fn ms(micros: u32) -> Option<f64> {
    (micros != NEVER).then(|| f64::from(micros.div_ceil(100)) / 10.0)
}

pub(super) fn time(ms: Option<f64>) -> String {
    ms.map_or("never".to_owned(), |ms| format!("{ms:.0} ms"))
}
