//! What two nodes' network files must agree on, under the names that the file has for it.
//!
//! Left out is what may differ with no harm: the network's name, the key table's path, and the nodes' addresses.

use anyhow::Context;
use chain::Network;
use net::Constants;
use serde::Serialize;
use sha2::{Digest, Sha256};
use types::FeedKind;

/// A network's constants.
pub(super) fn constants(network: &Network) -> anyhow::Result<Constants> {
    let (registry, nodes) = (&network.registry, network.roster.nodes());
    let mut all = vec![
        ("version".to_owned(), protocol::wire::VERSION.to_string()),
        ("registry.validators".to_owned(), registry.validators.to_string()),
        ("registry.keys_digest".to_owned(), registry.keys_digest.to_string()),
        ("registry.operators".to_owned(), digest(registry.operators.iter())?),
        ("node.peer_id".to_owned(), digest(nodes.iter().map(|node| node.peer_id))?),
        ("node.region".to_owned(), digest(nodes.iter().map(|node| &node.region))?),
        ("node.active".to_owned(), digest(nodes.iter().map(|node| node.active))?),
    ];
    all.extend(entries("chain", &network.spec)?);
    all.extend(entries("protocol", &network.protocol)?);
    if network.spec.feed == FeedKind::Development {
        all.extend(entries("development", &network.development)?);
    }
    Ok(Constants::new(all)?)
}

/// A table's values by their dotted names, as compact JSON without the quotes round a string.
fn entries(table: &str, values: &impl Serialize) -> anyhow::Result<Vec<(String, String)>> {
    let values = serde_json::to_value(values)?;
    let entry = |(key, value): (&String, &serde_json::Value)| {
        let text = match value {
            serde_json::Value::String(text) => text.clone(),
            serde_json::Value::Array(items) => digest(items.iter())?,
            other => other.to_string(),
        };
        Ok((format!("{table}.{key}"), text))
    };
    values.as_object().with_context(|| format!("[{table}] is not a table"))?.iter().map(entry).collect()
}

/// A list's length, and the start of the SHA-256 of its compact JSON.
fn digest(items: impl Iterator<Item = impl Serialize>) -> anyhow::Result<String> {
    let items: Vec<_> = items.collect();
    let hash = Sha256::digest(serde_json::to_vec(&items)?);
    Ok(format!("a list of {} with digest {}", items.len(), hex::encode(&hash[..8])))
}
