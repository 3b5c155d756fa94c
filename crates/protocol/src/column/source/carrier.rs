//! Rule 2: carries originals to whoever gathers them.
//!
//! An original goes to its home's mergers, and always to the first gatherer in the public order that can be reached. When
//! no sum has shown it, or the sums are in doubt, it goes to more of them, its witnesses.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use types::{NodeId, Seat, Seats};

use super::repeats::Repeats;
use crate::column::egress::{Forwards, Io, Turn};
use crate::column::policy::{ENOUGH_MERGERS, Gatherer as Planned, NEVER, SLACK, Scene, TICK, WITNESSES};
use crate::column::tally::Own;
use crate::column::watch::Peers;
use crate::wire::Delivery;
use crate::{Message, Peer, Row, Time, ValueName};

/// How often an original is sent to a gatherer that does not acknowledge it.
const TRIES: u8 = 3;
/// A source that seals has one original for each home. For each beyond a few, it waits this long before it sends copies:
/// a check on a fifth of a core, for each of a row's sources.
const FEW: usize = 4;
const PER_ORIGINAL: Duration = Duration::from_millis(15);
/// After one-third slot, mere doubt sends no more originals of one duty to many witnesses at once than this. The others
/// go to one more each time.
const MOST_COPIED: usize = 8;
/// But it sends all of up to so many, as a small source without seals has.
const MANY: usize = 32;
/// Rule 13: on guard, so many go to all their witnesses at once.
const MOST_GUARDED: usize = 2 * MANY;

#[derive(Debug)]
struct Gatherer {
    node: NodeId,
    tries: u8,
    /// When to send it again, until it is acknowledged.
    due: Time,
    /// Whether it was silent when it was given up, and so should be tried again if it turns up.
    was_silent: bool,
    has_acked: bool,
    was_sent: bool,
    was_repeated: bool,
    /// When the last copy should have been acknowledged.
    answered_by: Time,
    /// Whether its tries have begun anew because they were all lost.
    is_renewed: bool,
}

impl Gatherer {
    fn new(node: NodeId, tries: u8, due: Time) -> Self {
        Gatherer {
            node,
            tries,
            due,
            was_silent: false,
            has_acked: false,
            was_sent: false,
            was_repeated: false,
            answered_by: NEVER,
            is_renewed: false,
        }
    }

    /// Whether it has acknowledged no copy, and has since answered something else. We must not count on it as it is.
    fn has_lost_its_tries(&self, peers: &Peers) -> bool {
        self.due == NEVER && !self.has_acked && peers.has_answered_since(self.node, self.answered_by)
    }
}

#[derive(Debug)]
struct Parcel {
    message: Arc<Message>,
    home: Row,
    is_late: bool,
    /// Whether it was cast so late that no total will show it.
    is_straggler: bool,

    /// Nothing is done for it until its late wave, or while its gatherers may be busy with it.
    waits_until: Time,
    has_waited: bool,
    /// Another's original has a source that answers for it too, and anyone can give us many.
    is_own: bool,
    /// Whether a client has been told that we took it, and may not send it again.
    is_clients: bool,
    gatherers: Vec<Gatherer>,
    /// How many gatherers that can be reached should have it.
    copies: usize,
    /// When a sum should have shown it. None until it has left.
    overdue_at: Option<Time>,
    /// How often that time has passed.
    times_overdue: u8,
    /// Whether its first gatherers have failed to show it.
    is_adrift: bool,
    /// When a guest's last copy should have been acknowledged.
    answered_by: Time,
}

/// One duty's originals that this node answers for.
#[derive(Debug, Default)]
pub(crate) struct Carrier {
    parcels: Vec<Parcel>,
    /// The place of the last that begins at each seat. An acknowledgement is three bytes, so it must cost no search.
    places: FxHashMap<Seat, usize>,
    has_acks: bool,
    /// The seats that are held back, and that a sum has shown meanwhile.
    shown_ahead: Seats,
    /// The seats of others' originals that no sum has shown, and when one last showed any.
    others: Seats,
    others_shown_at: Time,
    /// Whether we are a builder that has been cut off, as those that gave us originals then were.
    was_cut_off: bool,
    /// The node that has last answered us. It is a witness of what is adrift.
    helper: Option<NodeId>,
    /// Whether gatherers must be chosen anew.
    is_stale: bool,
}

