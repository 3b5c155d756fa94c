//! Every time that the core keeps. Each follows from the slot, a measured round trip, the lag, or [`SLACK`].

use std::ops::Range;
use std::time::Duration;

use crate::{SlotView, Time};

/// What one hop may take beyond its distance: a wave of frames and their joint check, on a fifth of a core.
pub(crate) const SLACK: Duration = Duration::from_millis(60);
/// How long one thing waits for others like it, so that they share frames and a joint check.
pub(crate) const TICK: Duration = Duration::from_millis(15);
/// The longest round trip that the promises cover.
pub(crate) const LONGEST_TRIP: Duration = Duration::from_millis(400);
/// How far off a clock may be, under the promises.
pub(crate) const SKEW: Duration = Duration::from_millis(250);
/// With more time from one deadline to the other, waves and rounds are no further apart than with this.
const USUAL_WINDOW: Duration = Duration::from_millis(1333);
/// The most of that time, in per cent, for which an owed wave waits for votes that are cast later.
const RIDE_PERCENT: u32 = 15;

pub(crate) const NEVER: Time = Time(u64::MAX);

/// Round trips: to our own region, and to the farthest.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Trips {
    pub(crate) near: Duration,
    pub(crate) far: Duration,
}

/// What the plan has to mend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    /// It came with the owed wave.
    New,
    /// It was known before, so stand-ins were found in time for that wave.
    Lasting,
    /// Such a one has ended at this time. Keys in two signers then make the two sides' cells cross.
    Healed(Time),
}

/// One slot's timetable, by our own clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Times {
    /// A gatherer that is found to be lost now can still be replaced by one-third slot.
    pub(crate) recheck: Time,
    /// One-third slot, as most peers see it.
    pub(crate) third: Time,
    /// The last owed original should be at its mergers.
    pub(crate) close: Time,
    /// The cells of our own region should have come.
    pub(crate) near_cells: Time,
    /// The farthest row's cell should have come.
    pub(crate) first_total: Time,
    /// Every supplier's total should have been checked, so repair may begin.
    pub(crate) first_round: Time,
    /// From here on, nothing that is owed waits for a network that may be slow.
    pub(crate) last_call: Time,
    /// Two-thirds slot, by our clock or by most peers', whichever is later.
    pub(crate) deadline: Time,
    pub(super) end: Time,
    /// A vote that is asked for later cannot be owed, whoever's clock is right.
    pub(crate) owed_until: Time,
    /// One that is asked for later than this need not reach everyone by the slot's end.
    pub(crate) due_until: Time,
    /// Until then a guest is sent no total, unless the slot is so short that it would get none in time.
    pub(crate) guests: Time,
    /// Late votes that are cast by these times go in one wave. The first is in time for any that may be owed after all.
    late_waves: [Time; 4],
    /// A vote that is asked for by then is sent as an owed one. So is one that is signed in time to ride with those.
    timely_until: Time,
    rides_until: Time,
    /// From then on, votes that were cast after three-quarters slot go only to their column and to builders.
    pub(crate) stragglers: Time,
    /// From a source's sending to its merger's cell, and from that to the totals.
    to_cell: Duration,
    to_total: Duration,
    pub(crate) trips: Trips,
    window: Duration,
    /// Whether the first late wave and its repair fit before the deadline too.
    has_time_for_two: bool,
    between_totals: Duration,
    /// How long the steps of repair wait for others like them, to share frames and checks.
    pub(crate) company: Duration,
    /// Rule 9: what each hop is given beyond its slack. A short slot, or a wide network, has less to give.
    pub(crate) lag: Duration,
    /// Whether the slot has been troubled.
    pub(crate) is_mending: bool,
    /// Under the plan, when the stand-ins' sums leave and when the totals do.
    pub(crate) mended_cells: Time,
    pub(crate) mended_totals: Time,
}

