//! A transport that does not resend: what is lost, cut off, stale or sent to a dead node is gone.
//!
//! There are no connections. A core is told that a link is up when it first dials a peer, sends to it or hears from it.

use bytes::Bytes;
use protocol::Input;
use scenario::FaultKind;

use super::agenda::{Connection, Happening, Letter};
use super::node::Node;
use super::world::{DATAGRAM_PAYLOAD, World, from_plan};
use super::{Address, Micros};

/// What is written around each datagram's payload.
const ENVELOPE: usize = 32;
/// A queue at either end that is longer than this takes no more.
const LONGEST_QUEUE: Micros = 250_000;
/// The frames that a socket holds for a process that does not read them.
const SOCKET_BUFFER: usize = 4096;
/// Stands for every link, since none is ever replaced.
const ALWAYS: Connection = (0, 0);

impl Node {
    /// Tells the core of a peer, unless it knows or has barred it.
    pub(super) fn meet(&mut self, world: &World, peer: Address) {
        if !self.is_barred(peer) && self.process.links.open_at_once(peer, ALWAYS) {
            self.give(Input::LinkUp(world.peer(peer)));
        }
    }

    /// Writes a frame at the moment `at`. If one of its datagrams is lost, all of it is.
    pub(super) fn send_datagrams(&mut self, world: &World, peer: Address, frame: Bytes, at: Micros) {
        self.meet(world, peer);
        let at = self.once_sped_up(world, at);
        if self.interface.backlog(at) > LONGEST_QUEUE || !self.process.links.is_open(peer, ALWAYS) {
            return;
        }
        let packets = frame.len().div_ceil(DATAGRAM_PAYLOAD).max(1);
        let len = frame.len() + packets * ENVELOPE;
        self.observer.sent(world, at, peer, &frame, len);
        if let Some(arrival) = self.interface.transmit_once(world, peer, at, len, packets) {
            self.post(world, peer, arrival, Letter::Datagrams(frame));
        }
    }

    /// When work will be done that would last until `at` if the processor stayed as slow as it is now.
    fn once_sped_up(&self, world: &World, mut at: Micros) -> Micros {
        let ends = || {
            let faults = world.plan.faults_of(world.host(self.address));
            faults.filter(|fault| fault.kind == FaultKind::SlowCpu).map(|fault| from_plan(fault.to))
        };
        let (mut since, mut slowdown) = (self.now, self.condition.slowdown);
        while let Some(end) = ends().filter(|end| since < *end && *end < at).min() {
            let after = world.condition(self.address, end).slowdown;
            at = end + ((at - end) as f64 * after / slowdown) as Micros;
            (since, slowdown) = (end, after);
        }
        at
    }

    /// One queue for all senders: nothing makes a flood of datagrams share the downlink.
    pub(super) fn take_datagrams(&mut self, world: &World, from: Address, frame: Bytes) {
        if self.interface.downlink_backlog(self.now) > LONGEST_QUEUE
            || self.process.errands.len() > SOCKET_BUFFER
        {
            return;
        }
        let len = frame.len() + frame.len().div_ceil(DATAGRAM_PAYLOAD) * ENVELOPE;
        let at = self.interface.receive_in_order(world, self.now, len);
        self.meet(world, from);
        self.expect(at, Happening::Received(from, ALWAYS, frame));
    }
}
