//! Asking for votes and answering, over the links beside gossipsub. Only `flat` does this.
//!
//! A verified message that cuts across a held piece is *stuck*. Either side's split frees it, so the node asks
//! the sender for the missing votes, and the piece's source for the shared ones. Whoever cannot answer from
//! its own pieces asks its own source in turn, down to the signer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use protocol::wire::{Delivery, Item, Subject, Want, WantKind, Writer};
use protocol::{
    CommitteeIndex, Event, Form, Known, Message, Misfit, Output, Peer, Point, Purpose, Refusal, Source, Time,
    Value, ValueName,
};
use rustc_hash::FxHashSet;
use types::{Seats, Slot};

use super::duty::{Duty, Request};
use super::outbox::{Arrival, Outbox, Via};
use super::pool::Pool;

/// Requests for one duty that go to one peer, and that stand from one.
const REQUESTS_PER_PEER: usize = 64;

/// A peer's request that is not fully answered.
#[derive(Debug)]
struct OpenRequest {
    peer: Peer,
    value: Arc<Value>,
    want: Seats,
    passed_on: bool,
}

/// Answers to one peer are never repeated on a connection, and stay under committee size (promise 2).
#[derive(Debug, Default)]
struct Answered {
    on_connection: FxHashSet<(ValueName, Seats)>,
    count: usize,
}

#[derive(Debug)]
struct Repairs<P> {
    /// Each spent a part of its sender's quota of checks, which bounds them.
    stuck: Vec<(Arrival<P>, P)>,
    standing: Vec<OpenRequest>,
    answered: BTreeMap<Peer, Answered>,
}

#[derive(Debug)]
pub(super) struct Fetcher<P> {
    duties: BTreeMap<(Slot, CommitteeIndex), Repairs<P>>,
    /// Duties whose stuck messages and standing requests deserve another look.
    changed: BTreeSet<(Slot, CommitteeIndex)>,
    frames: Frames,
}

impl<P: Point> Fetcher<P> {
    pub(super) fn new() -> Self {
        Fetcher { duties: BTreeMap::new(), changed: BTreeSet::new(), frames: Frames::default() }
    }

    fn repairs(&mut self, key: (Slot, CommitteeIndex)) -> &mut Repairs<P> {
        let none = || Repairs { stuck: Vec::new(), standing: Vec::new(), answered: BTreeMap::new() };
        self.duties.entry(key).or_insert_with(none)
    }

    /// A tally has grown or been cut finer.
    pub(super) fn tally_changed(&mut self, message: &Message) {
        let key = (message.slot(), message.committee);
        if self.duties.contains_key(&key) {
            self.changed.insert(key);
        }
    }

    /// Time has passed, so a request that stands may have earned a coarser answer.
    pub(super) fn review(&mut self) {
        self.changed.extend(self.duties.keys());
    }

    /// Requests and answers belong to a connection.
    pub(super) fn forget(&mut self, pool: &mut Pool<P>, peer: Peer) {
        for duty in pool.calendar.duties_mut() {
            duty.asked.retain(|request| request.party != Source::Peer(peer));
        }
        for repairs in self.duties.values_mut() {
            repairs.standing.retain(|standing| standing.peer != peer);
            repairs.answered.entry(peer).and_modify(|answered| answered.on_connection.clear());
        }
        self.frames.open.retain(|(to, _), _| *to != peer);
    }

    /// Asks a linked roster node, or our own signer, for votes. Returns whether the request went out.
    pub(super) fn ask(&mut self, pool: &mut Pool<P>, committee: CommitteeIndex, request: Request) -> bool {
        let Some((_, duty)) = pool.calendar.duty(request.value.data.slot, committee) else { return false };
        let Request { party, value, seats } = request.clone();
        let so_far = duty.asked.iter().filter(|earlier| earlier.party == party).count();
        if seats.is_empty() || duty.asked.contains(&request) {
            return false;
        }
        match party {
            Source::Peer(to @ Peer::Node(_)) if pool.peers.is_linked(to) && so_far < REQUESTS_PER_PEER => {
                let want =
                    Want { committee, kind: WantKind::Only, wanted: seats.clone(), loose: Seats::new() };
                let slot = value.data.slot;
                pool.outbox.event(Event::Asked {
                    to,
                    slot: value.data.slot,
                    committee,
                    value: Some(value),
                    want: seats,
                });
                self.frames.put(&mut pool.outbox, to, slot, &Item::Want(want));
            }
            Source::Peer(_) => return false,
            Source::Signer | Source::Api => pool.outbox.push(Output::Split(committee, value, seats)),
        }
        duty.asked.push(request);
        true
    }

