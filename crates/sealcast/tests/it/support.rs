//! What the tests of the real binary share.

use std::process::Command;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// A command that runs the binary under test.
pub(crate) fn sealcast() -> Command {
    Command::new(env!("CARGO_BIN_EXE_sealcast"))
}

/// Waits for this test's turn. Networks run against real deadlines, so two at once would starve each other.
pub(crate) fn exclusive() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}
