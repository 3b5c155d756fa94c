//! A node's connections: dialling, accepting, sending and losing them.

use bytes::Bytes;
use protocol::{Input, Origin, Peer, Time};
use types::NodeId;

use super::agenda::{Connection, Errand, Happening, Letter, Timer};
use super::cpu::Thread;
use super::link_table::Link;
use super::node::Node;
use super::post::{FRAMING, PING};
use super::usage::{Cargo, Work};
use super::world::World;
use super::{Address, Micros};

/// TCP, multistream, noise and the first stream take this many one-way trips before a listener has a link.
const HANDSHAKE_TRIPS: u64 = 7;
const HANDSHAKE_BYTES: usize = 400;
const DIAL_TIMEOUT: Micros = 4_000_000;
/// A link whose frames would wait longer than this to leave is closed.
const LONGEST_BACKLOG: Micros = 5_000_000;

impl Node {
    /// What the machine does with a letter, even while the process is paused or gone.
    pub(super) fn take_letter(&mut self, world: &World, from: Address, letter: Letter) {
        let links = &mut self.process.links;
        match letter {
            Letter::Hello(connection) | Letter::Welcome(connection) | Letter::Frame(connection, _)
                if self.condition.powerless =>
            {
                if !self.unanswered.iter().any(|(sender, it)| {
                    *sender == from && matches!(it, Letter::Frame(known, _) if *known == connection)
                }) {
                    self.unanswered.push((from, Letter::Frame(connection, Bytes::new())));
                }
            }
            Letter::Hello(connection) | Letter::Welcome(connection) | Letter::Frame(connection, _)
                if !self.process.listening =>
            {
                self.reset(world, from, connection, 0);
            }
            _ if !self.process.listening => {}
            Letter::Frame(connection, frame) => {
                match links.open.get_mut(&from).filter(|link| link.connection == connection) {
                    Some(link) => {
                        links.receiving += usize::from(link.receiving == 0);
                        link.receiving += 1;
                        let (turn, rivals) = (self.now.max(link.last_received), links.receiving - 1);
                        link.last_received =
                            self.interface.receive(world, self.now, turn, rivals, frame.len() + FRAMING);
                        let at = link.last_received;
                        self.expect(at, Happening::Received(from, connection, frame));
                    }
                    // Its handshake may still be waiting for the network's thread.
                    None => self.process.errands.push_back(Errand::Frame(from, connection, frame)),
                }
            }
            Letter::Datagrams(frame) => self.take_datagrams(world, from, frame),
            Letter::Hello(connection) => self.process.errands.push_back(Errand::Accept(from, connection)),
            Letter::Welcome(connection) => self.process.errands.push_back(Errand::Connect(from, connection)),
            Letter::Reset(connection) => self.process.errands.push_back(Errand::Reset(from, connection)),
            Letter::Vote(message) => {
                self.observer.submitted(world, self.now, self.now, &message, None);
                self.submit(message, Origin::Api);
            }
        }
    }

    pub(super) fn take_frame(&mut self, world: &World, from: Address, connection: Connection, frame: Bytes) {
        let links = &mut self.process.links;
        if let Some(link) = links.open.get_mut(&from).filter(|link| link.connection == connection) {
            // Datagrams are not counted, as they do not share the downlink.
            if let Some(left) = link.receiving.checked_sub(1) {
                link.receiving = left;
                links.receiving -= usize::from(left == 0);
            }
            self.observer.tap_received(world, from, self.now, &frame);
            self.process.errands.push_back(Errand::Frame(from, connection, frame));
        }
    }

    pub(super) fn dial(&mut self, world: &World, peer: Address) {
        let links = &self.process.links;
        let known = peer != self.address && peer < world.plan.scenario.operators.nodes;
        if !known
            || links.open.contains_key(&peer)
            || links.dialling.contains_key(&peer)
            || self.is_barred(peer)
        {
            return;
        }
        if world.sends_datagrams() {
            return self.meet(world, peer);
        }
        let connection = (self.now, self.address);
        self.process.links.dialling.insert(peer, connection);
        self.set_timer(self.now + DIAL_TIMEOUT, Timer::DialFailed(peer, connection));
        // Each step of the handshake waits for its own direction to be open. A closed port answers at once.
        let latency = world.latency(self.address, peer);
        let trips = if world.condition(peer, self.now + latency).down { 1 } else { HANDSHAKE_TRIPS };
        let at = (0..trips).fold(self.now, |at, trip| {
            let (from, to) = if trip % 2 == 0 { (self.address, peer) } else { (peer, self.address) };
            world.open_from(from, to, at) + latency
        });
        if at < self.now + DIAL_TIMEOUT {
            self.post(world, peer, at, Letter::Hello(connection));
        }
    }

