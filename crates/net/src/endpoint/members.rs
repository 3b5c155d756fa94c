//! Guests that prove a validator key. The endpoint rations and orders the checks, and its owner makes them.
//!
//! A validator has one place, which goes to the identity with its latest credential. Quotas and bans stay with the place.

use std::time::Duration;

use ssz::Decode;
use types::{Credential, ValidatorIndex};

use super::state::{Endpoint, Event, Origin};
use crate::admission::Caller;
use crate::{Application, Batch, Now, Peer, Refusal};

/// A caller whose check takes longer is a stranger meanwhile.
const LONGEST_WAIT: Duration = Duration::from_millis(400);
/// A credential that has failed is not checked again for this long. Its validator may be active by then.
const REMEMBER_FAILURE: Duration = Duration::from_secs(4);

impl Endpoint {
    /// The next credential to check. Each must be [judged](Self::judge).
    pub fn next_application(&mut self) -> Option<Application> {
        self.admission.pop()
    }

    /// Says whether an active validator signed it. A new member's payloads that came meanwhile are appended.
    pub fn judge(
        &mut self,
        now: Now,
        Application { identity, credential }: Application,
        verdict: Result<(), Refusal>,
        payloads: &mut Batch<Origin>,
    ) {
        let Some(waiting) = self.admission.finish(&identity) else { return };
        let caller = waiting.caller;
        if verdict.is_err() {
            self.admission.failed(now.steady, caller.address);
        }
        let Some(peer) = self.peers.find(&identity) else { return };
        let heard_as = match verdict.and_then(|()| self.place_for(now, peer, &credential)) {
            // It has joined the roster meanwhile, and needs no credential.
            _ if !peer.is_stranger() => peer,
            Ok(place) => {
                for closed in self.peers.seat(now.steady, peer, place, credential) {
                    self.report(Event::Left(closed));
                }
                if place == peer {
                    return;
                }
                place
            }
            Err(why) => {
                if let Some(entry) = self.peers.get_mut(peer) {
                    entry.failure = Some(Box::new((credential, why, now.steady + REMEMBER_FAILURE)));
                }
                return self.tell_refusal(now, &caller, why);
            }
        };
        // One with other constants is not welcomed, but its proofs are taken.
        let _ = self.let_in(now, heard_as, &caller);
        waiting.datagrams.iter().for_each(|it| self.take_datagram(now, caller.address, it, payloads));
    }

    /// Makes strangers of the members whose validators are no longer active.
    pub fn retain_members(&mut self, now: Now, is_active: impl Fn(ValidatorIndex) -> bool) {
        let has_exited = |member: &Peer| !member.validator().is_some_and(&is_active);
        for member in Vec::from_iter(self.peers.members().filter(has_exited)) {
            self.dismiss(now, member);
        }
    }

    /// Acts on the credential in `self.plain`, if any. Returns who the caller is, or none while it must wait.
    pub(super) fn hear_credential(
        &mut self,
        now: Now,
        mut peer: Peer,
        caller: &Caller,
        has_paid: bool,
    ) -> Option<Peer> {
        if self.peers.get(peer)?.credential.as_ref().is_some_and(|it| !it.is_current(now.unix())) {
            peer = self.dismiss(now, peer);
        }
        if let Some(Ok(credential)) = self.plain.get(..Credential::BYTES).map(Credential::from_ssz_bytes)
            && let Err(why) = self.apply(now, peer, caller, credential, has_paid)
        {
            self.tell_refusal(now, caller, why);
        }
        let waits =
            self.admission.waiting(&caller.key).is_some_and(|it| now.steady < it.since + LONGEST_WAIT);
        (!waits || !self.peers.get(peer)?.is_gone()).then_some(peer)
    }

    fn apply(
        &mut self,
        now: Now,
        peer: Peer,
        caller: &Caller,
        credential: Credential,
        has_paid: bool,
    ) -> Result<(), Refusal> {
        let Some(entry) = self.peers.get(peer).filter(|_| peer.is_stranger()) else { return Ok(()) };
        if entry.credential.as_deref() == Some(&credential) || self.admission.waiting(&caller.key).is_some() {
            return Ok(());
        }
        if let Some(&(failed, why, until)) = entry.failure.as_deref()
            && failed == credential
            && now.steady < until
        {
            return Err(why);
        }
        self.place_for(now, peer, &credential)?;
        if !has_paid && !self.admission.may_check(now.steady, caller.address) {
            return Err(Refusal::Busy);
        }
        self.admission.push(now.steady, *caller, credential);
        Ok(())
    }

    /// The place that `peer` may have if its credential is good.
    fn place_for(&self, now: Now, peer: Peer, credential: &Credential) -> Result<Peer, Refusal> {
        let place = Peer::member(credential.validator().ok_or(Refusal::NotActive)?);
        let is_no_older = |held: &Credential| held.issued_ms >= credential.issued_ms;
        match self.peers.get(place).filter(|_| place != peer) {
            _ if !credential.is_current(now.unix()) => Err(Refusal::Untimely),
            Some(holder) if now.steady < holder.banned_until => Err(Refusal::Banned),
            Some(holder)
                if holder.is_calling(now.steady) && holder.credential.as_deref().is_some_and(is_no_older) =>
            {
                Err(Refusal::KeyInUse)
            }
            _ => Ok(place),
        }
    }

    /// Returns what it goes by from now on.
    fn dismiss(&mut self, now: Now, member: Peer) -> Peer {
        if self.address_of(member).is_some() {
            self.report(Event::Left(member));
        }
        self.peers.unseat(now.steady, member)
    }
}
