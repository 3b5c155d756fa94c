//! `sealcast signer`: runs a signer apart from its nodes.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use signer::remote::{self, Config, Crashed, Hooks};

/// Flags override the settings file.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    files: super::files::Files,
    /// A node's API. Give several, and votes go on while any one is up [default: http://127.0.0.1:5052]
    #[arg(long = "node", value_name = "URL", value_delimiter = ',')]
    nodes: Vec<String>,
    /// Send votes to a later node only when the earlier ones do not take them, rather than to all
    // Off by default: `signer::remote::Config::fail_over` says why, and when to turn it on.
    #[arg(long)]
    fail_over: bool,
    /// A file with the bearer token that the nodes want for writes
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The certificates to trust for https:// nodes, in PEM [default: the machine's]
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// Serve Prometheus metrics here, at /metrics
    // Off by default: `signer::remote::Config::metrics` says why, and when to turn it on.
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    keys: super::keys::Source,
}

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    let mut config = args.files.config.as_deref().map(Config::load).transpose()?.unwrap_or_default();
    config.network = args.files.network.unwrap_or(config.network);
    config.data_dir = args.files.data_dir.unwrap_or(config.data_dir);
    config.nodes = if args.nodes.is_empty() { config.nodes } else { args.nodes };
    config.fail_over |= args.fail_over;
    config.token_file = args.token_file.or(config.token_file);
    config.ca_file = args.ca_file.or(config.ca_file);
    config.metrics = args.metrics.or(config.metrics);
    args.keys.apply_to(&mut config.signer)?;
    if args.files.print_config {
        super::files::anchor(args.files.config.as_deref(), config.paths())?;
        print!("{}", config.to_toml()?);
        return Ok(ExitCode::SUCCESS);
    }
    super::data_dir::note_signer(&config.data_dir);
    node::process::raise_file_limit();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(remote::run(&config, Hooks::default(), crate::signals::told_to_stop()?));
    runtime.shutdown_background();
    match outcome {
        Err(crash) if crash.is::<Crashed>() => {
            tracing::error!("{crash}");
            Ok(ExitCode::FAILURE)
        }
        outcome => outcome.map(|()| ExitCode::SUCCESS),
    }
}
