//! What time it is on the chain, by the beacon nodes' clocks. A signer relies on this where its own clock is wrong.
//!
//! The latest block does not tell it, since blocks are late and missed. Nor does an answer about a slot: beacon nodes
//! answer for slots that are over, and some for the next. Each *reading* of a beacon node's clock is a range:
//!
//! | from | range |
//! | --- | --- |
//! | a reply's `Date` header | that second |
//! | without one, a `sync_distance` above 0. Many say 0 whenever they are synced | the slot that it implies |
//! | without either, a block as it arrives, which must then be less than a slot late | the block's slot |
//!
//! Readings are carried forward by the monotonic clock, so the time never goes stale, and they narrow each other.
//!
//! A slow answer gives a range that is wider by its delay, and too wide to bear out our clock. Such ranges count only until
//! there is a prompt one, and then both their ends are passed on: the later for a signer's floor, the earlier for its ceiling.
//! A prompt answer may still have taken a quarter of a slot. Until one of those ranges is narrow, its later end is passed on too.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use chain::Monotonic;

/// Our clock is believed if it is this near to a beacon node's range.
const TOLERANCE: Duration = Duration::from_millis(250);
/// Two clocks drift apart by one part in this many at most, which is as fast as NTP slews.
const DRIFT_DIVISOR: u32 = 2000;

pub(crate) fn drift_in(time: Duration) -> Duration {
    time / DRIFT_DIVISOR
}

/// The time that has surely come, by our clock as far as the `proven` time bears it out.
pub(crate) fn reached(our_clock: Duration, proven: Duration) -> Duration {
    if our_clock.saturating_sub(TOLERANCE) > proven { proven } else { our_clock }
}

/// The range that a beacon node's clock was in, at this time of our monotonic clock.
#[derive(Clone)]
pub(crate) struct Reading {
    pub at: Monotonic,
    pub range: Range<Duration>,
    /// How wide it would be if the answer had taken no time.
    pub grain: Duration,
}

impl Reading {
    /// Whether a slow clock of ours could lie in it by the answer's delay alone.
    fn is_wide(&self) -> bool {
        self.range.end.saturating_sub(self.range.start) > self.grain.saturating_add(TOLERANCE)
    }

    pub(crate) fn start_without_drift(&self, monotonic: Monotonic) -> Duration {
        self.range.start.saturating_add(monotonic.since(self.at))
    }

    pub(crate) fn range_at(&self, monotonic: Monotonic) -> Range<Duration> {
        let since = monotonic.since(self.at);
        let drift = drift_in(since);
        self.range.start.saturating_add(since - drift)..self.range.end.saturating_add(since + drift)
    }
}

/// All that is known of each beacon node's clock, by its place in the list.
#[derive(Default)]
pub(crate) struct ChainTime {
    prompt: BTreeMap<usize, Reading>,
    slow: BTreeMap<usize, Reading>,
}

impl ChainTime {
    /// Other nodes' readings that are older than `kept_for` are forgotten.
    pub(crate) fn note(&mut self, rank: usize, mut reading: Reading, kept_for: Duration) {
        if let Some(before) = self.prompt.get(&rank).map(|before| before.range_at(reading.at)) {
            let both = before.start.max(reading.range.start)..before.end.min(reading.range.end);
            // If they contradict each other, its clock has been set.
            if !both.is_empty() {
                reading.range = both;
            }
        }
        self.prompt.retain(|_, other| other.at + kept_for >= reading.at);
        self.prompt.insert(rank, reading);
    }

    /// These do not narrow each other, since a clock can be set by a long way within two of them.
    pub(crate) fn note_slow(&mut self, rank: usize, reading: Reading, kept_for: Duration) {
        self.slow.retain(|_, other| other.at + kept_for >= reading.at);
        self.slow.insert(rank, reading);
    }

    /// The earliest and the latest that the time can be, by the latest clock. After a quick answer they are the same.
    pub(crate) fn bounds(&self, our_clock: Duration, monotonic: Monotonic) -> Option<(Duration, Duration)> {
        if let Some(now) = self.now(our_clock, monotonic) {
            let is_unsure = self.prompt.values().all(Reading::is_wide);
            let ends = self.prompt.values().filter(|_| is_unsure).map(|it| it.range_at(monotonic).end);
            return Some((now, ends.fold(now, Duration::max)));
        }
        let ranges = self.slow.values().map(|reading| reading.range_at(monotonic));
        ranges.map(|range| (range.start, range.end)).reduce(|a, b| (a.0.max(b.0), a.1.max(b.1)))
    }

    /// None before the first prompt reading. Where our clock is wrong, this errs to the other side: a slow clock must not
    /// reopen a slot that has been signed, and a fast one must not open one that has not come.
    fn now(&self, our_clock: Duration, monotonic: Monotonic) -> Option<Duration> {
        let by = |reading: &Reading| match reading.range_at(monotonic) {
            range if our_clock + TOLERANCE < range.start => range.end - Duration::from_nanos(1),
            range if our_clock.saturating_sub(TOLERANCE) > range.end => range.start,
            range => our_clock.max(range.start),
        };
        self.prompt.values().map(by).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: fn(u64) -> Duration = Duration::from_millis;

    /// The time 100 ms after the last of the readings `(rank, at, second)`, with our clock at `ours`.
    fn time(readings: &[(usize, u64, u64)], ours: u64) -> Option<u128> {
        let mut time = ChainTime::default();
        for &(rank, at, second) in readings {
            time.note(
                rank,
                Reading {
                    at: Monotonic(MS(at)),
                    range: MS(second * 1000)..MS(second * 1000 + 1000),
                    grain: MS(1000),
                },
                MS(5000),
            );
        }
        let now = time.now(MS(ours), Monotonic(MS(readings.last().map_or(0, |it| it.1) + 100)))?;
        Some((now.as_micros() + 5000) / 10_000 * 10)
    }

    #[test]
    fn our_clock_counts_only_as_far_as_a_beacon_node_bears_it_out() {
        assert_eq!(time(&[], 50_500), None);
        assert_eq!(
            [44_000, 50_000, 50_500, 56_000].map(|ours| time(&[(0, 0, 50)], ours).unwrap()),
            [51_100, 50_100, 50_500, 50_100]
        );
    }

    #[test]
    fn readings_narrow_each_other_until_the_clock_is_set() {
        assert_eq!(time(&[(0, 0, 50), (0, 700, 50)], 99_000), Some(50_800));
        assert_eq!(time(&[(0, 0, 3650), (0, 700, 50)], 9_999_000), Some(50_100));
    }

    #[test]
    fn the_latest_clock_counts_while_its_beacon_node_answers() {
        assert_eq!(time(&[(0, 0, 70), (1, 1000, 50)], 99_000), Some(71_100));
        assert_eq!(time(&[(0, 0, 70), (1, 6000, 50)], 99_000), Some(50_100));
    }
}
