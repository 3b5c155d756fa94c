//! `sealcast network new --beacon-node`: a network's constants and keys, from a beacon node.

use std::time::Duration;

use anyhow::Result;
use beacon::BeaconNode;
use chain::{KeyTable, KeyTableBuilder, Registry};
use types::Spec;

const TIMEOUT: Duration = Duration::from_secs(10);

/// The chain's constants, and its name.
pub(super) fn spec(url: &str) -> Result<(Spec, String)> {
    ask(url, async |node| node.spec().await)
}

/// The keys of all its validators so far.
pub(super) fn key_table(url: &str) -> Result<KeyTable> {
    let mut table = KeyTableBuilder::new()?;
    ask(url, async |node| node.keys(0..u32::MAX, |key| Ok(table.push(&key)?)).await)?;
    Ok(table.finish()?)
}

/// Adds those that have joined the chain since, until there are `count`.
pub(super) fn extend(registry: &mut Registry, url: &str, count: u32) -> Result<()> {
    let lacking = registry.count()..count;
    ask(url, async |node| node.keys(lacking, |key| Ok(registry.add(key, None, 0).map(drop)?)).await)
}

fn ask<T>(url: &str, question: impl AsyncFnOnce(&BeaconNode) -> Result<T>) -> Result<T> {
    let node = BeaconNode::new(url, TIMEOUT)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(question(&node)).map_err(|error| {
        // An error of TLS comes with advice of its own.
        let is_of_tls = https::tls_advice(&error, "").is_some();
        let advice = if is_of_tls { "" } else { "; check that its Beacon API is on, at that port" };
        error.context(format!("cannot read the chain from --beacon-node {node}{advice}"))
    })
}
