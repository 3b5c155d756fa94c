//! All that a node keeps for one committee in one slot.

use std::collections::BTreeMap;
use std::sync::Arc;

use types::Seats;

use super::state::{Carried, Cut, Lead, Request, Rivals, Supply, Waiting};
use crate::wire::Item;
use crate::{Count, Membership, Message, Peer, Point, Time, Value};

pub(super) struct Duty<P> {
    pub(super) count: Count<P>,
    /// When anything last added to the count, and when a push did.
    pub(super) grew_at: Time,
    pub(super) pushed_at: Time,
    /// When our mergers last pushed anything new, whether it fitted or not.
    pub(super) stirred_at: Time,
    /// A leaky bucket of counted messages: when it will be empty.
    pub(super) drained_at: Time,
    /// What our mergers' latest roots have added, and when each came.
    pub(super) inflow: Vec<(Seats, Time)>,
    /// Goes up whenever the count may have changed, so that standing requests are not worked out again for nothing.
    pub(super) changes: usize,
    /// When it next needs tending, if nothing else happens to it.
    pub(super) due: Option<Time>,
    pub(super) dealings: BTreeMap<Peer, Dealings>,
    /// How many answers each peer had on links that have since closed. Dialling again renews no ration.
    pub(super) answered_before: BTreeMap<Peer, usize>,

    /// Merges that wait for the checker, and the seats of those that it has now.
    pub(super) waiting: Vec<Waiting>,
    pub(super) checking: Seats,
    /// Seats that have come to us as a merger, checked or not. Good for pacing and nothing else.
    pub(super) arrived: Seats,
    /// Seats for which a receipt has been given.
    pub(super) shown: Seats,
    /// Memberships that were found good ahead of their votes.
    pub(super) sealed: Vec<Membership>,
    pub(super) rivals: Rivals,
    /// The singles and batches that were counted, against which an equivocation shows.
    pub(super) originals: Vec<Arc<Message>>,

    /// Singles and batches that it is our job to bring to a merger.
    pub(super) carried: Vec<Carried>,
    /// Votes that repair brought, or that found no merger, and that are still to be passed on.
    pub(super) to_pass_on: Seats,
    /// What we have offered as a stand-in, and when.
    pub(super) offered_as_stand_in: (Seats, Time),
    pub(super) forwards: Forwards,
    /// What we have told the column and the row as a merger.
    pub(super) crossed: Told,
    pub(super) spread: Told,
    /// What lost peers left with us, as far as the column has been told.
    pub(super) bequests_offered: Seats,

    pub(super) supply: Supply,
    pub(super) leads: Vec<Lead>,
    /// How many there were when they were last looked at.
    pub(super) leads_open: usize,
    /// How often we have asked again for nothing but seats that an earlier lead failed to bring.
    pub(super) retries: usize,
    pub(super) retried_at: Time,
    /// How many votes we held each time that we asked for part of a total.
    pub(super) cuts_sought: Vec<usize>,
    pub(super) sought_at_source: Seats,
    /// Messages that cut across the count. If their sender is lost, they are the only copy.
    pub(super) overlapping: Vec<Waiting>,
    pub(super) requests: Vec<Request>,
    pub(super) cuts: Vec<Cut>,
    /// Checks spent on answers with nothing unseen.
    pub(super) cut_checks: usize,
}

/// What has passed on one link about one duty.
#[derive(Default)]
pub(super) struct Dealings {
    /// What the peer says that it holds, for each value. Only its word.
    pub(super) claims: SeatsByValue,
    /// Every seat that we asked it for.
    pub(super) asked: SeatsByValue,
    pub(super) last_ask: Option<Box<(Item, Time)>>,
    pub(super) answers_sent: Vec<Arc<Message>>,
    /// What we, as a builder, have pushed to it in place of an offer.
    pub(super) handed_over: Seats,
    /// How many seats we last offered it in reply to a digest, and when.
    pub(super) offered: (usize, Time),
    /// It has let a request for what it claimed go overdue, and has answered none.
    pub(super) is_deaf: bool,
    pub(super) merges_taken: usize,
    pub(super) answers_taken: usize,
    pub(super) offers_taken: usize,
    pub(super) memberships_taken: usize,
    pub(super) asks_taken: usize,
    pub(super) asks_sent: usize,
    pub(super) cuts_caused: usize,
    /// Batches from it that overlapped what we hold.
    pub(super) overlapping_batches: usize,
}

impl Dealings {
    /// What outlives a connection: quotas go by identity, so connecting again renews none.
    pub(super) fn quotas_only(&self) -> Self {
        let (claims, asked, handed_over, answers_sent) = Default::default();
        Dealings {
            claims,
            asked,
            handed_over,
            answers_sent,
            last_ask: None,
            offered: (0, Time(0)),
            is_deaf: false,
            // If the peer has restarted, it has forgotten our requests. If not, it ignores those over its quota.
            asks_sent: 0,
            ..*self
        }
    }
}

