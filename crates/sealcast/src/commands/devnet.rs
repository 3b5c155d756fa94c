//! `sealcast devnet`: runs a scenario on real processes, and judges it.

use std::process::ExitCode;

pub(crate) fn run(options: &lab::devnet::Options) -> anyhow::Result<ExitCode> {
    Ok(if lab::devnet::run(options)? { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
