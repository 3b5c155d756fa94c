//! What two nodes' network files must agree on, under the names that the file has for it.
//!
//! Left out is what may differ with no harm: the network's name, the key table's path, the nodes' addresses, and forks,
//! upgrades and changes of the roster that are still to come.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Context;
use chain::{Network, RosterChange};
use net::{Constants, Difference};
use serde::Serialize;
use sha2::{Digest, Sha256};
use types::{Epoch, FeedKind, ForkVersion, Slot, Spec};

use crate::{Handle, upgrade};

const FORK: &str = "chain.fork";

/// A peer's fork, if that is among its differences from us.
pub(super) fn fork_among(differences: &[Difference]) -> Option<ForkVersion> {
    differences.iter().find(|it| it.name == FORK)?.theirs.as_ref()?.parse().ok()
}

/// The constants in `epoch`. `spec` is the network's, with the forks that the chain has told of since.
pub(super) fn constants(network: &Network, spec: &Spec, epoch: Epoch, wire: u8) -> anyhow::Result<Constants> {
    let mut all = by_name(network, spec, epoch)?;
    all.extend([("version".into(), wire.to_string()), (FORK.into(), spec.version_at(epoch).to_string())]);
    Ok(Constants::new(all)?)
}

/// Those that no change, fork or upgrade can alter.
pub(crate) fn of_genesis(network: &Network) -> anyhow::Result<BTreeMap<String, String>> {
    by_name(&Network { changes: Vec::new(), ..network.clone() }, &network.spec, 0)
}

/// All but the wire and the fork.
fn by_name(network: &Network, spec: &Spec, epoch: Epoch) -> anyhow::Result<BTreeMap<String, String>> {
    let (registry, roster) = (&network.registry, network.roster_at(epoch));
    let reassigned =
        RosterChange::in_force(&network.changes, epoch).iter().flat_map(|change| &change.operators);
    let grid = network.protocol.clone().try_into::<protocol::Settings>()?;
    let mut all = entries("chain", spec)?;
    all.remove(FORK);
    if spec.feed == FeedKind::Development {
        all.extend(entries("development", &network.development)?);
    }
    let others = [
        ("protocol.row_size", grid.row_size.to_string()),
        ("protocol.mergers", grid.mergers.to_string()),
        ("protocol.max_rows", grid.max_rows.to_string()),
        ("registry.validators", registry.validators.to_string()),
        ("registry.keys_digest", registry.keys_digest.to_string()),
        ("registry.operators", digest(registry.operators.iter())?),
        ("registry.stake", digest(registry.stake.iter())?),
        ("change.operators", digest(reassigned)?),
        ("node.peer_id", digest(roster.nodes().iter().map(|node| node.peer_id))?),
        ("node.region", digest(roster.nodes().iter().map(|node| &node.region))?),
        ("node.active", digest(roster.nodes().iter().map(|node| node.active))?),
        ("node.reachable", digest(roster.nodes().iter().map(|node| node.reachable))?),
        ("node.stake", digest(roster.nodes().iter().map(|node| node.stake))?),
    ];
    all.extend(others.map(|(name, value)| (name.to_owned(), value)));
    if !roster.statements().is_empty() {
        all.insert("change.homes".into(), digest(roster.statements().iter().map(|it| it.digest()))?);
    }
    Ok(all)
}

/// Follows a running node's forks and its network file.
pub(super) struct Follower {
    node: Handle,
    /// What the last constants were made from. Making them takes milliseconds for a large roster.
    last: Option<(ForkVersion, u8, Vec<RosterChange>)>,
    /// The slot from which they were said to hold. A clock that was ahead comes back to before it.
    since: Slot,
}

impl Follower {
    pub(super) fn new(node: Handle) -> Self {
        Self { node, last: None, since: Slot(0) }
    }

    pub(super) fn time_until(&self, slot: Slot) -> Duration {
        self.node.chain().spec().slot_start(slot).saturating_sub(self.node.clock().unix_time())
    }

