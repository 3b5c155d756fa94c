//! The epochs that a feed holds, and what it remembers of every change.

use std::collections::{BTreeMap, BTreeSet};

use tree_hash::Hash256;
use types::{Epoch, NodeId, ValidatorIndex};

use super::change::{Change, Moved};
use super::error::FeedError;
use super::log::Position;
use super::update::EpochUpdate;
use crate::{EpochInfo, LogPrefix, Manifest, Upgrade};

pub(super) struct Epochs {
    network_digest: Hash256,
    /// Registry and roster after the last change.
    pub(super) latest: EpochInfo,
    changes: Vec<Mark>,
    /// The log's end, once all of those are in it.
    pub(super) end: Position,
    /// Registry and roster before each change whose epoch is still held, for earlier epochs that are given after it.
    pub(super) before_change: BTreeMap<Epoch, EpochInfo>,
    /// The operators on both sides of every move.
    moved_among: BTreeSet<(ValidatorIndex, Option<NodeId>)>,
    /// In order of epoch.
    pub(super) upgrades: Vec<Upgrade>,
    pub(super) held: BTreeMap<Epoch, Held>,
}

/// What is kept in memory of a change.
struct Mark {
    epoch: Epoch,
    digest: Hash256,
    parts_taken: usize,
    log: LogPrefix,
    boot_hash: Hash256,
}

pub(super) struct Held {
    pub(super) info: EpochInfo,
    /// Of its update.
    pub(super) digest: Hash256,
    /// Its update, if that has no changes, and so is not in the log.
    pub(super) plain: Option<EpochUpdate>,
}

impl Epochs {
    pub(super) fn new(network_digest: Hash256, genesis: EpochInfo) -> Self {
        let (changes, end, before_change, moved_among, upgrades, held) = Default::default();
        Self { network_digest, latest: genesis, changes, end, before_change, moved_among, upgrades, held }
    }

    pub(super) fn change_count(&self) -> usize {
        self.changes.len()
    }

    /// Notes the change that has led to `latest`.
    pub(super) fn note(&mut self, change: &Change, end: Position, moved: Moved) {
        let log = end.prefix();
        let boot_hash = Manifest { network: self.network_digest, changes: Some(log) }.hash();
        self.changes.push(Mark {
            epoch: change.epoch,
            digest: change.digest,
            parts_taken: change.parts_taken(),
            log,
            boot_hash,
        });
        self.end = end;
        if let Some(upgrade) = change.upgrade {
            self.upgrades.retain(|begun| begun.epoch < change.epoch);
            self.upgrades.push(upgrade);
        }
        self.moved_among
            .extend(moved.into_iter().flat_map(|(validator, sides)| sides.map(|it| (validator, it))));
    }

    pub(super) fn moved_among(&self, validator: ValidatorIndex) -> Vec<Option<NodeId>> {
        self.moved_among
            .range((validator, None)..)
            .take_while(|it| it.0 == validator)
            .map(|it| it.1)
            .collect()
    }

    /// How many changes have taken effect before `epoch`.
    pub(super) fn changes_before(&self, epoch: Epoch) -> usize {
        self.changes.partition_point(|it| it.epoch < epoch)
    }

    /// Whether a part of this update, which has been taken, was left out.
    pub(super) fn lacks_a_part_of(&self, update: &EpochUpdate) -> bool {
        self.changes
            .get(self.changes_before(update.epoch))
            .is_some_and(|it| it.parts_taken < update.refusable_parts())
    }

    /// The boot hash after so many changes.
    pub(super) fn boot_hash(&self, changes: usize) -> Hash256 {
        self.changes[..changes].last().map_or(self.network_digest, |it| it.boot_hash)
    }

    pub(super) fn manifest(&self, boot_hash: Hash256) -> Option<Manifest> {
        let changes = self.changes.iter().rfind(|it| it.boot_hash == boot_hash).map(|it| it.log);
        Some(Manifest { network: self.network_digest, changes }).filter(|it| it.hash() == boot_hash)
    }

    pub(super) fn last(&self) -> Option<Epoch> {
        self.held.keys().last().copied().max(self.changes.last().map(|it| it.epoch))
    }

    /// What `update` builds on; none if it is a repeat, or too old to be held.
    pub(super) fn basis_for(
        &self,
        update: &EpochUpdate,
        digest: Hash256,
    ) -> Result<Option<EpochInfo>, FeedError> {
        let (epoch, count) = (update.epoch, self.changes_before(update.epoch));
        let next_change = self.changes.get(count);
        let change = next_change.filter(|it| it.epoch == epoch).map(|it| it.digest);
        let problem = match self.held.get(&epoch).map(|it| it.digest).or(change) {
            Some(given) if given == digest => return Ok(None),
            Some(_) => format!("epoch {epoch} was given otherwise before, and cannot change"),
            None if update.has_changes() && self.last() >= Some(epoch) => {
                format!("epoch {epoch} comes after a later one; send epochs in order")
            }
            None if update.changes_before == count as u64 => {
                let basis = next_change.map_or(Some(&self.latest), |it| self.before_change.get(&it.epoch));
                return Ok(basis.cloned());
            }
            None => format!(
                "changes_before is {}, and this node has {count} before it; send every epoch with changes, in order",
                update.changes_before
            ),
        };
        Err(FeedError::Conflict(problem))
    }
}
