//! How `flat` finds the votes that gossip did not bring: after a restart, a split, or a silent mesh.
//!
//! Gossipsub's own remedy lists message ids, twenty bytes for each vote to each of six peers, and its replies
//! cannot be traced. Here a node sends a few bytes for each committee, and the peer offers its totals where
//! they differ. An offer is followed only after a pause, since most of what differs is on its way.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use protocol::wire::{Frame, Item, Mark, Subject, Writer};
use protocol::{CommitteeIndex, Output, Peer, Point, Source, Time, Value};
use types::{Seat, Seats, Slot};

use super::calendar::OpenSlot;
use super::duty::{Duty, Request};
use super::fetch::Fetcher;
use super::pool::Pool;

/// Shares of the slot: the first round, the time between rounds, and the pause before an offer is followed.
/// Four rounds fit before two-thirds slot.
const FIRST_ROUND: f64 = 0.38;
const BETWEEN_ROUNDS: f64 = 0.06;
const PAUSE: f64 = 0.04;

/// Peers asked in each round, and replies that a node needs to have caught up.
const PEERS_A_ROUND: usize = 2;

/// With this many more for each digest that has no reply yet, three rounds reach forty peers.
const MORE_FOR_EACH_SILENT: usize = 3;

/// Digests answered for one peer in a slot: three times as many as an honest one sends.
const DIGESTS_PER_SLOT: usize = 48;

/// Offers waiting to be followed.
const MAX_OFFERS: usize = 4096;

/// The count and hash of these seats. The salt is fresh for each digest, so a collision does not last.
fn mark_of(seats: &Seats, salt: u16) -> Mark {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let step = |hash: u64, edge: Seat| ((hash ^ u64::from(edge)).wrapping_mul(MULTIPLIER)).rotate_left(29);
    let hash = seats.runs().flat_map(|run| [run.start, run.end]).fold(u64::from(salt) << 16, step);
    Mark { count: seats.len() as u16, hash: (hash.wrapping_mul(MULTIPLIER) >> 48) as u16 }
}

#[derive(Debug)]
struct Offer {
    due: Time,
    peer: Peer,
    committee: CommitteeIndex,
    value: Arc<Value>,
    seats: Seats,
}

#[derive(Debug, Default)]
pub(super) struct Digests {
    /// The slot that the fields below are about.
    slot: Option<Slot>,
    next_round: Option<Time>,
    rounds: u16,
    awaited: BTreeSet<Peer>,
    served: BTreeMap<Peer, usize>,
    offers: VecDeque<Offer>,
    /// What was asked for in this round, so that several offers of the same votes fetch them once.
    asked: BTreeMap<CommitteeIndex, Seats>,
    /// Peers that have replied while the node was catching up.
    heard: BTreeSet<Peer>,
    caught_up: bool,
}

impl Digests {
    /// Whether the node holds what its peers held when it asked them. A slot that it sees from its start
    /// needs no catching up.
    pub(super) fn is_caught_up(&self) -> bool {
        self.caught_up
    }

    pub(super) fn next_wakeup(&self, busy: bool) -> Option<Time> {
        self.next_round.into_iter().chain(self.offers.front().map(|offer| offer.due)).min().filter(|_| !busy)
    }

    /// A node that is catching up asks each of its first peers at once.
    pub(super) fn link_up<P: Point>(&mut self, pool: &mut Pool<P>, peer: Peer) {
        if !self.caught_up
            && self.awaited.len() + self.heard.len() < PEERS_A_ROUND
            && matches!(peer, Peer::Node(_))
        {
            self.send(pool, peer);
        }
    }

