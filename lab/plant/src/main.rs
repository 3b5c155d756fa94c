//! Plants bugs, one at a time, and shows that a run's verdict fails for each and passes with none.
//!
//! The bugs are data, in `bugs/`. They go into a copy of the source under `target/planted`, so no other build has
//! any of them, nor a switch for one.

mod catalogue;
mod copy;
mod rewrite;
mod trial;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Parser;
use rayon::prelude::*;

use crate::catalogue::{Bug, Run};
use crate::copy::FaultyCopy;
use crate::trial::Trial;

const HOME: &str = env!("CARGO_MANIFEST_DIR");
/// What one trial's network needs to meet its deadlines with room to spare.
const CORES_PER_TRIAL: usize = 4;

/// Plants bugs, one at a time, and shows that a run's verdict fails for each and passes with none
#[derive(Parser)]
struct Args {
    /// Only the bugs with one of these in their name [default: all]
    names: Vec<String>,
    /// Say what each bug does, and run nothing
    #[arg(long)]
    list: bool,
    /// Build the copy with the bugs, and run nothing
    #[arg(long)]
    build_only: bool,
    /// How many runs at a time [default: one for every four cores]
    #[arg(long)]
    jobs: Option<usize>,
}

fn main() -> Result<ExitCode> {
    let (args, began) = (Args::parse(), Instant::now());
    let bugs = catalogue::load(&Path::new(HOME).join("bugs"))?;
    let is_chosen = |bug: &&Bug| args.names.is_empty() || args.names.iter().any(|it| bug.name.contains(it));
    let chosen: Vec<_> = bugs.iter().filter(is_chosen).collect();
    ensure!(!chosen.is_empty(), "no bug has such a name; --list shows them all");
    if args.list {
        chosen.iter().for_each(|bug| println!("{:<32} {}", bug.name, bug.what));
        return Ok(ExitCode::SUCCESS);
    }

    let (root, runs) = (workspace()?, BTreeSet::from_iter(chosen.iter().map(|bug| &bug.run)));
    let folder = root.join("target/planted");
    let tested = runs
        .iter()
        .filter_map(|run| if let Run::Test(package, _) = run { Some(package.clone()) } else { None });
    println!("Building a copy of the source with {} bugs in it.", bugs.len());
    let copy = FaultyCopy::build(&root, &folder, &rewrite::plant(&root, &bugs)?, tested.collect())?;
    println!("Built in {:.0?}.", began.elapsed());
    if args.build_only {
        return Ok(ExitCode::SUCCESS);
    }

    let controls =
        (1..).zip(&runs).map(|(nth, run)| Trial { name: format!("control-{nth}"), run, bug: None });
    let planted = chosen.iter().map(|bug| Trial { name: bug.name.clone(), run: &bug.run, bug: Some(bug) });
    let jobs = args.jobs.unwrap_or(std::thread::available_parallelism()?.get() / CORES_PER_TRIAL).max(1);
    let wrong = run_all(controls.chain(planted), jobs, &copy, &folder.join("runs"))?;
    println!("{} bugs and {} controls in {:.0?}.", chosen.len(), runs.len(), began.elapsed());
    if !wrong.is_empty() {
        println!("These did not come out as they must: {}.", wrong.join(", "));
        println!("Their files are in {}.", folder.join("runs").display());
        return Ok(ExitCode::FAILURE);
    }
    println!("Every bug was caught, and every control passed.");
    Ok(ExitCode::SUCCESS)
}

/// Prints a line for each trial as it ends. Returns the names of those that came out wrong, and keeps only their files.
fn run_all<'a>(
    trials: impl Iterator<Item = Trial<'a>> + Send,
    jobs: usize,
    copy: &FaultyCopy,
    folder: &Path,
) -> Result<Vec<String>> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    let run = |trial: Trial<'_>| {
        let out = folder.join(&trial.name);
        let verdict = trial.run(copy, &Path::new(HOME).join("scenarios"), &out);
        let (is_right, words) =
            verdict.map_or_else(|error| (false, format!("ERROR: {error:#}")), |it| trial.judge(&it));
        println!("{:<32} {:<22} {words}", trial.name, trial.run);
        if is_right {
            // They only take up room.
            let _ = fs::remove_dir_all(out);
        }
        (!is_right).then_some(trial.name)
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(jobs).build()?;
    Ok(pool.install(|| trials.par_bridge().filter_map(run).collect()))
}

fn workspace() -> Result<PathBuf> {
    Ok(Path::new(HOME).join("../..").canonicalize()?)
}

#[test]
fn every_bug_still_fits_the_source() -> Result<()> {
    let bugs = catalogue::load(&Path::new(HOME).join("bugs"))?;
    for bug in &bugs {
        if let Run::Devnet(name) | Run::Sim(name) = &bug.run {
            ensure!(
                Path::new(HOME).join(format!("scenarios/{name}.toml")).exists(),
                "{}: no scenario {name}",
                bug.name
            );
        }
    }
    rewrite::plant(&workspace()?, &bugs).map(drop)
}
