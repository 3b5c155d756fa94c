//! The copy of the workspace that has the bugs, and its build. Neither shares a file with the real ones.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use walkdir::WalkDir;

/// All that a build reads.
const SOURCES: [&str; 7] = ["Cargo.toml", "Cargo.lock", "crates", "docs", "etc", "lab", "scenarios"];

pub(crate) struct FaultyCopy {
    source: PathBuf,
    target: PathBuf,
    /// Those whose tests are needed. Every command names them all, or cargo would build again.
    tested: BTreeSet<String>,
}

impl FaultyCopy {
    /// Copies the workspace at `root` into `folder`, with the `changed` files in place of their originals, and builds it.
    pub(crate) fn build(
        root: &Path,
        folder: &Path,
        changed: &BTreeMap<PathBuf, String>,
        tested: BTreeSet<String>,
    ) -> Result<Self> {
        let copy = Self { source: folder.join("source"), target: folder.join("build"), tested };
        copy.update(root, changed)?;
        // This builds the `sealcast` binary too, which that package's tests need.
        let build = ["--no-run", "--quiet", "--message-format=short"];
        let output = copy.cargo_test(&build).output().context("cannot run cargo")?;
        let errors = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "the copy does not build:\n{errors}");
        Ok(copy)
    }

    /// Writes only what differs, so that the next build is short.
    fn update(&self, root: &Path, changed: &BTreeMap<PathBuf, String>) -> Result<()> {
        let mut copies = BTreeSet::new();
        for entry in SOURCES.iter().flat_map(|name| WalkDir::new(root.join(name)).follow_links(true)) {
            let entry = entry?;
            let name = entry.path().strip_prefix(root)?;
            let copy = self.source.join(name);
            if entry.file_type().is_file() {
                let bytes =
                    changed.get(name).map_or_else(|| fs::read(entry.path()), |it| Ok(it.clone().into()))?;
                if fs::read(&copy).ok().as_ref() != Some(&bytes) {
                    fs::create_dir_all(copy.parent().unwrap_or(&self.source))?;
                    fs::write(&copy, bytes)?;
                }
            }
            copies.insert(copy);
        }
        for entry in WalkDir::new(&self.source).min_depth(1).contents_first(true) {
            match entry? {
                entry if copies.contains(entry.path()) => {}
                entry if entry.file_type().is_dir() => fs::remove_dir(entry.path())?,
                entry => fs::remove_file(entry.path())?,
            }
        }
        Ok(())
    }

    pub(crate) fn sealcast(&self) -> Command {
        Command::new(self.target.join("debug/sealcast"))
    }

    pub(crate) fn cargo_test(&self, args: &[&str]) -> Command {
        let mut cargo = Command::new(std::env::var_os("CARGO").unwrap_or("cargo".into()));
        cargo.current_dir(&self.source).args(["test", "--tests", "--locked", "--package", "sealcast"]);
        cargo.args(self.tested.iter().flat_map(|package| ["--package", package]));
        cargo.arg("--target-dir").arg(&self.target).args(args);
        // The switches leave unused brackets and unreachable code behind.
        cargo.env("RUSTFLAGS", "--cap-lints allow");
        cargo
    }
}
