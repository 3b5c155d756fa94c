//! A listening peer: a guest that links to a few nodes and records the votes that they put on the wire.
//!
//! The checker holds what it heard against those nodes' own traces, so a trace cannot leave out a forward.

use std::sync::Arc;

use baselines::gossip::codec::Gossiped;
use baselines::gossip::{GossipInput, GossipOutput, LOCAL, Topic};
use bytes::Bytes;
use chain::Network;
use check::record::{Entry, Micros, Strategy};
use node::Contact;
use node::Transport;
use protocol::wire::{Frame, Item, Want, WantKind};
use protocol::{Input, Message, Peer, Value};
use types::{NodeId, Seats, Slot};

use super::duties::Duties;
use super::observed::Observed;
use super::setup::Setup;
use super::{clock, transports};

/// A listener costs a node as much as any peer does, so only one node in this many has one.
const ONE_NODE_IN: usize = 16;
const MOST_NODES: usize = 4;
/// The listener's id, which no node or attacker has.
pub(super) const ID: u32 = u32::MAX;
/// Who it is to a node of the grid: the first of the named guests.
pub(super) const AS_GUEST: Peer = Peer::Guest(0);
/// How many times in a slot a lost link is dialled again.
const DIALS_PER_SLOT: u32 = 4;

struct Listener {
    setup: Arc<Setup>,
    duties: Arc<Duties>,
    nodes: Vec<Arc<Observed>>,
    links: Box<dyn Transport>,
    /// The last slot whose totals it has asked for.
    followed: Option<Slot>,
}

/// Listens to some of this host's nodes until it is cancelled.
pub(super) async fn listen(
    network: Arc<Network>,
    mut nodes: Vec<Arc<Observed>>,
    duties: Arc<Duties>,
) -> anyhow::Result<()> {
    let Some(setup) = nodes.first().map(|node| node.setup.clone()) else { return Ok(()) };
    let stays_honest = |id: &u32| setup.plan.nodes[*id as usize].hostile_from.is_none();
    let roster = 0..setup.plan.scenario.operators.listed();
    let chosen: Vec<u32> = roster.filter(stays_honest).step_by(ONE_NODE_IN).collect();
    nodes.retain(|node| chosen.contains(&node.id));
    nodes.truncate(MOST_NODES);
    if nodes.is_empty() {
        return Ok(());
    }

    let mut links = transports::for_guest(&setup, &network, setup.identity(ID), None)?;
    links.set_roster(nodes.iter().filter_map(|node| contact(&network, node.id)).collect());
    let mut listener = Listener { setup, duties, nodes, links, followed: None };
    listener.run().await;
    Ok(())
}

/// How to reach a node of the roster.
pub(super) fn contact(network: &Network, node: u32) -> Option<Contact> {
    network.roster.get(NodeId(node)).map(|entry| Contact::new(NodeId(node), entry))
}

impl Listener {
    async fn run(&mut self) {
        let topic = match self.setup.judged_as() {
            Strategy::Flat => Some(Topic::Votes),
            Strategy::Subnets => Some(Topic::Aggregates),
            _ => None,
        };
        if let Some(topic) = topic {
            self.links.send(LOCAL, &GossipOutput::Subscribe(topic).to_frame());
        }
        let over_datagrams = self.setup.sends_datagrams();
        let mut dial = tokio::time::interval(self.setup.plan.slot_length() / DIALS_PER_SLOT);
        loop {
            let input = tokio::select! {
                input = self.links.next_input() => input,
                _ = dial.tick() => {
                    self.nodes.iter().filter(|node| node.is_running()).for_each(|node| self.links.dial(NodeId(node.id)));
                    if over_datagrams {
                        self.follow_mergers().await;
                    }
                    continue;
                }
            };
            match input {
                Input::Frame(LOCAL, frame) => {
                    if let GossipInput::Message(peer, _, topic, bytes) = GossipInput::from_frame(&frame) {
                        self.on_gossip(peer, topic, &bytes).await;
                    }
                }
                Input::Frame(peer, bytes) => drop(self.on_frame(peer, &bytes).await),
                _ => {}
            }
        }
    }

    /// The core sends only what is asked for. Once a slot, asks each node for the committees that it merges.
    async fn follow_mergers(&mut self) {
        let Some(slot) = self.slot().filter(|slot| self.followed.replace(*slot) != Some(*slot)) else {
            return;
        };
        let view = self.duties.view(slot).await;
        for node in Vec::from_iter(self.nodes.iter().map(|node| NodeId(node.id))) {
            let merged =
                (0..).zip(&view.committees).filter(|(index, _)| view.topology().merges(node, *index));
            let wants = merged.map(|(committee, members)| {
                Item::Want(Want {
                    committee,
                    kind: WantKind::Follow,
                    wanted: members.all(),
                    loose: Seats::new(),
                })
            });
            self.say(Peer::Node(node), wants.collect());
        }
    }

    fn slot(&self) -> Option<Slot> {
        self.setup.spec.slot_at(std::time::Duration::from_micros(clock::now()))
    }

    fn say(&mut self, peer: Peer, items: Vec<Item>) {
        self.links.send(peer, &Frame { slot: self.slot().unwrap_or(Slot(0)), items }.encode());
    }

    async fn on_frame(&mut self, peer: Peer, bytes: &Bytes) -> Option<()> {
        let (at, frame) = (clock::now(), Frame::decode(bytes).ok()?);
        let values = self.values(frame.slot);
        for item in frame.items {
            match item {
                Item::Votes(subject, signature, form, delivery) => {
                    let value = values.iter().find(|value| value.name() == subject.value)?.clone();
                    let message = Message {
                        committee: subject.committee,
                        value,
                        seats: subject.seats,
                        signature,
                        form,
                    };
                    self.record(at, peer, &message, delivery.is_answer()).await;
                }
                Item::Digest(..) => self.say(peer, Vec::new()),
                _ => {}
            }
        }
        Some(())
    }

    async fn on_gossip(&mut self, peer: Peer, topic: Topic, bytes: &[u8]) -> Option<()> {
        let at = clock::now();
        let gossiped = match topic {
            Topic::Aggregates => Gossiped::aggregate(&self.setup.spec, bytes).ok()?,
            _ => Gossiped::vote(bytes).ok()?,
        };
        let value = Value::new(gossiped.data().clone());
        let (message, _) = gossiped.seat(&*self.duties.view(value.data.slot).await, value).ok()?;
        self.record(at, peer, &message, false).await;
        Some(())
    }

    fn values(&self, slot: Slot) -> Vec<Arc<Value>> {
        self.setup.plan.dev_chain().known_values(&self.setup.spec, slot).into_iter().map(Value::new).collect()
    }

    async fn record(&mut self, at: Micros, from: Peer, message: &Message, answer: bool) {
        let Some(node) = self.nodes.iter().find(|node| Peer::Node(NodeId(node.id)) == from) else { return };
        let (slot, committee) = (message.slot(), message.committee.into());
        let message = Box::new(evidence::message(message, &*self.duties.view(slot).await));
        node.record_at(at, Entry::Heard { listener: ID, slot: slot.0, committee, message, answer });
    }
}
