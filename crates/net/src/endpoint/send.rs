//! From payloads to datagrams. Everything waits in the pacer, and is stamped and sealed only as it leaves.

use std::net::SocketAddr;
use std::time::Duration;

use ssz::Encode;
use types::NodeId;

use super::outgoing::Outgoing;
use super::state::{Endpoint, Inquiry};
use crate::calls::{Held, RETRY};
use crate::detour::way_of;
use crate::keys::PairKeys;
use crate::packet::{CONFIRMED, Cookie, HELLO_BYTES, Header, Kind, PROBE_FIELDS, Tag, UNCONFIRMED};
use crate::{Batch, Dropped, Identity, MAX_PAYLOAD, MAX_SPLIT_PAYLOAD, Now, Peer, Priority, Size, parts};

impl Endpoint {
    /// Queues a payload, which is dropped if it has not left within `lifetime`. One over
    /// [`MAX_PAYLOAD`](crate::MAX_PAYLOAD) is split. An error is counted too, so a caller that treats it as loss may
    /// ignore it. One for a stranger must fit the strangers' share, and has the lowest priority whatever is asked.
    ///
    /// Unless we are [reachable](Self::is_reachable), the node is called too. A guest's payload then waits for the
    /// round trip that makes the guest known, and its lifetime begins after that.
    pub fn send(
        &mut self,
        now: Now,
        to: Peer,
        payload: &[u8],
        priority: Priority,
        lifetime: Duration,
    ) -> Result<(), Dropped> {
        let kind = if payload.len() <= MAX_PAYLOAD { Kind::Payload } else { Kind::Part };
        self.send_or_hold(now, to, Held { kind, body: payload.to_vec(), priority, lifetime })
    }

    /// Queues a proof, which is a payload that the node takes even if its constants are others. Its roster may be
    /// another too, so it is called first, as by a guest.
    pub fn send_proof(
        &mut self,
        now: Now,
        to: NodeId,
        proof: &[u8],
        lifetime: Duration,
    ) -> Result<(), Dropped> {
        let held = Held { kind: Kind::Proof, body: proof.to_vec(), priority: Priority::Low, lifetime };
        self.send_or_hold(now, Peer::Node(to), held)
    }

    /// Queues a question or an answer, behind all payloads. A question must fit one datagram.
    pub fn send_inquiry(
        &mut self,
        now: Now,
        to: Peer,
        inquiry: Inquiry,
        lifetime: Duration,
    ) -> Result<(), Dropped> {
        let (kind, body) = match inquiry {
            Inquiry::Question(body) if body.len() > MAX_PAYLOAD => return self.refuse(Dropped::TooLarge),
            Inquiry::Question(body) => (Kind::Question, body),
            Inquiry::Answer(body) => (Kind::Answer, body),
        };
        self.send_or_hold(now, to, Held { kind, body, priority: Priority::Low, lifetime })
    }

    pub(super) fn send_or_hold(&mut self, now: Now, to: Peer, held: Held) -> Result<(), Dropped> {
        if held.body.len() > MAX_SPLIT_PAYLOAD {
            return self.refuse(Dropped::TooLarge);
        }
        if self.address_of(to).is_none() {
            return self.refuse(Dropped::NoRoute);
        }
        let may_be_unknown = !self.is_on_roster() || held.kind == Kind::Proof;
        if let Peer::Node(node) = to
            && (may_be_unknown || !self.is_reachable())
        {
            self.calls.sent_to(now.steady, node);
            if may_be_unknown && !self.calls.has_introduced(node) {
                return if self.calls.hold(now.steady, node, held) {
                    Ok(())
                } else {
                    self.refuse(Dropped::QueueFull)
                };
            }
        } else if let Peer::Node(node) = to {
            self.calls.expect_reply(now.steady, node);
        }
        self.queue_held(now, to, held)
    }

    fn queue_held(&mut self, now: Now, to: Peer, held: Held) -> Result<(), Dropped> {
        let Held { kind, body, priority, lifetime } = held;
        self.queue(now, Outgoing::Sealed { to, kind, body }, priority, lifetime)
    }

    /// Queues one datagram as it is, neither sealed nor split, as only a test of the other end would.
    pub fn send_raw(&mut self, now: Now, to: Peer, bytes: &[u8]) {
        if let Some(to) = self.address_of(to) {
            self.queue_own(now, Outgoing::Raw { to, bytes: bytes.to_vec() }, Priority::Normal);
        }
    }

