//! Whether a signer's beacon chain is behind that of another signer of its record.
//!
//! A key has one vote in an epoch. A signer on a stuck or minority branch would spend it on a false duty or source, where no
//! block can hold it, and the healthy signer would then be refused. Only the others' recorded votes show that.
//! This guards no signature against slashing, so it refuses only while the other's lead is present, and else only waits a little.

use rustc_hash::FxHashMap;
use ssz::Decode;
use types::{AttestationData, Epoch, Hash256, Slot, Spec};

use crate::record::{KeySet, Record};

/// For so many epochs a head of our own is known as ours.
const EPOCHS_REMEMBERED: u64 = 3;

/// For so many slots after the last vote on it, a branch that has grown counts as alive.
const ALIVE_FOR_SLOTS: u64 = 2;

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
    /// Another has had a new head or a later source, and our head has stood for so many slots. Blocks may still hold our vote.
    Head(u64),
    /// As [`Self::Branch`], but the other has voted with none of our keys, so it would not cast a vote that we left to it.
    BranchOfOtherKeys,
    /// Another has a later source now, or has had new heads while ours stood for a whole epoch, which gives other committees.
    Branch,
}

impl OwnView {
    pub(crate) fn beginning_with(own: &AttestationData) -> Self {
        let (head, heads) = (own.beacon_block_root, FxHashMap::default());
        Self { first_slot: own.slot, head, head_since: own.slot, heads, highest_source: 0 }
    }

    /// Takes in a value from its own feed.
    pub(crate) fn note(&mut self, spec: &Spec, own: &AttestationData) {
        let (head, epoch) = (own.beacon_block_root, spec.epoch_of(own.slot));
        if std::mem::replace(&mut self.head, head) != head {
            self.head_since = own.slot;
        }
        self.heads.insert(head, epoch);
        self.heads.retain(|_, last| last.abs_diff(epoch) <= EPOCHS_REMEMBERED);
        self.highest_source = self.highest_source.max(own.source.epoch);
    }

    /// Going by the votes that are recorded for this epoch and the last. Those from before this life may be our own.
    pub(crate) fn lag(&self, spec: &Spec, record: &Record, slot: Slot, our_keys: &KeySet) -> Lag {
        let last_epoch = spec.first_slot(spec.epoch_of(slot).saturating_sub(1));
        let recorded = last_epoch.max(self.first_slot).through(slot).flat_map(|it| record.votes(it));
        let votes = Vec::from_iter(
            recorded.filter_map(|(value, keys)| Some((AttestationData::from_ssz_bytes(value).ok()?, keys))),
        );
        let has_later_source = |theirs: &AttestationData| theirs.source.epoch > self.highest_source;
        // A later source may be that of one orphaned block. It counts until somebody votes in a later slot or we get a
        // new head, and beyond that head only if their branch is growing too.
        let still_leads = |theirs: &AttestationData| {
            let has_grown = || {
                votes
                    .iter()
                    .any(|(it, _)| has_later_source(it) && it.beacon_block_root != theirs.beacon_block_root)
            };
            votes.last().is_some_and(|(latest, _)| latest.slot == theirs.slot)
                && (theirs.slot >= self.head_since || slot <= theirs.slot + ALIVE_FOR_SLOTS && has_grown())
        };
        let shown_by = |(theirs, keys): &(AttestationData, &KeySet)| {
            // One that is itself behind votes for a head that we have had, or with an older source.
            let is_newer = theirs.slot > self.head_since
                && !self.heads.contains_key(&theirs.beacon_block_root)
                && theirs.source.epoch >= self.highest_source;
            if has_later_source(theirs) && still_leads(theirs) || is_newer && self.head_since < last_epoch {
                if keys.is_disjoint(our_keys) { Lag::BranchOfOtherKeys } else { Lag::Branch }
            } else if is_newer {
                Lag::Head(slot.0.saturating_sub(self.head_since.0))
            } else if has_later_source(theirs) {
                Lag::Head(0)
            } else {
                Lag::None
            }
        };
        votes.iter().map(shown_by).max().unwrap_or(Lag::None)
    }
}
