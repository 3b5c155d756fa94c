//! From datagrams to payloads. The cheap checks come first, and a peer's state changes only after its tag has held.
//!
//! What anyone can make us do without a key is bounded for each datagram: one HMAC, and one decryption for each known
//! key with its hint. Key agreements and replies are bounded for each second.

use std::net::SocketAddr;
use std::time::Duration;

use super::outgoing::Outgoing;
use super::state::{Endpoint, Event, Inquiry, Origin};
use crate::detour::way_of;
use crate::packet::{Header, Kind, Packet};
use crate::peers::Entry;
use crate::quota::{Quota, Rate};
use crate::replay::check_fresh;
use crate::{Batch, Constants, Dropped, Now, Peer, Priority, PublicKey, Refusal, fellows};

/// Packets with untimely stamps that are opened all the same, to tell the operator about clocks.
const CLOCK_CHECKS: Rate = Rate::per_second(4);
/// Bytes of our constants, to all peers together: 5% of the slowest uplink.
const CONSTANTS_SENT: Rate = Rate::per_second(64 * 1024);
const REPEAT_CONSTANTS_AFTER: Duration = Duration::from_secs(4);
const MAX_DIFFERENCES: usize = 16;
/// A small datagram costs us about as much as one of this size.
const LEAST_CHARGE: usize = 256;

impl Endpoint {
    /// Takes a datagram, and appends the payload that it holds or completes, if any.
    pub fn receive(&mut self, now: Now, from: SocketAddr, datagram: &[u8], payloads: &mut Batch<Origin>) {
        self.counters.datagrams_received += 1;
        self.counters.bytes_received += datagram.len() as u64;
        self.sweep(now);
        match way_of(from) {
            Some(_) => self.counters.count(Dropped::Malformed, 1),
            None => self.take_datagram(now, from, datagram, payloads),
        }
    }

    /// The same for one that may have come through a guest, or have been kept.
    pub(super) fn take_datagram(
        &mut self,
        now: Now,
        from: SocketAddr,
        datagram: &[u8],
        payloads: &mut Batch<Origin>,
    ) {
        let taken =
            Packet::parse(datagram).ok_or(Dropped::Malformed).and_then(|packet| match packet.header.kind {
                Kind::Hello => self.on_hello(now, from, &packet),
                Kind::Challenge => self.on_challenge(now, &packet),
                Kind::TimeQuestion => self.on_time_question(now, from, &packet),
                Kind::TimeAnswer => self.on_time_answer(now, &packet),
                Kind::Refusal => self.on_refusal(&packet),
                _ => match self.on_sealed(now, from, &packet, payloads) {
                    Err(Dropped::UnknownSender) if self.keep_for_applicant(from, &packet, datagram) => Ok(()),
                    taken => taken,
                },
            });
        if let Err(why) = taken {
            self.counters.count(why, 1);
        }
    }

    /// Whose datagrams must be read in any flood: the named guests, and the addresses of all but strangers.
    pub(crate) fn spared(&self) -> (&[PublicKey], impl Iterator<Item = SocketAddr>) {
        (&self.config.named_guests, self.peers.addresses_but_strangers())
    }