    /// Runs the timers, and appends the datagrams that may leave now.
    pub fn transmit(&mut self, now: Now, datagrams: &mut Batch<SocketAddr>) {
        self.sweep(now);
        for to in self.calls.take_due(now.steady) {
            let credential = self.credential.filter(|_| !self.is_on_roster()).map(Box::new);
            self.queue_own(now, Outgoing::Hello { to, credential }, Priority::High);
            for held in self.calls.release(to) {
                let _ = self.queue_held(now, Peer::Node(to), held);
            }
        }
        for to in self.fellows.take_due(now.steady) {
            self.queue_own(now, Outgoing::HelloToFellow { to }, Priority::Low);
        }
        self.queue_probes(now);
        while let Some(first) = self.spaced.first_entry().filter(|first| first.key().0 <= now.steady) {
            let (outgoing, priority, expires) = first.remove();
            let _ = self.pace(now, outgoing, priority, expires);
        }
        let before = datagrams.len();
        while let Some(outgoing) = self.pacer.pop(now.steady) {
            let (first, node, bound_for) = (datagrams.len(), outgoing.sealed_for(), outgoing.bound_for());
            if let Some(node) = outgoing.addressed_to().filter(|_| self.has_candidates) {
                self.mind_candidates(now, node);
            }
            let size = outgoing.size();
            if self.write(now, outgoing, datagrams).is_none() {
                self.counters.count(Dropped::NoRoute, 1);
            } else if datagrams.len() - first > size.datagrams {
                let copies = (datagrams.len() - first) / size.datagrams - 1;
                self.pacer.charge(now.steady, copies * size.on_the_wire());
            }
            for (to, datagram) in datagrams.iter_from(first) {
                self.send_round(now, bound_for, to, datagram);
            }
            if let Some(node) = node {
                for (_, datagram) in datagrams.iter().skip(first) {
                    self.mind_destination(now, node, datagram);
                    if self.calls.is_silent(node) {
                        self.relay(now, node, datagram);
                    }
                }
            }
        }
        self.counters.count(Dropped::Expired, self.pacer.take_dropped() + self.calls.take_given_up());
        datagrams.retain(|to, _| way_of(to).is_none());
        let bytes = datagrams.iter_from(before).map(|(_, datagram)| datagram.len()).sum();
        let sent = Size { datagrams: datagrams.len() - before, bytes };
        self.counters.datagrams_sent += sent.datagrams as u64;
        self.counters.bytes_sent += sent.bytes as u64;
        self.detour_share.charge(sent, now.steady);
    }

    /// Queues one of the transport's own packets. If it is lost or late, what caused it will come again.
    pub(super) fn queue_own(&mut self, now: Now, outgoing: Outgoing, priority: Priority) {
        let _ = self.queue(now, outgoing, priority, RETRY);
    }

    fn queue(
        &mut self,
        now: Now,
        outgoing: Outgoing,
        mut priority: Priority,
        lifetime: Duration,
    ) -> Result<(), Dropped> {
        let outgoing = self.sliced(now, outgoing);
        let (bytes, expires) = (outgoing.size().on_the_wire(), now.steady.saturating_add(lifetime));
        let (to, kind) = match outgoing {
            Outgoing::Sealed { to, kind, .. } => (to, kind),
            Outgoing::Probes { to, .. } => (to, Kind::Probe),
            _ => return self.pace(now, outgoing, priority, expires),
        };
        if to.is_stranger() {
            self.spend_on_stranger(now, to, kind, bytes as u64)?;
            priority = Priority::Low;
        }
        // Probes must go on showing the policer.
        let turn = if kind == Kind::Probe { Ok(None) } else { self.turn_of(now, to, bytes, expires) };
        match turn {
            Ok(None) => self.pace(now, outgoing, priority, expires),
            Ok(Some(turn)) => {
                self.spaced.insert((turn, to), (outgoing, priority, expires));
                Ok(())
            }
            Err(why) => self.refuse(why),
        }
    }

    fn pace(
        &mut self,
        now: Now,
        outgoing: Outgoing,
        priority: Priority,
        expires: Duration,
    ) -> Result<(), Dropped> {
        let bytes = outgoing.size().on_the_wire();
        self.pacer
            .push(now.steady, outgoing, bytes, priority, expires)
            .or_else(|_| self.refuse(Dropped::QueueFull))
    }

    /// What is refused counts against what is taken from that stranger. The caller has spent its own turn on the
    /// uplink for it, so the requests that cause more answers than may leave must be stopped too.
    fn spend_on_stranger(&mut self, now: Now, stranger: Peer, kind: Kind, bytes: u64) -> Result<(), Dropped> {
        let has_part = self.peers.has_part(stranger);
        let Some(entry) = self.peers.get_mut(stranger) else { return self.refuse(Dropped::NoRoute) };
        let shares = if stranger.is_member() { &mut self.members } else { &mut self.strangers };
        if matches!(kind, Kind::Detour | Kind::Probe) {
            let has_room = shares.sent.spend_from_pool(bytes, now.steady);
            return if has_room { Ok(()) } else { self.refuse(Dropped::OverShare) };
        }
        if shares.sent.spend(&mut entry.sent, has_part, bytes, now.steady) {
            return Ok(());
        }
        shares.taken.charge(&mut entry.taken, bytes, now.steady);
        self.refuse(Dropped::OverShare)
    }

    fn refuse(&mut self, why: Dropped) -> Result<(), Dropped> {
        self.counters.count(why, 1);
        Err(why)
    }

    /// Whether any node can send to us without being called.
    pub fn is_reachable(&self) -> bool {
        self.config.inbound_port && self.is_on_roster()
    }

