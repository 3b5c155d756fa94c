//! Which slots' votes a beacon chain may still be owed, and the signatures that keys have left behind for those.

use std::collections::{BTreeMap, BTreeSet};

use types::{AttestationData, Slot, Spec, ValidatorIndex};

/// The oldest slot whose votes a block of the `present` one may hold.
pub(crate) fn first_open(spec: &Spec, present: Slot) -> Slot {
    spec.first_slot(spec.epoch_of(present).saturating_sub(1))
}

type Signatures<P> = BTreeMap<ValidatorIndex, P>;

pub(crate) struct Parting<P> {
    /// The slots of which the chain has all our votes.
    pub(super) settled: BTreeSet<Slot>,
    pub(super) votes: BTreeMap<Slot, Vec<(AttestationData, Signatures<P>)>>,
}

impl<P> Default for Parting<P> {
    fn default() -> Self {
        Self { settled: BTreeSet::new(), votes: BTreeMap::new() }
    }
}

impl<P> Parting<P> {
    /// Blocks take no votes from before the slot `open`.
    pub(crate) fn settle(&mut self, slot: Slot, open: Slot) {
        self.settled.insert(slot);
        self.votes.remove(&slot);
        self.forget_before(open);
    }

    /// As when the chain has turned to another fork, under which they must be sent again.
    pub(crate) fn unsettle(&mut self) {
        self.settled.clear();
    }

    pub(super) fn forget_before(&mut self, open: Slot) {
        (self.settled, self.votes) = (self.settled.split_off(&open), self.votes.split_off(&open));
    }

    pub(crate) fn signature(&self, data: &AttestationData, voter: ValidatorIndex) -> Option<&P> {
        self.votes.get(&data.slot)?.iter().find(|(value, _)| value == data)?.1.get(&voter)
    }

    pub(super) fn of(&mut self, data: &AttestationData) -> &mut Signatures<P> {
        let values = self.votes.entry(data.slot).or_default();
        let at = values.iter().position(|(value, _)| value == data).unwrap_or_else(|| {
            values.push((data.clone(), BTreeMap::new()));
            values.len() - 1
        });
        &mut values[at].1
    }
}
