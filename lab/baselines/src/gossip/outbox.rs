//! Output that waits for the driver, and the one reply that each arrival is owed.

use std::collections::VecDeque;
use std::sync::Arc;

use protocol::{Event, Message, Output, Peer, Refusal, Source, Ticket, Verdict};
use types::Slot;

use super::{AggregatorClaim, GossipOutput, Judgement, MessageId, Topic};

/// The way by which a message came, which is also the way to reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Via {
    /// Gossipsub, which holds it back until it is judged.
    Gossip(MessageId, Topic),
    /// The signer or the API.
    Ticket(Ticket),
    /// A link, in answer to our request.
    Answer,
    /// Nobody is waiting for a reply.
    Replied,
}

/// A well-formed message for a running slot and a known value.
#[derive(Clone, Debug)]
pub(super) struct Arrival<P> {
    pub(super) from: Source,
    pub(super) via: Via,
    pub(super) message: Arc<Message>,
    /// Its signature, if our own signer made it, so that it needs no check.
    pub(super) trusted: Option<P>,
    /// Who vouches for it, if it is an aggregator's aggregate.
    pub(super) aggregator: Option<Arc<AggregatorClaim>>,
}

/// Holds what one turn produced; the driver empties it in every turn.
#[derive(Debug)]
pub(super) struct Outbox<P>(VecDeque<Output<P>>);

impl<P> Outbox<P> {
    pub(super) fn new() -> Self {
        Outbox(VecDeque::new())
    }

    pub(super) fn push(&mut self, output: Output<P>) {
        self.0.push_back(output);
    }

    pub(super) fn pop(&mut self) -> Option<Output<P>> {
        self.0.pop_front()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn event(&mut self, event: Event) {
        self.push(Output::Event(event));
    }

    pub(super) fn gossip(&mut self, output: GossipOutput) {
        self.push(output.into());
    }

    /// Tells gossipsub or the submitter what became of a message.
    pub(super) fn reply(&mut self, from: Source, via: Via, judgement: Judgement, verdict: Verdict) {
        match (via, from) {
            (Via::Gossip(id, _), Source::Peer(peer)) => self.gossip(GossipOutput::Judge(peer, id, judgement)),
            (Via::Ticket(ticket), _) => self.push(Output::Verdict(ticket, verdict)),
            _ => {}
        }
    }

    pub(super) fn refuse(&mut self, from: Source, via: Via, slot: Option<Slot>, reason: Refusal) {
        self.event(Event::Refused { from, slot, reason });
        let judgement = if reason.convicts() { Judgement::Reject } else { Judgement::Ignore };
        self.reply(from, via, judgement, Verdict::Refused(reason));
    }
}

/// The line in which a sender waits. Identities off the roster are free, so they all share one.
pub(super) fn line_of(sender: Source) -> Source {
    match sender {
        Source::Peer(Peer::Guest(_)) => Source::Peer(Peer::Guest(0)),
        other => other,
    }
}