impl Carrier {
    /// A late one has the time of its `wave`.
    pub(crate) fn carry(
        &mut self,
        message: Arc<Message>,
        home: Row,
        wave: Option<Time>,
        is_own: bool,
        own: &mut Own,
    ) {
        if is_own { &mut own.held_back } else { &mut self.others }.add(&message.seats);
        self.places.extend(message.seats.first().map(|first| (first, self.parcels.len())));
        self.parcels.push(Parcel {
            message,
            home,
            is_late: wave.is_some(),
            is_straggler: false,
            waits_until: wave.unwrap_or_default(),
            has_waited: false,
            is_own,
            is_clients: false,
            gatherers: Vec::new(),
            copies: 1,
            overdue_at: None,
            times_overdue: 0,
            is_adrift: false,
            answered_by: Time(0),
        });
    }

    /// The last that was given is our own.
    pub(crate) fn mark_last(&mut self, is_clients: bool, is_straggler: bool) {
        if let Some(parcel) = self.parcels.last_mut() {
            (parcel.is_clients, parcel.is_straggler) = (is_clients, is_straggler);
        }
    }

    /// A peer has sent these votes too, so they are no news, and to hold ours back would only keep them from our column and
    /// our followers. Returns whether any now leaves sooner.
    pub(crate) fn release(&mut self, seats: &Seats, is_late: bool, own: &Own) -> bool {
        let seats = seats.intersection(&own.held_back);
        for parcel in self
            .parcels
            .iter_mut()
            .take_while(|_| !seats.is_empty())
            .filter(|it| !it.message.seats.is_disjoint(&seats))
        {
            parcel.waits_until = Time(0);
            parcel.is_late &= is_late;
        }
        !seats.is_empty()
    }

    /// The slot has yet to begin, so peers refused what was sent. All is sent anew at its `start`.
    pub(crate) fn begin_again(&mut self, start: Time) {
        for parcel in &mut self.parcels {
            (parcel.waits_until, parcel.is_late, parcel.has_waited) = (start, false, false);
            (parcel.gatherers, parcel.copies, parcel.overdue_at) = (Vec::new(), 1, None);
            (parcel.times_overdue, parcel.is_adrift) = (0, false);
        }
    }

    /// Rule 10: other nodes gather from now on, so all that has left is sent anew.
    pub(crate) fn choose_anew(&mut self) {
        for parcel in self.parcels.iter_mut().filter(|it| it.overdue_at.is_some()) {
            (parcel.waits_until, parcel.has_waited, parcel.times_overdue) = (Time(0), false, 0);
            parcel.is_adrift = true;
            (parcel.gatherers, parcel.copies, parcel.overdue_at) = (Vec::new(), 1, None);
        }
    }

    /// All but the first so many, and for each whether it is late.
    pub(crate) fn originals_from(&self, nth: usize) -> impl Iterator<Item = (&Arc<Message>, bool)> {
        self.parcels.iter().skip(nth).map(|it| (&it.message, it.is_late))
    }

    /// A gatherer has the original that begins at this seat. Returns its seats.
    pub(crate) fn acknowledged(&mut self, by: NodeId, first: Seat) -> Option<Seats> {
        let parcel = &mut self.parcels[*self.places.get(&first)?];
        let gatherer = parcel.gatherers.iter_mut().find(|it| it.node == by)?;
        self.has_acks = true;
        (gatherer.due, gatherer.was_silent, gatherer.has_acked) = (NEVER, false, true);
        Some(parcel.message.seats.clone())
    }

    /// The value of the original that begins at this seat.
    pub(crate) fn value_at(&self, first: Seat) -> Option<ValueName> {
        Some(self.parcels[*self.places.get(&first)?].message.value.name())
    }

    /// A peer has sent a sum of these seats.
    pub(crate) fn shown(&mut self, seats: &Seats, own: &mut Own) {
        if !own.held_back.is_disjoint(seats) {
            self.shown_ahead.add(&own.held_back.intersection(seats));
        }
        own.unshown.remove(seats);
    }