    /// The source address says nothing of the sender: anyone can write any there.
    fn on_sealed(
        &mut self,
        now: Now,
        from: SocketAddr,
        packet: &Packet<'_>,
        payloads: &mut Batch<Origin>,
    ) -> Result<(), Dropped> {
        let Header { kind, network, stamp, .. } = packet.header;
        check_fresh(stamp, now, self.started).inspect_err(|_| self.check_clock(now, packet))?;
        let (peer, key) = self.identify(now, from, packet)?;
        if let Peer::Node(node) = peer {
            self.calls.heard(now.steady, node, from);
        }
        let origin = Origin { peer, stamp, through: way_of(from).map(|(guest, _)| guest) };
        let differs = network != self.network.fingerprint(stamp);
        if differs {
            self.tell_constants(now, peer);
        } else if let (Peer::Node(node), Kind::Payload | Kind::Part | Kind::Slice | Kind::Question, None) =
            (peer, kind, origin.through)
        {
            self.mind_source(now, node, from);
        }
        let reassembly = &mut self.reassembly[usize::from(peer.is_stranger())];
        match (kind, differs) {
            (Kind::Payload, false) => payloads.push(origin, &self.plain),
            (Kind::Welcome, false) => {
                self.on_welcome(now, peer, &key)?;
                if let (Peer::Node(_), None) = (peer, origin.through) {
                    self.fellows.forget_earlier_life(now.steady);
                }
            }
            (Kind::Moved, false) => self.on_moved(now, peer)?,
            (Kind::Fellows | Kind::KnownFellows, false) => self.on_fellows(now, peer, key, kind)?,
            (Kind::Part, false) | (Kind::Constants, true) => {
                match reassembly.add(now.steady, (key, kind, stamp), &self.plain)? {
                    Some(constants) if differs => self.on_constants(now, origin, &constants)?,
                    Some(payload) => payloads.push(origin, &payload),
                    None => {}
                }
            }
            (Kind::Proof, _) => {
                if let Some(proof) = reassembly.add(now.steady, (key, kind, stamp), &self.plain)? {
                    self.report(Event::Proof(peer, proof));
                }
            }
            (Kind::Question, false) => {
                self.report(Event::Inquiry(peer, Inquiry::Question(self.plain.clone())))
            }
            (Kind::Answer, false) => {
                if let Some(answer) = reassembly.add(now.steady, (key, kind, stamp), &self.plain)? {
                    self.report(Event::Inquiry(peer, Inquiry::Answer(answer)));
                }
            }
            (Kind::Relay, false) => {
                if let Some(body) = reassembly.add(now.steady, (key, kind, stamp), &self.plain)? {
                    self.on_relay(now, peer, &body)?;
                }
            }
            (Kind::Detour, false) => {
                if let Some(body) = reassembly.add(now.steady, (key, kind, stamp), &self.plain)? {
                    self.on_detour(now, peer, body, payloads)?;
                }
            }
            (Kind::Slice, _) => {
                if let Some(whole) = reassembly.add(now.steady, (key, kind, stamp), &self.plain)? {
                    self.on_sliced(now, (origin, differs), &whole, payloads)?;
                }
            }
            (Kind::Probe, false) => self.on_probe(now, peer)?,
            (_, true) => return Err(Dropped::OtherNetwork),
            (_, false) => return Err(Dropped::Malformed),
        }
        Ok(())
    }

    /// Which of the peers with the packet's hint sent it.
    fn identify(
        &mut self,
        now: Now,
        from: SocketAddr,
        packet: &Packet<'_>,
    ) -> Result<(Peer, PublicKey), Dropped> {
        let mut why = Dropped::UnknownSender;
        for peer in self.peers.hinted(packet.header.sender) {
            let heard = self.peers.get(peer).filter(|entry| self.hears(entry, packet.header.kind));
            let Some(key) = heard.map(|entry| entry.key) else { continue };
            match self.open(now, peer, packet) {
                Ok(entry) => {
                    entry.heard(now.steady, from);
                    return self.pay_for(now, peer, packet).map(|()| (peer, key));
                }
                Err(other) => why = other,
            }
        }
        Err(why)
    }

    /// What comes from one that may be a member in a moment is kept until then.
    pub(super) fn hears(&self, entry: &Entry, kind: Kind) -> bool {
        let may_hold_votes = matches!(kind, Kind::Payload | Kind::Part | Kind::Slice | Kind::Proof);
        entry.is_heard()
            || (entry.is_placeless() && may_hold_votes && self.admission.waiting(&entry.key).is_none())
    }

    /// Opens a fresh packet into `self.plain`, and records its stamp.
    pub(super) fn open(&mut self, now: Now, peer: Peer, packet: &Packet<'_>) -> Result<&mut Entry, Dropped> {
        let entry = self.peers.get_mut(peer).ok_or(Dropped::UnknownSender)?;
        if now.steady < entry.banned_until {
            return Err(Dropped::Banned);
        }
        if !entry.window.is_new(packet.header.stamp, now) {
            return Err(Dropped::Replayed);
        }
        if !entry.keys(&self.config.identity).is_some_and(|keys| keys.open(packet, &mut self.plain)) {
            return Err(Dropped::Forged);
        }
        entry.window.record(packet.header.stamp, now);
        Ok(entry)
    }

