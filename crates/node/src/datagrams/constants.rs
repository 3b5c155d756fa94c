//! What two nodes' network files must agree on, under the names that the file has for it.
//!
//! Left out is what may differ with no harm: the network's name, the key table's path, the nodes' addresses, and forks
//! and changes of the roster that are still to come.

use anyhow::Context;
use chain::{Network, RosterChange};
use net::Constants;
use protocol::grid;
use serde::Serialize;
use sha2::{Digest, Sha256};
use types::{Epoch, FeedKind, Spec};

/// What never changes, which takes a millisecond or two to work out for a large roster.
pub(super) struct Genesis(Vec<(String, String)>);

impl Genesis {
    pub(super) fn of(network: &Network) -> anyhow::Result<Self> {
        let (registry, nodes) = (&network.registry, network.roster.nodes());
        let shape = network.protocol.clone().try_into::<grid::Settings>()?.shape();
        let all = [
            ("version", protocol::wire::VERSION.to_string()),
            ("protocol.row_size", shape.row_size.to_string()),
            ("protocol.mergers", shape.mergers.to_string()),
            ("registry.validators", registry.validators.to_string()),
            ("registry.keys_digest", registry.keys_digest.to_string()),
            ("registry.operators", digest(registry.operators.iter())?),
            ("node.peer_id", digest(nodes.iter().map(|node| node.peer_id))?),
            ("node.region", digest(nodes.iter().map(|node| &node.region))?),
            ("node.active", digest(nodes.iter().map(|node| node.active))?),
        ];
        let mut all = all.map(|(name, value)| (name.to_owned(), value)).to_vec();
        all.extend(entries("chain", &network.spec)?);
        if network.spec.feed == FeedKind::Development {
            all.extend(entries("development", &network.development)?);
        }
        all.retain(|(name, _)| name != "chain.fork");
        Ok(Self(all))
    }

    /// With the fork and the changes that are in force in `epoch`.
    pub(super) fn constants_at(
        &self,
        spec: &Spec,
        changes: &[RosterChange],
        epoch: Epoch,
    ) -> anyhow::Result<Constants> {
        let changes = RosterChange::in_force(changes, epoch).iter().map(|change| {
            let nodes = change.nodes.iter().map(|node| (node.id, node.peer_id, &node.region, node.active));
            (change.epoch, &change.operators, nodes.collect::<Vec<_>>())
        });
        let in_force = [
            ("chain.fork".to_owned(), spec.version_at(epoch).to_string()),
            ("change".to_owned(), digest(changes)?),
        ];
        Ok(Constants::new(self.0.iter().cloned().chain(in_force))?)
    }
}

/// A table's values by their dotted names, as compact JSON without the quotes round a string.
fn entries(table: &str, values: &impl Serialize) -> anyhow::Result<Vec<(String, String)>> {
    let values = serde_json::to_value(values)?;
    let entry = |(key, value): (&String, &serde_json::Value)| {
        (format!("{table}.{key}"), value.as_str().map_or_else(|| value.to_string(), String::from))
    };
    Ok(values.as_object().with_context(|| format!("[{table}] is not a table"))?.iter().map(entry).collect())
}

/// A list's length, and the start of the SHA-256 of its compact JSON.
fn digest(items: impl Iterator<Item = impl Serialize>) -> anyhow::Result<String> {
    let items: Vec<_> = items.collect();
    let hash = Sha256::digest(serde_json::to_vec(&items)?);
    Ok(format!("a list of {} with digest {}", items.len(), hex::encode(&hash[..8])))
}
