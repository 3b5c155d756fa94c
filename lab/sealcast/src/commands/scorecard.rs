//! `sealcast scorecard`: simulates the cases by which a change to the core is judged.

use std::process::ExitCode;

pub(crate) fn run(args: &scorecard::Args) -> anyhow::Result<ExitCode> {
    Ok(if scorecard::run(args)? { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