    /// The same, for the originals that others gave us.
    pub(crate) fn shown_of_others(&mut self, seats: &Seats, now: Time) {
        if !self.others.is_disjoint(seats) {
            self.others.remove(seats);
            self.others_shown_at = now;
        }
    }

    pub(crate) fn has_receipt(&self, own: &Own) -> bool {
        self.has_acks || own.unconfirmed != own.loose
    }

    /// Sends one of our own again that was acknowledged and is not shown, since its gatherers may have died or restarted
    /// since. Returns whether there is one.
    pub(crate) fn recheck(&mut self, own: &Own, now: Time) -> bool {
        let is_at_risk = |it: &&mut Parcel| {
            it.is_own
                && !it.message.seats.is_disjoint(&own.unshown)
                && it.gatherers.iter().all(|it| it.due == NEVER)
        };
        let again = |parcel: &mut Parcel| {
            parcel.gatherers.iter_mut().for_each(|it| (it.tries, it.due) = (TRIES - 1, now))
        };
        self.parcels.iter_mut().find(is_at_risk).map(again).is_some()
    }

    /// The wave is leaving that our late originals have waited for. Where only one gatherer has one, it must show that it
    /// is still there. No more copies are sent until that wave's totals should have come.
    pub(crate) fn recheck_late(&mut self, own: &Own, scene: &Scene, peers: &Peers, now: Time) {
        let is_waiting = |it: &&mut Parcel| {
            it.is_late && it.overdue_at.is_some() && !it.message.seats.is_disjoint(&own.unshown)
        };
        for parcel in self.parcels.iter_mut().filter(is_waiting) {
            parcel.overdue_at = Some(scene.times.late_totals(0).end + scene.times.lag);
            let mut holders =
                parcel.gatherers.iter_mut().filter(|it| it.has_acked && !peers.is_silent(it.node));
            if let (Some(only), None) = (holders.next(), holders.next()) {
                (only.tries, only.due, only.has_acked) = (TRIES - 1, now, false);
            }
        }
    }

    /// Returns whether it may have something to be given.
    pub(crate) fn add_helper(&mut self, node: NodeId, own: &Own) -> bool {
        let is_needed = self.helper.replace(node) != Some(node)
            && !own.unshown.is_empty()
            && self.parcels.iter().any(|it| it.is_adrift);
        self.is_stale |= is_needed;
        is_needed
    }

    /// Rule 12: those of our own that live gatherers have left unacknowledged, while none of them `knows` the value.
    pub(crate) fn ignored(
        &self,
        knows: impl Fn(NodeId, &ValueName) -> bool,
        own: &Own,
        peers: &Peers,
    ) -> Vec<(Arc<Message>, Delivery)> {
        let is_ignored = |parcel: &&Parcel| {
            let mut heard = parcel.gatherers.iter().filter(|it| !peers.is_silent(it.node));
            parcel.is_own
                && !heard.clone().any(|it| it.has_acked || knows(it.node, &parcel.message.value.name()))
                && heard.any(|it| it.was_repeated && peers.is_live(it.node))
                && !parcel.message.seats.is_disjoint(&own.unshown)
        };
        self.parcels.iter().filter(is_ignored).map(|it| (it.message.clone(), it.delivery())).collect()
    }

    /// Rule 12: this node can check those of these votes that no sum has shown.
    pub(crate) fn give_to(&mut self, node: NodeId, seats: &Seats, own: &Own, now: Time) {
        let seats = seats.intersection(&own.unshown);
        for parcel in self.parcels.iter_mut().filter(|it| !it.message.seats.is_disjoint(&seats)) {
            if parcel.gatherers.len() < 4 * WITNESSES && parcel.gatherers.iter().all(|it| it.node != node) {
                parcel.gatherers.push(Gatherer::new(node, 0, now));
            }
        }
    }

    /// Peers have fallen silent or turned up.
    pub(crate) fn reconsider(&mut self) {
        self.is_stale = !self.parcels.is_empty();
    }

