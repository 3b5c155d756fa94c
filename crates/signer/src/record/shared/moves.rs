//! Which keys have left a shared record. No I/O.
//!
//! A key has left if the store says so, or if the latest move that this signer has seen in any store was its leaving.
//! So a store that forgets lets no key sign again, and one that has forgotten can still be told that a key is back.
//! Within one store each move is later than the last, whatever the clocks say. They only order moves of different stores.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::record::{KeyId, KeySet};

/// The last word on a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Move {
    /// How often it has left or come back.
    count: u32,
    /// In milliseconds since the Unix epoch.
    at: u64,
}

impl Move {
    fn has_left(self) -> bool {
        self.count % 2 == 1
    }
}

pub(super) type Moves = BTreeMap<KeyId, Move>;

/// See the [module](self).
#[derive(Default)]
pub(super) struct KnownMoves {
    latest: Moves,
    /// The store's, with the leavings that it lacks.
    binding: Moves,
    is_store_lacking: bool,
}

impl KnownMoves {
    /// Takes the store's row, and returns the keys that have come back, even if they have left again.
    pub(super) fn take_in(&mut self, stored: Moves, is_new_contact: bool) -> KeySet {
        for (key, new) in &stored {
            let is_fresh_leaving = !is_new_contact && new.has_left() && self.binding.get(key) != Some(new);
            let latest = self.latest.entry(*key).or_default();
            if new.at > latest.at || is_fresh_leaving {
                *latest = *new;
            }
        }
        let is_lacking = |key| stored.get(key).is_none_or(|it| !it.has_left());
        let lacking = Moves::from_iter(
            self.latest
                .iter()
                .filter(|(key, it)| it.has_left() && is_lacking(*key))
                .map(|(key, it)| (*key, *it)),
        );
        self.is_store_lacking = !lacking.is_empty();
        let before = std::mem::replace(&mut self.binding, stored.into_iter().chain(lacking).collect());
        let is_back = |(key, new): &(&KeyId, &Move)| {
            let old = before.get(key).copied().unwrap_or_default();
            new.count / 2 != old.count / 2 || old.has_left() && !new.has_left()
        };
        self.binding.iter().filter(is_back).map(|(key, _)| *key).collect()
    }

    pub(super) fn left(&self) -> KeySet {
        self.binding.iter().filter(|(_, it)| it.has_left()).map(|(key, _)| *key).collect()
    }

    /// The row that the store must be given, if it has lost some of it.
    pub(super) fn to_restore(&self) -> Option<Moves> {
        self.is_store_lacking.then(|| self.binding.clone())
    }

    /// The row in which these keys have left, or are back, as of `now`.
    pub(super) fn with(&self, keys: &KeySet, has_left: bool, now: u64) -> Moves {
        let mut moves = self.binding.clone();
        for key in keys {
            let last = moves.entry(key).or_default();
            last.count += u32::from(last.has_left() != has_left);
            last.at = now.max(last.at.max(self.latest.get(&key).map_or(0, |it| it.at)) + 1);
        }
        moves
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leaving_that_was_seen_outlasts_the_store_though_its_clock_was_behind() {
        let (keys, mut known) = (KeySet::from([3]), KnownMoves::default());
        known.take_in(known.with(&keys, false, 1000), true);
        known.take_in(Moves::new(), true);
        known.take_in(KnownMoves::default().with(&keys, true, 5), false);
        known.take_in(Moves::new(), true);
        assert_eq!(known.left(), keys);
        assert_eq!(known.take_in(known.with(&keys, false, 0), false), keys);
        assert!(known.left().is_empty() && known.to_restore().is_none());
    }
}
