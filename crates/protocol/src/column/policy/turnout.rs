//! Rule 7: how many votes repair expects, and when it leaves late ones to their waves.
//!
//! A vote that nobody has cast is no loss, and one that is on its way needs no repair. To seek either gives a node
//! further suppliers, whose sums then cut across each other. So repair goes by what has come in this slot, and the last
//! slot's turnout only says how many may yet come.
//!
//! It believes unchecked messages. A false one can raise what is expected to the last turnout, and put off the repair of
//! late votes until the last wave that is due has passed. It cannot put off that of owed ones.

use super::times::{SLACK, Times};
use crate::Time;

/// With this part of the last turnout, a slot is like any other: a quarter vote late on any day, and a censor keeps a fifth.
const AS_USUAL: f64 = 0.6;
/// A committee of a thinner slot in which fewer votes are expected may well have none.
const FEW_VOTES: f64 = 8.0;
/// A larger part of the last turnout is no trickle. One row's share is less even, so it takes twice as much of that.
const MANY: f64 = 0.1;

/// What has come, checked or not, as shares of the seats.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Seen {
    /// In a typical committee, of the votes that repair minds. None while it is too early to tell.
    pub(crate) typical: Option<f64>,
    /// In all committees: of all votes, and of late ones.
    pub(crate) all: f64,
    pub(crate) late: f64,
    /// The late ones of our own row, in the committees that we merge.
    pub(crate) late_in_row: f64,
    /// The share of the peers that a fault has left us.
    pub(crate) in_reach: f64,
}

/// One slot's turnout, as far as it is known.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Turnout {
    /// The last slot's share of the seats, and the part of that which is expected now.
    last: f64,
    part: f64,
    has_many_to_come: bool,
    /// The late shares at which the last waves were noticed: of all seats, and of our row's.
    noticed: (f64, f64),
    pouring_until: Time,
}

impl Turnout {
    /// That of a slot of which nothing is known, after one with this share of the seats.
    pub(crate) fn after(last: f64) -> Self {
        Turnout { last, part: 1.0, has_many_to_come: false, noticed: (0.0, 0.0), pouring_until: Time(0) }
    }

    pub(crate) fn weigh(&mut self, seen: Seen, times: &Times, now: Time) {
        // A vote needs its source and a merger. What a fault explains must still be sought.
        let left = self.last * seen.in_reach * seen.in_reach;
        self.part = seen.typical.filter(|it| *it < AS_USUAL * left).map_or(1.0, |it| it / self.last);
        self.has_many_to_come = seen.all < (1.0 - MANY) * left;
        // Totals follow each other within two rounds. Originals have the three hops ahead of them.
        let rest = if seen.late >= self.noticed.0 + MANY * self.last {
            self.noticed.0 = seen.late;
            2 * times.round()
        } else if seen.late_in_row >= self.noticed.1 + 2.0 * MANY * self.last {
            self.noticed.1 = seen.late_in_row;
            times.path()
        } else {
            return;
        };
        // Until the deadline a late vote may be owed after all, if most clocks are fast.
        if now < times.deadline {
            return;
        }
        let latest = (times.end - 7 * SLACK).max(times.late_totals(2).end - SLACK);
        self.pouring_until = self.pouring_until.max(now + rest).min(latest);
    }

    /// How many of so many seats should have voted by now.
    pub(crate) fn expected(&self, seats: usize) -> f64 {
        self.part * self.last * seats as f64
    }

    /// Whether so few have voted that a silent row is no sign of a fault.
    pub(crate) fn is_thin(&self) -> bool {
        self.part < 1.0
    }

    /// Whether a committee of this size may well have no total yet.
    pub(crate) fn expects_none(&self, size: usize) -> bool {
        self.is_thin() && self.expected(size) < FEW_VOTES
    }

    /// Whether the next late wave may be as large as an owed one, and so leave no CPU for copies.
    pub(crate) fn has_many_to_come(&self) -> bool {
        self.has_many_to_come
    }

    /// Whether a large late wave is under way, so that all digests of late votes would differ.
    pub(crate) fn is_pouring(&self, now: Time) -> bool {
        now < self.pouring_until
    }
}
