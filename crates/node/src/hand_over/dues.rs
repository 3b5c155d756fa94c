//! Which votes a beacon chain is known to have, and the confirmed singles that it may still lack.
//!
//! A beacon node keeps the votes of a block that becomes an orphan, so nothing here is undone by a reorg.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use roaring::RoaringBitmap;
use types::{Epoch, Hash256, SingleAttestation, Slot, Spec, ValidatorIndex};

/// A validator has one vote in an epoch.
#[derive(Default)]
struct OfEpoch {
    blocks_read: HashSet<Hash256>,
    in_blocks: RoaringBitmap,
    /// Those whose vote a beacon node has taken, by itself or in an aggregate.
    taken: RoaringBitmap,
    /// Those whose single the beacon nodes are still being offered.
    on_offer: RoaringBitmap,
    aggregators: RoaringBitmap,
    /// Confirmed singles that are neither taken nor in a block.
    kept: BTreeMap<u32, Kept>,
}

struct Kept {
    single: SingleAttestation,
    /// Whether the disk has it for as long as blocks take it.
    is_saved: bool,
}

impl OfEpoch {
    fn has(&self, voter: u32) -> bool {
        self.in_blocks.contains(voter) || self.taken.contains(voter)
    }
}

pub(crate) struct Dues {
    spec: Spec,
    epochs: Mutex<BTreeMap<Epoch, OfEpoch>>,
}

impl Dues {
    pub(crate) fn new(spec: &Spec) -> Self {
        Self { spec: spec.clone(), epochs: Mutex::default() }
    }

    fn of(&self, epoch: Epoch) -> MappedMutexGuard<'_, OfEpoch> {
        MutexGuard::map(self.epochs.lock(), |all| all.entry(epoch).or_default())
    }

    fn at(&self, slot: Slot) -> MappedMutexGuard<'_, OfEpoch> {
        self.of(self.spec.epoch_of(slot))
    }

    /// Blocks take votes of the running epoch and the one before.
    pub(super) fn forget_all_but(&self, running: Epoch) {
        self.epochs.lock().retain(|epoch, _| epoch.abs_diff(running) <= 1);
    }

    pub(crate) fn keep(&self, singles: impl IntoIterator<Item = SingleAttestation>, is_saved: bool) {
        for single in singles {
            let mut of = self.at(single.data.slot);
            if let Some(voter) = voter(&single).filter(|it| !of.has(*it)) {
                of.kept.entry(voter).or_insert(Kept { single, is_saved });
            }
        }
    }

    /// The kept singles of slots before `end` that are not saved. They count as saved from now on.
    pub(super) fn take_unsaved(&self, end: Slot) -> Vec<SingleAttestation> {
        let mut epochs = self.epochs.lock();
        let kept = epochs.values_mut().flat_map(|of| of.kept.values_mut());
        let new = kept
            .filter(|it| it.single.data.slot < end)
            .filter_map(|it| (!std::mem::replace(&mut it.is_saved, true)).then(|| it.single.clone()));
        new.collect()
    }

    /// The kept singles of slots before `end` that are not on offer.
    pub(super) fn waiting(&self, end: Slot) -> Vec<SingleAttestation> {
        let epochs = self.epochs.lock();
        let idle =
            epochs.values().flat_map(|of| of.kept.iter().filter(|(it, _)| !of.on_offer.contains(**it)));
        idle.filter(|(_, it)| it.single.data.slot < end).map(|(_, it)| it.single.clone()).collect()
    }

    pub(super) fn has(&self, slot: Slot, voter: ValidatorIndex) -> bool {
        self.at(slot).has(voter.0)
    }

    pub(super) fn is_on_offer(&self, slot: Slot, voter: ValidatorIndex) -> bool {
        self.at(slot).on_offer.contains(voter.0)
    }

    pub(super) fn note_offer(&self, singles: &[SingleAttestation], is_on: bool) {
        for (slot, voter) in singles.iter().filter_map(|it| Some((it.data.slot, voter(it)?))) {
            let offered = &mut self.at(slot).on_offer;
            _ = if is_on { offered.insert(voter) } else { offered.remove(voter) };
        }
    }

    pub(super) fn note_taken(&self, slot: Slot, voters: &[ValidatorIndex]) {
        let mut of = self.at(slot);
        for voter in voters {
            of.taken.insert(voter.0);
            of.kept.remove(&voter.0);
        }
    }

    /// False for an aggregator's second aggregate, which a beacon node may drop without a word.
    pub(super) fn note_aggregator(&self, slot: Slot, aggregator: ValidatorIndex) -> bool {
        self.at(slot).aggregators.insert(aggregator.0)
    }

    pub(super) fn has_read(&self, epoch: Epoch, block: Hash256) -> bool {
        self.of(epoch).blocks_read.contains(&block)
    }

    pub(super) fn note_block(&self, epoch: Epoch, block: Hash256, voters: RoaringBitmap) {
        let mut of = self.of(epoch);
        of.blocks_read.insert(block);
        of.kept.retain(|voter, _| !voters.contains(*voter));
        of.in_blocks |= voters;
    }

    /// Those of the `asked` whose vote was in any block that has been read, orphans included.
    pub(crate) fn in_blocks(
        &self,
        epoch: Epoch,
        asked: &BTreeSet<ValidatorIndex>,
    ) -> BTreeSet<ValidatorIndex> {
        let of = self.of(epoch);
        asked.iter().copied().filter(|it| of.in_blocks.contains(it.0)).collect()
    }
}

fn voter(single: &SingleAttestation) -> Option<u32> {
    single.attester_index.try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn single(attester_index: u64) -> SingleAttestation {
        let (data, signature) = (Default::default(), types::SignatureBytes([0; 96]));
        SingleAttestation { committee_index: 0, attester_index, data, signature }
    }

    #[test]
    fn a_vote_that_a_full_backlog_has_dropped_is_due_again_unless_it_was_taken_or_is_in_a_block() {
        let (dues, all) = (Dues::new(&Spec::ethereum(1)), [0, 1, 2].map(single));
        dues.keep(all.clone(), false);
        dues.note_offer(&all, true);
        assert_eq!(dues.waiting(Slot(1)), []);
        dues.note_taken(Slot(0), &[ValidatorIndex(0)]);
        dues.note_block(0, Hash256::ZERO, [1].into());
        dues.note_offer(&all, false);
        assert_eq!(dues.waiting(Slot(1)), [single(2)]);
        dues.forget_all_but(2);
        assert_eq!(dues.waiting(Slot(99)), []);
    }
}
