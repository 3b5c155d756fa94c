//! The `sealcast` binary: all that operators have, and the laboratory too.

mod commands;

use std::process::ExitCode;

fn main() -> ExitCode {
    // The baselines' libraries report every broken connection, which their links already count.
    operator::main(&["libp2p=error", "yamux=off"], commands::Command::run)
}
