//! `sealcast sim --shortest-slot`: prints each run of the search, and saves what repeats it.

use std::fs;
use std::num::NonZeroUsize;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use scenario::{Overrides, Scenario};
use serde_json::json;
use sim::Options;
use sim::shortest::{Run, Search, Tried};
use sim::suites::{FRESH_SEEDS, Trial};

use super::saving::save;

const HEADING: &str = "The shortest slot";

#[derive(clap::Args)]
#[group(id = "search", requires = "shortest_slot")]
#[group(conflicts_with_all = ["random", "sweeps", "breakdown", "trace", "trace_misses", "shrink", "naive"])]
pub(super) struct Args {
    /// Find the shortest slot in which every promise holds and every slot has a quorum, on each of some fresh seeds.
    /// Votes, faults and attacks keep their place in the slot; round trips, bandwidth and CPU stay as they are
    #[arg(long, help_heading = HEADING)]
    pub(super) shortest_slot: bool,
    /// On how many seeds it must pass. They count up from --seed, if that is given
    #[arg(long, value_name = "N", default_value_t = 3, help_heading = HEADING)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=1000))]
    seeds: u64,
    /// Cast votes at the scenario's `release_ms` in every slot, as when blocks take that long to arrive
    // Off by default: `sim::shortest::Search::is_release_fixed` says why, and when to turn it on.
    #[arg(long, help_heading = HEADING)]
    fixed_release: bool,
    /// How many runs are under way at once. It changes no result [default: as many as cores and memory allow]
    #[arg(long, value_name = "N", help_heading = HEADING)]
    jobs: Option<NonZeroUsize>,
}

impl Args {
    /// The search of a scenario in which `overrides` are made.
    pub(super) fn search(
        &self,
        scenario: Scenario,
        overrides: &Overrides,
        options: Options,
    ) -> Result<Search> {
        let sets_seed = |change: &String| change.split('=').next().is_some_and(|key| key.trim() == "seed");
        let is_given = overrides.seed.is_some() || overrides.set.iter().any(sets_seed);
        let first = if is_given { scenario.seed } else { rand::random_range(FRESH_SEEDS) };
        let seeds = first..first + self.seeds;
        let search = Search { scenario, options, seeds, is_release_fixed: self.fixed_release };
        // The largest numbers of any run.
        let extreme = Run { slot_ms: search.bounds_ms()[1], seed: search.seeds.end - 1 };
        let valid = search.scenario_of(extreme).with(&Overrides::default());
        valid.with_context(|| {
            format!("cannot try slots of {} ms on seed {}", extreme.slot_ms, extreme.seed)
        })?;
        Ok(search)
    }

    /// Says whether some slot passed. `flags` are those that a replay needs.
    pub(super) fn run(&self, search: &Search, out: &Path, flags: &str) -> Result<bool> {
        let (began, jobs) =
            (Instant::now(), self.jobs.map_or_else(|| search.usual_jobs(free_bytes()), usize::from));
        let (Search { scenario, seeds, .. }, [shortest, longest]) = (search, search.bounds_ms());
        let on_seeds = match self.seeds {
            1 => format!("seed {}", seeds.start),
            _ => format!("seeds {} to {}", seeds.start, seeds.end - 1),
        };
        let how = if self.fixed_release {
            "at the scenario's milliseconds"
        } else {
            "at the same share of any slot"
        };
        println!("Searching {} on {on_seeds}, {jobs} at a time. Votes are cast {how}.", scenario.name);
        if !scenario.expect.is_empty() {
            println!("Its [expect] is for slots of {} ms, and is left out.", scenario.chain.slot_ms);
        }
        println!("{:>8}  {:>10}  verdict", "slot ms", "seed");

        let (mut runs, mut slots) = (Vec::new(), 0);
        let file_of = |slot_ms| out.join(format!("slot-{slot_ms}.toml"));
        let found = search.find(jobs, |run, Tried { trial, failure, .. }| -> Result<()> {
            save(&file_of(run.slot_ms), &trial.scenario.to_toml())?;
            let verdict = failure.as_ref().map_or_else(|| passed(trial), |why| format!("FAILED: {why}"));
            println!("{:>8}  {:>10}  {verdict}", run.slot_ms, run.seed);
            runs.push((run, failure.clone()));
            slots += trial.result.as_ref().map_or(0, |report| report.slots().len());
            Ok(())
        })?;

        let failed = runs.iter().filter(|(_, failure)| failure.is_some()).map(|(run, _)| *run);
        let is_shorter = |run: &Run| found.slot_ms.is_none_or(|ms| run.slot_ms < ms);
        let (shorter, longer): (Vec<_>, Vec<_>) = failed.partition(is_shorter);
        let entry = |(run, why): &(Run, _)| json!({"slot_ms": run.slot_ms, "seed": run.seed, "failure": why});
        let summary = json!({
            "scenario": scenario.name,
            "shortest_slot_ms": found.slot_ms,
            "seeds": Vec::from_iter(seeds.clone()),
            "runs": Vec::from_iter(runs.iter().map(entry)),
        });
        let summary = save(&out.join("shortest-slot.json"), &format!("{summary:#}\n"))?;
        found.shown.result.iter().try_for_each(|report| report.write(out))?;

        println!(
            "\n{} runs had {slots} slots, in {:.1?}. They are listed in {summary}.",
            runs.len(),
            began.elapsed()
        );
        println!("To repeat the search, add --seed {}.", seeds.start);
        if let Some(Run { slot_ms, seed }) = shorter.into_iter().max() {
            let file = file_of(slot_ms);
            println!(
                "To replay the failure at {slot_ms} ms: sealcast sim {} --seed {seed}{flags}",
                file.display()
            );
        }
        if let Some(Run { slot_ms, .. }) = longer.into_iter().max() {
            println!("A longer slot is not sure to pass: one of {slot_ms} ms failed.");
        }
        let [_, last_cast] = scenario.votes.usual_release_ms(scenario.chain.slot_ms);
        if found.slot_ms.is_none() && !self.fixed_release && last_cast > scenario.chain.slot_ms as f64 {
            println!(
                "Votes are cast after the end of any slot. If `release_ms` should stay as it is, add --fixed-release."
            );
        }
        match found.slot_ms {
            Some(ms) if ms == shortest => {
                println!("Shortest slot: {ms} ms, on {on_seeds}. A network can have none shorter.")
            }
            Some(ms) => println!("Shortest slot: {ms} ms, on {on_seeds}."),
            None => println!("No slot of up to {longest} ms passed on {on_seeds}."),
        }
        Ok(found.slot_ms.is_some())
    }
}

fn passed(trial: &Trial) -> String {
    let ms = |path| trial.figure(path).map_or("-".to_owned(), |ms| format!("{ms:.0} ms"));
    format!("passed: settle p99 {}, quorum p99 {}", ms("settle_ms.p99"), ms("quorum_ms.p99"))
}

/// What the machine has free, or this control group's limit if that is less. If Linux does not say, nothing.
fn free_bytes() -> u64 {
    let number_after = |path, name| {
        let text = fs::read_to_string(path).ok()?;
        text.split_once(name)?.1.split_whitespace().next()?.parse::<u64>().ok()
    };
    let free = number_after("/proc/meminfo", "MemAvailable:").unwrap_or(0) * 1024;
    free.min(number_after("/sys/fs/cgroup/memory.max", "").unwrap_or(u64::MAX))
}