    /// Seals a question on the time at once, past the pacer. The caller must look for its answer.
    pub(crate) fn write_question(
        &mut self,
        now: Now,
        to: NodeId,
        at: SocketAddr,
        nonce: crate::packet::Nonce,
        datagrams: &mut Batch<SocketAddr>,
    ) {
        self.write(now, Outgoing::TimeQuestion { to, nonce, only_at: Some(at) }, datagrams);
    }

    /// `None` if the peer cannot be reached.
    fn write(&mut self, now: Now, outgoing: Outgoing, datagrams: &mut Batch<SocketAddr>) -> Option<()> {
        let own = &self.config.identity;
        let mut stamp = self.stamper.take(now, outgoing.size().datagrams);
        let network = match outgoing {
            Outgoing::TimeAnswer { .. } if self.is_clock_confirmed(now) => CONFIRMED,
            Outgoing::TimeAnswer { .. } => UNCONFIRMED,
            _ => self.network.fingerprint(stamp),
        };
        let mut header = |kind| {
            let header = Header { kind, network, sender: own.public().hint(), stamp };
            stamp = stamp.wrapping_add(1);
            header.encode()
        };

        let ways_to = |peer| {
            let entry = self.peers.get(peer).filter(|entry| entry.route().is_some())?;
            Some((entry.routes(now.steady), entry.keys(own)?))
        };
        match outgoing {
            Outgoing::Sealed { to, kind, body } if kind.is_split() => {
                let (addresses, keys) = ways_to(to)?;
                for (prefix, part) in parts::split(kind, &body) {
                    let header = header(kind);
                    for address in addresses.clone() {
                        datagrams.push_with(address, |out| _ = keys.seal(&header, &[&prefix, part], out));
                    }
                }
            }
            Outgoing::Sealed { to, kind, body } => {
                let ((addresses, keys), header) = (ways_to(to)?, header(kind));
                for address in addresses {
                    datagrams.push_with(address, |out| _ = keys.seal(&header, &[&body], out));
                }
            }
            Outgoing::Hello { to, credential } => {
                let (addresses, keys) = ways_to(Peer::Node(to))?;
                let credential = credential.map(|it| it.as_ssz_bytes()).unwrap_or_default();
                self.calls.say_hello(to, |cookie| {
                    hello(&header(Kind::Hello), own, keys, cookie, &credential, addresses, datagrams)
                });
            }
            Outgoing::HelloToFellow { to } => {
                // Behind a NAT, it may have proved another address to us than to the node.
                let proved = self.peers.find(&to.0).and_then(|peer| self.peers.get(peer)?.route());
                self.fellows.say_hello(&to, own, |keys, cookie| {
                    hello(&header(Kind::Hello), own, keys, cookie, &[], [proved.unwrap_or(to.1)], datagrams)
                })?;
            }
            Outgoing::Challenge { to, cookie, echo } => {
                datagrams.push(to, [header(Kind::Challenge), cookie, echo].as_flattened());
            }
            Outgoing::Moved { to, address, cookie } => {
                let (keys, header) = (self.peers.get(Peer::Node(to))?.keys(own)?, header(Kind::Moved));
                datagrams.push_with(address, |out| _ = keys.seal(&header, &[&cookie], out));
            }
            Outgoing::Refusal { to, why, echo } => {
                datagrams.push(to, &[&header(Kind::Refusal)[..], &[why as u8], &echo].concat());
            }
            Outgoing::TimeQuestion { to, nonce, only_at } => {
                let (addresses, keys) = ways_to(Peer::Node(to))?;
                let addresses = addresses.filter(|_| only_at.is_none()).chain(only_at);
                let clear = [&header(Kind::TimeQuestion)[..], &own.public().0, &nonce].concat();
                for address in addresses {
                    datagrams.push_with(address, |out| _ = keys.seal(&clear, &[], out));
                }
            }
            Outgoing::TimeAnswer { to, keys, nonce } => {
                let clear = [header(Kind::TimeAnswer), nonce];
                datagrams.push_with(to, |out| _ = keys.seal(clear.as_flattened(), &[], out));
            }
            Outgoing::Probes { to, flags, first, count, bytes } => {
                let (mut addresses, keys) = ways_to(to)?;
                let (address, padding) = (addresses.next()?, &[0; MAX_PAYLOAD][PROBE_FIELDS..bytes]);
                for nth in 0..count {
                    let (header, fields) = (header(Kind::Probe), [flags, first + nth]);
                    datagrams.push_with(address, |out| _ = keys.seal(&header, &[&fields, padding], out));
                }
            }
            Outgoing::Raw { to, bytes } => datagrams.push(to, &bytes),
        }
        Some(())
    }
}

fn hello(
    header: &[u8],
    own: &Identity,
    keys: &PairKeys,
    cookie: &Cookie,
    credential: &[u8],
    to: impl IntoIterator<Item = SocketAddr>,
    datagrams: &mut Batch<SocketAddr>,
) -> Tag {
    let mut hello = Vec::with_capacity(HELLO_BYTES);
    let tag = keys.seal(&[header, &own.public().0, cookie].concat(), &[credential], &mut hello);
    to.into_iter().for_each(|address| datagrams.push(address, &hello));
    tag
}
