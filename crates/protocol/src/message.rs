//! What carries votes: singles, batches and merges.

use std::sync::Arc;

use tree_hash::Hash256;
use types::{AttestationData, Seat, Seats, Slot};

use crate::{Committee, CommitteeIndex, Refusal};

/// A compressed signature as it travels: not yet known to be a point, let alone valid.
pub type SignatureBytes = [u8; 96];

/// A value's root. Only values that the chain knows are counted, so a name is all that has to travel. It is the
/// whole root because two values with one name would make honest nodes take each other for forgers.
pub type ValueName = [u8; 32];

/// What a vote says.
#[derive(Debug, PartialEq, Eq)]
pub struct Value {
    /// The signed data.
    pub data: AttestationData,
    /// Its [root](AttestationData::root).
    pub root: Hash256,
}

impl Value {
    /// Names this data.
    pub fn new(data: AttestationData) -> Arc<Self> {
        Arc::new(Value { root: data.root(), data })
    }

    /// What it is called on the wire.
    pub fn name(&self) -> ValueName {
        self.root.0
    }
}

/// What makes a sum of votes a batch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct BatchProof {
    /// The batcher's seat.
    pub batcher: Seat,
    /// The sum of the members' seals.
    pub seal: SignatureBytes,
    /// The batcher's signature over the exact membership.
    pub batcher_signature: SignatureBytes,
}

/// A batch without its votes, which can be checked before anyone has voted.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Membership {
    /// The committee.
    pub committee: CommitteeIndex,
    /// The members.
    pub seats: Seats,
    /// Their seals, and the batcher's word.
    pub proof: Arc<BatchProof>,
}

/// How a message came to hold its votes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Form {
    /// One validator's own vote.
    Single,
    /// Co-located votes, summed by the batcher that they all sealed.
    Batch(Arc<BatchProof>),
    /// A sum made on the way, which proves only its votes.
    Merge,
}

/// Votes for one value in one duty, under one signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    /// The committee.
    pub committee: CommitteeIndex,
    /// What they voted for; it holds the slot.
    pub value: Arc<Value>,
    /// Who voted.
    pub seats: Seats,
    /// The sum of their signatures.
    pub signature: SignatureBytes,
    /// Single, batch or merge.
    pub form: Form,
}

/// What tells one forward from another. Colluders whose keys cancel can give different seats one signature, and a batch
/// has that of its merge.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Forward {
    /// The committee.
    pub committee: CommitteeIndex,
    /// Who voted.
    pub seats: Seats,
    /// The sum of their signatures.
    pub signature: SignatureBytes,
    /// Whether it is a merge.
    pub is_merge: bool,
}

impl From<&Message> for Forward {
    fn from(&Message { committee, ref seats, signature, ref form, .. }: &Message) -> Self {
        Self { committee, seats: seats.clone(), signature, is_merge: *form == Form::Merge }
    }
}

impl Message {
    /// The slot that the votes are for.
    pub fn slot(&self) -> Slot {
        self.value.data.slot
    }

    /// The membership, if this is a batch.
    pub fn membership(&self) -> Option<Membership> {
        let Form::Batch(proof) = &self.form else { return None };
        Some(Membership { committee: self.committee, seats: self.seats.clone(), proof: proof.clone() })
    }
}

impl Form {
    /// Checks all that can be said of a message without a signature check or any state.
    pub fn screen(&self, seats: &Seats, committee: &Committee) -> Result<(), Refusal> {
        if seats.is_empty() || seats.end().index() > committee.size() {
            return Err(Refusal::Malformed);
        }
        match self {
            Form::Single if seats.len() != 1 => Err(Refusal::Malformed),
            Form::Batch(proof) if seats.len() < 2 || !seats.contains(proof.batcher) => {
                Err(Refusal::Malformed)
            }
            Form::Batch(_) if committee.common_home(seats).is_none() => Err(Refusal::SpansHomes),
            _ => Ok(()),
        }
    }
}
