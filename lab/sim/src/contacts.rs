//! The peers that a process's core has been told of, and those that it has barred.

use protocol::Time;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Address;
use super::calls::Calls;

#[derive(Debug, Default)]
pub(super) struct Contacts {
    met: FxHashSet<Address>,
    barred_until: FxHashMap<Address, Time>,
    pub(super) calls: Calls,
}

impl Contacts {
    pub(super) fn has(&self, peer: Address) -> bool {
        self.met.contains(&peer)
    }

    pub(super) fn bars(&self, peer: Address, now: Time) -> bool {
        self.barred_until.get(&peer).is_some_and(|until| now < *until)
    }

    /// Adds a peer unless it is barred. Returns whether it is new.
    pub(super) fn meet(&mut self, peer: Address, now: Time) -> bool {
        !self.bars(peer, now) && self.met.insert(peer)
    }

    /// Forgets a peer, and will not meet it again before `until`. Returns whether it had been met.
    pub(super) fn bar(&mut self, peer: Address, now: Time, until: Time) -> bool {
        self.barred_until.retain(|_, until| *until > now);
        self.barred_until.insert(peer, until);
        self.met.remove(&peer)
    }
}