    /// The sums that showed our originals may have been made for us alone. So many `witnesses` are to have them in the end.
    pub(crate) fn doubt(&mut self, minds_late: bool, witnesses: usize) {
        let most = if self.parcels.len() <= MANY { MANY } else { MOST_COPIED };
        let is_doubted =
            |it: &&mut Parcel| it.is_own && it.overdue_at.is_some() && (minds_late || !it.is_late);
        for (nth, parcel) in self.parcels.iter_mut().filter(is_doubted).enumerate() {
            self.is_stale |= parcel.copies < witnesses;
            let more = if nth < most { parcel.more_copies() } else { parcel.copies.max(2) + 1 };
            parcel.copies = parcel.copies.max(more.min(witnesses));
        }
    }

    /// Rule 13: so many `witnesses` are to have our own at once.
    pub(crate) fn copy_to(&mut self, witnesses: usize) {
        for parcel in self.parcels.iter_mut().filter(|it| it.is_own).take(MOST_GUARDED) {
            (parcel.copies, self.is_stale) = (parcel.copies.max(witnesses), true);
        }
    }

    /// Puts off copies of what its gatherers have: of late ones, or of `all` because the waves are slow.
    pub(crate) fn postpone(&mut self, all: bool, peers: &Peers, now: Time) {
        let has_arrived = |parcel: &&mut Parcel| {
            (all || parcel.is_late)
                && parcel.gatherers.iter().any(|it| {
                    it.due == NEVER && !it.was_silent && (!peers.is_troubled() || peers.is_live(it.node))
                })
        };
        let times = self.parcels.iter_mut().filter(has_arrived).flat_map(|it| &mut it.overdue_at);
        times.filter(|at| **at <= now).for_each(|at| *at = now + SLACK);
    }

    pub(crate) fn next_due(&self) -> Time {
        let due = |parcel: &Parcel| {
            let own = parcel.overdue_at.filter(|_| !parcel.has_waited).unwrap_or_default();
            parcel.gatherers.iter().map(|it| it.due).fold(own, Time::min).max(parcel.waits_until)
        };
        if self.is_stale { Time(0) } else { self.parcels.iter().map(due).min().unwrap_or(NEVER) }
    }

