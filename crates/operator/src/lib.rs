//! The operator's commands, and what every Sealcast binary does around a command.
//!
//! Exit codes: 0 on success; 1 when a command ran and its result is a failure (a broken promise, say), or a bug has ended it;
//! 2 when it could not do its job with the input given, with a message that names the input and the fix;
//! 75 when a node or a signer cannot have its port yet.

#[macro_use]
mod printing;

mod allocator;
mod commands;
mod logging;
mod signals;
mod stderr;

use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::ExitCode;

pub use allocator::{expect_large_heap, keep_heap_small};
use clap::error::{ContextKind, ContextValue};
use clap::{Parser, Subcommand};
pub use commands::Command;
pub use commands::node::exit_code;

const BAD_INPUT: u8 = 2;

/// Gathers, batches and spreads signed validator votes.
#[derive(Parser)]
#[command(name = "sealcast", version = &*node::release::describe().leak())]
struct Cli<C: Subcommand> {
    #[command(subcommand)]
    command: C,
    #[command(flatten)]
    logging: logging::Args,
}

/// Reads the command line, starts logging, and gives the subcommand to `run`. The log filters in `muted` go before the
/// user's own. `commit` is the one that the program was built from.
pub fn main<C: Subcommand>(
    commit: Option<&'static str>,
    muted: &[&str],
    run: impl FnOnce(C) -> anyhow::Result<ExitCode>,
) -> ExitCode {
    if let Some(commit) = commit {
        node::release::COMMIT.get_or_init(|| commit);
    }
    let cli = Cli::<C>::try_parse().unwrap_or_else(|error| without_secrets(error).exit());
    if stderr::start().is_err() {
        let _ = writeln!(std::io::stderr(), "error: cannot start a thread; raise the limit on processes");
        return ExitCode::FAILURE;
    }
    let run = AssertUnwindSafe(|| {
        logging::init(&cli.logging, muted)?;
        let code = run(cli.command)?;
        printing::check().map(|()| code)
    });
    let code = catch_unwind(run).unwrap_or(Ok(ExitCode::FAILURE)).unwrap_or_else(|error| {
        stderr::print(&format!("error: {error:#}"));
        ExitCode::from(BAD_INPUT)
    });
    stderr::flush();
    code
}

/// An address that is given in the wrong place may hold a password.
fn without_secrets(mut error: clap::Error) -> clap::Error {
    for kind in [ContextKind::InvalidArg, ContextKind::InvalidValue, ContextKind::InvalidSubcommand] {
        if let Some(ContextValue::String(given)) = error.get(kind)
            && let Some((_, host)) = given.rsplit_once('@')
        {
            error.insert(kind, ContextValue::String(format!("…@{host}")));
        }
    }
    error
}
