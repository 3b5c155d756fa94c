//! The network file: all that a node needs to join, but for the key table that it names.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tree_hash::Hash256;
use types::{Bitlist, Epoch, FeedKind, Homes, MAX_COMMITTEE_SIZE, MAX_VALIDATORS, Spec};

use crate::disk::write_atomically;
use crate::upgrade::check_wire;
use crate::{
    DevChain, KeyTable, KeyTableError, OperatorRun, PeerId, Registry, Roster, RosterChange, RosterNode,
    StakeRun, Stakes, Upgrade, Validators, from_toml,
};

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

/// A network at its genesis, and the changes to its roster since.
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
    /// The nodes of genesis.
    #[serde(rename = "node", default, skip_serializing_if = "Roster::is_empty")]
    pub roster: Roster,
    /// Later changes to the roster, in order of epoch. Those of one epoch apply in the order listed.
    #[serde(rename = "change", default, skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<RosterChange>,
    /// Later versions of the wire, in order of epoch.
    #[serde(rename = "upgrade", default, skip_serializing_if = "Vec::is_empty")]
    pub upgrades: Vec<Upgrade>,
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
    /// `[first validator, count, stake of each]`, in order of validator. All others have a stake of 1.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stake: Vec<StakeRun>,
}

impl RegistrySection {
    /// Describes `table`, which is kept at `path`.
    pub fn new(path: impl Into<PathBuf>, table: &KeyTable, operators: Vec<OperatorRun>) -> Self {
        Self {
            validators: table.keys().len() as u32,
            keys: path.into(),
            keys_digest: table.digest(),
            operators,
            stake: Vec::new(),
        }
    }
}

impl Network {
    /// Reads and checks a network file.
    pub fn load(path: &Path) -> Result<Self, NetworkError> {
        let text = text::read(path).map_err(|error| NetworkError::Io { path: path.into(), error })?;
        let mut network =
            Self::parse(&text).map_err(|problem| NetworkError::Invalid { path: path.into(), problem })?;
        network.registry.keys = path.parent().unwrap_or(Path::new("")).join(&network.registry.keys);
        if !network.registry.keys.exists()
            && let Some(table) = network.table_beside(path)
        {
            network.registry.keys = table;
        }
        Ok(network)
    }

    /// The key table under another name than the file's keeper has for it. Its digest tells which it is.
    fn table_beside(&self, path: &Path) -> Option<PathBuf> {
        let files = crate::disk::folder_of(path).read_dir().ok()?.flatten();
        files
            .map(|file| path.with_file_name(file.file_name()))
            .filter(|file| file.extension().is_some_and(|it| it == "keys") && file.is_file())
            .find(|file| KeyTable::open(file).is_ok_and(|table| table.digest() == self.registry.keys_digest))
    }

    /// Checks the text of a network file.
    pub fn parse(text: &str) -> Result<Self, String> {
        let network: Self = from_toml(text).map_err(|error| {
            error.replace(
                "missing field `id`",
                "missing field `id`; give each [[node]] its `id`, counting from 0",
            )
        })?;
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
            .with_stakes(Stakes::from_runs(&self.registry.stake))
    }

    /// The same validators, with their operators in `epoch`.
    pub fn validators_at(&self, epoch: Epoch) -> Validators {
        let mut validators = self.validators();
        RosterChange::in_force(&self.changes, epoch).iter().for_each(|it| validators.assign(&it.operators));
        validators
    }

    /// The roster in `epoch`, as far as this file knows.
    pub fn roster_at(&self, epoch: Epoch) -> Roster {
        let mut roster = self.roster.clone();
        RosterChange::in_force(&self.changes, epoch).iter().for_each(|change| change.apply_to(&mut roster));
        roster
    }

    /// A node's entry in `epoch`, or else the one with which it will join.
    pub fn entry_of(&self, peer: &PeerId, epoch: Epoch) -> Option<RosterNode> {
        let last_in = |changes: &[RosterChange]| {
            let mut entries = changes.iter().flat_map(|change| &change.nodes);
            entries.rfind(|entry| entry.peer_id == *peer).map(|entry| RosterNode::from(entry.clone()))
        };
        let (earlier, later) = self.changes.split_at(RosterChange::in_force(&self.changes, epoch).len());
        let present = last_in(earlier).or_else(|| self.roster.get(self.roster.id_of(peer)?).cloned());
        let joining = later.chunk_by(|one, next| one.epoch == next.epoch).filter_map(last_in);
        present.clone().into_iter().chain(joining).find(|entry| entry.active).or(present)
    }

    /// The same for all copies of this file, wherever they are kept and however they are laid out.
    pub fn digest(&self) -> Hash256 {
        Hash256::new(Sha256::digest(self.canonical_text()).into())
    }

