//! The `sealcast` program: all that operators have, and with the feature `lab`, the laboratory too.

#[cfg(feature = "lab")]
mod commands;

use std::process::ExitCode;

#[cfg(feature = "lab")]
use commands::Command;
#[cfg(not(feature = "lab"))]
use operator::Command;

fn main() -> ExitCode {
    let commit = Some(env!("SEALCAST_COMMIT")).filter(|it| !it.is_empty());
    // The baselines' libraries report every broken connection, which their links already count.
    operator::main(commit, &["libp2p=error", "yamux=off"], Command::run)
}
