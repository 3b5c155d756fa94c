//! One committee in one slot: its parts, and what passes between them.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use types::{NodeId, Seats};

use crate::column::bridge::Links;
use crate::column::egress::{Forwards, Io, Turn};
use crate::column::fetcher::{Ask, Cuts, Doubt, MUCH, Referred, Requests, Takeover, Walk};
use crate::column::merger::Cells;
use crate::column::policy::{ECHOES_PER_DUTY, NEVER, SLACK, Scene, TICK, TINY_COMMITTEE, WITNESSES, spend};
use crate::column::server::Stock;
use crate::column::source::{Carrier, Lones, Splits};
use crate::column::tally::{Holding, Pool, Remnants, Rivals, Shelf, covers_late};
use crate::column::verify::{Route, Waiting};
use crate::column::watch::Shown;
use crate::wire::{Delivery, Item, Mark, Subject};
use crate::{CommitteeIndex, Message, Peer, Point, Row, Source, Time};

/// So many votes at once, and a twelfth of the committee, may be singles that keep their mergers busy.
const FLOOD: usize = 400;
/// A row with fewer expected votes may well have none.
const FEW_VOTES: f64 = 8.0;

/// How the waves have come in most committees. What is amiss in only a few is their columns' fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Pace {
    Usual,
    /// They have yet to show our own votes.
    WithoutOurs,
    /// The network is under load, and they have brought under half of all votes.
    Slow,
}

/// What a peer has used of its quotas.
#[derive(Debug, Default)]
pub(crate) struct Used {
    pub(crate) merges: usize,
    pub(crate) seats: usize,
    pub(crate) notes: usize,
    pub(crate) overlaps: usize,
    echoes: usize,
}

pub(crate) struct Duty<P> {
    pub(crate) committee: CommitteeIndex,
    pub(crate) i_merge: bool,
    pub(crate) pool: Pool<P>,
    pub(crate) holding: Holding,
    pub(crate) shown: Shown,
    pub(crate) carrier: Carrier,
    pub(crate) lones: Lones,
    pub(crate) forwards: Forwards,
    pub(crate) cells: Cells,
    pub(crate) requests: Requests,
    pub(crate) referred: Referred,
    pub(crate) doubt: Doubt,
    pub(crate) walk: Walk,
    pub(crate) links: Links,
    pub(crate) cuts: Cuts,
    pub(crate) shelf: Shelf,
    pub(crate) remnants: Remnants,
    pub(crate) rivals: Rivals,
    pub(crate) splits: Splits,
    pub(crate) takeover: Takeover,
    pub(crate) used: FxHashMap<Peer, Used>,
    /// The seats that any peer has asked for. Only those may be checked in order to serve them.
    pub(crate) asked_of_us: Seats,
    /// The seats of our own originals that an answer has cut across.
    pub(crate) tangled: Seats,
    /// The seats that we have offered to the column for want of a receipt.
    advertised: Seats,
    /// When the carrier, and when repair, next has something to do.
    pub(crate) carry_at: Time,
    pub(crate) repair_at: Time,
}

impl<P: Point> Duty<P> {
    pub(crate) fn new(committee: CommitteeIndex, i_merge: bool) -> Self {
        Duty {
            committee,
            i_merge,
            pool: Pool::new(),
            holding: Holding::default(),
            shown: Shown::default(),
            carrier: Carrier::default(),
            lones: Lones::default(),
            forwards: Forwards::default(),
            cells: Cells::default(),
            requests: Requests::default(),
            referred: Referred::default(),
            doubt: Doubt::default(),
            walk: Walk::default(),
            links: Links::default(),
            cuts: Cuts::default(),
            shelf: Shelf::default(),
            remnants: Remnants::default(),
            rivals: Rivals::default(),
            splits: Splits::default(),
            takeover: Takeover::default(),
            used: FxHashMap::default(),
            asked_of_us: Seats::new(),
            advertised: Seats::new(),
            tangled: Seats::new(),

            carry_at: NEVER,
            repair_at: NEVER,
        }
    }

    pub(crate) fn wake(&mut self, at: Time) {
        self.repair_at = self.repair_at.min(at);
    }

