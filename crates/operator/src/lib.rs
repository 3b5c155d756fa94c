//! The operator's commands, and what every Sealcast binary does around a command.
//!
//! Exit codes: 0 on success; 1 when a command ran and its result is a failure (a broken promise, say), or a bug has ended it;
//! 2 when it could not do its job with the input given, with a message that names the input and the fix;
//! 75 when a node or a signer cannot have its port yet.

mod allocator;
mod commands;
mod logging;
mod signals;
mod stderr;

use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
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
    if stderr::start().is_err() {
        let _ = writeln!(std::io::stderr(), "error: cannot start a thread; raise the limit on processes");
        return ExitCode::FAILURE;
    }
    let run = AssertUnwindSafe(|| logging::init(&cli.logging, muted).and_then(|()| run(cli.command)));
    let code = catch_unwind(run).unwrap_or(Ok(ExitCode::FAILURE)).unwrap_or_else(|error| {
        stderr::print(&format!("error: {error:#}"));
        ExitCode::from(BAD_INPUT)
    });
    stderr::flush();
    code
}
