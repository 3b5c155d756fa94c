//! Rules 9 and 10: the rounds of repair. One round serves all committees, so that its requests share frames and its
//! answers share checks.

use super::io::Io;
use super::outbox::Turn;
use super::queue::{Entry, Lane};
use super::state::SlotState;
use super::times::{NEVER, SLACK, TICK};
use super::walk::SEARCHES;
use crate::{Point, Time};

/// After this many rounds in which nothing was amiss, every other one is left out.
const CALM: u32 = 3;
/// With this many late originals in one row, most committees will have some.
const MANY: usize = 3;

impl<P: Point> SlotState<P> {
    /// A round waits while checks are behind, since what we lack may be among them.
    pub(super) fn round(&mut self, io: &mut Io<P>) -> Time {
        let (now, times) = (io.now, self.scene.times);
        let due = self.timers.round.unwrap_or_else(|| self.round_due(now));
        if due <= now && self.timers.round.is_none() {
            for at in 0..self.duties.len() {
                let held = self.duties[at].walk.end_step(now + 2 * TICK, &times);
                self.enqueue_fullest_first(held, io);
            }
        }
        if let Some(later) =
            self.queue.wait_for(&[Lane::Totals], due, &mut self.timers.round, times.round(now), now)
        {
            return later;
        }
        self.timers.hurried = None;
        let is_first = self.timers.last_round.replace(now).is_none_or(|at| at < times.third);
        if is_first && now >= times.third {
            self.probe_silent_rows(io);
        }
        for (from, salt, marks) in self.digests.take_replies() {
            for (duty, mark) in self.duties.iter_mut().zip(marks) {
                if duty.history.find(mark, salt).is_none() {
                    duty.walk.doubt(Some(from));
                }
            }
        }
        let mut is_amiss = false;
        for at in 0..self.duties.len() {
            let duty = &self.duties[at];
            let is_awaited = now >= times.third && duty.walk.steps() < SEARCHES;
            let silent_rows: Vec<_> = match duty.i_merge {
                _ if !is_awaited => Vec::new(),
                true => self.silent_rows(duty).filter(|row| duty.lacks_all_of(*row, &self.scene)).collect(),
                false => duty.empty_row(&self.scene, io).into_iter().collect(),
            };
            is_amiss |= self.duties[at].round(&silent_rows, &self.scene, io);
        }
        self.timers.calm_rounds = if is_amiss { 0 } else { self.timers.calm_rounds + 1 };
        if now >= times.third {
            // In a wave they only show who can be reached.
            let is_heeded = !self.is_in_wave(now);
            self.digests.send(self.duties.iter().map(|duty| &duty.history), is_heeded, &self.scene, io);
        }
        if now >= self.scene.view.at(0.5) {
            for (from, membership) in self.rivals.drain(..) {
                let _ = self.queue.push(Lane::Ahead, Entry::Membership(from, membership), now);
            }
        }
        self.round_due(now)
    }

    /// Whether many votes are on their way, from sources that vote on a timer at one-third slot.
    fn is_in_wave(&self, now: Time) -> bool {
        let times = &self.scene.times;
        (self.timers.was_short && now < times.first_round + times.round(now) / 2)
            || (self.arrivals.late >= MANY && times.late_totals(0).contains(&now))
    }

    fn round_due(&self, now: Time) -> Time {
        let times = &self.scene.times;
        let Some(last) = self.timers.last_round else {
            // When most totals have come, the others should have too.
            return self.timers.supplied_at.map_or(times.first_round, |at| times.first_round.min(at + SLACK));
        };
        let is_calm =
            self.timers.calm_rounds >= CALM && !self.digests.has_replies() && self.rivals.is_empty();
        let next =
            (last + times.round(now) * if is_calm { 2 } else { 1 }).min(self.timers.hurried.unwrap_or(NEVER));
        match () {
            () if last < times.third => times.first_round,
            () if (is_calm || self.alarm.is_raised()) && next >= times.deadline => {
                next.max(times.late_totals(1).end)
            }
            () => next,
        }
    }

    /// A row of which nothing has come may be out of reach, or its cells may have been lost.
    fn probe_silent_rows(&self, io: &mut Io<P>) {
        for duty in self.merged() {
            for node in
                self.silent_rows(duty).flat_map(|row| self.scene.place.topology.mergers(row, duty.committee))
            {
                if !io.peers.is_silent(node) {
                    io.probe(node, self.scene.slot(), Turn::Request);
                }
            }
        }
    }
}
