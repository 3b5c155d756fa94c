//! Stock gossipsub, as `flat` and `subnets` use it.
//!
//! Messages are anonymous, compressed with snappy and named by their content, as on Ethereum. Gossipsub holds
//! each one back until the core has judged it. There is no peer scoring: the core bans a peer for the first
//! message that proves it at fault.

mod config;

use libp2p::PeerId;
use libp2p::gossipsub::{self, IdentTopic, MessageAcceptance, PublishError, TopicHash};
use protocol::gossip::{GossipInput, GossipOutput, Judgement, Topic};
use rustc_hash::FxHashMap;
use tracing::debug;

pub use self::config::{Behaviour, Snappy, behaviour};
use crate::links::Links;

/// Translates between a core and the gossipsub behaviour of its [`Links`].
pub struct Pubsub {
    names: FxHashMap<Topic, IdentTopic>,
    topics: FxHashMap<TopicHash, Topic>,
}

impl Pubsub {
    /// For the network and strategy with this [`protocol_name`](crate::protocol_name).
    pub fn new(protocol: &str) -> Self {
        let names: FxHashMap<_, _> = Topic::all().map(|topic| (topic, topic_name(protocol, topic))).collect();
        Pubsub { topics: names.iter().map(|(topic, name)| (name.hash(), *topic)).collect(), names }
    }

    /// What the core needs to know of an event.
    pub fn receive(&self, links: &mut Links, event: gossipsub::Event) -> Option<GossipInput> {
        let gossipsub::Event::Message { propagation_source, message_id, message } = event else {
            return None;
        };
        let (id, topic) = (message_id.0.try_into().ok()?, *self.topics.get(&message.topic)?);
        Some(GossipInput::Message(links.peer_of(&propagation_source), id, topic, message.data.into()))
    }

    /// Does what the core asks of gossipsub. What it asks of the signer is not done here.
    pub fn apply(&self, links: &mut Links, output: &GossipOutput) {
        let sender = if let GossipOutput::Judge(peer, ..) = output { links.identity_of(*peer) } else { None };
        let Some(gossip) = links.gossip() else { return };
        match output {
            GossipOutput::Subscribe(topic) => {
                gossip.subscribe(&self.names[topic]).expect("the filter allows every topic of ours");
            }
            GossipOutput::Unsubscribe(topic) => drop(gossip.unsubscribe(&self.names[topic])),
            GossipOutput::Publish(topic, bytes) => {
                let name = self.names[topic].hash();
                match gossip.publish(name.clone(), bytes.to_vec()) {
                    Ok(_) => {}
                    // A peer's copy is being held back, and the core will find nothing new in it.
                    Err(PublishError::Duplicate) => {
                        judge(gossip, &config::message_id(&name, bytes), None, Judgement::Accept);
                    }
                    Err(error) => debug!(%topic, %error, "a message was not published"),
                }
            }
            GossipOutput::Judge(_, id, judgement) => judge(gossip, &id.into(), sender, *judgement),
            GossipOutput::ProveSelection(_) | GossipOutput::SignAggregate(..) => {}
        }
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

fn topic_name(protocol: &str, topic: Topic) -> IdentTopic {
    IdentTopic::new(format!("{protocol}/{topic}"))
}
