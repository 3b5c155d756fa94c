//! `sealcast scorecard`: chooses the workload, runs the rows side by side, and prints and saves each as it ends.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Instant, UNIX_EPOCH};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use sim::suites::FRESH_SEEDS;

use crate::card::{Card, Row, Workload};
use crate::cases::{FULL_NODES, USUAL_NODES};
use crate::rows::Task;
use crate::table::Table;

const USUAL_RANDOM: u64 = 300;
/// Fewer would need more memory, for more rows at once. More would mostly wait for each other.
const CORES_PER_ROW: usize = 3;

/// The command line.
#[derive(clap::Args)]
pub struct Args {
    /// Only these rows: a case (day), a kind of row (ample, short, stalled, headroom, random), or one row (day/short)
    rows: Vec<String>,
    /// Save the rows here as they finish. It must not exist yet [default: runs/scorecard-<time>.json]
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Keep the rows that the file of --save has, and run the rest on its workload
    #[arg(long, requires = "save", conflicts_with_all = ["seed", "fresh_seed", "nodes", "full", "random"])]
    resume: bool,
    /// Show this saved scorecard's figures before the new ones, and use its seed and sizes
    #[arg(long, value_name = "FILE")]
    compare: Option<PathBuf>,
    /// Draw every case from this seed [default: that of --compare, or else a fresh one]
    #[arg(long, value_name = "N")]
    seed: Option<u32>,
    /// Draw a fresh seed, even with --compare
    #[arg(long, conflicts_with = "seed")]
    fresh_seed: bool,
    /// Run the large cases at the target's size, 2,500 nodes. That takes hours, and some 40 GB
    #[arg(long, conflicts_with = "nodes")]
    full: bool,
    /// Run them with this many nodes [default: 800]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(4..=6400))]
    nodes: Option<u32>,
    /// How many small networks to draw [default: 300]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    random: Option<u64>,
    /// How many rows run at once, which decides the memory needed [default: one for three cores; one above 800 nodes]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZeroUsize>,
}

impl Args {
    fn workload(&self, saved: Option<Workload>) -> Workload {
        let saved_seed = saved.filter(|_| !self.fresh_seed).map(|it| it.seed);
        let nodes = self.nodes.or(self.full.then_some(FULL_NODES));
        Workload {
            seed: self.seed.map(u64::from).or(saved_seed).unwrap_or_else(|| rand::random_range(FRESH_SEEDS)),
            nodes: nodes.or(saved.map(|it| it.nodes)).unwrap_or(USUAL_NODES),
            random: self.random.or(saved.map(|it| it.random)).unwrap_or(USUAL_RANDOM),
        }
    }
}

/// Runs the scorecard, and says whether every row kept every promise.
pub fn run(args: &Args) -> Result<bool> {
    let (began, tasks) = (Instant::now(), Task::chosen(&args.rows)?);
    let saved = args.compare.as_deref().map(Card::read).transpose()?;
    let now = UNIX_EPOCH.elapsed()?.as_secs();
    let path = args.save.clone().unwrap_or_else(|| format!("runs/scorecard-{now}.json").into());
    let mut card = if args.resume {
        Card::read(&path)?
    } else {
        ensure!(!path.exists(), "{} exists; save to another file, or add --resume", path.display());
        Card { workload: args.workload(saved.as_ref().map(|it| it.workload)), rows: Default::default() }
    };
    let workload = card.workload;
    if let Some((saved, from)) = saved.as_ref().map(|it| it.workload).zip(args.compare.as_ref()) {
        ensure!(
            Workload { seed: workload.seed, ..saved } == workload,
            "{} has {saved}, and this run {workload}; compare runs of one size",
            from.display()
        );
        println!("Before each > is {}: {saved}.", from.display());
    }
    card.save(&path)?;
    println!("Simulating {workload}. Rows are saved in {}.\n", path.display());

    let table = Table { compares: saved.is_some() };
    let line = |name: &str, row: &Row| table.row(name, saved.as_ref().and_then(|it| it.rows.get(name)), row);
    let names: Vec<String> = tasks.iter().map(Task::to_string).collect();
    // The table ends with what takes longest, so that begins first.
    let left = Vec::from_iter(tasks.into_iter().rev().filter(|it| !card.rows.contains_key(&it.to_string())));
    let jobs = args.jobs.map_or_else(|| usual_jobs(workload), NonZeroUsize::get);
    println!("{}", table.heading());
    side_by_side(left, workload, jobs, |name, row| {
        println!("{}", line(&name, &row));
        row.replays.iter().for_each(|replay| println!("    {replay}"));
        card.rows.insert(name, row);
        card.save(&path)
    })?;

    println!("\n{}", table.heading());
    names.iter().for_each(|name| println!("{}", line(name, &card.rows[name])));
    let failed = names.iter().filter(|name| card.rows[*name].failed()).count();
    println!("{failed} of {} rows broke a promise, in {:.0?}.", names.len(), began.elapsed());
    Ok(failed == 0)
}

fn usual_jobs(workload: Workload) -> usize {
    if workload.nodes > USUAL_NODES { 1 } else { (rayon::current_num_threads() / CORES_PER_ROW).max(1) }
}

/// Runs up to `jobs` rows at once, each on its share of the cores, and hands them to `done` as they end.
fn side_by_side(
    tasks: Vec<Task>,
    workload: Workload,
    jobs: usize,
    done: impl FnMut(String, Row) -> Result<()> + Send,
) -> Result<()> {
    let jobs = jobs.min(tasks.len());
    let (tasks, done) = (Mutex::new(tasks.into_iter()), Mutex::new(done));
    let lane = || -> Result<()> {
        // In a shared pool, a waiting thread would start further rows, and memory would have no bound.
        let threads = rayon::current_num_threads().div_ceil(jobs);
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
        for task in std::iter::from_fn(|| tasks.lock().next()) {
            let row = pool.install(|| task.run(workload))?;
            done.lock()(task.to_string(), row)?;
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let lanes: Vec<_> = (0..jobs).map(|_| scope.spawn(lane)).collect();
        lanes.into_iter().try_for_each(|lane| lane.join().unwrap_or_else(|it| std::panic::resume_unwind(it)))
    })
}