    /// Sends what is due. Returns the originals for which this node itself has turned out to be a gatherer, and for each
    /// whether it is late.
    pub(crate) fn tend<P>(
        &mut self,
        own: &mut Own,
        forwards: &mut Forwards,
        repeats: &mut Repeats,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Vec<(Arc<Message>, bool)> {
        let (mut ours, now, is_stale) = (Vec::new(), io.now, std::mem::take(&mut self.is_stale));
        let are_many = self.parcels.len() > MANY;
        self.was_cut_off |= scene.place.me.is_none() && io.peers.is_cut_off();
        // Until then their own sources are taken to be bringing them.
        let others_until = (scene.times.first_round + scene.times.round())
            .min(scene.times.last_call)
            .max(self.others_shown_at + 3 * scene.times.round());
        // Many originals take their gatherers a while, and copies of them are what a slow network needs least.
        let patience = (PER_ORIGINAL * self.parcels.len().saturating_sub(FEW) as u32)
            .min(scene.times.last_call.since(scene.times.third) * 3 / 4);
        // Nobody is busy with one whose gatherers have all fallen silent.
        let is_due = |parcel: &Parcel, peers: &Peers| {
            parcel.waits_until <= now || (is_stale && parcel.has_waited && parcel.is_forsaken(peers))
        };
        for (nth, parcel) in self.parcels.iter_mut().enumerate() {
            if !is_due(parcel, &io.peers) {
                continue;
            }
            parcel.waits_until = parcel.waits_until.min(now);
            let (seats, is_new) = (&parcel.message.seats, parcel.overdue_at.is_none());
            // Rule 11: all strangers have one share, so after a heal all fellows' copies would keep out the source's own.
            if self.was_cut_off && !parcel.is_own {
                let is_shown = seats.is_disjoint(&self.others);
                if is_shown || now < others_until {
                    (parcel.waits_until, parcel.has_waited) =
                        (if is_shown { NEVER } else { others_until }, true);
                    continue;
                }
            }
            if is_new {
                own.held_back.remove(seats);
                [&mut own.loose, &mut own.unshown, &mut own.unconfirmed]
                    .into_iter()
                    .for_each(|it| it.add(seats));
                own.unshown.remove(&self.shown_ahead);
                self.shown_ahead.remove(seats);
            }
            if scene.guard.is_up() && parcel.is_own && nth < MOST_GUARDED {
                parcel.copies = parcel.copies.max(scene.place.witnesses());
            }
            if scene.is_forearmed
                && parcel.is_own
                && (scene.minds_late || !parcel.is_late)
                && (nth < MOST_COPIED || now + patience < scene.times.third)
                && (now < scene.times.deadline || parcel.is_late)
            {
                parcel.copies = parcel.copies.max(scene.place.witnesses());
            }

            let is_shown = seats.is_disjoint(&own.unshown)
                || (parcel.is_straggler && seats.is_disjoint(&own.unconfirmed));
            let is_stale = is_stale || std::mem::take(&mut parcel.has_waited);
            if is_new && !patience.is_zero() {
                (parcel.waits_until, parcel.has_waited) = (now + patience, true);
            }
            let is_overdue = parcel.overdue_at.is_some_and(|at| at <= now);
            if is_new || is_overdue {
                parcel.wait_to_be_shown(is_shown, are_many, scene, io);
            }
            if is_new
                || (is_overdue && !is_shown)
                || (is_stale && (!is_shown || now < scene.times.deadline || parcel.is_late))
            {
                parcel.choose(is_shown, self.helper.filter(|_| !is_shown), scene, io);
            }
            let is_late = parcel.is_late;
            for (rank, node) in parcel.take_due(is_shown, repeats, scene, io).into_iter().enumerate() {
                if scene.place.is_me(node) {
                    ours.push((parcel.message.clone(), is_late));
                    continue;
                }
                // On a full uplink, every original leaves once before any leaves twice.
                let turn = if rank == 0 && is_new { Turn::Wave } else { Turn::Repair };
                if forwards.push(&parcel.message, &[node], (parcel.delivery(), turn), io) {
                    io.probe(node, scene.slot(), turn);
                    // The ceiling keeps room for our own to reach both twins, of whom the first may be dead.
                    if is_new && parcel.is_own && rank < scene.place.topology.mergers_per_row() {
                        io.outbox.count_as_wave(Peer::Node(node), scene.slot());
                    }
                }
            }
        }
        ours
    }
}

impl Parcel {
    fn delivery(&self) -> Delivery {
        match (self.is_late, self.is_straggler) {
            (true, true) => Delivery::Last,
            (true, false) => Delivery::Late,
            (false, _) => Delivery::Urgent,
        }
    }

    fn is_forsaken(&self, peers: &Peers) -> bool {
        !self.gatherers.is_empty() && self.gatherers.iter().all(|it| peers.is_silent(it.node))
    }

    fn more_copies(&self) -> usize {
        (2 * self.copies).max(WITNESSES / 2)
    }

    /// Sets the time by which a sum should show it, after more copies if one such time has passed.
    fn wait_to_be_shown<P>(&mut self, is_shown: bool, is_one_of_many: bool, scene: &Scene, io: &Io<P>) {
        let (times, sent) = (&scene.times, io.now + io.outbox.backlog());
        let most = if self.is_own && !is_one_of_many { 2 * WITNESSES } else { WITNESSES / 2 };
        let last_repeat = if self.is_own { 2 } else { 0 };
        self.overdue_at = Some(match self.overdue_at {
            None if self.is_late => times.late_shown(sent),
            None if sent <= times.third => times.first_round,
            None => sent + times.path() + times.rest(sent) + SLACK,
            Some(_) if is_shown || (self.copies >= most && self.times_overdue > last_repeat) => NEVER,
            Some(_) => {
                if self.copies < most {
                    self.copies = self.more_copies().max(if io.peers.has_been_troubled() {
                        0
                    } else {
                        ENOUGH_MERGERS.min(most)
                    });
                }
                if [0, last_repeat].contains(&self.times_overdue) {
                    self.repeat(self.is_own && scene.place.me.is_none(), &io.peers, io.now);
                }
                (self.times_overdue, self.is_adrift) = (self.times_overdue.saturating_add(1), true);
                sent + 2 * times.round()
            }
        });
    }

