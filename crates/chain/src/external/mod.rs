//! A feed that a real chain pushes to, in place of the development chain. `docs/guides/chain-team.md` is its manual.
//!
//! An epoch, once given, never changes, and changes are counted, so a node either has exactly the chain's registry
//! and roster for an epoch or does not have the epoch at all. Every update may be sent again. Readers never wait
//! for a signature check or the disk, and a change takes effect even while the disk fails.

mod error;
mod files;
mod present;
#[cfg(test)]
mod tests;
mod update;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::{Duration, Instant};

use sha2::{Digest, Sha256};
use tracing::warn;
use tree_hash::Hash256;
use types::{AttestationData, Epoch, NodeId, Slot, Spec, ValidatorIndex};

pub use self::error::FeedError;
use self::files::{Files, Recent};
use self::present::Present;
use self::update::invalid;
pub use self::update::{EpochUpdate, Joiner, Move, SlotUpdate, StakeChange};
use crate::{EpochInfo, Feed, Network, NetworkError};

/// How far epochs are held at least, on either side of the current one. Each may have a registry of its own.
const EPOCHS_AHEAD: Epoch = 8;
const EPOCHS_BEHIND: Epoch = 2;
/// As long as a node keeps a slot's aggregates.
const SLOTS_KEPT: usize = 64;
/// Rival heads in one slot. Each costs every node a tally for each committee.
const MAX_VALUES: usize = 16;
/// The chain's clock may be 250 ms fast, and ours 250 ms slow.
const CLOCK_MARGIN: Duration = Duration::from_millis(500);

/// How far a node has been told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeedStatus {
    /// How many epochs with changes it has on its disk.
    pub changes: u64,
    /// The latest epoch that it has.
    pub epoch: Option<Epoch>,
    /// The latest slot that it has been told of since it started.
    pub slot: Option<Slot>,
}

struct State {
    /// Registry and roster after the last change.
    latest: EpochInfo,
    /// Each change's epoch and digest.
    changes: Vec<(Epoch, Hash256)>,
    /// The last of those, which are not on the disk yet.
    unsaved: VecDeque<Arc<EpochUpdate>>,
    /// Registry and roster before each change whose epoch is still held, for earlier epochs that are given after it.
    before_change: BTreeMap<Epoch, EpochInfo>,
    /// The operators on both sides of every move.
    moved_among: BTreeMap<ValidatorIndex, BTreeSet<Option<NodeId>>>,
    epochs: BTreeMap<Epoch, (EpochUpdate, EpochInfo)>,
    values: BTreeMap<Slot, Vec<AttestationData>>,
    /// Never restored from the disk, which may be old: a signer takes this for having caught up.
    present: Option<Present>,
}

/// See the [module](self).
pub struct ExternalFeed {
    spec: Spec,
    state: RwLock<State>,
    files: Files,
    /// Held for the whole of an epoch's update, which may check thousands of deposits.
    updating: Mutex<()>,
    saving: Mutex<()>,
}

impl ExternalFeed {
    /// Starts from the network file's genesis, and takes up what `dir` holds of earlier updates.
    pub fn open(network: &Network, dir: &Path, now: Duration) -> Result<Self, NetworkError> {
        let (registry, roster) = (Arc::new(network.open_registry()?), Arc::new(network.roster.clone()));
        let latest = EpochInfo { seed: Hash256::ZERO, committees: None, registry, roster };
        // A folder for each network, so that one's changes are never applied to another.
        let name = format!("{:x}-{}", network.spec.genesis_validators_root, network.spec.genesis_time);
        let state = State {
            latest,
            changes: Vec::new(),
            unsaved: VecDeque::new(),
            before_change: BTreeMap::new(),
            moved_among: BTreeMap::new(),
            epochs: BTreeMap::new(),
            values: BTreeMap::new(),
            present: None,
        };
        let feed = ExternalFeed {
            spec: network.spec.clone(),
            state: RwLock::new(state),
            files: Files::new(&dir.join(name))
                .map_err(|error| NetworkError::FeedFolder(dir.into(), error))?,
            updating: Mutex::default(),
            saving: Mutex::default(),
        };
        let recent = feed.files.recent();
        let mut updates: Vec<_> = feed.files.changes().chain(recent.epochs).collect();
        updates.sort_by_key(|update| update.epoch);
        updates.into_iter().for_each(|update| feed.take_up(update, now));
        recent.slots.into_iter().for_each(|update| drop(feed.take_values(update, now)));
        feed.write().unsaved.clear();
        Ok(feed)
    }

