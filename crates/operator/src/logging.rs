//! Logs go to standard error, as text for people or as JSON for collectors.

use std::io::{IsTerminal, stderr};

use anyhow::Context;
use tracing_subscriber::EnvFilter;

use crate::stderr::Stderr;

#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
#[group(id = "logging")]
pub(crate) struct Args {
    /// How to write log lines
    #[arg(long, global = true, value_enum, default_value_t = Format::Text, env = "SEALCAST_LOG_FORMAT")]
    log_format: Format,
    /// What to log: a level, or a filter such as `info,sealcast_node=debug`
    #[arg(long, global = true, value_name = "FILTER", default_value = "info", env = "SEALCAST_LOG")]
    log: String,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

pub(crate) fn init(args: &Args, muted: &[&str]) -> anyhow::Result<()> {
    let filter = EnvFilter::try_new([muted, &[&args.log]].concat().join(","))
        .with_context(|| format!("--log {:?} is not a filter; try `info` or `debug`", args.log))?;
    let logs =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| Stderr).log_internal_errors(false);
    match args.log_format {
        Format::Text => logs.with_target(false).with_ansi(stderr().is_terminal()).init(),
        Format::Json => logs.json().flatten_event(true).init(),
    }
    Ok(())
}
