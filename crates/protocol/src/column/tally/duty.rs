//! What is known of one committee's votes in one slot.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use types::{NodeId, Seats};

use super::holding::Holding;
use super::marks::covers_late;
use super::own::Own;
use super::pool::{Fit, Pool};
use super::remnants::Remnants;
use super::rivals::Rivals;
use super::shelf::Shelf;
use crate::column::egress::Io;
use crate::column::handover::{Counted, Route, Waiting};
use crate::column::policy::{
    COMMITTEES_OF_SEATS, MERGES_PER_DUTY, OVERLAPS_PER_DUTY, Scene, Times, quota, spend,
};
use crate::column::watch::Shown;
use crate::wire::Delivery;
use crate::{
    CommitteeIndex, Event, Form, Message, Output, Peer, Point, Receipt, ReceiptKind, Refusal, Row, Source,
    Time, Verdict,
};

/// A row with fewer expected votes may well have none.
const FEW_VOTES: f64 = 8.0;

/// What a peer has used of its quotas.
#[derive(Debug, Default)]
pub(crate) struct Used {
    merges: usize,
    seats: usize,
    notes: usize,
    overlaps: usize,
}

/// Other parts get it only to read.
pub(crate) struct Duty<P> {
    pub(crate) committee: CommitteeIndex,
    pub(crate) i_merge: bool,
    pub(crate) pool: Pool<P>,
    pub(crate) holding: Holding,
    pub(crate) own: Own,
    pub(crate) shelf: Shelf,
    pub(crate) remnants: Remnants,
    pub(crate) rivals: Rivals,
    pub(crate) shown: Shown,
    /// The seats that any peer has asked for. Only those may be checked in order to serve them.
    pub(crate) asked_of_us: Seats,
    /// Whether any has asked in this slot, and not only in an earlier one.
    pub(crate) was_asked: bool,
    /// Rule 6: the seats that peers have sent or offered for a value that we do not know. Nothing of them is passed on. A
    /// peer's digest may count them, which then shows no lack of ours.
    pub(crate) unchecked: Option<Seats>,
    /// When a vote last came.
    pub(crate) grew_at: Time,
    /// For each row, whether it has spoken to us as a merger.
    heard: Vec<bool>,
    pub(crate) used: FxHashMap<Peer, Used>,
}

impl<P: Point> Duty<P> {
    pub(crate) fn new(committee: CommitteeIndex, i_merge: bool) -> Self {
        let (holding, own, shelf, remnants, rivals, shown) = Default::default();
        let (asked_of_us, unchecked, grew_at, heard, used) = Default::default();
        let pool = Pool::new();
        Duty {
            committee,
            i_merge,
            pool,
            holding,
            own,
            shelf,
            remnants,
            rivals,
            shown,
            asked_of_us,
            was_asked: false,
            unchecked,
            grew_at,
            heard,
            used,
        }
    }

    /// Rule 10: another column has taken over, of which no row has spoken.
    pub(crate) fn turn_to_new_column(&mut self, i_merge: bool) {
        (self.i_merge, self.heard, self.grew_at) = (i_merge, Vec::new(), Time(0));
    }

    /// To find a sum's pieces takes time for each of its seats, and a sum that is of no use is never found false.
    pub(crate) fn spend_seats(
        &mut self,
        peer: Peer,
        message: &Message,
        scene: &Scene,
    ) -> Result<(), Refusal> {
        if message.form == Form::Single {
            return Ok(());
        }
        let used = self.used.entry(peer).or_default();
        used.seats += message.seats.len();
        let is_over = used.seats > COMMITTEES_OF_SEATS * scene.committee(self.committee).size();
        if is_over { Err(Refusal::OverQuota) } else { Ok(()) }
    }

    pub(crate) fn spend_merge(&mut self, peer: Peer) -> Result<(), Refusal> {
        quota(&mut self.used.entry(peer).or_default().merges, MERGES_PER_DUTY)
    }

    pub(crate) fn spend_note(&mut self, peer: Peer, most: usize) -> Result<(), Refusal> {
        quota(&mut self.used.entry(peer).or_default().notes, most)
    }

    pub(crate) fn spend_overlap(&mut self, peer: Peer) -> bool {
        spend(&mut self.used.entry(peer).or_default().overlaps, OVERLAPS_PER_DUTY)
    }

