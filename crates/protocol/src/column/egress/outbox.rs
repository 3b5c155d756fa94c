//! Packs items into datagrams, and lets them out no faster than the uplink carries them, the most urgent first.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use types::Slot;

use super::limiter::{Limiter, Need};
use crate::column::watch::stamp;
use crate::wire::{Item, Writer};
use crate::{Peer, Time};

const DATAGRAM: usize = 1200;
/// What a datagram holds, less room for the seating, a probe, an ack and our clock.
const PAYLOAD: usize = DATAGRAM - 14;
/// The transport's, UDP's and IP's headers.
const HEADERS: usize = 32 + 52;
/// How much may wait below us, where nothing can overtake it.
const BURST: Duration = Duration::from_millis(15);

/// A frame leaves in the turn of the most urgent item in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Turn {
    /// Acks, which tell peers that we are alive, and the short replies that travel with them.
    Reply,
    /// Originals and cells, which everyone waits for.
    Wave,
    /// Requests and digests, which are small and have a round trip before them.
    Request,
    /// Answers and second copies.
    Repair,
    /// A roll call.
    Bulk,
}

#[derive(Debug)]
struct Unsent {
    to: Peer,
    slot: Slot,
    writer: Writer,
    wants_reply: bool,
    /// The number of the peer's latest probe.
    ack: Option<u16>,
    /// The most urgent turn of its items that are no mere reply.
    content: Option<Turn>,
}

impl Unsent {
    fn need(&self) -> Need {
        match self.content {
            Some(Turn::Wave) => Need::Waves,
            Some(Turn::Request) => Need::Others,
            _ => Need::Extras,
        }
    }
}

#[derive(Debug)]
pub(crate) struct Outbox {
    mbit_s: f64,
    /// When the uplink will have sent what it was given.
    free_at: Time,
    frames: BTreeMap<(Turn, u64), Unsent>,
    /// The frame to each peer that still has room.
    open: FxHashMap<(Peer, Slot), (Turn, u64)>,
    made: u64,
    seatings: BTreeMap<Slot, u32>,
    /// The bytes that wait, but for those of a roll call.
    waiting: usize,
    /// Rule 9: what our frames say of our own lag, in ticks.
    pub(crate) lag: u8,
}

impl Outbox {
    pub(crate) fn new(mbit_s: f64) -> Self {
        Outbox {
            mbit_s,
            free_at: Time(0),
            frames: BTreeMap::new(),
            open: FxHashMap::default(),
            made: 0,
            seatings: BTreeMap::new(),
            waiting: 0,
            lag: 0,
        }
    }

    /// In bytes a second.
    pub(crate) fn uplink(&self) -> f64 {
        self.mbit_s * 1e6 / 8.0
    }

    /// Queues an item. A probe is written only as its frame leaves, and so times the network and not this queue.
    pub(crate) fn put(&mut self, to: Peer, slot: Slot, item: &Item, turn: Turn) {
        let (is_probe, content) =
            (matches!(item, Item::Probe(_)), Some(turn).filter(|it| *it != Turn::Reply));
        let open = self.open.get(&(to, slot)).and_then(|key| self.frames.remove_entry(key));
        if let Some((key, mut frame)) = open {
            self.waiting -= weight(key.0, &frame);
            let fits = is_probe || frame.writer.put_within(item, PAYLOAD);
            frame.wants_reply |= is_probe;
            frame.content = frame.content.into_iter().chain(content.filter(|_| fits)).min();
            self.keep(if fits { (key.0.min(turn), key.1) } else { key }, frame);
            if fits {
                return;
            }
        }
        let mut writer = Writer::new(slot);
        if !is_probe {
            writer.put(item);
        }
        self.made += 1;
        self.keep((turn, self.made), Unsent { to, slot, writer, wants_reply: is_probe, ack: None, content });
    }

    /// Queues an ack. However many probes a peer sends meanwhile, one frame answers them.
    pub(crate) fn ack(&mut self, to: Peer, slot: Slot, number: u16) {
        let open = self.open.get(&(to, slot)).and_then(|key| self.frames.remove_entry(key));
        let (made, frame) = open.map_or_else(
            || {
                let writer = Writer::new(slot);
                (self.made + 1, Unsent { to, slot, writer, wants_reply: false, ack: None, content: None })
            },
            |(key, frame)| {
                self.waiting -= weight(key.0, &frame);
                (key.1, frame)
            },
        );
        self.made = self.made.max(made);
        self.keep((Turn::Reply, made), Unsent { ack: Some(number), ..frame });
    }

