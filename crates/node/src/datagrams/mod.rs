//! Frames as [datagrams](net), on the thread that runs the core.
//!
//! - Any roster node can be sent to at any time. A frame may be lost, and one that has waited 250 ms for the uplink is.
//! - A dial matters only to a guest, or a node with no inbound port: it keeps a return path open for a few slots.
//! - A guest's link is up while its return path is open. A roster node's is up from when it is first dialled, sent to
//!   or heard, and comes up again if it had forgotten our return path. One that opens its own is no news, so that a
//!   core cannot take it for a fresh start.

mod addresses;
pub(crate) mod constants;
mod credentials;
mod faults;
mod fellows;
mod heard;
mod losses;
mod metrics;
mod port;
mod reader;
mod round_trips;
mod setup;
#[cfg(test)]
mod tests;
mod time_poll;
mod timekeeper;

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bls::Signature;
use bytes::Bytes;
use net::{Batch, Event, Inquiry, Origin, Priority, Socket};
use protocol::wire::{Frame, Item};
use protocol::{Input, Peer, Time};
use rustc_hash::FxHashMap;
use tracing::warn;
use types::{ForkVersion, NodeId, Slot};

use self::addresses::Addresses;
use self::constants::Follower;
use self::credentials::Credentials;
use self::fellows::FellowsFile;
use self::heard::Heard;
use self::losses::Losses;
use self::metrics::DatagramMetrics;
use self::port::OwnPort;
pub(crate) use self::port::roster_port;
use self::reader::Reader;
use self::round_trips::RoundTrips;
pub use self::setup::Setup;
pub(crate) use self::setup::every_interface;
pub(crate) use self::time_poll::Tally;
use self::timekeeper::Timekeeper;
use crate::{Clock, Contact, PeerInfo, Transport, identity};

/// The core orders and paces what it sends, so a frame waits this long only if something is wrong.
const LIFETIME: Duration = Duration::from_millis(250);
/// A core dials again in each slot. This allows for one that does so early in one slot and late in the next.
const SLOTS_PER_DIAL: u32 = 2;

/// For a caller that never takes them.
const MOST_PROOFS: usize = 256;
const MOST_INQUIRIES: usize = 4096;

const _: () = assert!(net::FIRST_STRANGER == Peer::NAMED_GUESTS && net::FIRST_MEMBER == Peer::MEMBERS);

/// A UDP socket, and what a core is told of it.
pub struct Datagrams {
    reader: Reader,
    socket: Socket,
    clock: Clock,
    follower: Option<Follower>,
    own_port: Option<OwnPort>,
    timekeeper: Option<Timekeeper>,
    credentials: Option<Credentials>,
    addresses: Option<Addresses>,
    fellows: Option<FellowsFile>,
    dial_lasts: Duration,
    /// The peers whose links the core takes to be up, and since when.
    up: FxHashMap<Peer, Instant>,
    heard: Heard,
    round_trips: RoundTrips,
    losses: Losses,
    payloads: Batch<Origin>,
    inputs: VecDeque<Input<Signature>>,
    proofs: VecDeque<(Peer, Vec<u8>)>,
    /// The last peers to say that they are on another fork, the latest first.
    other_forks: VecDeque<(Peer, ForkVersion)>,
    inquiries: VecDeque<(Peer, Inquiry)>,
    metrics: DatagramMetrics,
}

impl Datagrams {
    /// Binds the port, and starts with no roster. Needs a Tokio runtime.
    pub fn new(mut setup: Setup) -> io::Result<Self> {
        let (clock, slot, metrics) = (setup.clock.clone(), setup.slot, setup.metrics.clone());
        let (follower, own_port) = (setup.follower.take(), setup.own_port.take());
        let (timekeeper, credentials) = (setup.timekeeper.take(), setup.credentials.take());
        let fellows = setup.fellows.take();
        let addresses = setup.addresses.take();
        let mut socket = setup.bind()?;
        socket.recall_names(addresses.iter().flat_map(Addresses::all));
        Ok(Self {
            reader: Reader::new(),
            socket,
            clock,
            follower,
            own_port,
            timekeeper,
            credentials,
            addresses,
            fellows,
            dial_lasts: slot * SLOTS_PER_DIAL,
            up: FxHashMap::default(),
            heard: Heard::new(slot, Instant::now()),
            round_trips: RoundTrips::default(),
            losses: Losses::default(),
            payloads: Batch::default(),
            inputs: VecDeque::new(),
            proofs: VecDeque::new(),
            other_forks: VecDeque::new(),
            inquiries: VecDeque::new(),
            metrics,
        })
    }

