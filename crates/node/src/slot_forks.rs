//! The forks that each slot is run under: those that the chain had shortly before the slot began, in this life or an earlier one.
//!
//! Beside a beacon chain the schedule can *turn* at any moment. A slot's links, checks and sums still keep to one fork, or a sum
//! would verify under none, and honest peers would be banned. Votes under the new fork go only to the beacon nodes until the next slot.

use std::collections::{BTreeMap, VecDeque};
use std::sync::OnceLock;

use parking_lot::Mutex;
use types::{Fork, Slot, Spec};

use crate::KEPT_SLOTS;

/// Those whose aggregates are kept, the running one and the next.
pub(crate) const PREPARED_SLOTS: usize = KEPT_SLOTS + 2;

pub(crate) struct SlotForks {
    chains: Spec,
    /// Oldest first.
    fixed: Mutex<VecDeque<(Slot, Spec)>>,
    /// None until the disk has been read, or has had its time.
    inherited: Mutex<Option<BTreeMap<Slot, Spec>>>,
    last_lifes: OnceLock<(Slot, Spec)>,
}

/// A copy that does not follow the chain's schedule any further.
pub(crate) fn frozen(spec: &Spec) -> Spec {
    Spec { forks: spec.forks.to_vec().into(), ..spec.clone() }
}

impl SlotForks {
    pub(crate) fn new(chains: &Spec) -> Self {
        Self {
            chains: chains.clone(),
            fixed: Mutex::default(),
            inherited: Mutex::default(),
            last_lifes: OnceLock::new(),
        }
    }

    /// Takes the forks of the slots that earlier lives have left votes of. One that this life has fixed stays so.
    pub(crate) fn inherit(&self, stored: impl IntoIterator<Item = (Slot, Vec<Fork>)>) {
        let with = |forks: Vec<Fork>| Spec { forks: forks.into(), ..self.chains.clone() };
        *self.inherited.lock() = Some(stored.into_iter().map(|(slot, forks)| (slot, with(forks))).collect());
    }

    /// Takes the last schedule that an earlier life went by, and the slot that it was for.
    pub(crate) fn inherit_last(&self, slot: Slot, forks: Vec<Fork>) {
        _ = self.last_lifes.set((slot, Spec { forks: forks.into(), ..self.chains.clone() }));
    }

    /// Whether an earlier life ran the slot, and then saw its fork lose, and the chain's `latest_block` is no news since.
    pub(crate) fn had_lost(&self, slot: Slot, latest_block: Option<Slot>) -> bool {
        let is_stored = self.inherited.lock().as_ref().is_some_and(|it| it.contains_key(&slot));
        is_stored
            && self
                .last_lifes
                .get()
                .is_some_and(|(until, last)| latest_block < Some(*until) && !self.agrees_with(last, slot))
    }

    /// An earlier release's votes of this slot have verified under `spec`. Returns whether that is news.
    pub(crate) fn infer(&self, slot: Slot, spec: &Spec) -> bool {
        let (fixed, mut inherited) = (self.fixed.lock(), self.inherited.lock());
        let unknown = inherited.as_mut().filter(|it| !it.contains_key(&slot));
        fixed.iter().all(|(held, _)| *held != slot)
            && unknown.is_some_and(|it| it.insert(slot, frozen(spec)).is_none())
    }

    /// No slot should be fixed before this holds.
    pub(crate) fn has_inherited(&self) -> bool {
        self.inherited.lock().is_some()
    }

    /// Gives the slot's forks.
    pub(crate) fn fix(&self, slot: Slot) -> Vec<Fork> {
        let spec = frozen(&self.of(slot));
        let (forks, mut fixed) = (spec.forks.to_vec(), self.fixed.lock());
        if fixed.iter().all(|(held, _)| *held != slot) {
            fixed.push_back((slot, spec));
        }
        if fixed.len() > PREPARED_SLOTS {
            fixed.pop_front();
        }
        forks
    }

    /// Moves the slot that was fixed last to the chain's forks, and gives them. None if an earlier life has run it.
    pub(crate) fn fix_anew(&self, slot: Slot) -> Option<Vec<Fork>> {
        let (mut fixed, inherited) = (self.fixed.lock(), self.inherited.lock());
        let is_new = inherited.as_ref().is_some_and(|it| !it.contains_key(&slot));
        let (_, spec) = fixed.back_mut().filter(|(last, _)| *last == slot && is_new)?;
        *spec = frozen(&self.chains);
        Some(spec.forks.to_vec())
    }

    /// The chain's own, for a slot that no life has fixed.
    pub(crate) fn of(&self, slot: Slot) -> Spec {
        let (fixed, inherited) = (self.fixed.lock(), self.inherited.lock());
        let own = fixed.iter().rfind(|(held, _)| *held == slot).map(|(_, spec)| spec);
        own.or_else(|| inherited.as_ref()?.get(&slot)).unwrap_or(&self.chains).clone()
    }

    /// Whether the slot is run under the fork that `spec` gives it.
    pub(crate) fn agrees_with(&self, spec: &Spec, slot: Slot) -> bool {
        let epoch = spec.epoch_of(slot);
        self.of(slot).version_at(epoch) == spec.version_at(epoch)
    }
}
