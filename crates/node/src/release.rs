//! Which build this is.

use std::sync::OnceLock;

/// The commit that the program was built from, in hex, if that is known. The program sets it as it starts, so that a
/// new commit rebuilds no library.
pub static COMMIT: OnceLock<&'static str> = OnceLock::new();

/// The release, its commit, and the newest version of the wire that it speaks.
pub fn describe() -> String {
    let commit = COMMIT.get().unwrap_or(&"unknown");
    format!("{} (commit {commit:.12}, wire {})", env!("CARGO_PKG_VERSION"), protocol::wire::VERSION)
}
