//! The recent blocks of the beacon nodes' chains, and what a validator votes for whose own beacon node is stuck at one.
//!
//! The feed has no value for a block that came before its start, during a pause, or together with a later one.

use std::collections::BTreeMap;

use types::{AttestationData, Checkpoint, Epoch, Hash256, Slot, Spec};

use crate::client::Header;

/// A beacon node calls itself synced, and has its validators vote, while its head is up to this many slots old.
pub(crate) const LONGEST_LAG: u64 = 32;
/// Mainnet needs about 100 for each branch.
pub(crate) const MAX_BLOCKS: usize = 512;

#[derive(Default)]
pub(crate) struct Ancestry(BTreeMap<Hash256, Header>);

/// The first slot of the oldest epoch that such a vote in `now` is likely to have as its source.
fn horizon(spec: &Spec, now: Slot) -> Slot {
    spec.first_slot(spec.epoch_of(now.saturating_sub(LONGEST_LAG)).saturating_sub(1))
}

impl Ancestry {
    pub(crate) fn note(&mut self, header: Header) {
        self.0.insert(header.root, header);
        if self.0.len() > MAX_BLOCKS {
            let oldest = self.0.values().min_by_key(|it| it.slot).map(|it| it.root);
            self.0.retain(|root, _| Some(*root) != oldest);
        }
    }

    /// The block and its ancestors, as far as they are known.
    pub(crate) fn line(&self, block: Hash256) -> impl Iterator<Item = &Header> {
        let parent = |child: &&Header| self.0.get(&child.parent).filter(|it| it.slot < child.slot);
        std::iter::successors(self.0.get(&block), parent)
    }

    /// The latest block of this head's chain that matters in slot `now`, and is not known.
    pub(crate) fn lacked(&self, spec: &Spec, now: Slot, head: Hash256) -> Option<Hash256> {
        let Some(oldest) = self.line(head).last() else { return Some(head) };
        (oldest.slot > horizon(spec, now) && !self.0.contains_key(&oldest.parent)).then_some(oldest.parent)
    }

    /// The values in the slot of `ours` for the blocks that have lately been a head, but for those that `have_values`.
    pub(crate) fn values(
        &self,
        spec: &Spec,
        ours: &AttestationData,
        have_values: impl Fn(Hash256) -> bool,
    ) -> Vec<AttestationData> {
        let lately = ours.slot.saturating_sub(LONGEST_LAG) + 1..=ours.slot;
        let recent = self.0.values().filter(|it| lately.contains(&it.slot));
        let heads = recent.flat_map(|it| self.line(it.root).take(2)).map(|it| (it.root, it.slot));
        let mut all = Vec::new();
        for (block, slot) in BTreeMap::from_iter(heads) {
            if slot == ours.slot || have_values(block) {
                continue;
            }
            let checkpoint = |epoch: Epoch| {
                let root = self.line(block).find(|it| it.slot <= spec.first_slot(epoch))?.root;
                Some(Checkpoint { epoch, root })
            };
            let (epoch, target) = (spec.epoch_of(slot), checkpoint(ours.target.epoch).unwrap_or(ours.target));
            // Its chain has most likely justified its own epoch or the one before. The first checkpoint may have no root.
            let own = [epoch.saturating_sub(1), epoch].into_iter().filter_map(checkpoint);
            let older =
                own.chain((epoch < 3).then(Checkpoint::default)).filter(|it| it.epoch < ours.source.epoch);
            for source in older.chain([ours.source]) {
                for index in 0..=u64::from(spec.has_gloas(ours.slot)) {
                    all.push(AttestationData {
                        slot: ours.slot,
                        index,
                        beacon_block_root: block,
                        source,
                        target,
                    });
                }
            }
        }
        all
    }
}
