//! The shell: the slots, and the way from one part to the next.
//!
//! It alone calls more than one part, and it alone counts votes. A slot's `state` holds the parts. `intake` hands them what
//! arrives, `checks` what has been verified, and `schedule` and `repairing` call each when it is due.

mod checks;
mod guarding;
mod guests;
mod intake;
mod late;
mod mending;
mod repairing;
mod schedule;
mod standing_by;
mod state;
mod unheard;
mod weighing;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use types::Slot;

pub(crate) use self::state::SlotState;
use self::state::{Lasting, Phase};
use self::unheard::Unheard;
use crate::column::egress::{Io, Turn};
use crate::column::handover::Waiting;
use crate::column::policy::{EARLY, EARLY_PER_NODE, NEVER, Place, SKEW, SLACK, Scene, TICK};
use crate::column::verify::Entry;
use crate::wire::{Frame, Item, WantKind};
use crate::{
    Aggregate, Claim, CommitteeIndex, EndedSlots, FairQueue, Form, Input, Origin, Outcome, Output, Peer,
    PeerHealth, Point, Refusal, Role, SlotView, Source, Strain, Strategy, Time, Verdict,
};

/// The core, for one node.
pub struct Column<P> {
    role: Role,
    luck: usize,
    pub(super) io: Io<P>,
    lasting: Lasting,
    pub(super) slots: BTreeMap<Slot, SlotState<P>>,
    /// The slots that have been run, and those of them in which a vote was counted.
    ended: EndedSlots,
    ended_with_votes: EndedSlots,
    unheard: Unheard<P>,
    /// Originals and requests to follow, for slots or seatings that we have not been told of. After a pause or a reorg,
    /// or under load, they may come first.
    early: FairQueue<Early>,
    job: Option<(Slot, Vec<Entry>)>,
    /// Whether anything has happened since the due work was last done.
    is_stirred: bool,
    /// Rule 9: the least time from one wakeup to the next.
    pause: Duration,
}

/// An item, with the slot and the seating that its frame named.
type Early = (Slot, Option<u32>, Item);

fn keep_early(early: &mut FairQueue<Early>, from: Peer, entry: Early) {
    let is_kept = match &entry.2 {
        Item::Votes(_, _, form, _) => *form != Form::Merge,
        Item::Want(want) => want.kind == WantKind::Follow,
        _ => false,
    };
    if is_kept && matches!(from, Peer::Node(_)) && early.len() < EARLY {
        drop(early.push(Source::Peer(from), entry, EARLY_PER_NODE));
    }
}

impl<P: Point> Column<P> {
    /// A core with no slots. It sends no faster than `uplink_mbit_s`. Peers must not be able to guess `seed`.
    pub fn new(role: Role, uplink_mbit_s: f64, seed: u64) -> Self {
        let mut io = Io::new(uplink_mbit_s, seed);
        let luck = io.rng.random::<u32>() as usize;
        let (slots, ended, ended_with_votes, early) = Default::default();
        let unheard = Unheard::new();
        Column {
            role,
            luck,
            io,
            lasting: Lasting::default(),
            slots,
            ended,
            ended_with_votes,
            unheard,
            early,
            job: None,
            is_stirred: false,
            pause: Duration::ZERO,
        }
    }

    /// Moves the clock, and ends the slots that are over before anything else can touch them.
    fn advance(&mut self, now: Time) {
        self.is_stirred |= now != self.io.now;
        self.io.advance(now);
        self.lasting.readiness.advance(now, self.io.slot_length);
        while let Some(entry) = self.slots.first_entry().filter(|entry| entry.get().scene.view.end() <= now) {
            let state = entry.remove();
            // A slot that the clock only leapt over may still come.
            if state.phase >= Phase::Begun || state.has_votes() {
                self.ended.insert(state.scene.slot());
            }
            if state.has_votes() {
                self.ended_with_votes.insert(state.scene.slot());
            }
            self.io.outbox.end_slot(state.scene.slot());
            state.close(&mut self.unheard, &mut self.lasting, &mut self.io);
        }
    }

    /// A reorg has given a slot other committees. It starts afresh, unless that would lose a counted vote.
    fn drop_outdated(&mut self, view: &Arc<SlotView>) {
        let Some(state) = self.slots.get_mut(&view.slot) else { return };
        if Arc::ptr_eq(&state.scene.view, view) || state.has_votes() {
            return;
        }
        state.give_up(Refusal::TooEarly, &mut self.io);
        self.slots.remove(&view.slot);
    }

