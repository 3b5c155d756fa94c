//! The epochs that a feed holds, and what it remembers of every change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tree_hash::Hash256;
use types::{Epoch, NodeId, ValidatorIndex};

use super::change::{Change, Moved};
use super::error::FeedError;
use super::index::{Index, Mark, Place};
use super::log::Position;
use super::update::EpochUpdate;
use crate::{EpochInfo, Manifest, Upgrade};

/// Of so many epochs that are no longer held, the digests are kept. They take about 5 MB at most.
const MOST_AGED: usize = 1 << 16;

pub(super) struct Epochs {
    pub(super) network_digest: Hash256,
    /// Registry and roster after the last change.
    pub(super) latest: EpochInfo,
    /// The first changes, none of whose epochs is held.
    pub(super) index: Arc<Index>,
    /// The rest.
    changes: Vec<Mark>,
    /// The log's end, once all of those are in it.
    pub(super) end: Position,
    /// Registry and roster before each change whose epoch is still held, for earlier epochs that are given after it.
    pub(super) before_change: BTreeMap<Epoch, EpochInfo>,
    /// The operators on both sides of every move.
    pub(super) moved_among: BTreeSet<(ValidatorIndex, Option<NodeId>)>,
    /// In order of epoch.
    pub(super) upgrades: Vec<Upgrade>,
    pub(super) held: BTreeMap<Epoch, Held>,
    /// The digests of the epochs without changes that this life has let go for their age.
    pub(super) aged: BTreeMap<Epoch, Hash256>,
}

pub(super) struct Held {
    pub(super) info: EpochInfo,
    /// Of its update.
    pub(super) digest: Hash256,
    /// Its update, if that has no changes, and so is not in the log.
    pub(super) plain: Option<EpochUpdate>,
}

impl Epochs {
    /// `latest` is what the changes in `index` have led to.
    pub(super) fn new(network_digest: Hash256, latest: EpochInfo, index: Index) -> Self {
        let (changes, end, before_change, moved_among, upgrades, held, aged) = Default::default();
        Self {
            network_digest,
            latest,
            index: Arc::new(index),
            changes,
            end,
            before_change,
            moved_among,
            upgrades,
            held,
            aged,
        }
    }

    pub(super) fn change_count(&self) -> usize {
        self.index.count() + self.changes.len()
    }

    /// How many changes are of epochs that are no longer held, and what those have led to.
    pub(super) fn outdated(&self) -> (usize, EpochInfo) {
        let base = self.before_change.values().next().unwrap_or(&self.latest);
        (self.change_count() - self.before_change.len(), base.clone())
    }

    /// The index, and the marks that it lacks of the first `count` changes.
    pub(super) fn to_index(&self, count: usize) -> (Arc<Index>, Vec<Mark>) {
        (self.index.clone(), self.changes[..count - self.index.count()].to_vec())
    }

    pub(super) fn take_index(&mut self, longer: Index) {
        self.changes = self.changes[longer.count() - self.index.count()..].to_vec();
        self.index = Arc::new(longer);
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

    /// Where an epoch lies, or else the index that knows.
    pub(super) fn place(&self, epoch: Epoch) -> Result<Place, Arc<Index>> {
        if self.index.last().is_some_and(|it| epoch <= it.epoch) {
            return Err(self.index.clone());
        }
        let at = self.changes.partition_point(|it| it.epoch < epoch);
        Ok(Place { changes_before: self.index.count() + at, next: self.changes.get(at).copied() })
    }

    /// The boot hash after so many changes, which must take in the index.
    pub(super) fn boot_hash(&self, changes: usize) -> Hash256 {
        self.last_of(changes).map_or(self.network_digest, |it| it.boot_hash)
    }

    fn last_of(&self, changes: usize) -> Option<&Mark> {
        self.changes[..changes - self.index.count()].last().or(self.index.last())
    }

    /// Looks only among the changes that are not in the index.
    pub(super) fn find(&self, boot_hash: Hash256) -> Option<Mark> {
        self.changes.iter().rfind(|it| it.boot_hash == boot_hash).copied()
    }

    pub(super) fn last(&self) -> Option<Epoch> {
        self.held.keys().last().copied().max(self.last_of(self.change_count()).map(|it| it.epoch))
    }

    /// The held epochs before `end` that have no changes.
    pub(super) fn plain_before(&self, end: Epoch) -> Vec<EpochUpdate> {
        self.held.range(..end).filter_map(|(_, held)| held.plain.clone()).collect()
    }

    /// Lets go of the epochs before this one.
    pub(super) fn age_before(&mut self, oldest: Epoch) {
        let plain = self.held.extract_if(..oldest, |_, _| true).filter(|(_, held)| held.plain.is_some());
        self.aged.extend(plain.map(|(epoch, held)| (epoch, held.digest)));
        while self.aged.len() > MOST_AGED {
            self.aged.pop_first();
        }
        self.before_change.retain(|held, _| *held >= oldest);
    }

    /// Whether an update that is no repeat of a held epoch contradicts its own, or the later ones that were built without it.
    pub(super) fn are_contradicted_by(&self, update: &EpochUpdate, digest: Hash256) -> bool {
        self.held.contains_key(&update.epoch)
            || self.aged.get(&update.epoch).is_some_and(|aged| *aged != digest)
            || (update.has_changes() && self.last() >= Some(update.epoch))
    }

    /// What `update` builds on; none if it is a repeat, or too old to be held.
    pub(super) fn basis_for(
        &self,
        update: &EpochUpdate,
        digest: Hash256,
        place: Place,
    ) -> Result<Option<EpochInfo>, FeedError> {
        let (epoch, Place { changes_before: count, next: next_change }) = (update.epoch, place);
        let change = next_change.filter(|it| it.epoch == epoch).map(|it| it.digest);
        if self.held.get(&epoch).map(|it| it.digest).or(change) == Some(digest) {
            return Ok(None);
        }
        let problem = match next_change {
            _ if update.changes_before != count as u64 => format!(
                "changes_before is {}, and this node has {count} before it; send every epoch with changes, in order",
                update.changes_before
            ),
            Some(next) if change.is_some() || self.are_contradicted_by(update, digest) => format!(
                "epoch {epoch} differs from what this node was given, and to replace it would drop the changes of epoch \
                 {}; if those are wrong, DELETE /sealcast/v1/chain/epochs/{epoch} first",
                next.epoch
            ),
            Some(next) => return Ok(self.before_change.get(&next.epoch).cloned()),
            None => return Ok(Some(self.latest.clone())),
        };
        Err(FeedError::Conflict(problem))
    }
}
