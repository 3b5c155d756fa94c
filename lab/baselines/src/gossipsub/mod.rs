//! Stock gossipsub, as `flat` and `subnets` use it.
//!
//! Messages are anonymous, compressed with snappy and named by their content, as on Ethereum. Gossipsub holds
//! each one back until the core has judged it. There is no peer scoring: the core bans a peer for the first
//! message that proves it at fault.

mod config;

use std::task::{Context, Poll, ready};
use std::time::Duration;

use bls::Signature;
use libp2p::PeerId;
use libp2p::gossipsub::{self, IdentTopic, MessageAcceptance, PublishError, TopicHash};
use node::Transport;
use node::{Contact, PeerInfo};
use protocol::{Input, Peer};
use rustc_hash::FxHashMap;
use tracing::debug;
use types::{NodeId, Spec};

use self::config::Behaviour;
pub use self::config::Snappy;
use crate::aggregators::Aggregators;
use crate::gossip::{Baseline, GossipInput, GossipOutput, Judgement, LOCAL, Topic};
use crate::links::{Event, Links, Setup};

/// Links with gossipsub on their connections. It answers to a core's frames for [`LOCAL`].
pub struct Pubsub {
    links: Links<Behaviour>,
    names: FxHashMap<Topic, IdentTopic>,
    topics: FxHashMap<TopicHash, Topic>,
    aggregators: Option<Aggregators>,
}

impl Pubsub {
    /// Starts with no roster and no topics. Needs a Tokio runtime.
    pub fn new(setup: Setup, baseline: Baseline, spec: &Spec) -> anyhow::Result<Self> {
        let names: FxHashMap<_, _> =
            Topic::all().map(|topic| (topic, config::topic_name(&setup.protocol, topic))).collect();
        let topics = names.iter().map(|(topic, name)| (name.hash(), *topic)).collect();
        let behaviour = config::behaviour(spec, baseline, &setup.protocol);
        Ok(Pubsub { links: Links::shared_with(setup, Some(behaviour))?, names, topics, aggregators: None })
    }

    pub(crate) fn serving(self, aggregators: Aggregators) -> Self {
        Pubsub { aggregators: Some(aggregators), ..self }
    }

    /// What the core needs to know of an event.
    fn receive(&mut self, event: gossipsub::Event) -> Option<GossipInput> {
        let gossipsub::Event::Message { propagation_source, message_id, message } = event else {
            return None;
        };
        let (id, topic) = (message_id.0.try_into().ok()?, *self.topics.get(&message.topic)?);
        Some(GossipInput::Message(self.links.peer_of(&propagation_source), id, topic, message.data.into()))
    }

    fn apply(&mut self, output: GossipOutput) {
        let sender =
            if let GossipOutput::Judge(peer, ..) = output { self.links.identity_of(peer) } else { None };
        let gossip = self.links.other().expect("the links were made with gossipsub");
        match output {
            GossipOutput::Subscribe(topic) => {
                gossip.subscribe(&self.names[&topic]).expect("the filter allows every topic of ours");
            }
            GossipOutput::Unsubscribe(topic) => drop(gossip.unsubscribe(&self.names[&topic])),
            GossipOutput::Publish(topic, bytes) => {
                let name = self.names[&topic].hash();
                match gossip.publish(name.clone(), bytes.to_vec()) {
                    Ok(_) => {}
                    // A peer's copy is being held back, and the core will find nothing new in it.
                    Err(PublishError::Duplicate) => {
                        judge(gossip, &config::message_id(&name, &bytes), None, Judgement::Accept);
                    }
                    Err(error) => debug!(%topic, %error, "a message was not published"),
                }
            }
            GossipOutput::Judge(_, id, judgement) => judge(gossip, &id.into(), sender, judgement),
            GossipOutput::Signing(job) => {
                self.aggregators.as_mut().expect("only a node's own core has aggregators").start(job);
            }
        }
    }
}

impl Transport for Pubsub {
    fn set_roster(&mut self, contacts: Vec<Contact>) {
        self.links.set_roster(contacts);
    }

    fn dial(&mut self, node: NodeId) {
        self.links.dial(node);
    }

    fn send(&mut self, peer: Peer, frame: &[u8]) {
        match peer {
            LOCAL => self.apply(GossipOutput::from_frame(frame)),
            _ => self.links.send(peer, frame),
        }
    }

    fn send_raw(&mut self, peer: Peer, bytes: &[u8]) {
        self.links.send_raw(peer, bytes);
    }

    fn close(&mut self, peer: Peer, ban: Duration) {
        self.links.close(peer, ban);
    }

    fn flush(&mut self) {
        self.links.flush();
    }

    fn poll_input(&mut self, cx: &mut Context<'_>) -> Poll<Input<Signature>> {
        if let Some(Poll::Ready(done)) = self.aggregators.as_mut().map(|aggregators| aggregators.poll(cx)) {
            return Poll::Ready(done.into());
        }
        Poll::Ready(match ready!(self.links.poll_event(cx)) {
            Event::Frame(peer, frame) => Input::Frame(peer, frame),
            Event::Up(peer) => Input::LinkUp(peer),
            Event::Down(peer, _) => Input::LinkDown(peer),
            Event::Other(event) => match self.receive(event) {
                Some(input) => input.into(),
                None => {
                    cx.waker().wake_by_ref();
                    return Poll::Pending;
                }
            },
        })
    }

    fn peers(&self) -> Vec<PeerInfo> {
        self.links.peers().collect()
    }
}

/// The sender only keeps the message from going back to it, so any other identity can stand for none.
fn judge(gossip: &mut Behaviour, id: &gossipsub::MessageId, sender: Option<PeerId>, judgement: Judgement) {
    let acceptance = match judgement {
        Judgement::Accept => MessageAcceptance::Accept,
        Judgement::Ignore => MessageAcceptance::Ignore,
        Judgement::Reject => MessageAcceptance::Reject,
    };
    gossip.report_message_validation_result(id, &sender.unwrap_or_else(PeerId::random), acceptance);
}