impl Times {
    /// Our clock is `lead` microseconds ahead of most peers', and their checks have this `lag`.
    pub(crate) fn new(view: &SlotView, trips: Trips, lead: i64, lag: Duration) -> Self {
        let prompt = Times::stretched(view, trips, lead, Duration::ZERO);
        if lag.is_zero() {
            return prompt;
        }
        // Two rounds of repair must still fit. They end four lags later.
        let spare = prompt.deadline.since(prompt.first_round + 2 * prompt.round() + TICK);
        Times {
            has_time_for_two: prompt.has_time_for_two,
            ..Times::stretched(view, trips, lead, lag.min(spare / 4))
        }
    }

    fn stretched(view: &SlotView, trips: Trips, lead: i64, lag: Duration) -> Self {
        let agreed = |time: Time| Time(time.0.saturating_add_signed(lead));
        let (third, window) = (agreed(view.third()), view.two_thirds().since(view.third()).min(USUAL_WINDOW));
        let to_source = if view.homes.are_operators() { trips.near } else { trips.far };
        let (to_cell, to_total) = (to_source / 2 + SLACK / 2, trips.far / 2 + SLACK / 2 + lag);
        // An owed vote may have yet to be signed at one-third slot.
        let close = third + to_cell + SLACK / 2 + lag;
        let late = |share| agreed(view.at(share)).min(view.at(share + 0.03));
        let (latest_third, owed_for) = (third.max(view.third()), SKEW + TICK);
        // A late wave must not share the cores with the owed one.
        let first_round = close + to_total + trips.near / 2 + SLACK + lag;
        let first_late = (first_round - to_cell).max(third + owed_for + SLACK / 2);
        let first_late = first_late.min(third + USUAL_WINDOW * 2 / 5 + lag).min(late(0.667));
        // If that wave and its repair fit too, a vote that only our own clock calls timely can go with it.
        let has_time_for_two =
            first_late + 2 * first_round.since(third) <= third + view.two_thirds().since(view.third());
        let guests_wait = window.saturating_sub(LONGEST_TRIP / 2 + SLACK).clamp(TICK, owed_for);
        Times {
            recheck: third - (2 * (to_source + SLACK) + SLACK).min(window / 2),
            third,
            close,
            near_cells: close + trips.near / 2 + SLACK / 2,
            first_total: close + to_total,
            first_round,
            last_call: third + view.two_thirds().since(view.third()) / 2 + lag,
            deadline: agreed(view.two_thirds()).max(view.two_thirds()),
            end: view.end(),
            owed_until: latest_third + owed_for,
            due_until: agreed(view.at(0.76)).max(view.at(0.76)),
            guests: latest_third + guests_wait,
            late_waves: [first_late, late(0.667), late(0.76), late(0.9)],
            timely_until: if has_time_for_two { third } else { latest_third } + TICK,
            rides_until: third,
            stragglers: NEVER,
            to_cell,
            to_total,
            trips,
            window,
            has_time_for_two,
            lag,

            is_mending: false,
            mended_cells: Time(0),
            mended_totals: Time(0),
            between_totals: 2 * lag,
            company: 2 * TICK,
        }
    }

    /// Our clock is so far ahead of some peer's. That one may be right, since most of our peers share our region's error.
    pub(crate) fn allow_for(&mut self, view: &SlotView, lead: Duration) {
        self.due_until = self.due_until.max(view.at(0.75) + lead + TICK);
    }

    /// Many sources vote on a timer, and need a while to sign. If a second wave would be too late for the deadline, or in
    /// the way of repair, the first waits for more of them, and those go as owed.
    pub(crate) fn wait_for_timed_sources(&mut self, may_ride: bool) {
        let (path, window) = (self.path(), self.deadline.since(self.third));
        let spare = window.saturating_sub(path + 2 * SLACK).min(window * RIDE_PERCENT / 100);
        let ride = if self.has_time_for_two || !may_ride { TICK } else { spare.max(TICK) };
        self.rides_until = self.third + ride;
        let wait = (self.rides_until + self.to_cell).since(self.close).max(TICK.saturating_sub(self.lag));
        for time in [&mut self.close, &mut self.near_cells, &mut self.first_total, &mut self.first_round] {
            *time = *time + wait;
        }
        self.late_waves[0] = (self.late_waves[0] + wait).min(self.late_waves[1]);
        if !self.has_time_for_two {
            // Its totals come after the deadline, unless that is too late for the slot's end.
            self.late_waves[0] =
                self.late_waves[0].max(self.deadline - self.to_cell - self.to_total).min(self.late_waves[1]);
        }
    }

