//! Validators that seem to be voting on another fork.
//!
//! Votes for a value that few nodes know are not passed on, so whether this node is sent one is chance, slot by slot.
//! Once it has been sent one, that validator's silence means nothing, until a vote of it is counted here again.

use std::ops::Range;

use rustc_hash::FxHashMap;
use types::{Slot, Spec, ValidatorIndex};

/// For how many epochs one vote that could not be checked leaves a doubt, or for as many slots as are kept if that is longer.
const EPOCHS_OF_DOUBT: u64 = 8;

#[derive(Default)]
pub(crate) struct Doubts {
    /// How many slots a doubt lasts. No slot is kept for longer.
    span: u64,
    slots: FxHashMap<ValidatorIndex, Range<u64>>,
}

impl Doubts {
    pub(crate) fn new(spec: &Spec, kept_slots: usize) -> Self {
        Self { span: (EPOCHS_OF_DOUBT * spec.slots_per_epoch).max(kept_slots as u64), ..Self::default() }
    }

    /// These have voted in this slot, where this node could not count that.
    pub(crate) fn note(&mut self, Slot(slot): Slot, validators: impl Iterator<Item = ValidatorIndex>) {
        let end = slot.saturating_add(self.span);
        for validator in validators {
            let doubt = self.slots.entry(validator).or_insert(slot..end);
            *doubt = doubt.start.min(slot)..doubt.end.max(end);
        }
    }

    /// Takes those whose votes were `counted` in a slot that has ended, and those of whom it had only `unchecked` ones.
    pub(crate) fn ended(
        &mut self,
        Slot(slot): Slot,
        counted: impl Iterator<Item = ValidatorIndex>,
        unchecked: impl Iterator<Item = ValidatorIndex>,
    ) {
        self.note(Slot(slot), unchecked);
        if self.slots.is_empty() {
            return;
        }
        for validator in counted {
            self.slots.entry(validator).and_modify(|doubt| doubt.end = doubt.end.min(slot));
        }
        self.slots.retain(|_, doubt| doubt.start < doubt.end && slot < doubt.end.saturating_add(self.span));
    }

    /// Whether it may have voted in this slot where this node does not see that.
    pub(crate) fn contains(&self, validator: ValidatorIndex, slot: Slot) -> bool {
        self.slots.get(&validator).is_some_and(|doubt| doubt.contains(&slot.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_doubt_lasts_until_a_vote_is_counted_or_long_after_the_last_unchecked_one() {
        let mut doubts = Doubts::new(&Spec::larchmont(), 64);
        let mut end = |slot, counted: &[u32], unchecked: &[u32]| {
            let [counted, unchecked] = [counted, unchecked].map(|it| it.iter().copied().map(ValidatorIndex));
            doubts.ended(Slot(slot), counted, unchecked);
        };
        end(10, &[3], &[0, 1, 2, 3]);
        end(20, &[1], &[2]);
        end(30, &[1], &[]);
        for (validator, slots) in [10..74, 10..20, 10..84, 0..0].into_iter().enumerate() {
            assert!(
                (0..200)
                    .filter(|slot| doubts.contains(ValidatorIndex(validator as u32), Slot(*slot)))
                    .eq(slots)
            );
        }
        doubts.ended(Slot(148), [].into_iter(), [].into_iter());
        assert!(doubts.slots.is_empty());
    }
}
