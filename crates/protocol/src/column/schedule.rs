//! Does what is due in one slot, in order of urgency: originals, cells, answers, and then repair.

use std::time::Duration;

use rand::seq::IndexedRandom;
use types::{NodeId, Seats};

use super::duty::Duty;
use super::first_sum::THIN;
use super::io::Io;
use super::outbox::Turn;
use super::peers::Peers;
use super::queue::{Entry, Lane};
use super::state::SlotState;
use super::supply::ask_one;
use super::times::{SLACK, Times};
use crate::wire::Want;
use crate::{Aggregate, Output, Peer, Point, Refusal, Row, Time, Verdict};

/// Cells leave before one-third slot only with this share of their votes.
const MOST: f64 = 2.0 / 3.0;
/// How far the turnout may fall from one slot to the next, before more votes are taken to be on their way.
const SHORTFALL: f64 = 0.04;

const NEVER: Time = Time(u64::MAX);

impl<P: Point> SlotState<P> {
    pub(super) fn tend(&mut self, peers_changed: bool, io: &mut Io<P>) {
        let now = io.now;
        if !std::mem::replace(&mut self.timers.has_measured, true) {
            self.measure(io);
        }
        if now >= self.scene.view.start && !std::mem::replace(&mut self.timers.has_begun, true) {
            self.begin(io);
        }
        let place = &self.scene.place;
        let far = place.regions().filter_map(|region| io.peers.measured(region)).max().unwrap_or_default();
        self.scene.times =
            Times::new(&self.scene.view, io.peers.distance(place.region(place.row)).min(far), far);
        if self.timers.parked.is_some_and(|at| at <= now) {
            self.give_up_parked(now, io);
        }
        let is_at_third =
            now >= self.scene.times.third && !std::mem::replace(&mut self.timers.is_past_third, true);
        for duty in self.duties.iter_mut().filter(|_| is_at_third) {
            duty.follow(&self.scene, io);
            self.server.wake(duty.committee, now);
        }
        if peers_changed && self.timers.has_begun {
            self.timers.peers = Some(self.timers.peers_rested);
        }
        if self.timers.peers.take_if(|at| *at <= now).is_some() {
            self.timers.peers_rested = now + self.scene.times.tick();
            for duty in &mut self.duties {
                duty.follow(&self.scene, io);
                duty.changed();
                duty.wake(now);
                self.server.wake(duty.committee, now);
                duty.carry_at = duty.carry_at.map(|_| now);
            }
            if io.peers.has_lost_many() {
                self.roll_call.sample(&self.scene, io);
            }
        }
        self.roll_call.tend(&self.scene, io);
        for duty in self.duties.iter_mut().filter(|duty| duty.carry_at.is_some_and(|due| due <= now)) {
            if duty.carry(&self.scene, io) {
                if duty.i_merge {
                    self.cell_clock.arrived(now);
                }
                self.server.wake(duty.committee, now + self.scene.times.gathering(now));
            }
        }
        let waits = [self.send_cells(io), self.serve(io), self.round(io), self.repair(io)];
        let carry_at = self.duties.iter().filter_map(|duty| duty.carry_at).min();
        let others = [carry_at, self.timers.parked, self.timers.peers, self.roll_call.next_due()];
        let start = (!self.timers.has_begun).then_some(self.scene.view.start);
        self.timers.next =
            others.into_iter().chain([start]).flatten().chain(waits).fold(self.scene.view.end(), Time::min);
    }

    /// Measures the way to each region, before the slot if there is time.
    fn measure(&self, io: &mut Io<P>) {
        let place = &self.scene.place;
        for region in place.regions() {
            let members = place
                .topology
                .members(region)
                .choose_multiple(&mut io.rng, if io.peers.measured(region).is_some() { 2 } else { 5 });
            for node in members.copied().filter(|node| !place.is_me(*node)).collect::<Vec<_>>() {
                io.probe(node, self.scene.slot(), Turn::Repair);
            }
        }
    }

