//! Rule 13: puts the node on guard, and has its first totals vetted.

use types::{NodeId, Seats};

use super::state::{Phase, SlotState};
use crate::column::egress::{Io, Turn};
use crate::column::fetcher::Ask;
use crate::column::handover::{Route, Waiting};
use crate::column::policy::{NEVER, TICK};
use crate::column::spread::Finding;
use crate::column::tally::{REPLY, covers_late};
use crate::wire::{Item, Mark, WantKind};
use crate::{Form, Peer, Point, Refusal, Row, Source, Time};

impl<P: Point> SlotState<P> {
    /// Shows the guard what a merger has pushed. On guard, a cell may change the turn of all that waits for its row.
    pub(super) fn note_push(&mut self, push: &Waiting, home: Row, now: Time) -> bool {
        let (scene, message) = (&mut self.scene, &push.message);
        let (Source::Peer(Peer::Node(node)), false) = (push.from, push.is_late) else { return false };
        let (subtree, is_cell) = (
            scene.committee(message.committee).subtree(home),
            scene.place.topology.row_of(node) == Some(home),
        );
        if is_cell || message.form == Form::Merge {
            let expected = scene.turnout.expected(subtree.end.index() - subtree.start.index());
            scene.guard.note_sum(node, message, (home, expected), (&scene.place, &scene.times), now);
        }
        is_cell && scene.guard.is_up()
    }

    pub(super) fn take_warning(&mut self, peer: Peer) -> Result<(), Refusal> {
        let (place, Peer::Node(node)) = (&self.scene.place, peer) else { return Err(Refusal::OutOfTurn) };
        let is_supplier = || self.spread.duties.iter().any(|it| it.supplier() == Some(node));
        if place.row_of(peer) != Some(place.row) && !is_supplier() {
            return Err(Refusal::OutOfTurn);
        }
        self.scene.guard.warned_by(node);
        Ok(())
    }

    /// Raises the guard on this slot's evidence or the last one's. A fault lowers it, since that explains any cell.
    pub(super) fn tend_guard(&mut self, io: &mut Io<P>) -> Time {
        let (place, slot) = (&self.scene.place, self.scene.slot());
        let is_calm =
            self.phase >= Phase::Following && !io.peers.has_been_troubled() && self.scene.effort.guards;
        if is_calm && self.scene.guard.has_evidence(place) {
            io.memory.keep_guard(slot);
        }
        if is_calm
            && self.scene.guard.has_many_suspects(place)
            && !std::mem::replace(&mut self.has_warned, true)
        {
            let row = place.topology.members(place.row).iter().filter(|it| !place.is_me(**it));
            let followers =
                self.duties.iter().filter(|it| it.i_merge).flat_map(|it| self.server.followers(it.committee));
            let mut to = Vec::from_iter(row.copied().map(Peer::Node).chain(followers));
            to.sort_unstable();
            to.dedup();
            to.into_iter().for_each(|peer| io.outbox.put(peer, slot, &Item::Warning, Turn::Request));
        }
        if self.scene.guard.set(is_calm && io.memory.is_on_guard(slot)) {
            self.scene.measure(io);
            self.change_guard(io);
        }
        if self.vetting_due <= io.now {
            self.vetting_due = (0..self.duties.len()).map(|at| self.vet(at, io)).min().unwrap_or(NEVER);
        }
        self.vetting_due
    }

    fn change_guard(&mut self, io: &mut Io<P>) {
        let is_up = self.scene.guard.is_up();
        for at in 0..self.duties.len() {
            if is_up {
                self.source.duties[at].tell(|it| it.copy_to(self.scene.place.witnesses()));
            }
            let sums = match self.is_vetted(at) {
                true => self.spread.duties[at].take_held(),
                false => self.end_vetting(at),
            };
            sums.into_iter().for_each(|sum| self.take_sum(at, sum, io));
        }
        let held = self.queue.take_held_if(|it| it.route != Route::Column || !it.is_late);
        self.enqueue_fullest_first(held, io);
        self.vetting_due = io.now;
    }

    /// Whether a duty's first total has yet to be vouched for.
    pub(super) fn is_vetted(&self, at: usize) -> bool {
        self.scene.guard.is_up()
            && self.spread.duties[at].lacks_total(&self.duties[at])
            && self.scene.place.takeovers(self.duties[at].committee) == 0
    }

    pub(super) fn hold_for_vetting(&mut self, at: usize, from: NodeId, sum: Waiting, now: Time) {
        let duty = &mut self.duties[at];
        if let Some(seats) = self.spread.vetting[at].hold((from, sum), duty, &self.scene, now) {
            duty.holding.claim(seats.clone(), duty.pool.seen(), &duty.own);
        }
        self.vetting_due = now;
    }

    /// A peer has replied to our digest: with these marks, or with none because it holds what we do.
    pub(super) fn take_vouchers(&mut self, salt: u16, marks: &[Mark], now: Time) {
        for at in (0..self.duties.len()).take_while(|_| !covers_late(salt)) {
            if self.is_vetted(at) {
                let ours = || self.duties[at].holding.history(false).mark(salt & !REPLY);
                self.spread.vetting[at].hear(salt, marks.get(at).copied().unwrap_or_else(ours));
                self.vetting_due = now;
            }
        }
    }

    /// Returns when it is next due.
    fn vet(&mut self, at: usize, io: &mut Io<P>) -> Time {
        if !self.is_vetted(at) {
            return NEVER;
        }
        let size = self.scene.committee(self.duties[at].committee).size();
        match self.spread.vetting[at].decide(self.scene.turnout.expected(size), &self.scene, io.now) {
            Finding::Wait(until) => return until,
            Finding::Ask(count, kind) => {
                let (mut repair, scene) = self.repair(at);
                repair.ask_more(count, kind, scene, io);
                return io.now + TICK;
            }
            Finding::Count(node, mut sums) => {
                let is_followed = self.spread.duties[at].adopt(node);
                self.fetcher.forget_doubt(at);
                sums.iter().for_each(|it| self.shown(at, &it.message.seats, io.now));
                let committee = self.duties[at].committee;
                sums.extend(self.queue.take_held_if(|it| it.message.committee == committee));
                self.enqueue_fullest_first(sums, io);
                self.end_vetting(at);
                if !is_followed {
                    self.fetcher.plan(
                        at,
                        Ask::Rest(WantKind::Follow),
                        Peer::Node(node),
                        &Seats::new(),
                        io.now,
                    );
                }
            }
        }
        NEVER
    }

    /// Returns the sums that waited.
    pub(super) fn end_vetting(&mut self, at: usize) -> Vec<Waiting> {
        let duty = &mut self.duties[at];
        duty.holding.drop_claim(duty.pool.seen(), &duty.own);
        self.spread.vetting[at].take_all()
    }
}