    /// Finishes a handshake, at either end. Returns whether there is a new link.
    pub(super) fn open(&mut self, world: &World, peer: Address, connection: Connection) -> bool {
        let (dialled, links) = (connection.1 == self.address, &mut self.process.links);
        let abandoned = dialled && links.dialling.get(&peer) != Some(&connection);
        links.give_up(peer, connection);
        self.observer.usage.sent(Cargo::Handshakes, HANDSHAKE_BYTES);
        if abandoned
            || links.open.get(&peer).is_some_and(|link| link.connection > connection)
            || self.is_barred(peer)
        {
            self.reset(world, peer, connection, 0);
            return false;
        }
        let mut link = Link { connection, ..Link::default() };
        if !dialled {
            link.last_arrival = self.interface.transmit(world, peer, self.now, HANDSHAKE_BYTES);
            self.post(world, peer, link.last_arrival, Letter::Welcome(connection));
        }
        self.process.links.remove(peer);
        self.process.links.open.insert(peer, link);
        true
    }

    /// The peer has closed a connection. Returns whether that ends a link.
    pub(super) fn lose(&mut self, peer: Address, connection: Connection) -> bool {
        let links = &mut self.process.links;
        links.give_up(peer, connection);
        links.is_open(peer, connection) && links.remove(peer).is_some()
    }

    /// A whole slot's pings, at its start. They are paid for, but not sent.
    pub(super) fn charge_pings(&mut self, world: &World) {
        let (costs, usage) = (&world.options.costs, &mut self.observer.usage);
        let link_seconds = self.process.links.open.len() as f64 * world.slot_length() as f64 / 1e6;
        let count = (link_seconds * costs.pings).round();
        if count > 0.0 && !world.sends_datagrams() && !self.condition.paused {
            usage.sent_pings(count as usize, PING);
            let work = usage.worked(Work::Sending, count as usize, count * costs.send)
                + usage.worked(Work::Receiving, count as usize, count * costs.receive);
            self.process.cpu.start(Thread::Network, work);
        }
    }

    /// Writes a frame at the moment `at`.
    pub(super) fn send(&mut self, world: &World, peer: Address, frame: Bytes, at: Micros) {
        if world.sends_datagrams() {
            return self.send_datagrams(world, peer, frame, at);
        }
        let Some(link) = self.process.links.open.get_mut(&peer) else { return };
        if self.interface.backlog(at) > LONGEST_BACKLOG {
            self.close(world, peer, Time(0));
            return self.give(Input::LinkDown(world.peer(peer)));
        }
        let len = frame.len() + FRAMING;
        link.last_arrival = link.last_arrival.max(self.interface.transmit(world, peer, at, len));
        let (arrival, connection) = (link.last_arrival, link.connection);
        self.observer.sent(world, at, peer, &frame, len);
        self.post(world, peer, arrival, Letter::Frame(connection, frame));
    }

    pub(super) fn close(&mut self, world: &World, peer: Address, until: Time) {
        let now = self.clock();
        let links = &mut self.process.links;
        links.barred_until.retain(|_, until| *until > now);
        links.barred_until.insert(peer, until);
        if let Some(link) = links.remove(peer) {
            self.note_link(Peer::Node(NodeId(peer)), false);
            self.reset(world, peer, link.connection, link.last_arrival);
        }
    }

    /// What the kernel does for a process that is killed.
    pub(super) fn reset_all_links(&mut self, world: &World) {
        for (peer, link) in std::mem::take(&mut self.process.links.open) {
            self.reset(world, peer, link.connection, link.last_arrival);
        }
        for errand in std::mem::take(&mut self.process.errands) {
            if let Errand::Accept(peer, connection) | Errand::Connect(peer, connection) = errand {
                self.reset(world, peer, connection, 0);
            }
        }
    }

    pub(super) fn reset(&mut self, world: &World, peer: Address, connection: Connection, not_before: Micros) {
        if world.sends_datagrams() {
            return;
        }
        let at = world.open_from(self.address, peer, self.now) + world.latency(self.address, peer);
        self.post(world, peer, at.max(not_before), Letter::Reset(connection));
    }

    pub(super) fn is_barred(&self, peer: Address) -> bool {
        self.process.links.barred_until.get(&peer).is_some_and(|until| self.clock() < *until)
    }
}