    /// The constants in this slot and its start, unless the last that were given hold in it.
    pub(super) fn change_at(&mut self, slot: Slot) -> anyhow::Result<Option<(Duration, Constants)>> {
        let (network, spec) = (self.node.schedule().network(), &self.node.spec_in(slot));
        let epoch = spec.epoch_of(slot);
        let wire = upgrade::spoken_in(&self.node, epoch);
        let from =
            Some((spec.version_at(epoch), wire, RosterChange::in_force(&network.changes, epoch).to_vec()));
        if from == self.last && self.since <= slot {
            return Ok(None);
        }
        (self.last, self.since) = (from, slot);
        Ok(Some((spec.slot_start(slot), constants(&network, spec, epoch, wire)?)))
    }
}

/// A table's values by their dotted names, as compact JSON without the quotes round a string.
fn entries(table: &str, values: &impl Serialize) -> anyhow::Result<BTreeMap<String, String>> {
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

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: &str = r#"
        name = "one"
        [chain]
        genesis_time = 7
        genesis_validators_root = "0x0000000000000000000000000000000000000000000000000000000000000000"
        fork_version = "0x05000000"
        slot_ms = 4000
        slots_per_epoch = 1
        committees_per_slot = 2
        max_validators_per_committee = 64
        [development]
        seed = 1
        [protocol]
        [registry]
        validators = 8
        keys = "one.keys"
        keys_digest = "0x1000000000000000000000000000000000000000000000000000000000000000"
        operators = [[0, 8, 0]]
        [[node]]
        id = 0
        peer_id = "12D3KooWDpJ7As7BWAwRMfu1VU2WCqNjvq387JEYKDBj4kx6nXTN"
        address = "/ip4/192.0.2.7/udp/9000"
        # change
    "#;

    /// Whether the constants of epoch 5 stay the same under this edit.
    fn bears(text: &str, edit: &str) -> bool {
        let of = |text: &str| {
            let network = Network::parse(text).unwrap();
            constants(&network, &network.spec, 5, chain::FIRST_WIRE).unwrap()
        };
        assert!(FILE.contains(text));
        of(FILE) == of(&FILE.replace(text, edit))
    }

    fn change(epoch: Epoch, more: &str) -> String {
        let entry = &FILE[FILE.find("id = 0").unwrap()..];
        format!("[[change]]\nepoch = {epoch}\n[[change.node]]\n{}\n{more}", entry.replace("9000", "9001"))
    }

    #[test]
    fn whatever_would_make_two_nodes_misread_each_other_counts() {
        for (text, edit) in [
            ("genesis_time = 7", "genesis_time = 8"),
            ("committee = 64", "committee = 128"),
            ("seed = 1", "seed = 2"),
            ("[protocol]", "[protocol]\nrow_size = 8"),
            ("[protocol]", "[protocol]\nmergers = 3"),
            ("[protocol]", "[protocol]\nmax_rows = 3"),
            ("validators = 8", "validators = 8\nstake = [[0, 1, 2]]"),
            ("id = 0", "id = 0\nstake = 1"),
            ("id = 0", "id = 0\nreachable = false"),
            ("validators = 8", "validators = 9"),
            ("0x1000", "0x2000"),
            ("[0, 8, 0]", "[0, 7, 0]"),
            ("id = 0", "id = 0\nregion = 'eu'"),
            ("# change", &change(5, "region = 'eu'")),
            ("# change", "[[change]]\nepoch = 5\noperators = [[0, 1, 0]]"),
        ] {
            assert!(!bears(text, edit), "{edit}");
        }
    }

    #[test]
    fn constants_that_a_fast_clock_has_dated_are_dated_again_when_it_comes_back() {
        let (_folder, node) = Handle::idle();
        let mut follower = Follower::new(node.clone());
        let dates = [3600, 3601, 7, 8].map(|slot| follower.change_at(Slot(slot)).unwrap().map(|it| it.0));
        let start = |slot| Some(node.chain().spec().slot_start(Slot(slot)));
        assert_eq!(dates, [start(3600), None, start(7), None]);
    }

    #[test]
    fn names_paths_addresses_defaults_and_what_is_still_to_come_do_not() {
        for (text, edit) in [
            ("one", "two"),
            ("192.0.2.7/udp", "192.0.2.8/udp"),
            ("[protocol]", "[protocol]\nrow_size = 64"),
            ("# change", &change(5, "")),
            ("# change", "[[change]]\nepoch = 5\nextensions = { hint = 'later' }"),
            ("# change", &change(6, "region = 'eu'")),
        ] {
            assert!(bears(text, edit), "{edit}");
        }
    }
}
