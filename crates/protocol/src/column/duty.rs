//! One committee in one slot: its parts, and what passes between them.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use types::Seats;

use super::answer::{Answer, Grain, Memo, Stock};
use super::asks::{Asks, only};
use super::carrier::Carrier;
use super::cells::Cells;
use super::cuts::Cuts;
use super::io::{Io, Scene};
use super::leads::{Lead, Leads};
use super::ledger::Ledger;
use super::pool::Pool;
use super::queue::Waiting;
use super::rivals::Rivals;
use super::shelf::Shelf;
use super::supply::Supply;
use crate::wire::{Delivery, Want, WantKind};
use crate::{CommitteeIndex, Form, Known, Message, Peer, Point, Source, Time};

/// What a peer has used of its quotas.
#[derive(Debug, Default)]
pub(super) struct Used {
    pub(super) merges: usize,
    pub(super) notes: usize,
}

pub(super) struct Duty<P> {
    pub(super) committee: CommitteeIndex,
    pub(super) i_merge: bool,
    pub(super) pool: Pool<P>,
    pub(super) carrier: Carrier,
    pub(super) ledger: Ledger,
    pub(super) cells: Cells<P>,
    pub(super) asks: Asks,
    pub(super) supply: Supply,
    pub(super) leads: Leads,
    pub(super) cuts: Cuts,
    pub(super) shelf: Shelf,
    pub(super) rivals: Rivals,
    pub(super) used: FxHashMap<Peer, Used>,
    /// Checks that were spent on cuts.
    pub(super) cut_checks: usize,
    pub(super) memo: Memo,
    /// When `tend` should next be called.
    pub(super) due: Option<Time>,
    /// When repair last asked for anything.
    pub(super) repaired_at: Time,
}

impl<P: Point> Duty<P> {
    pub(super) fn new(committee: CommitteeIndex, i_merge: bool) -> Self {
        Duty {
            committee,
            i_merge,
            pool: Pool::new(),
            carrier: Carrier::default(),
            ledger: Ledger::default(),
            cells: Cells::new(),
            asks: Asks::default(),
            supply: Supply::default(),
            leads: Leads::default(),
            cuts: Cuts::default(),
            shelf: Shelf::default(),
            rivals: Rivals::default(),
            used: FxHashMap::default(),
            cut_checks: 0,
            memo: Memo::default(),
            due: None,
            repaired_at: Time(0),
        }
    }

    pub(super) fn wake(&mut self, at: Time) {
        self.due = Some(self.due.map_or(at, |due| due.min(at)));
    }

    /// The seats that peers may know us to hold.
    pub(super) fn held(&self) -> Seats {
        self.pool.seen().difference(self.carrier.held_back())
    }

    /// "Here is what I hold." Our own votes are wanted too, until a sum has shown them.
    pub(super) fn rest(&self, scene: &Scene) -> Want {
        let wanted =
            scene.committee(self.committee).all().difference(&self.held()).union(self.carrier.unshown());
        Want { committee: self.committee, kind: WantKind::Rest, wanted, loose: self.carrier.loose().clone() }
    }

    pub(super) fn answer(&mut self, want: &Want, again: &Seats, grain: Grain, scene: &Scene) -> Answer {
        let (members, held_back) = (scene.committee(self.committee), self.carrier.held_back());
        self.memo.answer(&Stock { members, pool: &self.pool, held_back }, want, again, grain)
    }

    /// Notes that a peer claims these seats, if any is unseen.
    pub(super) fn note_lead(&mut self, lead: Lead, io: &mut Io<P>) {
        if !lead.seats.is_subset(self.pool.seen()) {
            self.wake(lead.due);
            self.leads.note(lead, &mut io.rng);
        }
    }

    /// Keeps a message that cuts across our pieces, and asks its sender for the votes that we lack.
    pub(super) fn set_aside(&mut self, waiting: Waiting, scene: &Scene, io: &mut Io<P>) {
        if let Source::Peer(peer) = waiting.from {
            // Twins' cells cross while votes are still coming in, and the next wave mends that.
            let is_cell = waiting.message.form == Form::Merge && waiting.delivery != Delivery::Answer;
            let due = if is_cell { io.now + scene.times.wave(io.now) } else { io.now };
            let (seats, is_source) = (waiting.message.seats.clone(), waiting.message.form != Form::Merge);
            self.note_lead(Lead { peer, seats, is_cheap: false, is_source, due, tries: 0 }, io);
        }
        self.wake(io.now);
        self.shelf.put(waiting);
    }