/// What one audience has been pushed.
#[derive(Default)]
pub(super) struct Told {
    pub(super) seats: Seats,
    pub(super) merges: usize,
}

/// The ledger behind the forwarding promise: every message that was pushed unasked.
#[derive(Default)]
pub(super) struct Forwards {
    /// Answers that only cut a held sum finer, which are never pushed on.
    pub(super) barred: Vec<Seats>,
    messages: Vec<Arc<Message>>,
    seats: Seats,
}

impl Forwards {
    /// Enters a new forward, unless all its validators are in earlier ones.
    pub(super) fn enter(&mut self, message: &Arc<Message>) -> bool {
        let adds = !message.seats.is_subset(&self.seats) && !self.barred.contains(&message.seats);
        if adds {
            self.seats.add(&message.seats);
            self.messages.push(message.clone());
            assert!(self.messages.len() <= self.seats.len(), "more forwards than validators");
        }
        adds
    }

    pub(super) fn newest_first(&self) -> impl Iterator<Item = &Arc<Message>> {
        self.messages.iter().rev()
    }
}

/// A set of seats for each of a few values.
#[derive(Default)]
pub(super) struct SeatsByValue(Vec<(Arc<Value>, Seats)>);

impl SeatsByValue {
    pub(super) fn add(&mut self, value: &Arc<Value>, seats: &Seats) {
        match self.0.iter_mut().find(|(known, _)| known.root == value.root) {
            Some((_, known)) => known.add(seats),
            None => {
                self.0.reserve_exact(1);
                self.0.push((value.clone(), seats.clone()));
            }
        }
    }

    pub(super) fn get(&self, value: &Value) -> Option<&Seats> {
        self.0.iter().find(|(known, _)| known.root == value.root).map(|(_, seats)| seats)
    }

    pub(super) fn sets(&self) -> impl Iterator<Item = &Seats> {
        self.0.iter().map(|(_, seats)| seats)
    }
}

impl<P: Point> Duty<P> {
    pub(super) fn new() -> Self {
        Duty {
            count: Count::default(),
            grew_at: Time(0),
            pushed_at: Time(0),
            stirred_at: Time(0),
            drained_at: Time(0),
            inflow: Vec::new(),
            changes: 0,
            due: None,
            dealings: BTreeMap::new(),
            answered_before: BTreeMap::new(),
            waiting: Vec::new(),
            checking: Seats::new(),
            arrived: Seats::new(),
            shown: Seats::new(),
            sealed: Vec::new(),
            rivals: Rivals::default(),
            originals: Vec::new(),
            carried: Vec::new(),
            to_pass_on: Seats::new(),
            offered_as_stand_in: Default::default(),
            forwards: Forwards::default(),
            crossed: Told::default(),
            spread: Told::default(),
            bequests_offered: Seats::new(),
            supply: Supply::default(),
            leads: Vec::new(),
            leads_open: 0,
            retries: 0,
            cuts_sought: Vec::new(),
            retried_at: Time(0),
            sought_at_source: Seats::new(),
            overlapping: Vec::new(),
            requests: Vec::new(),
            cuts: Vec::new(),
            cut_checks: 0,
        }
    }

    pub(super) fn with(&mut self, peer: Peer) -> &mut Dealings {
        self.dealings.entry(peer).or_default()
    }

    pub(super) fn is_deaf(&self, peer: Peer) -> bool {
        self.dealings.get(&peer).is_some_and(|dealings| dealings.is_deaf)
    }

    /// What a peer says that it holds, under any value.
    pub(super) fn claimed_by(&self, peer: Peer) -> Seats {
        let claims = self.dealings.get(&peer).into_iter().flat_map(|dealings| dealings.claims.sets());
        claims.fold(Seats::new(), |all, seats| all.union(seats))
    }

    pub(super) fn wake_at(&mut self, time: Time) {
        self.due = Some(self.due.map_or(time, |due| due.min(time)));
    }

    /// What is counted, less the late votes that wait here for their wave and so are nobody's to miss yet.
    pub(super) fn public(&self, now: Time) -> Seats {
        let withheld = self.carried.iter().filter(|carried| carried.release > now);
        withheld.fold(self.count.seen().clone(), |seen, carried| seen.difference(&carried.message.seats))
    }
}

/// Takes one from a ration, and says whether there was one.
pub(super) fn spend(used: &mut usize, ration: usize) -> bool {
    *used += 1;
    *used <= ration
}