    /// Keeps a verified message that cuts across a held piece, and asks both sides to split.
    pub(super) fn hold(&mut self, now: Time, pool: &mut Pool<P>, mut arrival: Arrival<P>, point: P) {
        let message = arrival.message.clone();
        let Some((_, duty)) = pool.calendar.duty(message.slot(), message.committee) else { return };
        if let Source::Peer(_) = arrival.from {
            let (value, seats) = (message.value.clone(), message.seats.difference(duty.count.seen()));
            self.ask(pool, message.committee, Request { party: arrival.from, value, seats });
        }
        self.clear_the_way(pool, &message);
        if let Via::Ticket(_) = arrival.via {
            // The submitter is told at once to send singles, in case it can.
            pool.refuse(now, &arrival, Refusal::Overlap);
            arrival.via = Via::Replied;
        }
        self.repairs((message.slot(), message.committee)).stuck.push((arrival, point));
    }

    fn clear_the_way(&mut self, pool: &mut Pool<P>, stuck: &Message) {
        let Some((_, duty)) = pool.calendar.duty(stuck.slot(), stuck.committee) else { return };
        for request in cuts(duty, &stuck.value, &stuck.seats) {
            self.ask(pool, stuck.committee, request);
        }
    }

    pub(super) fn asked_by(&mut self, pool: &mut Pool<P>, peer: Peer, slot: Slot, want: &Want) {
        let Some((_, duty)) = pool.calendar.duty(slot, want.committee) else { return };
        // A request names no value. It is for those under which we have counted one of its seats.
        let tallies = duty.count.tallies().iter().filter(|it| !it.total().seats.is_disjoint(&want.wanted));
        for value in Vec::from_iter(tallies.map(|tally| tally.value().clone())) {
            self.stand(pool, peer, value, want);
        }
    }

    fn stand(&mut self, pool: &mut Pool<P>, peer: Peer, value: Arc<Value>, want: &Want) {
        let (committee, want) = (want.committee, want.wanted.clone());
        let key = (value.data.slot, committee);
        let standing = &mut self.repairs(key).standing;
        if standing.iter().filter(|other| other.peer == peer).count() >= REQUESTS_PER_PEER {
            return pool.outbox.refuse(Source::Peer(peer), Via::Replied, Some(key.0), Refusal::OverQuota);
        }
        standing.push(OpenRequest { peer, value: value.clone(), want: want.clone(), passed_on: false });
        pool.outbox.event(Event::AskedBy {
            from: peer,
            slot: value.data.slot,
            committee,
            value: Some(value),
            want,
        });
        self.changed.insert(key);
    }

    /// Frees and answers whatever can be by now. Returns whether it looked at anything.
    pub(super) fn work(&mut self, now: Time, pool: &mut Pool<P>) -> bool {
        for (_, ended) in self.duties.extract_if(.., |(slot, _), _| pool.calendar.slot(*slot).is_none()) {
            for (arrival, _) in ended.stuck {
                pool.outbox.refuse(arrival.from, arrival.via, Some(arrival.message.slot()), Refusal::Overlap);
            }
        }
        let Some((key, mut repairs)) = self.changed.pop_first().map(|key| (key, self.duties.remove(&key)))
        else {
            self.frames.flush(&mut pool.outbox);
            return false;
        };
        if let Some(repairs) = &mut repairs {
            free(now, pool, key, &mut repairs.stuck);
            // What was counted meanwhile may be in the way too.
            for (arrival, _) in &repairs.stuck {
                self.clear_the_way(pool, &arrival.message);
            }
            repairs.standing.retain_mut(|standing| {
                let answered = repairs.answered.entry(standing.peer).or_default();
                self.answer(now, pool, key, standing, answered);
                !standing.want.is_empty()
            });
        }
        self.duties.extend(repairs.map(|repairs| (key, repairs)));
        true
    }

