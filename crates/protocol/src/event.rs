//! What a node tells of itself: the trace that metrics count and the checker judges.

use std::sync::Arc;

use types::{Seats, Slot};

use crate::{CommitteeIndex, Message, Peer, Refusal, Source, Time, Value};

/// Why a signature check is spent on a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// It holds an unseen vote.
    New,
    /// It answers our own request.
    Asked,
    /// It is a single or a batch that we are about to serve, and holds no unseen vote.
    Serve,
    /// It may prove an equivocation.
    Evidence,
}

/// Two verified messages that one validator should not both have signed.
#[derive(Clone, Debug)]
pub struct Evidence {
    /// The one that was counted.
    pub first: Arc<Message>,
    /// One that shares a validator with it, under another value, batcher or membership.
    pub second: Arc<Message>,
}

/// One step of a node's trace.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the variants say what their fields are")]
pub enum Event {
    /// A message that claims an unseen vote came in. Nothing is known of its signatures yet.
    Arrived { from: Source, message: Arc<Message> },
    /// It went to the checker.
    Checking { from: Source, message: Arc<Message>, purpose: Purpose },
    /// It is now counted. `answer` says that we had asked for it.
    Accepted { from: Source, message: Arc<Message>, answer: bool },
    /// A message with nothing unseen was verified and kept, since it cuts a held sum finer or is to be served.
    Kept { from: Source, message: Arc<Message> },
    /// It was pushed unasked. The same message may go to more peers later, and is still one forward.
    Forwarded { to: Vec<Peer>, message: Arc<Message> },
    /// We asked a peer for these votes: for one value, or with `None` for any.
    Asked { to: Peer, slot: Slot, committee: CommitteeIndex, value: Option<Arc<Value>>, want: Seats },
    /// A peer asked us for these votes.
    AskedBy { from: Peer, slot: Slot, committee: CommitteeIndex, value: Option<Arc<Value>>, want: Seats },
    /// We answered a peer's request.
    Answered { to: Peer, message: Arc<Message> },
    /// Something was not taken. The slot is the one that it named, if it got that far.
    Refused { from: Source, slot: Option<Slot>, reason: Refusal },
    /// A peer proved itself at fault.
    Banned { peer: Peer, until: Time },
}
