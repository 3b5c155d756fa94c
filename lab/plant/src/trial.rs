//! One run of the faulty copy, with one bug on or with none, and whether it came out as it must.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, ExitStatus};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use serde::Deserialize;

use crate::catalogue::{Bug, Run};
use crate::copy::FaultyCopy;
use crate::rewrite::SWITCH;

/// Ten times what the longest trial takes. A bug may well make a run hang.
const TIMEOUT: Duration = Duration::from_secs(240);

pub(crate) struct Trial<'a> {
    pub(crate) name: String,
    pub(crate) run: &'a Run,
    /// None for a control.
    pub(crate) bug: Option<&'a Bug>,
}

/// How a run ended.
#[derive(Debug)]
pub(crate) enum Verdict {
    Passed,
    /// With how often each clause broke. A test has no clauses.
    Failed(BTreeMap<String, u64>),
}

#[derive(Deserialize)]
struct Report {
    passed_but_for_known_issues: bool,
    clauses: BTreeMap<String, Count>,
}

#[derive(Deserialize)]
struct Count {
    broken: u64,
}

impl Trial<'_> {
    /// Leaves the run's files in `out`. It is an error if the run gives no verdict.
    pub(crate) fn run(&self, copy: &FaultyCopy, scenarios: &Path, out: &Path) -> Result<Verdict> {
        let mut command = match self.run {
            Run::Test(_, name) => {
                copy.cargo_test(&["--no-fail-fast", "--", "--include-ignored", "--exact", name])
            }
            Run::Devnet(scenario) | Run::Sim(scenario) => {
                let mut command = copy.sealcast();
                command.arg(if matches!(self.run, Run::Sim(_)) { "sim" } else { "devnet" });
                command.arg(scenarios.join(format!("{scenario}.toml"))).arg("--out").arg(out);
                if matches!(self.run, Run::Sim(_)) {
                    // So that new prices cannot change a trial's timing.
                    command.args(["--costs", "first-round"]);
                }
                // Other trials are running against real deadlines.
                command.env("RAYON_NUM_THREADS", "2");
                command
            }
        };
        fs::create_dir_all(out)?;
        let log = File::create(out.join("output"))?;
        command.env(SWITCH, self.bug.map_or("", |bug| &bug.name));
        let status = wait(command.stdout(log.try_clone()?).stderr(log).spawn()?)?;

        if let Run::Test(_, name) = self.run {
            let output = fs::read_to_string(out.join("output"))?;
            let result = output.lines().find_map(|line| line.strip_prefix(&format!("test {name} ... ")));
            return Ok(match result.context("there is no such test")? {
                "ok" => Verdict::Passed,
                _ => Verdict::Failed(BTreeMap::new()),
            });
        }
        let report = fs::read(out.join("report.json")).context("the run wrote no report")?;
        let report: Report = serde_json::from_slice(&report)?;
        let passed = status.success() || status.code() == Some(1) && report.passed_but_for_known_issues;
        let clauses = report.clauses.into_iter();
        let broken = clauses.map(|(name, count)| (name, count.broken)).filter(|(_, broken)| *broken > 0);
        Ok(if passed { Verdict::Passed } else { Verdict::Failed(broken.collect()) })
    }

    /// Whether a control passed or a bug was caught by its own clause, and the words for that.
    pub(crate) fn judge(&self, verdict: &Verdict) -> (bool, String) {
        let list = |broken: &BTreeMap<String, u64>| {
            Vec::from_iter(broken.iter().map(|(clause, count)| format!("{clause} {count}"))).join(", ")
        };
        match (self.bug, verdict) {
            (None, Verdict::Passed) => (true, "passed".into()),
            (None, Verdict::Failed(broken)) => (false, format!("FAILED with no bug: {}", list(broken))),
            (Some(_), Verdict::Passed) => (false, "NOT CAUGHT".into()),
            (Some(Bug { clause: None, reason, .. }), Verdict::Failed(_)) => {
                (true, format!("caught only by a test. {}", reason.as_deref().unwrap_or_default()))
            }
            (Some(Bug { clause: Some(clause), at_least, .. }), Verdict::Failed(broken)) => {
                let mut others = broken.clone();
                match others.remove(clause).filter(|count| count >= at_least) {
                    Some(count) if others.is_empty() => (true, format!("caught by {clause} {count}")),
                    Some(count) => (true, format!("caught by {clause} {count} (and {})", list(&others))),
                    None => (false, format!("NOT CAUGHT by {clause}, only by {}", list(broken))),
                }
            }
        }
    }
}

/// A devnet's nodes end with their launcher.
fn wait(mut child: Child) -> Result<ExitStatus> {
    let began = Instant::now();
    while began.elapsed() < TIMEOUT {
        if let Some(status) = child.try_wait()? {
            return Ok(status);
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    child.kill()?;
    child.wait()?;
    bail!("it had not ended after {TIMEOUT:?}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_that_fails_for_another_reason_or_by_chance_catches_nothing() {
        let text = "name = 'b'\nwhat = ''\nrun.sim = 's'\nclause = 'delivered'\nat_least = 5\nedit = []";
        let bug: Bug = toml::from_str(text).unwrap();
        let trial = Trial { name: bug.name.clone(), run: &bug.run, bug: Some(&bug) };
        let catches = |clause: &str, count| trial.judge(&Verdict::Failed([(clause.into(), count)].into())).0;
        assert!(catches("delivered", 5) && !catches("delivered", 4) && !catches("complete", 9));
        assert!(!trial.judge(&Verdict::Passed).0);
    }
}
