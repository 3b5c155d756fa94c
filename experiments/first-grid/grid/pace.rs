//! When a merger sends.
//!
//! Every wave costs each receiver a frame and a check, so waves must be few; but the last vote must not wait.
//! Nobody knows which vote is the last. So a merger waits for quiet, and the less it lacks, the shorter the
//! quiet that it waits for.

use std::time::Duration;

use types::Seats;

use super::clock;
use super::context::Context;
use super::round::Round;
use super::state::Pace;
use crate::wire::Delivery;
use crate::{CommitteeIndex, Point, Time};

/// The longest quiet that a cell waits for, and a root.
const LONGEST_QUIET_MS: (f64, f64) = (250.0, 300.0);
/// A cell is usually left with no more gaps than this. Beyond it, its quiet grows with their square, since
/// more votes are nearly sure to come.
const USUAL_GAPS: f64 = 1.5;
/// The least time between two waves to one audience. It grows with each wave after one-third slot, up to the
/// second figure, so that votes which keep trickling in cannot make a flood.
const SPACING_MS: (f64, f64) = (20.0, 120.0);
/// Each root costs the whole row a check, and while repair goes on it is soon out of date. So they are then this far
/// apart, until this long past one-third slot.
const TROUBLED_ROOTS_MS: (f64, f64) = (180.0, 850.0);
/// How long past one-third slot, or past their arrival, votes may wait for a cell to leave.
const CELL_DEADLINE_MS: f64 = 25.0;
/// The quiet and the longest wait for late votes, in a cell and in a root.
const LATE_CELL_MS: (f64, f64) = (50.0, 80.0);
const LATE_ROOT_MS: (f64, f64) = (120.0, 160.0);
/// A wave that is due within this time must not get behind a long check.
const NEAR_MS: f64 = 30.0;
/// A root that lacks less than this is near-complete.
const NEARLY: f64 = 0.1;
const QUORUM: f64 = 0.7;

impl Pace {
    pub(super) fn due(&self) -> Option<Time> {
        let due = self.quiet_at?.min(self.deadline.unwrap_or(Time(u64::MAX))).max(self.earliest);
        self.jobs_awaited.is_none().then_some(due)
    }

    pub(super) fn job_finished(&mut self) {
        self.jobs_awaited = self.jobs_awaited.map(|jobs| jobs.saturating_sub(1));
    }

    fn note(&mut self, is_urgent: bool, quiet_at: Time, deadline: Time) {
        if is_urgent || !self.is_urgent {
            self.quiet_at = Some(quiet_at);
        }
        self.is_urgent |= is_urgent;
        self.deadline = Some(self.deadline.map_or(deadline, |earlier| earlier.min(deadline)));
    }

    /// Keeps to the clock's spacing after the wave that was just written.
    fn rest<P>(&mut self, cx: &Context<P>) {
        if cx.settings.clocked {
            self.earliest = self.earliest.max(cx.now + clock::spacing(cx));
        }
    }

    /// Whether the wave goes now, and as what. It first waits for a few jobs, if any input is unchecked.
    fn take_turn<P>(&mut self, third: Time, has_unchecked: bool, cx: &Context<P>) -> Option<Delivery> {
        let now = cx.now;
        if self.due().is_some_and(|due| due <= now) {
            self.jobs_awaited = Some(3);
        }
        if self.jobs_awaited? > 0 && has_unchecked {
            return None;
        }
        let delivery = if self.is_urgent { Delivery::Urgent } else { Delivery::Late };
        let overtime_waves = self.overtime_waves + u32::from(now > third);
        let spacing =
            cx.wait((SPACING_MS.0 * f64::from(overtime_waves.max(1))).min(SPACING_MS.1)) + wave_lag(cx);
        *self = Pace { earliest: now + spacing, has_sent: true, overtime_waves, ..Pace::default() };
        Some(delivery)
    }
}

impl<P: Point> Round<P> {
    /// Votes have come for a committee that we merge. They need not be checked yet.
    pub(super) fn note_arrival(
        &mut self,
        committee: CommitteeIndex,
        seats: &Seats,
        delivery: Delivery,
        cx: &Context<P>,
    ) {
        let news = seats.difference(&self.duty(committee).arrived);
        if news.is_empty() {
            return;
        }
        self.duty_mut(committee).arrived.add(&news);
        let is_home = !news.is_disjoint(&self.home(committee));
        if is_home {
            self.time_cell(delivery, cx);
        }
        self.time_root(delivery, cx);
    }

    /// Votes have been counted for a committee that we merge. A wave must be coming, even if they were
    /// still unchecked when the last one left.
    pub(super) fn note_news(
        &mut self,
        committee: CommitteeIndex,
        seats: &Seats,
        delivery: Delivery,
        cx: &Context<P>,
    ) {
        self.note_arrival(committee, seats, delivery, cx);
        let (is_home, is_urgent) = (!seats.is_disjoint(&self.home(committee)), delivery != Delivery::Late);
        let lacks_wave = |pace: &Pace| pace.quiet_at.is_none() || (is_urgent && !pace.is_urgent);
        if is_home && (lacks_wave(&self.cell_pace) || (is_urgent && lacks_wave(&self.home_pace))) {
            self.time_cell(delivery, cx);
        }
        if lacks_wave(&self.root_pace) {
            self.time_root(delivery, cx);
        }
    }

    /// Makes sure that a wave will take another row's rescued votes across.
    pub(super) fn expect_crossing(&mut self, committee: CommitteeIndex, cx: &Context<P>) {
        if !self.duty(committee).to_pass_on.is_empty() {
            let soon = cx.now + cx.wait(CELL_DEADLINE_MS / 2.0);
            self.cell_pace.note(true, soon, soon);
        }
    }

