//! What a core says of itself, and what it gives its verifier.

use std::sync::Arc;

use check::record::{self, Bytes, Entry, Runs};
use protocol::{
    Aggregate, Claim, CommitteeIndex, Event, Evidence, Form, Message, Peer, Point, Purpose, SlotView, Source,
    Value,
};
use types::{AttestationData, Seats, Slot, ValidatorIndex};

/// One step of a core's trace. `view_of` finds a running slot's view; a step whose slot it does not know is reported as lost.
pub fn entry<V: AsRef<SlotView>>(
    event: &Event,
    guest_id: impl Fn(u32) -> u32,
    view_of: impl Fn(Slot) -> Option<V>,
) -> Entry {
    match step(event, guest_id, |it| Some(message(it, view_of(it.slot())?.as_ref())), runs) {
        Ok((slot, committee, event)) => Entry::Duty { slot, committee, event },
        Err(other) => other,
    }
}

/// The slot, committee and step of one event of a core, with messages and seats as `write` and `write_seats` give them.
/// One that is about no duty, or whose message cannot be written, comes as a whole entry, in place of an error.
///
/// `guest_id` gives the checker's id for a guest: a builder's own, or any id past the run's nodes.
#[expect(clippy::result_large_err, reason = "it is no error, and is used at once")]
pub fn step<'a, M, S>(
    event: &'a Event,
    guest_id: impl Fn(u32) -> u32,
    write: impl Fn(&'a Message) -> Option<M>,
    write_seats: impl Fn(&'a Seats) -> S,
) -> Result<(u64, u32, record::Event<M, S>), Entry> {
    use record::Event as Step;
    let id = |peer: &Peer| peer_id(*peer, &guest_id);
    let source = |from: &Source| match from {
        Source::Signer => record::Source::Signer,
        Source::Api => record::Source::Api,
        Source::Peer(peer) => record::Source::Peer(id(peer)),
    };
    let name = |value: &Option<Arc<Value>>| value.as_ref().map(|value| Bytes(value.name()));
    let about = |it: &'a Message, step: &dyn Fn(M) -> Step<M, S>| {
        Ok((it.slot().0, it.committee.into(), step(write(it).ok_or(Entry::Lost { count: 1 })?)))
    };
    match event {
        Event::Arrived { from, message } => {
            about(message, &|message| Step::Arrived { from: source(from), message })
        }
        Event::Checking { from, message, purpose } => {
            let purpose = match purpose {
                Purpose::New => record::Purpose::New,
                Purpose::Asked => record::Purpose::Asked,
                Purpose::Serve => record::Purpose::Serve,
                Purpose::Evidence => record::Purpose::Evidence,
            };
            about(message, &|message| Step::Checking { from: source(from), message, purpose })
        }
        Event::Accepted { from, message, answer } => {
            about(message, &|message| Step::Accepted { from: source(from), message, answer: *answer })
        }
        Event::Kept { from, message } => {
            about(message, &|message| Step::Kept { from: source(from), message })
        }
        Event::Forwarded { to, message } => {
            about(message, &|message| Step::Forwarded { to: to.iter().map(id).collect(), message })
        }
        Event::Answered { to, message } => about(message, &|message| Step::Answered { to: id(to), message }),
        Event::Asked { to, slot, committee, value, want } => Ok((
            slot.0,
            (*committee).into(),
            Step::Asked { to: id(to), value: name(value), wanted: write_seats(want) },
        )),
        Event::AskedBy { from, slot, committee, value, want } => {
            let step = Step::AskedBy { from: id(from), value: name(value), wanted: write_seats(want) };
            Ok((slot.0, (*committee).into(), step))
        }
        Event::Refused { from, reason, .. } => {
            Err(Entry::Refused { from: source(from), reason: <&str>::from(reason).into() })
        }
        Event::Banned { peer, until } => Err(Entry::Banned { peer: id(peer), until: until.0 }),
    }
}

/// Two messages of the slot of `view` that a core keeps as evidence.
pub fn equivocation(Evidence { first, second }: &Evidence, view: &SlotView) -> Entry {
    let event = record::Event::Evidence(Box::new([message(first, view), message(second, view)]));
    Entry::Duty { slot: view.slot.0, committee: second.committee.into(), event }
}

/// A job that the verifier was given.
pub fn verified<P>(claims: &[Claim<P>]) -> impl Iterator<Item = Entry> {
    let verification = |claim: &Claim<P>| match &claim.vote {
        Some(vote) => record::Verification::of(claim.committee.into(), &vote.message.signature),
        None => record::Verification { committee: claim.committee.into(), vote: None },
    };
    claims.chunk_by(|a, b| a.view.slot == b.view.slot).map(move |claims| Entry::Verified {
        slot: claims[0].view.slot.0,
        claims: claims.iter().map(verification).collect(),
    })
}

/// The checker's id for a peer.
pub fn peer_id(peer: Peer, guest_id: impl Fn(u32) -> u32) -> u32 {
    match peer {
        Peer::Node(node) => node.0,
        Peer::Guest(guest) => guest_id(guest),
    }
}

/// A message of the slot of `view`.
pub fn message(message: &Message, view: &SlotView) -> record::Message {
    record::Message {
        value: Bytes(message.value.name()),
        members: runs(&message.seats),
        signature: Bytes(message.signature),
        form: form(&message.form, message.committee, view),
    }
}

/// What a message of this committee claims to be.
pub fn form(form: &Form, committee: CommitteeIndex, view: &SlotView) -> record::Form {
    match form {
        Form::Single => record::Form::Single,
        Form::Merge => record::Form::Merge,
        Form::Batch(proof) => {
            let batcher = view.committee(committee).and_then(|it| it.validators().get(proof.batcher.index()));
            record::Form::Batch(Box::new(record::Sealed {
                batcher: batcher.copied().unwrap_or(ValidatorIndex(u32::MAX)).0,
                seal: Bytes(proof.seal),
                batcher_signature: Bytes(proof.batcher_signature),
            }))
        }
    }
}

/// A best aggregate, as read from a core.
pub fn aggregate<P: Point>(aggregate: &Aggregate<P>) -> record::Aggregate {
    record::Aggregate {
        committee: aggregate.committee.into(),
        data: vote_data(&aggregate.value.data),
        members: record::Members::Seats(runs(&aggregate.seats)),
        signature: Bytes(aggregate.point.to_bytes()),
    }
}

/// A set of seats.
pub fn runs(seats: &Seats) -> Runs {
    Runs::in_order(seats.runs().map(|run| u32::from(run.start.0)..u32::from(run.end.0)))
}

/// What a vote says.
pub fn vote_data(data: &AttestationData) -> record::VoteData {
    record::VoteData {
        slot: data.slot.0,
        index: data.index,
        beacon_block_root: Bytes(data.beacon_block_root.0),
        source_epoch: data.source.epoch,
        source_root: Bytes(data.source.root.0),
        target_epoch: data.target.epoch,
        target_root: Bytes(data.target.root.0),
    }
}
