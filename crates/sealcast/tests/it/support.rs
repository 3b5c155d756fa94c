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

/// Asserts that the command refuses its input, in a message with these words.
pub(crate) fn refuses(command: &mut Command, words: &[&str]) -> String {
    let output = command.output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_eq!(output.status.code(), Some(2), "{message}");
    assert!(words.iter().all(|word| message.contains(word)), "{words:?} are not all in: {message}");
    message
}
