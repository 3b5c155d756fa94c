//! What the beacon nodes' answers *prove* of the time. Our own clock has no say here, as it has in `chain_time.rs`.
//!
//! If one of these clocks is right, the true time is before the later bound, however late its answers came and whatever
//! the others say. If none is ahead, the true time has reached the earlier bound. `journal/chain-time.md` has the argument.
//!
//! An answer that is carried forward loses an allowance for drift. Any other clock may give that back, and no more.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use chain::Monotonic;

use crate::chain_time::{Reading, drift_in};

/// Some servers write their `Date` only once in this time.
const DATE_KEPT_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct TimeBounds {
    /// The range that each beacon node's clock is in, by its place in the list.
    readings: BTreeMap<usize, Reading>,
    /// A time that some other clock had reached, and by when.
    confirmed: (Duration, Monotonic),
}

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
        self.readings.retain(|_, other| other.at + kept_for >= reading.at);
        self.readings.insert(rank, reading);
    }

    /// Gives a new reading back the allowance since the last, as far as that same node's answers in `all` prove it. Else it
    /// would become part of what is carried forward, and no clock could give it back later.
    pub(crate) fn without_allowance(&self, rank: usize, mut reading: Reading, all: &Self) -> Reading {
        let furthest = self.readings.get(&rank).map(|last| last.start_without_drift(reading.at));
        let proven = all.of(rank, reading.at).map(|range| range.start).min(furthest);
        reading.range.start = proven.filter(|it| reading.range.contains(it)).unwrap_or(reading.range.start);
        reading
    }

    pub(crate) fn of(&self, rank: usize, monotonic: Monotonic) -> Option<Range<Duration>> {
        Some(self.readings.get(&rank)?.range_at(monotonic))
    }

    /// Another clock has reached `time`.
    pub(crate) fn confirm(&mut self, time: Duration, monotonic: Monotonic) {
        if time > self.confirmed_at(monotonic) {
            let furthest = self.readings.values().map(|it| it.start_without_drift(monotonic)).max();
            self.confirmed = (time.min(furthest.unwrap_or_default()), monotonic);
        }
    }

    fn confirmed_at(&self, monotonic: Monotonic) -> Duration {
        let (time, at) = self.confirmed;
        time.saturating_add(monotonic.since(at) - drift_in(monotonic.since(at)))
    }

    /// By the latest clock.
    pub(crate) fn at(&self, monotonic: Monotonic) -> Option<Range<Duration>> {
        let ranges = self.readings.values().map(|reading| {
            let range = reading.range_at(monotonic);
            self.confirmed_at(monotonic).clamp(range.start, reading.start_without_drift(monotonic))..range.end
        });
        ranges.reduce(|a, b| a.start.max(b.start)..a.end.max(b.end))
    }
}

#[cfg(test)]
mod tests;