    fn prepare(&mut self, view: Arc<SlotView>) {
        self.drop_outdated(&view);
        // Only a wrong clock can have ended a slot that is far from its end. It is run again, unless peers were in it.
        let is_far_from_end = self.io.now < view.start.max(view.end() - 2 * SKEW);
        let ended = if is_far_from_end { &self.ended_with_votes } else { &self.ended };
        let is_kept = is_far_from_end && self.unheard.has(view.slot, view.seating);
        if self.slots.contains_key(&view.slot) || (ended.contains(view.slot) && !is_kept) {
            return;
        }
        self.io.slot_length = view.length;
        let topology = view.homes.topology();
        let mut places = self.slots.values().map(|state| &state.scene.place);
        let known = places.find(|place| place.is_fresh_for(topology)).cloned();
        let place = known.unwrap_or_else(|| Arc::new(Place::new(topology, &self.role, self.luck)));
        let (slot, seating, mut early) = (view.slot, view.seating, std::mem::take(&mut self.early));
        self.io.outbox.begin_slot(slot, seating);
        let mut state = SlotState::new(Scene::new(view, place, &mut self.io));
        state.scene.is_after_gap = state.scene.is_joined_late && !self.has_run_slot_before(slot);
        self.unheard.take(slot).into_iter().for_each(|duty| state.resume(duty));
        while let Some((from, entry @ (its_slot, its_seating, _))) = early.pop() {
            match from {
                Source::Peer(peer) if its_slot == slot && its_seating.is_none_or(|it| it == seating) => {
                    state.take_item(peer, entry.2, &mut self.lasting, &mut self.io)
                }
                _ if its_slot == slot || its_slot == slot + 1 => {
                    drop(self.early.push(from, entry, EARLY_PER_NODE))
                }
                _ => {}
            }
        }
        self.slots.insert(slot, state);
    }

    fn take_frame(&mut self, peer: Peer, bytes: &[u8]) {
        let (io, from) = (&mut self.io, Source::Peer(peer));
        if io.peers.is_banned(peer) {
            return;
        }
        let Ok(Frame { slot, items }) = Frame::decode(bytes) else {
            return io.refuse(from, None, Refusal::Malformed);
        };
        let seating =
            items.iter().find_map(|item| if let Item::Seating(it) = item { Some(*it) } else { None });
        // Its true votes would seem false to us. Nor is its probe answered, so that both sides see a split.
        if self
            .slots
            .get(&slot)
            .zip(seating)
            .is_some_and(|(state, theirs)| state.scene.view.seating != theirs)
        {
            items.into_iter().for_each(|item| keep_early(&mut self.early, peer, (slot, seating, item)));
            return io.refuse(from, Some(slot), Refusal::OtherCommittees);
        }
        match peer {
            Peer::Node(node) => {
                io.peers.heard(node, io.now);
                // On the small side of a split, a few tries in each round would take long to find it again.
                if self.slots.contains_key(&slot)
                    && io.peers.is_scarce()
                    && io.peers.is_lost(node)
                    && !io.peers.is_probed(node)
                {
                    io.probe(node, slot, Turn::Request);
                }
                self.lasting.ways.heard(node, io.peers.is_lost(node));
            }
            Peer::Guest(_) => io.memory.hear_guest(peer),
        }
        let (mut state, mut probe, mut is_out_of_time) = (self.slots.get_mut(&slot), None, false);
        let (mut ack, mut clock, mut lag) = (None, None, 0);
        for item in items {
            match (item, &mut state) {
                _ if io.peers.is_banned(peer) => return,
                (Item::Probe(number), _) => probe = Some(number),
                (Item::Ack(number), _) => ack = Some(number),
                (Item::Clock(millis), _) => clock = Some(millis),
                (Item::Lag(ticks), _) => lag = ticks,
                (Item::Seating(_), _) => {}
                (item, Some(state)) => state.take_item(peer, item, &mut self.lasting, io),
                (item, None) => {
                    is_out_of_time = true;
                    keep_early(&mut self.early, peer, (slot, seating, item));
                }
            }
        }
        if let Peer::Node(node) = peer
            && io.limiter.is_mate(node)
        {
            io.peers.lag.hear(node, lag);
        }
        if let (Some(number), Peer::Node(node)) = (ack, peer) {
            // A guest's first frame to a node that it has not dialled waits for a cookie, so it is not answered halfway.
            let has_waited =
                io.peers.is_guest && !io.limiter.is_mate(node) && !io.peers.has_answered_since(node, Time(0));
            let clock = clock.filter(|_| !has_waited);
            if let (true, Some(clock)) = (io.peers.acked(node, number, io.now), clock) {
                io.clock.compare(node, number, clock, io.now);
            }
            if io.peers.is_live(node) {
                self.lasting.readiness.heard(io.now);
            }
        }
        // An ack is filed under a slot that we run, so that it is dropped with that.
        let running = self.slots.contains_key(&slot).then_some(slot).or(self.slots.keys().next().copied());
        // One whose calendar is late with the next slot must not seem dead.
        let is_next = self.has_run_slot_before(slot) && !self.ended.contains(slot);
        if let Some((number, slot)) = probe.zip(running.or(is_next.then_some(slot))) {
            self.io.outbox.ack(peer, slot, number);
        }
        if is_out_of_time {
            let reason = self.why_no_slot(slot);
            self.io.refuse(from, Some(slot), reason);
        }
    }

