//! Runs repair, and passes on what it needs of the other parts.

use std::sync::Arc;

use types::Seats;

use super::state::{Lasting, SlotState};
use crate::column::egress::Io;
use crate::column::fetcher::{Lack, Likeness, Repair, Reply, Sought};
use crate::column::handover::{Lane, Route, Wait, Waiting};
use crate::column::merger::Cells;
use crate::column::policy::{NEVER, TICK};
use crate::{CommitteeIndex, Point, Refusal, Source, Time};

/// So many stuck votes cost less than half a job, even if each is a piece.
const FEW_STUCK: usize = 64;

impl<P: Point> SlotState<P> {
    pub(super) fn audit(&mut self, io: &mut Io<P>) -> Time {
        let wait_for = |it: Wait<'_>| self.queue.wait_for(it, io.now);
        if let Some(later) = self.fetcher.audit.wait(self.merger.was_short(), wait_for, &self.scene.times) {
            return later;
        }
        // A heavy load leaves votes out too, and requests would only add to it.
        let is_loaded = self.merger.arrivals().have_streamed() || self.queue.is_behind();
        // On guard, witnesses have been sent all that could be asked for.
        let is_loaded = is_loaded || self.scene.guard.is_up();
        for at in 0..self.duties.len() {
            if self.duties[at].i_merge && !is_loaded {
                let (mut repair, scene) = self.repair(at);
                repair.audit(scene, io);
            }
        }
        NEVER
    }

    /// Rule 6: asks for what neighbours have been sent, and tells them what we have.
    pub(super) fn keep_up(&mut self, io: &mut Io<P>) -> Time {
        let is_checking = [Lane::Column, Lane::Late].iter().any(|it| !self.queue.has_checked(*it, io.now))
            || io.now < self.scene.tide.totals_at();
        for (at, by, times) in
            self.fetcher.neighbours.take_due(is_checking, &self.duties, &self.scene, io.now)
        {
            let (mut repair, scene) = self.repair(at);
            repair.catch_up_with(by, times, scene, io);
        }
        self.fetcher.neighbours.tend(|it| self.server.followers(it.committee), &self.duties, &self.scene, io)
    }

    fn round_due(&self) -> Time {
        self.fetcher.round_due(self.spread.supplied_at(), self.memberships.are_waiting(), &self.scene)
    }

    pub(super) fn round(&mut self, lasting: &mut Lasting, io: &mut Io<P>) -> Time {
        let (now, times, since) = (io.now, self.scene.times, self.fetcher.round_waits_since());
        let due = since.unwrap_or_else(|| self.round_due());
        for at in (0..self.duties.len()).take_while(|_| due <= now && since.is_none()) {
            let (following, steps) = (&mut self.spread.duties[at], self.fetcher.walk(at).steps);
            let size = self.scene.committee(self.duties[at].committee).size();
            let turnout = &self.scene.turnout;
            let mut held = if turnout.is_thin() {
                following.take_total(turnout.expected(size), steps)
            } else {
                Vec::new()
            };
            held.extend(following.end_turn(now + 2 * TICK, steps, &times));
            self.enqueue_fullest_first(held, io);
        }
        if let Some(later) = self.queue.wait_for(self.fetcher.wait_for_round(due, &self.scene, now), now) {
            return later;
        }
        self.fetcher.begin_round(&self.duties, &self.spread.duties, &self.scene, io);
        self.replace_failed_columns(lasting, io);
        self.bridge.go_betweens.reconsider();
        let is_amiss = self.repair_all(io);
        self.has_time_for_late |= self.fetcher.end_round(is_amiss, &self.scene, now);
        self.weigh(io);
        if now >= times.third {
            let (was_short, readiness) = (self.merger.was_short(), &mut lasting.readiness);
            self.fetcher.send_digests(was_short, readiness, &self.duties, &self.scene, io);
        }
        if now >= self.scene.view.at(0.5) {
            self.memberships.check_all(&mut self.queue, now);
        }
        self.round_due()
    }

