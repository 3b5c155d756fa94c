//! `sealcast sim`: runs a scenario, or a suite of them, in virtual time.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result};
use check::record::Strategy;
use scenario::{Overrides, Scenario};
use sim::suites::{self, Trial};
use sim::{Costs, Machines, Options, simulate};
use types::Slot;

use super::saving::save;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true))]
pub(crate) struct Args {
    /// A scenario file, such as scenarios/larchmont.toml
    #[arg(group = "what")]
    scenario: Option<PathBuf>,
    /// Run the scenario that each of these seeds draws, and save those that fail
    #[arg(long, group = "what", value_name = "FROM..TO", value_parser = seeds)]
    random: Option<Range<u64>>,
    /// With --random, draw only networks of this size [default: one seed in 16 draws a large one]
    #[arg(long, requires = "random")]
    size: Option<Size>,
    /// Run the 500-node cases of faults and attacks: all, or those with TEXT in their name
    #[arg(long, group = "what", value_name = "TEXT", num_args = 0..=1, default_missing_value = "")]
    sweeps: Option<String>,
    /// Where reports go [default: runs/<scenario's name>-sim]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    #[command(flatten)]
    overrides: Overrides,
    /// Print CPU by kind of work, and frames and bytes by the rule that sent them
    // Off by default: `sim::Options::breakdown` says why, and when to turn it on.
    #[arg(long)]
    breakdown: bool,
    /// Print that for this node alone
    #[arg(long, requires = "breakdown", value_name = "NODE")]
    of: Option<u32>,
    /// Write each node's steps in one duty to trace.txt. Slots count from the first of the warm-up
    // Off by default: `sim::Options::trace` says why, and when to turn it on.
    #[arg(long, value_name = "SLOT:COMMITTEE", value_parser = duty)]
    trace: Option<(Slot, u16)>,
    /// Write to misses.txt how the votes went that nodes lacked: in each slot, N that were owed and N that were late
    // Off by default: `sim::Options::trace_misses` says why, and when to turn it on.
    #[arg(long, conflicts_with_all = ["random", "sweeps"], value_name = "N", num_args = 0..=1, default_missing_value = "5")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=100))]
    trace_misses: Option<u8>,
    /// Also save the simplest variant of each failed case of a suite that still fails
    // Off by default. It gives a smaller case to trace; by how much was not measured. It is off because each failure
    // is then run many times more. Turn it on when you mean to trace what fails. See `journal/simulator.md`.
    #[arg(long)]
    shrink: bool,
    /// Run naive merge-and-gossip instead of the grid, for comparison. It keeps no promise
    // Off by default. It gains only a comparison. It is off because 128 nodes then stall at 36% to 42% of the votes
    // (simulated). Turn it on to repeat that figure. See `journal/naive-merging.md`.
    #[arg(long)]
    naive: bool,
    /// The prices of work: quiet (the default), quiet-now, busy-box, busy-cluster, day-box, crowded, fitted, or a TOML
    /// file that replaces some, such as `send = 80` for microseconds a frame. Given again, each is applied to those before
    #[arg(long, value_name = "SET|FILE")]
    costs: Vec<String>,
    /// Multiply the price of all work on the CPU by this
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, value_parser = factor)]
    cost_factor: f64,
    /// Have the nodes share machines, as a devnet's do, in place of each having the scenario's cores
    // Off by default: `sim::Options::machines` says why, and when to turn it on.
    #[arg(long, value_name = "COUNTxCORES", value_parser = machines)]
    machines: Option<Machines>,
    #[command(flatten)]
    shortest: super::sim_shortest::Args,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Size {
    /// Up to 144 nodes and 8 committees
    Small,
    /// 100 to 500 nodes, and up to 64 committees
    Large,
}

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    let costs = args.costs.iter().try_fold(Costs::default(), |costs, name| read_costs(&costs, name))?;
    let options = Options {
        strategy: if args.naive { Strategy::Naive } else { Strategy::Grid },
        machines: args.machines,
        costs: costs.times(args.cost_factor),
        breakdown: args.breakdown,
        only_node: args.of,
        trace: args.trace,
        trace_misses: args.trace_misses.map_or(0, usize::from),
    };
    let passed = if let Some(path) = &args.scenario {
        let scenario = Scenario::load(path, &args.overrides)?;
        if args.shortest.shortest_slot {
            let search = args.shortest.search(scenario, &args.overrides, options)?;
            args.shortest.run(&search, &out_dir(&args, &search.scenario.name)?, &replay_flags(&args))?
        } else {
            run_one(&args, scenario, options)?
        }
    } else if let Some(seeds) = args.random.clone() {
        let draw = match args.size {
            None => suites::random,
            Some(Size::Small) => suites::small,
            Some(Size::Large) => suites::large,
        };
        run_suite(&args, "random", seeds.map(draw).collect(), &options)?
    } else {
        let (mut cases, text) =
            (suites::sweeps(args.overrides.seed.unwrap_or(1)), args.sweeps.clone().unwrap_or_default());
        cases.retain(|case| case.name.contains(&text));
        anyhow::ensure!(
            !cases.is_empty(),
            "no case has `{text}` in its name; try attack, both, split, row, third or moment"
        );
        run_suite(&args, "sweeps", cases, &options)?
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_one(args: &Args, scenario: Scenario, options: Options) -> Result<bool> {
    let out = out_dir(args, &scenario.name)?;
    // Saved first, so that a run which panics can be replayed too.
    let saved = save(&out.join("scenario.toml"), &scenario.to_toml())?;
    let (began, seed) = (Instant::now(), scenario.seed);
    println!("Simulating {} with seed {seed}.", scenario.name);
    let finished = simulate(scenario, options, |slot| println!("{slot}"));
    finished.report.write(&out)?;
    println!("{}", finished.report);
    if args.breakdown {
        println!("{}", finished.usage);
    }
    if args.trace.is_some() {
        println!("The duty's steps are in {}.", save(&out.join("trace.txt"), &finished.trace)?);
    }
    if args.trace_misses.is_some() {
        let saved = save(&out.join("misses.txt"), &finished.misses)?;
        println!("{} misses and lost votes are traced in {saved}.", finished.misses.matches("\n\n").count());
    }
    println!("Simulated in {:.1?}. The report is {}.", began.elapsed(), out.join("report.html").display());
    if !finished.report.passed() && !args.naive {
        println!(
            "Seed {seed} failed. To replay it: sealcast sim {saved} --seed {seed}{}",
            replay_flags(args)
        );
    }
    Ok(finished.report.passed())
}

fn run_suite(args: &Args, name: &str, cases: Vec<Scenario>, options: &Options) -> Result<bool> {
    let out = out_dir(args, name)?;
    let cases = cases.into_iter().map(|case| case.with(&args.overrides)).collect::<Result<Vec<_>, _>>()?;
    let (began, total) = (Instant::now(), cases.len());
    let work = |case| {
        let trial = Trial::run(case, options);
        // A seed that owes nothing has neither passed nor failed.
        if trial.is_idle() && args.random.is_some() {
            return None;
        }
        let (mut line, passed, broken) = (trial.to_string(), trial.passed(), trial.broken());
        if !passed {
            line += &keep(&out, "", &trial);
        }
        if !passed && args.shrink {
            line += &keep(&out, "-shrunk", &suites::shrink(trial, options));
        }
        Some((line, passed, broken))
    };
    println!("{}", Trial::HEADING);
    let (mut tried, mut failed, mut by_clause) = (0, 0, BTreeMap::<_, usize>::new());
    suites::run_all(cases.into_iter(), work, |done| {
        let Some((line, passed, broken)) = done else { return };
        (tried, failed) = (tried + 1, failed + usize::from(!passed));
        broken.into_iter().for_each(|clause| *by_clause.entry(clause).or_default() += 1);
        if !passed || args.random.is_none() {
            println!("{line}");
        }
    });
    by_clause.iter().for_each(|(clause, cases)| println!("{cases} broke {clause}."));
    if tried < total {
        println!("{} owed no vote, and are left out.", total - tried);
    }
    println!("{failed} of {tried} failed, in {:.1?}.", began.elapsed());
    Ok(failed == 0 && tried > 0)
}

/// Saves a failed case with its findings, and says how to replay it.
fn keep(out: &Path, suffix: &str, trial: &Trial) -> String {
    let stem = trial.scenario.name.replace('/', "-") + suffix;
    let findings = trial.result.as_ref().map_or_else(String::clone, ToString::to_string);
    let saved = save(&out.join(format!("{stem}.txt")), &findings)
        .and_then(|_| save(&out.join(format!("{stem}.toml")), &trial.scenario.to_toml()));
    saved.map_or_else(|error| format!("\n    {error:#}"), |path| format!("\n    replay: sealcast sim {path}"))
}

/// The flags that change a run and are not saved in its scenario, each after a space.
fn replay_flags(args: &Args) -> String {
    let costs = args.costs.iter().map(|costs| format!(" --costs {costs}"));
    let factor = (args.cost_factor != 1.0).then(|| format!(" --cost-factor {}", args.cost_factor));
    let machines = args.machines.map(|it| format!(" --machines {}x{}", it.count, it.cores));
    costs.chain(factor).chain(machines).collect()
}

fn out_dir(args: &Args, name: &str) -> Result<PathBuf> {
    let out =
        args.out.clone().unwrap_or_else(|| Path::new("runs").join(format!("{}-sim", name.replace('/', "-"))));
    fs::create_dir_all(&out)
        .with_context(|| format!("cannot make {}; choose another folder with --out", out.display()))?;
    Ok(out)
}

fn read_costs(before: &Costs, name: &str) -> Result<Costs> {
    if let Some(set) = Costs::named(name) {
        return Ok(set);
    }
    let unknown = || format!("--costs {name}: give {} or a file", Vec::from_iter(Costs::names()).join(", "));
    before.with(&text::read(name.as_ref()).with_context(unknown)?).with_context(|| format!("--costs {name}"))
}

fn factor(text: &str) -> Result<f64> {
    let factor: f64 = text.parse()?;
    anyhow::ensure!(factor > 0.0 && factor <= 1000.0, "it must be above 0, and at most 1000");
    Ok(factor)
}

fn machines(text: &str) -> Result<Machines> {
    let (count, cores) = text.split_once('x').context("write COUNTxCORES, such as 1x32")?;
    let machines = Machines { count: count.parse()?, cores: cores.parse()? };
    anyhow::ensure!(machines.count > 0 && machines.cores > 0.0, "both numbers must be above 0");
    Ok(machines)
}

fn seeds(text: &str) -> Result<Range<u64>> {
    let Some((from, to)) = text.split_once("..") else {
        return Ok(text.parse().map(|seed: u32| seed.into()..u64::from(seed) + 1)?);
    };
    let seeds = from.parse()?..to.parse()?;
    anyhow::ensure!(!Range::is_empty(&seeds), "that holds no seed; TO is left out, and must be above FROM");
    Ok(seeds)
}

fn duty(text: &str) -> Result<(Slot, u16)> {
    let (slot, committee) = text.split_once(':').context("write SLOT:COMMITTEE, such as 3:17")?;
    Ok((slot.parse()?, committee.parse()?))
}
