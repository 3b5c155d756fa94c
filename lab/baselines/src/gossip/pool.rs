//! The way from arrival to count, which `flat` and `subnets` share.
//!
//! A message is placed in its slot, screened, queued in its sender's line, screened again, checked, and
//! counted if it still fits. Only then does the strategy hear of it, and decide where it goes next.

use std::collections::VecDeque;
use std::sync::Arc;

use protocol::{
    Aggregate, Claim, CommitteeIndex, Event, FairQueue, Message, Misfit, Origin, Outcome, Output, Peer,
    Point, Purpose, Refusal, Source, Ticket, Time, Verdict, VoteClaim,
};
use types::Slot;

use super::calendar::{Body, Calendar, Incoming};
use super::codec::{self, Gossiped};
use super::outbox::{Arrival, Outbox, Via, line_of};
use super::peers::Peers;
use super::{GossipOutput, Judgement, Received, Signing, Topic};

/// Messages in one joint check. The cost of each has stopped falling by then, and more would only wait longer.
const JOB: usize = 64;

/// Messages that one peer may have waiting: several seconds of checks, so more could not be in time.
const QUEUED_PER_PEER: usize = 8192;

/// The same for the API, through which a large operator may send a whole slot's singles at once.
const QUEUED_FROM_API: usize = 65_536;

/// A message whose signatures hold, and what became of it.
#[derive(Debug)]
pub(super) struct Verified<P> {
    pub(super) arrival: Arrival<P>,
    pub(super) point: P,
    pub(super) fate: Fate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fate {
    /// It added an unseen vote.
    Counted,
    /// It added none, but cuts a held sum finer, as we had asked.
    Kept,
    Misfit(Misfit),
}

#[derive(Debug)]
pub(super) struct Pool<P> {
    pub(super) calendar: Calendar<P>,
    pub(super) peers: Peers,
    pub(super) outbox: Outbox<P>,
    queue: FairQueue<Arrival<P>>,
    /// Messages that share a vote with one in the last job, and may need no check once that is counted.
    deferred: VecDeque<Arrival<P>>,
    checking: Vec<(Arrival<P>, Purpose)>,
    /// The two halves of that job's result, as far as they are in: the node's checker's, and the aggregators'.
    outcomes: Option<Vec<Outcome<P>>>,
    judgements: Option<Vec<Judgement>>,
    verified: VecDeque<Verified<P>>,
}

impl<P: Point> Pool<P> {
    pub(super) fn new(peers: Peers) -> Self {
        let (queue, deferred, checking, outcomes, judgements, verified) = Default::default();
        Pool {
            calendar: Calendar::new(),
            peers,
            outbox: Outbox::new(),
            queue,
            deferred,
            checking,
            outcomes,
            judgements,
            verified,
        }
    }

    /// Lets time pass. Comes before anything else in a turn, so that nothing is counted in an ended slot.
    pub(super) fn advance(&mut self, now: Time) {
        while let Some(ended) = self.calendar.advance(now) {
            let best =
                ended.duties.iter().zip(0..).flat_map(|(duty, index)| duty.count.best(index)).collect();
            self.outbox.push(Output::SlotOver(ended.view, best));
        }
        for incoming in self.calendar.unpark(now) {
            self.take_in(now, incoming);
        }
        for node in self.peers.due_dials(now) {
            self.outbox.push(Output::Dial(node));
        }
    }

    pub(super) fn next_wakeup(&self) -> Option<Time> {
        self.calendar.next_wakeup().into_iter().chain(self.peers.next_wakeup()).min()
    }

    pub(super) fn best(&self, slot: Slot, committee: CommitteeIndex) -> Vec<Aggregate<P>> {
        let duty = self.calendar.slot(slot).and_then(|slot| slot.duties.get(usize::from(committee)));
        duty.map_or_else(Vec::new, |duty| duty.count.best(committee).collect())
    }

    /// Whether more than one job is waiting for the checker.
    pub(super) fn is_busy(&self) -> bool {
        self.queue.len() > JOB
    }

    pub(super) fn gossiped(&mut self, now: Time, peer: Peer, via: Via, decoded: Result<Gossiped, Refusal>) {
        let from = Source::Peer(peer);
        match decoded {
            Ok(body) => {
                self.take_in(now, Incoming { from, via, body: Body::Gossiped(body.into()), since: now })
            }
            Err(reason) => self.turn_away(now, from, via, None, reason),
        }
    }

    pub(super) fn submitted(&mut self, now: Time, ticket: Ticket, message: Arc<Message>, origin: Origin<P>) {
        let (from, trusted) = match origin {
            Origin::Signer { point, .. } => (Source::Signer, Some(point)),
            Origin::Api => (Source::Api, None),
        };
        let body = Body::Submitted(message, trusted);
        self.take_in(now, Incoming { from, via: Via::Ticket(ticket), body, since: now });
    }

