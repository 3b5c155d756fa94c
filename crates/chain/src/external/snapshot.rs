//! What a chain's old changes have led to, so that a start need not replay them. It can be made again from the log.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tree_hash::Hash256;
use types::{NodeId, ValidatorIndex};

use super::epochs::Epochs;
use super::index::Index;
use super::log::{Log, Position};
use crate::stated::Statement;
use crate::{EpochInfo, LogPrefix, Registry, Roster, Upgrade, Validators};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Snapshot {
    /// It is void under another network file, beside a log that does not begin so, or beside another index.
    network: Hash256,
    log: LogPrefix,
    index: Hash256,
    /// How many changes the index has. Validators and roster are as after those.
    indexed: usize,
    validators: Validators,
    roster: Roster,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    homes: Vec<Statement>,
    /// These two are as at the end of `log`, which replaying the changes up to there leaves as it is.
    moved_among: BTreeSet<(ValidatorIndex, Option<NodeId>)>,
    upgrades: Vec<Upgrade>,
}

impl Snapshot {
    /// `base` is what the changes in the index have led to.
    pub(super) fn new(epochs: &Epochs, base: &EpochInfo) -> Self {
        Self {
            network: epochs.network_digest,
            log: epochs.end.prefix(),
            index: epochs.index.digest(),
            indexed: epochs.index.count(),
            validators: Validators::clone(base.registry.validators()),
            roster: Roster::clone(&base.roster),
            homes: base.roster.statements().to_vec(),
            moved_among: epochs.moved_among.clone(),
            upgrades: epochs.upgrades.clone(),
        }
    }

    /// Moves on from `genesis` past the changes in the index. All their bytes are hashed, so that damage still shows.
    pub(super) fn resume(mut self, genesis: &Epochs, log: &Log, folder: &Path) -> Option<Epochs> {
        (self.network == genesis.network_digest).then_some(())?;
        let index = Index::open(folder, self.indexed, self.index)?;
        let mut keys = Registry::clone(&genesis.latest.registry);
        let end =
            log.skim(Position::default(), index.last()?.log, |key| _ = keys.add_checked(key, None, 0))?;
        log.skim(end.clone(), self.log, drop)?;
        self.roster.add_statements(&self.homes);
        let (registry, roster) = (Arc::new(keys.with_validators(self.validators)?), Arc::new(self.roster));
        let mut epochs =
            Epochs::new(self.network, EpochInfo { registry, roster, ..genesis.latest.clone() }, index);
        (epochs.end, epochs.moved_among, epochs.upgrades) = (end, self.moved_among, self.upgrades);
        Some(epochs)
    }
}
