//! What happened at one node: its own trace, and what was done to it and seen of it from outside.

#![expect(missing_docs, reason = "each variant's comment explains its fields")]

use std::borrow::Cow;
use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use super::{Bitlist, Bytes, Micros, NodeId, Runs, Signature, Slot, ValueName, VoteData};

/// One thing that happened at one node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// When, in true time. For a request, when it was sent.
    pub at: Micros,
    /// What.
    pub entry: Entry,
}

/// The kinds of record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// From the node's trace: something that it did for one duty.
    Duty { slot: Slot, committee: u32, event: Event },
    /// From the trace: a connection opened (`up`) or closed.
    Link { peer: NodeId, up: bool },
    /// From the trace: it turned a message away.
    Refused { from: Source, reason: Cow<'static, str> },
    /// From the trace: it banned a peer.
    Banned { peer: NodeId, until: Micros },
    /// The recorder dropped `count` records. This fails the run.
    Lost { count: u64 },
    /// What the launcher did to the process, or saw it do.
    Process(Process),
    /// A request to the node's signer, or its outcome.
    Signer(Box<Signing>),
    /// The disk beneath the signer's database completed a sync. A disk that records one records them all.
    Synced,
    /// From a tap on the core: for the first time in this life, the node says that it is ready.
    Ready,
    /// A message posted to the node's API, and the reply.
    Submitted(Box<Submission>),
    /// One slot's aggregates as a builder got them.
    Read(Box<Reading>),
    /// The node put this on the wire: a listening peer got it, or a tap saw it leave for that peer.
    Heard { listener: NodeId, slot: Slot, committee: u32, message: Box<Message>, answer: bool },
    /// From a tap on the wire: a roster peer's message with these seats came to the node.
    Received { from: NodeId, slot: Slot, committee: u32, value: ValueName, members: Runs },
    /// From a tap on the verifier: the claims of one job.
    Verified { slot: Slot, claims: Box<[Verification]> },
    /// One of the node's own running totals, and the same as measured. Of all the pairs that were read in the
    /// slot this is the closest, since the two cannot be read at one instant.
    Counted { slot: Slot, counter: Counter, claimed: u64, measured: u64 },
    /// What a slot cost. Records for one slot add up.
    Cost(Box<Cost>),
    /// As an attacker of this `kind`, it sent `count` more things of the sort `what`.
    Attacked { kind: Cow<'static, str>, what: Cow<'static, str>, count: u64 },
    /// The node gave nothing at two-thirds slot, and had an excuse, so the launcher reads it again now.
    ReadAgain,
}

/// A step in handling one duty. Whoever keeps many may name its messages and seats in a shorter way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event<M = Message, S = Runs> {
    /// A message came that claims an unseen vote.
    Arrived { from: Source, message: M },
    /// Its signatures went to the checker.
    Checking { from: Source, message: M, purpose: Purpose },
    /// It was counted. `answer`: it came in reply to this node's request.
    Accepted { from: Source, message: M, answer: bool },
    /// A verified message that only cuts a held sum finer: an answer, or a single or batch that it is about to serve.
    Kept { from: Source, message: M },
    /// Pushed unasked. Sending the same message to more peers later is still one forward.
    Forwarded { to: Vec<NodeId>, message: M },
    /// This node asked a peer for votes: for one value, or with `None` for any.
    Asked { to: NodeId, value: Option<ValueName>, wanted: S },
    /// A peer asked this node for votes.
    AskedBy { from: NodeId, value: Option<ValueName>, wanted: S },
    /// This node answered a peer's request.
    Answered { to: NodeId, message: M },
    /// It kept these two as evidence of an equivocation.
    Evidence(Box<[M; 2]>),
}

impl<M, S> Event<M, S> {
    /// The same step, with its messages and seats in another form.
    pub fn map<N, T>(self, mut form: impl FnMut(M) -> N, seats: impl FnOnce(S) -> T) -> Event<N, T> {
        match self {
            Self::Arrived { from, message } => Event::Arrived { from, message: form(message) },
            Self::Checking { from, message, purpose } => {
                Event::Checking { from, message: form(message), purpose }
            }
            Self::Accepted { from, message, answer } => {
                Event::Accepted { from, message: form(message), answer }
            }
            Self::Kept { from, message } => Event::Kept { from, message: form(message) },
            Self::Forwarded { to, message } => Event::Forwarded { to, message: form(message) },
            Self::Asked { to, value, wanted } => Event::Asked { to, value, wanted: seats(wanted) },
            Self::AskedBy { from, value, wanted } => Event::AskedBy { from, value, wanted: seats(wanted) },
            Self::Answered { to, message } => Event::Answered { to, message: form(message) },
            Self::Evidence(pair) => Event::Evidence(Box::new(pair.map(form))),
        }
    }
}