    /// Charges a peer for a packet that is known to be its own.
    pub(super) fn pay_for(&mut self, now: Now, peer: Peer, packet: &Packet<'_>) -> Result<(), Dropped> {
        let has_part = self.peers.has_part(peer);
        let entry = self.peers.get_mut(peer).ok_or(Dropped::UnknownSender)?;
        // A hello is paid for only by one who is about to get a place.
        let has_part = has_part && (!entry.is_placeless() || packet.header.kind == Kind::Hello);
        let (limits, cost) = (&self.config.limits, packet.len().max(LEAST_CHARGE) as u64);
        if entry.earnings.spend(&mut self.quotas.earnings, cost, now.steady) {
            return Ok(());
        }
        let (bytes_per_second, share) = match peer {
            Peer::Node(_) => (Some(limits.node_bytes_per_second), Some(&mut self.from_roster)),
            Peer::Guest(_) if peer.is_member() => (None, Some(&mut self.members.taken)),
            Peer::Guest(_) if peer.is_stranger() => (None, Some(&mut self.strangers.taken)),
            Peer::Guest(_) => (Some(limits.guest_bytes_per_second), None),
        };
        if bytes_per_second
            .is_some_and(|it| !entry.bytes.spend(Rate::per_second(it.into()), cost, now.steady))
        {
            return Err(Dropped::OverQuota);
        }
        let is_paid = share.is_none_or(|share| match packet.header.kind {
            Kind::Detour => share.spend_from_pool(cost, now.steady),
            Kind::Probe if peer.is_stranger() => share.spend_from_pool(cost, now.steady),
            _ => share.spend(&mut entry.taken, has_part, cost, now.steady),
        });
        if is_paid { Ok(()) } else { Err(Dropped::OverShare) }
    }

    /// A caller's first payloads wait with it for the check of its credential.
    fn keep_for_applicant(&mut self, from: SocketAddr, packet: &Packet<'_>, datagram: &[u8]) -> bool {
        let mut hinted =
            self.peers.hinted(packet.header.sender).into_iter().filter_map(|it| self.peers.get(it));
        hinted.any(|entry| self.admission.keep(&entry.key, from, datagram))
    }

    /// Anyone who sees our hellos can forge one, so it changes nothing but what the operator is told.
    fn on_refusal(&mut self, refusal: &Packet<'_>) -> Result<(), Dropped> {
        let why = refusal.clear.last().copied().and_then(Refusal::from_repr).unwrap_or(Refusal::Other);
        let called = |peer| match peer {
            Peer::Node(node) if self.calls.has_said(node, refusal.tag) => Some(node),
            _ => None,
        };
        let node = self.peers.hinted(refusal.header.sender).into_iter().find_map(called);
        self.report(Event::Refused(node.ok_or(Dropped::Unasked)?, why));
        Ok(())
    }

    fn on_challenge(&mut self, now: Now, challenge: &Packet<'_>) -> Result<(), Dropped> {
        let cookie = challenge.cookie().ok_or(Dropped::Malformed)?;
        if self.fellows.challenged(now.steady, challenge.tag, cookie) {
            return Ok(());
        }
        let called = |peer: &Peer| matches!(*peer, Peer::Node(node) if self.calls.challenged(now.steady, node, challenge.tag, cookie));
        let peer =
            self.peers.hinted(challenge.header.sender).into_iter().find(called).ok_or(Dropped::Unasked)?;
        // This is all that a caller with a wrong clock ever hears.
        if self.may_check_clock(now, challenge) {
            self.report_clock(now, peer, challenge);
        }
        Ok(())
    }

    fn on_welcome(&mut self, now: Now, peer: Peer, key: &PublicKey) -> Result<(), Dropped> {
        let (Peer::Node(node), Some(&path)) = (peer, self.plain.first_chunk()) else {
            return self.fellows.has(key).then_some(()).ok_or(Dropped::Unasked);
        };
        if self.calls.welcomed(node, u64::from_be_bytes(path)).ok_or(Dropped::Unasked)? {
            self.report(Event::Welcomed(node));
            self.give_notice(now, peer);
        }
        if self.config.meets_any() && !self.is_on_roster() && self.fellows.should_ask(now.steady, node) {
            let kind = if self.config.meets_fellows { Kind::Fellows } else { Kind::KnownFellows };
            let ask = Outgoing::Sealed { to: peer, kind, body: Vec::new() };
            self.queue_own(now, ask, Priority::Low);
        }
        Ok(())
    }

