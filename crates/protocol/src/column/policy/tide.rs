//! Rules 4 and 5: when the next wave of late votes leaves a merger: its cells, and then its totals.
//!
//! Late originals leave their sources at once, and wait unchecked at their mergers. A trickle waits for the timetable's
//! next wave. Many *call* one: it leaves when the row's sources have fallen quiet, as an early owed wave does. All rows
//! see a burst at about one time, so their waves coincide with no word between them.
//!
//! It believes unchecked messages. Each call takes a tenth of the row's seats, and a false one gets its sender banned.

use std::time::Duration;

use super::times::{NEVER, SLACK, TICK, Times};
use crate::Time;

/// A larger share of a row's expected votes is no trickle.
const MANY: f64 = 0.1;
/// A row whose votes are mostly in has fallen quiet after so long.
const QUIET: Duration = Duration::from_millis(20);
/// The least time from one wave to the next.
const REST: Duration = Duration::from_millis(120);
/// How much later the second twin's cells leave than the first's, so that they hold all of those and do not cross them.
const STAGGER: Duration = Duration::from_millis(20);

/// What has come of our row's votes, in the committees that we merge.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Row {
    /// As shares of those that are expected: the late ones, and the others.
    pub(crate) late: f64,
    pub(crate) timely: f64,
    pub(crate) is_mostly_in: bool,
    /// Whether a twin that may be in reach ranks before us.
    pub(crate) is_second: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tide {
    /// When the first and the last of the late originals came that wait, since when they are many, and since when the
    /// row's votes are mostly in too.
    waiting: Option<(Time, Time)>,
    many_since: Option<Time>,
    mostly_in_since: Option<Time>,
    row: Row,
    /// The late share that earlier waves have taken.
    taken: f64,
    /// When the last wave left, and once one has been called, how long after that its stragglers get one of their own.
    left_at: Time,
    trail: Option<Duration>,
    totals_at: Time,
}

impl Tide {
    /// A late original has come, with which our `row` stands so.
    pub(crate) fn note(&mut self, row: Row, now: Time) {
        self.waiting = Some((self.waiting.map_or(now, |it| it.0), now));
        self.row = row;
        if row.late - self.taken >= MANY {
            self.many_since.get_or_insert(now);
            self.mostly_in_since = self.mostly_in_since.or(row.is_mostly_in.then_some(now));
        }
    }

    /// When the cells leave, if any original waits.
    pub(crate) fn cells_at(&self, times: &Times) -> Option<Time> {
        let (first, last) = self.waiting?;
        let stagger = if self.row.is_second { STAGGER } else { Duration::ZERO };
        let fixed = times.late_cell(first - stagger);
        let quiet = last + QUIET + times.lag / 4;
        let called = self.many_since.map_or(NEVER, |since| {
            // Votes that are still coming by then can as well wait for a wave that is about to leave.
            let latest = Some(since + 4 * SLACK + times.lag).filter(|at| *at + REST < fixed).unwrap_or(fixed);
            self.mostly_in_since.map_or(latest, |at| quiet.min(at + 6 * TICK + times.lag / 2).min(latest))
        });
        let trailing = self.trail.map_or(NEVER, |rest| (self.left_at + rest).max(first + 2 * TICK));
        // Owed votes go first.
        let earliest = if self.row.timely >= MANY { times.late_cell(times.third) } else { times.third };
        let rested = self.left_at + REST + times.lag;
        Some(fixed.min(called.min(trailing).max(earliest).max(rested)) + stagger)
    }

    /// When the cells leave that hold a late vote which was counted at this time.
    pub(crate) fn cells_after(&self, counted_at: Time, times: &Times) -> Time {
        if counted_at <= self.left_at {
            self.left_at
        } else {
            self.cells_at(times).unwrap_or(counted_at + TICK)
        }
    }

    /// When the totals leave that hold a late vote which is counted now. An original has its cell to wait for.
    pub(crate) fn totals_after(&self, is_original: bool, now: Time) -> Time {
        match () {
            () if now <= self.totals_at => self.totals_at,
            () if is_original && self.waiting.is_some() => NEVER,
            () => now + TICK,
        }
    }

    /// When the originals that wait are checked. Many take a while, and are checked as they come once the owed ones are.
    pub(crate) fn checks_at(&self, times: &Times) -> Time {
        let Some(cells_at) = self.cells_at(times) else { return Time(0) };
        let is_first = self.row.timely < MANY && self.many_since.is_some();
        if is_first { Time(0) } else { cells_at - 3 * TICK - times.lag / 2 }
    }

    /// The cells have been due, and have left if there were any.
    pub(crate) fn leave(&mut self, times: &Times, now: Time) {
        // The rest grows by as much of it as was kept, so that a trickle costs few waves.
        let is_called = self.many_since.take().is_some() && self.row.timely < MANY;
        let next = |rest: Duration| rest + rest.min(now.since(self.left_at));
        self.trail = self.trail.map(next).or(is_called.then_some(REST + times.lag));
        (self.waiting, self.mostly_in_since, self.taken, self.left_at) = (None, None, self.row.late, now);
    }

    /// A late cell left its merger at this time. It goes with the totals that are planned, if it has come in time for them.
    /// Returns whether it is the first of its wave.
    pub(crate) fn note_cell(&mut self, left_at: Time, times: &Times, now: Time) -> bool {
        let is_first = now >= self.totals_at;
        if is_first {
            self.totals_at = times.late_total(left_at).max(now + TICK);
        }
        is_first
    }

    /// Every row has sent a late cell since the last totals.
    pub(crate) fn hurry_totals(&mut self, now: Time) {
        self.totals_at = self.totals_at.min(now);
    }

    /// When the totals of the latest wave leave.
    pub(crate) fn totals_at(&self) -> Time {
        self.totals_at
    }
}