    /// The text that the digest is of. It has no comments, and no path of a key table.
    pub fn canonical_text(&self) -> String {
        let mut network = self.clone();
        network.registry.keys = PathBuf::new();
        toml::to_string(&network).unwrap_or_default()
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
        for fork in spec.forks.to_vec() {
            fork.deadlines.check().map_err(|it| format!("the [[chain.fork]] named {}: {it}", fork.name))?;
        }
        within("development.values", self.development.values.into(), 1, 256)?;
        within("registry.validators", self.registry.validators.into(), 1, MAX_VALIDATORS.into())?;

        let duties = spec.slots_per_epoch * u64::from(spec.committees_per_slot);
        let largest = u64::from(self.registry.validators).div_ceil(duties);
        if largest > MAX_COMMITTEE_SIZE.into() {
            return Err(format!(
                "committees would have {largest} members, and a node can seat {MAX_COMMITTEE_SIZE}; \
                 raise chain.committees_per_slot or chain.slots_per_epoch"
            ));
        }
        if largest > limit {
            return Err(format!(
                "committees would have {largest} members, above chain.max_validators_per_committee = {limit}; \
                 raise that or chain.committees_per_slot"
            ));
        }
        self.roster.check()?;
        self.check_operators(&self.registry.operators, self.registry.validators, &self.roster)
            .map_err(|it| format!("registry.{it}"))?;
        self.check_stake()?;
        self.check_upgrades()?;
        self.check_changes()
    }

    fn check_upgrades(&self) -> Result<(), String> {
        if self.spec.feed == FeedKind::External && !self.upgrades.is_empty() {
            return Err(
                "this network's feed is external; remove [[upgrade]], and send `upgrade` with an epoch"
                    .into(),
            );
        }
        if !self.upgrades.is_sorted_by(|one, next| one.epoch < next.epoch) {
            return Err("list each [[upgrade]] in order of epoch, and one for an epoch at most".into());
        }
        self.upgrades.iter().try_for_each(|it| check_wire(it.wire)).map_err(|it| format!("[[upgrade]]: {it}"))
    }

    fn check_stake(&self) -> Result<(), String> {
        let (validators, mut free) = (self.registry.validators, 0);
        for &StakeRun { first, count, stake } in &self.registry.stake {
            let problem = if self.spec.feed == FeedKind::Beacon {
                "is set, but a beacon chain's effective balances are its stake; remove it".into()
            } else if first.0 < free || first.0.saturating_add(count) > validators {
                format!(
                    "must follow the run before it, within the {validators} validators; a run is [first validator, count, stake of each]"
                )
            } else if i64::try_from(stake).is_err() {
                format!("has more than TOML's {}; count stake in a larger unit", i64::MAX)
            } else {
                free = first.0 + count;
                continue;
            };
            return Err(format!("registry.stake: [{first}, {count}, {stake}] {problem}"));
        }
        Ok(())
    }

    /// How many validators a change may name. A beacon chain gains some that the key table lacks.
    pub fn validators_in_changes(&self) -> u32 {
        if self.spec.feed == FeedKind::Beacon { MAX_VALIDATORS } else { self.registry.validators }
    }

    fn check_changes(&self) -> Result<(), String> {
        if self.spec.feed == FeedKind::External && !self.changes.is_empty() {
            return Err(
                "this network's feed is external, so its chain changes the roster; remove [[change]], \
                        and send `nodes` with the epoch"
                    .into(),
            );
        }
        let (mut roster, mut previous) = (self.roster.clone(), None);
        for change in &self.changes {
            let problem = |problem| format!("the [[change]] of epoch {}: {problem}", change.epoch);
            if previous.replace(change.epoch) > Some(change.epoch) {
                return Err(problem("list changes in order of epoch".into()));
            }
            change.check_and_apply_to(&mut roster).map_err(problem)?;
            self.check_operators(&change.operators, self.validators_in_changes(), &roster)
                .map_err(problem)?;
        }
        Ok(())
    }

    fn check_operators(&self, runs: &[OperatorRun], validators: u32, roster: &Roster) -> Result<(), String> {
        if self.spec.homes == Homes::Index && !runs.is_empty() {
            return Err(
                r#"operators is set, but chain.homes = "index" records none; remove one of the two"#.into()
            );
        }
        let nodes = roster.nodes().len();
        let mut free = 0;
        for &OperatorRun { first, count, node } in runs {
            let problem = if first.0 < free {
                "overlaps an earlier run; list runs in order of validator".to_owned()
            } else if first.0.saturating_add(count) > validators {
                format!("goes past the {validators} validators; a run is [first validator, count, node]")
            } else if node.index() >= nodes {
                format!(
                    "names node {node}, which has no [[node]]; put that entry back, and take the node off with \
                     `sealcast network remove-node`"
                )
            } else {
                free = first.0 + count;
                continue;
            };
            return Err(format!("operators: [{first}, {count}, {node}] {problem}"));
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
