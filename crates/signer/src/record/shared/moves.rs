//! Which keys have left a shared record. No I/O.
//!
//! A key has left if the store says so, or if the latest move that this signer has seen in any store, in any life, was its leaving.
//! So a store that forgets lets no key sign again, and one that has forgotten can still be told that a key is back.
//! Within one store each move is later than the last, whatever the clocks say. They only order moves of different stores.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::keys::moves::Word;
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
    pub is_store_lacking: bool,
    /// The keys that are known to have left at some time, and whether `latest` says more of them than the disk.
    travelled: KeySet,
    pub has_news: bool,
    /// The time of the last leaving that this life has met, for each key. A restore that shows it again is no news.
    met: BTreeMap<KeyId, u64>,
    /// The time of the leaving from which a key's return was asked for. Any other move ends that, whatever the clocks say.
    asked: BTreeMap<KeyId, u64>,
}

impl KnownMoves {
    /// Takes a word that an earlier life has noted. It counts from the next [`Self::take_in`].
    pub(super) fn recall(&mut self, key: KeyId, Word { at, has_left }: Word) {
        let latest = self.latest.entry(key).or_default();
        if at > latest.at {
            *latest = Move { count: has_left.into(), at };
        }
        self.travelled.insert(key);
        // Some place may lack it.
        self.has_news = true;
    }

    pub(super) fn unnoted(&self) -> Option<impl Iterator<Item = (KeyId, Word)>> {
        let word = |key| self.latest.get(&key).map(|it| (key, Word { at: it.at, has_left: it.has_left() }));
        self.has_news.then(|| self.travelled.iter().filter_map(word))
    }

    pub(super) fn ask_back(&mut self, key: KeyId, left_at: u64) {
        self.asked.insert(key, left_at);
    }

    /// The keys whose return from their last leaving has been asked for.
    pub(super) fn asked_back(&self) -> KeySet {
        let is_due =
            |(key, at): &(&KeyId, &u64)| self.left_at(**key).is_some() && self.last_at(**key) == **at;
        self.asked.iter().filter(is_due).map(|(key, _)| *key).collect()
    }

    /// The time of the key's last move in any store, or 0.
    pub(super) fn last_at(&self, key: KeyId) -> u64 {
        [&self.binding, &self.latest].iter().filter_map(|it| it.get(&key)).map(|it| it.at).fold(0, Ord::max)
    }

    /// That of its last leaving, if it has left.
    pub(super) fn left_at(&self, key: KeyId) -> Option<u64> {
        let leaving = |moves: &Moves| moves.get(&key).filter(|it| it.has_left()).map(|it| it.at);
        leaving(&self.binding).max(leaving(&self.latest))
    }

    /// Takes the store's row, and returns the keys that have come back, even if they have left again.
    pub(super) fn take_in(&mut self, stored: Moves) -> KeySet {
        for (key, new) in &stored {
            let is_fresh_leaving = new.has_left() && self.met.insert(*key, new.at) != Some(new.at);
            let latest = self.latest.entry(*key).or_default();
            if new.at > latest.at || is_fresh_leaving && !latest.has_left() {
                *latest = Move { at: new.at.max(latest.at.saturating_add(1)), ..*new };
                self.travelled.extend((new.count > 0).then_some(*key));
                self.has_news |= self.travelled.contains(*key);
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
            last.at = now.max(self.last_at(key).saturating_add(1));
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
        known.take_in(known.with(&keys, false, 1000));
        known.take_in(Moves::new());
        known.take_in(KnownMoves::default().with(&keys, true, 5));
        known.take_in(Moves::new());
        assert_eq!(known.left(), keys);
        assert_eq!(known.take_in(known.with(&keys, false, 0)), keys);
        assert!(known.left().is_empty() && known.to_restore().is_none());
    }

    #[test]
    fn so_does_one_that_is_found_at_a_start_behind_a_return_by_a_fast_clock() {
        let (keys, mut known) = (KeySet::from([3]), KnownMoves::default());
        known.recall(3, Word { at: 1000, has_left: false });
        known.take_in(KnownMoves::default().with(&keys, true, 5));
        let (_, noted) = known.unnoted().unwrap().next().unwrap();
        assert!(noted.has_left && noted.at > 1000, "{noted:?}");
        known.take_in(Moves::new());
        assert_eq!(known.left(), keys);
    }
}
