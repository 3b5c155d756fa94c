//! For the simulator: one copy of each long bitset, for all the cores of a process.
//!
//! A merger's followers all hold the same few sets. Nothing here is metered, so no result depends on what is shared.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use super::bits::{Bits, WORD, span_of};

/// A shorter bitset takes less memory than its entry would.
const LEAST_WORDS: usize = 16;
/// So many that threads seldom meet.
const SHELVES: usize = 1024;

static TABLE: OnceLock<Vec<Mutex<Shelf>>> = OnceLock::new();

#[derive(Default)]
struct Shelf {
    by_hash: BTreeMap<u64, Arc<Bits>>,
    /// At this size, the bitsets that nobody else holds are dropped.
    full_at: usize,
}

/// From now on, equal long sets of seats share their memory throughout this process. That costs a hash for each change,
/// so a process that runs a real node must not call it.
pub fn share_bitsets() {
    TABLE.get_or_init(|| (0..SHELVES).map(|_| Mutex::default()).collect());
}

/// Replaces a bitset by an equal one, if there is one. Else it is kept for others, and is never changed in place again.
pub(super) fn share(bits: &mut Arc<Bits>) {
    let Some(table) = TABLE.get() else { return };
    let hasher = BuildHasherDefault::<DefaultHasher>::new();
    let hash = match &**bits {
        Bits::Made(words) if words.len() >= LEAST_WORDS => hasher.hash_one(words),
        // Its words are made when it is first used, and then take as much memory as any.
        Bits::Sparse(runs, _) if span_of(runs).len() >= LEAST_WORDS * WORD => hasher.hash_one(runs),
        _ => return,
    };
    let mut shelf = table[(hash >> 32) as usize % SHELVES].lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(known) = shelf.by_hash.get(&hash) {
        let is_same = match (&**known, &**bits) {
            (Bits::Made(one), Bits::Made(other)) => one == other,
            (Bits::Sparse(one, _), Bits::Sparse(other, _)) => one == other,
            _ => false,
        };
        if is_same {
            *bits = known.clone();
        }
        return;
    }
    if shelf.by_hash.len() >= shelf.full_at {
        shelf.by_hash.retain(|_, it| Arc::strong_count(it) > 1);
        shelf.full_at = shelf.by_hash.len() * 5 / 4 + 16;
    }
    shelf.by_hash.insert(hash, bits.clone());
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Seat, Seats};

    #[test]
    fn equal_sets_have_one_bitset_and_a_change_to_one_leaves_the_other() {
        share_bitsets();
        let all_but_one = || Seats::from(Seat(0)..Seat(5_000)).difference(&Seats::one(Seat(77)));
        let (mut one, other) = (all_but_one(), all_but_one());
        assert!(Arc::ptr_eq(one.bits.as_ref().unwrap(), other.bits.as_ref().unwrap()));
        one.remove(&Seats::one(Seat(78)));
        assert_eq!([&one, &other].map(|it| it.contains(Seat(78))), [false, true]);
    }
}
