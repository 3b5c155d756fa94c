//! Rules 4 and 5: a merger's two waves, of cells to its column and of totals to its followers.

use std::cmp::Reverse;
use std::sync::Arc;

use types::Seats;

use super::cells::Wave;
use super::waves::Progress;
use crate::column::egress::{Io, Turn};
use crate::column::policy::{NEVER, SLACK};
use crate::column::shell::{Duty, SlotState};
use crate::column::verify::Lane;
use crate::{Form, Message, Peer, Point, Source, Time};

impl<P: Point> SlotState<P> {
    /// Times the next cell by what comes for our subtree, before that is checked.
    pub(crate) fn note_arrival(&mut self, from: Source, message: &Message, is_late: bool, now: Time) {
        let (duty, members) =
            (&mut self.duties[usize::from(message.committee)], self.scene.committee(message.committee));
        if !duty.i_merge || members.common_home(&message.seats) != Some(self.scene.place.row) {
            return;
        }
        let is_shared =
            matches!(message.form, Form::Batch(_)) && !message.seats.is_disjoint(duty.cells.arrived());
        if duty.cells.arrive(from, &message.seats) {
            // The cell may leave before the second of two batches that overlap has had its turn to be checked.
            if is_shared {
                duty.cells.contest(&message.seats);
            }
            if message.form != Form::Merge {
                self.arrivals.note(now);
            }
            self.cells.grew(is_late, now);
        }
    }

    /// Takes back what a forger's unchecked messages have done to the cells and their timing.
    pub(crate) fn disbelieve(&mut self, peer: Peer) {
        for duty in self.duties.iter_mut().filter(|duty| duty.i_merge) {
            if duty.cells.disbelieve(peer) {
                self.timers.cells = None;
            }
        }
    }

    /// These votes are no stragglers, whatever another has said. So our followers get those that we have kept from them.
    pub(crate) fn owe_by_end(&mut self, message: &Message, now: Time) {
        let (duty, times) = (&mut self.duties[usize::from(message.committee)], &self.scene.times);
        if times.spares_last_wave()
            && !duty.holding.owe_by_end(&message.seats).is_disjoint(duty.pool.seen())
            && duty.i_merge
            && now >= times.stragglers
        {
            self.totals.grew(true, now);
            self.has_only_stragglers = false;
        }
    }

    /// Has the column told of these counted votes in the next wave.
    pub(crate) fn gather(&mut self, message: &Arc<Message>, gained: Seats, is_late: bool, now: Time) {
        let duty = &mut self.duties[usize::from(message.committee)];
        if duty.i_merge {
            duty.cells.gather(message, gained);
            self.cells.grew(is_late, now);
        }
    }

