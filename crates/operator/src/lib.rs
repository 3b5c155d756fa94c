//! The operator's commands, and what every Sealcast binary does around a command.
//!
//! Exit codes: 0 on success; 1 when a command ran and its result is a failure (a broken promise, say);
//! 2 when it could not do its job with the input given, with a message that names the input and the fix;
//! 75 when a node or a signer cannot have its port yet.

mod allocator;
mod commands;
mod logging;

use std::process::ExitCode;

pub use allocator::keep_heap_small;
use clap::{Parser, Subcommand};
pub use commands::Command;
pub use commands::node::exit_code;

const BAD_INPUT: u8 = 2;

/// Gathers, batches and spreads signed validator votes.
#[derive(Parser)]
#[command(name = "sealcast", version)]
struct Cli<C: Subcommand> {
    #[command(subcommand)]
    command: C,
    #[command(flatten)]
    logging: logging::Args,
}

/// Reads the command line, starts logging, and gives the subcommand to `run`. The log filters in `muted` go before the
/// user's own.
pub fn main<C: Subcommand>(muted: &[&str], run: impl FnOnce(C) -> anyhow::Result<ExitCode>) -> ExitCode {
    let cli = Cli::<C>::parse();
    logging::init(&cli.logging, muted).and_then(|()| run(cli.command)).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(BAD_INPUT)
    })
}
