//! Carries the [inquiry](crate::inquiry)'s questions and answers between the transport and the parts that make them.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use chain::PeerId;
use futures::FutureExt;
use net::{Quota, Rate};
use protocol::{CommitteeIndex, Peer, PeerHealth, PeerState, Time};
use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;
use signer::PeersTime;
use tokio::sync::oneshot;
use tokio::time::{Instant, Sleep, sleep_until};
use types::{NodeId, Slot};

use super::publisher::Publisher;
use crate::history::room;
use crate::identity::Identity;
use crate::inquiry::closing::{Closing, compared_slot};
use crate::inquiry::relay::{self, Relay};
use crate::inquiry::{
    Answer, Ask, Asker, Lately, Question, Replies, Room, Route, Share, Subject, WIDEST_GAP, sure_uptime,
};
use crate::{Contact, Handle, Inquiry, Transport};

/// Bytes of answers to one peer. An honest one needs a few hundred in an epoch, or 3 for each of many scattered keys.
const ANSWERS: Rate = Rate { per_second: 64 << 10, burst: 256 << 10 };
/// What the smallest answer counts as, and so does the check of one that this peer has relayed.
const LEAST_ANSWER: usize = 1 << 10;
/// So many questions of each peer are answered in a slot though the share is used up: a comparison's, and an inquiry's.
const OWED_ANSWERS: usize = 2;
/// Among how many nodes relays are sought.
const CANDIDATES: usize = 16;
/// How this node names itself while it is off the roster. No guest has that number.
const OWN_GUEST: Peer = Peer::Guest(u32::MAX);

pub(super) struct Inquiries {
    handle: Handle,
    identity: Identity,
    roster: FxHashMap<NodeId, PeerId>,
    asker: Asker,
    lately: Lately,
    /// The roster nodes that had left the core unanswered at the last slot's end.
    silent: Vec<NodeId>,
    pub(super) closing: Closing,
    relay: Relay,
    pub(super) share: Share,
    /// The core's frames that the share has yet to be told of.
    pub(super) frames: usize,
    /// How many datagrams each peer's questions have caused in this slot.
    caused: FxHashMap<Peer, usize>,
    /// The comparisons of peers for whom the running slot is over already.
    early: FxHashMap<Peer, Vec<u8>>,
    /// Emptied in each turn, which reads a bounded number of datagrams.
    received: Vec<(Peer, Inquiry)>,
    /// Of the peers that were answered lately.
    spent: FxHashMap<Peer, Quota>,
    began: Instant,
    alarm: Option<Pin<Box<Sleep>>>,
}

impl Inquiries {
    pub(super) fn new(handle: Handle, identity: Identity) -> Self {
        let (spec, (roster, relay, received, spent, alarm)) = (handle.chain().spec(), Default::default());
        let asker = Asker::new(spec, room(spec.slots_per_epoch as usize));
        let (share, began) = (Share::new(spec.slot_duration()), Instant::now());
        let (closing, frames, caused, early) = Default::default();
        Self {
            lately: Lately::new(spec),
            silent: Vec::new(),
            handle,
            identity,
            roster,
            asker,
            closing,
            relay,
            share,
            frames,
            caused,
            early,
            received,
            spent,
            began,
            alarm,
        }
    }

    pub(super) fn begin(
        &mut self,
        subject: Subject,
        client: oneshot::Sender<Arc<Replies>>,
        transport: &dyn Transport,
    ) {
        let ended = self.handle.chain().spec().slot_start(subject.slot + 1);
        let (age, us) = (self.handle.clock().unix_time().saturating_sub(ended), self.own_name());
        let subject =
            Subject { awaited_guests: self.lately.guests(self.epoch_began(subject.slot)), ..subject };
        let departed = subject.departed.clone();
        let (on_it_then, roster) = (subject.roster.clone(), &self.roster);
        let guests = || {
            let joined = roster.keys().filter(|node| on_it_then.binary_search(node).is_err());
            let peers = transport.peers().into_iter().filter(|it| matches!(it.peer, Peer::Guest(_)));
            let peers = peers.map(|it| (it.peer, it.identity)).chain([(us, self.handle.peer_id())]);
            let with_ids = peers.map(|(peer, identity)| (peer, departed.get(&identity).copied()));
            let known = with_ids.filter(|(peer, id)| id.is_some() || peer.is_named_guest() || *peer == us);
            known.chain(joined.map(|node| (Peer::Node(*node), None))).collect()
        };
        self.asker.ask((self.began.elapsed(), age), subject, guests, client);
    }

    /// When the slot's epoch did, by the steady clock.
    fn epoch_began(&self, slot: Slot) -> Duration {
        let spec = self.handle.chain().spec();
        let age = self
            .handle
            .clock()
            .unix_time()
            .saturating_sub(spec.slot_start(spec.first_slot(spec.epoch_of(slot))));
        self.began.elapsed().saturating_sub(age)
    }

