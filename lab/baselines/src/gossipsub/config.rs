//! Gossipsub's parameters: the consensus spec's, but for what promise 2 asks.

use std::io;
use std::time::Duration;

use libp2p::gossipsub::{
    self, ConfigBuilder, DataTransform, IdentTopic, Message, MessageAuthenticity, MessageId, RawMessage,
    TopicHash, ValidationMode, WhitelistSubscriptionFilter,
};
use sha2::{Digest, Sha256};
use types::Spec;

use crate::gossip::{Baseline, Topic};

const HEARTBEAT: Duration = Duration::from_millis(700);

/// A signed aggregate without its bits takes under 500 bytes with 64 committees, and a batch less.
const MESSAGE_OVERHEAD: usize = 1536;

/// Messages waiting for one peer: a slot's worth on the largest network that `flat` can carry.
const QUEUED_PER_PEER: usize = 8192;

/// Gossipsub with snappy, and with no topics but ours.
pub(super) type Behaviour = gossipsub::Behaviour<Snappy, WhitelistSubscriptionFilter>;

/// Gossipsub for this baseline. `protocol` is its [`crate::links::protocol_name`].
pub(super) fn behaviour(spec: &Spec, baseline: Baseline, protocol: &str) -> Behaviour {
    let slot = spec.slot_duration();
    let mut config = ConfigBuilder::default();
    config
        .mesh_n(8)
        .mesh_n_low(6)
        .mesh_n_high(12)
        .heartbeat_interval(HEARTBEAT)
        .heartbeat_initial_delay(HEARTBEAT)
        .fanout_ttl(Duration::from_secs(60))
        .flood_publish(false)
        .validation_mode(ValidationMode::Anonymous)
        .validate_messages()
        .message_id_fn(|message| message_id(&message.topic, &message.data))
        // A message may wait for its verdict until its slot ends, and is refused unchecked after that.
        .history_length(slot.div_duration_f64(HEARTBEAT).ceil().max(6.0) as usize)
        .duplicate_cache_time(2 * slot.max(HEARTBEAT * 6))
        .connection_handler_queue_len(QUEUED_PER_PEER)
        // An aggregator's subnets change with every slot.
        .unsubscribe_backoff(Duration::from_secs(1));
    match baseline {
        // Its digests do the mending, so that everything it sends is in its trace.
        Baseline::Flat => config.history_gossip(0).gossip_retransimission(0),
        // No request is answered twice, and only with what was forwarded: that bounds the answers too.
        Baseline::Subnets => config.history_gossip(3).gossip_lazy(6).gossip_retransimission(1),
    };
    let config = config.build().expect("these constants are consistent");
    let topics = Topic::all().map(|topic| topic_name(protocol, topic).hash()).collect();
    let snappy = Snappy::new(spec);
    let (anonymous, filter) = (MessageAuthenticity::Anonymous, WhitelistSubscriptionFilter(topics));
    let behaviour = Behaviour::new_with_subscription_filter_and_transform(anonymous, config, filter, snappy);
    behaviour.expect("anonymous messages need no key")
}

pub(super) fn topic_name(protocol: &str, topic: Topic) -> IdentTopic {
    IdentTopic::new(format!("{protocol}/{topic}"))
}

/// Altair's: the first 20 bytes of a hash of the topic and the uncompressed content.
pub(super) fn message_id(topic: &TopicHash, data: &[u8]) -> MessageId {
    const VALID_SNAPPY: [u8; 4] = [1, 0, 0, 0];
    let topic = topic.as_str();
    let hash = Sha256::new().chain_update(VALID_SNAPPY).chain_update((topic.len() as u64).to_le_bytes());
    MessageId::new(&hash.chain_update(topic).chain_update(data).finalize()[..20])
}

/// Snappy's block format. Nothing longer than the longest valid message is unpacked.
pub struct Snappy {
    limit: usize,
}

impl Snappy {
    /// For the messages of this chain.
    pub fn new(spec: &Spec) -> Self {
        Snappy { limit: MESSAGE_OVERHEAD + spec.max_validators_per_committee as usize / 8 }
    }
}

impl DataTransform for Snappy {
    fn inbound_transform(&self, raw: RawMessage) -> io::Result<Message> {
        if raw.data.len() > 2 * self.limit || snap::raw::decompress_len(&raw.data)? > self.limit {
            return Err(io::Error::other("longer than any valid message"));
        }
        let data = snap::raw::Decoder::new().decompress_vec(&raw.data)?;
        Ok(Message { source: None, data, sequence_number: None, topic: raw.topic })
    }

    fn outbound_transform(&self, _: &TopicHash, data: Vec<u8>) -> io::Result<Vec<u8>> {
        Ok(snap::raw::Encoder::new().compress_vec(&data)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_message_that_unpacks_to_a_large_one_is_refused() {
        let (snappy, topic) = (Snappy { limit: 2000 }, TopicHash::from_raw("votes"));
        let round_trip = |data| {
            let data = snappy.outbound_transform(&topic, data).unwrap();
            let (source, sequence_number, signature, key, validated) = Default::default();
            let topic = topic.clone();
            snappy.inbound_transform(RawMessage {
                source,
                data,
                sequence_number,
                topic,
                signature,
                key,
                validated,
            })
        };
        assert_eq!(round_trip(vec![7; 2000]).unwrap().data, [7; 2000]);
        assert!(round_trip(vec![7; 2001]).is_err());
    }
}
