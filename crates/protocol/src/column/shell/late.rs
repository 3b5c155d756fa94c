//! Tells the slot's tide of late votes, and lets go those that have waited for it.

use super::state::SlotState;
use crate::column::egress::Io;
use crate::column::handover::{Lane, Route};
use crate::column::policy::{NEVER, TICK};
use crate::{Message, Peer, Point, Row, Time};

impl<P: Point> SlotState<P> {
    /// A peer has sent late votes for a committee that we merge.
    pub(super) fn note_late(&mut self, peer: Peer, route: Route, io: &mut Io<P>) {
        match (route, peer) {
            (Route::Carried(_), _) => self.note_late_original(io),
            (Route::Column, Peer::Node(node)) => {
                let way =
                    io.peers.distance(self.scene.place.region_of(node)).min(self.scene.times.trips.far) / 2;
                self.note_late_cell(self.scene.place.row_of(peer), io.now - way, io);
            }
            _ => {}
        }
    }

    /// A row's late cell left at this time. Totals wait for no row that has spoken.
    fn note_late_cell(&mut self, row: Option<Row>, left_at: Time, io: &mut Io<P>) {
        if self.scene.tide.note_cell(left_at, &self.scene.times, io.now) {
            self.late_rows.clear();
        }
        if row.is_some_and(|row| self.late_rows.insert(row))
            && self.late_rows.len() == self.scene.place.rows().len()
        {
            self.scene.tide.hurry_totals(io.now + TICK);
            let held = self.queue.take_held_if(|it| it.is_late && it.route == Route::Column);
            self.enqueue_fullest_first(held, io);
        }
        self.spread.hurry_late(self.scene.tide.totals_at());
    }

    pub(super) fn note_late_original(&mut self, io: &mut Io<P>) {
        let row = self.merger.row(&self.duties, &self.scene, io);
        self.scene.tide.note(row, io.now);
    }

    /// Has the late originals checked whose wave is near, and gives it our own. Returns when that is next due.
    pub(super) fn tend_tide(&mut self, io: &mut Io<P>) -> Time {
        let (tide, times) = (self.scene.tide, self.scene.times);
        let checks_at = if io.is_leaving { Time(0) } else { tide.checks_at(&times) };
        // Another signer of the same keys may have voted in time.
        let is_owed =
            |it: &Message| !it.seats.is_disjoint(self.duties[usize::from(it.committee)].holding.owed());
        for original in Vec::from_iter(self.own_late.extract_if(.., |it| checks_at <= io.now || is_owed(it)))
        {
            let duty = &mut self.duties[usize::from(original.committee)];
            let is_late = original.seats.is_disjoint(duty.holding.owed());
            duty.own.held_back.remove(&original.seats);
            self.merger.gather(&original, original.seats.clone(), is_late, duty, io.now);
            self.spread.grew(
                is_late.then(|| tide.totals_after(true, io.now)),
                io.now >= times.stragglers,
                io.now,
            );
        }
        let Some(cells_at) = tide.cells_at(&times) else { return NEVER };
        if io.now < checks_at {
            return checks_at;
        }
        let held = self.queue.take_held_until(NEVER);
        self.enqueue_fullest_first(held, io);
        if io.now < cells_at {
            self.queue.hurry(Lane::Late, cells_at - 2 * TICK);
            return cells_at;
        }
        self.note_late_cell(Some(self.scene.place.row), io.now, io);
        self.scene.tide.leave(&times, io.now);
        NEVER
    }
}
