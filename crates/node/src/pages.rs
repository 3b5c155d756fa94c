//! Tells the program's allocator when freed memory is about to be needed again.
//!
//! Preparing a slot frees about as much as it takes. Pages that go back to the system in between cost a fault each.

use std::sync::OnceLock;

static HOLD: OnceLock<fn(bool)> = OnceLock::new();

/// For a program whose allocator gives pages back as they are freed. `hold` is called with true before each slot is
/// prepared, and with false after. Only the first call of this has any effect.
pub fn hold_freed_pages_by(hold: fn(bool)) {
    let _ = HOLD.set(hold);
}

pub(crate) fn reusing_pages<T>(work: impl FnOnce() -> T) -> T {
    let Some(hold) = HOLD.get() else { return work() };
    hold(true);
    let result = work();
    hold(false);
    result
}