    /// How long a vote's three hops take: to a merger, across the column and to a follower.
    pub(crate) fn path(&self) -> Duration {
        self.first_round.since(self.third)
    }

    /// Whether votes that are cast after one-third slot ride with the owed wave.
    pub(crate) fn is_riding(&self) -> bool {
        self.rides_until > self.third + TICK
    }

    /// Rule 13: the first totals wait for what witnesses push, so that all honest ones are the same.
    pub(crate) fn wait_for_witnesses(&mut self) {
        let wait = (2 * SLACK).min(self.window / 10);
        (self.first_total, self.first_round) = (self.first_total + wait, self.first_round + wait);
    }

    /// A guest is sent no total until nothing can be owed any more. A patron has to check its own first.
    pub(crate) fn wait_as_guest(&mut self, has_patrons: bool) {
        let hop = if has_patrons { self.trips.near / 2 + SLACK + self.lag } else { Duration::ZERO };
        let wait = self.guests.since(self.first_total).max(hop.min(self.window / 8));
        (self.first_total, self.first_round) = (self.first_total + wait, self.first_round + wait);
    }

    /// Whether the network is so short of CPU that a missing frame is more likely late than lost.
    pub(crate) fn is_lagging(&self) -> bool {
        self.lag >= self.window / 32
    }

    /// Whether it is between the last call and the deadline.
    pub(crate) fn is_after_last_call(&self, now: Time) -> bool {
        (self.last_call..self.deadline).contains(&now)
    }

    /// Whether the late votes that are due should all have come, and too few rounds are left to walk a column.
    pub(crate) fn is_ending(&self, now: Time) -> bool {
        now >= self.last_asked(self.end).max(self.late_totals(2).end).max(self.deadline)
    }

    /// When a vote that is `due` at this time must be asked for. After a fault, a late one may have to cross a column again.
    fn last_asked(&self, due: Time) -> Time {
        due - 8 * SLACK - if self.is_mending && due == self.end { self.trips.far } else { Duration::ZERO }
    }

    /// By when what comes now must be counted: the deadline, and after that the slot's end.
    pub(crate) fn due_after(&self, now: Time) -> Time {
        if now < self.deadline { self.deadline } else { self.end }
    }

    /// Every late vote leaves at once. With no block all are cast just after one-third slot, and aggregators need them by
    /// the deadline, so those that can still make that are sent as owed.
    pub(crate) fn drop_late_waves(&mut self) {
        self.late_waves = [self.third; 4];
        self.timely_until = self.timely_until.max(self.last_call);
    }

    /// The last wave sets off no totals to everyone, once those of the one before have surely left.
    pub(crate) fn spare_last_wave(&mut self) {
        self.stragglers = (self.late_waves[3] - SLACK).max(self.late_totals(2).end + 2 * self.lag);
    }

    pub(crate) fn spares_last_wave(&self) -> bool {
        self.stragglers != NEVER
    }

    /// While a large network mends a fault, totals are fewer, and the first late wave waits for the deadline.
    /// A small one has little to share, and its votes may have many hops to go.
    pub(crate) fn mend(&mut self, is_large: bool) {
        (self.is_mending, self.timely_until) = (true, self.timely_until.max(self.owed_until - SKEW));
        if is_large {
            (self.between_totals, self.late_waves[0]) = (4 * SLACK, self.deadline);
        } else {
            self.company = TICK / 2;
        }
    }

    /// From when the cells of our region show who must stand in, until it should have said so.
    pub(crate) fn notices(&self) -> Range<Time> {
        let from = self.near_cells.max(self.third + 3 * SLACK) + 2 * TICK;
        from..from + self.trips.near + SLACK * 5 / 3
    }

