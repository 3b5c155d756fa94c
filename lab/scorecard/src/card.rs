//! What a run of the scorecard found, and the file in which that is saved.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::{fmt, fs};

use anyhow::{Context, Result};
use check::Clause;
use serde::{Deserialize, Serialize};
use sim::suites::Trial;

use crate::headroom::Headroom;

/// Stands among the broken clauses for a run that panicked.
const PANIC: &str = "panic";

/// All that decides a card's figures, beside the code.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Workload {
    pub(crate) seed: u64,
    /// Of a large case.
    pub(crate) nodes: u32,
    /// How many small networks are drawn.
    pub(crate) random: u64,
}

/// The rows that have finished, by name.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Card {
    pub(crate) workload: Workload,
    pub(crate) rows: BTreeMap<String, Row>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Row {
    pub(crate) outcome: Outcome,
    /// The commands that repeat the runs which failed.
    pub(crate) replays: Vec<String>,
    /// How long it took. Unlike the rest, this depends on the machine.
    pub(crate) seconds: u64,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Outcome {
    Figures(Figures),
    Headroom(Headroom),
}

/// Of one run or of many. Costs are means for an honest node and a scored slot.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Figures {
    /// How often a node was owed a committee's votes.
    pub(crate) owed: u64,
    /// How often it lacked one of them at the deadline.
    pub(crate) misses: u64,
    /// How often it lacked a late vote at the slot's end.
    pub(crate) late_lost: u64,
    /// `None` for never.
    pub(crate) settle_p99_ms: Option<f64>,
    /// That of the slot in which it was longest. Of many runs, the median.
    pub(crate) wait_p99_ms: Option<f64>,
    pub(crate) frames: Option<f64>,
    pub(crate) bytes: Option<f64>,
    pub(crate) cpu_ms: Option<f64>,
    /// How often each other clause was broken.
    pub(crate) also_broken: BTreeMap<String, u64>,
}

impl Workload {
    pub(crate) fn random_seeds(self) -> Range<u64> {
        self.seed..self.seed + self.random
    }
}

impl fmt::Display for Workload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} nodes on seed {}, and the small networks {:?}",
            self.nodes,
            self.seed,
            self.random_seeds()
        )
    }
}

impl Card {
    pub(crate) fn read(path: &Path) -> Result<Self> {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_slice(&bytes).with_context(|| format!("{} is not a saved scorecard", path.display()))
    }

    /// Replaces the file in one step, so that a run which is stopped leaves a whole one.
    pub(crate) fn save(&self, path: &Path) -> Result<()> {
        let (text, draft) = (serde_json::to_string_pretty(self)? + "\n", path.with_added_extension("new"));
        path.parent()
            .map_or(Ok(()), fs::create_dir_all)
            .and_then(|()| fs::write(&draft, text))
            .and_then(|()| fs::rename(&draft, path))
            .with_context(|| format!("cannot write {}; choose another file with --save", path.display()))
    }
}

impl Row {
    /// A search for headroom is meant to miss, and so never fails.
    pub(crate) fn failed(&self) -> bool {
        matches!(self.outcome, Outcome::Figures(_)) && !self.replays.is_empty()
    }
}

impl Figures {
    pub(crate) fn of(trial: &Trial) -> Self {
        let count = |clause: Clause, what| {
            trial.figure(&format!("clauses.{clause}.{what}")).unwrap_or_default() as u64
        };
        let others =
            trial.broken().into_iter().filter(|it| ![Clause::Delivered, Clause::LateDelivered].contains(it));
        Figures {
            owed: count(Clause::Delivered, "checked"),
            misses: count(Clause::Delivered, "broken"),
            late_lost: count(Clause::LateDelivered, "broken"),
            settle_p99_ms: trial.figure("settle_ms.p99"),
            wait_p99_ms: longest_wait_p99(trial),
            frames: trial.figure("per_node_slot.frames_sent.mean"),
            bytes: trial.figure("per_node_slot.bytes_sent.mean"),
            cpu_ms: trial.figure("per_node_slot.cpu_ms.mean"),
            also_broken: others
                .map(|clause| (clause.to_string(), count(clause, "broken")))
                .chain(trial.result.is_err().then(|| (PANIC.to_owned(), 1)))
                .collect(),
        }
    }

