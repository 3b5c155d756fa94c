//! The subcommands, one file each: an `Args` and a `run(Args) -> anyhow::Result<ExitCode>`. `files` has shared flags.

mod check;
mod devnet;
mod files;
mod identity;
mod keys;
mod lab_node;
mod network;
mod node;
mod signer;
mod sim;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Judge the records of a run against the promises
    Check(check::Args),
    /// Run a scenario in virtual time, and check the promises
    Sim(sim::Args),
    /// Run a network of real processes from a scenario, and check every promise
    Devnet(Box<lab::devnet::Options>),
    #[command(hide = true)]
    LabNode(lab_node::Args),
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
    pub(crate) fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Command::Check(args) => check::run(args),
            Command::Sim(args) => sim::run(args),
            Command::Devnet(options) => devnet::run(&options),
            Command::LabNode(args) => lab_node::run(&args),
            Command::Node(args) => node::run(*args),
            Command::Identity(args) => identity::run(args),
            Command::Signer(args) => signer::run(args),
            Command::Keys(args) => keys::run(args),
            Command::Network(args) => network::run(args),
        }
    }
}
