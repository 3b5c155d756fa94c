//! Shows the slot's turnout what the tally and the merger have, and settles whether repair minds late votes.

use super::state::SlotState;
use crate::Point;
use crate::column::egress::Io;
use crate::column::policy::{Seen, TICK, Turnout};
use crate::column::tally::Duty;

impl<P: Point> SlotState<P> {
    pub(super) fn weigh(&mut self, io: &Io<P>) {
        let times = self.scene.times;
        if io.now < times.first_total {
            self.scene.turnout = Turnout::after(io.turnout);
        } else if io.now >= self.weighed_at + TICK {
            let seen = self.seen(io);
            self.weighed_at = io.now;
            self.scene.turnout.weigh(seen, &times, io.now);
        }
        // A small network can afford to mend both at once.
        self.has_time_for_late |=
            io.now >= times.deadline || (io.peers.is_troubled() && self.scene.effort.is_small);
        self.scene.minds_late = self.has_time_for_late && !self.scene.turnout.is_pouring(io.now);
    }

    /// It runs at most wakeups, so it reads only the sizes of sets.
    fn seen(&self, io: &Io<P>) -> Seen {
        let scene = &self.scene;
        let of = |votes: usize, seats: usize| votes as f64 / seats.max(1) as f64;
        let held = |duty: &Duty<P>, with_late| duty.holding.history(with_late).now().len();
        let share = |duty: &Duty<P>| {
            let minded = duty.holding.owed().len().max(if scene.minds_late { held(duty, true) } else { 0 });
            of(minded, scene.committee(duty.committee).size())
        };
        // The emptier totals may be lost, or a censor's. A merger knows from its cells before any total comes.
        let mut shares = Vec::from_iter(self.duties.iter().map(share));
        shares.sort_by(f64::total_cmp);
        let quartile = shares.get(shares.len() * 3 / 4).copied().unwrap_or(0.0);
        let merged = self.duties.iter().filter(|duty| duty.i_merge).map(share).reduce(f64::max);
        // To a node that merges nothing, a fault looks like a slot with no votes.
        let is_known =
            merged.is_some() || (io.now >= scene.times.first_round && !io.peers.has_been_troubled());
        let late = self.duties.iter().map(|duty| held(duty, true).saturating_sub(held(duty, false)));
        Seen {
            typical: is_known.then(|| quartile.max(merged.unwrap_or(0.0))),
            all: of(self.duties.iter().map(|duty| held(duty, true)).sum(), self.seats),
            late: of(late.sum(), self.seats),
            late_in_row: self.merger.late_share(&self.duties, scene),
            in_reach: io.peers.share_in_reach(),
        }
    }
}