    fn take_in(&mut self, now: Time, incoming: Incoming<P>) {
        let (from, via, slot) = (incoming.from, incoming.via, incoming.data().slot);
        let seated = match self.calendar.place(incoming.data()) {
            Ok((view, value)) => incoming.seat(view, value),
            Err(reason) => match self.calendar.park(now, incoming) {
                Some(_) => Err(reason),
                None => return,
            },
        };
        match seated {
            Ok(arrival) => self.arrive(now, arrival),
            Err(reason) => self.turn_away(now, from, via, Some(slot), reason),
        }
    }

    /// Screens a message and queues it for its check.
    pub(super) fn arrive(&mut self, now: Time, arrival: Arrival<P>) {
        let (from, message) = (arrival.from, &arrival.message);
        let Some((_, duty)) = self.calendar.duty(message.slot(), message.committee) else {
            return self.refuse(now, &arrival, Refusal::SlotOver);
        };
        if !message.seats.is_subset(duty.count.seen()) {
            self.outbox.event(Event::Arrived { from, message: message.clone() });
        }
        match (duty.need(&arrival), arrival.trusted) {
            (Err(reason), _) => self.refuse(now, &arrival, reason),
            (Ok(need), Some(point)) => self.count(now, arrival, point, need.purpose),
            (Ok(_), None) => {
                let limit = if from == Source::Api { QUEUED_FROM_API } else { QUEUED_PER_PEER };
                if let Err(arrival) = self.queue.push(line_of(from), arrival, limit) {
                    self.refuse(now, &arrival, Refusal::OverQuota);
                }
            }
        }
    }

    pub(super) fn next_check(&mut self, now: Time) -> Option<Vec<Claim<P>>> {
        if !self.checking.is_empty() {
            return None;
        }
        let (mut claims, mut earlier) = (Vec::new(), std::mem::take(&mut self.deferred));
        while claims.len() < JOB && self.deferred.len() < JOB {
            let Some(arrival) = earlier.pop_front().or_else(|| Some(self.queue.pop()?.1)) else { break };
            if self.checking.iter().any(|(other, _)| share_a_vote(&other.message, &arrival.message)) {
                self.deferred.push_back(arrival);
                continue;
            }
            match self.claim(&arrival) {
                Ok((claim, purpose)) => {
                    let (from, message) = (arrival.from, arrival.message.clone());
                    self.outbox.event(Event::Checking { from, message, purpose });
                    self.checking.push((arrival, purpose));
                    claims.push(claim);
                }
                Err(reason) => self.refuse(now, &arrival, reason),
            }
        }
        self.deferred.append(&mut earlier);
        let received: Vec<_> =
            self.checking.iter().filter_map(|(arrival, _)| aggregator_of(arrival)).collect();
        self.judgements = received.is_empty().then(Vec::new);
        if !received.is_empty() {
            self.outbox.gossip(GossipOutput::Signing(Signing::Check(received)));
        }
        (!claims.is_empty()).then_some(claims)
    }

    fn claim(&mut self, arrival: &Arrival<P>) -> Result<(Claim<P>, Purpose), Refusal> {
        let message = &arrival.message;
        if matches!(arrival.from, Source::Peer(peer) if self.peers.is_banned(peer)) {
            return Err(Refusal::OverQuota);
        }
        let (view, duty) = self.calendar.duty(message.slot(), message.committee).ok_or(Refusal::SlotOver)?;
        let need = duty.need(arrival)?;
        duty.spend(arrival.from, &need);
        let known = need.known.filter(|known| !known.seats.is_empty());
        let claim = Claim {
            view: view.clone(),
            committee: message.committee,
            sender: arrival.from,
            vote: Some(VoteClaim { message: message.clone(), known }),
            seal: message.membership(),
        };
        Ok((claim, need.purpose))
    }

    pub(super) fn checked(&mut self, now: Time, outcomes: Vec<Outcome<P>>) {
        self.outcomes = Some(outcomes);
        self.finish_check(now);
    }

    pub(super) fn aggregators_checked(&mut self, now: Time, judgements: Vec<Judgement>) {
        self.judgements = Some(judgements);
        self.finish_check(now);
    }