    fn has_run_slot_before(&self, slot: Slot) -> bool {
        slot.0 > 0 && self.ended_with_votes.contains(slot.saturating_sub(1))
    }

    fn why_no_slot(&self, slot: Slot) -> Refusal {
        let has_later = self.slots.keys().any(|known| *known > slot);
        if has_later || self.ended.contains(slot) { Refusal::SlotOver } else { Refusal::TooEarly }
    }

    fn finish_job(&mut self, outcomes: Vec<Outcome<P>>) {
        let Some((slot, entries)) = self.job.take() else { return };
        if let Some(state) = self.slots.get_mut(&slot).filter(|state| state.queue.is_checking()) {
            return state.finish_job(entries, outcomes, &mut self.io);
        }
        // If the slot still runs, a reorg has replaced it, and its votes are to be sent again.
        let reason = if self.slots.contains_key(&slot) { Refusal::TooEarly } else { Refusal::SlotOver };
        for entry in entries {
            if let Entry::Votes(Waiting { ticket: Some(ticket), .. }) = entry {
                self.io.emit(Output::Verdict(ticket, Verdict::Refused(reason)));
            }
        }
    }

    fn tend(&mut self) {
        let io = &mut self.io;
        io.outbox.lag = io.peers.lag.own();
        // So near the deadline, a pause could make a miss of what has already come.
        let is_pressed = |state: &SlotState<P>| {
            let deadline = state.scene.times.deadline;
            (deadline - SLACK..deadline).contains(&io.now)
        };
        let pause = if self.slots.values().any(is_pressed) {
            Duration::ZERO
        } else {
            io.peers.lag.pause(io.slot_length)
        };
        if std::mem::replace(&mut self.pause, pause) != pause {
            io.emit(Output::Pause(pause));
        }
        io.peers.advance(io.now);
        let peers_changed = io.peers.take_news();
        if let Some(state) = self.slots.values().next() {
            io.limiter.set_ceiling(state.ceiling(&self.lasting));
        }
        self.slots.values_mut().for_each(|state| state.tend(peers_changed, &mut self.lasting, io));
        self.lasting.readiness.expect_run(None);
        let Some(state) = self.slots.values().next() else {
            while let Some((peer, acks, _)) = io.outbox.next(&mut io.limiter, io.now) {
                io.emit(Output::Send(peer, acks));
            }
            return;
        };
        while let Some((peer, frame, has_probe)) = io.outbox.next(&mut io.limiter, io.now) {
            if let Peer::Node(node) = peer {
                let (way, is_news) = self.lasting.ways.choose(node);
                if is_news {
                    io.set_detour(node, way);
                }
                if way.is_some() {
                    io.outbox.count_copy(frame.len(), &mut io.limiter);
                }
            }
            if let Some((Peer::Node(node), row)) =
                Some(peer).zip(state.scene.place.row_of(peer)).filter(|_| has_probe)
            {
                io.peers.probed(node, state.scene.place.region(row), io.now);
            }
            io.emit(Output::Send(peer, frame));
        }
        let (readiness, following) = (&mut self.lasting.readiness, &state.spread.duties);
        readiness.expect_run(Some(state.next.max(io.now)));
        if state.scene.place.anyone(0).next().is_none() {
            readiness.run_alone(io.now < state.scene.view.third());
        } else if state.fetcher.has_caught_up(readiness, &state.duties, following, &state.scene, io.now) {
            readiness.caught_up();
        }
    }
}