    /// Has the frame that was last added to count as a wave for the limiter. It keeps its turn.
    pub(crate) fn count_as_wave(&mut self, to: Peer, slot: Slot) {
        if let Some(frame) = self.open.get(&(to, slot)).and_then(|key| self.frames.get_mut(key)) {
            frame.content = Some(Turn::Wave);
        }
    }

    fn keep(&mut self, key: (Turn, u64), frame: Unsent) {
        self.waiting += weight(key.0, &frame);
        self.open.insert((frame.to, frame.slot), key);
        self.frames.insert(key, frame);
    }

    /// The next frame that may leave, and whether it holds a probe.
    pub(crate) fn next(&mut self, limiter: &mut Limiter, now: Time) -> Option<(Peer, Bytes, bool)> {
        // A clock that was put back must not close the uplink.
        self.free_at = self.free_at.clamp(now, now + Duration::from_millis(100));
        if self.free_at > now + BURST {
            return None;
        }
        let mut frame = loop {
            let (key, frame) = self.frames.pop_first()?;
            self.waiting -= weight(key.0, &frame);
            if self.open.get(&(frame.to, frame.slot)) == Some(&key) {
                self.open.remove(&(frame.to, frame.slot));
            }
            if limiter.may_send(frame.need(), frame.to) {
                break frame;
            }
        };
        if let Some(seating) = self.seatings.get(&frame.slot) {
            frame.writer.put(&Item::Seating(*seating));
        }
        if let Some(number) = frame.ack {
            [Item::Ack(number), Item::Clock(stamp(now))].iter().for_each(|item| frame.writer.put(item));
        }
        if frame.wants_reply {
            frame.writer.put(&Item::Probe(stamp(now)));
        }
        if self.lag > 0 {
            frame.writer.put_within(&Item::Lag(self.lag), DATAGRAM);
        }
        let datagrams = frame.writer.size().div_ceil(DATAGRAM);
        limiter.sent(frame.need(), frame.to, datagrams, frame.writer.size() + datagrams * HEADERS);
        self.free_at = self.free_at + self.time_for(frame.writer.size() + HEADERS);
        Some((frame.to, frame.writer.finish(), frame.wants_reply))
    }

    /// A frame of so many bytes also leaves through a guest, inside another packet.
    pub(crate) fn count_copy(&mut self, bytes: usize, limiter: &mut Limiter) {
        let datagrams = (bytes + HEADERS).div_ceil(DATAGRAM);
        limiter.sent_beside(datagrams, bytes + (datagrams + 1) * HEADERS);
        self.free_at = self.free_at + self.time_for(bytes + 2 * HEADERS);
    }

    /// When more frames can leave, if any wait.
    pub(crate) fn next_wakeup(&self) -> Option<Time> {
        (!self.frames.is_empty()).then(|| self.free_at - BURST / 3)
    }

    /// How long a new frame would wait here.
    pub(crate) fn backlog(&self) -> Duration {
        self.time_for(self.waiting)
    }

    /// The slot's frames go by this seating from now on. Those that were made under another are dropped.
    pub(crate) fn begin_slot(&mut self, slot: Slot, seating: u32) {
        self.drop_slots(|of| of == slot);
        self.seatings.insert(slot, seating);
    }

    /// Drops the frames of slots that have ended.
    pub(crate) fn end_slot(&mut self, slot: Slot) {
        self.drop_slots(|of| of <= slot);
    }

    fn drop_slots(&mut self, is_dropped: impl Fn(Slot) -> bool) {
        self.frames.retain(|_, frame| !is_dropped(frame.slot));
        self.open.retain(|(_, of), _| !is_dropped(*of));
        self.seatings.retain(|of, _| !is_dropped(*of));
        self.waiting = self.frames.iter().map(|((turn, _), frame)| weight(*turn, frame)).sum();
    }

    fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_micros((bytes as f64 * 8.0 / self.mbit_s) as u64)
    }
}

fn weight(turn: Turn, frame: &Unsent) -> usize {
    if turn == Turn::Bulk { 0 } else { frame.writer.size() + HEADERS }
}