    /// What was acknowledged stands, even if the clock is now behind: it was within reach of that epoch once.
    fn take_up(&self, update: EpochUpdate, now: Duration) {
        let (epoch, has_changes) = (update.epoch, update.has_changes());
        let current = self.epoch_at(now).max(epoch.saturating_sub(EPOCHS_AHEAD));
        if let Err(error) = self.add_epoch(update, current)
            && has_changes
        {
            warn!(epoch, %error, "a saved change does not fit the network file; the chain must send it again");
        }
    }

    /// Takes an epoch, and saves it if it has changes. `now` is the node's clock.
    pub fn give_epoch(&self, update: EpochUpdate, now: Duration) -> Result<(), FeedError> {
        if self.take_epoch(update, now)? { Ok(self.save_changes()?) } else { Ok(()) }
    }

    /// Takes an epoch without the disk. If this returns true, acknowledge it only after [`Self::save_changes`].
    pub fn take_epoch(&self, update: EpochUpdate, now: Duration) -> Result<bool, FeedError> {
        let (epoch, has_changes) = (update.epoch, update.has_changes());
        self.add_epoch(update, self.epoch_at(now))?;
        Ok(has_changes && self.read().unsaved.front().is_some_and(|first| first.epoch <= epoch))
    }

    /// Syncs the changes that are not on the disk yet, in order.
    pub fn save_changes(&self) -> std::io::Result<()> {
        let _one_at_a_time = self.saving.lock().unwrap_or_else(PoisonError::into_inner);
        loop {
            let Some(change) = self.read().unsaved.front().cloned() else { return Ok(()) };
            self.files.save_change(&change)?;
            self.write().unsaved.pop_front();
        }
    }

    fn epoch_at(&self, now: Duration) -> Epoch {
        self.spec.epoch_of(self.spec.slot_at(now).unwrap_or(Slot(0)))
    }

    fn add_epoch(&self, update: EpochUpdate, current: Epoch) -> Result<(), FeedError> {
        let _one_at_a_time = self.updating.lock().unwrap_or_else(PoisonError::into_inner);
        let epoch = update.epoch;
        // Epochs up to the last one taken add no reach, and may be repeated whatever the clock says.
        if epoch.saturating_sub(EPOCHS_AHEAD) > current && self.read().last_epoch() < Some(epoch) {
            return Err(invalid(
                "epoch",
                format!("this node is in {current}, and takes {EPOCHS_AHEAD} ahead"),
            ));
        }
        let digest = Hash256::new(Sha256::digest(serde_json::to_vec(&update).unwrap_or_default()).into());
        let Some(before) = self.read().basis_for(&update, digest)? else { return Ok(()) };
        let info = update.applied_to(&self.spec, &before)?;
        let mut state = self.write();
        if update.has_changes() {
            for validator in update.moves.iter().map(|it| it.validator) {
                let sides = [&before, &info].map(|it| it.registry.validators());
                let known = sides.into_iter().filter(|it| validator.0 < it.count());
                state
                    .moved_among
                    .entry(validator)
                    .or_default()
                    .extend(known.map(|it| it.operator(validator)));
            }
            state.changes.push((epoch, digest));
            state.unsaved.push_back(Arc::new(update.clone()));
            state.before_change.insert(epoch, before);
            state.latest = info.clone();
        }
        state.epochs.insert(epoch, (update, info));
        // Our clock may be far ahead, so the chain must have passed an epoch too.
        let surely_begun = current.min(epoch.saturating_sub(EPOCHS_AHEAD));
        // A kept slot's aggregates mean nothing without its committees.
        let behind = EPOCHS_BEHIND.max((SLOTS_KEPT as u64).div_ceil(self.spec.slots_per_epoch));
        state.epochs.retain(|held, _| *held >= surely_begun.saturating_sub(behind));
        state.before_change.retain(|held, _| *held >= surely_begun.saturating_sub(EPOCHS_BEHIND));
        Ok(())
    }

    /// Takes the news that a slot is running, and its values so far. The chain said so `nonce_age` ago at most.
    pub fn give_slot(&self, update: SlotUpdate, nonce_age: Duration, now: Duration) -> Result<(), FeedError> {
        let (slot, arrived) = (update.slot, Instant::now());
        self.take_values(update, now)?;
        let present = &mut self.write().present;
        if present.is_none_or(|last| last.slot < slot) {
            *present = Some(Present::new(&self.spec, *present, slot, nonce_age, arrived));
        }
        Ok(())
    }

