//! Many small simulations at once: random ones, and sweeps over the hardest cases.

mod large;
mod shrink;
mod small;
mod sweeps;

use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::mpsc::sync_channel;

use check::{Clause, Report, SlotReport};
pub use large::large;
pub use shrink::shrink;
pub use small::small;
pub use sweeps::sweeps;

use super::Options;
use super::engine::simulate_while;
use scenario::Scenario;

/// Above all seeds that tests name, and within what `sealcast sim --random` takes.
pub const FRESH_SEEDS: std::ops::Range<u64> = 10_000_000..1_000_000_000;
/// One seed in this many draws a large network, which takes some fifty times as long as a small one.
const ONE_LARGE_IN: u64 = 16;

/// The scenario of this seed, [`small`] or [`large`].
pub fn random(seed: u64) -> Scenario {
    if seed % ONE_LARGE_IN == ONE_LARGE_IN - 1 { large(seed) } else { small(seed) }
}

/// One scenario, and how it went.
pub struct Trial {
    /// What was run.
    pub scenario: Scenario,
    /// The report, or the message of a panic.
    pub result: Result<Report, String>,
}

impl Trial {
    /// Runs a scenario on the current thread pool.
    pub fn run(scenario: Scenario, options: &Options) -> Self {
        Self::run_while(scenario, options, |_| true)
    }

    /// The same, until `goes_on` says no to a slot.
    pub(crate) fn run_while(
        scenario: Scenario,
        options: &Options,
        goes_on: impl FnMut(&SlotReport) -> bool,
    ) -> Self {
        let run = AssertUnwindSafe(|| simulate_while(scenario.clone(), options.clone(), goes_on).report);
        let result = catch_unwind(run).map_err(|panic| {
            let message =
                panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            message.unwrap_or("a panic").to_owned()
        });
        Trial { scenario, result }
    }

    /// Whether every promise held.
    pub fn passed(&self) -> bool {
        self.result.as_ref().is_ok_and(Report::passed)
    }

    /// The same, but for these clauses.
    pub fn passed_but_for(&self, clauses: &[Clause]) -> bool {
        self.result.as_ref().is_ok_and(|report| report.passed_but_for(clauses))
    }

    /// Whether its scenario owed no vote, and nothing else was wrong. A seed can draw such a one.
    pub fn is_idle(&self) -> bool {
        !self.passed() && self.passed_but_for(&[Clause::SomethingOwed])
    }

    /// A figure of the report, by its path: `settle_ms.p99`.
    pub fn figure(&self, path: &str) -> Option<f64> {
        let report = self.result.as_ref().ok()?.to_json();
        path.split('.').try_fold(&report, |value, key| value.get(key))?.as_f64()
    }

    /// The clauses that were broken.
    pub fn broken(&self) -> Vec<Clause> {
        self.result.as_ref().map(Report::broken).unwrap_or_default()
    }

    /// The heading of a table of trials.
    pub const HEADING: &str =
        "case                            nodes  p99 ms  max ms  kB sent  CPU ms  verdict";
}

/// One line of a table.
impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let show =
            |path, unit: f64| self.figure(path).map_or("-".into(), |figure| format!("{:.0}", figure / unit));
        let verdict = match &self.result {
            Ok(_) if self.passed() => "ok".into(),
            Ok(_) => format!("BROKEN {:?}", self.broken()),
            Err(panic) => format!("PANIC {panic}"),
        };
        write!(
            f,
            "{:<30} {:>6} {:>7} {:>7} {:>8} {:>7}  {verdict}",
            self.scenario.name,
            self.scenario.operators.nodes,
            show("settle_ms.p99", 1.0),
            show("settle_ms.max", 1.0),
            show("per_node_slot.bytes_sent.mean", 1e3),
            show("per_node_slot.cpu_ms.mean", 1.0),
        )
    }
}

/// Does `work` on each case, one to a thread, and hands the results to `done` as they come.
pub fn run_all<C: Send, R: Send>(
    cases: impl Iterator<Item = C> + Send,
    work: impl Fn(C) -> R + Sync,
    done: impl FnMut(R),
) {
    let cases = Mutex::new(cases);
    let next = || cases.lock().ok()?.next();
    let (sender, results) = sync_channel(0);
    std::thread::scope(|scope| {
        for sender in std::iter::repeat_n(sender, rayon::current_num_threads()) {
            // In a shared pool, a waiting thread would start further cases, and memory would have no bound.
            let alone =
                rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread can be started");
            let (next, work) = (&next, &work);
            scope.spawn(move || {
                alone.install(|| std::iter::from_fn(next).try_for_each(|case| sender.send(work(case)).ok()))
            });
        }
        results.into_iter().for_each(done);
    });
}
