//! Rules 1 and 8: memberships that come without their votes, as rivals of those that we hold.

use super::queue::{Entry, Queue};
use crate::column::handover::Lane;
use crate::column::policy::{RIVALS_PER_SLOT, spend};
use crate::{Membership, Peer, Source, Time};

/// One slot's rivals, which are checked once half of it is over.
#[derive(Debug, Default)]
pub(crate) struct Memberships {
    rivals: Vec<(Source, Membership)>,
    checks: usize,
}

impl Memberships {
    pub(crate) fn are_waiting(&self) -> bool {
        !self.rivals.is_empty()
    }

    pub(crate) fn keep(&mut self, from: Source, rival: Membership) {
        self.rivals.push((from, rival));
    }

    /// Whether a rival may have a check. One that `is_proof` about our own keys always may.
    pub(crate) fn may_check(&mut self, is_proof: bool) -> bool {
        is_proof || spend(&mut self.checks, RIVALS_PER_SLOT)
    }

    /// Rule 8: a rival that cuts across our own batch cannot wait, since its gatherers need that split.
    pub(crate) fn hurry_proofs(
        &mut self,
        is_proof: impl Fn(&Membership) -> bool,
        queue: &mut Queue,
        now: Time,
    ) {
        for (from, membership) in self.rivals.extract_if(.., |(_, rival)| is_proof(rival)) {
            // A stranger's forgery must not spoil the check of our own votes.
            let lane = if matches!(from, Source::Peer(Peer::Node(_))) { Lane::Gather } else { Lane::Ahead };
            let _ = queue.push(lane, Entry::Membership(from, membership), now);
        }
    }

    pub(crate) fn check_all(&mut self, queue: &mut Queue, now: Time) {
        for (from, membership) in self.rivals.drain(..) {
            let _ = queue.push(Lane::Ahead, Entry::Membership(from, membership), now);
        }
    }
}
