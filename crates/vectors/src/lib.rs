//! Finds the published test vectors, in the folder that `SEALCAST_VECTORS` names. Only tests use this crate.

use std::io::Write;
use std::path::PathBuf;

/// A file or folder among the vectors. If they are not at hand, it says that the test is skipped.
///
/// # Panics
/// If they are not at hand and `CI` is set.
pub fn find(name: &str) -> Option<PathBuf> {
    let folder = std::env::var_os("SEALCAST_VECTORS");
    if folder.is_none() {
        assert!(std::env::var_os("CI").is_none(), "CI must set SEALCAST_VECTORS");
        // Not `eprintln!`, which the test harness would hide.
        let _ =
            writeln!(std::io::stderr(), "SKIPPED {name}: set SEALCAST_VECTORS to the test vectors' folder");
    }
    Some(PathBuf::from(folder?).join(name))
}
