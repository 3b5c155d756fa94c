//! The binary for operators. It has nothing of the laboratory in it.

use std::process::ExitCode;

fn main() -> ExitCode {
    sealcast_operator::main(&[], sealcast_operator::Command::run)
}