    /// Takes a step in each duty that lacks something. Returns whether any does.
    fn repair_all(&mut self, io: &mut Io<P>) -> bool {
        let times = self.scene.times;
        let is_widespread = self.fetcher.is_doubt_widespread(&self.duties, &self.spread.duties);
        let (mut lacks, mut is_amiss) = (Vec::new(), io.now < times.deadline && self.queue.is_behind());
        for at in 0..self.duties.len() {
            let is_vetted = self.is_vetted(at);
            let (are_behind, (mut repair, scene)) = (self.queue.is_behind(), self.repair(at));
            if repair.is_taking_over(io.now) || is_vetted {
                is_amiss = true;
                continue;
            }
            repair.look_round(are_behind, scene, io);
            let lack = repair.lack(is_widespread, scene, io);
            if io.now >= times.deadline {
                self.source.duties[at].offer_unconfirmed(&self.duties[at], &self.scene, io);
            }
            let salvaged = self.salvage(at, io);
            is_amiss |= lack.is_some() || !salvaged.is_empty();
            lacks.extend(lack.filter(|lack| !lack.can_wait).map(|lack| (at, lack)));
            self.enqueue_fullest_first(salvaged, io);
        }
        self.fetcher.line_up(&mut lacks, &self.duties, &self.spread.duties, io.now + times.round());
        lacks.iter().for_each(|(at, lack)| self.step(*at, lack, io));
        is_amiss
    }

    /// Rule 3: what can still be had from sums that do not fit. A live sender can be asked for one that does, but a merger
    /// that has not given it by the last call may have restarted.
    fn salvage(&mut self, at: usize, io: &Io<P>) -> Vec<Waiting> {
        let (scene, duty, requests) = (&self.scene, &mut self.duties[at], self.fetcher.requests(at));
        let is_given_up = |it: &Waiting| {
            io.has_lost(it.from) || (it.route == Route::Column && io.now >= scene.times.last_call)
        };
        // A part of an answer is one only if it too was asked for.
        let is_in_turn = |it: &Waiting| {
            matches!(it.from, Source::Peer(peer) if it.route == Route::Column
                || requests.covers_rest(peer, &it.message.seats)
                || requests.covers_piece(peer, &it.message.seats))
        };
        duty.remnants.salvage(&duty.pool, is_given_up).into_iter().filter(is_in_turn).collect()
    }

    /// Whether repair waits for the chain's first value. No answer could be checked, and a link has only so many.
    fn awaits_value(&self, now: Time) -> bool {
        self.values.are_lacking() && now >= self.scene.times.third
    }

    fn step(&mut self, at: usize, lack: &Lack, io: &mut Io<P>) {
        let awaits_value = self.awaits_value(io.now);
        let (are_behind, (mut repair, scene)) = (self.queue.is_behind(), self.repair(at));
        if awaits_value || !repair.may_step(repair.room(are_behind, scene, io)) {
            return;
        }
        let witnesses = repair.witnesses(lack, scene, io);
        repair.step(lack, scene, io);
        if let Some(witnesses) = witnesses {
            self.source.duties[at].tell(|it| it.doubt(self.scene.minds_late, witnesses));
        }
        self.ask_in(at, io).charge_probes(io.now);
    }

    /// Sends the planned requests that are due. Returns when more are.
    pub(crate) fn ask(&mut self, io: &mut Io<P>) -> Time {
        if self.awaits_value(io.now) {
            return NEVER;
        }
        for at in self.fetcher.due_to_ask(&self.duties, &self.scene.times, io.now) {
            self.ask_in(at, io);
        }
        self.fetcher.requests_due(io.now)
    }

