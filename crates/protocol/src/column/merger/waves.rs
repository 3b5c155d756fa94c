//! Rule 4: when a merger's cells leave.

use std::collections::VecDeque;
use std::time::Duration;

use types::Seats;

use crate::Time;
use crate::column::policy::{NEVER, SLACK, TICK, Tide, Times, Waves};

/// When the cells are due. Sources that are missing at one-third slot, if many, are taken to be signing.
pub(crate) fn cells_due(
    waves: &Waves,
    row: &Progress,
    arrivals: &Arrivals,
    times: &Times,
    tide: &Tide,
) -> Time {
    let is_first = waves.sent_at.is_none_or(|at| at < times.third);
    let latest = if is_first && !row.is_short(arrivals) { times.third } else { times.close };
    let urgent = |at: Time| match () {
        () if at >= latest => at + TICK,
        () if row.gaps == 0 => at,
        // Orphans have come the long way.
        () if times.is_mending && waves.has_sent() => at + TICK,
        // A cell that leaves too soon costs a second wave, which is not worth a short wait.
        () if row.is_mostly_in() && arrivals.quiet_at(row.gaps) + 3 * SLACK < times.third => {
            arrivals.quiet_at(row.gaps).min(latest)
        }
        () => latest,
    };
    let due =
        waves.due(urgent, |at| tide.cells_after(at, times), times).min(waves.held_until.unwrap_or(NEVER));
    if is_first && waves.urgent_at.is_some_and(|at| at < latest) { due.min(latest) } else { due }
}

/// How much has come of a set of seats.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Progress {
    pub(crate) seats: usize,
    pub(crate) present: usize,
    /// The runs of seats that are missing: about one for each source.
    pub(crate) gaps: usize,
    /// The share that came in the last slot.
    pub(crate) turnout: f64,
    pub(crate) has_timed_sources: bool,
    /// Whether most of the last slot's sources have sent something. One that has many seats may still be missing.
    pub(crate) has_most_sources: bool,
}

impl Progress {
    pub(crate) fn add(&mut self, all: &Seats, present: &Seats) {
        let missing = all.difference(present);
        self.seats += all.len();
        self.present += all.len() - missing.len();
        self.gaps += missing.run_count();
    }

    pub(crate) fn is_mostly_in(&self) -> bool {
        self.has_most_sources || 3.0 * self.present as f64 >= 2.0 * self.turnout * self.seats as f64
    }

    pub(crate) fn is_short(&self, arrivals: &Arrivals) -> bool {
        (self.has_timed_sources && self.gaps > 0)
            || (5 * self.gaps > arrivals.originals
                && 10.0 * (self.present as f64) < 9.0 * self.turnout * self.seats as f64)
    }
}

/// More originals than a row of sealing sources has for its two committees.
const STREAM: usize = 96;

/// How our row's originals have come.
#[derive(Debug, Default)]
pub(crate) struct Arrivals {
    originals: usize,
    first: Option<Time>,
    last: Time,
    pauses: u32,
    has_streamed: bool,
    /// When the last [`STREAM`] came.
    latest: VecDeque<Time>,
    /// When our twin's last cell came.
    pub(super) twin_at: Time,
}

impl Arrivals {
    pub(crate) fn note(&mut self, now: Time) {
        self.latest.truncate(STREAM - 1);
        self.latest.push_front(now);

        self.pauses += u32::from(self.first.is_some() && now.since(self.last) > Duration::from_millis(1));
        self.first.get_or_insert(now);
        self.has_streamed |= self.are_streaming(now);
        (self.originals, self.last) = (self.originals + 1, now);
    }

    /// Whether more than stragglers have come after this time, if any have come at all.
    pub(crate) fn are_many_after(&self, time: Time) -> Option<bool> {
        let after = self.latest.iter().filter(|at| **at > time).count();
        (self.originals > 0).then_some(20 * after > self.latest.len())
    }

    /// Whether a subtree has too many originals to fetch and check them all.
    pub(crate) fn are_heavy(&self) -> bool {
        self.originals > 4 * STREAM
    }

    /// Twins' cells would cut across each other while originals stream in. So until this time the second twin leaves the
    /// waves to the first, as long as that sends any.
    pub(crate) fn streaming_until(&self, times: &Times) -> Time {
        self.stream_ends().min(self.twin_at.max(times.close) + 4 * SLACK).min(times.last_call + 2 * SLACK)
    }

    /// Whether so many have come that twins share them out, and mergers may fall behind.
    pub(crate) fn have_streamed(&self) -> bool {
        self.has_streamed
    }

    pub(crate) fn are_streaming(&self, now: Time) -> bool {
        now < self.stream_ends()
    }

    fn stream_ends(&self) -> Time {
        self.latest.get(STREAM - 1).map_or(Time(0), |at| *at + 3 * SLACK)
    }

    /// When the sources will have been quiet for so long that no more are expected. A pause of two mean ones comes by
    /// chance once in seven, and of six once in 400.
    fn quiet_at(&self, gaps: usize) -> Time {
        let pause = self.last.since(self.first.unwrap_or(self.last)) / self.pauses.max(1);
        self.last
            + if 8 * gaps <= self.originals { (2 * pause).max(TICK / 3) } else { (6 * pause).max(SLACK / 3) }
    }
}
