//! The subcommands, one file each: an `Args` and a `run(Args) -> anyhow::Result<ExitCode>`.

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub(crate) enum Command {}

impl Command {
    pub(crate) fn run(self) -> anyhow::Result<ExitCode> {
        match self {}
    }
}
