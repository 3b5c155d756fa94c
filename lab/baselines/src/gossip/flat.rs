//! `flat`: every single and batch goes to every node, on one topic.

use protocol::wire::{Delivery, Frame, Item, Subject, Want};
use protocol::{
    Aggregate, Claim, CommitteeIndex, Form, Input, Message, Misfit, Output, Peer, Point, Refusal,
    SignatureBytes, Source, Strategy, Time, Verdict,
};
use types::{NodeId, Slot};

use super::codec::Gossiped;
use super::digest::Digests;
use super::fetch::Fetcher;
use super::outbox::{Arrival, Via};
use super::peers::Peers;
use super::pool::{Fate, Pool, Verified};
use super::{GossipInput, GossipOutput, Judgement, LOCAL, Topic};

/// Roster nodes that each node dials. With as many dialling it, gossipsub has three times its mesh to pick from.
const DIALS: usize = 12;

/// EIP-8243 as drafted, under the unseen-vote rule.
#[derive(Debug)]
pub struct Flat<P> {
    pool: Pool<P>,
    fetcher: Fetcher<P>,
    digests: Digests,
}

impl<P: Point> Flat<P> {
    /// The core of a roster node, or of a builder if `me` is none. The seed picks its peers.
    pub fn new(me: Option<NodeId>, seed: u64) -> Self {
        let mut pool = Pool::new(Peers::new(me, seed));
        pool.outbox.gossip(GossipOutput::Subscribe(Topic::Votes));
        Flat { pool, fetcher: Fetcher::new(), digests: Digests::default() }
    }

    /// Acts on what has been verified, in the same instant.
    fn spread(&mut self, now: Time) {
        while let Some(Verified { arrival, point, fate }) = self.pool.next_verified() {
            match fate {
                Fate::Counted | Fate::Kept => self.fetcher.tally_changed(&arrival.message),
                Fate::Misfit(Misfit::Overlap) => {
                    self.fetcher.hold(now, &mut self.pool, arrival, point);
                    continue;
                }
                Fate::Misfit(misfit) => {
                    self.pool.refuse(now, &arrival, misfit.into());
                    continue;
                }
            }
            // Gossip carries no merge, and what a node fetches to catch up is news to nobody else.
            let old = arrival.via == Via::Answer && !self.digests.is_caught_up();
            if fate == Fate::Counted && arrival.message.form != Form::Merge && !old {
                self.pool.forward(&arrival, Topic::Votes);
            } else {
                self.pool.outbox.reply(arrival.from, arrival.via, Judgement::Ignore, Verdict::Counted);
            }
        }
    }

    fn frame(&mut self, now: Time, peer: Peer, bytes: &[u8]) -> Result<(), Refusal> {
        let Frame { slot, items } = Frame::decode(bytes).map_err(|_| Refusal::Malformed)?;
        let is_reply = items.iter().all(|item| matches!(item, Item::Offer(_)));
        let mut offers = Vec::new();
        for item in items {
            if let Item::Votes(Subject { committee, seats, .. }, ..)
            | Item::Offer(Subject { committee, seats, .. })
            | Item::Want(Want { committee, wanted: seats, .. }) = &item
                && let Some(open) = self.pool.calendar.slot(slot)
            {
                let committee = open.view.committee(*committee).ok_or(Refusal::Malformed)?;
                let form = if let Item::Votes(_, _, form, _) = &item { form } else { &Form::Merge };
                form.screen(seats, committee)?;
            }
            match item {
                Item::Votes(subject, signature, form, delivery) => {
                    match self.answer(peer, slot, subject, signature, form) {
                        Ok(arrival) if delivery == Delivery::Answer => self.pool.arrive(now, arrival),
                        other => {
                            let reason = other.err().unwrap_or(Refusal::OutOfTurn);
                            self.pool.turn_away(now, Source::Peer(peer), Via::Replied, Some(slot), reason);
                        }
                    }
                }
                Item::Want(want) => self.fetcher.asked_by(&mut self.pool, peer, slot, &want),
                Item::Offer(subject) => offers.push(subject),
                Item::Digest(salt, marks) => self.digests.reply(&mut self.pool, peer, slot, salt, &marks),
                _ => {}
            }
        }
        if let Some(open) = self.pool.calendar.slot(slot).filter(|_| is_reply) {
            self.digests.offered(now, open, peer, offers);
        }
        Ok(())
    }

