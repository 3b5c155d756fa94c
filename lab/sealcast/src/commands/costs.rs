//! `sealcast costs`: measures the simulator's prices, and prints them as a file for `sealcast sim --costs`.

use std::process::ExitCode;

pub(crate) fn run() -> anyhow::Result<ExitCode> {
    let (costs, notes) = costs::measure()?;
    println!("# Microseconds, measured by `sealcast costs`.");
    notes.iter().for_each(|note| println!("# {note}"));
    print!("{}", costs.to_file());
    Ok(ExitCode::SUCCESS)
}
