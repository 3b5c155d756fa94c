//! The grid: subtree-aligned merging. `docs/protocol.md` is its specification.
//!
//! Votes take three hops. Their source brings them to the mergers of their home row (`gather`); those send
//! the row's cell along their column, and the sum of all cells along their row (`merge`, timed by `pace`).
//! Cells of different rows cannot overlap, so they always merge.
//!
//! Everything else is repair, and is pulled, never pushed: `digest` finds what is missing. `supply` picks a peer
//! to take a whole total from, `fetch` follows up claims on particular votes, `ask` words the requests and `serve`
//! answers them. `cut` splits a sum that is too coarse, going back to its `sources`. `overlay` keeps the links joined.
//!
//! `trouble` notices that repair is needed; `restraint` and `strain` keep it from starting too soon.
//! `clock` and `uplink` serve the setting `clocked`.
//!
//! `rivals` tells signers that they share keys, so that their batches stop overlapping.
//!
//! Three words recur. Votes are *owed* until the deadline at two-thirds slot. The *last call* is the stretch before
//! that in which repair no longer waits for the mergers. A node is *crowded* while it seeks votes for many duties at once.
//!
//! Whatever arrives passes `intake`, `hold`, `queue` and the signature check before `accept` counts it.

mod accept;
mod ask;
mod clock;
mod context;
mod cut;
mod digest;
mod duty;
mod evidence;
mod fetch;
mod gather;
mod hold;
mod intake;
mod limits;
mod links;
mod merge;
mod overlay;
mod pace;
mod place;
mod queue;
mod receipts;
mod restraint;
mod rivals;
mod round;
mod serve;
mod settings;
mod sources;
mod state;
mod strain;
mod supply;
mod trouble;
mod uplink;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use types::Slot;

use self::context::Context;
pub use self::limits::MERGES_PER_DUTY;
use self::overlay::Overlay;
use self::place::Place;
pub use self::place::Role;
use self::round::Round;
pub use self::settings::{Core, Settings};
use self::state::{Entry, Waiting};
use self::strain::Strain;
use crate::wire::{Frame, Item};
use crate::{
    Aggregate, Claim, CommitteeIndex, EndedSlots, Input, Origin, Outcome, Output, Peer, PeerHealth, Point,
    Refusal, SlotView, Source, Strategy, Time, Verdict,
};

/// How long a submission waits for the chain to tell us of its value.
const VALUE_PATIENCE: Duration = Duration::from_millis(750);
/// After a start: the least time for a swap of digests and its answers, and the most that catching up takes.
const CATCH_UP: (Duration, Duration) = (Duration::from_millis(200), Duration::from_millis(1200));

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Readiness {
    Linking { since: Option<Time> },
    CatchingUp { since: Time },
    Ready,
}

/// The grid's core for one node.
pub struct Grid<P> {
    role: Role,
    luck: u64,
    cx: Context<P>,
    rounds: BTreeMap<Slot, Round<P>>,
    overlay: Overlay,
    job: Option<(Slot, Vec<Entry>)>,
    job_began: Time,
    strain: Strain,
    readiness: Readiness,
    ended: EndedSlots,
    last_begun: Option<Slot>,
    /// Whether anything has happened since the due work was last done.
    is_stirred: bool,
}

impl<P: Point> Grid<P> {
    /// A core with no slots and no links. Peers must not be able to guess `seed`.
    pub fn new(role: Role, settings: Settings, seed: u64) -> Self {
        let mut cx = Context::new(settings, seed);
        Grid {
            role,
            luck: cx.rng.random(),
            cx,
            rounds: BTreeMap::new(),
            overlay: Overlay::default(),
            job: None,
            job_began: Time(0),
            strain: Strain::default(),
            readiness: Readiness::Linking { since: None },
            ended: EndedSlots::default(),
            last_begun: None,
            is_stirred: false,
        }
    }

    /// Has it give [`Receipt`](crate::Receipt)s. A node wants them, and the simulator has no use for them.
    pub fn with_receipts(mut self) -> Self {
        self.cx.gives_receipts = true;
        self
    }

    /// Moves the clock, and ends the slots that are over before anything else can touch them.
    fn advance(&mut self, now: Time) {
        self.is_stirred |= now != self.cx.now;
        self.cx.now = now;
        while let Some(entry) = self.rounds.first_entry().filter(|entry| entry.get().view.end() <= now) {
            let (slot, round) = entry.remove_entry();
            self.cx.links.forget_a_let_down();
            if round.digests.troubled_at.is_some() {
                trouble::call_roll(&mut self.cx);
            }
            if round.close(&mut self.cx) {
                self.ended.insert(slot);
            }
        }
        if let Some(round) = self.rounds.values_mut().next() {
            round.was_running |= round.view.start <= now;
        }
    }

