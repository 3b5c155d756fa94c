//! Rules 6 and 7: the rounds of repair. One round serves all committees, so that its requests share frames and its
//! answers share checks.

use super::digests::Reply;
use super::doubt::Finding;
use crate::column::egress::{Io, Turn};
use crate::column::policy::{LONGEST_TRIP, NEVER, SLACK, TICK};
use crate::column::shell::{Duty, SlotState};
use crate::column::verify::{Entry, Lane};
use crate::column::watch::alert;
use crate::{Point, Time};

/// After this many rounds in which nothing was amiss, every other one is left out.
const CALM: u32 = 3;
/// How often a node that is catching up asks before one-third slot. A peer replies to only so many digests.
const EARLY_DIGESTS: u32 = 3;

/// Lost frames and slow mergers explain fewer than one in this many of the doubts, or of the missing cells.
const WIDESPREAD: usize = 6;
/// A few lost frames explain so many doubts, and a liar gains little by them.
const FEW_DOUBTS: usize = 8;

impl<P: Point> SlotState<P> {
    /// A round waits while checks are behind, since what we lack may be among them.
    pub(crate) fn round(&mut self, io: &mut Io<P>) -> Time {
        let (now, times) = (io.now, self.scene.times);
        let due = self.timers.round.unwrap_or_else(|| self.round_due());
        if due <= now && self.timers.round.is_none() {
            for at in 0..self.duties.len() {
                let held = self.duties[at].walk.end_turn(now + 2 * TICK, &times);
                self.enqueue_fullest_first(held, io);
            }
        }
        if let Some(later) =
            self.queue.wait_for(&[Lane::Totals], due, &mut self.timers.round, times.round(), now)
        {
            return later;
        }
        self.timers.hurried = None;
        let is_first = self.timers.last_round.replace(now).is_none_or(|at| at < times.third);
        if is_first && now >= times.third {
            self.probe_silent_rows(io);
        }
        self.heed_replies(io);
        // Rule 9: digests would take a round to show which suppliers are hostile.
        if is_first && now >= times.third && self.scene.is_alarmed {
            self.duties.iter_mut().for_each(|duty| duty.doubt.is_raised = true);
        }
        let is_suspicious = self.suspect_columns(io);
        self.bridge.reconsider();
        let is_amiss = self.repair_all(io);
        self.timers.calm_rounds = if is_amiss { 0 } else { self.timers.calm_rounds + 1 };
        if now >= times.third {
            let is_free = self.timers.calm_rounds >= 2 && now >= times.late_totals(0).end;
            self.scene.minds_late |= is_free || now >= times.deadline;
            // In a wave they only show who can be reached.
            let is_heeded = !self.is_in_wave(now);
            self.digests.send(
                self.duties.iter().map(|duty| duty.holding.history(self.scene.minds_late)),
                is_heeded,
                &self.scene,
                io,
            );
            if is_suspicious {
                let held = self.duties.iter().map(|duty| duty.holding.history(false));
                self.digests.poll_near(held, &self.scene, io);
            }
        }
        if now >= self.scene.view.at(0.5) {
            for (from, membership) in self.rivals.drain(..) {
                let _ = self.queue.push(Lane::Ahead, Entry::Membership(from, membership), now);
            }
        }
        self.round_due()
    }

