//! `sealcast devnet`, driven as a person or a script would drive it.

mod datagrams;
mod hosts;
mod launcher;
mod promises;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Child;

use check::Clause;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{sealcast, wait_for};

/// Four nodes and a builder, with short slots. Tests add to it.
const TINY: &str = r#"
name = "tiny"
warmup_slots = 1
[chain]
validators = 64
committees = 2
slot_ms = 1500
[operators]
nodes = 4
builders = 1
"#;

/// A launcher, which is killed if the test ends first.
struct Devnet {
    launcher: Child,
    out: TempDir,
}

impl Devnet {
    fn start(args: &[&str]) -> Self {
        let out = TempDir::new().unwrap();
        Self { launcher: Self::launch(out.path(), args), out }
    }

    /// Runs [`TINY`] with `more` after it.
    fn tiny(more: &str, args: &[&str]) -> Self {
        let out = TempDir::new().unwrap();
        let scenario = out.path().join("tiny.toml");
        std::fs::write(&scenario, [TINY, more].concat()).unwrap();
        Self { launcher: Self::launch(out.path(), &[&[scenario.to_str().unwrap()], args].concat()), out }
    }

    fn launch(out: &Path, args: &[&str]) -> Child {
        let log = File::options().create(true).append(true).open(out.join("output")).unwrap();
        let mut command = sealcast();
        command.arg("devnet").args(args).arg("--out").arg(out);
        command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap()
    }

    fn output(&self) -> String {
        std::fs::read_to_string(self.out.path().join("output")).unwrap()
    }

    fn wait_for_line(&self, start: &str) {
        wait_until(start, || self.output().lines().any(|line| line.starts_with(start)));
    }

    fn nodes(&self) -> Vec<Value> {
        let path = self.out.path().join("nodes.json");
        wait_until("nodes.json", || path.exists());
        serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
    }

    fn exit_code(&mut self) -> Option<i32> {
        self.launcher.wait().unwrap().code()
    }

    /// Waits for the end, and returns the report of a run that passed, but for the clauses that are known issues.
    fn passes(&mut self) -> Value {
        let code = self.exit_code();
        assert!(passed(code, self.out.path()), "exit code {code:?}\n{}", self.output());
        report(self.out.path())
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        let _ = self.launcher.kill();
        let _ = self.launcher.wait();
        if std::thread::panicking() {
            self.out.disable_cleanup(true);
            println!("{}\nthe run's files are kept in {}", self.output(), self.out.path().display());
        }
    }
}

fn scenario(name: &str) -> String {
    let folder = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("scenarios");
    format!("{}/{name}.toml", folder.display())
}

fn report(out: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(out.join("report.json")).unwrap()).unwrap()
}

/// Whether a run that ended with this code passed, but for the clauses that are known issues.
fn passed(code: Option<i32>, out: &Path) -> bool {
    let is_known = |report: Value| report["passed"] == false && report["passed_but_for_known_issues"] == true;
    code == Some(0) || code == Some(1) && out.join("report.json").exists() && is_known(report(out))
}

/// Asserts that each of these promises was put to the test, and held in all but the clauses that are known issues.
fn assert_held(report: &Value, promises: &[&str]) {
    for promise in promises {
        let count = &report["promises"][promise];
        let known = Clause::KNOWN_ISSUES.iter().filter(|clause| clause.promise().to_string() == *promise);
        let [checked, broken] = ["checked", "broken"].map(|what| {
            let known =
                known.clone().map(|clause| report["clauses"][clause.to_string()][what].as_u64().unwrap());
            count[what].as_u64().unwrap() - known.sum::<u64>()
        });
        assert!(checked > 0 && broken == 0, "{promise}: {count}");
    }
}

fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    wait_for(what, || holds().then_some(()));
}

fn pid(node: &Value) -> u32 {
    node["pid"].as_u64().unwrap() as u32
}

fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// The letter that Linux gives a process's state, unless it has ended.
fn state(pid: u32) -> Option<char> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(") ")?.1.chars().next().filter(|state| *state != 'Z')
}