    /// Sends the singles and batches that hold wanted votes, which the asker can gossip on, and one merge of
    /// the wanted pieces that are neither. From one-third slot, votes that are still uncut go in our total,
    /// which may well contain the piece that is in the asker's way.
    fn answer(
        &mut self,
        now: Time,
        pool: &mut Pool<P>,
        (slot, committee): (Slot, CommitteeIndex),
        standing: &mut OpenRequest,
        answered: &mut Answered,
    ) {
        let Some((view, duty)) = pool.calendar.duty(slot, committee) else { return };
        let Some(tally) = duty.count.tally(&standing.value) else { return standing.want = Seats::new() };
        let (inside, uncut) = tally.cover(&standing.want);
        let across = tally.pieces().iter().filter(|piece| !piece.seats.is_disjoint(&uncut));
        let mut answers: Vec<_> =
            inside.iter().copied().chain(across).filter_map(|p| p.original.clone()).collect();
        let loose = Known::sum(inside.into_iter().filter(|piece| piece.original.is_none()));
        let total = (!uncut.is_empty() && now >= view.third()).then(|| tally.total().clone());
        for Known { seats, point } in total.into_iter().chain([loose]).filter(|sum| !sum.point.is_identity())
        {
            let (value, signature) = (standing.value.clone(), point.to_bytes());
            answers.push(Arc::new(Message { committee, value, seats, signature, form: Form::Merge }));
        }
        let size = view.committees[usize::from(committee)].size();
        for message in answers {
            let (value, seats) = (message.value.name(), message.seats.clone());
            if answered.count + 1 < size.max(2) && answered.on_connection.insert((value, seats.clone())) {
                answered.count += 1;
                let subject = Subject { committee, value, seats };
                let item = Item::Votes(subject, message.signature, message.form.clone(), Delivery::Answer);
                pool.outbox.event(Event::Answered { to: standing.peer, message });
                self.frames.put(&mut pool.outbox, standing.peer, slot, &item);
            }
        }
        standing.want = uncut;
        // A guest is served from what we hold, but cannot have batches split.
        if !std::mem::replace(&mut standing.passed_on, true) && matches!(standing.peer, Peer::Node(_)) {
            for request in cuts(duty, &standing.value, &standing.want) {
                self.ask(pool, committee, request);
            }
        }
    }
}

/// Hands back to the pool each stuck message that no longer cuts across anything.
fn free<P: Point>(
    now: Time,
    pool: &mut Pool<P>,
    key: (Slot, CommitteeIndex),
    stuck: &mut Vec<(Arrival<P>, P)>,
) {
    for (arrival, point) in std::mem::take(stuck) {
        match pool.calendar.duty(key.0, key.1).map(|(_, duty)| duty.count.screen(&arrival.message)) {
            Some(Err(Misfit::Overlap)) => stuck.push((arrival, point)),
            // If its votes came some other way, it may still cut a piece finer for those who ask us.
            _ => pool.count(now, arrival, point, Purpose::Asked),
        }
    }
}

/// What to ask of whom, so that no held piece cuts across `seats`.
fn cuts<P: Point>(duty: &Duty<P>, value: &Arc<Value>, seats: &Seats) -> Vec<Request> {
    let Some(tally) = duty.count.tally(value) else { return Vec::new() };
    let (_, uncut) = tally.cover(seats);
    let across = tally.pieces().iter().filter(|piece| !piece.seats.is_disjoint(&uncut));
    let request = |piece: &protocol::Piece<P>| match piece.from {
        Source::Peer(_) => {
            Request { party: piece.from, value: value.clone(), seats: piece.seats.intersection(seats) }
        }
        _ => Request { party: Source::Signer, value: value.clone(), seats: piece.seats.clone() },
    };
    across.map(request).collect()
}

/// The frames of this turn, one for each peer and slot.
#[derive(Debug, Default)]
struct Frames {
    open: BTreeMap<(Peer, Slot), Writer>,
}

impl Frames {
    fn put<P>(&mut self, outbox: &mut Outbox<P>, to: Peer, slot: Slot, item: &Item) {
        let writer = self.open.entry((to, slot)).or_insert_with(|| Writer::new(slot));
        if writer.is_full() {
            outbox.push(Output::Send(to, std::mem::replace(writer, Writer::new(slot)).finish()));
        }
        writer.put(item);
    }

    fn flush<P>(&mut self, outbox: &mut Outbox<P>) {
        for ((to, _), writer) in std::mem::take(&mut self.open) {
            outbox.push(Output::Send(to, writer.finish()));
        }
    }
}