    /// Subscribes to every committee, which also shows who is there.
    fn begin(&mut self, io: &mut Io<P>) {
        let (scene, place) = (&self.scene, &self.scene.place);
        io.peers.begin_slot(io.now);
        let column =
            self.duties.iter().filter(|duty| duty.i_merge).flat_map(|duty| place.column(duty.committee));
        let mut mates: Vec<NodeId> =
            place.topology.members(place.row).iter().copied().chain(column).collect();
        mates.sort_unstable();
        mates.dedup();
        io.outputs.extend(mates.into_iter().filter(|node| !place.is_me(*node)).map(Output::Dial));
        self.duties.iter_mut().for_each(|duty| duty.follow(scene, io));
    }

    /// This and the steps below each return when they are next due.
    fn send_cells(&mut self, io: &mut Io<P>) -> Time {
        let (scene, times, row) = (&self.scene, &self.scene.times, self.scene.place.row);
        // Before one-third slot, only a row's own mergers speak for it.
        let is_due = |of: Row| of == row || io.now >= times.third;
        if !self.duties.iter().any(|duty| duty.i_merge && duty.cells.have_grown(is_due)) {
            self.timers.cells = None;
            return if io.now < times.third { times.third } else { NEVER };
        }
        let (mut gathered, mut seats) = (0, 0);
        for duty in self.duties.iter().filter(|duty| duty.i_merge) {
            let subtree = scene.committee(duty.committee).subtree(row);
            (gathered, seats) =
                (gathered + duty.cells.gathered(row), seats + subtree.end.index() - subtree.start.index());
        }
        let due = self.cell_clock.due(gathered as f64 >= MOST * seats as f64, times);
        if due > io.now {
            self.timers.cells = None;
            return due;
        }
        let since = *self.timers.cells.get_or_insert(io.now);
        if !self.queue.has_checked(Lane::Gather, since) && io.now < since + SLACK {
            self.queue.hurry(Lane::Gather, io.now);
            return since + SLACK;
        }
        let (now, third) = (io.now, times.third);
        for duty in self.duties.iter_mut().filter(|duty| duty.i_merge) {
            // The farthest first. Twins go opposite ways, so that between them they reach everyone in half the time.
            let mut column: Vec<_> = scene.place.column(duty.committee).collect();
            if scene.place.me.and_then(|me| scene.place.topology.rank(me, duty.committee)) == Some(1) {
                column.reverse();
            }
            let region = |node| scene.place.region(scene.place.row_of(Peer::Node(node)).unwrap_or(0));
            column.sort_by_cached_key(|node| std::cmp::Reverse(io.peers.distance(region(*node))));
            duty.cells.send(|of| of == row || now >= third, &column, &mut duty.ledger, io);
        }
        self.cell_clock.sent(now);
        self.timers.cells = None;
        if now < third { third } else { NEVER }
    }

    fn serve(&mut self, io: &mut Io<P>) -> Time {
        let (scene, now) = (&self.scene, io.now);
        // Each wave costs every follower a check for each value, so one waits longer while many votes are still to come.
        let is_short = self.merged_share().is_some_and(|share| share < io.turnout - SHORTFALL);
        let extra =
            if is_short && !scene.times.is_last_call(now) { scene.times.wave(now) } else { Duration::ZERO };
        let first_total = scene.times.first_total + extra;
        if !self.timers.has_totals && (now >= first_total || (!is_short && self.has_every_cell())) {
            self.timers.has_totals = true;
            self.duties.iter().for_each(|duty| self.server.wake(duty.committee, now));
        }
        let first_total = if self.timers.has_totals { NEVER } else { first_total };
        let mut first_total = first_total;
        if now < scene.times.last_word {
            first_total = first_total.min(scene.times.last_word);
        } else if !std::mem::replace(&mut self.timers.has_had_last_word, true) {
            self.server.renew_all(now);
        }
        let due = self.server.next_due().unwrap_or(NEVER).max(self.timers.serve_rested);
        if due > now {
            return due.min(first_total);
        }
        // What has come may be just what is asked for.
        if !self.queue.has_checked(Lane::Column, due) && now < due + SLACK {
            self.queue.hurry(Lane::Column, now);
            return first_total.min(due + SLACK);
        }
        let answer = |want: &Want, again: &Seats, grain, peers: &Peers| {
            self.duties[usize::from(want.committee)].answer(want, again, grain, scene, peers)
        };
        for committee in self.server.serve(self.timers.has_totals, extra, answer, scene, io) {
            self.duties[usize::from(committee)].wake(now);
        }
        if self.timers.has_totals {
            self.timers.serve_rested = now + scene.times.linger(now).min(scene.times.wave(now) / 2);
        }
        self.server.next_due().unwrap_or(NEVER).max(self.timers.serve_rested).min(first_total)
    }

