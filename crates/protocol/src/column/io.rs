//! The parts' one way out: frames, the trace, and outputs for the driver.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxBuildHasher;
use types::{NodeId, Slot};

use super::outbox::{Outbox, Turn};
use super::peers::Peers;
use super::place::Place;
use super::quotas::BAN_SLOTS;
use super::times::{SLACK, Times};
use crate::wire::{Delivery, Item, Subject};
use crate::{Committee, CommitteeIndex, Event, Message, Output, Peer, Refusal, SlotView, Source, Time};

/// What outlasts a slot.
pub(super) struct Io<P> {
    pub(super) now: Time,
    pub(super) peers: Peers,
    pub(super) outbox: Outbox,
    pub(super) rng: ChaCha8Rng,
    pub(super) outputs: VecDeque<Output<P>>,
    pub(super) slot_length: Duration,
    /// The share of the votes that had come by the last deadline, and so is expected again.
    pub(super) turnout: f64,
}

/// What the parts read of their slot.
pub(super) struct Scene {
    pub(super) view: Arc<SlotView>,
    pub(super) place: Arc<Place>,
    pub(super) times: Times,
    /// This node's secret for the slot.
    pub(super) luck: u64,
}

impl Scene {
    pub(super) fn slot(&self) -> Slot {
        self.view.slot
    }

    pub(super) fn committee(&self, committee: CommitteeIndex) -> &Committee {
        &self.view.committees[usize::from(committee)]
    }

    /// A peer's place in an order that nobody else knows.
    pub(super) fn lot(&self, node: NodeId) -> u64 {
        FxBuildHasher.hash_one((self.luck, FxBuildHasher.hash_one((node, self.luck))))
    }

    /// How long a peer's reply may take.
    pub(super) fn patience(&self, peer: Peer, peers: &Peers) -> Duration {
        let longest = self.times.far + SLACK;
        match (peer, self.place.row_of(peer)) {
            (Peer::Node(node), Some(row)) => peers.patience(node, self.place.region(row)).min(longest),
            _ => longest,
        }
    }
}

impl<P> Io<P> {
    pub(super) fn new(uplink_mbit_s: f64, seed: u64) -> Self {
        Io {
            now: Time(0),
            peers: Peers::default(),
            outbox: Outbox::new(uplink_mbit_s),
            rng: ChaCha8Rng::seed_from_u64(seed),
            outputs: VecDeque::new(),
            slot_length: Duration::ZERO,
            turnout: 1.0,
        }
    }

    pub(super) fn emit(&mut self, output: Output<P>) {
        self.outputs.push_back(output);
    }

    pub(super) fn trace(&mut self, event: Event) {
        self.emit(Output::Event(event));
    }

    /// Records a refusal, and bans the peer if it is one that convicts.
    pub(super) fn refuse(&mut self, from: Source, slot: Option<Slot>, reason: Refusal) {
        self.trace(Event::Refused { from, slot, reason });
        let until = self.now + self.slot_length * BAN_SLOTS;
        if let Source::Peer(peer) = from
            && reason.convicts()
            && self.peers.ban(peer, until)
        {
            self.trace(Event::Banned { peer, until });
            self.emit(Output::Close(peer, until));
        }
    }

    /// Has the next frame to this peer ask for an ack.
    pub(super) fn probe(&mut self, to: NodeId, slot: Slot, turn: Turn) {
        self.outbox.put(Peer::Node(to), slot, &Item::Probe(0), turn);
    }
}

pub(super) fn votes(message: &Message, delivery: Delivery) -> Item {
    let subject =
        Subject { committee: message.committee, value: message.value.name(), seats: message.seats.clone() };
    Item::Votes(subject, message.signature, message.form.clone(), delivery)
}