    pub(crate) fn trace_arrival(&self, from: Source, message: &Arc<Message>, io: &mut Io<P>) {
        if !message.seats.is_subset(self.pool.seen()) {
            io.trace(Event::Arrived { from, message: message.clone() });
        }
    }

    /// Anyone can make up votes for an unknown value, so a stranger's word is not taken.
    pub(crate) fn note_unchecked(&mut self, from: Peer, seats: &Seats, scene: &Scene, io: &mut Io<P>) {
        if scene.place.row_of(from).is_some() || from.is_named_guest() {
            self.unchecked.get_or_insert_default().add(seats);
            io.emit(Output::Unchecked(scene.slot(), self.committee, seats.clone()));
        }
    }

    /// Takes a peer's word for how late these votes are. Returns whether they are late, and whether any of them that are
    /// counted are more urgent than they had been taken for.
    pub(crate) fn note_delivery(
        &mut self,
        peer: Peer,
        seats: &Seats,
        delivery: Delivery,
        times: &Times,
        now: Time,
    ) -> (bool, bool) {
        // Whatever its sender says, what comes by one-third slot is owed, and by three quarters is due by the end.
        let is_late = delivery.is_late() && now > times.all_owed_until();
        let is_last = delivery.is_last() && now > times.due_until;
        let is_due_by_end = !is_last && (is_late || now >= times.stragglers) && times.spares_last_wave();
        let were_stragglers = is_due_by_end && !self.holding.owe_by_end(seats).is_disjoint(self.pool.seen());
        let were_late =
            !is_late && matches!(peer, Peer::Node(_)) && self.holding.owe_ahead(seats, &self.pool);
        (is_late, (were_stragglers && now >= times.stragglers) || (were_late && now < times.deadline))
    }

