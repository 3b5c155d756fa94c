//! The forks that each slot is run under: those that the chain had when the slot was first prepared.
//!
//! Beside a beacon chain the schedule can *turn* at any moment. A slot's links, checks and sums still keep to one fork, or a sum
//! would verify under none, and honest peers would be banned. Votes under the new fork go only to the beacon nodes until the next slot.

use std::collections::VecDeque;

use parking_lot::Mutex;
use types::{Slot, Spec};

use crate::KEPT_SLOTS;

/// Those whose aggregates are kept, the running one and the next.
pub(crate) const PREPARED_SLOTS: usize = KEPT_SLOTS + 2;

pub(crate) struct SlotForks {
    chains: Spec,
    /// Oldest first.
    fixed: Mutex<VecDeque<(Slot, Spec)>>,
}

/// A copy that does not follow the chain's schedule any further.
pub(crate) fn frozen(spec: &Spec) -> Spec {
    Spec { forks: spec.forks.to_vec().into(), ..spec.clone() }
}

impl SlotForks {
    pub(crate) fn new(chains: &Spec) -> Self {
        Self { chains: chains.clone(), fixed: Mutex::default() }
    }

    pub(crate) fn fix(&self, slot: Slot) {
        let mut fixed = self.fixed.lock();
        if fixed.iter().all(|(held, _)| *held != slot) {
            fixed.push_back((slot, frozen(&self.chains)));
        }
        if fixed.len() > PREPARED_SLOTS {
            fixed.pop_front();
        }
    }

    /// The chain's own, for a slot that is not fixed.
    pub(crate) fn of(&self, slot: Slot) -> Spec {
        self.fixed
            .lock()
            .iter()
            .rfind(|(held, _)| *held == slot)
            .map_or(&self.chains, |(_, spec)| spec)
            .clone()
    }

    /// Whether the slot is run under the fork that `spec` gives it.
    pub(crate) fn agrees_with(&self, spec: &Spec, slot: Slot) -> bool {
        let epoch = spec.epoch_of(slot);
        self.of(slot).version_at(epoch) == spec.version_at(epoch)
    }
}
