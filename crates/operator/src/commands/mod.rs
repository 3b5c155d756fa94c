//! The subcommands, one file each: an `Args` and a `run(Args) -> anyhow::Result<ExitCode>`. `files` has shared flags.

mod beacon_network;
mod certificate;
mod data_dir;
mod doctor;
mod files;
mod identity;
mod keys;
mod network;
pub(crate) mod node;
mod records;
mod roster;
mod signer;
mod toml_text;

use std::io;
use std::process::ExitCode;

/// `EX_TEMPFAIL`: the same command may well work in a moment, so a supervisor should start it again.
const TRY_AGAIN: u8 = 75;

/// What an operator can ask for.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a node
    Node(Box<node::Args>),
    /// Make or show a node's identity
    Identity(identity::Args),
    /// Run a signer apart from its nodes
    Signer(Box<signer::Args>),
    /// Make, import and list validator keys, and move their signing history
    Keys(keys::Args),
    /// Make, change or describe a network file
    Network(network::Args),
    /// Check a node's files, disk, clock, reachability and agreement with its peers, and name each fix
    Doctor(doctor::Args),
    /// Check a slot's certificates against the root of its validator set, with no node
    Certificate(certificate::Args),
}

impl Command {
    /// Carries the command out.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let outcome = match self {
            Command::Node(args) => node::run(*args),
            Command::Identity(args) => identity::run(args),
            Command::Signer(args) => signer::run(*args),
            Command::Keys(args) => keys::run(args),
            Command::Network(args) => network::run(args),
            Command::Doctor(args) => doctor::run(args),
            Command::Certificate(args) => certificate::run(args),
        };
        match outcome {
            Err(error) if is_port_unavailable(&error) => {
                crate::stderr::print(&format!("error: {error:#}"));
                Ok(ExitCode::from(TRY_AGAIN))
            }
            outcome => outcome,
        }
    }
}

/// An earlier process may still hold the port, and an interface may not have its address yet.
fn is_port_unavailable(error: &anyhow::Error) -> bool {
    let mut causes = error.chain().filter_map(|cause| cause.downcast_ref::<io::Error>());
    causes.any(|cause| matches!(cause.kind(), io::ErrorKind::AddrInUse | io::ErrorKind::AddrNotAvailable))
}