    pub(crate) fn send_cells(&mut self, io: &mut Io<P>) -> Time {
        if !self.cells.has_grown() {
            return NEVER;
        }
        let (scene, place) = (&self.scene, &self.scene.place);
        let mut progress =
            Progress { turnout: io.turnout, has_timed_sources: io.has_timed_sources, ..Progress::default() };
        for duty in self.merged() {
            let subtree = Seats::from(scene.committee(duty.committee).subtree(place.row));
            progress.add(&subtree, duty.cells.arrived());
        }
        let due = self
            .timers
            .cells
            .unwrap_or_else(|| self.cells.cells_due(&progress, &self.arrivals, &scene.times));
        // A node that stops holds nothing back.
        let due = if io.is_leaving && self.cells.has_news() { io.now } else { due };
        let is_second = |duty: &Duty<P>| {
            let first = place.mergers(place.row, duty.committee).next();
            first.is_some_and(|first| !place.is_me(first) && !io.peers.is_silent(first))
        };
        let quiet_until = if self.merged().all(is_second) && !io.is_leaving {
            self.arrivals.streaming_until(&scene.times)
        } else {
            Time(0)
        };
        let lane = if self.cells.is_urgent() { Lane::Gather } else { Lane::Late };
        if let Some(later) = self.queue.wait_for(&[lane], due, &mut self.timers.cells, 3 * SLACK, io.now) {
            return later;
        }
        self.timers.was_short |= io.now < scene.times.first_total && progress.is_short(&self.arrivals);
        if self.has_unsent_cell(io.now) {
            self.server.wake_all();
        }
        self.cells.sent(io.now);
        for duty in self.duties.iter_mut().filter(|duty| duty.cells.is_fresh()) {
            // The farthest first. Twins go opposite ways, so that between them they reach everyone in half the time.
            let is_for_twin = io.now < quiet_until;
            let is_told = |node: &_| !is_for_twin || place.topology.row_of(*node) == Some(place.row);
            let mut to: Vec<_> = place.column(duty.committee).filter(is_told).collect();
            // Pushes to the lost would fill the uplink. A probe goes with each to a silent one, which shows whether it is.
            to.retain(|node| !io.peers.is_gone(*node));
            for node in Vec::from_iter(to.extract_if(.., |node| duty.seems_cut_off(*node, scene, io))) {
                if io.peers.is_unknown(node) {
                    io.probe(node, scene.slot(), Turn::Bulk);
                }
            }
            for node in &to {
                if io.peers.is_silent(*node) {
                    io.probe(*node, scene.slot(), Turn::Wave);
                }
            }
            if place.me.and_then(|me| place.rank(me, duty.committee)) == Some(1) {
                to.reverse();
            }
            to.sort_by_cached_key(|node| Reverse(io.peers.distance(place.region_of(*node))));
            let (committee, pool, held_back) = (duty.committee, &duty.pool, duty.carrier.held_back());
            let (owed, may_push_merges) = (duty.holding.owed(), place.i_merge_first(committee));
            let stragglers = &duty.stragglers(pool.seen(), scene);
            let wave =
                Wave { stragglers, committee, pool, held_back, to: &to, owed, is_for_twin, may_push_merges };
            duty.cells.send(&wave, &mut duty.forwards, scene, io);
            duty.takeover.add_cells(duty.cells.take_for_askers());
            // Other rows' pieces wait for one-third slot.
            if duty.cells.is_fresh() {
                self.cells.hold_until(scene.times.third.max(quiet_until));
            }
        }
        if self.cells.has_grown() { scene.times.third.max(quiet_until) } else { NEVER }
    }

    /// When the column will have been quiet for so long that its waves seem to be over.
    pub(crate) fn lull(&self) -> Time {
        self.timers.pushed_at.map_or(Time(0), |at| at + 4 * SLACK)
    }

    /// Before one-third slot, followers get nothing ahead of the column. If we were then lost, only they would hold it.
    pub(crate) fn has_unsent_cell(&self, now: Time) -> bool {
        now < self.scene.times.third && self.cells.is_urgent()
    }

    pub(crate) fn send_totals(&mut self, io: &mut Io<P>) -> Time {
        if self.has_unsent_cell(io.now) {
            return self.scene.times.third;
        }
        let due = self.timers.totals.unwrap_or_else(|| match self.totals.has_sent() {
            true => self.totals.totals_due(&self.scene.times),
            false => self.first_totals_due(io),
        });
        let due =
            if io.is_leaving && (self.totals.has_grown() || !self.totals.has_sent()) { io.now } else { due };
        let lane = if self.totals.is_urgent() || !self.totals.has_sent() { Lane::Column } else { Lane::Late };
        if let Some(later) = self.queue.wait_for(&[lane], due, &mut self.timers.totals, SLACK, io.now) {
            return later;
        }
        self.totals.sent(io.now);
        let is_for_all = !std::mem::replace(&mut self.has_only_stragglers, true);
        self.duties.iter_mut().filter(|duty| duty.i_merge && is_for_all).for_each(Duty::note_holding);
        self.server.wave(is_for_all);
        self.timers.serve_rested = io.now;
        NEVER
    }

    /// As soon as every row has spoken. Failing that, when the farthest should have.
    fn first_totals_due(&self, io: &Io<P>) -> Time {
        let times = &self.scene.times;
        if self.merged().next().is_none() {
            return times.close;
        }
        let is_gathering = self.cells.has_grown() && !self.cells.has_sent();
        if self.cells.has_sent() && self.merged().all(|duty| duty.silent_rows(&self.scene).next().is_none()) {
            return io.now;
        }
        let mut progress = Progress { turnout: io.turnout, ..Progress::default() };
        for duty in self.merged() {
            progress.seats += self.scene.committee(duty.committee).size();
            progress.present += duty.pool.seen().len();
        }
        let quiet_at =
            self.timers.pushed_at.max(self.cells.sent_at()).map(|at| at + times.trips.far / 2 + SLACK);
        quiet_at
            .filter(|at| *at < times.third && !is_gathering && progress.is_mostly_in())
            .unwrap_or(times.first_total)
    }
}
