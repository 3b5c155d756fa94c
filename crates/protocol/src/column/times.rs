//! Every time that the core keeps. Each follows from the slot, a measured round trip, or [`SLACK`].

use std::time::Duration;

use crate::{SlotView, Time};

/// What one hop may take beyond its distance: a wave of frames and their joint check, on a fifth of a core.
pub(super) const SLACK: Duration = Duration::from_millis(60);
/// The longest round trip that the promises cover.
pub(super) const LONGEST_TRIP: Duration = Duration::from_millis(400);
/// How far off a clock may be, under the promises.
pub(super) const SKEW: Duration = Duration::from_millis(250);
/// In a longer slot, waves and rounds are no further apart than in this one.
const USUAL_SLOT: Duration = Duration::from_secs(4);

/// One slot's timetable.
#[derive(Clone, Copy, Debug)]
pub(super) struct Times {
    /// One-third slot, when cells leave.
    pub(super) third: Time,
    /// Two-thirds slot.
    pub(super) deadline: Time,
    /// Votes that come later cannot be owed, even if our clock is ahead.
    pub(super) owed_until: Time,
    /// Such votes wait for the next of these, so that they share a wave.
    late_waves: [Time; 2],
    /// The farthest row's cell should have been checked.
    pub(super) first_total: Time,
    /// A supplier that has sent nothing by now is probed.
    pub(super) supplier_check: Time,
    /// Even a total that waited for more votes should have been checked, so repair may begin.
    pub(super) first_round: Time,
    /// From here on, repair no longer waits for the waves to end.
    pub(super) last_call: Time,
    /// The last moment for an answer to be sure of being counted by the deadline.
    pub(super) last_word: Time,
    /// The longest round trip to a region.
    pub(super) far: Duration,
    unit: Duration,
}

impl Times {
    /// `near` and `far` are the round trips to our own region and to the farthest.
    pub(super) fn new(view: &SlotView, near: Duration, far: Duration) -> Self {
        let (third, unit) = (view.third(), view.length.min(USUAL_SLOT) / 40);
        let (first_total, deadline) = (third + far / 2 + SLACK, view.two_thirds());
        Times {
            third,
            deadline,
            last_call: third + deadline.since(third) * 3 / 8,
            last_word: deadline - far / 2 - 3 * SLACK,
            owed_until: third + SKEW + SLACK / 3,
            late_waves: [view.at(0.75), view.at(0.9)],
            first_total,
            supplier_check: first_total + near,
            first_round: first_total + near + SLACK + unit * 6 / 5,
            far,
            unit,
        }
    }

    /// When a vote that cannot be owed leaves its source.
    pub(super) fn late_wave(&self, now: Time) -> Time {
        self.late_waves.into_iter().find(|at| *at >= now).unwrap_or(now)
    }

    pub(super) fn is_last_call(&self, now: Time) -> bool {
        (self.last_call..self.deadline).contains(&now)
    }

    /// How long a sum waits for others to be checked with, since each check costs a pairing. The first wave's do not.
    pub(super) fn linger(&self, now: Time) -> Duration {
        match () {
            () if now >= self.deadline => self.unit,
            () if now >= self.first_round => self.unit / 3,
            () => Duration::ZERO,
        }
    }

    /// How long new votes wait for those from other rows, before followers are sent them.
    pub(super) fn gathering(&self, now: Time) -> Duration {
        if now >= self.deadline { self.far / 2 } else { Duration::ZERO }
    }

    /// The least time between two waves to one peer. After the deadline nothing is in a hurry.
    pub(super) fn wave(&self, now: Time) -> Duration {
        if now < self.deadline { self.unit } else { 3 * self.unit }
    }

    /// The time between two rounds of repair.
    pub(super) fn round(&self, now: Time) -> Duration {
        self.wave(now) * 6 / 5
    }

    /// When the round after one at `last` is due. One falls on the last call.
    pub(super) fn next_round(&self, last: Time) -> Time {
        let next = last + self.round(last);
        if last + self.tick() < self.last_call && next + self.tick() > self.last_call {
            self.last_call
        } else {
            next
        }
    }

    /// The time between two looks at what has changed, so that what is sent in reaction shares frames.
    pub(super) fn tick(&self) -> Duration {
        self.unit / 4
    }
}
