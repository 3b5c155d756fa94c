//! `sealcast devnet`: runs a scenario on real processes, and judges it.

use std::process::ExitCode;

pub(crate) fn run(options: &devnet::Options) -> anyhow::Result<ExitCode> {
    Ok(if devnet::run(options)? { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
