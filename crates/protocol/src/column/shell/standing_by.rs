//! Rule 10: passes on what the standby finds.

use super::state::{Phase, SlotState};
use crate::column::egress::{Io, Turn};
use crate::column::policy::{NEVER, PATRONS};
use crate::wire::Item;
use crate::{CommitteeIndex, Peer, Point, Source, Time};

impl<P: Point> SlotState<P> {
    pub(super) fn take_gone(&mut self, from: Peer, column: CommitteeIndex, io: &mut Io<P>) {
        let is_our_supplier = self.spread.duties.iter().any(|it| it.is_supplier(Source::Peer(from)));
        if self.phase >= Phase::Following {
            self.standby.take(from, column, is_our_supplier, &self.scene, io);
        }
    }

    /// Turns from the columns that are gone. Returns when it is next due.
    pub(super) fn stand_by(&mut self, peers_changed: bool, io: &mut Io<P>) -> Time {
        if self.phase < Phase::Following {
            return NEVER;
        }
        if peers_changed {
            self.standby.report(&self.scene, io);
        }
        for column in self.standby.judge(&self.scene, io) {
            let committees = column..self.duties.len() as CommitteeIndex;
            for committee in committees.step_by(self.scene.place.topology.columns()) {
                if self.scene.place.takeovers(committee) == 0 {
                    self.take_over(committee, io);
                }
            }
            self.meet_mates(io);
            // Each guest follows one of the next few in our row, unless it has patrons.
            let place = &self.scene.place;
            let is_near = place
                .me
                .and_then(|me| place.topology.rank(me, column))
                .is_some_and(|it| it < 2 * PATRONS + 2);
            for guest in self.server.guests(|it| is_near || !place.i_merge(it)) {
                io.outbox.put(guest, self.scene.slot(), &Item::Gone(column), Turn::Wave);
            }
        }
        let server = &self.server;
        let follows = |peer, column| server.followers(column).any(|it| it == peer);
        self.standby.notify(follows, &self.scene, io)
    }
}