    /// Puts the votes of a counted original in our cell for its home.
    pub(super) fn gather(&mut self, original: &Arc<Message>, scene: &Scene) {
        let home = scene.committee(self.committee).common_home(&original.seats);
        if let Some((home, tally)) = home.zip(self.pool.tally(&original.value)) {
            tally.inside(&original.seats).for_each(|piece| {
                self.cells.add(home, original, &Known { seats: piece.seats.clone(), point: piece.point })
            });
        }
    }

    /// Sends the originals that are due. Returns whether we have more to tell others of.
    pub(super) fn carry(&mut self, scene: &Scene, io: &mut Io<P>) -> bool {
        let held_back = self.carrier.held_back().len();
        let ours = self.carrier.tend(&mut self.ledger, scene, io);
        for original in ours.iter().filter(|_| self.i_merge).collect::<Vec<_>>() {
            self.gather(original, scene);
            self.carrier.shown(&original.seats);
        }
        self.memo.forget();
        self.carrier.held_back().len() < held_back || !ours.is_empty()
    }

    pub(super) fn follow(&mut self, scene: &Scene, io: &mut Io<P>) {
        if !self.i_merge && scene.committee(self.committee).size() > 0 {
            let rest = self.rest(scene);
            self.supply.follow(&rest, &mut self.asks, scene, io);
        }
    }

    /// Follows the leads that are due, and asks for the cuts that `stuck` requests and our own shelf need.
    /// Returns the shelved messages that are now worth a check.
    pub(super) fn repair(&mut self, stuck: Vec<Seats>, scene: &Scene, io: &mut Io<P>) -> Vec<Waiting> {
        for lead in self.leads.take_due(self.pool.seen(), scene, io) {
            // A total can fail to fit although it holds all that we do, if a validator has voted twice.
            let is_exact = self.i_merge || lead.is_source || lead.tries % 2 == 1;
            let want = if is_exact { only(self.committee, lead.seats) } else { self.rest(scene) };
            self.asks.ask(lead.peer, want, scene, io);
            self.repaired_at = io.now;
        }
        let room = self.room_needed(io);
        if !stuck.is_empty() || !room.is_empty() {
            self.repaired_at = io.now;
        }
        let mut asks = self.cuts.tend(self.committee, (stuck, room), &self.pool, scene, io);
        let useful = self.shelf.take_useful(&self.pool, self.cuts.for_peers());
        for (peer, mut seats) in asks.drain(..) {
            useful.iter().for_each(|it| seats.remove(&it.message.seats));
            self.asks.ask(peer, only(self.committee, seats), scene, io);
        }
        useful
    }

    /// The cuts that would let a shelved message in, where its sender cannot or need not cut it.
    fn room_needed(&self, io: &Io<P>) -> Vec<Seats> {
        let mut parts = Vec::new();
        for Waiting { from, message, delivery, .. } in self.shelf.crossing(self.pool.seen()) {
            let is_hopeless = match from {
                Source::Peer(Peer::Node(node)) if io.peers.is_silent(*node) => true,
                Source::Peer(peer) => message.form != Form::Merge && self.leads.has_failed(*peer),
                Source::Signer | Source::Api => true,
            };
            if !is_hopeless
                && (*delivery != Delivery::Answer || self.carrier.loose().is_disjoint(&message.seats))
            {
                continue;
            }
            let pieces =
                self.pool.tally(&message.value).into_iter().flat_map(|it| it.touching(&message.seats));
            for piece in pieces.filter(|piece| !piece.seats.is_subset(&message.seats)) {
                let (inside, outside) =
                    (piece.seats.intersection(&message.seats), piece.seats.difference(&message.seats));
                if is_hopeless && outside.len() <= 4 * inside.len() {
                    parts.push(outside);
                }
                if is_hopeless || !matches!(piece.from, Source::Peer(_)) {
                    parts.push(inside);
                }
            }
        }
        parts
    }

    pub(super) fn next_due(&self) -> Option<Time> {
        [self.carrier.next_due(), self.leads.next_due(), self.cuts.next_due()].into_iter().flatten().min()
    }
}
