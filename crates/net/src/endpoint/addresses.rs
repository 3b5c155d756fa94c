//! Proving one of the [candidates](crate::candidates) for a roster node's address.
//!
//! A question's nonce is the cookie for the address that it is sent to, so its answer shows which one that was.

use std::net::SocketAddr;
use std::time::Duration;

use types::NodeId;

use super::outgoing::Outgoing;
use super::state::Endpoint;
use crate::candidates::{Candidates, MOST_CANDIDATES, Reason};
use crate::packet::{Nonce, Packet};
use crate::{Dropped, Now, Peer, Priority, PublicKey};

/// For this long after a proof, other nodes' addresses of that family are trusted until they fail.
const FAMILY_WORKS_FOR: Duration = Duration::from_secs(30);

impl Endpoint {
    /// Sets where a roster node may listen, the likeliest first, as when its name has resolved. The address in use
    /// stays if it is among them.
    pub fn set_addresses(&mut self, key: &PublicKey, addresses: &[SocketAddr]) {
        let addresses = &addresses[..addresses.len().min(MOST_CANDIDATES)];
        let node = self.peers.find(key).filter(|peer| matches!(peer, Peer::Node(_)));
        let Some(entry) = node.and_then(|node| self.peers.get_mut(node)) else { return };
        let in_use = entry.address.filter(|it| addresses.contains(it));
        entry.set_address(in_use.or(addresses.first().copied()));
        let mut candidates = entry.candidates.take().filter(|_| in_use.is_some()).unwrap_or_default();
        candidates.all = addresses.to_vec();
        entry.candidates = (addresses.len() > 1).then_some(candidates);
        self.has_candidates |= addresses.len() > 1;
    }

    /// A packet is about to leave for this node.
    pub(super) fn mind_candidates(&mut self, now: Now, to: NodeId) {
        let Some(entry) = self.peers.get_mut(Peer::Node(to)).filter(|it| it.path.is_none()) else { return };
        let (Some(candidates), Some(in_use)) = (&mut entry.candidates, entry.address) else { return };
        let family_works = now.steady < self.family_works_until[usize::from(in_use.is_ipv6())];
        let Some(why) = candidates.sending(now.steady, family_works) else { return };
        let asked = if why == Reason::Doubt { candidates.all.clone() } else { vec![in_use] };
        if self.quotas.address_checks[why as usize].spend(why.rate(), asked.len() as u64, now.steady) {
            candidates.asked(now.steady, why);
            let key = entry.key;
            for address in asked {
                let nonce = self.cookies.make(now.steady, &key, address);
                self.queue_own(
                    now,
                    Outgoing::TimeQuestion { to, nonce, only_at: Some(address) },
                    Priority::High,
                );
            }
        }
    }

    /// An answer on the time that is for none of the owner's questions.
    pub(super) fn on_proof_of_address(
        &mut self,
        now: Now,
        answer: &Packet<'_>,
        nonce: Nonce,
    ) -> Result<(), Dropped> {
        for peer in self.peers.hinted(answer.header.sender) {
            let Some(entry) = self.peers.get_mut(peer).filter(|it| it.candidates.is_some()) else { continue };
            if !entry.keys(&self.config.identity).is_some_and(|keys| keys.open(answer, &mut self.plain)) {
                continue;
            }
            let is_proved = |it: &SocketAddr| self.cookies.holds(now.steady, &entry.key, *it, &nonce);
            let proved = entry.candidates.iter().flat_map(|it| it.all.iter().copied()).find(is_proved);
            let is_first = |it: &mut Candidates| it.answered(now.steady);
            if let Some(address) = proved.filter(|_| entry.candidates.as_deref_mut().is_some_and(is_first)) {
                entry.address = Some(address);
                self.family_works_until[usize::from(address.is_ipv6())] = now.steady + FAMILY_WORKS_FOR;
            }
            return Ok(());
        }
        Err(Dropped::Unasked)
    }
}