    fn take_values(&self, update: SlotUpdate, now: Duration) -> Result<(), FeedError> {
        let SlotUpdate { slot, values: given } = update;
        if self.spec.slot_at(now + CLOCK_MARGIN) < Some(slot) {
            return Err(invalid(
                "slot",
                format!("{slot} has not begun by this node's clock; check both clocks"),
            ));
        }
        let epoch = self.spec.epoch_of(slot);
        let fits = |it: &AttestationData| {
            it.slot == slot
                && self.spec.check_index(it).is_ok()
                && it.target.epoch == epoch
                && it.source.epoch <= epoch
        };
        if let Some(at) = given.iter().position(|value| !fits(value)) {
            let problem = format!(
                "it needs slot {slot}, index 0 (or 1 from Gloas on), target epoch {epoch} and no later source"
            );
            return Err(invalid(&format!("values[{at}]"), problem));
        }
        let mut state = self.write();
        let mut values = Vec::new();
        for value in given.iter().chain(state.values.get(&slot).into_iter().flatten()) {
            if !values.contains(value) {
                values.push(value.clone());
            }
            if values.len() > MAX_VALUES {
                return Err(invalid("values", format!("a slot can have {MAX_VALUES} in all")));
            }
        }
        state.values.insert(slot, values);
        if state.values.len() > SLOTS_KEPT {
            state.values.pop_first();
        }
        Ok(())
    }

    /// Writes down the latest seeds and values, so that a restart need not wait for the chain's next word.
    pub fn save_recent(&self) -> std::io::Result<()> {
        let _one_at_a_time = self.saving.lock().unwrap_or_else(PoisonError::into_inner);
        let state = self.read();
        let epochs = state.epochs.values().map(|(update, _)| update).filter(|it| !it.has_changes()).cloned();
        let slots =
            state.values.last_key_value().map(|(&slot, values)| SlotUpdate { slot, values: values.clone() });
        let recent = Recent { epochs: epochs.collect(), slots: slots.into_iter().collect() };
        drop(state);
        self.files.save_recent(&recent)
    }

    /// How far it has been told.
    pub fn status(&self) -> FeedStatus {
        let state = self.read();
        let changes = (state.changes.len() - state.unsaved.len()) as u64;
        FeedStatus { changes, epoch: state.last_epoch(), slot: state.present.map(|it| it.slot) }
    }

    fn read(&self) -> RwLockReadGuard<'_, State> {
        self.state.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn write(&self) -> RwLockWriteGuard<'_, State> {
        self.state.write().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn last_epoch(&self) -> Option<Epoch> {
        self.epochs.keys().last().copied().max(self.changes.last().map(|(epoch, _)| *epoch))
    }

    /// What `update` builds on; none if it is a repeat, or too old to be held.
    fn basis_for(&self, update: &EpochUpdate, digest: Hash256) -> Result<Option<EpochInfo>, FeedError> {
        let epoch = update.epoch;
        let (earlier, later) = self.changes.split_at(self.changes.partition_point(|(at, _)| *at < epoch));
        let (count, next_change) = (earlier.len() as u64, later.first());
        let held = self.epochs.get(&epoch).map(|(held, _)| held == update);
        let change = next_change.filter(|(at, _)| *at == epoch).map(|(_, held)| *held == digest);
        let problem = match held.or(change) {
            Some(true) => return Ok(None),
            Some(false) => format!("epoch {epoch} was given otherwise before, and cannot change"),
            None if update.has_changes() && self.last_epoch() >= Some(epoch) => {
                format!("epoch {epoch} comes after a later one; send epochs in order")
            }
            None if update.changes_before == count => {
                let basis = next_change.map_or(Some(&self.latest), |(at, _)| self.before_change.get(at));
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

impl Feed for ExternalFeed {
    fn current_slot(&self, _: Duration) -> Option<Slot> {
        self.read().present.map(|it| it.slot)
    }

    fn time_bounds(&self, now: Duration) -> Option<Range<Duration>> {
        Some(self.read().present?.bounds(&self.spec, now, Instant::now()))
    }

    fn epoch(&self, epoch: Epoch) -> Option<EpochInfo> {
        self.read().epochs.get(&epoch).map(|(_, info)| info.clone())
    }

    fn moved_among(&self, validator: ValidatorIndex) -> Vec<Option<NodeId>> {
        self.read().moved_among.get(&validator).into_iter().flatten().copied().collect()
    }

    fn values(&self, slot: Slot) -> Vec<AttestationData> {
        self.read().values.get(&slot).cloned().unwrap_or_default()
    }
}
