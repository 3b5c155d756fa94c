//! From a beacon node's genesis and constants to a [`Spec`], and whether that is our chain's.

use std::collections::BTreeMap;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, ensure};
use serde::Deserialize;
use serde_utils::quoted_u64;
use types::{Deadlines, Epoch, FeedKind, Fork, ForkVersion, Hash256, Homes, Spec};

#[derive(Deserialize)]
pub(crate) struct Genesis {
    #[serde(with = "quoted_u64")]
    genesis_time: u64,
    genesis_validators_root: Hash256,
    genesis_fork_version: ForkVersion,
}

impl Genesis {
    pub(crate) fn is_of(&self, spec: &Spec) -> bool {
        (self.genesis_time, self.genesis_validators_root, self.genesis_fork_version)
            == (spec.genesis_time, spec.genesis_validators_root, spec.fork_version)
    }
}

/// The reply to `config/spec`. Nearly all its values are strings.
#[derive(Deserialize)]
pub(crate) struct Constants(BTreeMap<String, serde_json::Value>);

impl Constants {
    pub(crate) fn name(&self) -> String {
        self.get("CONFIG_NAME").unwrap_or_else(|_| "beacon".into())
    }

    pub(crate) fn spec(&self, genesis: &Genesis) -> Result<Spec> {
        let in_seconds = || self.get("SECONDS_PER_SLOT").map(|seconds: u64| seconds.saturating_mul(1000));
        Ok(Spec {
            genesis_time: genesis.genesis_time,
            genesis_validators_root: genesis.genesis_validators_root,
            fork_version: genesis.genesis_fork_version,
            slot_ms: self.get("SLOT_DURATION_MS").or_else(|_| in_seconds())?,
            slots_per_epoch: self.get("SLOTS_PER_EPOCH")?,
            committees_per_slot: self.get("MAX_COMMITTEES_PER_SLOT")?,
            max_validators_per_committee: self.get("MAX_VALIDATORS_PER_COMMITTEE")?,
            // The chain records no operators, but the network file may. Other validators' homes go by index.
            homes: Homes::Operator,
            feed: FeedKind::Beacon,
            forks: self.forks()?.into(),
        })
    }

    /// Those that are scheduled. `config/fork_schedule` lists them too, but without their names.
    fn forks(&self) -> Result<Vec<Fork>> {
        let mut all = Vec::new();
        for name in self.0.keys().filter_map(|key| key.strip_suffix("_FORK_EPOCH")) {
            let epoch: Epoch = self.get(&format!("{name}_FORK_EPOCH"))?;
            if epoch != Epoch::MAX {
                all.push((epoch, self.get::<ForkVersion>(&format!("{name}_FORK_VERSION"))?, name));
            }
        }
        // A test network has many forks at epoch 0. On every known network, later ones have higher versions.
        all.sort_unstable();
        let (mut forks, mut deadlines) = (Vec::new(), self.deadlines("", Deadlines::THIRDS)?);
        for (epoch, version, name) in all {
            deadlines = self.deadlines(&format!("_{name}"), deadlines)?;
            forks.push(Fork { name: name.to_lowercase(), epoch, version, deadlines });
        }
        ensure!(forks.iter().any(|fork| fork.name == "electra"), "its chain has no Electra fork");
        Ok(forks)
    }

    /// A fork that moves a deadline has a constant for it that ends in the fork's name. The others stay as `before`.
    fn deadlines(&self, suffix: &str, before: Deadlines) -> Result<Deadlines> {
        let get = |name: &str, before| {
            let key = format!("{name}_DUE_BPS{suffix}");
            if self.0.contains_key(&key) { self.get(&key) } else { Ok(before) }
        };
        let deadlines = Deadlines {
            attestation_due_bps: get("ATTESTATION", before.attestation_due_bps)?,
            aggregate_due_bps: get("AGGREGATE", before.aggregate_due_bps)?,
        };
        deadlines.check().map_err(|it| anyhow!("its /eth/v1/config/spec has bad *_DUE_BPS{suffix}: {it}"))?;
        Ok(deadlines)
    }

    fn get<T: FromStr>(&self, name: &str) -> Result<T> {
        let value = self.0.get(name).and_then(|value| value.as_str()?.parse().ok());
        value.with_context(|| format!("its /eth/v1/config/spec has no valid {name}"))
    }
}

/// The beacon node's genesis or constants are not the network file's.
#[derive(Debug, thiserror::Error)]
#[error(
    "it is on another chain: its {name} is {theirs}, and the network file's is {ours}; \
     name another with --beacon-node, or get the network file of its chain"
)]
pub(crate) struct OtherChain {
    name: &'static str,
    theirs: String,
    ours: String,
}

pub(crate) fn check_same_chain(ours: &Spec, theirs: &Spec) -> Result<(), OtherChain> {
    let facts = |spec: &Spec| {
        [
            ("genesis_validators_root", spec.genesis_validators_root.to_string()),
            ("genesis_time", spec.genesis_time.to_string()),
            ("fork_version", spec.fork_version.to_string()),
            ("slot_ms", spec.slot_ms.to_string()),
            ("slots_per_epoch", spec.slots_per_epoch.to_string()),
            ("committees_per_slot", spec.committees_per_slot.to_string()),
            ("max_validators_per_committee", spec.max_validators_per_committee.to_string()),
        ]
    };
    let difference = facts(ours).into_iter().zip(facts(theirs)).find(|(ours, theirs)| ours != theirs);
    difference.map_or(Ok(()), |((name, ours), (_, theirs))| Err(OtherChain { name, theirs, ours }))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The deadlines of Electra, Gloas and the fork after it.
    fn deadlines(more: &[(&str, &str)]) -> Result<Vec<[u16; 2]>> {
        let mut all = BTreeMap::from_iter(more.iter().map(|&(key, value)| (key.to_owned(), value.into())));
        for (at, name) in ["ELECTRA", "GLOAS", "HEZE"].into_iter().enumerate() {
            all.insert(format!("{name}_FORK_EPOCH"), at.to_string().into());
            all.insert(format!("{name}_FORK_VERSION"), format!("0x0{at}000000").into());
        }
        let forks = Constants(all).forks()?.into_iter();
        Ok(forks.map(|it| [it.deadlines.attestation_due_bps, it.deadlines.aggregate_due_bps]).collect())
    }

    #[test]
    fn a_deadline_holds_until_a_later_fork_moves_it() {
        assert_eq!(deadlines(&[]).unwrap(), [[3333, 6667]; 3]);
        let moved = [("AGGREGATE_DUE_BPS", "7000"), ("ATTESTATION_DUE_BPS_GLOAS", "2500")];
        assert_eq!(deadlines(&moved).unwrap(), [[3333, 7000], [2500, 7000], [2500, 7000]]);
        for bad in ["soon", "3000", "10000"] {
            let error = deadlines(&[("AGGREGATE_DUE_BPS_GLOAS", bad)]).unwrap_err().to_string();
            assert!(error.contains("_DUE_BPS_GLOAS"), "{error}");
        }
    }
}
