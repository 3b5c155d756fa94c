//! `sealcast certificate`: checking a slot's certificates with no node.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use certificate::{Certificate, Threshold};
use serde::Deserialize;
use types::Hash256;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Exit with 0 if all certificates in a file are true and one has a quorum, and else with 1
    Verify {
        /// The JSON reply of GET /sealcast/v1/certificates/SLOT?proofs=true
        file: PathBuf,
        /// The root of that slot's validator set, or its `set_root`, from a source that you trust
        #[arg(long, value_name = "0xHEX")]
        root: Hash256,
        /// The share of the stake that makes a quorum
        #[arg(long, value_name = "N/D", default_value = "2/3")]
        threshold: Threshold,
    },
}

#[derive(Deserialize)]
struct Reply {
    data: Vec<Certificate>,
}

pub(crate) fn run(Args { action: Action::Verify { file, root, threshold } }: Args) -> Result<ExitCode> {
    let json = text::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
    let Reply { data: certificates } = serde_json::from_str(&json).with_context(|| {
        format!(
            "{} should be the JSON reply of GET /sealcast/v1/certificates/SLOT?proofs=true",
            file.display()
        )
    })?;
    let is_quorum = |it: &Certificate| threshold.is_met(it.stake, it.total_stake);
    for (at, certificate) in certificates.iter().enumerate() {
        if let Err(problem) = certificate.verify(&root) {
            println!("certificate {at} is not valid: {problem}");
            return Ok(ExitCode::FAILURE);
        }
        let Certificate { data, stake, total_stake, .. } = certificate;
        let verdict = if is_quorum(certificate) { "a quorum" } else { "no quorum" };
        println!(
            "slot {}: {stake} of {total_stake} stake for {}, {verdict}",
            data.slot, data.beacon_block_root
        );
    }
    if certificates.is_empty() {
        println!("the file holds no certificate");
    }
    Ok(if certificates.iter().any(is_quorum) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
