//! The launcher's command line.

use std::path::PathBuf;

use scenario::Overrides;

use crate::strategy::StrategyName;

/// What to run, and where.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The scenario file [default: a small network that suits two cores]
    pub scenario: Option<PathBuf>,
    /// Where the report and nodes.json go [default: a new temporary folder]
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,
    /// How votes travel
    #[arg(long, default_value_t)]
    pub strategy: StrategyName,
    #[command(flatten)]
    #[expect(missing_docs, reason = "a comment here would become the command's help")]
    pub overrides: Overrides,
    /// Keep the nodes voting after the scenario's slots, until Ctrl-C. The report comes then, and is of those slots
    // Off by default. It gives time to look at the live pages and to try the API. It is off because scripts wait for the
    // end. Later slots are not recorded, so that disk and memory stay bounded. See `journal/first-run.md`.
    #[arg(long, conflicts_with = "hosts")]
    pub until_ctrl_c: bool,
    /// Ports count up from here, two for each node [default: 9000; on one host, the first free range]
    #[arg(long, value_name = "PORT")]
    pub base_port: Option<u16>,
    /// Where the nodes' disks and logs go, and the raw records [default: the --out folder]
    #[arg(long, value_name = "DIR")]
    pub data: Option<PathBuf>,
    /// Where the raw records go, if they should outlive a loss of the nodes' disks [default: the --data folder]
    #[arg(long, value_name = "DIR")]
    pub records: Option<PathBuf>,
    /// The table of the validators' public keys. It is built here if it is not yet, which is slow on one core;
    /// `sealcast network table` builds it ahead [default: in the --data folder]
    #[arg(long, value_name = "FILE", env = "SEALCAST_KEY_TABLE")]
    pub key_table: Option<PathBuf>,
    /// Run one host's share of the nodes. The file has one host name a line
    #[arg(long, value_name = "FILE", requires_all = ["host_index", "start", "out"], help_heading = MANY_HOSTS)]
    pub hosts: Option<PathBuf>,
    /// This host's line in that file, counted from 0
    #[arg(long, value_name = "I", requires = "hosts", help_heading = MANY_HOSTS)]
    pub host_index: Option<u32>,
    /// When the first warm-up slot begins; the same on every host
    #[arg(long, value_name = "UNIX_SECONDS", help_heading = MANY_HOSTS)]
    pub start: Option<u64>,
    /// Under flat and subnets, spread the first dials over this long before the start. All hosts should be running by then
    /// [default: a second for every 100 nodes]
    #[arg(long, value_name = "SECONDS", requires = "hosts", help_heading = MANY_HOSTS)]
    pub link_seconds: Option<u64>,
    /// The size of all hosts' summaries together. A host gives up detail to keep to an equal share, and the report
    /// then says which figures are only bounds
    #[arg(long, value_name = "MIB", default_value_t = check::SUMMARIES_MIB, value_parser = mebibytes)]
    #[arg(requires = "hosts", help_heading = MANY_HOSTS)]
    pub summaries_mib: f64,
}

/// Reads a size on the command line.
pub fn mebibytes(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|mib| *mib >= 0.0).ok_or("give a number of MiB, such as 60 or 0.5")
}

const MANY_HOSTS: &str = "Many hosts";