impl<P: Point> Strategy<P> for Column<P> {
    fn handle(&mut self, now: Time, input: Input<P>) {
        self.advance(now);
        self.is_stirred = true;
        match input {
            Input::Slot(view) => self.prepare(view),
            Input::Forwarded(slot, forwards) => {
                let all = self.slots.get_mut(&slot).map_or(&mut [][..], |state| &mut state.forwards);
                for forward in forwards {
                    if let Some(ours) = all.get_mut(usize::from(forward.committee)) {
                        ours.inherit(forward);
                    }
                }
            }
            Input::Joined(node) => self.role = Role::Member(node),
            Input::Value(value) => {
                if let Some(state) = self.slots.get_mut(&value.data.slot) {
                    state.learn_value(value, &mut self.lasting, &mut self.io);
                }
            }
            Input::AggregatorsWait => self.io.has_late_waves = false,
            Input::Leaving => {
                self.io.is_leaving = true;
                let all = self.slots.values_mut().flat_map(|it| it.source.duties.iter_mut().zip(&it.duties));
                all.for_each(|(carrying, duty)| carrying.doubt_gatherers(&duty.own));
            }
            Input::LinkUp(guest @ Peer::Guest(_)) => drop(self.io.linked_guests.insert(guest)),
            Input::LinkUp(Peer::Node(node)) => {
                for state in self.slots.values_mut() {
                    for at in 0..state.duties.len() {
                        let (mut repair, scene) = state.repair(at);
                        repair.follow_again(node, scene, &self.io);
                    }
                }
            }
            Input::LinkDown(peer) => drop(self.io.linked_guests.remove(&peer)),
            Input::Frame(peer, bytes) => self.take_frame(peer, &bytes),
            Input::Detoured(node, guest) => self.lasting.ways.expect(node, guest),
            Input::Submit(ticket, message, origin) => match self.slots.get_mut(&message.slot()) {
                Some(state) => state.submit(now, ticket, message, origin, &mut self.io),
                None => {
                    let from = if matches!(origin, Origin::Api) { Source::Api } else { Source::Signer };
                    let reason = self.why_no_slot(message.slot());
                    self.io.refuse(from, Some(message.slot()), reason);
                    self.io.emit(Output::Verdict(ticket, Verdict::Refused(reason)));
                }
            },
            Input::Announce(slot, membership, from) => {
                let state = self.slots.get_mut(&slot);
                if let Some(Err(reason)) =
                    state.map(|state| state.take_membership(from, membership, &mut self.io))
                {
                    self.io.refuse(from, Some(slot), reason);
                }
            }
            Input::SentBeside { datagrams, bytes } => self.io.limiter.sent_beside(datagrams, bytes),
            Input::Worked(work) => {
                let mut entries = self.job.iter().flat_map(|job| &job.1);
                self.io.peers.lag.end_job(work, entries.any(|it| matches!(it, Entry::Votes(_))), now);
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
            self.slots.iter_mut().find_map(|(slot, state)| Some((*slot, state.next_job(&mut self.io)?)))?;
        self.io.peers.lag.begin_job(now);
        self.job = Some((slot, entries));
        Some(claims)
    }

    fn poll(&mut self, now: Time) -> Option<Output<P>> {
        if let Some(output) = self.io.outputs.pop_front() {
            return Some(output);
        }
        self.advance(now);
        // A slot's end goes out before the next one's start forgets which peers answered in it.
        if self.io.outputs.is_empty() && std::mem::take(&mut self.is_stirred) {
            self.tend();
        }
        self.io.outputs.pop_front()
    }

    fn next_wakeup(&self) -> Option<Time> {
        let checks =
            self.slots.values().filter(|_| self.job.is_none()).filter_map(|state| state.queue.next_due());
        let catching_up = (!self.is_ready() && !self.slots.is_empty()).then(|| self.io.now + SLACK);
        let others = [
            self.io.outbox.next_wakeup().filter(|_| !self.slots.is_empty()),
            self.io.peers.next_timeout(),
            catching_up,
        ];
        self.slots
            .values()
            .map(|state| state.next)
            .chain(checks)
            .chain(others.into_iter().flatten())
            .min()
            .filter(|at| *at != NEVER)
            .map(|at| if self.pause.is_zero() { at } else { at.max(self.io.now + self.pause) })
    }

    fn best(&self, slot: Slot, committee: CommitteeIndex) -> Vec<Aggregate<P>> {
        self.slots.get(&slot).map(|state| state.best(committee)).unwrap_or_default()
    }

    fn is_ready(&self) -> bool {
        self.lasting.readiness.is_ready()
    }

    fn peers(&self, _: Time) -> Vec<PeerHealth> {
        self.io.peers.tried().map(|node| self.io.peers.health(node)).collect()
    }

    fn strain(&self) -> Strain {
        let (lag, shunned) = (&self.io.peers.lag, self.io.memory.shunned().collect());
        Strain { own_lag: TICK * lag.own().into(), network_lag: lag.agreed(), shunned }
    }
}
