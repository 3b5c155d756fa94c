//! Rules 6 and 7: the rounds of repair. One round serves all committees, so that its requests share frames and its
//! answers share checks.

use std::cmp::Reverse;
use std::time::Duration;

use super::doubt::Finding;
use super::readiness::Readiness;
use super::repair::{Lacking, Repair};
use super::state::Fetcher;
use super::walking::Lack;
use crate::column::egress::{Io, Turn};
use crate::column::handover::{Lane, Wait};
use crate::column::policy::{NEVER, SLACK, Scene};
use crate::column::spread::Following;
use crate::column::tally::{Duty, covers_late};
use crate::{Point, Time};

/// After this many rounds in which nothing was amiss, every other one is left out.
const CALM: u32 = 3;

/// Lost frames and slow mergers explain fewer than one in this many of the doubts.
const WIDESPREAD: usize = 6;
/// A few lost frames explain so many doubts, and a liar gains little by them.
const FEW_DOUBTS: usize = 8;

impl Fetcher {
    /// Since when a round has been due, if it only waits for checks.
    pub(crate) fn round_waits_since(&self) -> Option<Time> {
        self.timers.round
    }

    /// A round waits while checks are behind, since what we lack may be among them.
    pub(crate) fn wait_for_round(&mut self, due: Time, scene: &Scene, now: Time) -> Wait<'_> {
        let patience = if scene.is_pressed(now) { Duration::ZERO } else { scene.times.round() };
        Wait { lane: Lane::Totals, due, since: &mut self.timers.round, patience }
    }

    /// Settles which duties are in doubt, and which columns are suspect.
    pub(crate) fn begin_round<P: Point>(
        &mut self,
        duties: &[Duty<P>],
        following: &[Following],
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        let third = scene.times.third;
        self.timers.hurried = None;
        let is_first = self.timers.last_round.replace(io.now).is_none_or(|at| at < third) && io.now >= third;
        if is_first && !scene.turnout.is_thin() && !scene.plan.is_on() {
            probe_silent_rows(duties, scene, io);
        }
        self.heed_replies(duties, following, scene, io);
        // Rule 9: digests would take a round to show which suppliers are hostile.
        if is_first && scene.is_alarmed && !scene.guard.is_up() {
            self.duties.iter_mut().for_each(|it| it.doubt.is_raised = true);
        }
        self.suspect_columns(duties, following, scene, io);
    }

    /// Whether so many duties are in doubt that lost frames do not explain it.
    pub(crate) fn is_doubt_widespread<P>(&self, duties: &[Duty<P>], following: &[Following]) -> bool {
        let all = self.duties.iter().zip(duties).zip(following);
        let doubts =
            all.filter(|((it, duty), following)| it.is_in_doubt(following) || following.lacks_total(duty));
        WIDESPREAD * doubts.count() >= duties.len()
    }

    /// Renews the allowance, and puts the duties that lack something in the order of their claims on it.
    pub(crate) fn line_up<P>(
        &mut self,
        lacks: &mut [(usize, Lack)],
        duties: &[Duty<P>],
        following: &[Following],
        until: Time,
    ) {
        self.allowance.renew(until);
        lacks.sort_by_key(|(at, _)| {
            let (duty, Lacking { walk, doubt, .. }) = (&duties[*at], &self.duties[*at]);
            let fruitless = walk.fruitless(duty.grew_at) + usize::from(!doubt.is_outvoted());
            (
                !duty.i_merge,
                following[*at].lacks_total(duty),
                !following[*at].is_dosed(),
                fruitless,
                Reverse(doubt.deficit()),
            )
        });
    }

    /// Returns whether the owed votes are all in, and most votes are not yet to come, so that late ones can be repaired too.
    pub(crate) fn end_round(&mut self, is_amiss: bool, scene: &Scene, now: Time) -> bool {
        self.timers.calm_rounds = if is_amiss { 0 } else { self.timers.calm_rounds + 1 };
        self.timers.calm_rounds >= 2
            && now >= scene.times.late_totals(0).end
            && !(scene.turnout.is_thin() && scene.turnout.has_many_to_come())
    }

    /// Sends the round's digests. If our row `was_short`, many votes may be on their way from sources that vote on a timer.
    pub(crate) fn send_digests<P>(
        &mut self,
        was_short: bool,
        readiness: &mut Readiness,
        duties: &[Duty<P>],
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        let (times, held) =
            (&scene.times, |with_late| duties.iter().map(move |it| it.holding.history(with_late)));
        // In a wave they only show who can be reached.
        let is_heeded = scene.is_alarmed
            || scene.guard.is_up()
            || scene.is_pressed(io.now)
            || !was_short
            || (io.now >= times.first_round && self.neighbours.are_missed(scene, io.now))
            || io.now >= times.first_round + times.round() / 2;
        let is_poll = is_heeded && readiness.take_poll(io.now);
        // Neighbours' counts show what is merely lost. So while they are heeded, a digest needs news or the end of a wave.
        // A guest has no neighbours, and nodes that are cut off later will need to have heard of it, unless guests abound.
        let since = self.timers.compared_at;
        let ends = [times.last_call, times.late_totals(1).end, times.late_totals(2).end];
        let is_settled = self.timers.calm_rounds > 0
            && self.digests.were_agreed(held(scene.minds_late), scene.minds_late)
            && readiness.is_ready()
            && (scene.place.me.is_some() || scene.patrons.are_any())
            && (self.neighbours.are_heeded(scene, io.now) || !times.is_after_last_call(io.now))
            && !self.neighbours.are_missed(scene, io.now)
            && !(times.is_mending || scene.is_alarmed || ends.iter().any(|it| (since..io.now).contains(it)));
        if is_settled {
            return;
        }
        self.timers.compared_at = io.now;
        self.digests.send(held(scene.minds_late), (is_heeded, is_poll), scene, io);
        if self.is_suspicious() {
            self.digests.poll_near(held(true), scene, io);
        }
    }

    /// Any reply that differs is heeded by a merger, in a few committees, or after a fault, and else only a majority.
    fn heed_replies<P>(&mut self, duties: &[Duty<P>], following: &[Following], scene: &Scene, io: &Io<P>) {
        let (mut replies, agreed) = self.digests.take_replies();
        replies.retain(|(_, salt, _)| scene.minds_late || !covers_late(*salt));
        let hear = |(at, (it, duty)): (usize, (&mut Lacking, &Duty<P>))| {
            let marks =
                replies.iter().filter_map(|(from, salt, marks)| Some((*from, *salt, *marks.get(at)?)));
            it.doubt.hear(agreed, marks, &duty.holding, scene.committee(duty.committee).size())
        };
        let findings = Vec::from_iter(self.duties.iter_mut().zip(duties).enumerate().map(hear));
        let are_few = findings.iter().filter(|it| **it == Finding::Differs).count() <= FEW_DOUBTS;
        let is_guarded = scene.guard.is_up();
        let heeded = if (are_few && !is_guarded) || scene.times.is_mending {
            Finding::Differs
        } else {
            Finding::Outvoted
        };
        for (at, finding) in findings.into_iter().enumerate() {
            let (doubt, Duty { i_merge, committee, .. }) = (&mut self.duties[at].doubt, &duties[at]);
            doubt.is_raised = finding >= if *i_merge && !is_guarded { Finding::Differs } else { heeded }
                || (doubt.is_raised && !doubt.is_shared);
            // While a column mends a fault, all sets differ. Only a fuller one shows that our supplier is behind.
            // But a hostile one can pad its total, so from the last call on, a set that nobody shares is doubted too.
            if scene.times.is_mending
                && (doubt.is_shared || !scene.times.is_after_last_call(io.now))
                && (!scene.minds_late || !scene.effort.is_small)
                && !*i_merge
                && following[at]
                    .supplier()
                    .is_some_and(|node| io.peers.is_live(node) && scene.place.merges(node, *committee))
            {
                doubt.is_raised = doubt.deficit() > 0;
            }
        }
    }

    /// It matters when most suppliers had sent a total, and whether any rivals wait for a check.
    pub(crate) fn round_due(&self, supplied_at: Option<Time>, has_rivals: bool, scene: &Scene) -> Time {
        let times = &scene.times;
        let Some(last) = self.timers.last_round else {
            // When most totals have come, the others should have too. A patron's come together.
            let supplied_at = supplied_at.filter(|_| !scene.patrons.are_any());
            return supplied_at.map_or(times.first_round, |at| times.first_round.min(at + SLACK + times.lag));
        };
        let is_calm = self.timers.calm_rounds >= CALM
            && !(self.digests.has_replies() || has_rivals)
            && !(self.digests.are_unanswered() || self.neighbours.are_missed(scene, last));

        // No missing total shows that late votes are amiss, so after the deadline no round is left out.
        let next = (last + times.round() * if is_calm && last < times.deadline { 2 } else { 1 })
            .min(self.timers.hurried.unwrap_or(NEVER));
        match () {
            () if last < times.third => times.first_round,
            () if (is_calm || scene.is_alarmed) && next >= times.deadline => {
                next.max(times.late_totals(1).end)
            }
            () => next,
        }
    }
}