    /// Does what is due. While the checker is behind, what differs is most likely in its queue.
    pub(super) fn work<P: Point>(&mut self, now: Time, pool: &mut Pool<P>, fetcher: &mut Fetcher<P>) {
        let Some(view) = pool.calendar.running().map(|slot| slot.view.clone()) else {
            *self = Digests {
                caught_up: self.caught_up || pool.calendar.open().next().is_some(),
                ..Digests::default()
            };
            return;
        };
        if self.slot != Some(view.slot) {
            let caught_up = self.caught_up || self.slot.is_some();
            let next_round = Some(if caught_up { view.at(FIRST_ROUND) } else { now });
            *self = Digests { slot: Some(view.slot), next_round, caught_up, ..Digests::default() };
        }
        if pool.is_busy() {
            return;
        }
        if self.next_round.is_some_and(|due| due <= now) {
            self.next_round = Some(now + view.length.mul_f64(BETWEEN_ROUNDS));
            // Silence may mean a split, with few peers on our side.
            let count = PEERS_A_ROUND + MORE_FOR_EACH_SILENT * self.awaited.len();
            pool.peers.sample(count, &self.awaited).into_iter().for_each(|peer| self.send(pool, peer));
            self.asked.clear();
            fetcher.review();
        }
        while let Some(Offer { peer, committee, value, seats, .. }) =
            self.offers.pop_front_if(|offer| offer.due <= now)
        {
            if let Some((_, duty)) = pool.calendar.duty(view.slot, committee) {
                let asked = self.asked.entry(committee).or_default();
                let seats = seats.difference(duty.count.seen()).difference(asked);
                if fetcher.ask(
                    pool,
                    committee,
                    Request { party: Source::Peer(peer), value, seats: seats.clone() },
                ) {
                    asked.add(&seats);
                }
            }
        }
        if !self.caught_up && self.heard.len() >= PEERS_A_ROUND.min(pool.peers.wanted()) {
            let lacks = |duty: &Duty<P>| duty.asked.iter().any(|r| !r.seats.is_subset(duty.count.seen()));
            let waiting = pool.calendar.running().is_some_and(|slot| slot.duties.iter().any(lacks));
            self.caught_up = self.offers.is_empty() && !waiting;
        }
    }

    fn send<P: Point>(&mut self, pool: &mut Pool<P>, peer: Peer) {
        let Some(slot) = pool.calendar.running() else { return };
        self.rounds = self.rounds.wrapping_add(1);
        let marks = slot.duties.iter().map(|duty| mark_of(duty.count.seen(), self.rounds)).collect();
        let frame = Frame { slot: slot.view.slot, items: vec![Item::Digest(self.rounds, marks)] };
        pool.outbox.push(Output::Send(peer, frame.encode()));
        self.awaited.insert(peer);
    }

    /// Replies to a digest with one frame that holds nothing but offers, even if it holds none.
    pub(super) fn reply<P: Point>(
        &mut self,
        pool: &mut Pool<P>,
        peer: Peer,
        slot: Slot,
        salt: u16,
        marks: &[Mark],
    ) {
        let served = self.served.entry(peer).or_default();
        *served += 1;
        if *served > DIGESTS_PER_SLOT {
            return;
        }
        let mut frame = Writer::new(slot);
        let duties = pool.calendar.slot(slot).map_or(&[][..], |slot| &slot.duties);
        for ((duty, theirs), committee) in duties.iter().zip(marks).zip(0..) {
            if mark_of(duty.count.seen(), salt) == *theirs {
                continue;
            }
            for tally in duty.count.tallies() {
                if !frame.is_full() {
                    let (value, seats) = (tally.value().name(), tally.total().seats.clone());
                    frame.put(&Item::Offer(Subject { committee, value, seats }));
                }
            }
        }
        pool.outbox.push(Output::Send(peer, frame.finish()));
    }

    /// Takes a peer's reply, if we were waiting for one.
    pub(super) fn offered<P: Point>(
        &mut self,
        now: Time,
        slot: &OpenSlot<P>,
        peer: Peer,
        offers: Vec<Subject>,
    ) {
        if self.slot != Some(slot.view.slot) || !self.awaited.remove(&peer) {
            return;
        }
        self.heard.insert(peer);
        let due = if self.caught_up { now + slot.view.length.mul_f64(PAUSE) } else { now };
        for Subject { committee, value, seats } in offers.into_iter().take(MAX_OFFERS / 4) {
            let new = !seats.is_subset(slot.duties[usize::from(committee)].count.seen());
            if let Some(value) = slot.value_named(&value).filter(|_| new && self.offers.len() < MAX_OFFERS) {
                self.offers.push_back(Offer { due, peer, committee, value: value.clone(), seats });
            }
        }
    }
}