    /// The pool has gained these seats by this message. Settles how late they are.
    pub(crate) fn note_gain(
        &mut self,
        by: &Waiting,
        gained: Seats,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Counted {
        let (&Waiting { from, ref message, route, is_late, .. }, times) = (by, &scene.times);
        if !is_late || !gained.is_disjoint(self.holding.owed()) {
            self.holding.owe(&gained, &self.pool);
        }
        let is_late = gained.is_disjoint(self.holding.owed());
        // An earlier life may have released it in time.
        let is_due_by_end = is_late
            && times.spares_last_wave()
            && matches!(route, Route::Own(at) if at <= times.due_until || scene.is_joined_late);
        if is_due_by_end {
            self.holding.owe_by_end(&gained);
        }
        let is_straggler = is_late && self.stragglers(&message.seats, scene).len() == message.seats.len();
        io.trace(Event::Accepted { from, message: message.clone(), answer: route == Route::Answer });
        io.emit(Output::Grew(scene.slot(), self.committee));
        self.grew_at = io.now;
        let home = scene.committee(self.committee).common_home(&message.seats);
        Counted { gained, home, is_late, is_due_by_end, is_straggler }
    }

    /// Tells a message's sender and the driver that it cannot be counted now.
    pub(crate) fn turn_away(&mut self, waiting: &Waiting, fit: Fit, scene: &Scene, io: &mut Io<P>) {
        let (from, message) = (waiting.from, &waiting.message);
        self.expect_no_more(&message.seats);
        self.remnants.keep(waiting, &self.pool);
        let reason = if fit == Fit::Crosses { Refusal::Overlap } else { Refusal::NothingNew };
        io.refuse(from, Some(scene.slot()), reason);
        if fit == Fit::Crosses && matches!(from, Source::Peer(Peer::Node(_))) {
            io.emit(Output::Crossed(scene.slot(), message.committee, message.seats.clone()));
        }
        if let Some(ticket) = waiting.ticket {
            // Its votes have reached us, however long their singles take.
            if fit == Fit::Crosses && !waiting.is_late {
                self.holding.owe_ahead(&message.seats, &self.pool);
            }
            let verdict = match fit {
                Fit::Crosses => Verdict::Overlap(message.seats.difference(self.pool.seen())),
                _ if self.pool.holds(message) => Verdict::Counted,
                _ => Verdict::Refused(reason),
            };
            io.emit(Output::Verdict(ticket, verdict));
        }
    }

    /// Keeps a message that only cuts a piece. Returns whether repair may have use for it at once.
    pub(crate) fn shelve(&mut self, waiting: Waiting, scene: &Scene, now: Time) -> bool {
        match waiting.from {
            Source::Api if self.shelf.may_need_apart(&waiting.message, &self.pool) => {
                self.shelf.put_needed(waiting, scene.committee(self.committee).size());
                return true;
            }
            // A client's other repeats are worth no check for the sake of late votes.
            Source::Api if now >= scene.times.deadline => self.shelf.put_repeat(waiting),
            _ if waiting.message.form != Form::Merge => {
                self.shelf.put_finer(waiting);
                return true;
            }
            _ => self.shelf.put_part(waiting),
        }
        false
    }

    /// A merger whose twin is lost is sent no sum of its own votes. So for the operator, a peer's word will do.
    pub(crate) fn confirm(&mut self, peer: Peer, held: &Seats, scene: &Scene, io: &mut Io<P>) {
        if let Peer::Node(by) = peer
            && let Some(seats) = self.own.confirmed(held)
        {
            let (slot, committee) = (scene.slot(), self.committee);
            io.emit(Output::Receipt(Receipt { by, slot, committee, seats, kind: ReceiptKind::Shown }));
        }
    }

    /// Returns whether that is news.
    pub(crate) fn hear_from(&mut self, row: Row) -> bool {
        self.heard.resize(self.heard.len().max(usize::from(row) + 1), false);
        !std::mem::replace(&mut self.heard[usize::from(row)], true)
    }

    pub(crate) fn has_heard_from(&self, row: Row) -> bool {
        self.heard.get(usize::from(row)).is_some_and(|heard| *heard)
    }

    /// Rule 2: those of these votes that go only to the column and to builders.
    pub(crate) fn stragglers(&self, seats: &Seats, scene: &Scene) -> Seats {
        if scene.times.spares_last_wave() { self.holding.stragglers(seats) } else { Seats::new() }
    }

    pub(crate) fn note_holding(&mut self) {
        self.holding.note(self.pool.seen(), &self.own);
    }

    /// Whether a digest with this salt covers all the votes that we could give a peer.
    pub(crate) fn is_all_in_digest(&self, salt: u16) -> bool {
        let others =
            self.pool.seen().difference(self.holding.history_for(salt).now()).difference(&self.own.held_back);
        if covers_late(salt) { others.is_empty() } else { others.is_disjoint(self.holding.owed()) }
    }

    /// A message of these seats will not be counted.
    pub(crate) fn expect_no_more(&mut self, seats: &Seats) {
        self.holding.expect_no_more(seats, self.pool.seen(), &self.own);
    }

    /// How many votes are counted, or are about to be.
    pub(crate) fn held(&self) -> usize {
        self.pool.seen().union(self.holding.coming()).len().max(self.holding.claimed())
    }

    /// Whether a merger has pushed us a sum.
    pub(crate) fn has_pushed(&self, node: NodeId) -> bool {
        self.used.get(&Peer::Node(node)).is_some_and(|used| used.merges > 0)
    }

    /// Whether a merger's row has so many votes that it surely has a cell to push.
    pub(crate) fn expects_cell_of(&self, node: NodeId, scene: &Scene) -> bool {
        let row = scene.place.topology.row_of(node).unwrap_or(scene.place.row);
        scene.turnout.expected(Seats::from(scene.committee(self.committee).subtree(row)).len()) >= FEW_VOTES
    }

    /// The other rows that have seats in the committee, and of which the column has pushed nothing.
    pub(crate) fn silent_rows<'a>(&'a self, scene: &'a Scene) -> impl Iterator<Item = Row> + 'a {
        let (place, members) = (&scene.place, scene.committee(self.committee));
        place.rows().filter(move |row| {
            *row != place.row && !self.has_heard_from(*row) && !members.subtree(*row).is_empty()
        })
    }

    /// Those of the `wanted` seats that share a piece with others.
    pub(crate) fn across(&self, wanted: &Seats) -> Seats {
        let coarse = self.pool.tallies().iter().flat_map(|it| it.straddling(wanted));
        coarse.fold(Seats::new(), |all, piece| all.union(&piece.seats)).intersection(wanted)
    }
}