impl<P: Point> Repair<'_, P> {
    /// Rule 10: whether a new column's waves are under way, so that the round leaves this duty alone.
    pub(crate) fn is_taking_over(&self, now: Time) -> bool {
        self.takeover.is_under_way(now)
    }

    /// What each round does, whatever is amiss. It matters whether checks `are_behind`.
    pub(crate) fn look_round(&mut self, are_behind: bool, scene: &Scene, io: &mut Io<P>) {
        // A merger that cannot check all pieces in time follows others, whose sums cost one check each.
        let is_pressed = scene.times.is_mending && scene.times.is_after_last_call(io.now) && are_behind;
        if self.duty.i_merge && is_pressed && self.following.supplier().is_none() {
            self.follow_more(2, scene, io);
        }
        // Room may have to be made for a shelved message, whose sender may have been lost since.
        if self.duty.shelf.crossing().next().is_some() {
            self.wake(io.now);
        }
        if !scene.is_pressed(io.now) {
            self.check_on_supplier(scene, io);
        }
    }
}

/// A row of which nothing has come may be out of reach, or its cells may have been lost.
fn probe_silent_rows<P: Point>(duties: &[Duty<P>], scene: &Scene, io: &mut Io<P>) {
    for duty in duties.iter().filter(|duty| duty.i_merge) {
        for node in duty.silent_rows(scene).flat_map(|row| scene.place.mergers(row, duty.committee)) {
            if !io.peers.is_silent(node) {
                io.probe(node, scene.slot(), Turn::Request);
            }
        }
    }
}
