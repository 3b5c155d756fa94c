//! The Sealcast command line.
//!
//! Exit codes: 0 on success; 1 when a command ran and its result is a failure (a broken promise, say);
//! 2 when it could not do its job with the input given, with a message that names the input and the fix.

mod commands;
mod logging;

use std::process::ExitCode;

use clap::Parser;

/// The simulator frees on one thread what it allocated on another, which glibc does under a lock.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BAD_INPUT: u8 = 2;

/// Gathers, batches and spreads signed validator votes.
#[derive(Parser)]
#[command(name = "sealcast", version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: logging::Args,
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    logging::init(&cli.logging).and_then(|()| cli.command.run()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(BAD_INPUT)
    })
}
