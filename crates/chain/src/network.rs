//! The network file: all that a node needs to join, but for the key table that it names.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tree_hash::Hash256;
use types::{Bitlist, Homes, MAX_VALIDATORS, Spec};

use crate::key_table::write_atomically;
use crate::{DevChain, KeyTable, KeyTableError, OperatorRun, Registry, Roster, Validators};

/// Why a network file could not be used.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what it means")]
pub enum NetworkError {
    #[error("network file {path}: {error}; `sealcast network new` makes one")]
    Io { path: PathBuf, error: std::io::Error },
    #[error("network file {path}: {problem}")]
    Invalid { path: PathBuf, problem: String },
    #[error(transparent)]
    KeyTable(#[from] KeyTableError),
    #[error("key table {0} is not the one that the network file names; get both files from the same source")]
    WrongKeyTable(PathBuf),
    #[error("cannot keep the chain's changes in {0}: {1}; check data_dir")]
    FeedFolder(PathBuf, std::io::Error),
}

/// A network at its genesis.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    /// For people; it is in no signature.
    pub name: String,
    /// Constants and genesis.
    #[serde(rename = "chain")]
    pub spec: Spec,
    /// The built-in feed's settings.
    #[serde(default)]
    pub development: DevChain,
    /// Settings that all nodes' strategies must share. The chain does not look inside.
    #[serde(default, skip_serializing_if = "toml::Table::is_empty")]
    pub protocol: toml::Table,
    /// The validators.
    pub registry: RegistrySection,
    /// The nodes; their ids count from 0 in the file's order.
    #[serde(rename = "node", default, skip_serializing_if = "Roster::is_empty")]
    pub roster: Roster,
}

/// The `[registry]` table of a network file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegistrySection {
    /// How many validators there are.
    pub validators: u32,
    /// Their key table. In the file, a relative path starts at the file's folder.
    pub keys: PathBuf,
    /// That table's digest.
    pub keys_digest: Hash256,
    /// `[first validator, count, node]`, in order of validator. Empty if `homes = "index"`.
    #[serde(default)]
    pub operators: Vec<OperatorRun>,
}

impl RegistrySection {
    /// Describes `table`, which is kept at `path`.
    pub fn new(path: impl Into<PathBuf>, table: &KeyTable, operators: Vec<OperatorRun>) -> Self {
        Self {
            validators: table.keys().len() as u32,
            keys: path.into(),
            keys_digest: table.digest(),
            operators,
        }
    }
}

impl Network {
    /// Reads and checks a network file.
    pub fn load(path: &Path) -> Result<Self, NetworkError> {
        let text =
            std::fs::read_to_string(path).map_err(|error| NetworkError::Io { path: path.into(), error })?;
        let mut network =
            Self::parse(&text).map_err(|problem| NetworkError::Invalid { path: path.into(), problem })?;
        network.registry.keys = path.parent().unwrap_or(Path::new("")).join(&network.registry.keys);
        Ok(network)
    }

    /// Checks the text of a network file.
    pub fn parse(text: &str) -> Result<Self, String> {
        let network: Self = toml::from_str(text).map_err(|error| error.to_string())?;
        network.check()?;
        Ok(network)
    }

    /// Checks the network and writes its file. A key table in the file's folder is named relative to it.
    pub fn save(&self, path: &Path) -> Result<(), NetworkError> {
        let invalid = |problem| NetworkError::Invalid { path: path.into(), problem };
        self.check().map_err(invalid)?;
        let mut network = self.clone();
        if let Ok(beside) = self.registry.keys.strip_prefix(path.parent().unwrap_or(Path::new(""))) {
            network.registry.keys = beside.into();
        }
        let text = toml::to_string(&network).map_err(|error| invalid(error.to_string()))?;
        write_atomically(path, text.as_bytes()).map_err(|error| NetworkError::Io { path: path.into(), error })
    }

    /// The validators of genesis, without their keys.
    pub fn validators(&self) -> Validators {
        Validators::from_runs(self.registry.validators, &self.registry.operators)
    }

    /// Maps the key table, and checks that it is the one that this file names.
    pub fn open_registry(&self) -> Result<Registry, NetworkError> {
        let table = KeyTable::open(&self.registry.keys)?;
        if table.digest() != self.registry.keys_digest
            || table.keys().len() != self.registry.validators as usize
        {
            return Err(NetworkError::WrongKeyTable(self.registry.keys.clone()));
        }
        Ok(Registry::new(Arc::new(table), self.validators()))
    }

    /// Finds the first value that is out of range or at odds with another.
    pub fn check(&self) -> Result<(), String> {
        let spec = &self.spec;
        let limit = u64::from(spec.max_validators_per_committee);
        within("chain.genesis_time", spec.genesis_time, 0, 1 << 36)?;
        within("chain.slot_ms", spec.slot_ms, 100, 3_600_000)?;
        within("chain.slots_per_epoch", spec.slots_per_epoch, 1, 8192)?;
        within("chain.committees_per_slot", spec.committees_per_slot.into(), 1, 4096)?;
        within("chain.max_validators_per_committee", limit, 1, Bitlist::MAX_LEN as u64)?;
        within("development.values", self.development.values.into(), 1, 256)?;
        within("registry.validators", self.registry.validators.into(), 1, MAX_VALIDATORS.into())?;

        let duties = spec.slots_per_epoch * u64::from(spec.committees_per_slot);
        let largest = u64::from(self.registry.validators).div_ceil(duties);
        if largest > limit {
            return Err(format!(
                "committees would have {largest} members, above chain.max_validators_per_committee = {limit}; \
                 raise that or chain.committees_per_slot"
            ));
        }
        self.check_operators()
    }

    fn check_operators(&self) -> Result<(), String> {
        if self.spec.homes == Homes::Index && !self.registry.operators.is_empty() {
            return Err(
                r#"registry.operators is set, but chain.homes = "index" records none; remove one of the two"#
                    .into(),
            );
        }
        let (validators, nodes) = (self.registry.validators, self.roster.nodes().len());
        let mut free = 0;
        for &OperatorRun { first, count, node } in &self.registry.operators {
            let problem = if first.0 < free {
                "overlaps an earlier run; list runs in order of validator".to_owned()
            } else if first.0.saturating_add(count) > validators {
                format!("goes past the {validators} validators; a run is [first validator, count, node]")
            } else if node.index() >= nodes {
                format!("names node {node}, but there are {nodes}, counted from 0; add its [[node]]")
            } else {
                free = first.0 + count;
                continue;
            };
            return Err(format!("registry.operators: [{first}, {count}, {node}] {problem}"));
        }
        Ok(())
    }
}

fn within(key: &str, value: u64, least: u64, most: u64) -> Result<(), String> {
    if (least..=most).contains(&value) {
        Ok(())
    } else {
        Err(format!("{key} is {value}; set it from {least} to {most}"))
    }
}
