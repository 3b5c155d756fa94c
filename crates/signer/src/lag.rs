//! Whether a signer's beacon chain is behind that of another signer of its record.
//!
//! A key has one vote in an epoch. A signer on a stuck or minority branch would spend it on a false duty or source, where no
//! block can hold it, and the healthy signer would then be refused. Only the others' recorded votes show that.
//! This guards no signature against slashing, so it refuses only votes that are worth nothing.

use rustc_hash::FxHashMap;
use ssz::Decode;
use types::{AttestationData, Epoch, FeedKind, Hash256, Slot};

use crate::{Scheme, Signer};

/// For so many epochs a head of our own is known as ours.
const EPOCHS_REMEMBERED: u64 = 3;

/// What the signer's own feed has given it in this life.
pub(crate) struct OwnView {
    first_slot: Slot,
    head: Hash256,
    head_since: Slot,
    /// Each with the last epoch in which it was the head.
    heads: FxHashMap<Hash256, Epoch>,
    /// A reorg may have lowered the source since.
    highest_source: Epoch,
}

/// How far a signer's chain is behind.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lag {
    None,
    /// Another has had a new head, and ours has stood for so many slots. Blocks can still hold our vote, but theirs is better.
    Head(u64),
    /// Another has a later source, or has had new heads while ours stood for a whole epoch, which gives other committees.
    Branch,
}

impl<S: Scheme> Signer<S> {
    /// Takes in a value from its own feed.
    pub(crate) fn note_own_value(&mut self, own: &AttestationData) {
        if !self.record.is_shared() || self.spec.feed != FeedKind::Beacon {
            return;
        }
        let (head, epoch) = (own.beacon_block_root, self.spec.epoch_of(own.slot));
        let view = self.own_view.get_or_insert_with(|| OwnView {
            first_slot: own.slot,
            head,
            head_since: own.slot,
            heads: FxHashMap::default(),
            highest_source: 0,
        });
        if std::mem::replace(&mut view.head, head) != head {
            view.head_since = own.slot;
        }
        view.heads.insert(head, epoch);
        view.heads.retain(|_, last| last.abs_diff(epoch) <= EPOCHS_REMEMBERED);
        view.highest_source = view.highest_source.max(own.source.epoch);
    }

    /// Going by the votes that are recorded for this epoch and the last. Those from before this life may be our own.
    pub(crate) fn lag(&self, slot: Slot) -> Lag {
        let Some(view) = &self.own_view else { return Lag::None };
        let last_epoch = self.spec.first_slot(self.spec.epoch_of(slot).saturating_sub(1));
        let shown_by = |theirs: AttestationData| {
            // One that is itself behind votes for a head that we have had, or with an older source.
            let is_newer = theirs.slot > view.head_since
                && !view.heads.contains_key(&theirs.beacon_block_root)
                && theirs.source.epoch >= view.highest_source;
            if theirs.source.epoch > view.highest_source || is_newer && view.head_since < last_epoch {
                Lag::Branch
            } else if is_newer {
                Lag::Head(slot.0.saturating_sub(view.head_since.0))
            } else {
                Lag::None
            }
        };
        let recorded = last_epoch.max(view.first_slot).through(slot).flat_map(|it| self.record.votes(it));
        let values = recorded.filter_map(|(value, _)| AttestationData::from_ssz_bytes(value).ok());
        values.map(shown_by).max().unwrap_or(Lag::None)
    }
}
