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
mod forgeries;
mod heartbeat;
mod host;
pub mod lab_node;
mod launcher;
mod lifeline;
mod listener;
mod moves;
mod narration;
mod observed;
mod options;
mod placement;
mod probes;
mod process;
mod progress;
mod reads;
mod setup;
mod shaper;
mod slashable;
mod spool;
mod strategy;
mod supervisor;
mod temptation;
mod transports;
mod wan;

use std::path::Path;

use check::record::Fault;
use folders::Folders;
use host::Host;
use launcher::Ending;
pub use options::{Options, mebibytes};
pub use spool::unpack;
pub use strategy::StrategyName;

/// Threads of the launcher. It only keeps time and reads replies, and must leave the cores to the nodes.
const MOST_THREADS: usize = 4;

/// Runs the scenario, stops every node, and says whether every promise and expectation held.
pub fn run(options: &Options) -> anyhow::Result<bool> {
    // The launcher holds a few files open for each node.
    node::process::raise_file_limit();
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
    let Ending::Complete { outside_faults, failed } = runtime.block_on(launcher::launch(&host))? else {
        println!("interrupted: every node is stopped, and the run is not judged");
        return Ok(false);
    };
    println!("all nodes are stopped; checking their records");
    unpack(&folders.records)?;
    let passed = match host.index {
        Some(index) => summarise(folders, index, options.summaries_mib)?,
        None => judge(&host, outside_faults)?,
    };
    if passed && options.until_ctrl_c && !failed.is_empty() {
        println!("FAILED after the scenario's slots, as these nodes ended by themselves: {failed:?}");
        return Ok(false);
    }
    if passed && options.out.is_none() && options.data.is_none() && options.records.is_none() {
        keep_only_the_report(&folders.out)?;
    }
    Ok(passed)
}

/// Judges a run on one machine. A node that a script stopped and started again has had a fault like any other.
fn judge(host: &Host, outside_faults: Vec<Fault>) -> anyhow::Result<bool> {
    let folders = &host.setup.folders;
    if !outside_faults.is_empty() {
        let mut run = host.run.clone();
        run.notes.push(format!("{} of the crashes and pauses were done from outside.", outside_faults.len()));
        run.faults.extend(outside_faults);
        host::write_run(&host.setup, &run)?;
    }
    let report = check::judge_dirs(&[&folders.records], None)?;
    report.write(&folders.out)?;
    println!("{report}\nreport: {}", folders.out.join("report.html").display());
    Ok(report.passed())
}

/// Judges all that one host of many can, which is everything but delivery.
fn summarise(folders: &Folders, host: u32, all_mib: f64) -> anyhow::Result<bool> {
    const SHOWN: usize = 10;
    let mut summary = check::summarise_host(&folders.records, host, all_mib)?;
    let kept = folders.out.join(check::files::SUMMARY);
    if summary.path != kept {
        std::fs::copy(&summary.path, &kept)?;
        summary.path = kept;
    }
    for check::Finding { clause, node, slot, detail, .. } in summary.findings.iter().take(SHOWN) {
        println!("{clause:?} broken at node {node} in slot {slot}: {detail}");
    }
    println!("{summary}\n`sealcast check` judges the run from all hosts' folders");
    Ok(summary.findings.is_empty())
}

/// Empties a temporary folder that the launcher made itself.
fn keep_only_the_report(folder: &Path) -> std::io::Result<()> {
    for entry in folder.read_dir()? {
        let path = entry?.path();
        if path.is_dir() {
            std::fs::remove_dir_all(path)?;
        } else if path.file_stem().is_none_or(|stem| stem != "report") {
            std::fs::remove_file(path)?;
        }
    }
    Ok(())
}