    /// The address that was bound.
    pub fn local_address(&self) -> SocketAddr {
        self.socket.local_address()
    }

    /// Turns what the socket has into inputs.
    fn read(&mut self, cx: &mut Context<'_>) {
        // Before reading, so that what waited out a pause shares its window with what comes fresh.
        if self.heard.turn(Instant::now()) {
            self.judge_window();
        }
        if let Some(own_port) = &mut self.own_port {
            own_port.poll(&mut self.socket, &mut self.reader, cx);
        }
        if let Some(timekeeper) = &mut self.timekeeper {
            timekeeper.poll(&mut self.socket, self.heard.clock_ahead(), cx);
        }
        self.payloads.clear();
        self.reader.read(&mut self.socket, &mut self.payloads, cx);
        if let Some(credentials) = &mut self.credentials {
            credentials.poll(&mut self.socket, &mut self.payloads, cx);
        }
        while let Some(event) = self.socket.poll_event() {
            self.on_event(event);
        }
        self.metrics.traffic.estranged.lock().append(&mut self.socket.take_estranged());
        let (now, payloads) = (self.clock.now(), std::mem::take(&mut self.payloads));
        for (origin, frame) in payloads.iter() {
            let peer = from_net(origin.peer);
            if let Peer::Node(node) = peer {
                self.heard.payload(node, now, Time(origin.stamp));
            }
            self.meet(peer);
            if let (Peer::Node(node), Some(guest)) = (peer, origin.through) {
                self.inputs.push_back(Input::Detoured(node, from_net(guest)));
            }
            let is_placeless = peer.is_stranger() && !self.up.contains_key(&peer);
            let frame = if is_placeless { only_votes(frame) } else { Some(Bytes::copy_from_slice(frame)) };
            self.inputs.extend(frame.map(|frame| Input::Frame(peer, frame)));
        }
        if let net::Size { datagrams: datagrams @ 1.., bytes } = self.socket.take_passed_on() {
            self.inputs.push_back(Input::SentBeside { datagrams, bytes });
        }
        self.metrics.traffic.frames_received.inc_by(payloads.len() as u64);
        self.metrics.traffic.peers.set(self.heard.count() as i64);
        self.metrics.publish(self.socket.endpoint().counters());
        self.payloads = payloads;
    }

    /// Publishes what the last window has shown of our clock, our host and our line.
    fn judge_window(&mut self) {
        let (traffic, by_stamps) = (&self.metrics.traffic, self.heard.clock_ahead());
        let Some(timekeeper) = &self.timekeeper else {
            traffic.clock_skew.set(by_stamps);
            return;
        };
        let (ahead, delay) = timekeeper.clock_ahead_and_delay(by_stamps);
        traffic.clock_skew.set(ahead);
        traffic.delay.set(delay);
        *traffic.faults.lock() =
            faults::take(&mut self.socket, timekeeper.node(), delay, self.round_trips.turn());
        if self.losses.have_risen(timekeeper.node().metrics().asks.get()) {
            self.socket.suspect_paths();
        }
        let nodes = self.up.keys().filter_map(|peer| to_net(*peer).node());
        let nodes = nodes.filter(|node| self.heard.lately(*node) || self.heard.count() == 0);
        if let Some(node) = self.round_trips.choose(&Vec::from_iter(nodes)) {
            self.socket.time_round_trip(node);
        }
    }

