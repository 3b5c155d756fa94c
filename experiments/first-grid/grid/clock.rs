//! What `Settings::clocked` changes: waves leave on a clock, and repair waits while the node is behind.
//!
//! `journal/fair-rival.md` has the rules and what they gained.

use std::time::Duration;

use super::context::Context;
use super::round::Round;
use super::uplink::time_to_send;
use crate::{CommitteeIndex, Point, Row, Time};

/// The least time between two waves to one audience.
const PERIOD_MS: f64 = 100.0;
/// How long past one-third slot the first root waits for the last row.
const FIRST_ROOT_MS: f64 = 170.0;
/// The time until the next wave is at least this many times what the uplink needs for the last.
const WAVE_SHARE: u32 = 4;

impl<P: Point> Round<P> {
    /// A cell leaves at one-third slot, or sooner if it is complete, and after that as its spacing allows.
    pub(super) fn cell_tick(&self, is_complete: bool, cx: &Context<P>) -> Time {
        if is_complete { cx.now } else { cx.now.max(self.view.third()) }
    }

    /// The first root leaves when every row is in, or at a fixed time.
    pub(super) fn root_tick(&self, cx: &Context<P>) -> Time {
        let is_in = |row| {
            self.merged.iter().all(|committee| {
                let subtree = self.committee(*committee).subtree(row);
                subtree.is_empty() || self.duty(*committee).arrived.count_in(subtree) > 0
            })
        };
        let mut others = (0..self.place.topology.rows().len() as Row).filter(|row| *row != self.place.row);
        if others.all(is_in) { cx.now } else { cx.now.max(self.view.third() + cx.wait(FIRST_ROOT_MS)) }
    }

    /// Whether answers wait for the check that is under way, whose end wakes the duty.
    pub(super) fn verifies_first(&self, committee: CommitteeIndex, cx: &Context<P>) -> bool {
        cx.settings.clocked && !self.duty(committee).checking.is_empty()
    }

    /// Whether checks are due that the checker has no room for, or the uplink has frames left to send.
    pub(super) fn is_behind(&self, cx: &Context<P>) -> bool {
        cx.settings.clocked
            && (self.queues.due.is_some_and(|due| due <= cx.now) || cx.uplink.is_behind(cx.now))
    }
}

/// How long after the wave of this turn the next may leave.
pub(super) fn spacing<P>(cx: &Context<P>) -> Duration {
    cx.wait(PERIOD_MS).max(time_to_send(cx.bytes_written()) * WAVE_SHARE)
}
