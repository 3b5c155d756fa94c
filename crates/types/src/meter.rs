//! Counts the work done on seat sets, which is most of a core's own, so that the simulator can charge for it.
//!
//! The counts depend only on the operations, never on the machine. Without the `meter` feature, which only the
//! laboratory turns on, nothing is counted.

use std::cell::Cell;
use std::thread::LocalKey;

/// What this thread has done to seat sets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SetWork {
    /// Operations of any kind.
    pub operations: u64,
    /// Bitsets made or changed.
    pub bitsets: u64,
    /// Words, bytes or seats passed over.
    pub words: u64,
}

thread_local! {
    static OPERATIONS: Cell<u64> = const { Cell::new(0) };
    static BITSETS: Cell<u64> = const { Cell::new(0) };
    static WORDS: Cell<u64> = const { Cell::new(0) };
}

/// The work since the last call.
pub fn take() -> SetWork {
    SetWork { operations: OPERATIONS.take(), bitsets: BITSETS.take(), words: WORDS.take() }
}

#[inline]
pub(crate) fn operation() {
    count(&OPERATIONS, 1);
}

/// Counts a pass over so many words or seats.
#[inline]
pub fn words(words: usize) {
    count(&WORDS, words);
}

#[inline]
pub(crate) fn bitset(words: usize) {
    count(&BITSETS, 1);
    count(&WORDS, words);
}

#[inline(always)]
fn count(counter: &'static LocalKey<Cell<u64>>, more: usize) {
    if cfg!(feature = "meter") {
        // Unlike `with` and `set`, this is inlined in every build. It cannot fail, as a number has no destructor.
        let _ = counter.try_with(|count| count.set(count.get().wrapping_add(more as u64)));
    }
}
