//! From a beacon node's genesis and constants to a [`Spec`].

use std::collections::BTreeMap;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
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
        let mut forks = Vec::new();
        for name in self.0.keys().filter_map(|key| key.strip_suffix("_FORK_EPOCH")) {
            let epoch = self.get(&format!("{name}_FORK_EPOCH"))?;
            if epoch != Epoch::MAX {
                let version = self.get(&format!("{name}_FORK_VERSION"))?;
                forks.push(Fork { name: name.to_lowercase(), epoch, version, deadlines: Deadlines::THIRDS });
            }
        }
        // A test network has many forks at epoch 0. On every known network, later ones have higher versions.
        forks.sort_by_key(|fork| (fork.epoch, fork.version));
        ensure!(forks.iter().any(|fork| fork.name == "electra"), "its chain has no Electra fork");
        Ok(forks)
    }

    fn get<T: FromStr>(&self, name: &str) -> Result<T> {
        let value = self.0.get(name).and_then(|value| value.as_str()?.parse().ok());
        value.with_context(|| format!("its /eth/v1/config/spec has no valid {name}"))
    }
}
