//! The rows of the scorecard: their names, and what is run for each.

use std::fmt;
use std::time::Instant;

use anyhow::{Result, ensure};
use sim::Options;
use sim::suites::{self, Trial};
use strum::IntoEnumIterator;

use crate::card::{Figures, Outcome, Row, Workload};
use crate::cases::{CASES, Case};
use crate::headroom::Headroom;
use crate::run::{Cpu, Run};

/// The cases whose headroom is found without being asked for. It takes five runs, and means little for a case that
/// misses at any price.
const WITH_HEADROOM: [&str; 3] = ["tidy", "day", "late-block"];

/// The cases that have missed on real machines, and so are run on stalling ones without being asked for.
const WITH_STALLS: [&str; 5] = ["day", "day-2s", "small-side", "fifth-crash", "half-split"];

/// A row that is yet to be run. `Display` gives its name.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Task {
    Large(&'static Case, Measure),
    Random,
}

#[derive(Clone, Copy, Debug, PartialEq, strum::Display, strum::EnumIter)]
#[strum(serialize_all = "lowercase")]
pub(crate) enum Measure {
    Ample,
    Short,
    Stalled,
    Headroom,
}

impl Task {
    /// In the table's order. A name is a row's, or the part of it before or after the slash.
    pub(crate) fn chosen(names: &[String]) -> Result<Vec<Task>> {
        let large = Measure::iter().flat_map(|measure| CASES.iter().map(move |it| Task::Large(it, measure)));
        let all: Vec<Task> = large.chain([Task::Random]).collect();
        for name in names {
            ensure!(
                all.iter().any(|task| task.is_named(name)),
                "no row is named `{name}`; give random, a case ({}), ample, short, stalled or headroom, or a row such as day/short",
                Vec::from_iter(CASES.iter().map(|case| case.name)).join(", ")
            );
        }
        let is_chosen = |task: &Task| match names {
            [] => task.is_usual(),
            _ => names.iter().any(|name| task.is_named(name)),
        };
        Ok(all.into_iter().filter(is_chosen).collect())
    }

    fn is_named(self, name: &str) -> bool {
        let whole = self.to_string();
        whole == name || self.is_usual() && whole.split('/').any(|part| part == name)
    }

    fn is_usual(self) -> bool {
        match self {
            Task::Large(case, Measure::Stalled) => WITH_STALLS.contains(&case.name),
            Task::Large(case, Measure::Headroom) => WITH_HEADROOM.contains(&case.name),
            _ => true,
        }
    }

    /// Runs it on the current thread pool.
    pub(crate) fn run(self, workload: Workload) -> Result<Row> {
        let began = Instant::now();
        let (outcome, replays) = match self {
            Task::Large(case, Measure::Ample) => once(&Run::new(case, workload, Cpu::Ample)?)?,
            Task::Large(case, Measure::Short) => once(&Run::new(case, workload, Cpu::Short(1.0))?)?,
            Task::Large(case, Measure::Stalled) => once(&Run::new(case, workload, Cpu::Stalled)?)?,
            Task::Large(case, Measure::Headroom) => headroom(case, workload)?,
            Task::Random => random(workload),
        };
        Ok(Row { outcome, replays, seconds: began.elapsed().as_secs() })
    }
}

impl fmt::Display for Task {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Task::Large(case, measure) => write!(f, "{}/{measure}", case.name),
            Task::Random => f.write_str("random"),
        }
    }
}

fn once(run: &Run) -> Result<(Outcome, Vec<String>)> {
    let trial = run.trial()?;
    Ok((Outcome::Figures(Figures::of(&trial)), Vec::from_iter((!trial.passed()).then(|| run.to_string()))))
}

fn headroom(case: &'static Case, workload: Workload) -> Result<(Outcome, Vec<String>)> {
    let at = |factor| Run::new(case, workload, Cpu::Short(factor));
    let found = Headroom::search(|factor| Ok(Figures::of(&at(factor)?.trial()?).delivered()))?;
    let first_miss = found.misses.map(at).transpose()?;
    Ok((Outcome::Headroom(found), first_miss.iter().map(Run::to_string).collect()))
}

fn random(workload: Workload) -> (Outcome, Vec<String>) {
    let work = |seed| {
        let trial = Trial::run(suites::small(seed), &Options::default());
        let failure = (!trial.passed()).then(|| {
            let broken = Vec::from_iter(trial.broken().iter().map(ToString::to_string)).join(", ");
            let why = trial.result.as_ref().map_or("panic", |_| &broken);
            format!("sealcast sim --random {seed} --size small  # {why}")
        });
        // A seed that owes nothing has neither passed nor failed.
        (!trial.is_idle()).then(|| (seed, Figures::of(&trial), failure))
    };
    let mut done = Vec::new();
    suites::run_all(workload.random_seeds(), work, |it| done.extend(it));
    done.sort_by_key(|(seed, ..)| *seed);
    let (figures, failures): (Vec<_>, Vec<_>) = done.into_iter().map(|(_, it, why)| (it, why)).unzip();
    (Outcome::Figures(Figures::of_many(&figures)), failures.into_iter().flatten().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen(names: &str) -> Result<String> {
        let names: Vec<_> = names.split_whitespace().map(String::from).collect();
        Ok(Vec::from_iter(Task::chosen(&names)?.iter().map(Task::to_string)).join(" "))
    }

    #[test]
    fn rows_are_chosen_by_case_by_measure_or_by_their_whole_name() {
        assert_eq!(chosen("day").unwrap(), "day/ample day/short day/stalled day/headroom");
        assert_eq!(chosen("random heal").unwrap(), "heal/ample heal/short random");
        assert_eq!(chosen("heal/headroom").unwrap(), "heal/headroom");
        assert_eq!(chosen("").unwrap(), chosen("ample short stalled headroom random").unwrap());
        assert!(chosen("day dya").unwrap_err().to_string().contains("late-block"));
    }
}
