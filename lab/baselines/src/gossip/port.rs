//! What the gossip strategies need beyond links: gossipsub, and aggregators' signatures.
//!
//! A node knows of neither, and only passes frames between a core and its transport. So these requests and their
//! results travel as frames too, to and from [`LOCAL`].

use std::fmt;

use bytes::Bytes;
use protocol::{CommitteeIndex, Input, Output, Peer};
use serde::{Deserialize, Serialize};
use types::{Hash256, NodeId, SignatureBytes, Slot, Spec, ValidatorIndex};

/// The transport itself, as a peer. Guests are numbered from 0, so none has this number.
pub const LOCAL: Peer = Peer::Guest(u32::MAX);

/// How many subnets there are, as on Ethereum.
pub const SUBNETS: u8 = 64;

/// A gossipsub topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Judgement {
    /// Forward it.
    Accept,
    /// Drop it. An honest peer may have sent it.
    Ignore,
    /// Drop it. No honest peer would have sent it.
    Reject,
}

/// Input that only the gossip strategies take.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GossipInput {
    /// The first copy of a message. It goes no further until it is judged, which happens at most once.
    Message(#[serde(with = "PeerForm")] Peer, MessageId, Topic, Bytes),
    /// The selection proofs of this node's validators, in answer to [`Signing::ProveSelection`].
    Selection(Slot, Vec<(ValidatorIndex, SignatureBytes)>),
    /// An aggregator's signature over this root, in answer to [`Signing::SignAggregate`].
    Signed(Slot, Hash256, SignatureBytes),
    /// What became of each claim of [`Signing::Check`].
    Checked(Vec<Judgement>),
}

/// Output that only the gossip strategies give.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GossipOutput {
    /// Join a topic's mesh.
    Subscribe(Topic),
    /// Leave it.
    Unsubscribe(Topic),
    /// Send a message of our own.
    Publish(Topic, Bytes),
    /// The verdict on a message from this peer.
    Judge(#[serde(with = "PeerForm")] Peer, MessageId, Judgement),
    /// Work on aggregators' signatures.
    Signing(Signing),
}

/// A job on aggregators' signatures. Only `subnets` has any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Signing {
    /// Have each of the node's validators that has a duty in this slot sign the slot's number.
    ProveSelection(Slot),
    /// Have this aggregator sign this root of an `AggregateAndProof`.
    SignAggregate(Slot, ValidatorIndex, Hash256),
    /// Check these claims.
    Check(Vec<Received>),
}

/// A claim, and the peer that sent it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Received(#[serde(with = "PeerForm")] pub Peer, pub AggregatorClaim);

/// "This validator signed the slot's number, and then this aggregate."
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AggregatorClaim {
    /// The slot.
    pub slot: Slot,
    /// The validator.
    pub aggregator: ValidatorIndex,
    /// Its signature over the slot's number.
    pub selection_proof: SignatureBytes,
    /// The root of its `AggregateAndProof`.
    pub root: Hash256,
    /// Its signature over that.
    pub signature: SignatureBytes,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Peer")]
enum PeerForm {
    Node(NodeId),
    Guest(u32),
}

const OUR_OWN: &str = "these frames never leave the process";

impl GossipInput {
    /// Reads a frame from [`LOCAL`].
    pub fn from_frame(frame: &[u8]) -> Self {
        postcard::from_bytes(frame).expect(OUR_OWN)
    }
}

impl GossipOutput {
    /// The frame to send to [`LOCAL`].
    pub fn to_frame(&self) -> Bytes {
        postcard::to_stdvec(self).expect(OUR_OWN).into()
    }

    /// Reads a frame to [`LOCAL`].
    pub fn from_frame(frame: &[u8]) -> Self {
        postcard::from_bytes(frame).expect(OUR_OWN)
    }
}

impl<P> From<GossipInput> for Input<P> {
    fn from(input: GossipInput) -> Self {
        Input::Frame(LOCAL, postcard::to_stdvec(&input).expect(OUR_OWN).into())
    }
}

impl<P> From<GossipOutput> for Output<P> {
    fn from(output: GossipOutput) -> Self {
        Output::Send(LOCAL, output.to_frame())
    }
}
