//! The flags by which `sealcast node` and `sealcast signer` both find their files, and the rule that no command replaces one.

use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub(super) struct Files {
    /// A TOML settings file; `--print-config` shows its form
    #[arg(long, short, value_name = "FILE")]
    pub(super) config: Option<PathBuf>,
    /// Print the settings that would be used, and stop
    #[arg(long)]
    pub(super) print_config: bool,
    /// The network file [default: network.toml]
    #[arg(long, value_name = "FILE")]
    pub(super) network: Option<PathBuf>,
    /// Where the signing record is kept [default: data]
    #[arg(long, value_name = "DIR")]
    pub(super) data_dir: Option<PathBuf>,
}

pub(super) fn refuse_to_replace(path: &Path) -> anyhow::Result<()> {
    anyhow::ensure!(
        !path.exists() && !path.is_symlink(),
        "{} exists already; move it away, or choose another name",
        path.display()
    );
    Ok(())
}
