//! What all of a node's slots share: the time, the links, and the way out.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use types::Slot;

use super::Settings;
use super::limits::BAN_SLOTS;
use super::links::Links;
use super::uplink::Uplink;
use crate::wire::{Delivery, Item, Subject, Writer};
use crate::{Event, Message, Output, Peer, Refusal, Source, Time};

/// The slot and the long round trip that waits are chosen for.
const FULL_SLOT: Duration = Duration::from_secs(4);
const FULL_ROUND_TRIP: Duration = Duration::from_millis(160);
/// Peers whose round trips differ by less than this count as equally far.
const ZONE_MS: u128 = 70;

pub(super) struct Context<P> {
    pub(super) now: Time,
    pub(super) settings: Settings,
    pub(super) links: Links,
    pub(super) rng: ChaCha8Rng,
    /// The latest slot heard of, and its length. Frames that are about no slot carry its number.
    pub(super) slot: Slot,
    pub(super) slot_length: Duration,
    /// The share of its full length that each wait takes.
    tempo: f64,
    /// Every other merger of a committee serves its peers from the other end, so that between them each peer is
    /// reached in half the time that one uplink takes.
    pub(super) sends_backwards: bool,
    /// How much later than usual the waves come, because the machines are overloaded.
    pub(super) lag: Duration,
    pub(super) gives_receipts: bool,
    pub(super) uplink: Uplink,
    outputs: VecDeque<Output<P>>,
    frames: BTreeMap<(Peer, Slot), Writer>,
}

impl<P> Context<P> {
    pub(super) fn new(settings: Settings, seed: u64) -> Self {
        Context {
            now: Time(0),
            settings,
            links: Links::default(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            slot: Slot(0),
            slot_length: FULL_SLOT,
            tempo: 1.0,
            sends_backwards: false,
            lag: Duration::ZERO,
            gives_receipts: false,
            uplink: Uplink::default(),
            outputs: VecDeque::new(),
            frames: BTreeMap::new(),
        }
    }

    /// Waits are cut down for a short slot, but only as far as the network is small. Light is no faster in a
    /// short slot, and repair that starts while the waves are still on their way only gets in their way.
    pub(super) fn begin_slot(&mut self, slot: Slot, length: Duration) {
        let by_slot = length.div_duration_f64(FULL_SLOT);
        let by_distance = self.links.long_round_trip().div_duration_f64(FULL_ROUND_TRIP);
        (self.slot, self.slot_length, self.tempo) = (slot, length, by_slot.max(by_distance).min(1.0));
    }

    /// A wait that is ours to choose.
    pub(super) fn wait(&self, millis: f64) -> Duration {
        Duration::from_secs_f64(millis.max(0.0) / 1000.0 * self.tempo)
    }

    /// Takes the waves to be this much later than usual, within the settings' bounds.
    pub(super) fn set_lag(&mut self, lag: Duration) {
        self.lag = lag.min(self.wait(self.settings.most_lag_ms)).max(self.wait(self.settings.least_lag_ms));
        self.links.allow(self.lag / 2);
    }

    pub(super) fn is_live(&self, peer: Peer) -> bool {
        self.links.is_live(peer, self.now)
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
        if let Source::Peer(peer) = from
            && reason.convicts()
            && self.links.banned_until(peer).is_none()
        {
            let until = self.now + self.slot_length * BAN_SLOTS;
            self.links.ban(peer, until);
            self.trace(Event::Banned { peer, until });
            self.emit(Output::Close(peer, until));
        }
    }

    /// The frame that this turn will send to a peer.
    fn frame(&mut self, peer: Peer, slot: Slot) -> &mut Writer {
        let frame = self.frames.entry((peer, slot)).or_insert_with(|| Writer::new(slot));
        if frame.is_full() {
            self.outputs.push_back(Output::Send(peer, std::mem::replace(frame, Writer::new(slot)).finish()));
        }
        frame
    }

    pub(super) fn send(&mut self, peer: Peer, slot: Slot, item: &Item) {
        self.frame(peer, slot).put(item);
    }

    pub(super) fn send_votes(&mut self, peers: &[Peer], message: &Message, delivery: Delivery) {
        let subject = Subject {
            committee: message.committee,
            value: message.value.name(),
            seats: message.seats.clone(),
        };
        let item = Item::Votes(subject, message.signature, message.form.clone(), delivery);
        peers.iter().for_each(|peer| self.send(*peer, message.slot(), &item));
    }

    /// Pings a peer, unless that would tell nothing new.
    pub(super) fn ping(&mut self, peer: Peer) {
        if self.links.ping(peer, self.now) {
            // It rides in a frame that is going anyway, if there is one.
            let going =
                self.frames.range((peer, Slot(0))..=(peer, Slot::MAX)).next().map(|((_, slot), _)| *slot);
            self.send(peer, going.unwrap_or(self.slot), &Item::Ping);
        }
    }

    /// Drops what was meant for a link that is gone, since its replacement asked for none of it.
    pub(super) fn unsend(&mut self, peer: Peer) {
        self.frames.retain(|(to, _), _| *to != peer);
    }

    /// How much this turn has written so far.
    pub(super) fn bytes_written(&self) -> usize {
        self.frames.values().map(Writer::size).sum()
    }

    /// Ends the turn: each peer gets one frame with all that is due to it, the farthest peers first.
    pub(super) fn finish_frames(&mut self) {
        let mut frames: Vec<_> = std::mem::take(&mut self.frames).into_iter().collect();
        frames.sort_by_cached_key(|((peer, _), _)| {
            let zone = self.links.round_trip(*peer).as_millis() / ZONE_MS;
            (Reverse(zone), self.sends_backwards.then_some(Reverse(*peer)))
        });
        for ((peer, _), frame) in frames {
            if self.links.is_open(peer) {
                self.uplink.note_sent(frame.size(), self.now);
                self.emit(Output::Send(peer, frame.finish()));
            }
        }
    }

    pub(super) fn next_output(&mut self) -> Option<Output<P>> {
        self.outputs.pop_front()
    }
}
