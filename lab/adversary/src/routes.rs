//! How to get a message looked at, under each strategy.
//!
//! On the grid, singles and batches go mostly to their home's mergers, and merges by the ways in `column`.
//! Under gossip they are published, a merge only if the lottery made a colluder an aggregator.

use std::time::Duration;

use baselines::gossip::codec::{aggregate_and_proof, encode_aggregate, encode_vote, is_aggregator};
use baselines::gossip::{GossipOutput, Topic};
use bytes::Bytes;
use check::record::Strategy;
use protocol::wire::{Delivery, Item, Subject};
use protocol::{CommitteeIndex, Form, Message, Output, Peer, Point, SignatureBytes, SlotView};
use rand::Rng;
use rand::seq::IndexedRandom;
use types::{NodeId, Seat, Seats, Slot};

use super::{Hand, Signable};

const REDIAL: Duration = Duration::from_millis(500);
/// An attacker with fewer victims than this dials more. A sybil has one connection.
const VICTIMS_WANTED: usize = 32;
/// Originals go to a rank drawn among twice this many more than a row's mergers. Beyond the mergers, anyone will do.
const SPARES: usize = 2;
/// Each ticket is a signature, and the attacker has other things to do.
const LOTTERY_TICKETS: usize = 256;

impl<P: Point> Hand<'_, P> {
    /// Dials one more target, if it has too few.
    pub(super) fn seek_victims(&mut self) {
        let (wanted, now) = (if self.agent.is_sybil { 1 } else { VICTIMS_WANTED }, self.now);
        self.agent.dialled.retain(|_, at| now.since(*at) < REDIAL);
        if self.reaches_anyone() || self.victims().len() + self.agent.dialled.len() >= wanted {
            return;
        }
        let (roster_size, rng) = (self.agent.conspiracy.roster_size, &mut self.agent.rng);
        let node = match &self.window.targets {
            Some(targets) => targets.choose(rng).copied().filter(|node| *node < roster_size),
            None => Some(rng.random_range(0..roster_size)),
        };
        node.and_then(|node| self.reach(NodeId(node)));
    }

    /// The link to a target. If there is none, it is dialled for next time.
    pub(super) fn reach(&mut self, node: NodeId) -> Option<Peer> {
        let peer = Some(Peer::Node(node)).filter(|peer| self.is_target(*peer))?;
        if self.reaches_anyone() || self.knowledge.links.contains(&peer) {
            return Some(peer);
        }
        if !self.agent.dialled.contains_key(&node) {
            self.agent.dialled.insert(node, self.now);
            self.agent.outbox.push_back(Output::Dial(node));
        }
        None
    }

    /// Sends messages of one duty and form to the same place, and counts them as `what`.
    pub(super) fn deliver(&mut self, what: &'static str, messages: &[Message]) {
        let is_merge = messages[0].form == Form::Merge;
        let sent = match self.agent.conspiracy.strategy {
            Strategy::Flat | Strategy::Subnets if !is_merge => {
                messages.iter().all(|it| self.publish(it, self.view()))
            }
            Strategy::Subnets => messages.iter().all(|merge| self.publish_aggregate(merge)),
            Strategy::Flat => self.push_merges(messages).is_some(),
            _ if is_merge => self.send_merges(messages).is_some(),
            _ => self.push_to_home(messages).is_some(),
        };
        messages.iter().filter(|_| sent).for_each(|_| self.count(what));
    }

    /// Sends messages of one duty and form to this victim, by a way on which it will look at them.
    pub(super) fn deliver_to(&mut self, to: Peer, what: &'static str, messages: &[Message]) {
        if self.gossips() {
            return self.deliver(what, messages);
        }
        let first = &messages[0];
        if first.form == Form::Merge {
            self.offer(to, first);
        }
        let way_in = match first.form {
            Form::Merge => self.way_in(to, first),
            _ => Some(Delivery::Urgent),
        };
        way_in.inspect(|delivery| self.push(to, messages, *delivery));
        messages.iter().for_each(|_| self.count(what));
    }

    pub(super) fn is_row_mate(&self, peer: Peer) -> bool {
        let row_of = |node| self.view().topology().row_of(node);
        matches!(peer, Peer::Node(node) if row_of(node) == row_of(self.agent.node))
    }

    /// A victim that is likely to check a single or batch of these seats.
    pub(super) fn gatherer(&mut self, committee: CommitteeIndex, seats: &Seats) -> Option<Peer> {
        let (topology, home) = (self.view().topology(), self.committee(committee).home(seats.first()?));
        let rank = self.draw(2 * (topology.mergers_per_row() + SPARES));
        // The rest of the column gathers, and anyone else carries.
        if rank >= topology.mergers_per_row() {
            return self.victim_in(committee);
        }
        let ranked = topology.ranking(home, committee).nth(rank).filter(|_| !self.agent.is_sybil);
        ranked.and_then(|node| self.reach(node)).or_else(|| self.victim())
    }

    fn push_to_home(&mut self, messages: &[Message]) -> Option<()> {
        let to = self.gatherer(messages[0].committee, &messages[0].seats)?;
        self.push(to, messages, Delivery::Urgent);
        Some(())
    }

    /// `flat` takes a merge only on a link, as an answer.
    fn push_merges(&mut self, merges: &[Message]) -> Option<()> {
        let (committee, way) = (merges[0].committee, self.draw(8));
        if let Some(asker) = self.asker(committee).filter(|_| way < 3) {
            self.push(asker, merges, Delivery::Answer);
            return Some(());
        }
        let to = self.victim()?;
        match way {
            0..6 if self.merges(committee) => self.push(to, merges, Delivery::Urgent),
            0..6 => self.offer(to, &merges[0]),
            6 => self.push(to, merges, Delivery::Urgent),
            _ => self.push(to, merges, Delivery::Answer),
        }
        Some(())
    }

    /// Says that it holds these votes, and keeps the merge for when they are asked for.
    pub(super) fn offer(&mut self, to: Peer, merge: &Message) {
        self.send(to, merge.slot(), vec![Item::Offer(subject(merge))]);
        self.memory.bait.insert((to, merge.committee), merge.clone());
    }

    /// A peer has asked for votes: it gets the bait that it was offered.
    pub(super) fn asked(&mut self, by: Peer, committee: CommitteeIndex) {
        if self.is_target(by) {
            self.memory.askers.insert((committee, by));
        }
        if let Some(bait) = self.memory.bait.remove(&(by, committee)) {
            self.push(by, &[bait], Delivery::Answer);
            self.count("offers taken up");
        }
    }

    pub(super) fn push(&mut self, to: Peer, messages: &[Message], delivery: Delivery) {
        self.send(to, messages[0].slot(), messages.iter().map(|it| votes(it, delivery)).collect());
    }

    /// Whether votes travel over gossipsub.
    pub(super) fn gossips(&self) -> bool {
        self.agent.conspiracy.gossips()
    }

    /// Publishes a single or batch whose seats are those of `view`.
    pub(super) fn publish(&mut self, message: &Message, view: &SlotView) -> bool {
        let topic = self.topic(message.slot(), message.committee);
        encode_vote(message, view).is_some_and(|bytes| self.publish_bytes(topic, bytes))
    }

    pub(super) fn topic(&self, slot: Slot, committee: CommitteeIndex) -> Topic {
        let conspiracy = &self.agent.conspiracy;
        match conspiracy.strategy {
            Strategy::Subnets => Topic::subnet(&conspiracy.spec, slot, committee),
            _ => Topic::Votes,
        }
    }

    /// Gossipsub picks the peers, so a scenario's targets make no difference here.
    pub(super) fn publish_bytes(&mut self, topic: Topic, bytes: Bytes) -> bool {
        self.agent.outbox.push_back(GossipOutput::Publish(topic, bytes).into());
        !self.knowledge.links.is_empty()
    }

    fn publish_aggregate(&mut self, merge: &Message) -> bool {
        let Some((seat, ticket)) = self.aggregator(merge.committee) else { return false };
        let unsigned = aggregate_and_proof(&self.agent.conspiracy.spec, self.view(), merge, seat, ticket);
        let root = unsigned.root(&self.agent.conspiracy.spec);
        let signature = self.sign(merge.committee, &Seats::one(seat), Signable::Aggregate(root));
        self.publish_bytes(Topic::Aggregates, encode_aggregate(&unsigned, signature.to_bytes()))
    }

    fn aggregator(&mut self, committee: CommitteeIndex) -> Option<(Seat, SignatureBytes)> {
        if let Some(drawn) = self.memory.aggregators.get(&committee) {
            return *drawn;
        }
        let drawn = self.colluders(committee).iter().take(LOTTERY_TICKETS).find_map(|seat| {
            let ticket =
                self.sign(committee, &Seats::one(*seat), Signable::Selection(self.view().slot)).to_bytes();
            is_aggregator(self.committee(committee), &ticket).then_some((*seat, ticket))
        });
        self.memory.aggregators.insert(committee, drawn);
        drawn
    }
}

pub(super) fn votes(message: &Message, delivery: Delivery) -> Item {
    Item::Votes(subject(message), message.signature, message.form.clone(), delivery)
}

pub(super) fn subject(message: &Message) -> Subject {
    Subject { committee: message.committee, value: message.value.name(), seats: message.seats.clone() }
}