    /// Adds the nodes that were lately heard. An asker that takes no list of them is told of one that has fallen silent.
    fn with_heard(&self, answer: Answer, takes_list: bool) -> Answer {
        let began = self.epoch_began(answer.question.slot);
        if takes_list {
            return Answer { heard: Some(self.lately.all(began)), ..answer };
        }
        let lost = self.silent.iter().copied().filter(|node| self.lately.contains(*node, began));
        Answer { lost: lost.choose(&mut rand::rng()), ..answer }
    }

    pub(super) fn set_roster(&mut self, contacts: &[Contact]) {
        self.roster = contacts.iter().map(|contact| (contact.node, contact.identity)).collect();
        self.share.nodes = contacts.len();
    }

    /// Takes what has come. Ready if there is something to [`send`](Self::send).
    pub(super) fn poll(&mut self, transport: &mut dyn Transport, cx: &mut Context<'_>) -> Poll<()> {
        self.received.extend(std::iter::from_fn(|| transport.take_inquiry()));
        let now = self.began.elapsed();
        let due = self.asker.next_due(now).into_iter().chain(self.closing.next_due()).min();
        if due.is_some_and(|due| due <= now) || !self.received.is_empty() {
            return Poll::Ready(());
        }
        self.alarm = due.map(|due| Box::pin(sleep_until(self.began + due)));
        self.alarm.as_mut().map_or(Poll::Pending, |alarm| alarm.poll_unpin(cx))
    }

    /// Writes down the witness's new names, and sends what is due.
    ///
    /// The core must have been drained at `now`, so that the witness has all votes of the slots that have ended.
    pub(super) fn send(&mut self, now: Time, publisher: &mut Publisher, transport: &mut dyn Transport) {
        let (us, steady) = (self.own_name(), self.began.elapsed());
        let (now, uptime) = (now.since(Time(0)), self.handle.0.started.elapsed());
        let node = self.handle.clone();
        let unwritten = node.0.witness.lock().take_unwritten();
        unwritten.iter().for_each(|(slot, names)| node.recent().keep_names(*slot, names));
        self.share.spend(std::mem::take(&mut self.frames), steady);
        let (estranged, running) = (publisher.estranged.first(), node.chain().spec().slot_at(now));
        let answer = |question, peers| {
            // An asker keeps its first answer, which must have the names that are on the disk.
            if node.0.is_restoring.load(Relaxed) {
                return None;
            }
            let times = (now, sure_uptime(now, uptime, peers));
            node.0.witness.lock().answer(question, times, estranged)
        };
        for (from, inquiry) in std::mem::take(&mut self.received) {
            let peers = self.handle.peers_time();
            let reply = match inquiry {
                Inquiry::Question(bytes) => self.on_question(from, bytes, running, |it| answer(it, peers)),
                Inquiry::Answer(bytes) => self.on_answer(from, bytes),
            };
            if let Some((to, inquiry)) = reply {
                *self.caused.entry(from).or_default() += self.share.spend_on(&inquiry, steady);
                transport.send_inquiry(to, inquiry);
            }
        }
        self.closing.take_refusals(|since| node.0.admission.refused_since((self.began + since).into_std()));
        self.closing.ask(steady, |node, question| {
            let inquiry = Inquiry::Question(Route::join(None, question));
            self.share.spend_on(&inquiry, steady);
            transport.send_inquiry(Peer::Node(node), inquiry);
        });
        while let Some((slot, compared)) = self.closing.next_result(steady) {
            publisher.compared(slot, compared);
        }
        while let Some(Ask { to, question, relays }) =
            self.asker.next_question(steady, self.share.room(steady), |node| called_by(&self.handle, node))
        {
            let mut send = |to, route| {
                let inquiry = Inquiry::Question(Route::join(route, &question.encode_for_heard()));
                self.share.spend_on(&inquiry, steady);
                transport.send_inquiry(to, inquiry)
            };
            if to == us {
                // A node that is the whole roster has only its own clock.
                let peers = Some(self.handle.peers_time()).filter(|it| matches!(it, PeersTime::Told(_)));
                let own = answer(question, peers.unwrap_or(PeersTime::Told(now)));
                if let Some(own) = own.map(|it| self.with_heard(it, true)) {
                    self.asker.take(us, &own);
                }
                continue;
            }
            send(to, None);
            if let Peer::Node(witness) = to {
                let asker = node.node_id().unwrap_or(Route::GUEST);
                relays.into_iter().for_each(|relay| send(Peer::Node(relay), Some(Route { asker, witness })));
            }
        }
    }

