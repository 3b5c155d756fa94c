//! `sealcast check`: judge the records of a run.

use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Folders with the records or summaries of one run, from one host or many. The report goes into the first
    #[arg(required = true, value_name = "DIR")]
    dirs: Vec<PathBuf>,

    /// Faults done to the hosts from outside, as JSON or TOML
    ///
    /// For example: [{"kind": "pause", "hosts": ["host-c"], "from": 1800000001.3, "until": 1800000005}].
    /// Kinds are crash, power-loss, pause and partition; times are Unix seconds.
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,

    /// Only judge this host's records and write DIR/summary.bin: at another size, or if its launcher did not live to
    #[arg(long, value_name = "HOST_INDEX", conflicts_with = "faults")]
    summarise: Option<u32>,

    /// With --summarise: the size of all hosts' summaries together, of which this one takes an equal share
    #[arg(long, value_name = "MIB", default_value_t = check::SUMMARIES_MIB, requires = "summarise", value_parser = devnet::mebibytes)]
    summaries_mib: f64,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    // A launcher that did not live to the end has left its nodes' traces in their spools.
    args.dirs.iter().try_for_each(|dir| devnet::unpack(dir))?;
    if let Some(host) = args.summarise {
        for dir in &args.dirs {
            println!("{}", check::summarise_host(dir, host, args.summaries_mib)?);
        }
        return Ok(ExitCode::SUCCESS);
    }
    let report = check::judge_dirs(&args.dirs, args.faults.as_deref())?;
    report.slots().iter().for_each(|slot| println!("{slot}"));
    println!("\n{report}\nThe report is {}", args.dirs[0].join("report.html").display());
    Ok(if report.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
