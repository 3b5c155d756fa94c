//! What the beacon nodes' answers *prove* of the time. Our own clock has no say here, as it has in `chain_time.rs`.
//!
//! If one of these clocks is right, the true time is before the later bound, however late its answers came and whatever
//! the others say. If none is ahead, the true time has reached the earlier bound. `journal/chain-time.md` has the argument.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use chain::Monotonic;

use crate::chain_time::Reading;

/// Some servers write their `Date` only once in this time.
const DATE_KEPT_FOR: Duration = Duration::from_secs(1);

/// The range that each beacon node's clock is in, by its place in the list.
#[derive(Default)]
pub(crate) struct TimeBounds(BTreeMap<usize, Reading>);

impl TimeBounds {
    /// Other nodes' readings that are older than `kept_for` are forgotten.
    pub(crate) fn note(&mut self, rank: usize, mut reading: Reading, kept_for: Duration) {
        if let Some(before) = self.of(rank, reading.at) {
            let both = before.start.max(reading.range.start)..before.end.min(reading.range.end);
            if !both.is_empty() {
                reading.range = both;
            } else if before.start.checked_sub(reading.range.end).is_some_and(|lag| lag <= DATE_KEPT_FOR) {
                // Only a greater contradiction shows that its clock has been put back.
                reading.range = before;
            }
        }
        self.0.retain(|_, other| other.at + kept_for >= reading.at);
        self.0.insert(rank, reading);
    }

    pub(crate) fn of(&self, rank: usize, monotonic: Monotonic) -> Option<Range<Duration>> {
        Some(self.0.get(&rank)?.range_at(monotonic))
    }

    /// By the latest clock.
    pub(crate) fn at(&self, monotonic: Monotonic) -> Option<Range<Duration>> {
        let ranges = self.0.values().map(|reading| reading.range_at(monotonic));
        ranges.reduce(|a, b| a.start.max(b.start)..a.end.max(b.end))
    }
}

#[cfg(test)]
mod tests;
