//! The requests that peers have made, and whose turn it is to be answered.
//!
//! Answers are made only when the uplink has room, from what is held then, so none goes stale in a queue. The peer that
//! has cost the least goes first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use types::Seats;

use super::answer::{Answer, Grain};
use super::budget::{Account, Fund, REQUEST};
use super::io::{Io, Scene, votes};
use super::outbox::Turn;
use super::peers::Peers;
use super::quotas::{WANTS_PER_DUTY, spend};
use crate::wire::{Delivery, Want, WantKind};
use crate::{CommitteeIndex, Event, Message, Peer, Refusal, Time};

#[derive(Debug)]
struct Request {
    /// Less what has been answered.
    want: Want,
    /// Only a request to follow outlasts this.
    expires: Time,
    is_new: bool,
    /// The seats of the last answer, if it was a patch. The next holds them again, in case that one is lost.
    last: Seats,
    stuck: Seats,
}

/// One peer's dealings with us in one duty.
#[derive(Debug, Default)]
struct Dealings {
    requests: Vec<Request>,
    wants: usize,
    answers: usize,
    /// The answers that it has not asked for again, and so must not get again.
    sent: Vec<Arc<Message>>,
}

#[derive(Debug, Default)]
struct Asker {
    duties: BTreeMap<CommitteeIndex, Dealings>,
    account: Account,
    rested_at: Time,
    /// Whether it has asked anew or waits for a cut, and so should not wait for more votes.
    is_urgent: bool,
    due: Option<Time>,
}

#[derive(Debug, Default)]
pub(super) struct Server {
    askers: FxHashMap<Peer, Asker>,
    /// For each committee, who has a request open.
    open: FxHashMap<CommitteeIndex, Vec<Peer>>,
    woken: FxHashSet<CommitteeIndex>,
    fund: Fund,
    due: Option<Time>,
}

impl Server {
    pub(super) fn take(&mut self, from: Peer, want: Want, scene: &Scene, now: Time) -> Result<(), Refusal> {
        let asker = self
            .askers
            .entry(from)
            .or_insert_with(|| Asker { account: Account::new(from, scene), ..Asker::default() });
        let dealings = asker.duties.entry(want.committee).or_default();
        if !spend(&mut dealings.wants, WANTS_PER_DUTY)
            || !self.fund.charge(&mut asker.account, REQUEST, scene, now)
        {
            return Err(Refusal::OverQuota);
        }
        let open = self.open.entry(want.committee).or_default();
        if dealings.requests.is_empty() {
            open.push(from);
        }
        dealings.sent.retain(|sent| sent.seats.is_disjoint(&want.wanted));
        // Time for a cut, which may take two tries.
        let expires = scene.times.deadline.max(now + 2 * (scene.times.far + scene.times.round(now)));
        let mut request = Request { want, expires, is_new: true, last: Seats::new(), stuck: Seats::new() };
        let is_replaced = |old: &mut Request| match (old.want.kind, request.want.kind) {
            (WantKind::Only, WantKind::Only) => old.want.wanted == request.want.wanted,
            (old, new) => old != WantKind::Only && new != WantKind::Only,
        };
        if dealings
            .requests
            .extract_if(.., is_replaced)
            .filter(|old| old.want.kind == WantKind::Follow)
            .count()
            > 0
        {
            request.want.kind = WantKind::Follow;
        }
        dealings.requests.push(request);
        asker.is_urgent = true;
        (asker.due, self.due) = (Some(now), Some(self.due.unwrap_or(now).min(now)));
        Ok(())
    }

    /// A duty's pool has changed, so there may be more to say.
    pub(super) fn wake(&mut self, committee: CommitteeIndex, now: Time) {
        // Once is enough, until somebody has been served.
        if !self.woken.insert(committee) {
            return;
        }
        for peer in self.open.get(&committee).into_iter().flatten() {
            if let Some(asker) = self
                .askers
                .get_mut(peer)
                .filter(|it| it.duties[&committee].requests.iter().any(Request::stands))
            {
                let due = *asker.due.get_or_insert(asker.rested_at.max(now));
                self.due = Some(self.due.unwrap_or(due).min(due));
            }
        }
    }

    /// Has every request for the rest answered once more, with whatever has come since.
    pub(super) fn renew_all(&mut self, now: Time) {
        for asker in self.askers.values_mut() {
            let requests = asker.duties.values_mut().flat_map(|dealings| &mut dealings.requests);
            for request in requests.filter(|request| request.want.kind == WantKind::Rest) {
                (request.is_new, asker.is_urgent, asker.due, self.due) = (true, true, Some(now), Some(now));
            }
        }
    }

    pub(super) fn next_due(&self) -> Option<Time> {
        self.due
    }

    /// For each open request of a duty, its asker and the votes that need a cut.
    pub(super) fn stuck(&self, committee: CommitteeIndex, now: Time) -> impl Iterator<Item = (Peer, &Seats)> {
        let askers = self.open.get(&committee).into_iter().flatten().map(|peer| (*peer, &self.askers[peer]));
        // A cut is dear, so none is made for a stranger, or for one who has had its share.
        let askers = askers.filter(|(peer, asker)| {
            asker.account.is_within_allowance() && (matches!(peer, Peer::Node(_)) || peer.is_named_guest())
        });
        let requests = askers
            .flat_map(move |(peer, it)| it.duties[&committee].requests.iter().map(move |it| (peer, it)));
        requests
            .filter(move |(_, it)| !it.stuck.is_empty() && now < it.expires)
            .map(|(peer, it)| (peer, &it.stuck))
    }