    /// Takes a step in each duty that lacks something. Returns whether any does.
    fn repair_all(&mut self, io: &mut Io<P>) -> bool {
        let (times, doubts) = (
            self.scene.times,
            self.duties.iter().filter(|duty| duty.is_in_doubt() || duty.lacks_total()).count(),
        );
        let (mut lacks, mut is_amiss) = (Vec::new(), io.now < times.deadline && self.queue.is_behind());
        for at in 0..self.duties.len() {
            let (scene, duty) = (&self.scene, &mut self.duties[at]);
            if duty.takeover.is_under_way(io.now) {
                is_amiss = true;
                continue;
            }
            // A merger that cannot check all pieces in time follows others, whose sums cost one check each.
            if duty.i_merge
                && times.is_mending
                && times.is_after_last_call(io.now)
                && self.queue.is_behind()
                && duty.walk.supplier.is_none()
            {
                duty.follow_more(2, scene, io);
            }
            // Room may have to be made for a shelved message, whose sender may have been lost since.
            if duty.shelf.crossing().next().is_some() {
                duty.wake(io.now);
            }
            duty.check_on_supplier(scene, io);
            if io.now >= times.deadline {
                duty.offer_unconfirmed(scene, io);
            }
            let (salvaged, lack) = (
                duty.salvage(scene, io),
                duty.lack(WIDESPREAD * doubts >= scene.view.committees.len(), scene, io),
            );
            is_amiss |= lack.is_some() || !salvaged.is_empty();
            lacks.extend(lack.filter(|lack| !lack.can_wait).map(|lack| (at, lack)));
            self.enqueue_fullest_first(salvaged, io);
        }
        self.take_steps(lacks, io);
        is_amiss
    }

    /// Rule 6: a node that has yet to catch up does not wait for the first round to ask what its peers hold.
    pub(crate) fn catch_up(&mut self, io: &mut Io<P>) -> Time {
        let (tries, at) = self.timers.catching_up;
        let is_behind =
            !io.readiness.is_ready() && io.readiness.heard_since().is_some() && !self.has_caught_up(io);
        if !is_behind || tries >= EARLY_DIGESTS || io.now >= self.scene.times.third {
            return NEVER;
        }
        if at <= io.now {
            self.digests.send(
                self.duties.iter().map(|duty| duty.holding.history(false)),
                true,
                &self.scene,
                io,
            );
            self.timers.catching_up = (tries + 1, io.now + self.scene.times.round() * (2 << tries));
        }
        self.timers.catching_up.1
    }

    /// Whether peers have agreed with us, or we saw the slot begin, or else repair has brought nothing for as long as
    /// an answer can take. That is for when no peer agrees with us, since none has caught up itself.
    pub(crate) fn has_caught_up(&self, io: &Io<P>) -> bool {
        let (times, Some(heard_at)) = (&self.scene.times, io.readiness.heard_since()) else { return false };
        let news_at = self.timers.grew_at.max(heard_at).max(times.first_round);
        let is_quiet = io.now >= news_at + 2 * (LONGEST_TRIP + times.round());
        let is_vouched_for = io.readiness.is_vouched_for(io.now, self.digests.have_all_replied())
            && (io.now < times.first_round
                || (self.timers.calm_rounds >= 2 && io.now >= self.timers.unsettled_until))
            && self.lacks_nothing_shown();
        io.readiness.has_seen_start(self.scene.view.start)
            || ((is_vouched_for || (is_quiet && self.timers.calm_rounds >= 4)) && !self.is_behind())
    }

    /// Whether all that our digests say we hold is counted, and no peer has lately shown more.
    pub(crate) fn lacks_nothing_shown(&self) -> bool {
        let has_more = |(_, salt, marks): &Reply| {
            let mut pairs = self.duties.iter().zip(marks);
            pairs.any(|(duty, mark)| usize::from(mark.count) > duty.holding.history_for(*salt).now().len())
        };
        self.duties
            .iter()
            .all(|duty| duty.holding.coming().is_subset(duty.pool.seen()) && !duty.is_in_doubt())
            && !self.digests.replies().iter().any(has_more)
    }