/// One claim that the verifier was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Verification {
    pub committee: u32,
    /// How the votes' signature begins; `None` for a membership that is checked ahead of its votes.
    pub vote: Option<Bytes<8>>,
}

impl Verification {
    /// The claim that this is the signature of some votes of the committee.
    pub fn of(committee: u32, signature: &[u8]) -> Self {
        Self { committee, vote: Some(Bytes::padded(signature)) }
    }
}

/// What a node counts about itself, and shows in its metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Counter {
    BytesSent,
    FramesSent,
    CpuUs,
    SignaturesChecked,
    Accepted,
    Forwards,
    Answers,
}

impl Counter {
    /// All of them.
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;
}

/// Where a message came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    /// The node's own embedded signer.
    Signer,
    /// The HTTP API.
    Api,
    /// A peer. Any id past the run's nodes is a stranger: a listener or a made-up identity.
    Peer(NodeId),
}

/// Why a message is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// It holds an unseen vote.
    New,
    /// The node asked for it.
    Asked,
    /// The node is about to serve it.
    Serve,
    /// It may prove an equivocation.
    Evidence,
}

/// A vote-carrying message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub value: ValueName,
    /// Seats: see [`Registered`](super::Registered).
    pub members: Runs,
    pub signature: Signature,
    pub form: Form,
}

/// The signature alone tells nearly all messages apart, and is far shorter than the members.
impl Hash for Message {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.signature.hash(state);
    }
}

/// What a message claims to be.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Form {
    Single,
    Batch(Box<Sealed>),
    Merge,
}

/// What makes a batch a batch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sealed {
    /// A validator index, not a seat.
    pub batcher: u32,
    /// The sum of the members' seals.
    pub seal: Signature,
    /// The batcher's signature over the membership.
    pub batcher_signature: Signature,
}

/// A change in the state of a node's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Process {
    /// Spawned, for the first time or again. Timed before any record of the new life.
    Started,
    /// Killed by a fault.
    Killed,
    Paused,
    Resumed,
    /// Ended by the launcher, because the run is over.
    Stopped,
    /// Ended though nobody ended it. This fails the run.
    Died,
}

/// A request to a signer, or its outcome for some of the validators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signing {
    pub what: Signable,
    /// Validator indices: who signs, or for a membership, who is in it.
    pub validators: Runs,
    pub step: SigningStep,
}

/// What a signer signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Signable {
    Vote(VoteData),
    Seal { slot: Slot, committee: u32, batcher: u32 },
    Membership { slot: Slot, committee: u32, batcher: u32 },
}

/// How far a request to sign has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SigningStep {
    /// Recorded, and flushed, before the signer sees the request.
    Asked,
    /// The signature left the signer: the sum over `validators`, or the batcher's for a membership.
    Released(Signature),
    /// With the signer's reason.
    Refused(Cow<'static, str>),
}

/// A message posted to the API. An unsealed bundle has the form [`Form::Merge`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    pub slot: Slot,
    pub committee: u32,
    pub message: Message,
    /// When the reply came, or the client gave up.
    pub replied: Micros,
    /// The HTTP status for this message; `None` if there was no reply.
    pub status: Option<u16>,
    /// The reply's words, if it was a refusal.
    pub error: String,
}

/// One slot's best aggregates: read at two-thirds slot, and twice after its end by the node's clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub slot: Slot,
    /// When the reply came.
    pub replied: Micros,
    pub aggregates: Vec<Aggregate>,
    /// What a restarted node lists beside a best aggregate, because the two overlap in part.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub overlapping: Vec<Aggregate>,
}

/// A best aggregate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aggregate {
    pub committee: u32,
    pub data: VoteData,
    pub members: Members,
    pub signature: Signature,
}

/// Who is in a best aggregate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Members {
    /// As served over HTTP, by committee position.
    Bits(Bitlist),
    /// As a simulator reads them from the core.
    Seats(Runs),
}

/// What one slot cost a node, as measured and not as the node counts it. Each writer fills in what it knows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cost {
    pub slot: Slot,
    pub bytes_sent: Option<u64>,
    /// Writes and datagrams, each counted once for each [`Cost::FRAME_BYTES`] begun.
    pub frames_sent: Option<u64>,
    pub cpu_us: Option<u64>,
    /// What it cost to shape the node's datagrams, which is not in `cpu_us`.
    pub shaper_cpu_us: Option<u64>,
    pub signatures_checked: Option<u64>,
    /// The largest counts, rather than the sum.
    pub rss_bytes: Option<u64>,
    /// The most resident memory that it shared with no other process. Here too the largest counts.
    pub own_memory_bytes: Option<u64>,
}

impl Cost {
    /// The most that one frame holds.
    pub const FRAME_BYTES: usize = 1_280;
}
