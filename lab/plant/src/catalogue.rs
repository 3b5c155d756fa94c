//! The bugs, as the files in `bugs/` describe them.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fmt, fs};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Bug {
    pub(crate) name: String,
    /// What the faulty code does, in a sentence.
    pub(crate) what: String,
    pub(crate) run: Run,
    /// The clause of the checker that must break. A test has none.
    pub(crate) clause: Option<String>,
    /// How often at least, where a busy machine could break that clause a few times with no bug.
    #[serde(default)]
    pub(crate) at_least: u64,
    /// For a test: why no run can show the bug.
    pub(crate) reason: Option<String>,
    #[serde(rename = "edit")]
    pub(crate) edits: Vec<Edit>,
}

/// What must pass without the bug, and fail with it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Run {
    /// A file in `scenarios/`, on real processes.
    Devnet(String),
    /// The same, simulated.
    Sim(String),
    /// A package, and the full name of one of its tests.
    Test(String, String),
}

/// Replaces one expression.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Edit {
    /// From the workspace's root.
    pub(crate) file: String,
    /// Text that the file has exactly once, white space aside. The expression is all of it, or what is in `«»`.
    pub(crate) find: String,
    /// The faulty expression, in which `«»` stands for the right one.
    pub(crate) with: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    bug: Vec<Bug>,
}

/// The bugs of all files in a folder, in order.
pub(crate) fn load(folder: &Path) -> Result<Vec<Bug>> {
    let paths: BTreeSet<_> = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<Result<_>>()?;
    let mut bugs = Vec::new();
    for path in paths {
        let file = toml::from_str::<File>(&fs::read_to_string(&path)?);
        bugs.extend(file.with_context(|| path.display().to_string())?.bug);
    }
    let mut names = BTreeSet::new();
    for Bug { name, run, clause, reason, .. } in &bugs {
        ensure!(names.insert(name), "two bugs are called {name}");
        let is_test = matches!(run, Run::Test(..));
        ensure!(
            clause.is_none() == is_test && reason.is_some() == is_test,
            "{name} needs a `clause` if a run catches it, and a `reason` if only a test does"
        );
    }
    Ok(bugs)
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&match self {
            Run::Devnet(scenario) => format!("devnet {scenario}"),
            Run::Sim(scenario) => format!("sim {scenario}"),
            Run::Test(package, _) => format!("test {package}"),
        })
    }
}