    /// The share of the votes that we hold, in the committees that we merge.
    fn merged_share(&self) -> Option<f64> {
        let merged = || self.duties.iter().filter(|duty| duty.i_merge);
        let size: usize = merged().map(|duty| self.scene.committee(duty.committee).size()).sum();
        (size > 0).then(|| merged().map(|duty| duty.pool.seen().len()).sum::<usize>() as f64 / size as f64)
    }

    /// Whether the committees that we merge have votes from each row.
    fn has_every_cell(&self) -> bool {
        let merged = || self.duties.iter().filter(|duty| duty.i_merge);
        let is_sending = merged().any(|duty| duty.cells.have_grown(|row| row == self.scene.place.row));
        merged().next().is_some()
            && (self.cell_clock.has_sent() || !is_sending)
            && !merged().any(|duty| self.has_gap(duty))
    }

    fn has_gap(&self, duty: &Duty<P>) -> bool {
        let members = self.scene.committee(duty.committee);
        let mut subtrees =
            (0..self.scene.view.topology().rows().len() as Row).map(|row| members.subtree(row));
        subtrees.any(|subtree| !subtree.is_empty() && duty.pool.seen().count_in(subtree) == 0)
    }

    /// A round waits while checks or the uplink are behind, since what we lack may be in either's queue.
    fn round(&mut self, io: &mut Io<P>) -> Time {
        let (scene, times, now) = (&self.scene, &self.scene.times, io.now);
        if !self.timers.has_checked_suppliers {
            if now < times.supplier_check {
                return times.supplier_check;
            }
            self.timers.has_checked_suppliers = true;
            self.duties.iter_mut().for_each(|duty| duty.check_suppliers(scene, io));
        }
        let due = self.timers.round.map_or(times.supplier_check + SLACK, |last| times.next_round(last));
        if due > now {
            return due;
        }
        let is_behind = io.outbox.backlog() > times.tick() || !self.queue.has_checked(Lane::Totals, due);
        if is_behind && now < due + times.round(now) {
            self.queue.hurry(Lane::Totals, now);
            return now + times.tick() / 2;
        }
        self.timers.round = Some(now);
        let (held, times) = (self.duties.iter().map(Duty::held).collect::<Vec<_>>(), *times);
        self.doubt(&held, io);
        let scene = &self.scene;
        if (times.deadline..scene.view.at(0.75)).contains(&now) {
            let seats: usize = scene.view.committees.iter().map(|committee| committee.size()).sum();
            io.turnout = held.iter().map(Seats::len).sum::<usize>() as f64 / seats.max(1) as f64;
        }
        self.digests.send(&held, scene, io);
        if now >= scene.view.at(0.5) {
            for (from, membership) in self.rivals.drain(..) {
                let _ = self.queue.push(Lane::Ahead, Entry::Membership(from, membership), now);
            }
        }
        times.next_round(now)
    }

