//! `sealcast lab-node`: one node of a running devnet. It is hidden, as only `devnet` writes its input.

use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The devnet's manifest
    manifest: PathBuf,
    /// The node's id
    id: u32,
}

pub(crate) fn run(args: &Args) -> anyhow::Result<ExitCode> {
    operator::keep_heap_small();
    operator::exit_code(devnet::lab_node::run(&args.manifest, args.id))
}