    fn ask_in(&mut self, at: usize, io: &mut Io<P>) -> Repair<'_, P> {
        let (scene, links) = (&self.scene, &self.bridge.duties[at]);
        let mut repair = self.fetcher.repair(&self.duties[at], &mut self.spread.duties[at], links.standing());
        repair.ask(repair.room(self.queue.is_behind(), scene, io), || links.uncarried(), scene, io);
        repair
    }

    /// Claims, cuts and the shelf, for all duties at once so that their requests share frames.
    pub(super) fn seek_cuts(&mut self, io: &mut Io<P>) -> Time {
        let is_rested = self.fetcher.is_rested(self.queue.is_behind(), io.now);
        // Rule 8: pieces that are many would hold up the waves, whose totals will make them needless.
        let cuts_from = if self.merger.arrivals().are_heavy() { self.merger.lull() } else { Time(0) };
        for at in (0..self.duties.len()).take_while(|_| is_rested) {
            if !self.fetcher.take_turn(at, &self.scene.times, io.now) {
                continue;
            }
            let duty = &mut self.duties[at];
            self.server.note_pieces(duty, &self.scene.times);
            let mut needs = self.server.needs(duty.committee);
            let must_wait = io.now < cuts_from && needs.stuck.len() > FEW_STUCK;
            if must_wait {
                needs.stuck = Seats::new();
            }
            duty.shelf.review_repeats(&duty.pool, self.scene.committee(duty.committee).size());
            let (mut repair, scene) = self.repair(at);
            let Sought { apart, mut sums, shelved } = repair.seek_cuts(needs, scene, io);
            self.fetcher.wake(at, if must_wait { cuts_from } else { NEVER });
            apart.iter().for_each(|seats| self.source.duties[at].splits().split_out(seats, io));
            let duty = &mut self.duties[at];
            sums.extend(duty.shelf.take_useful(&duty.pool, &shelved));
            sums.into_iter().for_each(|waiting| self.enqueue_or_refuse(waiting, io));
        }
        self.server.retry(io.now)
    }

    pub(super) fn take_digest(
        &mut self,
        (peer, salt, marks): Reply,
        lasting: &mut Lasting,
        io: &mut Io<P>,
    ) -> Result<(), Refusal> {
        if marks.len() > self.duties.len().max(1) {
            return Err(Refusal::Malformed);
        }
        if self.fetcher.take_polled(peer, salt, &marks) {
            self.replace_failed_columns(lasting, io);
            return Ok(());
        }
        if self.scene.guard.is_up() && self.fetcher.awaits(peer, salt) {
            self.take_vouchers(salt, &marks, io.now);
        }
        let (scene, is_by_committee) = (&self.scene, marks.len() == self.duties.len());
        if self.fetcher.awaits(peer, salt) {
            for (at, (carrying, forwards)) in
                self.source.duties.iter_mut().zip(&mut self.forwards).enumerate()
            {
                carrying.compare_lones(salt, marks.get(at), &self.duties[at], forwards, scene, io);
            }
        }
        for (duty, mark) in
            self.duties.iter_mut().zip(&marks).filter(|it| is_by_committee && it.0.own.lacks_receipt())
        {
            if let Some(held) = duty.holding.history_for(salt).find(*mark, salt).cloned() {
                duty.confirm(peer, &held, scene, io);
            }
        }
        let (know_values, all) = (!self.values.are_lacking(), (&self.duties[..], &self.spread.duties[..]));
        let likeness = self.fetcher.take_digest(
            (peer, salt, marks),
            know_values,
            &mut lasting.readiness,
            all,
            scene,
            io,
        )?;
        // It holds just what we do.
        for duty in
            self.duties.iter_mut().filter(|it| likeness != Likeness::Unknown && it.own.lacks_receipt())
        {
            duty.confirm(peer, &duty.holding.history_for(salt).now().clone(), scene, io);
        }
        Ok(())
    }

    fn replace_failed_columns(&mut self, lasting: &mut Lasting, io: &mut Io<P>) {
        let failed = self.fetcher.failed_columns(&self.duties, &self.scene, io);
        for &committee in &failed {
            let at = usize::from(committee);
            // We may be wrong, so the old column's witnesses get our originals too.
            self.source.duties[at].doubt_gatherers(&self.duties[at].own);
            self.carry(lasting, io);
            self.take_over(committee, io);
        }
        if !failed.is_empty() {
            self.meet_mates(io);
        }
    }

    /// Rule 10: runs the three hops again with the next column.
    pub(super) fn take_over(&mut self, committee: CommitteeIndex, io: &mut Io<P>) {
        let at = usize::from(committee);
        Arc::make_mut(&mut self.scene.place).take_over(committee);
        let (scene, duty) = (&self.scene, &mut self.duties[at]);
        let gathered = duty.pool.since(0).map(|it| it.1).filter(|it| duty.i_merge && it.is_first_hand);
        self.source.duties[at].turn_to_new_column(
            gathered,
            scene.committee(committee),
            &mut duty.own,
            io.now,
        );
        duty.turn_to_new_column(scene.place.i_merge(committee));
        self.merger.duties[at] = Cells::default();
        let mut waiting = std::mem::take(&mut self.spread.duties[at]).into_waiting();
        self.fetcher.turn_to_new_column(at, &scene.times, io.now);
        waiting.extend(self.end_vetting(at));
        self.follow(at, io);
        if self.duties[at].i_merge {
            let (mut repair, scene) = self.repair(at);
            repair.join_column(scene, io);
        }
        waiting.extend(self.queue.take_held_if(|it| it.message.committee == committee));
        self.enqueue_fullest_first(waiting, io);
    }
}
