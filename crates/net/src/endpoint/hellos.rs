//! The called node's side of a return path: whom it challenges, welcomes and refuses.

use std::net::SocketAddr;

use super::outgoing::Outgoing;
use super::receive::spend;
use super::state::{Endpoint, Event};
use crate::admission::Caller;
use crate::packet::{Kind, Packet};
use crate::peers::{LEASE, Standing};
use crate::quota::Rate;
use crate::replay::check_fresh;
use crate::{Dropped, Now, Peer, Priority, PublicKey, Refusal};

/// Challenges and refusals to all whom we do not know and who show no credential: 2% of the slowest uplink.
const CHALLENGES: Rate = Rate::per_second(256);
/// Key agreements with strangers that have proved an address: about 2 ms of CPU a second.
const AGREEMENTS: Rate = Rate::per_second(32);
/// Leases of strangers that have no place. So about 300 are heard at most.
const HEARINGS: Rate = Rate::per_second(32);
/// One known peer's hellos. An honest caller sends five a second at most.
const HELLOS: Rate = Rate::per_second(8);

impl Endpoint {
    pub(super) fn on_hello(&mut self, now: Now, from: SocketAddr, hello: &Packet<'_>) -> Result<(), Dropped> {
        let (key, cookie) = hello.key().map(PublicKey).zip(hello.cookie()).ok_or(Dropped::Malformed)?;
        let has_credential = !hello.sealed.is_empty();
        let caller = Caller { key, address: from, header: hello.header, tag: hello.tag, has_credential };
        let fresh = check_fresh(hello.header.stamp, now, self.started).is_ok();
        let proved = fresh && self.cookies.holds(now.steady, &key, from, &cookie);
        let known = self.peers.find(&key);
        if !proved {
            // A caller that we know pays from quotas of its own, which no flood of strangers can use up.
            let priority = match known.filter(|peer| fresh && !self.is_gone(*peer)) {
                Some(peer) => {
                    self.open_hello(now, peer, hello)?;
                    self.pay_for(now, peer, hello)?;
                    if let Peer::Node(node) = peer {
                        self.strays.called(now.steady, node);
                    }
                    priority_of(peer)
                }
                None => self.pay_for_reply(now, &caller).map(|()| Priority::Low)?,
            };
            let cookie = self.cookies.make(now.steady, &key, from);
            self.queue_own(now, Outgoing::Challenge { to: from, cookie, echo: hello.tag }, priority);
            return Ok(());
        }
        self.on_proved_hello(now, known, &caller, hello).inspect_err(|why| match why {
            Dropped::NoRoom => self.tell_refusal(now, &caller, Refusal::NoRoom),
            Dropped::Banned => self.tell_refusal(now, &caller, Refusal::Banned),
            _ => {}
        })
    }

    fn on_proved_hello(
        &mut self,
        now: Now,
        known: Option<Peer>,
        caller: &Caller,
        hello: &Packet<'_>,
    ) -> Result<(), Dropped> {
        let is_applicant = known.is_none() && caller.has_credential && self.peers.may_apply(&caller.key);
        let has_paid = is_applicant && self.admission.may_check(now.steady, caller.address);
        let peer = match known {
            Some(peer) => peer,
            None if has_paid => self
                .meet(now, caller, hello)
                .inspect_err(|_| self.admission.failed(now.steady, caller.address))?,
            None => {
                if is_applicant {
                    self.tell_refusal(now, caller, Refusal::Busy);
                }
                self.may_be_stranger(caller)?;
                spend(&mut self.quotas.agreements, AGREEMENTS, now)
                    .or_else(|why| self.check_room(caller).and(Err(why)))?;
                self.meet(now, caller, hello)?
            }
        };
        self.open_hello(now, peer, hello)?;
        let Some(peer) = self.hear_credential(now, peer, caller, has_paid) else { return Ok(()) };
        if self.is_gone(peer) {
            self.may_be_stranger(caller)?;
            self.check_room(caller).inspect_err(|_| self.hear_without_place(now, peer))?;
        }
        self.pay_for(now, peer, hello)?;
        self.let_in(now, peer, caller)
    }

    fn is_gone(&self, peer: Peer) -> bool {
        self.peers.get(peer).is_none_or(|entry| entry.is_gone())
    }