    /// No totals leave while the roll call may yet show a fault.
    pub(super) fn wait_for_roll_call(&mut self) {
        self.first_total =
            self.first_total.max((self.notices().start + 2 * SLACK).min(self.deadline - 7 * SLACK));
        self.first_round = self.first_round.max(self.first_total + SLACK);
    }

    /// Lost rows' votes take a hop more, and so do those that crossed in a heal. Totals and repair wait for them.
    pub(super) fn follow_plan(&mut self, fault: Fault) {
        let cells = match fault {
            Fault::Healed(at) => at.max(self.near_cells) + self.trips.near * 3 / 2 + SLACK * 5 / 2,
            _ => self.notices().start + self.trips.near + 2 * SLACK,
        };
        let totals =
            if fault == Fault::Lasting { self.first_total } else { cells + self.trips.far / 2 + 2 * SLACK };
        let latest = self.deadline - 7 * SLACK;
        // In a short slot nothing can wait for them.
        if latest < self.notices().end + SLACK {
            return;
        }
        self.mended_totals = totals.min(latest);
        self.mended_cells = cells.min(self.mended_totals - SLACK);
        self.first_total = self.first_total.max(self.mended_totals);
        self.first_round = self.first_total + self.trips.near / 2 + 2 * SLACK;
        self.between_totals = 2 * SLACK;
    }

    /// The lag by which repair waits. Under the plan there is no time for that.
    fn lag_of_repair(&self) -> Duration {
        if self.mended_totals == Time(0) { self.lag } else { Duration::ZERO }
    }

    /// The earliest for more totals. Each wave costs every follower a joint check, and a column that lags or mends a fault
    /// would make many.
    pub(crate) fn next_totals(&self, sent_at: Time) -> Time {
        (sent_at + self.between_totals).min(self.due_after(sent_at) - 5 * SLACK)
    }

    /// Rule 9: while pulses are sent, as seen at this time: during the owed wave, and then the last that is due.
    pub(crate) fn pulses(&self, now: Time) -> Range<Time> {
        let (owed, late) = (self.third + TICK..self.first_round, self.late_waves[2].max(self.deadline));
        if now < owed.end { owed } else { late + TICK..late + self.path() }
    }

    /// Rule 2: whether a vote that was asked for at this time, and comes `now`, is late.
    pub(crate) fn is_late(&self, asked_at: Time, now: Time) -> bool {
        asked_at > self.timely_until && now > self.rides_until
    }

    /// What comes by then is taken as owed, since its source's clock may be ahead. A late wave would be too late for it,
    /// unless there is time for two.
    pub(crate) fn all_owed_until(&self) -> Time {
        if self.has_time_for_two { self.third + TICK } else { self.close }
    }

    /// When it leaves its source. One that is not due by the slot's end waits, so that it is in the way of none that is.
    pub(crate) fn leaves_at(&self, asked_at: Time) -> Time {
        if asked_at > self.due_until { self.late_waves[3] } else { Time(0) }
    }

    /// When the timetable's cells leave that hold a late original which came at this time. Nothing waits for long that has
    /// just missed a wave, or has missed the last that is due, or the first while it may be owed.
    pub(crate) fn late_cell(&self, came_at: Time) -> Time {
        let waves = if came_at <= self.owed_until + self.to_cell { 1 } else { 3 };
        let mut cells = self.late_waves[..waves].iter().map(|at| *at + self.to_cell);
        cells.find(|at| came_at < *at + SLACK).unwrap_or(came_at).max(came_at + TICK)
    }

    /// When a total should show a late original to its source, which sent it at this time.
    pub(crate) fn late_shown(&self, sent_at: Time) -> Time {
        self.late_cell(sent_at) + self.path() + SLACK
    }

    /// Whether copies that left only then would come too late, and can leave at once: they must be in the way of no owed
    /// vote, and not add to a lag.
    pub(crate) fn is_only_try(&self, sent_at: Time) -> bool {
        let is_too_late = self.late_shown(sent_at) + self.path() + SLACK > self.end;
        is_too_late && sent_at >= self.deadline && !self.is_lagging()
    }

