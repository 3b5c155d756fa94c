//! The subcommands, one file each: an `Args` and a `run(Args) -> anyhow::Result<ExitCode>`. `files` has shared flags.

mod files;
mod identity;
mod keys;
mod network;
pub(crate) mod node;
mod signer;

use std::process::ExitCode;

/// What an operator can ask for.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a node
    Node(Box<node::Args>),
    /// Make or show a node's identity
    Identity(identity::Args),
    /// Run a signer apart from its nodes
    Signer(signer::Args),
    /// Make, import and list validator keys, and move their signing history
    Keys(keys::Args),
    /// Make, change or describe a network file
    Network(network::Args),
}

impl Command {
    /// Carries the command out.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Command::Node(args) => node::run(*args),
            Command::Identity(args) => identity::run(args),
            Command::Signer(args) => signer::run(args),
            Command::Keys(args) => keys::run(args),
            Command::Network(args) => network::run(args),
        }
    }
}
