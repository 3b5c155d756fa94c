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
    /// Such votes wait until this, so that they all share one wave.
    pub(super) late_wave: Time,
    /// The farthest row's cell should have been checked.
    pub(super) first_total: Time,
    /// Our merger's total should have been checked, so repair may begin.
    pub(super) first_round: Time,
    /// The last owed vote should have come through.
    pub(super) last_wave: Time,
    /// The longest round trip to a region.
    pub(super) far: Duration,
    unit: Duration,
}

impl Times {
    /// `near` and `far` are the round trips to our own region and to the farthest.
    pub(super) fn new(view: &SlotView, near: Duration, far: Duration) -> Self {
        let (third, unit) = (view.third(), view.length.min(USUAL_SLOT) / 40);
        let first_total = third + far / 2 + SLACK;
        Times {
            third,
            deadline: view.start + view.length * 2 / 3,
            owed_until: third + SKEW + SLACK / 3,
            late_wave: view.at(0.75),
            first_total,
            first_round: first_total + near + SLACK,
            last_wave: first_total + SKEW + unit,
            far,
            unit,
        }
    }

    /// The least time between two waves to one peer. After the deadline nothing is in a hurry.
    pub(super) fn wave(&self, now: Time) -> Duration {
        if now < self.deadline { self.unit } else { 3 * self.unit }
    }

    /// The time between two rounds of repair.
    pub(super) fn round(&self, now: Time) -> Duration {
        self.wave(now) * 6 / 5
    }

    /// The time between two looks at what has changed, so that what is sent in reaction shares frames.
    pub(super) fn tick(&self) -> Duration {
        self.unit / 4
    }
}