    /// Its mergers, and the first that acknowledged one of our own, may have restarted since. They may have little room
    /// for a guest then, so that begins anew with them.
    fn repeat(&mut self, is_guest: bool, peers: &Peers, now: Time) {
        let holder = self.gatherers.iter().position(|it| self.is_own && it.has_acked);
        for (_, it) in self.gatherers.iter_mut().enumerate().filter(|(at, _)| *at < 2 || Some(*at) == holder)
        {
            if is_guest && it.has_acked {
                (it.tries, it.due, it.has_acked) = (0, now, false);
            } else if self.times_overdue == 0 || !peers.is_silent(it.node) {
                (it.tries, it.due) = (TRIES - 1, now);
            }
        }
    }

    /// Under the plan, whoever gathers for our row takes all that we have, of any home. Returns whether that is so.
    fn follow_plan<P>(&mut self, scene: &Scene, io: &Io<P>) -> bool {
        let (place, committee) = (&scene.place, self.message.committee);
        let is_near = place.region(self.home) == place.region(place.row) || scene.view.homes.are_operators();
        let planned = match scene.gatherer(committee, io) {
            _ if self.copies > 1 || !is_near => return false,
            Planned::Known(node) if io.now >= scene.times.deadline && io.peers.is_silent(node) => {
                return false;
            }
            Planned::Unplanned => return false,
            Planned::Awaited => None,
            Planned::Known(node) => Some(node),
        };
        for node in planned
            .into_iter()
            .chain(place.mergers(self.home, committee).filter(|it| !io.peers.is_silent(*it)))
        {
            match self.gatherers.iter_mut().find(|it| it.node == node) {
                Some(old) if old.was_silent => *old = Gatherer::new(node, 0, io.now),
                Some(_) => {}
                None => self.gatherers.push(Gatherer::new(node, 0, io.now)),
            }
        }
        true
    }

    fn choose<P>(&mut self, is_shown: bool, helper: Option<NodeId>, scene: &Scene, io: &mut Io<P>) {
        let (place, committee) = (&scene.place, self.message.committee);
        // One live gatherer will do. After a heal, more would only make the two sides' cells cut across each other.
        let has_it = |it: &Gatherer| it.has_acked && scene.has_answered(it.node, &io.peers);
        let is_orphan = || {
            !is_shown
                && self.home == place.row
                && place.mergers(place.row, committee).all(|it| io.peers.is_silent(it))
        };
        let is_untried = |node| self.gatherers.iter().all(|it| it.node != node);
        let has_offer = scene.stand_in(committee, &io.peers).is_some_and(|it| is_orphan() && is_untried(it));
        if (scene.times.is_mending && self.copies == 1 && self.gatherers.iter().any(has_it) && !has_offer)
            || self.follow_plan(scene, io)
        {
            return;
        }
        // A late one may have no time for a second try. A short column can afford not to count on one.
        let needs_copies =
            scene.effort.has_few_rows || (!self.is_straggler && scene.times.is_only_try(io.now));
        let leaves_at = if self.is_late { scene.times.late_cell(io.now) } else { io.now };
        if self.is_own && leaves_at >= scene.times.deadline {
            if place.mergers(self.home, committee).all(|node| io.peers.is_silent(node)) {
                self.copies = self.copies.max(WITNESSES);
            } else if self.is_late && needs_copies && !is_shown && !scene.turnout.has_many_to_come() {
                self.copies = self.copies.max(WITNESSES / 2);
            }
        }
        let is_mending = scene.times.is_mending && io.peers.is_troubled();
        let ranking = place.gatherers(self.home, committee);
        let mut picked = io.pick(ranking.clone(), committee, (self.copies, WITNESSES / 2), scene);
        // To wait for the probes would cost a round trip.
        if picked.is_empty() && place.mergers(self.home, committee).all(|node| io.peers.is_silent(node)) {
            picked.extend(ranking.clone().filter(|node| !io.peers.is_silent(*node)).take(2));
        }
        // Our cell may wait for one-third slot, and a client's vote must not die with us meanwhile.
        let is_other = |node: &NodeId| !place.is_me(*node) && !io.peers.is_silent(*node);
        if self.is_clients
            && io.now < scene.times.third
            && picked.iter().any(|node| place.is_me(*node))
            && !place.mergers(self.home, committee).chain(picked.iter().copied()).any(|it| is_other(&it))
        {
            picked.extend(ranking.clone().find(is_other));
        }
        // Its home's whole region may be cut off, and ours comes late in the public order.
        let is_stranded = self.is_own
            && (!self.is_late || self.copies > 1 && io.peers.is_troubled())
            && scene.view.homes.are_operators()
            && place.region(self.home) != place.region(place.row);
        // Our own mergers may be lost too, and to find a far one that is not takes too long.
        if is_stranded && is_mending {
            picked.extend(io.pick(place.gatherers(place.row, committee), committee, (1, 2), scene));
        }
        // To find another that can be reached may take too long. A merger's answer tells nothing new while all is well.
        let is_astray = scene.times.is_mending || place.takeovers(committee) > 0;
        picked.extend(helper.filter(|node| self.is_adrift && (is_astray || !place.merges(*node, committee))));
        let near = place.mergers(place.row, committee).filter(|_| is_stranded);
        for node in place.mergers(self.home, committee).chain(picked).chain(near) {
            // Witnesses stand in for each other, so each is tried less.
            let tries = if self.gatherers.len() < WITNESSES / 2 { 0 } else { TRIES - 1 };
            let fresh = Gatherer::new(node, tries, io.now);
            match self.gatherers.iter_mut().find(|it| it.node == node) {
                Some(old) if old.was_silent && !io.peers.is_silent(node) => *old = fresh,
                // Digests leave out what no sum has shown, so nobody would ask for it.
                Some(old) if !is_shown && !old.is_renewed && old.has_lost_its_tries(&io.peers) => {
                    (old.tries, old.due, old.is_renewed) = (0, io.now, true)
                }
                Some(_) => {}
                None => {
                    // One who stands in for a silent gatherer needs as long.
                    if let Some(at) = self
                        .overdue_at
                        .as_mut()
                        .filter(|_| self.copies == 1 && !self.gatherers.is_empty() && io.peers.is_troubled())
                    {
                        *at = (*at).max((io.now + scene.times.path()).min(scene.times.last_call));
                    }
                    self.gatherers.push(fresh);
                }
            }
        }
    }