    /// Votes on a link count only as an answer, which holds a vote that we asked this peer for.
    fn answer(
        &self,
        peer: Peer,
        slot: Slot,
        Subject { committee, value, seats }: Subject,
        signature: SignatureBytes,
        form: Form,
    ) -> Result<Arrival<P>, Refusal> {
        let open = self.pool.calendar.slot(slot).ok_or(Refusal::SlotOver)?;
        let value = open.value_named(&value).ok_or(Refusal::UnknownValue)?.clone();
        let (from, message) = (Source::Peer(peer), Message { committee, value, seats, signature, form });
        let duty = &open.duties[usize::from(committee)];
        let wanted = duty.asked_of(from, &message).any(|asked| !message.seats.is_disjoint(asked));
        let arrival =
            Arrival { from, via: Via::Answer, message: message.into(), trusted: None, aggregator: None };
        wanted.then_some(arrival).ok_or(Refusal::OutOfTurn)
    }

    fn advance(&mut self, now: Time) {
        self.pool.advance(now);
        self.spread(now);
    }
}

impl<P: Point> Strategy<P> for Flat<P> {
    fn handle(&mut self, now: Time, input: Input<P>) {
        self.advance(now);
        match input {
            Input::Slot(view) => {
                self.pool.peers.follow_roster(&view, |roster| vec![(roster.to_vec(), DIALS)]);
                self.pool.calendar.add_slot(view);
            }
            Input::AggregatorsWait
            | Input::Detoured(..)
            | Input::Forwarded(..)
            | Input::Leaving
            | Input::SentBeside { .. }
            | Input::Worked(_) => {}
            Input::Joined(node) => self.pool.peers.me = Some(node),
            Input::Value(value) => self.pool.calendar.add_value(value),
            Input::LinkUp(peer) => {
                self.fetcher.forget(&mut self.pool, peer);
                self.pool.peers.link_up(peer);
                self.digests.link_up(&mut self.pool, peer);
            }
            Input::LinkDown(peer) => {
                self.fetcher.forget(&mut self.pool, peer);
                self.pool.peers.link_down(peer);
            }
            Input::Frame(LOCAL, frame) => {
                if let GossipInput::Message(peer, id, topic, bytes) = GossipInput::from_frame(&frame) {
                    self.pool.gossiped(now, peer, Via::Gossip(id, topic), Gossiped::vote(&bytes));
                }
            }
            Input::Frame(peer, bytes) if self.pool.peers.is_linked(peer) => {
                if let Err(reason) = self.frame(now, peer, &bytes) {
                    self.pool.turn_away(now, Source::Peer(peer), Via::Replied, None, reason);
                }
            }
            Input::Submit(ticket, message, origin) => self.pool.submitted(now, ticket, message, origin),
            Input::Checked(outcomes) => self.pool.checked(now, outcomes),
            // A batch travels whole, as in the draft, so its membership is of no use ahead of it.
            Input::Announce(..) | Input::Frame(..) => {}
        }
        self.spread(now);
    }

    fn next_check(&mut self, now: Time) -> Option<Vec<Claim<P>>> {
        self.advance(now);
        self.pool.next_check(now)
    }

    fn poll(&mut self, now: Time) -> Option<Output<P>> {
        if self.pool.outbox.is_empty() {
            self.advance(now);
            self.digests.work(now, &mut self.pool, &mut self.fetcher);
            while self.fetcher.work(now, &mut self.pool) {
                self.spread(now);
            }
        }
        self.pool.outbox.pop()
    }

    fn next_wakeup(&self) -> Option<Time> {
        self.pool.next_wakeup().into_iter().chain(self.digests.next_wakeup(self.pool.is_busy())).min()
    }

    fn best(&self, slot: Slot, committee: CommitteeIndex) -> Vec<Aggregate<P>> {
        self.pool.best(slot, committee)
    }

    fn is_ready(&self) -> bool {
        self.digests.is_caught_up()
    }
}
