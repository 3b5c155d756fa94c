//! What the tests of the real binary share.

use std::process::Command;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, SystemTime};

/// Far longer than anything should take; it only keeps a failure from hanging.
const PATIENCE: Duration = Duration::from_secs(60);

/// A command that runs the binary under test.
pub(crate) fn sealcast() -> Command {
    Command::new(crate::BINARY)
}

/// Waits for this test's turn. Networks run against real deadlines, so two at once would starve each other.
pub(crate) fn exclusive() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Looks again and again, until there is something to see.
pub(crate) fn wait_for<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub(crate) fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap()
}

/// A client with no connection open yet.
pub(crate) fn http() -> reqwest::blocking::Client {
    reqwest::blocking::ClientBuilder::from(::https::plain_client()).build().unwrap()
}

/// Asserts that the command refuses its input, in a message with these words.
pub(crate) fn refuses(command: &mut Command, words: &[&str]) -> String {
    let output = command.output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_eq!(output.status.code(), Some(2), "{message}");
    assert!(words.iter().all(|word| message.contains(word)), "{words:?} are not all in: {message}");
    message
}

/// Lets the data folders under this one start on an edited genesis, which they would else refuse.
pub(crate) fn forget_genesis(folder: &std::path::Path) {
    let status = Command::new("find").arg(folder).args(["-name", "genesis-*.json", "-delete"]).status();
    assert!(status.unwrap().success());
}