    /// Answers those that are due, while the uplink keeps up. `has_totals` says whether it is time for any but exact
    /// answers, and `extra` how much longer than a wave followers wait. Returns the committees in which a request is stuck.
    pub(super) fn serve<P>(
        &mut self,
        has_totals: bool,
        extra: Duration,
        mut answer: impl FnMut(&Want, &Seats, Grain, &Peers) -> Answer,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Vec<CommitteeIndex> {
        let (now, mut stuck) = (io.now, Vec::new());
        self.woken.clear();
        let is_due = |(_, asker): &(&Peer, &mut Asker)| asker.due.is_some_and(|due| due <= now);
        let mut due: Vec<_> = self.askers.iter_mut().filter(is_due).collect();
        due.sort_unstable_by_key(|(peer, asker)| (asker.account.spent, **peer));
        for (peer, asker) in due {
            if io.outbox.backlog() > scene.times.tick() {
                asker.due = Some(now + scene.times.tick() / 2);
                continue;
            }
            if !std::mem::take(&mut asker.is_urgent) && now < asker.rested_at + extra {
                asker.due = Some(now + scene.times.tick());
                continue;
            }
            asker.due = None;
            for (committee, dealings) in asker.duties.iter_mut().filter(|(_, it)| !it.requests.is_empty()) {
                let mut pay = |bytes| self.fund.charge(&mut asker.account, bytes, scene, now);
                let sent = dealings.serve(*peer, has_totals, &mut answer, &mut pay, scene, io);
                if sent > 0 {
                    asker.rested_at = now + scene.times.wave(now);
                }
                if dealings.requests.is_empty() {
                    self.open.entry(*committee).or_default().retain(|other| other != peer);
                } else if dealings.requests.iter().any(|request| !request.stuck.is_empty()) {
                    stuck.push(*committee);
                    asker.is_urgent = true;
                    asker.rested_at = asker.rested_at.min(now + scene.times.wave(now) / 2);
                }
            }
        }
        self.due = self.askers.values().filter_map(|asker| asker.due).min();
        stuck
    }
}

impl Dealings {
    /// Returns how many answers it sent.
    fn serve<P>(
        &mut self,
        to: Peer,
        has_totals: bool,
        answer: &mut impl FnMut(&Want, &Seats, Grain, &Peers) -> Answer,
        pay: &mut impl FnMut(usize) -> bool,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> usize {
        let (before, now) = (self.answers, io.now);
        // Until its cells are out, a merger gives originals to nobody, since they could be used to spoil those.
        let is_due = |it: &Request| {
            has_totals
                || (it.want.kind == WantKind::Only
                    && (now > scene.times.third + scene.times.tick()
                        || !scene.place.i_merge(it.want.committee)
                        || scene.place.row_of(to) == Some(scene.place.row)))
        };
        // A builder's own clock may be ahead.
        let is_due = |it: &Request| is_due(it) && (matches!(to, Peer::Node(_)) || now >= scene.times.third);
        for request in self.requests.iter_mut().filter(|it| it.stands() && is_due(it)) {
            let grain = request.grain(to, scene);
            let again = if io.now < scene.times.deadline { &request.last } else { &Seats::new() };
            let Answer { messages, stuck, patch } = answer(&request.want, again, grain, &io.peers);
            if !messages.is_empty() {
                request.last = patch;
            }
            (request.stuck, request.is_new) = (stuck, false);
            // Promise 2 keeps answers under the committee's size.
            let quota = scene.committee(request.want.committee).size().max(2) - 1;
            for message in messages {
                if self.sent.contains(&message) {
                    if message.seats.is_disjoint(&request.stuck) {
                        request.want.wanted.remove(&message.seats);
                    }
                    continue;
                }
                if !pay(104 + (3 * message.seats.run_count()).min(message.seats.end().index() / 8)) {
                    break;
                }
                request.want.wanted.remove(&message.seats.difference(&request.stuck));
                if spend(&mut self.answers, quota) {
                    io.outbox.put(to, scene.slot(), &votes(&message, Delivery::Answer), Turn::Repair);
                    io.trace(Event::Answered { to, message: message.clone() });
                    self.sent.push(message);
                }
            }
        }
        self.requests.retain(|request| match request.want.kind {
            WantKind::Follow => true,
            WantKind::Rest if now < scene.times.last_word => true,
            _ => now < request.expires && request.stands(),
        });
        self.answers - before
    }
}

impl Request {
    /// Whether it is to be answered as soon as there is more to say.
    fn stands(&self) -> bool {
        self.want.kind == WantKind::Follow || self.is_new || !self.stuck.is_empty()
    }

    fn grain(&self, asker: Peer, scene: &Scene) -> Grain {
        let is_merger = scene.place.merger_for(asker, self.want.committee).is_some();
        match self.want.kind {
            _ if scene.place.me.is_none() => Grain::Originals,
            WantKind::Only => Grain::Pieces,
            _ if is_merger => Grain::Subtrees,
            _ => Grain::Total,
        }
    }
}
