//! The flags by which `sealcast node` and `sealcast signer` both find their files, and the rule that no command replaces one.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::Serialize;
use tempfile::NamedTempFile;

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

/// Writes JSON to a file that only its owner can read: whole, durably, and never over another.
pub(super) fn write_new(path: &Path, content: &impl Serialize) -> anyhow::Result<()> {
    Draft::new(path, content)?.publish()
}

/// The same in two steps. Most that can fail is in the first.
pub(super) struct Draft<'a>(NamedTempFile, &'a Path);

impl<'a> Draft<'a> {
    pub(super) fn new(path: &'a Path, content: &impl Serialize) -> anyhow::Result<Self> {
        refuse_to_replace(path)?;
        let write = || {
            let mut file = NamedTempFile::new_in(chain::disk::folder_of(path))?;
            file.write_all(&serde_json::to_vec_pretty(content)?)?;
            file.as_file().sync_all()?;
            anyhow::Ok(Draft(file, path))
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    pub(super) fn publish(self) -> anyhow::Result<()> {
        let Draft(file, path) = self;
        let name = || {
            file.persist_noclobber(path)?;
            anyhow::Ok(File::open(chain::disk::folder_of(path))?.sync_all()?)
        };
        name().with_context(|| format!("cannot write {}", path.display()))
    }
}