    /// Who is to get it now. A guest's repeats wait for credit. While nobody has it, one to a crowded gatherer is no try.
    fn take_due<P>(
        &mut self,
        is_shown: bool,
        repeats: &mut Repeats,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Vec<NodeId> {
        let (sent, is_guest) = (io.now + io.outbox.backlog(), self.is_own && scene.place.me.is_none());
        let is_lacking = is_guest && !is_shown && !self.gatherers.iter().any(|it| it.has_acked);
        let mut nodes = Vec::new();
        for it in self.gatherers.iter_mut().filter(|it| it.due <= io.now) {
            // In a split, silence is no lost frame.
            if it.was_sent && io.peers.is_silent(it.node) && scene.plan.is_split() {
                (it.due, it.was_silent) = (NEVER, true);
                continue;
            }
            let no_other_has = is_lacking && self.answered_by <= io.now;
            if is_guest && it.was_sent && !repeats.take(it.node, no_other_has, io.now) {
                // All that wait are looked at together, and so share frames.
                let next_tick = Time((io.now.0 + 1).next_multiple_of(TICK.as_micros() as u64));
                it.due = if is_shown { NEVER } else { next_tick };
                continue;
            }
            it.tries = if is_lacking && repeats.is_crowded(it.node) { 1 } else { it.tries + 1 };
            let tries = if io.peers.is_silent(it.node) { TRIES - 1 } else { TRIES };
            let again = it.tries < tries && !scene.place.is_me(it.node);
            let answered_by = sent + scene.patience(Peer::Node(it.node), &io.peers);
            it.due = if again { answered_by } else { NEVER };
            (it.was_repeated, it.answered_by) = (it.was_sent, answered_by);
            (it.was_sent, it.was_silent) = (true, !again && io.peers.is_silent(it.node));
            // A silent gatherer must not keep the others waiting.
            if !io.peers.is_silent(it.node) {
                self.answered_by = answered_by;
            }
            nodes.push(it.node);
        }
        nodes
    }
}
