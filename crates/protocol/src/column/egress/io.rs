//! The parts' one way out: frames, the trace, and outputs for the driver.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use types::{NodeId, Slot};

use super::limiter::Limiter;
use super::outbox::{Outbox, Turn};
use crate::column::policy::BAN_SLOTS;
use crate::column::watch::{Clock, Memory, Peers};
use crate::wire::{Delivery, Item, Subject};
use crate::{Event, Form, Message, Output, Peer, Point, Refusal, SignatureBytes, Source, Time};

/// What outlasts a slot.
pub(crate) struct Io<P> {
    pub(crate) now: Time,
    pub(crate) peers: Peers,
    pub(crate) clock: Clock,

    pub(crate) outbox: Outbox,
    pub(crate) rng: ChaCha8Rng,
    pub(crate) outputs: VecDeque<Output<P>>,
    pub(crate) slot_length: Duration,
    /// The share of the votes that had come by the last deadline, and so is expected again.
    pub(crate) turnout: f64,
    /// How many had sent us originals of our row to merge, counted once for each committee.
    pub(crate) sources: usize,
    /// Whether so many were late that sources seem to vote on a timer, and some of those just in time.
    pub(crate) has_timed_sources: bool,
    pub(crate) memory: Memory,
    /// The guests whose links are up: named ones first, and then the oldest. The transport bounds them.
    pub(crate) linked_guests: BTreeSet<Peer>,
    /// A member has forged, and its owner may have many more keys. Until then no member's vote is checked beside the roster's.
    pub(crate) doubts_members_until: Time,

    pub(crate) limiter: Limiter,
    pub(crate) has_late_waves: bool,
    pub(crate) is_leaving: bool,
    identity: SignatureBytes,
}

impl<P> Io<P> {
    pub(crate) fn new(uplink_mbit_s: f64, seed: u64) -> Self
    where
        P: Point,
    {
        Io {
            now: Time(0),
            peers: Peers::default(),
            clock: Clock::default(),

            outbox: Outbox::new(uplink_mbit_s),
            rng: ChaCha8Rng::seed_from_u64(seed),
            outputs: VecDeque::new(),
            slot_length: Duration::ZERO,
            turnout: 1.0,
            sources: 0,
            has_timed_sources: false,
            memory: Memory::default(),
            linked_guests: BTreeSet::new(),
            doubts_members_until: Time(0),
            limiter: Limiter::default(),
            has_late_waves: true,
            is_leaving: false,
            identity: P::identity().to_bytes(),
        }
    }

    pub(crate) fn advance(&mut self, now: Time) {
        self.now = now;
        self.limiter.advance(now, self.slot_length);
    }

    pub(crate) fn emit(&mut self, output: Output<P>) {
        self.outputs.push_back(output);
    }

    pub(crate) fn trace(&mut self, event: Event) {
        self.emit(Output::Event(event));
    }

    /// Whether a peer's originals are gathered as urgently as any.
    pub(crate) fn is_usual_source(&self, peer: Peer) -> bool {
        matches!(peer, Peer::Node(_)) || (peer.is_member() && self.doubts_members_until <= self.now)
    }

    /// Records a refusal, and bans the peer if it is one that convicts.
    pub(crate) fn refuse(&mut self, from: Source, slot: Option<Slot>, reason: Refusal) {
        self.trace(Event::Refused { from, slot, reason });
        let until = self.now + self.slot_length * BAN_SLOTS;
        if let Source::Peer(peer) = from
            && reason.convicts()
            && self.peers.ban(peer, until)
        {
            self.linked_guests.remove(&peer);
            if peer.is_member() {
                self.doubts_members_until = until;
            }
            self.trace(Event::Banned { peer, until });
            self.emit(Output::Close(peer, until));
        }
    }

    /// The identity point is never counted, so no honest node sends it, and from a peer it is as false as any forgery.
    pub(crate) fn screen_signatures(
        &self,
        from: Source,
        vote: Option<&SignatureBytes>,
        form: &Form,
    ) -> Result<(), Refusal> {
        let proof =
            if let Form::Batch(proof) = form { Some([&proof.seal, &proof.batcher_signature]) } else { None };
        match vote.into_iter().chain(proof.into_iter().flatten()).any(|it| *it == self.identity) {
            true if matches!(from, Source::Peer(_)) => Err(Refusal::BadSignature),
            true => Err(Refusal::Identity),
            false => Ok(()),
        }
    }

    /// Rule 11: from now on, this node's frames also go through this guest, or through none.
    pub(crate) fn set_detour(&mut self, to: NodeId, way: Option<Peer>) {
        self.emit(Output::Detour(to, way));
        self.peers.set_detour(to, way.is_some());
    }

    /// Has the next frame to this peer ask for an ack.
    pub(crate) fn probe(&mut self, to: NodeId, slot: Slot, turn: Turn) {
        self.outbox.put(Peer::Node(to), slot, &Item::Probe(0), turn);
    }
}

pub(crate) fn votes(message: &Message, delivery: Delivery) -> Item {
    let subject =
        Subject { committee: message.committee, value: message.value.name(), seats: message.seats.clone() };
    Item::Votes(subject, message.signature, message.form.clone(), delivery)
}
