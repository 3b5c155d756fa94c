//! Through which roster nodes keys are known to have voted. One that falls silent may still be taking their votes, so it is
//! waited for, for those keys alone, however large the roster is and however long ago it was heard.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use roaring::{MultiOps, RoaringBitmap};
use types::{Epoch, NodeId, ValidatorIndex};

/// Of each node, the latest so many that it has answered about count. The last may have only just begun.
const EPOCHS: usize = 2;

/// Whom each node has named in its answers.
#[derive(Clone, Debug, Default)]
pub(super) struct Hosts(BTreeMap<NodeId, Arc<BTreeMap<Epoch, RoaringBitmap>>>);

impl Hosts {
    /// Takes a page of an answer. There are so many `validators`.
    pub(super) fn note(&mut self, node: NodeId, epoch: Epoch, runs: &[RangeInclusive<u32>], validators: u32) {
        let epochs = Arc::make_mut(self.0.entry(node).or_default());
        insert_below(epochs.entry(epoch).or_default(), runs, validators);
        if epochs.len() > EPOCHS {
            epochs.pop_first();
        }
    }

    pub(super) fn only(&self, is_wanted: impl Fn(NodeId) -> bool) -> Self {
        Self(
            self.0.iter().filter(|it| is_wanted(*it.0)).map(|(node, named)| (*node, named.clone())).collect(),
        )
    }

    pub(super) fn all_named(&self) -> RoaringBitmap {
        self.0.values().flat_map(|epochs| epochs.values()).union()
    }

    pub(super) fn of(&self, validator: ValidatorIndex) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(move |it| it.1.values().any(|named| named.contains(validator.0))).map(|it| *it.0)
    }
}

pub(super) fn insert_below(set: &mut RoaringBitmap, runs: &[RangeInclusive<u32>], end: u32) {
    for run in runs.iter().take_while(|run| *run.start() < end) {
        set.insert_range(*run.start()..=*run.end().min(&(end - 1)));
    }
}