    /// When the totals leave, after cells that left at this time. What has missed the last wave that is due waits for none.
    pub(crate) fn late_total(&self, left_at: Time) -> Time {
        let is_in_wave = left_at < self.late_waves[2] + self.to_cell + SLACK;
        if is_in_wave { left_at + self.to_total + TICK } else { left_at }
    }

    /// While the totals of a late wave are on their way, so that digests may differ for no other reason.
    pub(crate) fn late_totals(&self, wave: usize) -> Range<Time> {
        let leave_at = self.late_waves[wave] + self.to_cell + self.to_total;
        leave_at - self.trips.near - TICK..leave_at + self.trips.near / 2 + 2 * SLACK
    }

    /// The least time from one wave to the next. It grows, so that a trickle of votes costs few waves.
    pub(crate) fn rest(&self, sent_at: Time) -> Duration {
        let least = if sent_at < self.deadline { self.lag_of_repair() } else { self.lag } * 5 / 4;
        // An orphan has several hops to go, and cannot wait a round at each.
        if self.is_mending && sent_at < self.deadline {
            return self.hastened((SLACK * 2 / 3 + TICK).max(least), sent_at);
        }
        if sent_at < self.first_round {
            return (SLACK * 2 / 3).max(least);
        }
        self.hastened(
            (sent_at.since(self.third) / 3).min(self.round()).max(SLACK * 2 / 3).max(least),
            sent_at,
        )
    }

    /// A rest that begins at this time. None takes over a quarter of what is left before the deadline.
    pub(crate) fn hastened(&self, rest: Duration, from: Time) -> Duration {
        if from < self.deadline { rest.min((self.deadline.since(from) / 4).max(2 * TICK)) } else { rest }
    }

    /// Until when a merger or a follower waits for another wave, if one came now. A supplier may be dosing its sums to
    /// keep us from asking others.
    pub(crate) fn next_wave(&self, i_merge: bool, is_flood: bool, now: Time) -> Time {
        let (wait, latest) = match (i_merge, self.is_mending) {
            (true, false) => (2 * self.round(), self.last_call + 2 * SLACK),
            (true, true) => (self.round() + SLACK, self.last_call + SLACK),
            (false, true) => (self.between_totals.max(self.round()) + SLACK, self.deadline - 20 * SLACK / 3),
            (false, false) if is_flood => (4 * self.round(), self.last_call + 3 * SLACK),
            (false, false) => (2 * self.round(), self.last_call - 3 * SLACK),
        };
        (now + wait).min(if now < self.deadline { latest } else { self.end - 20 * SLACK / 3 })
    }

    /// When a column has *run dry*, if its last vote came at this time: after two rounds, or one once time is short. No
    /// trickle of votes puts that off for long.
    pub(crate) fn dry_at(&self, grew_at: Time) -> Time {
        let pressed = (grew_at + self.round()).max(self.last_call + 2 * SLACK);
        (grew_at + 2 * self.round()).min(pressed).min(self.last_asked(self.due_after(grew_at)))
    }

    /// When a pulse follows one that leaves now. A network that lags has only one.
    pub(crate) fn next_pulse(&self, now: Time) -> Time {
        if self.is_lagging() { NEVER } else { now + SLACK + 2 * TICK + 4 * self.lag }
    }

    /// The time from one round of repair to the next: a near request, its answer, and the check of that.
    pub(crate) fn round(&self) -> Duration {
        (self.trips.near + SLACK + TICK).min(self.window / 8).max(self.window / 12).max(SLACK + TICK)
            + self.lag_of_repair() / 2
    }

    /// How long a sum waits for others to be checked with, since each check costs a pairing.
    pub(crate) fn linger(&self, now: Time) -> Duration {
        match () {
            () if now + 3 * SLACK >= self.due_after(now) => Duration::ZERO,
            () if now >= self.first_round => self.company,
            () => TICK / 3,
        }
    }
}
