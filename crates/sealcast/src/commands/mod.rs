//! The subcommands, one file each: an `Args` and a `run(Args) -> anyhow::Result<ExitCode>`.

mod network;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Make, change or describe a network file
    Network(network::Args),
}

impl Command {
    pub(crate) fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Command::Network(args) => network::run(args),
        }
    }
}