    fn begin(&mut self, view: Arc<SlotView>) {
        if self.rounds.contains_key(&view.slot) || self.ended.contains(view.slot) {
            return;
        }
        self.last_begun = Some(view.slot);
        self.cx.begin_slot(view.slot, view.length);
        let topology = view.homes.topology();
        let mut places = self.rounds.values().map(|round| &round.place);
        let known = places.find(|place| Arc::ptr_eq(&place.topology, topology)).cloned();
        let place = known.unwrap_or_else(|| {
            let place = Arc::new(Place::new(topology, &self.role, self.luck));
            self.overlay.due = self.cx.now;
            self.cx.sends_backwards =
                place.me.is_some_and(|me| topology.rank(me, 0).is_some_and(|rank| rank % 2 == 1));
            for mate in &place.row_mates {
                follow_if_guest(&place, Peer::Node(*mate), &mut self.cx);
            }
            place
        });
        self.rounds.insert(view.slot, Round::new(view, place, &self.cx));
    }

    fn link_changed(&mut self, peer: Peer, is_up: bool) {
        let cx = &mut self.cx;
        cx.unsend(peer);
        cx.links.closed(peer);
        if let Some(until) = cx.links.banned_until(peer).filter(|_| is_up) {
            return cx.emit(Output::Close(peer, until));
        }
        if is_up {
            cx.links.opened(peer, cx.now);
            if matches!(peer, Peer::Node(_)) {
                cx.ping(peer);
            }
        }
        for round in self.rounds.values_mut() {
            round.link_changed(peer, cx);
            follow_if_guest(&round.place, peer, cx);
        }
    }

    fn take_frame(&mut self, peer: Peer, bytes: &[u8]) {
        let (cx, from) = (&mut self.cx, Source::Peer(peer));
        if !cx.links.is_open(peer) {
            return;
        }
        let Ok(Frame { slot, items }) = Frame::decode(bytes) else {
            return cx.refuse(from, None, Refusal::Malformed);
        };
        cx.links.heard(peer, cx.now);
        let (mut round, mut is_pinged, mut is_out_of_time) = (self.rounds.get_mut(&slot), false, false);
        let mut is_back = false;
        for item in items {
            match (item, &mut round) {
                _ if !cx.links.is_open(peer) => return,
                (Item::Ping, _) => is_pinged = true,
                (Item::Pong, _) => {
                    is_back |= !cx.links.takes_pushes(peer, cx.now);
                    cx.links.ponged(peer, cx.now);
                }
                (Item::Follow, _) => cx.links.follow(peer),
                (item, Some(round)) => round.take_item(peer, item, cx),

                (_, None) => is_out_of_time = true,
            }
        }
        if is_pinged {
            cx.send(peer, slot, &Item::Pong);
        }
        if is_back {
            self.rounds.values_mut().for_each(|round| round.bring_up_to_date(peer, cx));
        }
        if is_out_of_time {
            let reason = self.why_no_round(slot);
            self.cx.refuse(from, Some(slot), reason);
        }
    }

    fn why_no_round(&self, slot: Slot) -> Refusal {
        let is_passed = self.last_begun >= Some(slot) || self.ended.contains(slot);
        if is_passed { Refusal::SlotOver } else { Refusal::TooEarly }
    }

    fn finish_job(&mut self, outcomes: Vec<Outcome<P>>) {
        let Some((slot, entries)) = self.job.take() else { return };
        if outcomes.iter().all(|outcome| matches!(outcome, Outcome::Valid(_))) {
            self.strain.note_job(slot, self.job_began, self.cx.now);
        }
        self.cx.set_lag(self.strain.lag());
        match self.rounds.get_mut(&slot) {
            Some(round) => round.finish_job(entries, outcomes, &mut self.cx),
            None => {
                for entry in entries {
                    if let Entry::Votes(Waiting { ticket: Some(ticket), .. }) = entry {
                        self.cx.emit(Output::Verdict(ticket, Verdict::Refused(Refusal::SlotOver)));
                    }
                }
            }
        }
    }

    fn tend(&mut self) {
        let cx = &mut self.cx;
        // A clock that was stepped back must not put the next tick far off.
        if self.overlay.due <= cx.now || self.overlay.due.since(cx.now) > cx.slot_length {
            let places: Vec<_> = self.rounds.values().map(|round| round.place.clone()).collect();
            self.overlay.tend(&places, cx);
            self.rounds.values_mut().for_each(|round| round.give_up_parked(cx.now - VALUE_PATIENCE, cx));
            self.catch_up();
        }
        self.rounds.values_mut().for_each(|round| round.tend(&mut self.cx));
        self.cx.finish_frames();
    }