    /// One round's requests, for each committee that is in doubt.
    fn doubt(&mut self, held: &[Seats], io: &mut Io<P>) {
        let (view, times, now) = (self.scene.view.clone(), self.scene.times, io.now);
        let size = |at: usize| view.committees[at].size().max(1) as f64;
        let share = |at: usize| held[at].len().max(self.duties[at].first_total.fullest()) as f64 / size(at);
        let expected = if now + times.tick() < times.first_round { io.turnout } else { 0.0 };
        let mut shares: Vec<f64> = (0..held.len()).map(share).collect();
        shares.sort_by(f64::total_cmp);
        let thin = THIN * shares.get(shares.len() * 2 / 3).map_or(0.0, |usual| usual.max(expected));
        let mut has_none = 0;
        for at in (0..held.len()).filter(|at| view.committees[*at].size() > 0) {
            let is_owed = now < times.deadline;
            let has_gap = self.duties[at].i_merge && is_owed && self.has_gap(&self.duties[at]);
            let (scene, duty) = (&self.scene, &mut self.duties[at]);
            let is_late = now >= times.last_word;
            let released = duty.first_total.release(if is_late { 0 } else { (thin * size(at)) as usize });
            let is_thin = is_owed
                && released.is_empty()
                && !duty.supply.is_growing(&times, now)
                && (held[at].len() as f64) < thin * size(at);
            // An honest total may still be waiting for more votes, but a thin one is no such thing.
            if now + times.tick() < times.first_round && duty.first_total.fullest() == 0 {
                has_none += usize::from(!duty.first_total.has_come() && duty.supply.has_lost_one(&io.peers));
            } else if !duty.i_merge && !duty.first_total.has_come() && is_owed {
                has_none += usize::from(duty.first_total.fullest() == 0);
                duty.supply.follow_more(&duty.rest(scene), &mut duty.asks, scene, io);
            } else if has_gap || is_thin || duty.supply.is_in_doubt(&times, now) {
                duty.audit(has_gap || is_thin, scene, io);
            } else if duty.i_merge && is_owed {
                // Its followers depend on a merger, so it always checks on its column.
                ask_one(&duty.rest(scene), usize::MAX, &mut duty.asks, scene, io);
            }
            released.into_iter().for_each(|waiting| self.enqueue(waiting, io).unwrap_or_default());
        }
        if 4 * has_none > self.duties.iter().filter(|duty| !duty.i_merge).count() {
            self.roll_call.sample(&self.scene, io);
        }
    }

    /// Leads, cuts and the shelf, for all duties at once so that their requests share frames.
    fn repair(&mut self, io: &mut Io<P>) -> Time {
        let (now, next) =
            (io.now, |state: &Self| state.duties.iter().filter_map(|duty| duty.repair_at).min());
        if self.timers.repair_rested > now {
            return next(self).map_or(NEVER, |due| due.max(self.timers.repair_rested));
        }
        let frames = io.outbox.frames_made();
        for at in 0..self.duties.len() {
            let (scene, duty) = (&self.scene, &mut self.duties[at]);
            if duty.repair_at.is_none_or(|due| due > now) {
                continue;
            }
            let useful = duty.repair(self.server.stuck(duty.committee, now), scene, io);
            duty.repair_at = duty.next_due();
            for waiting in useful {
                let _ = self.enqueue(waiting, io);
            }
        }
        if io.outbox.frames_made() > frames {
            self.timers.repair_rested = now + self.scene.times.wave(now) / 2;
        }
        next(self).map_or(NEVER, |due| due.max(self.timers.repair_rested))
    }

    /// Whether we saw the slot begin, or else repair has brought nothing for as long as an answer can take.
    pub(super) fn has_caught_up(&self, heard_at: Time, now: Time) -> bool {
        let times = &self.scene.times;
        let news_at = self
            .duties
            .iter()
            .map(|duty| duty.supply.grew_at())
            .fold(heard_at.max(times.first_round), Time::max);
        let has_total = |duty: &Duty<P>| {
            let is_empty = self.scene.committee(duty.committee).size() == 0;
            is_empty
                || (!duty.supply.is_suspect()
                    && if duty.i_merge { !self.has_gap(duty) } else { duty.first_total.has_come() })
        };
        let has_checked = [Lane::Column, Lane::Totals].iter().all(|lane| self.queue.has_checked(*lane, now));
        heard_at <= self.scene.view.start + SLACK
            || (has_checked
                && self.duties.iter().all(has_total)
                && now >= news_at + 2 * (times.far + times.round(now)))
    }

    pub(super) fn best(&self, committee: u16) -> Vec<Aggregate<P>> {
        self.duties
            .get(usize::from(committee))
            .into_iter()
            .flat_map(|duty| duty.pool.best(committee))
            .collect()
    }

    /// Ends the slot: nothing is counted from here on.
    pub(super) fn close(mut self, io: &mut Io<P>) {
        for ticket in self.queue.tickets() {
            io.emit(Output::Verdict(ticket, Verdict::Refused(Refusal::SlotOver)));
        }
        self.give_up_parked(NEVER, io);
        let best = self.duties.iter().flat_map(|duty| duty.pool.best(duty.committee)).collect();
        io.emit(Output::SlotOver(self.scene.view, best));
    }
}