    /// Counts are summed and costs averaged. Times are the median run's, since one "never" has no mean.
    pub(crate) fn of_many(runs: &[Figures]) -> Self {
        let mean = |figure: fn(&Figures) -> Option<f64>| {
            let all: Vec<f64> = runs.iter().filter_map(figure).collect();
            (!all.is_empty()).then(|| all.iter().sum::<f64>() / all.len() as f64)
        };
        let median = |time: fn(&Figures) -> Option<f64>| {
            let mut times: Vec<f64> = runs.iter().filter_map(time).collect();
            times.sort_by(f64::total_cmp);
            times.get(runs.len() / 2).copied()
        };
        let mut also_broken = BTreeMap::new();
        for (clause, count) in runs.iter().flat_map(|it| &it.also_broken) {
            *also_broken.entry(clause.clone()).or_default() += count;
        }
        Figures {
            owed: runs.iter().map(|it| it.owed).sum(),
            misses: runs.iter().map(|it| it.misses).sum(),
            late_lost: runs.iter().map(|it| it.late_lost).sum(),
            settle_p99_ms: median(|it| it.settle_p99_ms),
            wait_p99_ms: median(|it| it.wait_p99_ms),
            frames: mean(|it| it.frames),
            bytes: mean(|it| it.bytes),
            cpu_ms: mean(|it| it.cpu_ms),
            also_broken,
        }
    }

    /// Whether votes were owed, and all came in time. Nodes that are too slow even to sign miss nothing, but never settle.
    pub(crate) fn delivered(&self) -> bool {
        let is_complete = !self.also_broken.contains_key(&Clause::Complete.to_string());
        self.owed > 0 && self.misses == 0 && self.settle_p99_ms.is_some() && is_complete
    }
}

/// `None` for never. A slow slot would vanish in the figure of a run that has quick ones too.
fn longest_wait_p99(trial: &Trial) -> Option<f64> {
    let report = trial.result.as_ref().ok()?.to_json();
    let waits =
        report["by_slot"].as_array()?.iter().map(|slot| &slot["wait_ms"]).filter(|it| it["samples"] != 0);
    waits.map(|it| it["p99"].as_f64()).reduce(|one, other| Some(one?.max(other?)))?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_runs_add_up_and_a_run_that_never_settled_counts_as_the_slowest() {
        let run = |misses, settle_p99_ms, frames| Figures {
            misses,
            settle_p99_ms,
            frames,
            also_broken: [(PANIC.to_owned(), 1)].into(),
            ..Figures::default()
        };
        let all = [run(1, Some(300.0), Some(10.0)), run(2, None, None), run(0, Some(100.0), Some(30.0))];
        let expected =
            Figures { also_broken: [(PANIC.to_owned(), 3)].into(), ..run(3, Some(300.0), Some(20.0)) };
        assert_eq!(Figures::of_many(&all), expected);
    }

    #[test]
    fn a_run_with_no_miss_that_never_settled_has_not_delivered() {
        let run = |settle_p99_ms| Figures { owed: 64, settle_p99_ms, ..Figures::default() };
        assert_eq!([Some(900.0), None].map(|it| run(it).delivered()), [true, false]);
    }

    #[test]
    fn a_run_that_panicked_is_shown_and_has_not_delivered() {
        let figures = Figures::of(&Trial { scenario: sim::suites::small(1), result: Err("oops".into()) });
        assert!(!figures.delivered() && figures.also_broken.contains_key(PANIC));
    }
}