    /// Whether others may have reason to turn to us: we are a merger, or the column may have too few that work.
    pub(crate) fn serves(&self, scene: &Scene, is_troubled: bool) -> bool {
        self.i_merge
            || (scene.place.me.is_some()
                && (is_troubled || scene.place.has_short_columns() || self.links.is_followed()))
    }

    pub(crate) fn stock(&self, scene: &Scene, is_troubled: bool) -> Stock<'_, P> {
        Stock {
            pool: &self.pool,
            held_back: self.carrier.held_back(),
            owed: self.holding.owed(),
            were_any_late: self.holding.were_any_late(),
            serves: self.serves(scene, is_troubled),
            has_no_sums: self.has_no_sums(scene, is_troubled),
            is_bridged: self.is_bridged(scene),
        }
    }

    /// In a split, whoever we answer may be another's only link.
    pub(crate) fn has_no_sums(&self, scene: &Scene, is_troubled: bool) -> bool {
        scene.committee(self.committee).size() <= TINY_COMMITTEE && (is_troubled || self.links.is_any())
    }

    /// Whether we need a go-between in a large network, or are one that is needed.
    pub(crate) fn is_bridged(&self, scene: &Scene) -> bool {
        scene.effort.has_heads && (self.links.way_out.is_some() || self.links.is_followed())
    }

    /// Rule 2: those of these votes that go only to the column and to builders.
    pub(crate) fn stragglers(&self, seats: &Seats, scene: &Scene) -> Seats {
        if scene.times.spares_last_wave() { self.holding.stragglers(seats) } else { Seats::new() }
    }

    pub(crate) fn note_holding(&mut self) {
        self.holding.note(self.pool.seen(), &self.carrier);
    }

    /// A peer has sent a sum of these seats. Digests now show ours among them, even if it adds nothing.
    pub(crate) fn shown(&mut self, seats: &Seats, now: Time) {
        let is_news = !self.carrier.unshown().is_disjoint(seats);
        self.carrier.shown(seats);
        self.carrier.shown_of_others(seats, now);
        if is_news && !self.i_merge && seats.is_subset(self.pool.seen()) {
            self.note_holding();
        }
    }

    /// Whether a digest with this salt covers all the votes that we could give a peer.
    pub(crate) fn is_all_in_digest(&self, salt: u16) -> bool {
        let others = self
            .pool
            .seen()
            .difference(self.holding.history_for(salt).now())
            .difference(self.carrier.held_back());
        if covers_late(salt) { others.is_empty() } else { others.is_disjoint(self.holding.owed()) }
    }

    /// A message of these seats will not be counted.
    pub(crate) fn expect_no_more(&mut self, seats: &Seats) {
        self.holding.expect_no_more(seats, self.pool.seen(), &self.carrier);
    }

    /// How many votes are counted, or are about to be.
    pub(crate) fn held(&self) -> usize {
        self.pool.seen().union(self.holding.coming()).len()
    }

    /// Rule 3: what can still be had from sums that do not fit. A live sender can be asked for one that does, but a merger
    /// that has not given it by the last call may have restarted.
    pub(crate) fn salvage(&mut self, scene: &Scene, io: &Io<P>) -> Vec<Waiting> {
        let is_given_up = |it: &Waiting| {
            io.has_lost(it.from) || (it.route == Route::Column && io.now >= scene.times.last_call)
        };
        // A part of an answer is one only if it too was asked for.
        let is_in_turn = |it: &Waiting| {
            matches!(it.from, Source::Peer(peer) if it.route == Route::Column
                || self.requests.covers_rest(peer, &it.message.seats)
                || self.requests.covers_piece(peer, &it.message.seats))
        };
        self.remnants.salvage(&self.pool, is_given_up).into_iter().filter(is_in_turn).collect()
    }

    /// Whether all its votes are our own, and no peer has asked for one or said that it has one.
    pub(crate) fn is_unheard(&self) -> bool {
        !self.carrier.has_receipt()
            && self.asked_of_us.is_empty()
            && self.pool.since(0).all(|(_, piece)| !matches!(piece.from, Source::Peer(_)))
    }

    /// Peers refused all that we sent, so it is all sent anew from the slot's `start`.
    pub(crate) fn begin_again(&mut self, start: Time) {
        (self.walk, self.doubt, self.requests, self.links) = Default::default();
        self.holding.owe(self.pool.seen(), &self.pool);
        self.carrier.begin_again(start);
        self.carry_at = self.carrier.next_due();
    }

    /// Gives more gatherers those of our own that no sum has shown, since we will not ask the present ones again.
    pub(crate) fn doubt_gatherers(&mut self) {
        if !self.carrier.unshown().is_empty() {
            self.carrier.doubt(true, WITNESSES);
            self.carry_at = self.carrier.next_due();
        }
    }

    /// Rule 4: a merger shows its own votes to itself, and would not notice that all its pushes of them were lost.
    pub(crate) fn offer_unconfirmed(&mut self, scene: &Scene, io: &mut Io<P>) {
        if !self.i_merge || !self.carrier.lacks_receipt() {
            return;
        }
        for tally in self.pool.tallies() {
            let seats = tally.total().seats.intersection(self.carrier.unconfirmed());
            if seats.is_empty() {
                continue;
            }
            self.advertised = self.advertised.union(&seats);
            let offer = Item::Offer(Subject { committee: self.committee, value: tally.value.name(), seats });
            for node in scene.place.column(self.committee).filter(|node| io.peers.is_live(*node)) {
                io.outbox.put(Peer::Node(node), scene.slot(), &offer, Turn::Repair);
            }
        }
    }

    /// A merger that offers what we hold may be waiting for a receipt. Our own offer is one.
    pub(crate) fn echo(&mut self, peer: Peer, offered: &Subject, scene: &Scene, io: &mut Io<P>) {
        let is_receipt = offered.seats.is_subset(&self.advertised)
            && !offered.seats.is_disjoint(self.carrier.unconfirmed());
        if self.i_merge
            && !is_receipt
            && io.now >= scene.times.deadline
            && scene.place.merger_for(peer, self.committee).is_some()
            && offered.seats.is_subset(self.pool.seen())
            && spend(&mut self.used.entry(peer).or_default().echoes, ECHOES_PER_DUTY)
        {
            io.outbox.put(peer, scene.slot(), &Item::Offer(offered.clone()), Turn::Repair);
        }
    }

    /// Rule 2: gives their gatherers the lone originals that this reply to our digest shows others to lack.
    pub(crate) fn compare_lones(&mut self, salt: u16, mark: Option<&Mark>, scene: &Scene, io: &mut Io<P>) {
        for original in self.lones.compare(mark, salt, self.holding.history_for(salt), io.now) {
            let Some(home) = scene.committee(self.committee).common_home(&original.seats) else { continue };
            let others = scene.place.gatherers(home, self.committee).filter(|it| !scene.place.is_me(*it));
            let to = Vec::from_iter(others.filter(|it| !io.peers.is_silent(*it)).take(WITNESSES / 2));
            let is_late = original.seats.is_disjoint(self.holding.owed());
            let delivery = if is_late { Delivery::Late } else { Delivery::Urgent };
            self.forwards.push(&original, &to, (delivery, Turn::Repair), io);
        }
    }

    /// Whether a merger has pushed us a sum.
    pub(crate) fn has_pushed(&self, node: NodeId) -> bool {
        self.used.get(&Peer::Node(node)).is_some_and(|used| used.merges > 0)
    }

    /// Whether a merger's row has so many votes that it surely has a cell to push.
    pub(crate) fn expects_cell_of(&self, node: NodeId, scene: &Scene, io: &Io<P>) -> bool {
        let row = scene.place.topology.row_of(node).unwrap_or(scene.place.row);
        io.turnout * Seats::from(scene.committee(self.committee).subtree(row)).len() as f64 >= FEW_VOTES
    }

    /// Rule 9: in trouble, a merger whose cell is overdue is taken to be out of reach until it answers. In a long column
    /// that halves each wave, at once and for no probe.
    pub(crate) fn seems_cut_off(&self, node: NodeId, scene: &Scene, io: &Io<P>) -> bool {
        let (place, peers) = (&scene.place, &io.peers);
        peers.is_troubled()
            && !scene.effort.has_few_rows
            && place.takeovers(self.committee) == 0
            && io.now >= scene.times.close + peers.distance(place.region_of(node)) / 2 + SLACK
            && !(peers.is_live(node) || self.has_pushed(node))
            && self.expects_cell_of(node, scene, io)
    }

    /// A link has had all its answers. So the originals of this one go as forwards, or else the asker is told of them.
    pub(crate) fn push_in_place_of(&mut self, answer: &Message, to: Peer, io: &mut Io<P>) {
        let mut seats = answer.seats.clone();
        for original in self.pool.touching(&answer.seats).filter_map(|(tally, piece)| tally.original(piece)) {
            if self.forwards.push_to(&original, vec![to], (Delivery::Urgent, Turn::Repair), io) {
                seats.remove(&original.seats);
            }
        }
        if !seats.is_empty() {
            let offer = Item::Offer(Subject { committee: self.committee, value: answer.value.name(), seats });
            io.outbox.put(to, answer.slot(), &offer, Turn::Repair);
        }
    }

    /// A peer says that it holds these votes. If we follow it, it can send us no more, and so we follow another.
    pub(crate) fn offered(&mut self, peer: Peer, seats: &Seats, scene: &Scene, io: &mut Io<P>) {
        if self.i_merge && scene.place.merger_for(peer, self.committee).is_some() {
            self.requests.plan(Ask::Shown, peer, seats, io.now.max(scene.times.third) + 2 * TICK);
        } else if self.walk.is_supplier(Source::Peer(peer)) && !seats.is_subset(self.pool.seen()) {
            self.follow_more(1, scene, io);
        }
    }

    /// A node has sent a sum that we asked for, so it can be reached.
    pub(crate) fn answered_by(&mut self, node: NodeId) {
        if self.carrier.add_helper(node) {
            self.carry_at = self.carrier.next_due();
        }
    }

    /// A wave has brought so many votes. If those are many and it is not the first, or a fault is being mended, the next
    /// will bring more than repair could.
    pub(crate) fn poured(&mut self, gained: usize, scene: &Scene, now: Time) {
        let (times, size) = (&scene.times, scene.committee(self.committee).size());
        let is_much = gained >= MUCH.max(size / MUCH) && now >= times.first_total + SLACK;
        let is_slow = gained >= FLOOD && 2 * self.held() < size && now > times.first_round;
        if times.is_mending || (is_much && (is_slow || self.held() >= 2 * gained)) {
            self.walk.pouring_until = times.next_wave(self.i_merge, gained >= FLOOD.max(size / 12), now);
        }
    }

    /// The other rows that have seats in the committee, and of which the column has pushed nothing.
    pub(crate) fn silent_rows<'a>(&'a self, scene: &'a Scene) -> impl Iterator<Item = Row> + 'a {
        let (place, members) = (&scene.place, scene.committee(self.committee));
        place.rows().filter(move |row| {
            *row != place.row && !self.cells.has_heard_from(*row) && !members.subtree(*row).is_empty()
        })
    }

    /// Sends the originals that are due. Returns those that we are to gather ourselves, and whether each is late.
    pub(crate) fn carry(&mut self, waves: Pace, scene: &Scene, io: &mut Io<P>) -> Vec<(Arc<Message>, bool)> {
        let is_slow = 3 * self.held() < 2 * scene.committee(self.committee).size();
        let is_unanswered = !self.i_merge && !self.walk.has_total();
        let is_thin = io.now < scene.times.last_call && (is_unanswered || is_slow);
        // A stand-in is slow, and each copy is one more piece for the whole column to check.
        let is_mending =
            scene.times.is_mending && !scene.effort.is_small && io.now < scene.times.last_call + 2 * SLACK;
        let all = is_mending
            || (waves == Pace::Slow && is_thin)
            || (waves != Pace::Usual && scene.is_congested(io));

        if all || !scene.minds_late {
            self.carrier.postpone(all, &io.peers, io.now);
        }
        let ours = self.carrier.tend(&mut self.forwards, scene, io);
        if self.i_merge {
            ours.iter().for_each(|(original, _)| self.carrier.shown(&original.seats));
        }
        self.carry_at = self.carrier.next_due();
        ours
    }
}
