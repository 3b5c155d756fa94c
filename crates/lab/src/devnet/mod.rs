//! A scenario on real processes, with real sockets, disks and signatures, on one machine or many.
//!
//! The *launcher* starts a process for each of its host's nodes, does the plan's faults to them, records what
//! a client sees of them, and hands the records to the checker. Each process is a [`lab_node`]: the ordinary
//! node, with the hooks set that shape its links, script its signer and record its trace.
//!
//! Launchers and nodes never instruct each other. All follow from the scenario, its seed and the start time.

mod client;
mod clock;
mod disks;
mod duties;
mod folders;
mod host;
mod keeper;
pub mod lab_node;
mod launcher;
mod lifeline;
mod listener;
mod options;
mod placement;
mod process;
mod progress;
mod pulse;
mod reads;
mod setup;
mod shaper;
mod temptation;
mod witness;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use host::Host;
use launcher::Ending;
pub use options::{Choice, Options};

/// Threads of the launcher. It only keeps time and reads replies, and must leave the cores to the nodes.
const MOST_THREADS: usize = 4;

/// Runs the scenario, stops every node, and says whether every promise and expectation held.
pub fn run(options: &Options) -> anyhow::Result<bool> {
    // The launcher holds a few files open for each node.
    let files = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
    let host = Host::prepare(options)?;
    let (run, folders) = (&host.run, &host.setup.folders);
    println!(
        "{}: {} nodes and {} validators under `{}`, for {} slots of {} ms, in {}",
        run.scenario,
        run.nodes.len(),
        run.chain.validators,
        run.strategy,
        run.warmup_slots + run.slots,
        run.chain.slot_ms,
        folders.out.display()
    );
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    if runtime.block_on(launcher::launch(&host))? == Ending::Interrupted {
        println!("interrupted: every node is stopped, and the run is not judged");
        return Ok(false);
    }
    judge(&host)
}

fn judge(host: &Host) -> anyhow::Result<bool> {
    let folders = &host.setup.folders;
    println!("all nodes are stopped; checking their records");
    if let Some(index) = host.index {
        let summary = check::summarise_host(&folders.records, index)?;
        let kept = folders.out.join(host::SUMMARY);
        if summary != kept {
            std::fs::copy(summary, &kept)?;
        }
        println!("wrote {}; `sealcast check` judges the run from all hosts' folders", kept.display());
        return Ok(true);
    }
    let report = check::judge_dirs(&[&folders.records], None)?;
    report.write(&folders.out)?;
    println!("{report}\nreport: {}", folders.out.join("report.html").display());
    Ok(report.passed())
}
