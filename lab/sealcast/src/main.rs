//! The `sealcast` binary: all that operators have, and the laboratory too.

mod commands;

use std::process::ExitCode;

fn main() -> ExitCode {
    operator::main(commands::Command::run)
}