    /// Answers it, or passes it on.
    fn on_question(
        &mut self,
        from: Peer,
        bytes: Vec<u8>,
        running: Option<Slot>,
        answer: impl Fn(Question) -> Option<Answer>,
    ) -> Option<(Peer, Inquiry)> {
        let (us, now) = (self.own_name(), self.began.elapsed());
        let (route, question) = Route::split(&bytes)?;
        if self.share.room(now) == Room::None && self.caused.get(&from) >= Some(&OWED_ANSWERS) {
            return None;
        }
        // Only roster nodes relay, and two builders have nothing to ask each other.
        if matches!(from, Peer::Guest(_))
            && (us == OWN_GUEST || route.is_some_and(|it| Peer::Node(it.witness) == us))
        {
            return None;
        }
        if let Some(route) = route.filter(|route| Peer::Node(route.witness) != us) {
            let passes = self.relay.passes_question(from, route, now);
            return passes.then_some((Peer::Node(route.witness), Inquiry::Question(bytes)));
        }
        self.spent.entry(from).or_default().wait(ANSWERS, 0, now).is_zero().then_some(())?;
        let mut answer = match compared_slot(question).filter(|_| route.is_none()) {
            Some(slot) if Some(slot) < running => {
                let ended = self.handle.chain().spec().slot_start(slot + 1);
                match from {
                    _ if ended + WIDEST_GAP < self.handle.clock().unix_time() => {}
                    Peer::Node(node) => self.lately.heard(node, now),
                    guest => self.lately.heard_guest(guest, now),
                }
                self.closing.answer(slot, question)
            }
            Some(_) => {
                self.early.insert(from, bytes);
                return None;
            }
            None => self
                .with_heard(answer(Question::decode(question)?)?, Question::asks_for_heard(question))
                .encode(),
        };
        if route.is_some() {
            answer = relay::sign(&self.identity, self.handle.chain().spec(), &answer);
        }
        self.spent.entry(from).or_default().charge(ANSWERS, answer.len().max(LEAST_ANSWER) as u64, now);
        Some((from, Inquiry::Answer(Route::join(route, &answer))))
    }

    /// Takes it, or passes it on.
    fn on_answer(&mut self, from: Peer, bytes: Vec<u8>) -> Option<(Peer, Inquiry)> {
        let (witness, answer) = match Route::split(&bytes)? {
            (None, answer) => (from, answer),
            (Some(route), _) if route.asker != self.handle.node_id().unwrap_or(Route::GUEST) => {
                let asker = self.relay.asker_of(Some(route).filter(|it| from == Peer::Node(it.witness))?)?;
                return Some((asker, Inquiry::Answer(bytes)));
            }
            (Some(Route { witness, .. }), signed) => {
                let (now, quota) = (self.began.elapsed(), self.spent.entry(from).or_default());
                let may_check = matches!(from, Peer::Node(_))
                    && self.asker.awaits(Peer::Node(witness))
                    && quota.spend(ANSWERS, LEAST_ANSWER as u64, now);
                let identity = self.roster.get(&witness).filter(|_| may_check)?;
                (Peer::Node(witness), relay::verify(identity, self.handle.chain().spec(), signed)?)
            }
        };
        match (compared_slot(answer), witness) {
            (Some(slot), Peer::Node(node)) if witness == from => {
                if self.closing.has_just_begun(slot, self.began.elapsed()) {
                    self.lately.heard(node, self.began.elapsed());
                }
                self.closing.take(node, slot, answer)
            }
            _ => self.asker.take(witness, &Answer::decode(answer)?),
        }
        None
    }

    /// Turns to the questions that came early, and forgets the quotas that are full again.
    pub(super) fn slot_over(&mut self, peers: &[PeerHealth]) {
        let silent = |it: &PeerHealth| match (it.peer, it.state) {
            (Peer::Node(node), PeerState::Silent) => Some(node),
            _ => None,
        };
        self.silent = peers.iter().filter_map(silent).collect();
        self.received.extend(self.early.drain().map(|(from, bytes)| (from, Inquiry::Question(bytes))));
        self.caused.clear();
        let now = self.began.elapsed();
        self.spent.retain(|_, quota| !quota.wait(ANSWERS, ANSWERS.burst - 1, now).is_zero());
    }

    fn own_name(&self) -> Peer {
        self.handle.node_id().map_or(OWN_GUEST, Peer::Node)
    }
}

/// The first of a node's row for some committee, and then of any row. It brings its votes to those that it can reach.
fn called_by(handle: &Handle, node: NodeId) -> Vec<NodeId> {
    let (us, Some(view)) = (handle.node_id(), handle.0.views.borrow().last().cloned()) else {
        return Vec::new();
    };
    let (topology, committee) = (view.topology(), rand::random_range(0..view.committees.len().max(1)));
    let row =
        topology.row_of(node).into_iter().flat_map(|row| topology.ranking(row, committee as CommitteeIndex));
    let mut nodes = Vec::new();
    for other in row.chain(topology.rows().iter().flatten().copied()).take(CANDIDATES) {
        nodes.extend((Some(other) != us && !nodes.contains(&other)).then_some(other));
    }
    nodes
}
