//! The slots that a core must never run again.
//!
//! A high-water mark would not do: a clock that was an hour ahead for a moment would bar the whole hour.

use std::collections::BTreeMap;

use types::Slot;

/// Each pause or leap begins a run. Beyond this many, the earliest gap counts as ended too.
const MAX_RUNS: usize = 64;

/// A set of slots that only grows, kept as runs.
#[derive(Clone, Debug, Default)]
pub struct EndedSlots {
    /// Each run's first slot and its last.
    runs: BTreeMap<Slot, Slot>,
}

impl EndedSlots {
    /// Whether the slot has ended for good.
    pub fn contains(&self, slot: Slot) -> bool {
        self.runs.range(..=slot).next_back().is_some_and(|(_, last)| slot <= *last)
    }

    /// Ends the slot for good.
    pub fn insert(&mut self, slot: Slot) {
        match self.runs.range_mut(..=slot).next_back() {
            Some((_, last)) if slot <= last.saturating_add(1) => *last = slot.max(*last),
            _ => drop(self.runs.insert(slot, slot)),
        }
        if self.runs.len() > MAX_RUNS
            && let (Some((first, _)), Some((_, last))) = (self.runs.pop_first(), self.runs.pop_first())
        {
            self.runs.insert(first, last);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_slot_is_forgotten_and_until_it_is_full_none_is_added(slots in prop::collection::vec(0..400u64, 0..200)) {
            let mut ended = EndedSlots::default();
            slots.iter().for_each(|slot| ended.insert(Slot(*slot)));
            let held: BTreeSet<_> = (0..400).filter(|slot| ended.contains(Slot(*slot))).collect();
            let given = BTreeSet::from_iter(slots);
            prop_assert!(held.is_superset(&given) && ended.runs.len() <= MAX_RUNS);
            prop_assert!(given.len() > MAX_RUNS || held == given);
        }
    }
}
