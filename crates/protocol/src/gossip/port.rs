//! What the gossip strategies need from their driver beyond links: gossipsub, and an aggregator's signatures.

use std::fmt;

use bytes::Bytes;
use tree_hash::Hash256;
use types::{Slot, Spec, ValidatorIndex};

use crate::{CommitteeIndex, Peer, SignatureBytes};

/// How many subnets there are, as on Ethereum.
pub const SUBNETS: u8 = 64;

/// A gossipsub topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Topic {
    /// `flat`: every single and batch.
    Votes,
    /// `subnets`: the singles and batches of the committees that fall to one subnet.
    Subnet(u8),
    /// `subnets`: every aggregator's signed aggregate.
    Aggregates,
}

impl Topic {
    /// A duty's subnet: the consensus spec's `compute_subnet_for_attestation`.
    pub fn subnet(spec: &Spec, slot: Slot, committee: CommitteeIndex) -> Topic {
        let earlier = slot.0 % spec.slots_per_epoch * u64::from(spec.committees_per_slot);
        Topic::Subnet(((earlier + u64::from(committee)) % u64::from(SUBNETS)) as u8)
    }

    /// Every topic there is.
    pub fn all() -> impl Iterator<Item = Topic> {
        [Topic::Votes, Topic::Aggregates].into_iter().chain((0..SUBNETS).map(Topic::Subnet))
    }
}

impl fmt::Display for Topic {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Topic::Votes => write!(formatter, "votes"),
            Topic::Subnet(subnet) => write!(formatter, "beacon_attestation_{subnet}"),
            Topic::Aggregates => write!(formatter, "beacon_aggregate_and_proof"),
        }
    }
}

/// A hash of a message's topic and content.
pub type MessageId = [u8; 20];

/// What gossipsub is to do with a message that it holds back for us.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Judgement {
    /// Forward it.
    Accept,
    /// Drop it. An honest peer may have sent it.
    Ignore,
    /// Drop it. No honest peer would have sent it.
    Reject,
}

/// Input that only the gossip strategies take.
#[derive(Clone, Debug)]
pub enum GossipInput {
    /// The first copy of a message. It goes no further until it is judged, which happens at most once.
    Message(Peer, MessageId, Topic, Bytes),
    /// The selection proofs of this node's validators, in answer to [`GossipOutput::ProveSelection`].
    Selection(Slot, Vec<(ValidatorIndex, SignatureBytes)>),
    /// An aggregator's signature over this root, in answer to [`GossipOutput::SignAggregate`].
    Signed(Slot, Hash256, SignatureBytes),
}

/// Output that only the gossip strategies give.
#[derive(Clone, Debug)]
pub enum GossipOutput {
    /// Join a topic's mesh.
    Subscribe(Topic),
    /// Leave it.
    Unsubscribe(Topic),
    /// Send a message of our own.
    Publish(Topic, Bytes),
    /// The verdict on a message from this peer.
    Judge(Peer, MessageId, Judgement),
    /// Have each of the signer's validators that has a duty in this slot sign the slot's number.
    ProveSelection(Slot),
    /// Have this aggregator sign this root of an `AggregateAndProof`.
    SignAggregate(Slot, ValidatorIndex, Hash256),
}
