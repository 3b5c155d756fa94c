//! In which epochs keys have been used: for a vote, or for something else for which a beacon node calls them live.
//!
//! An entry of the second kind bars no signature. Without one, a key's sign of life only passes for a vote that the record lacks.

use roaring::MultiOps;
use types::{Epoch, Slot, Spec};

use super::history::History;
use super::{KeyId, KeySet, Record, Row, Span, Verdict};
use crate::Refusal;

/// Beacon nodes tell who was live in the last two or three.
const EPOCHS_KEPT: usize = 32;

impl Record {
    /// The next sync carries it. Its own vote of that epoch or a later one explains as much, so then nothing is noted.
    pub(crate) fn note_use(&mut self, key: KeyId, epoch: Epoch, now: Epoch) {
        if self.history.votes.values().flatten().any(|it| it.span.target >= epoch && it.keys.contains(key)) {
            return;
        }
        let uses = &mut self.history.uses;
        if uses.entry(epoch).or_default().insert(key) {
            self.unsynced.insert(Row::Uses);
        }
        if uses.len() > EPOCHS_KEPT {
            uses.keys()
                .copied()
                .max_by_key(|it| it.abs_diff(now))
                .and_then(|furthest| uses.remove(&furthest));
        }
    }

    /// The keys that have an entry for this epoch.
    pub(crate) fn noted_uses(&self, epoch: Epoch) -> KeySet {
        self.history.uses.get(&epoch).cloned().unwrap_or_default()
    }

    /// The keys with such a use in this epoch. Imported blocks, and those of earlier releases, have no entry.
    pub(crate) fn used_in(&self, spec: &Spec, epoch: Epoch) -> KeySet {
        let History { uses, blocks, marks, kept, .. } = &self.history;
        let recent = blocks.iter().flat_map(|(slot, signed)| signed.keys().map(move |key| (key, slot)));
        let blocks = recent.chain(&marks.blocks).chain(&kept.blocks);
        let proposers = blocks.filter(|(_, slot)| spec.epoch_of(**slot) == epoch).map(|(key, _)| *key);
        proposers.chain(uses.get(&epoch).into_iter().flatten()).collect()
    }

    /// The keys that have voted with this very record in this epoch or a later one.
    pub(crate) fn cast_since(&self, spec: &Spec, epoch: Epoch) -> KeySet {
        let History { votes, marks, only_imported, .. } = &self.history;
        let recent = votes.range(spec.first_slot(epoch)..).flat_map(|(_, values)| values).map(|it| &it.keys);
        // A mark beyond the pruned slots was imported.
        let last_pruned = marks.first_slot.checked_sub(1).map(|slot| spec.epoch_of(slot));
        let pruned =
            marks.votes.iter().filter(|(span, _)| epoch <= span.target && Some(span.target) <= last_pruned);
        recent.union() | (pruned.map(|(_, keys)| keys).union() - only_imported)
    }

    /// Judges each key's next vote: this one, or for those that have voted in its epoch, the like in the next.
    pub(crate) fn judge_next_votes(
        &self,
        spec: &Spec,
        slot: Slot,
        span: Span,
        value: &[u8],
        keys: &KeySet,
    ) -> Verdict {
        let voted = keys & self.cast_since(spec, span.target);
        let mut verdict = self.history.judge_vote(slot, span, value, &(keys - &voted));
        let next = Span { target: span.target.saturating_add(1), ..span };
        let later = self.history.judge_vote(spec.first_slot(next.target), next, value, &voted);
        verdict.new |= later.new;
        for (why, keys) in later.refused {
            match why {
                // A signer whose clock is a little ahead has cast that one too.
                Refusal::DoubleVote => verdict.new |= keys,
                why => verdict.refused.push((why, keys)),
            }
        }
        verdict
    }

    /// The keys with a vote for this target or a later one, imported ones included.
    pub(crate) fn voted_since(&self, epoch: Epoch) -> KeySet {
        self.targets().filter(|(target, _)| *target >= epoch).map(|(_, keys)| keys).union()
    }

    /// Whether the key has signed a vote, a block or a seal with this very record in a slot that is not pruned.
    pub(crate) fn has_signed_in(&self, key: KeyId, slot: Slot) -> bool {
        let seals =
            self.history.seals.get(&slot.saturating_add(1)).into_iter().flat_map(|it| it.by_batcher.values());
        self.votes(slot).map(|(_, keys)| keys).chain(seals).any(|keys| keys.contains(key))
            || self.history.blocks.get(&slot).is_some_and(|blocks| blocks.contains_key(&key))
    }

    /// That of the latest vote of any of these keys.
    pub(crate) fn last_target_of(&self, keys: &KeySet) -> Option<Epoch> {
        self.targets().filter(|(_, voters)| !voters.is_disjoint(keys)).map(|(target, _)| target).max()
    }

    fn targets(&self) -> impl Iterator<Item = (Epoch, &KeySet)> {
        let kept = self.history.kept.votes.iter().map(|(span, keys)| (*span, keys));
        self.history.spans().chain(kept).map(|(span, keys)| (span.target, keys))
    }
}