    fn on_fellows(&mut self, now: Now, peer: Peer, key: PublicKey, kind: Kind) -> Result<(), Dropped> {
        if let Peer::Node(node) = peer {
            let mut told = fellows::decode(&self.plain).ok_or(Dropped::Malformed)?;
            let informant = self.address_of(peer).ok_or(Dropped::Unasked)?;
            told.retain(|(_, address)| fellows::may_name(*address, informant));
            return self.fellows.take(now.steady, node, told).then_some(()).ok_or(Dropped::Unasked);
        }
        // A guest has no address but the one that it has proved.
        let address = self.address_of(peer).filter(|it| self.is_on_roster() && way_of(*it).is_none());
        let address = address.ok_or(Dropped::Unasked)?;
        if kind == Kind::KnownFellows && peer.is_stranger() {
            return Ok(());
        }
        if let Some(body) = self.askers[usize::from(peer.is_stranger())].ask(now.steady, (key, address)) {
            self.queue_own(now, Outgoing::Sealed { to: peer, kind: Kind::Fellows, body }, Priority::Low);
        }
        Ok(())
    }

    pub(super) fn tell_constants(&mut self, now: Now, to: Peer) {
        if let Peer::Node(node) = to {
            self.estranged.insert(node);
        }
        let Some(entry) = self.peers.get_mut(to).filter(|entry| entry.tell_from <= now.steady) else {
            return;
        };
        if entry.route().is_none()
            || !self.quotas.constants_sent.wait(CONSTANTS_SENT, 0, now.steady).is_zero()
        {
            return;
        }
        entry.tell_from = now.steady + REPEAT_CONSTANTS_AFTER;
        let body = self.network.constants(now.unix_micros).encode();
        if self.quotas.constants_sent.spend(CONSTANTS_SENT, body.len().max(LEAST_CHARGE) as u64, now.steady) {
            self.queue_own(now, Outgoing::Sealed { to, kind: Kind::Constants, body }, Priority::Low);
        }
    }

    pub(super) fn on_constants(&mut self, now: Now, from: Origin, bytes: &[u8]) -> Result<(), Dropped> {
        let (peer, ours) = (from.peer, self.network.constants(from.stamp));
        let entry = self.peers.get_mut(peer).filter(|entry| entry.report_from <= now.steady);
        entry.ok_or(Dropped::OverQuota)?.report_from = now.steady + REPEAT_CONSTANTS_AFTER / 2;
        let theirs = Constants::decode(bytes).filter(|theirs| theirs != ours);
        let theirs = theirs.ok_or(Dropped::Malformed)?;
        let differences = ours.differences(&theirs).take(MAX_DIFFERENCES).collect();
        self.report(Event::ConstantsDiffer(peer, differences));
        Ok(())
    }

    fn check_clock(&mut self, now: Now, packet: &Packet<'_>) {
        for peer in self.peers.hinted(packet.header.sender) {
            if self.may_check_clock(now, packet)
                && let Some(keys) = self.peers.get(peer).and_then(|entry| entry.keys(&self.config.identity))
                && keys.open(packet, &mut self.plain)
            {
                self.report_clock(now, peer, packet);
            }
        }
    }

    fn may_check_clock(&mut self, now: Now, packet: &Packet<'_>) -> bool {
        check_fresh(packet.header.stamp, now, self.started) == Err(Dropped::Untimely)
            && self.quotas.clock_checks.spend(CLOCK_CHECKS, 1, now.steady)
    }

    fn report_clock(&mut self, now: Now, peer: Peer, packet: &Packet<'_>) {
        let ahead_micros = packet.header.stamp.wrapping_sub(now.unix_micros).cast_signed();
        self.report(Event::ClocksDiffer { peer, ahead_micros });
    }
}

pub(super) fn spend(quota: &mut Quota, rate: Rate, now: Now) -> Result<(), Dropped> {
    if quota.spend(rate, 1, now.steady) { Ok(()) } else { Err(Dropped::OverQuota) }
}