    /// Any reply that differs is heeded by a merger, in a few committees, or after a fault, and else only a majority.
    fn heed_replies(&mut self, io: &Io<P>) {
        let (scene, (replies, agreed)) = (&self.scene, self.digests.take_replies());
        let hear = |(at, duty): (usize, &mut Duty<P>)| {
            let marks =
                replies.iter().filter_map(|(from, salt, marks)| Some((*from, *salt, *marks.get(at)?)));
            duty.doubt.hear(agreed, marks, &duty.holding, scene.committee(duty.committee).size())
        };
        let findings = Vec::from_iter(self.duties.iter_mut().enumerate().map(hear));
        let are_few = findings.iter().filter(|it| **it == Finding::Differs).count() <= FEW_DOUBTS;
        let heeded = if are_few || scene.times.is_mending { Finding::Differs } else { Finding::Outvoted };
        for (Duty { doubt, walk, i_merge, committee, .. }, finding) in self.duties.iter_mut().zip(findings) {
            doubt.is_raised = finding >= if *i_merge { Finding::Differs } else { heeded }
                || (doubt.is_raised && !doubt.is_shared);
            // While a column mends a fault, all sets differ. Only a fuller one shows that our supplier is behind.
            // But a hostile one can pad its total, so from the last call on, a set that nobody shares is doubted too.
            if scene.times.is_mending
                && (doubt.is_shared || !scene.times.is_after_last_call(io.now))
                && (!scene.minds_late || !scene.effort.is_small)
                && !*i_merge
                && walk
                    .supplier
                    .is_some_and(|node| io.peers.is_live(node) && scene.place.merges(node, *committee))
            {
                doubt.is_raised = doubt.deficit() > 0;
            }
        }
    }

    /// Whether many votes are on their way, from sources that vote on a timer at one-third slot.
    fn is_in_wave(&self, now: Time) -> bool {
        let times = &self.scene.times;
        !self.scene.is_alarmed && self.timers.was_short && now < times.first_round + times.round() / 2
    }

    fn round_due(&self) -> Time {
        let times = &self.scene.times;
        let Some(last) = self.timers.last_round else {
            // When most totals have come, the others should have too.
            return self
                .timers
                .supplied_at
                .map_or(times.first_round, |at| times.first_round.min(at + SLACK + times.lag));
        };
        let is_calm =
            self.timers.calm_rounds >= CALM && !self.digests.has_replies() && self.rivals.is_empty();

        // No missing total shows that late votes are amiss, so after the deadline no round is left out.
        let next = (last + times.round() * if is_calm && last < times.deadline { 2 } else { 1 })
            .min(self.timers.hurried.unwrap_or(NEVER));
        match () {
            () if last < times.third => times.first_round,
            () if (is_calm || self.scene.is_alarmed) && next >= times.deadline => {
                next.max(times.late_totals(1).end)
            }
            () => next,
        }
    }

    /// Rule 9: if many near mergers have not spoken, a fault has likely begun, and a roll call finds it soonest.
    pub(crate) fn miss_near_mergers(&mut self, io: &mut Io<P>) {
        let (place, Some(duty)) = (&self.scene.place, self.merged().next()) else { return };
        let is_expected = |node: &_| {
            place.region_of(*node) == place.region(place.row) && duty.expects_cell_of(*node, &self.scene, io)
        };
        let near: Vec<_> = place.column(duty.committee).filter(is_expected).collect();
        let missed = near.iter().filter(|node| !duty.has_pushed(**node)).count();
        // Under load more cells are late.
        let enough =
            if self.scene.times.is_lagging() { 2 + near.len() / 5 } else { near.len().div_ceil(WIDESPREAD) };
        // A row that waits for its sources is late too. Under load the one pulse was long ago.
        let is_explained = self.roll_call.was_all_well && !self.scene.times.is_lagging();
        if missed >= enough.max(2) && !is_explained {
            alert(&self.scene, io);
        }
    }

    /// A row of which nothing has come may be out of reach, or its cells may have been lost.
    fn probe_silent_rows(&self, io: &mut Io<P>) {
        for duty in self.merged() {
            for node in
                duty.silent_rows(&self.scene).flat_map(|row| self.scene.place.mergers(row, duty.committee))
            {
                if !io.peers.is_silent(node) {
                    io.probe(node, self.scene.slot(), Turn::Request);
                }
            }
        }
    }
}
