//! The operator's commands alone, for this crate's tests. Only its name and `--version` differ from what operators install.

use std::process::ExitCode;

fn main() -> ExitCode {
    sealcast_operator::main(None, &[], sealcast_operator::Command::run)
}
