//! Rule 5, the third hop: a merger's totals go to its followers.
//!
//! At the merger's end it owns when the totals leave, and the server makes them from the followers' standing requests. At
//! the follower's end it owns whom each duty is `following`, and the sums that wait for their turn. It sends only probes,
//! and asks for nothing itself: it names the nodes to ask.
//!
//! The first totals leave once every row has sent a cell, or the farthest should have. More follow as the total grows.

mod following;
mod standing;
mod vetting;

pub(crate) use self::following::Following;
pub(crate) use self::standing::StandingFollows;
pub(crate) use self::vetting::Finding;
use self::vetting::Vetting;
use crate::Time;
use crate::column::egress::Io;
use crate::column::handover::{Lane, Urgency, Wait, Waiting};
use crate::column::policy::{NEVER, SLACK, Scene, TICK, Times, Waves};
use crate::column::tally::Duty;

/// One slot's third hop.
#[derive(Debug, Default)]
pub(crate) struct Spread {
    pub(crate) duties: Vec<Following>,
    pub(crate) vetting: Vec<Vetting>,
    totals: Waves,
    /// Since when totals have been due, and have waited only for checks.
    since: Option<Time>,
    /// Whether the next totals are for builders alone, since only stragglers have come since the last.
    has_only_stragglers: bool,
    supplied_at: Option<Time>,
    /// When the late votes are due that no totals have taken.
    late_due: Option<Time>,
}

/// What follows from a sum that has come.
pub(crate) struct Admitted {
    /// Those that may be checked now, and when those that still wait are next due.
    pub(crate) sums: Vec<Waiting>,
    pub(crate) due: Time,
    pub(crate) is_first_total: bool,
}

/// When a sum is checked that only we wait for.
pub(crate) fn urgency_of_total(waiting: &Waiting, times: &Times, now: Time) -> Urgency {
    (if waiting.is_late { Lane::Late } else { Lane::Totals }, now + times.linger(now))
}

/// When the totals are due, once the first have left.
pub(crate) fn totals_due(waves: &Waves, times: &Times, late: Time) -> Time {
    let due = waves.due(|at| if times.linger(at).is_zero() { at } else { at + TICK }, |_| late, times);
    due.max(waves.sent_at.map_or(Time(0), |at| times.next_totals(at)))
}

impl Spread {
    pub(crate) fn new(duties: usize) -> Self {
        let (duties, vetting) = (0..duties).map(|_| <(Following, Vetting)>::default()).unzip();
        Spread { duties, vetting, ..Spread::default() }
    }

    /// The slot begins again.
    pub(crate) fn rewind(&mut self) {
        *self = Spread { has_only_stragglers: self.has_only_stragglers, ..Spread::new(self.duties.len()) };
    }

    pub(crate) fn has_sent(&self) -> bool {
        self.totals.has_sent()
    }

    /// Whether late votes wait for later totals than the last.
    pub(crate) fn keeps_late(&self) -> bool {
        self.late_due.is_some()
    }

    /// Whether the next totals are the first, or hold more owed votes.
    pub(crate) fn has_owed_news(&self) -> bool {
        !self.has_sent() || self.totals.is_urgent()
    }

    /// When most of our suppliers had sent a total.
    pub(crate) fn supplied_at(&self) -> Option<Time> {
        self.supplied_at
    }

    /// Any late votes that wait leave by this time.
    pub(crate) fn hurry_late(&mut self, by: Time) {
        self.late_due = self.late_due.map(|at| at.min(by));
    }

    /// There are more votes to give our followers. Late ones have a time at which they are due.
    pub(crate) fn grew(&mut self, late_due: Option<Time>, are_stragglers: bool, now: Time) {
        self.totals.grew(late_due.is_some(), now);
        self.late_due = self.late_due.into_iter().chain(late_due).min();
        self.has_only_stragglers &= are_stragglers;
    }

    /// The next totals are for everyone.
    pub(crate) fn owe_to_all(&mut self) {
        self.has_only_stragglers = false;
    }

    /// If the totals leave now, whether they are for all followers or only for builders. Else when to look again.
    pub(crate) fn send_totals<P>(
        &mut self,
        first_due: impl FnOnce() -> Time,
        wait_for: impl FnOnce(Wait<'_>) -> Option<Time>,
        scene: &Scene,
        io: &Io<P>,
    ) -> Result<bool, Time> {
        let (is_first, totals) = (!self.has_sent(), &mut self.totals);
        let later_due = || totals_due(totals, &scene.times, self.late_due.unwrap_or(NEVER));
        let due = self.since.unwrap_or_else(|| if is_first { first_due() } else { later_due() });
        let due = if io.is_leaving && (totals.has_grown() || is_first) { io.now } else { due };
        let lane = if totals.is_urgent() || is_first { Lane::Column } else { Lane::Late };
        if let Some(later) = wait_for(Wait { lane, due, since: &mut self.since, patience: SLACK }) {
            return Err(later);
        }
        totals.sent(io.now);
        if self.late_due.take_if(|at| *at <= io.now || io.is_leaving).is_none() && self.late_due.is_some() {
            totals.grew(true, io.now);
        }
        let is_for_all = !self.has_only_stragglers;
        self.has_only_stragglers |= self.late_due.is_none();
        Ok(is_for_all)
    }

    /// Takes an answer to a request for the rest.
    pub(crate) fn take_sum<P>(
        &mut self,
        sum: Waiting,
        steps: usize,
        duties: &[Duty<P>],
        scene: &Scene,
        io: &Io<P>,
    ) -> Admitted {
        let (committee, times) = (sum.message.committee, &scene.times);
        let following = &mut self.duties[usize::from(committee)];
        let size = if io.peers.is_troubled() { 0 } else { scene.committee(committee).size() };
        let had_total = following.has_total();
        let sums = following.admit(sum, scene.turnout.expected(size), steps, io.now);
        let early = if io.now < times.third && following.holds_back() { io.now + TICK } else { NEVER };
        let (due, is_first_total) =
            (following.next_due(times).min(early), !had_total && following.has_total());
        if is_first_total && self.supplied_at.is_none() {
            let followed = || self.duties.iter().zip(duties).filter(|(_, duty)| !duty.i_merge);
            let is_most = 4 * followed().filter(|(it, _)| it.has_total()).count() >= 3 * followed().count();
            self.supplied_at = is_most.then_some(io.now);
        }
        Admitted { sums, due, is_first_total }
    }
}
