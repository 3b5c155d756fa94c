//! The flags by which `sealcast node` and `sealcast signer` both find their files, and the rule that no command replaces one.

use std::path::{Path, PathBuf};

use anyhow::Context;
use chain::disk::Draft;
use serde::Serialize;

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

/// Readies the `paths` of settings that are to be printed. If those were read from a `file` in another folder, they may be
/// saved there or here, and a relative path would be right in only one.
pub(super) fn anchor(file: Option<&Path>, paths: Vec<&mut PathBuf>) -> anyhow::Result<()> {
    if file.is_some_and(|file| chain::disk::folder_of(file) != Path::new(".")) {
        for path in paths {
            *path = std::path::absolute(&path)?;
        }
    }
    Ok(())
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
    draft(path, content)?.1()
}

/// The same in two steps, and most that can fail is in the first. Returns the draft's path, and the second.
pub(super) fn draft(
    path: &Path,
    content: &impl Serialize,
) -> anyhow::Result<(PathBuf, impl FnOnce() -> anyhow::Result<()>)> {
    refuse_to_replace(path)?;
    let (json, cannot) =
        (serde_json::to_vec_pretty(content)?, move || format!("cannot write {}", path.display()));
    let draft = Draft::new(path, 0o600).and_then(|it| it.with(&json)).with_context(cannot)?;
    Ok((draft.location().into(), move || draft.create().with_context(cannot)))
}