    fn time_cell(&mut self, delivery: Delivery, cx: &Context<P>) {
        if delivery == Delivery::Late {
            return self.cell_pace.note(
                false,
                cx.now + cx.wait(LATE_CELL_MS.0),
                cx.now + cx.wait(LATE_CELL_MS.1),
            );
        }
        let (lacking, gaps) = self.lacking(|committee| self.home(committee));
        if cx.settings.clocked {
            let tick = self.cell_tick(lacking == 0.0, cx);
            self.home_pace.note(true, tick.max(self.view.third()), tick.max(self.view.third()));
            return self.cell_pace.note(true, tick, tick);
        }
        // Seats are in operator order, so near the end each gap is one operator that has not voted.
        let quiet = gaps * (gaps / USUAL_GAPS).max(1.0) * cx.settings.cell_quiet_ms_per_gap;
        let quiet = if lacking > 0.5 { LONGEST_QUIET_MS.0 } else { quiet.min(LONGEST_QUIET_MS.0) };
        let deadline = cx.now.max(self.view.third()) + cx.wait(CELL_DEADLINE_MS) + wave_lag(cx) / 2;
        self.cell_pace.note(true, cx.now + cx.wait(quiet) + wave_lag(cx) / 2, deadline);
        // The cell rides to our own row with the root, unless sources would by then have turned to stand-ins.
        self.home_pace.note(true, deadline, deadline);
    }

    fn time_root(&mut self, delivery: Delivery, cx: &Context<P>) {
        if delivery == Delivery::Late {
            return self.root_pace.note(
                false,
                cx.now + cx.wait(LATE_ROOT_MS.0),
                cx.now + cx.wait(LATE_ROOT_MS.1),
            );
        }
        if cx.settings.clocked {
            let tick = self.root_tick(cx);
            return self.root_pace.note(true, tick, tick);
        }
        let (lacking, _) = self.lacking(|committee| self.committee(committee).all());
        let quiet = (lacking * 100.0 * cx.settings.root_quiet_ms_per_percent).min(LONGEST_QUIET_MS.1);
        let wait = cx.wait(cx.settings.root_wait_ms) + wave_lag(cx);
        let mut deadline = if lacking < NEARLY { cx.now } else { cx.now.max(self.view.third()) } + wait;

        if cx.settings.quorum_wave && !self.root_pace.has_sent && 1.0 - lacking >= QUORUM {
            deadline = cx.now;
        }
        self.root_pace.note(true, cx.now + cx.wait(quiet) + wave_lag(cx) / 2, deadline);
    }

    /// The share of `scope` that has not arrived over all our committees, and the gaps in each on average.
    fn lacking(&self, scope: impl Fn(CommitteeIndex) -> Seats) -> (f64, f64) {
        let (mut seats, mut lacking, mut gaps) = (0, 0, 0);
        for committee in &self.merged {
            let scope = scope(*committee);
            let missing = scope.difference(&self.duty(*committee).arrived);
            (seats, lacking, gaps) =
                (seats + scope.len(), lacking + missing.len(), gaps + missing.run_count());
        }
        (lacking as f64 / seats.max(1) as f64, gaps as f64 / self.merged.len().max(1) as f64)
    }

    pub(super) fn tend_waves(&mut self, cx: &mut Context<P>) {
        let is_due = |pace: &Pace| pace.jobs_awaited.is_some() || pace.due().is_some_and(|due| due <= cx.now);
        if ![&self.cell_pace, &self.home_pace, &self.root_pace].into_iter().any(is_due) {
            return;
        }
        let has_unchecked =
            self.queues.has_originals() || self.merged.iter().any(|c| self.has_unchecked_merges(*c, cx));
        if has_unchecked {
            self.queues.check_by(cx.now);
        }
        if let Some(delivery) = self.cell_pace.take_turn(self.view.third(), has_unchecked, cx) {
            self.cross(delivery, cx);
            self.cell_pace.rest(cx);
        }
        if let Some(delivery) = self.root_pace.take_turn(self.view.third(), has_unchecked, cx) {
            self.spread_root(delivery, cx);
            self.spread_cell(delivery, cx);
            self.root_pace.rest(cx);
            if self.digests.troubled_at.is_some() && cx.now > self.view.third() {
                let rested = self.after_quiet(cx.now, TROUBLED_ROOTS_MS, cx);
                self.root_pace.earliest = self.root_pace.earliest.max(rested);
            }
        }
        if let Some(delivery) = self.home_pace.take_turn(self.view.third(), has_unchecked, cx) {
            self.spread_cell(delivery, cx);
            self.home_pace.rest(cx);
        }
    }

    /// Whether an urgent wave waits for the checker, or soon will.
    pub(super) fn is_wave_near(&self, cx: &Context<P>) -> bool {
        let soon = cx.now + cx.wait(NEAR_MS);
        [&self.cell_pace, &self.root_pace]
            .into_iter()
            .any(|pace| pace.is_urgent && pace.due().is_none_or(|due| due <= soon))
    }

    fn has_unchecked_merges(&self, committee: CommitteeIndex, cx: &Context<P>) -> bool {
        let duty = self.duty(committee);
        !duty.checking.is_empty() || duty.waiting.iter().any(|waiting| self.held_until(waiting, cx).is_none())
    }
}

/// On overloaded machines, fewer and fuller waves arrive sooner.
fn wave_lag<P>(cx: &Context<P>) -> Duration {
    cx.lag.mul_f64(cx.settings.wave_lag_share.clamp(0.0, 1.0))
}