    fn on_event(&mut self, event: Event) {
        match event {
            Event::Arrived(peer) => self.meet(from_net(peer)),
            Event::Welcomed(node) => self.link_up(Peer::Node(node)),
            Event::Left(net::Peer::Guest(number)) => {
                if self.forget(Peer::Guest(number)) {
                    self.inputs.push_back(Input::LinkDown(Peer::Guest(number)));
                }
            }
            Event::Refused(node, why) => self.credentials.iter().for_each(|it| it.refused(node, why)),
            Event::ConstantsDiffer(peer, differences) => {
                let peer = from_net(peer);
                self.metrics.disagrees(peer, &differences);
                if let Some(fork) = constants::fork_among(&differences) {
                    self.other_forks.retain(|(other, _)| *other != peer);
                    self.other_forks.push_front((peer, fork));
                    self.other_forks.truncate(MOST_PROOFS);
                }
            }
            Event::ClocksDiffer { peer: net::Peer::Node(node), ahead_micros } => {
                self.heard.untimely(node, ahead_micros)
            }
            Event::Proof(peer, proof) if self.proofs.len() < MOST_PROOFS => {
                self.proofs.push_back((from_net(peer), proof))
            }
            Event::Time { node, unix_micros, round_trip, is_confirmed } => {
                if let Some(timekeeper) = &mut self.timekeeper {
                    let time = Duration::from_micros(unix_micros);
                    timekeeper.answered(&mut self.socket, node, time, round_trip, is_confirmed);
                }
            }
            Event::RoundTrip(node, round_trip) => self.round_trips.answered(node, round_trip),
            Event::Inquiry(peer, inquiry) if self.inquiries.len() < MOST_INQUIRIES => {
                self.inquiries.push_back((from_net(peer), inquiry))
            }
            Event::Left(_) | Event::ClocksDiffer { .. } | Event::Proof(..) | Event::Inquiry(..) => {}
        }
    }

    /// Tells the core of a peer, unless it knows already. A named guest is heard before it can be answered.
    fn meet(&mut self, peer: Peer) {
        let endpoint = self.socket.endpoint();
        let is_there = || match peer {
            Peer::Node(_) => endpoint.key_of(to_net(peer)).is_some(),
            Peer::Guest(_) => endpoint.address_of(to_net(peer)).is_some(),
        };
        if !self.up.contains_key(&peer) && is_there() && !self.socket.is_banned(to_net(peer)) {
            self.link_up(peer);
        }
    }

    fn link_up(&mut self, peer: Peer) {
        if self.up.insert(peer, Instant::now()).is_none() && matches!(peer, Peer::Guest(_)) {
            self.metrics.traffic.guests.inc();
            self.metrics.traffic.members.inc_by(peer.is_member().into());
        }
        self.inputs.push_back(Input::LinkUp(peer));
    }

    /// Whether its link was up.
    fn forget(&mut self, peer: Peer) -> bool {
        let was_up = self.up.remove(&peer).is_some();
        if was_up && matches!(peer, Peer::Guest(_)) {
            self.metrics.traffic.guests.dec();
            self.metrics.traffic.members.dec_by(peer.is_member().into());
        }
        was_up
    }
}

impl Transport for Datagrams {
    fn set_roster(&mut self, contacts: Vec<Contact>) {
        if let Some(own_port) = &mut self.own_port {
            own_port.roster_changed(&contacts, self.socket.local_address().port());
        }
        if let Some(timekeeper) = &mut self.timekeeper {
            timekeeper.roster_changed(&contacts);
        }
        let family = |it: &Contact| Some((net::PublicKey(identity::public_key(&it.identity)?), it.family?));
        self.socket.set_families(contacts.iter().filter(|it| it.family.is_some()).filter_map(family));
        let usable = |Contact { node, identity, address, .. }| {
            let key = identity::public_key(&identity).map(net::PublicKey);
            if key.is_none() {
                warn!(node = node.0, %identity, "this roster identity holds no Ed25519 key, and cannot be reached");
            }
            Some(net::Contact { node, key: key?, address: (!address.is_empty()).then_some(address) })
        };
        let contacts: Vec<_> = contacts.into_iter().filter_map(usable).collect();
        self.heard.set_roster_size(contacts.len());
        if let Err(error) = self.socket.set_roster(&contacts) {
            warn!(%error, "cannot start to look up the new roster's names, so the old roster stays");
        }
        let endpoint = self.socket.endpoint();
        self.up.retain(|peer, _| matches!(peer, Peer::Guest(_)) || endpoint.key_of(to_net(*peer)).is_some());
        self.reader.roster_changed();
    }

    fn slot_prepared(&mut self, slot: Slot) {
        if let Some(own_port) = &mut self.own_port {
            let begins_in = self.follower.as_ref().map_or(Duration::ZERO, |it| it.time_until(slot));
            own_port.slot_prepared(begins_in, &mut self.socket, &mut self.reader);
        }
        if let Some(credentials) = &mut self.credentials {
            credentials.slot_prepared(slot, &mut self.socket);
        }
        if let Some(addresses) = &mut self.addresses {
            addresses.keep(self.socket.resolved_names());
        }
        if let Some(fellows) = &mut self.fellows {
            fellows.save(&self.socket);
        }
        self.fork_changed(slot);
    }