    /// After a start: open links, swap digests for the running slot, and fetch what those show.
    fn catch_up(&mut self) {
        let (cx, Some(round)) = (&mut self.cx, self.rounds.values_mut().next()) else { return };
        let mates = round.place.mates().count();
        let open = round.place.mates().filter(|mate| cx.links.is_open(Peer::Node(*mate))).count();
        self.readiness = match self.readiness {
            Readiness::Linking { .. } if mates == 0 => Readiness::Ready,
            Readiness::Linking { since: None } => Readiness::Linking { since: Some(cx.now) },
            Readiness::Linking { since: Some(since) }
                if open * 2 >= mates || (open > 0 && cx.now >= since + CATCH_UP.1) =>
            {
                if cx.now >= round.view.start {
                    round.swap_digests(cx);
                }
                Readiness::CatchingUp { since: cx.now }
            }
            Readiness::CatchingUp { since }
                if cx.now >= since + if round.is_fetching() { CATCH_UP.1 } else { CATCH_UP.0 } =>
            {
                Readiness::Ready
            }
            unchanged => unchanged,
        };
    }
}

fn follow_if_guest<P>(place: &Place, peer: Peer, cx: &mut Context<P>) {
    if place.me.is_none() && place.is_row_mate(peer) && cx.links.is_open(peer) {
        cx.send(peer, cx.slot, &Item::Follow);
    }
}

impl<P: Point> Strategy<P> for Grid<P> {
    fn handle(&mut self, now: Time, input: Input<P>) {
        self.advance(now);
        self.is_stirred = true;
        match input {
            Input::Slot(view) => self.begin(view),
            Input::Joined(node) => self.role = Role::Member(node),
            Input::Value(value) => {
                if let Some(round) = self.rounds.get_mut(&value.data.slot) {
                    round.learn_value(value, &mut self.cx);
                }
            }
            Input::LinkUp(peer) => self.link_changed(peer, true),
            Input::LinkDown(peer) => self.link_changed(peer, false),
            Input::Frame(peer, bytes) => self.take_frame(peer, &bytes),
            Input::Submit(ticket, message, origin) => match self.rounds.get_mut(&message.slot()) {
                Some(round) => round.submit(now, ticket, message, origin, &mut self.cx),
                None => {
                    let from = if matches!(origin, Origin::Api) { Source::Api } else { Source::Signer };
                    let reason = self.why_no_round(message.slot());
                    self.cx.refuse(from, Some(message.slot()), reason);
                    self.cx.emit(Output::Verdict(ticket, Verdict::Refused(reason)));
                }
            },
            Input::Announce(slot, membership, from) => {
                let round = self.rounds.get_mut(&slot);
                if let Some(Err(reason)) =
                    round.map(|round| round.take_membership(from, membership, &mut self.cx))
                {
                    self.cx.refuse(from, Some(slot), reason);
                }
            }
            Input::Checked(outcomes) => self.finish_job(outcomes),
        }
    }

    fn next_check(&mut self, now: Time) -> Option<Vec<Claim<P>>> {
        self.advance(now);
        if self.job.is_some() {
            return None;
        }
        self.is_stirred = true;
        let (slot, (entries, claims)) =
            self.rounds.iter_mut().find_map(|(slot, round)| Some((*slot, round.next_job(&mut self.cx)?)))?;
        (self.job, self.job_began) = (Some((slot, entries)), now);
        Some(claims)
    }

    fn poll(&mut self, now: Time) -> Option<Output<P>> {
        if let Some(output) = self.cx.next_output() {
            return Some(output);
        }
        self.advance(now);
        if std::mem::take(&mut self.is_stirred) {
            self.tend();
        }
        self.cx.next_output()
    }

    fn next_wakeup(&self) -> Option<Time> {
        let rounds = self.rounds.values().map(|round| round.next_wakeup(self.job.is_none()));
        Some(rounds.fold(self.overlay.due, Time::min))
    }

    fn best(&self, slot: Slot, committee: CommitteeIndex) -> Vec<Aggregate<P>> {
        self.rounds.get(&slot).map(|round| round.best(committee)).unwrap_or_default()
    }

    fn is_ready(&self) -> bool {
        self.readiness == Readiness::Ready
    }

    fn peers(&self, now: Time) -> Vec<PeerHealth> {
        let mates = self.rounds.values().take(1).flat_map(|round| round.place.mates()).map(Peer::Node);
        let peers: BTreeSet<Peer> = mates.chain(self.cx.links.peers()).collect();
        peers.into_iter().map(|peer| self.cx.links.health(peer, now)).collect()
    }
}