    fn finish_check(&mut self, now: Time) {
        let Some(judgements) = self.judgements.take_if(|_| self.outcomes.is_some()) else { return };
        let (outcomes, mut judgements) = (self.outcomes.take().unwrap_or_default(), judgements.into_iter());
        assert_eq!(outcomes.len(), self.checking.len(), "each claim has one outcome");
        for ((arrival, purpose), outcome) in std::mem::take(&mut self.checking).into_iter().zip(outcomes) {
            let judgement =
                aggregator_of(&arrival).map(|_| judgements.next().expect("each claim has one judgement"));
            let outcome = match (outcome, judgement) {
                (_, Some(Judgement::Reject)) => Outcome::Invalid,
                (Outcome::Valid(_), Some(Judgement::Ignore)) => Outcome::Skipped,
                _ => outcome,
            };
            match outcome {
                Outcome::Valid(point) => self.count(now, arrival, point, purpose),
                Outcome::Invalid => self.refuse(now, &arrival, Refusal::BadSignature),
                Outcome::Skipped if arrival.message.signature == P::identity().to_bytes() => {
                    self.refuse(now, &arrival, Refusal::Identity);
                }
                Outcome::Skipped => self.refuse(now, &arrival, Refusal::OverQuota),
            }
        }
    }

    /// Counts a verified message if it fits, and leaves it for [`Pool::next_verified`].
    pub(super) fn count(&mut self, now: Time, arrival: Arrival<P>, point: P, purpose: Purpose) {
        let (from, message) = (arrival.from, arrival.message.clone());
        let (slot, committee) = (message.slot(), message.committee);
        let Some((_, duty)) = self.calendar.duty(slot, committee) else {
            return self.refuse(now, &arrival, Refusal::SlotOver);
        };
        if let Some(evidence) = duty.expose(&message) {
            self.outbox.push(Output::Evidence(evidence));
        }
        let fate = match duty.admit(&arrival, point) {
            Ok(()) => {
                self.outbox.event(Event::Accepted { from, message, answer: arrival.via == Via::Answer });
                self.outbox.push(Output::Grew(slot, committee));
                Fate::Counted
            }
            Err(Misfit::NothingNew) if purpose == Purpose::Asked && duty.is_cut_by(&message) => {
                duty.count.refine(&message, point, from);
                self.outbox.event(Event::Kept { from, message });
                Fate::Kept
            }
            Err(misfit) => Fate::Misfit(misfit),
        };
        self.verified.push_back(Verified { arrival, point, fate });
    }

    /// The next message that the strategy has to forward or refuse.
    pub(super) fn next_verified(&mut self) -> Option<Verified<P>> {
        self.verified.pop_front()
    }

    /// Sends a single or batch on, which has just been counted. It held an unseen vote, so it holds one that
    /// none of our earlier forwards did.
    pub(super) fn forward(&mut self, arrival: &Arrival<P>, topic: Topic) {
        let message = &arrival.message;
        let Some(slot) = self.calendar.slot(message.slot()) else { return };
        self.outbox.event(Event::Forwarded { to: Vec::new(), message: message.clone() });
        if !matches!(arrival.via, Via::Gossip(..))
            && let Some(bytes) = codec::encode_vote(message, &slot.view)
        {
            self.outbox.gossip(GossipOutput::Publish(topic, bytes));
        }
        self.outbox.reply(arrival.from, arrival.via, Judgement::Accept, Verdict::Counted);
    }

    /// Turns a message away. A submitter is told whether its votes count anyway, or which to send again.
    pub(super) fn refuse(&mut self, now: Time, arrival: &Arrival<P>, reason: Refusal) {
        let (from, via, message) = (arrival.from, arrival.via, &arrival.message);
        let verdict = match (reason, self.calendar.duty(message.slot(), message.committee)) {
            (Refusal::NothingNew, Some((_, duty))) if duty.count.holds(message) => Verdict::Counted,
            (Refusal::Overlap, Some((_, duty))) => {
                Verdict::Overlap(message.seats.difference(duty.count.seen()))
            }
            _ => return self.turn_away(now, from, via, Some(message.slot()), reason),
        };
        self.outbox.event(Event::Refused { from, slot: Some(message.slot()), reason });
        self.outbox.reply(from, via, Judgement::Ignore, verdict);
    }

    pub(super) fn turn_away(
        &mut self,
        now: Time,
        from: Source,
        via: Via,
        slot: Option<Slot>,
        reason: Refusal,
    ) {
        self.outbox.refuse(from, via, slot, reason);
        if let Source::Peer(peer) = from
            && reason.convicts()
            && let Some(until) = self.peers.ban(now, peer)
        {
            self.outbox.event(Event::Banned { peer, until });
            self.outbox.push(Output::Close(peer, until));
        }
    }
}

fn aggregator_of<P>(arrival: &Arrival<P>) -> Option<Received> {
    let Source::Peer(peer) = arrival.from else { return None };
    Some(Received(peer, (**arrival.aggregator.as_ref()?).clone()))
}

fn share_a_vote(one: &Message, other: &Message) -> bool {
    (one.committee, one.slot()) == (other.committee, other.slot()) && !one.seats.is_disjoint(&other.seats)
}