    /// With or without a place. An operator who gives strangers none wants nothing from them.
    fn may_be_stranger(&self, caller: &Caller) -> Result<(), Dropped> {
        let may = self.config.limits.max_strangers > 0 && self.peers.has_room_for(&caller.key, usize::MAX);
        if may { Ok(()) } else { Err(Dropped::NoRoom) }
    }

    /// A place is for being sent to. Nobody needs one to bring a vote, or idle callers could keep all votes out.
    fn hear_without_place(&mut self, now: Now, peer: Peer) {
        if let Some(entry) = self.peers.get_mut(peer)
            && !matches!(entry.standing, Standing::Placeless(until) if now.steady + LEASE / 4 < until)
            && self.quotas.hearings.spend(HEARINGS, 1, now.steady)
        {
            entry.standing = Standing::Placeless(now.steady + LEASE);
        }
    }

    /// There are as many places again for those who have brought a vote. With no receipts, they could not tell which
    /// of their others to repeat.
    fn check_room(&self, caller: &Caller) -> Result<(), Dropped> {
        let entry = self.peers.find(&caller.key).and_then(|peer| self.peers.get(peer));
        let times = if entry.is_some_and(|it| it.earnings.has_brought_a_vote) { 2 } else { 1 };
        let has_room =
            self.peers.has_room_for(&caller.key, self.config.limits.max_strangers.saturating_mul(times));
        if has_room { Ok(()) } else { Err(Dropped::NoRoom) }
    }

    /// Nothing is kept of a new caller unless it holds its key.
    fn meet(&mut self, now: Now, caller: &Caller, hello: &Packet<'_>) -> Result<Peer, Dropped> {
        let keys = self.config.identity.agree(&caller.key).filter(|keys| keys.open(hello, &mut self.plain));
        Ok(self.peers.meet(now.steady, caller.key, keys.ok_or(Dropped::Forged)?))
    }

    fn open_hello(&mut self, now: Now, peer: Peer, hello: &Packet<'_>) -> Result<(), Dropped> {
        let entry = self.open(now, peer, hello)?;
        spend(&mut entry.hellos, HELLOS, now)
    }

    /// Opens, moves or renews the caller's return path, and welcomes it.
    pub(super) fn let_in(&mut self, now: Now, peer: Peer, caller: &Caller) -> Result<(), Dropped> {
        let Caller { key, address, header, .. } = *caller;
        let path = self.peers.open_path(now.steady, peer, address).ok_or(Dropped::UnknownSender)?;
        if header.network != self.network.fingerprint(header.stamp) {
            self.tell_constants(now, peer);
            return Err(Dropped::OtherNetwork);
        }
        let arrived = path.name.is_none();
        let body = path.name.get_or_insert(header.stamp).to_be_bytes().to_vec();
        self.queue_own(now, Outgoing::Sealed { to: peer, kind: Kind::Welcome, body }, priority_of(peer));
        if let Peer::Node(node) = peer {
            self.send_copies(now, node, address);
        }
        let is_known = !peer.is_stranger() || self.fellows.has(&key);
        let may_meet = self.config.meets_fellows || (self.config.meets_known_fellows && is_known);
        if may_meet && !self.is_on_roster() && matches!(peer, Peer::Guest(_)) {
            self.fellows.call_back(now.steady, (key, address), !peer.is_stranger());
        }
        if arrived {
            self.report(Event::Arrived(peer));
            self.give_notice(now, peer);
        }
        Ok(())
    }

    pub(super) fn tell_refusal(&mut self, now: Now, caller: &Caller, why: Refusal) {
        if self.pay_for_reply(now, caller).is_ok() {
            self.queue_own(
                now,
                Outgoing::Refusal { to: caller.address, why, echo: caller.tag },
                Priority::Low,
            );
        }
    }

    fn pay_for_reply(&mut self, now: Now, caller: &Caller) -> Result<(), Dropped> {
        if caller.has_credential && self.admission.may_reply(now.steady, caller.address) {
            return Ok(());
        }
        spend(&mut self.quotas.challenges, CHALLENGES, now)
    }
}

fn priority_of(peer: Peer) -> Priority {
    match peer {
        Peer::Node(_) => Priority::Normal,
        Peer::Guest(_) if peer.is_stranger() => Priority::Low,
        Peer::Guest(_) => Priority::High,
    }
}