    fn fork_changed(&mut self, slot: Slot) {
        match self.follower.as_mut().map_or(Ok(None), |follower| follower.change_at(slot)) {
            Ok(Some((from, constants))) => self.socket.change_constants(from.as_micros() as u64, constants),
            Ok(None) => {}
            Err(error) => warn!(%error, "cannot work out the network's constants, so the old ones stay"),
        }
    }

    fn dial(&mut self, node: NodeId) {
        if !self.socket.endpoint().is_reachable() {
            self.socket.keep_open(node, self.dial_lasts);
        }
        self.meet(Peer::Node(node));
    }

    fn send(&mut self, peer: Peer, frame: &[u8]) {
        self.meet(peer);
        // A refusal is a loss like any other, and is counted.
        let _ = self.socket.send(to_net(peer), frame, Priority::Normal, LIFETIME);
    }

    fn send_raw(&mut self, peer: Peer, bytes: &[u8]) {
        self.socket.send_raw(to_net(peer), bytes);
    }

    fn send_proof(&mut self, node: NodeId, proof: &[u8]) {
        let _ = self.socket.send_proof(node, proof, LIFETIME);
    }

    fn take_proof(&mut self) -> Option<(Peer, Vec<u8>)> {
        self.proofs.pop_front()
    }

    fn other_fork_of(&self, peer: Peer) -> Option<ForkVersion> {
        self.other_forks.iter().find(|(other, _)| *other == peer).map(|(_, fork)| *fork)
    }

    fn send_inquiry(&mut self, peer: Peer, inquiry: Inquiry) {
        let _ = self.socket.send_inquiry(to_net(peer), inquiry, LIFETIME);
    }

    fn take_inquiry(&mut self) -> Option<(Peer, Inquiry)> {
        self.inquiries.pop_front()
    }

    fn close(&mut self, peer: Peer, ban: Duration) {
        self.socket.ban(to_net(peer), ban);
        self.forget(peer);
        self.inputs.retain(|input| {
            !matches!(input, Input::Frame(other, _) | Input::LinkUp(other) | Input::LinkDown(other) if *other == peer)
        });
    }

    fn charge(&mut self, stranger: Peer, work: Duration) {
        self.socket.charge(to_net(stranger), work);
    }

    fn reward(&mut self, stranger: Peer) {
        self.socket.reward(to_net(stranger));
    }

    fn set_detour(&mut self, node: NodeId, through: Option<Peer>) {
        self.socket.set_detour(node, through.map(to_net));
    }

    fn set_pause(&mut self, pause: Duration) {
        self.socket.set_read_interval(pause.max(net::Options::READ_INTERVAL));
    }

    fn flush(&mut self) {
        self.socket.flush();
        self.metrics.publish(self.socket.endpoint().counters());
    }

    fn poll_input(&mut self, cx: &mut Context<'_>) -> Poll<Input<Signature>> {
        if self.inputs.is_empty() {
            self.read(cx);
        }
        self.inputs.pop_front().map_or(Poll::Pending, Poll::Ready)
    }

    fn peers(&self) -> Vec<PeerInfo> {
        let endpoint = self.socket.endpoint();
        let in_touch = |(&peer, since): (&Peer, &Instant)| {
            if matches!(peer, Peer::Node(node) if !self.heard.lately(node)) {
                return None;
            }
            let identity = identity::peer_id_of(&endpoint.key_of(to_net(peer))?.0)?;
            let address = endpoint.address_of(to_net(peer)).map(|address| address.to_string());
            Some(PeerInfo { peer, identity, address, age: since.elapsed() })
        };
        self.up.iter().filter_map(in_touch).collect()
    }
}

/// The core must spend nothing on the requests of one that cannot be answered. None if the frame has no vote.
fn only_votes(frame: &[u8]) -> Option<Bytes> {
    let mut frame = Frame::decode(frame).ok()?;
    let is_of_votes = |item: &Item| matches!(item, Item::Votes(..) | Item::Membership(_));
    frame.items.retain(|it| is_of_votes(it) || matches!(it, Item::Seating(_) | Item::Extension(..)));
    frame.items.iter().any(is_of_votes).then(|| frame.encode())
}

fn to_net(peer: Peer) -> net::Peer {
    match peer {
        Peer::Node(node) => net::Peer::Node(node),
        Peer::Guest(number) => net::Peer::Guest(number),
    }
}

fn from_net(peer: net::Peer) -> Peer {
    match peer {
        net::Peer::Node(node) => Peer::Node(node),
        net::Peer::Guest(number) => Peer::Guest(number),
    }
}
