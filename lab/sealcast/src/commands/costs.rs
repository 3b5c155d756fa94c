//! `sealcast costs`: measures the simulator's prices, and prints them as a file for `sealcast sim --costs`.

use std::process::ExitCode;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Price a frame as a datagram, for the second core, and not on a link
    #[arg(long)]
    datagrams: bool,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (costs, notes) = costs::measure(args.datagrams)?;
    println!("# Microseconds, measured by `sealcast costs`.");
    notes.iter().for_each(|note| println!("# {note}"));
    print!("{}", costs.to_file());
    Ok(ExitCode::SUCCESS)
}
