//! Counts the work done on seat sets, which is most of a core's own, so that the simulator can charge for it.
//!
//! The counts depend only on the operations, never on the machine. Without the `meter` feature, which only the
//! laboratory turns on, nothing is counted.

use std::cell::Cell;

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
    static COUNTS: Cell<SetWork> = const { Cell::new(SetWork { operations: 0, bitsets: 0, words: 0 }) };
}

/// The work since the last call.
pub fn take() -> SetWork {
    COUNTS.take()
}

#[inline]
pub(crate) fn operation() {
    count(|work| work.operations += 1);
}

/// Counts a pass over so many words or seats.
#[inline]
pub fn words(words: usize) {
    count(|work| work.words += words as u64);
}

#[inline]
pub(crate) fn bitset(words: usize) {
    count(|work| (work.bitsets, work.words) = (work.bitsets + 1, work.words + words as u64));
}

#[inline]
fn count(add: impl FnOnce(&mut SetWork)) {
    if cfg!(feature = "meter") {
        let mut work = COUNTS.get();
        add(&mut work);
        COUNTS.set(work);
    }
}
