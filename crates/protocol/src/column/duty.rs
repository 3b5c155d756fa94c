//! One committee in one slot: its parts, and what passes between them.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use types::Seats;

use super::answer::{Answer, Grain, Memo, Stock};
use super::asks::{Asks, only};
use super::carrier::Carrier;
use super::cells::Cells;
use super::cuts::Cuts;
use super::first_sum::{FirstSum, THIN};
use super::io::{Io, Scene};
use super::leads::{Ground, Leads};
use super::ledger::Ledger;
use super::outbox::Turn;
use super::peers::Peers;
use super::pool::Pool;
use super::queue::Waiting;
use super::quotas::{OVERLAPS_PER_DUTY, spend};
use super::rivals::Rivals;
use super::shelf::Shelf;
use super::supply::{AUDITORS, Supply};
use crate::wire::{Delivery, Want, WantKind};
use crate::{CommitteeIndex, Form, Known, Message, Peer, Piece, Point, Row, Source, Time};

/// More of a committee than this is too much to fetch original by original.
const MANY: f64 = 0.08;

/// What a peer has used of its quotas.
#[derive(Debug, Default)]
pub(super) struct Used {
    pub(super) merges: usize,
    pub(super) notes: usize,
    pub(super) overlaps: usize,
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
    pub(super) first_total: FirstSum,
    /// By row, each with the time at which it is taken however thin.
    pub(super) first_cells: BTreeMap<Row, (FirstSum, Time)>,
    pub(super) leads: Leads,
    pub(super) cuts: Cuts,
    pub(super) shelf: Shelf,
    pub(super) rivals: Rivals,
    pub(super) used: FxHashMap<Peer, Used>,
    /// Checks that were spent on cuts.
    pub(super) cut_checks: usize,
    /// The seats of originals that have overlapped another.
    pub(super) overlapped: Seats,
    memo: Memo,
    doubtful: Option<Seats>,
    /// When the carrier, and when repair, next has something to do.
    pub(super) carry_at: Option<Time>,
    pub(super) repair_at: Option<Time>,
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
            first_total: FirstSum::default(),
            first_cells: BTreeMap::new(),
            leads: Leads::default(),
            cuts: Cuts::default(),
            shelf: Shelf::default(),
            rivals: Rivals::default(),
            used: FxHashMap::default(),
            cut_checks: 0,
            overlapped: Seats::new(),
            memo: Memo::default(),
            doubtful: None,
            carry_at: None,
            repair_at: None,
        }
    }

    pub(super) fn wake(&mut self, at: Time) {
        self.repair_at = Some(self.repair_at.map_or(at, |due| due.min(at)));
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

    pub(super) fn answer(
        &mut self,
        want: &Want,
        again: &Seats,
        grain: Grain,
        scene: &Scene,
        peers: &Peers,
    ) -> Answer {
        if self.doubtful.is_none() {
            self.doubtful = Some(self.find_doubtful(scene, peers));
        }
        let (members, held_back) = (scene.committee(self.committee), self.carrier.held_back());
        let doubtful =
            self.doubtful.as_ref().filter(|_| want.kind == WantKind::Rest).cloned().unwrap_or_default();
        self.memo.answer(&Stock { members, pool: &self.pool, held_back, doubtful }, want, again, grain)
    }

    /// To be called whenever an answer might be different.
    pub(super) fn changed(&mut self) {
        self.memo.forget();
        self.doubtful = None;
    }

    /// Whether we hold none of a subtree's votes, and no cell of it waits.
    pub(super) fn has_gap_at(&self, row: Row, scene: &Scene) -> bool {
        let subtree = scene.committee(self.committee).subtree(row);
        !subtree.is_empty() && self.pool.seen().count_in(subtree) == 0 && !self.first_cells.contains_key(&row)
    }

    /// Whether a merger of this row has sent us a cell, or is ourselves, and is not known to be gone.
    pub(super) fn hears_from(&self, home: Row, scene: &Scene, peers: &Peers) -> bool {
        let has_cell = self.first_cells.get(&home).is_some_and(|(first, _)| first.has_come());
        let is_there = |node| {
            scene.place.is_me(node)
                || (has_cell && self.cuts.is_holder(Peer::Node(node)) && !peers.is_silent(node))
        };
        scene.place.topology.mergers(home, self.committee).any(is_there)
    }

    /// The seats of sums that are probably padded: their giver would not take them apart, or spoke for a home that
    /// speaks for itself. If those went from merger to merger, all would be busy with padding until the deadline.
    fn find_doubtful(&self, scene: &Scene, peers: &Peers) -> Seats {
        let mut doubtful = Seats::new();
        if !self.i_merge || self.has_lost_mates(scene, peers) {
            return doubtful;
        }
        let members = scene.committee(self.committee);
        for piece in self
            .pool
            .tallies()
            .iter()
            .flat_map(|tally| tally.pieces())
            .filter(|piece| piece.original.is_none())
        {
            let Source::Peer(giver @ Peer::Node(node)) = piece.from else { continue };
            let Some(row) = scene.place.merger_for(giver, self.committee) else { continue };
            let is_out_of_place = members
                .common_home(&piece.seats)
                .is_none_or(|home| home != row && self.hears_from(home, scene, peers));
            if !peers.is_silent(node)
                && ((is_out_of_place && !self.cuts.is_part(&piece.seats))
                    || self.cuts.is_refused(giver, &piece.seats)
                    || (self.is_disputed(row, scene) && !self.cuts.is_part(&piece.seats)))
            {
                doubtful.add(&piece.seats);
            }
        }
        doubtful
    }

    /// Whether a row's mergers have sent cells that cut across each other.
    fn is_disputed(&self, row: Row, scene: &Scene) -> bool {
        let subtree = Seats::from(scene.committee(self.committee).subtree(row));
        let cells = scene
            .place
            .topology
            .mergers(row, self.committee)
            .filter_map(|node| self.cuts.claim_of(Peer::Node(node)));
        let cells: Vec<_> = cells.map(|seats| seats.intersection(&subtree)).collect();
        matches!(&cells[..], [one, other] if !one.is_subset(other) && !other.is_subset(one) && one.len().min(other.len()) as f64 >= THIN * one.len().max(other.len()) as f64)
    }

    /// Whether others may have reason to turn to us: we are a merger, or the column has too few that work.
    pub(super) fn serves(&self, scene: &Scene, io: &Io<P>) -> bool {
        let has_no_total = !self.first_total.has_come() && io.now >= scene.times.supplier_check;
        self.i_merge
            || (scene.place.me.is_some()
                && (self.is_short(scene, &io.peers) || has_no_total || io.peers.has_lost_many()))
    }

    /// Whether so much of the column is out of reach that sums must find other ways.
    pub(super) fn has_lost_mates(&self, scene: &Scene, peers: &Peers) -> bool {
        let lost = scene.place.column(self.committee).filter(|node| peers.is_lost(*node)).count();
        peers.was_split() || 8 * lost >= scene.place.column(self.committee).count()
    }

    /// Notes that a peer claims these seats, if any is unseen.
    pub(super) fn note_lead(&mut self, peer: Peer, seats: &Seats, ground: Ground, due: Time) {
        if !seats.is_subset(self.pool.seen()) {
            self.wake(due);
            self.leads.note(peer, seats.difference(self.pool.seen()), ground, due);
        }
    }

    /// Keeps a message that cuts across our pieces, and asks its sender for the votes that we lack.
    pub(super) fn set_aside(&mut self, waiting: Waiting, scene: &Scene, io: &mut Io<P>) {
        if let Source::Peer(peer) = waiting.from {
            // A cell that is thin beside its twin's has nothing that honest repair would not bring.
            if let Some(home) = scene.committee(self.committee).common_home(&waiting.message.seats)
                && waiting.delivery == Delivery::Wave
                && waiting.message.form == Form::Merge
                && self.hears_from(home, scene, &io.peers)
                && (self.cuts.claim_of(peer).map_or(0, Seats::len) as f64)
                    < THIN * self.pool.seen().count_in(scene.committee(self.committee).subtree(home)) as f64
                && scene.place.row_of(peer) == Some(home)
            {
                return;
            }
            // An honest source has few that overlap, and they are the gatherers' business.
            let overlaps = &mut self.used.entry(peer).or_default().overlaps;
            let is_original = waiting.message.form != Form::Merge;
            let is_in_quota = !is_original || self.shelf.has(&waiting) || spend(overlaps, OVERLAPS_PER_DUTY);
            if !is_in_quota
                || (is_original && waiting.delivery != Delivery::Answer && !self.serves(scene, io))
            {
                return;
            }
            // Twins' cells cross while votes are still coming in, and the next wave mends that.
            let (ground, due) = match (&waiting.message.form, waiting.delivery) {
                (Form::Merge, Delivery::Answer) => (Ground::Answer, io.now),
                (Form::Merge, _) => (Ground::Cell, io.now + scene.times.wave(io.now)),
                _ => (Ground::Source, io.now),
            };
            // Singles are dear, so a batch's sender is asked for the smaller part. For the other, see `room_needed`.
            let seats = &waiting.message.seats;
            if ground != Ground::Source || !is_mostly_unseen(seats, self.pool.seen()) {
                self.note_lead(peer, seats, ground, due);
            }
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
        self.changed();
        self.carry_at = self.carrier.next_due();
        self.carrier.held_back().len() < held_back || !ours.is_empty()
    }

    pub(super) fn follow(&mut self, scene: &Scene, io: &mut Io<P>) {
        if !self.i_merge && scene.committee(self.committee).size() > 0 {
            // Nobody takes a sum from a builder. If it had one by one-third slot, it might owe votes that it cannot pass on.
            if scene.place.me.is_none() && io.now < scene.times.third {
                let first = io.peers.choose(scene.place.suppliers(self.committee), 1, None);
                for node in first.into_iter().filter(|node| io.peers.is_unknown(*node)).collect::<Vec<_>>() {
                    io.probe(node, scene.slot(), Turn::Repair);
                }
                return;
            }
            let mut supply = std::mem::take(&mut self.supply);
            let mut asks = std::mem::take(&mut self.asks);
            supply.follow(|| self.rest(scene), self.committee, &mut asks, scene, io);
            (self.supply, self.asks) = (supply, asks);
        }
    }

    /// Shows other mergers what we hold, and the first of them our own originals if those are few.
    /// `is_sure` says that votes are known to be missing.
    pub(super) fn audit(&mut self, is_sure: bool, scene: &Scene, io: &mut Io<P>) {
        let is_early = self.supply.audits() == 0 && !io.peers.was_split() && io.now < scene.times.last_word;
        for node in self.supply.audit(&self.rest(scene), is_sure, &mut self.asks, scene, io) {
            if is_early && scene.place.topology.merges(node, self.committee) {
                self.carrier.send_all(node, &mut self.ledger, io);
            }
        }
    }

    /// Whether the column has too few live mergers to outvote the hostile.
    fn is_short(&self, scene: &Scene, peers: &Peers) -> bool {
        scene.place.column(self.committee).filter(|node| !peers.is_silent(*node)).nth(AUDITORS - 1).is_none()
    }

    /// Probes those who should have sent us a sum by now, and have not. A row that we have nothing of is asked for it.
    pub(super) fn check_suppliers(&mut self, scene: &Scene, io: &mut Io<P>) {
        if !self.first_total.has_come() {
            self.supply.probe_followed(scene, io);
        }
        let mates = scene.place.column(self.committee).filter(|_| self.i_merge);
        for node in mates.filter(|node| !self.cuts.is_holder(Peer::Node(*node))) {
            if scene.place.row_of(Peer::Node(node)).is_some_and(|row| self.has_gap_at(row, scene)) {
                self.asks.ask(Peer::Node(node), self.rest(scene), scene, io);
            }
            io.probe(node, scene.slot(), Turn::Repair);
        }
    }

    /// Follows the leads that are due, and asks for the cuts that `stuck` requests and our own shelf need.
    /// Returns the shelved messages that are now worth a check.
    pub(super) fn repair<'a>(
        &mut self,
        stuck: impl Iterator<Item = (Peer, &'a Seats)>,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Vec<Waiting> {
        for lead in self.leads.take_due(self.pool.seen(), scene, io) {
            // Another patch could be spoilt as the last one was, but originals always fit.
            let is_many = lead.seats.len() as f64 > MANY * scene.committee(self.committee).size() as f64;
            let is_exact =
                self.i_merge || lead.ground < Ground::Answer || (lead.ground == Ground::Answer && !is_many);
            if !is_exact
                && lead.ground == Ground::Answer
                && self.supply.is_growing(&scene.times, io.now)
                && !self.supply.follows(lead.peer)
            {
                continue;
            }
            let want = if is_exact { only(self.committee, lead.seats) } else { self.rest(scene) };
            self.asks.ask(lead.peer, want, scene, io);
        }
        let (stuck, room) = (self.worth_cutting(stuck), self.room_needed(io));
        let asks = self.cuts.tend(self.committee, (stuck, room), &self.pool, scene, io);
        if !asks.is_empty() {
            self.changed();
        }
        let mut useful = self.shelf.take_useful(&self.pool, self.cuts.for_peers());
        for (peer, mut seats) in asks {
            useful.iter().for_each(|it| seats.remove(&it.message.seats));
            self.asks.ask(peer, only(self.committee, seats), scene, io);
        }
        for (first, due) in self.first_cells.values_mut().filter(|(_, due)| *due <= io.now) {
            // Two thin cells that differ are both false. The subtree's sources will turn to other gatherers.
            if first.is_contested() && io.now < scene.times.last_word {
                *due = scene.times.last_word;
            } else {
                useful.extend(first.release(0));
            }
        }
        useful
    }

    /// Of the seats that requests are stuck on, those that we try to cut out.
    ///
    /// A batch is left whole unless another original overlaps it, which its gatherers would know. Otherwise anyone could
    /// have signers make singles, and use those to make sums that cut across honest batches.
    fn worth_cutting<'a>(&self, stuck: impl Iterator<Item = (Peer, &'a Seats)>) -> Seats {
        let (mut all, mut of_gatherers) = (Seats::new(), self.overlapped.clone());
        for (peer, seats) in stuck {
            all.add(seats);
            if self.carrier.has_sent_to(peer) {
                of_gatherers.add(seats);
            }
        }
        let pieces = self.pool.tallies().iter().flat_map(|tally| tally.touching(&all));
        let is_batch = |piece: &&Piece<P>| piece.original.is_some() || !matches!(piece.from, Source::Peer(_));
        let whole: Vec<_> =
            pieces.filter(is_batch).filter(|piece| piece.seats.is_disjoint(&of_gatherers)).collect();
        whole.into_iter().fold(all.clone(), |left, piece| left.difference(&piece.seats))
    }

    /// The cuts that would let a shelved message in, where its sender cannot or need not cut it.
    fn room_needed(&self, io: &Io<P>) -> Seats {
        let mut parts = Seats::new();
        for Waiting { from, message, delivery, .. } in self.shelf.crossing(self.pool.seen()) {
            let is_hopeless = match from {
                Source::Peer(Peer::Node(node)) if io.peers.is_lost(*node) => true,
                // One of two cells that cross may be padded, and followers will soon need the originals.
                Source::Peer(peer) if *delivery == Delivery::Wave && message.form == Form::Merge => {
                    self.leads.tries(*peer) > 0
                }
                Source::Peer(peer) => {
                    message.form != Form::Merge
                        && (is_mostly_unseen(&message.seats, self.pool.seen())
                            || self.leads.tries(*peer) >= 2)
                }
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
                if is_hopeless
                    && outside.len() <= 4 * inside.len()
                    && (message.form == Form::Merge || piece.original.is_none())
                {
                    parts.add(&outside);
                }
                if is_hopeless || !matches!(piece.from, Source::Peer(_)) {
                    parts.add(&inside);
                }
            }
        }
        parts
    }

    pub(super) fn next_due(&self) -> Option<Time> {
        let cells =
            self.first_cells.values().filter(|(first, _)| !first.has_come()).map(|(_, due)| *due).min();
        [cells, self.leads.next_due(), self.cuts.next_due()].into_iter().flatten().min()
    }
}

fn is_mostly_unseen(seats: &Seats, seen: &Seats) -> bool {
    2 * seats.difference(seen).len() > seats.len()
}
