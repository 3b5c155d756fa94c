//! A feed that a real chain pushes to, in place of the development chain. `docs/guides/chain-team.md` is its manual.
//!
//! Changes are counted, so a node either has the registry and roster that its chain means for an epoch, or does not
//! have the epoch at all. Every update may be sent again, and one that differs [replaces](replace) its epoch and all later
//! ones. Readers never wait for a signature check or the disk, and a change takes effect even while the disk fails.

mod change;
mod doubts;
mod epochs;
mod error;
mod files;
mod index;
mod log;
mod premises;
mod present;
mod replace;
mod replacements;
mod restore;
mod snapshot;
#[cfg(test)]
mod tests;
mod update;
mod values;

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::{Duration, Instant};

use tracing::warn;
use tree_hash::Hash256;
use types::{AttestationData, Epoch, NodeId, Slot, Spec, ValidatorIndex};

pub use self::change::Refused;
use self::change::{Change, Checked, Sifted};
use self::epochs::{Epochs, Held};
pub use self::error::FeedError;
use self::error::invalid;
use self::files::{Files, Recent};
use self::index::{Index, Place};
use self::log::{Log, Record};
use self::premises::Genesis;
use self::present::Present;
use self::replacements::Replacements;
pub use self::update::{EpochUpdate, Joiner, Move, SlotUpdate, StakeChange};
use self::values::{SLOTS_KEPT, Values};
pub use crate::NodeRecord;
use crate::listing::NO_NODE_LEFT;
use crate::{EpochInfo, Feed, Manifest, Network, NetworkError, Roster, Upgrade};

/// How far epochs are held at least, on either side of the current one. Each may have a registry of its own.
const EPOCHS_AHEAD: Epoch = 8;
const EPOCHS_BEHIND: Epoch = 2;

/// How far a node has been told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeedStatus {
    /// How many epochs with changes it has on its disk.
    pub changes: u64,
    /// The hash of its network file and those changes, against which a newcomer checks a boot node.
    pub boot_hash: Hash256,
    /// The latest epoch that it has.
    pub epoch: Option<Epoch>,
    /// The latest slot that it has been told of since it started.
    pub slot: Option<Slot>,
}

struct State {
    epochs: Epochs,
    /// How many changes are on the disk. Those in an earlier release's files count before they are in the log.
    saved: usize,
    /// How many changes the last snapshot stood for.
    in_snapshot: usize,
    /// The last changes, which are not in the log yet.
    unlogged: Vec<Unlogged>,
    /// The held epochs without changes that are not on the disk yet.
    unsaved_epochs: BTreeSet<Epoch>,
    replacements: Replacements,
    values: Values,
    /// Never restored from the disk, which may be old: a signer takes this for having caught up.
    present: Option<Present>,
}

#[derive(Clone)]
struct Unlogged {
    epoch: Epoch,
    record: Arc<Record>,
    /// Whether it has kept the last node from leaving.
    keeps_last_node: bool,
}

/// See the [module](self).
pub struct ExternalFeed {
    spec: Spec,
    genesis: Genesis,
    /// Registry and roster by the network file.
    first: EpochInfo,
    state: RwLock<State>,
    files: Files,
    log: Log,
    /// Held for the whole of an epoch's update, which may check thousands of deposits.
    updating: Mutex<()>,
    saving: Mutex<()>,
}

impl ExternalFeed {
    /// Starts from the network file's genesis, and takes up what `dir` holds of earlier updates.
    pub fn open(network: &Network, dir: &Path, now: Duration) -> Result<Self, NetworkError> {
        let (registry, roster) = (Arc::new(network.open_registry()?), Arc::new(network.roster.clone()));
        let genesis = EpochInfo { seed: Hash256::ZERO, committees: None, registry, roster };
        let files =
            Files::new(&folder(network, dir)).map_err(|error| NetworkError::FeedFolder(dir.into(), error))?;
        let feed = Self::at_genesis(network.spec.clone(), network.digest(), genesis, files);
        feed.log.sync_leftovers();
        let mut recent = feed.files.recent();
        let has_older_epochs = !recent.epochs.is_empty();
        recent.epochs.extend(feed.files.plain_epochs());
        recent.epochs.sort_by_key(|update| update.epoch);
        feed.restore(&recent.epochs);
        let doubts = feed.files.doubts();
        feed.write().replacements.saved_doubts = doubts.clone();
        feed.write().replacements.doubts = doubts;
        // Only the log can be given to a newcomer, and the operator may delete an earlier release's files after this start.
        if let Err(error) = feed.save_changes() {
            warn!(%error, "cannot move the chain's changes into their log; keep the files change-*.json");
        }
        feed.put_away_old_changes();
        feed.write().unsaved_epochs.retain(|_| has_older_epochs);
        recent.slots.into_iter().for_each(|update| drop(feed.write().values.take(&feed.spec, update, now)));
        Ok(feed)
    }

    fn at_genesis(spec: Spec, network_digest: Hash256, first: EpochInfo, files: Files) -> Self {
        let state = State {
            epochs: Epochs::new(network_digest, first.clone(), Index::empty(files.folder())),
            saved: 0,
            in_snapshot: 0,
            unlogged: Vec::new(),
            unsaved_epochs: BTreeSet::new(),
            replacements: Replacements::default(),
            values: Values::default(),
            present: None,
        };
        ExternalFeed {
            spec,
            genesis: Genesis::new(Roster::clone(&first.roster)),
            first,
            state: RwLock::new(state),
            log: Log::in_folder(files.folder()),
            files,
            updating: Mutex::default(),
            saving: Mutex::default(),
        }
    }

    /// Where a feed that is opened in `dir` keeps its log of changes.
    pub fn log_path(network: &Network, dir: &Path) -> PathBuf {
        Log::in_folder(&folder(network, dir)).path().into()
    }

    /// Where this one keeps it.
    pub fn log_file(&self) -> &Path {
        self.log.path()
    }

    /// Takes an epoch, and saves it if it has changes. `now` is the node's clock.
    pub fn give_epoch(&self, update: EpochUpdate, now: Duration) -> Result<(), FeedError> {
        if self.take_epoch(&update, now)? { Ok(self.save_changes()?) } else { Ok(()) }
    }

    /// Takes an epoch, and writes nothing. If this returns true, acknowledge it only after [`Self::save_changes`].
    pub fn take_epoch(&self, update: &EpochUpdate, now: Duration) -> Result<bool, FeedError> {
        let changes_before = self.add_epoch(update, self.epoch_at(now))?;
        Ok(update.has_changes() && self.read().saved <= changes_before)
    }

    /// Only for an epoch that is too old to be held does this read the disk.
    fn place(&self, epoch: Epoch) -> std::io::Result<Place> {
        let in_memory = self.read().epochs.place(epoch);
        in_memory.or_else(|index| index.place(epoch))
    }

    /// What was left out of an epoch that has been taken. For an old one this may read the log.
    pub fn refused_in(&self, update: &EpochUpdate) -> Result<Vec<Refused>, FeedError> {
        let Place { changes_before, next } = self.place(update.epoch)?;
        if next.is_none_or(|it| it.parts_taken >= update.refusable_parts()) {
            return Ok(Vec::new());
        }
        Ok(Sifted::new(update, &self.spec, &self.basis_of(update.epoch, changes_before)?).refused)
    }

    /// The roster and the keys that a change was checked against.
    fn basis_of(&self, change: Epoch, count: usize) -> std::io::Result<EpochInfo> {
        if let Some(before) = self.read().epochs.before_change.get(&change) {
            return Ok(before.clone());
        }
        let (mut before, mut keys) = (self.first.clone(), self.first.registry.count());
        let changes = self.log.read().take(count).inspect(|(it, _)| {
            it.apply_to_roster(&mut before.roster);
            keys += it.keys.len() as u32;
        });
        if changes.count() != count {
            return Err(std::io::Error::other("the log lacks an earlier change"));
        }
        before.registry = self.read().epochs.latest.registry.clone();
        Arc::make_mut(&mut before.registry).truncate(keys);
        Ok(before)
    }

    /// The epochs that it lacks, from the oldest of which a node keeps slots up to the latest that it has; and those that
    /// are [disputed](doubts).
    pub fn missing_epochs(&self, now: Duration) -> Vec<Epoch> {
        let State { epochs, replacements, .. } = &*self.read();
        let is_missing =
            |epoch: &Epoch| !epochs.held.contains_key(epoch) || replacements.doubts.disputed.contains(epoch);
        let last = epochs.last().unwrap_or(0);
        let current = self.epoch_at(now).max(last.saturating_sub(EPOCHS_AHEAD));
        let lacking = (current.saturating_sub(self.epochs_behind())..last).filter(is_missing);
        lacking.chain(replacements.doubts.disputed.get(&last).copied()).collect()
    }

    /// The epochs that it has taken, and that a restart may lose, in order.
    pub fn unsaved_epochs(&self) -> BTreeSet<Epoch> {
        let state = self.read();
        // Those after a change that is lost cannot be taken up either.
        let after_a_change =
            state.unlogged.first().into_iter().flat_map(|it| state.epochs.held.range(it.epoch..));
        let changes = state.unlogged.iter().map(|it| it.epoch);
        changes.chain(after_a_change.map(|(epoch, _)| *epoch)).chain(state.unsaved_epochs.clone()).collect()
    }

    /// What a boot hash stands for, if this feed has had that hash. Unless it is a recent one, this may read the disk.
    pub fn manifest(&self, boot_hash: Hash256) -> std::io::Result<Option<Manifest>> {
        let (network, recent, index) = {
            let epochs = &self.read().epochs;
            (epochs.network_digest, epochs.find(boot_hash), epochs.index.clone())
        };
        let mark = if recent.is_some() || boot_hash == network { recent } else { index.find(boot_hash)? };
        Ok(Some(Manifest { network, changes: mark.map(|it| it.log) }).filter(|it| it.hash() == boot_hash))
    }

    /// Syncs the changes that are not on the disk yet, in order.
    pub fn save_changes(&self) -> std::io::Result<()> {
        let _one_at_a_time = self.saving.lock().unwrap_or_else(PoisonError::into_inner);
        self.write_log()
    }

    /// The caller holds `saving`.
    fn write_log(&self) -> std::io::Result<()> {
        let unlogged = self.read().unlogged.clone();
        let note = |it: &Unlogged| {
            self.files.save_last_node_premise(it.epoch, it.keeps_last_node.then(|| self.genesis.active()))
        };
        // A record is never on the disk without its note, so an older note stays until its record is written over.
        let is_new = |it: &&Unlogged| self.files.last_node_premise(it.epoch).is_none();
        let (new, replacing): (Vec<_>, Vec<_>) = unlogged.iter().partition(is_new);
        new.into_iter().try_for_each(note)?;
        self.log.write(&Vec::from_iter(unlogged.iter().map(|it| &it.record)))?;
        replacing.into_iter().try_for_each(note)?;
        let mut state = self.write();
        state.unlogged.drain(..unlogged.len());
        state.saved = state.epochs.change_count() - state.unlogged.len();
        Ok(())
    }

    fn epoch_at(&self, now: Duration) -> Epoch {
        self.spec.epoch_of(self.spec.slot_at(now).unwrap_or(Slot(0)))
    }

    /// Gives how many changes came before it.
    fn add_epoch(&self, update: &EpochUpdate, current: Epoch) -> Result<usize, FeedError> {
        let epoch = update.epoch;
        // Only a replacement moves a place before a change. So a disk that hangs over an old epoch holds up no new one.
        let (replacements, place) = (self.replacements(), self.place(epoch)?);
        let _one_at_a_time = self.updating.lock().unwrap_or_else(PoisonError::into_inner);
        self.read().replacements.check_idle()?;
        let is_settled = place.next.is_some() && replacements == self.replacements();
        let place = if is_settled { place } else { self.place(epoch)? };
        // Epochs up to the last one taken add no reach, and may be repeated whatever the clock says.
        if epoch.saturating_sub(EPOCHS_AHEAD) > current && self.read().epochs.last() < Some(epoch) {
            return Err(invalid(
                "epoch",
                format!("this node is in {current}, and takes {EPOCHS_AHEAD} ahead"),
            ));
        }
        let digest = update.digest();
        let basis = self.read().epochs.basis_for(update, digest, place)?;
        let Some(before) = basis else {
            // An old epoch before a change cannot be held again, and may still be where a correction begins.
            let mut state = self.write();
            state.replacements.doubts.retain(|it| *it != epoch);
            if !update.has_changes() && !state.epochs.held.contains_key(&epoch) {
                self.make_way(&mut state, update, digest, current);
            }
            return Ok(place.changes_before);
        };
        if !update.has_changes() {
            let info = EpochInfo { seed: update.seed, ..before };
            let held = Held { info, digest, plain: Some(update.clone()) };
            let mut state = self.write();
            self.make_way(&mut state, update, digest, current);
            let State { epochs, unsaved_epochs, .. } = &mut *state;
            self.hold(epochs, epoch, held, current);
            unsaved_epochs.insert(epoch);
            unsaved_epochs.retain(|it| epochs.held.contains_key(it));
            return Ok(place.changes_before);
        }
        let Checked { change, after, moved, refused } =
            Change::check(update, digest, &self.spec, &self.genesis, &before)?;
        self.read().replacements.check_numbers(&before, &after)?;
        if let Some(Refused { field, message }) = refused.first() {
            warn!(
                epoch,
                count = refused.len(),
                first = field,
                problem = message,
                "records of an epoch are refused, and the rest is taken"
            );
        }
        let mut end = self.read().epochs.end.clone();
        let record = end.encode(&change);
        let mut state = self.write();
        self.make_way(&mut state, update, digest, current);
        let State { epochs, unlogged, .. } = &mut *state;
        let keeps_last_node = refused.iter().any(|it| it.message == NO_NODE_LEFT);
        unlogged.push(Unlogged { epoch, record: Arc::new(record), keeps_last_node });
        epochs.before_change.insert(epoch, before);
        epochs.latest = after.clone();
        epochs.note(&change, end, moved);
        self.hold(epochs, epoch, Held { info: after, digest, plain: None }, current);
        Ok(place.changes_before)
    }

    /// Holds an epoch, and drops those that it shows to be old.
    fn hold(&self, epochs: &mut Epochs, epoch: Epoch, held: Held, current: Epoch) {
        epochs.held.insert(epoch, held);
        // Our clock may be far ahead, so the chain must have passed an epoch too.
        let surely_begun = current.min(epoch.saturating_sub(EPOCHS_AHEAD));
        epochs.age_before(surely_begun.saturating_sub(self.epochs_behind()));
    }

    /// A kept slot's aggregates mean nothing without its committees.
    fn epochs_behind(&self) -> Epoch {
        EPOCHS_BEHIND.max((SLOTS_KEPT as u64).div_ceil(self.spec.slots_per_epoch))
    }

    /// Takes the news that a slot is running, and its values so far. The chain said so `nonce_age` ago at most.
    pub fn give_slot(&self, update: SlotUpdate, nonce_age: Duration, now: Duration) -> Result<(), FeedError> {
        let (slot, arrived) = (update.slot, Instant::now());
        let State { values, present, .. } = &mut *self.write();
        values.take(&self.spec, update, now)?;
        if present.is_none_or(|last| last.slot < slot) {
            *present = Some(Present::new(&self.spec, *present, slot, nonce_age, arrived));
        }
        Ok(())
    }

    /// Writes down the latest values, and syncs the epochs without changes. A restart then need not wait for the chain.
    pub fn save_recent(&self) -> std::io::Result<()> {
        let _one_at_a_time = self.saving.lock().unwrap_or_else(PoisonError::into_inner);
        self.save_plain_epochs()?;
        let slots = self.read().values.latest();
        self.files.save_recent(&Recent { epochs: Vec::new(), slots })?;
        self.put_away_old_changes();
        Ok(())
    }

    /// How far it has been told.
    pub fn status(&self) -> FeedStatus {
        let state = self.read();
        FeedStatus {
            changes: state.saved as u64,
            boot_hash: state.epochs.boot_hash(state.saved),
            epoch: state.epochs.last(),
            slot: state.present.map(|it| it.slot),
        }
    }

    fn read(&self) -> RwLockReadGuard<'_, State> {
        self.state.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn write(&self) -> RwLockWriteGuard<'_, State> {
        self.state.write().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One for each network, so that one's changes are never applied to another.
fn folder(network: &Network, dir: &Path) -> PathBuf {
    dir.join(format!("{:x}-{}", network.spec.genesis_validators_root, network.spec.genesis_time))
}

impl Feed for ExternalFeed {
    fn current_slot(&self, _: Duration) -> Option<Slot> {
        self.read().present.map(|it| it.slot)
    }

    fn time_bounds(&self, now: Duration) -> Option<Range<Duration>> {
        Some(self.read().present?.bounds(&self.spec, now, Instant::now()))
    }

    fn epoch(&self, epoch: Epoch) -> Option<EpochInfo> {
        self.read().epochs.held.get(&epoch).map(|held| held.info.clone())
    }

    fn moved_among(&self, validator: ValidatorIndex) -> Vec<Option<NodeId>> {
        self.read().epochs.moved_among(validator)
    }

    fn upgrades(&self) -> Vec<Upgrade> {
        self.read().epochs.upgrades.clone()
    }

    fn values(&self, slot: Slot) -> Vec<AttestationData> {
        self.read().values.of(slot)
    }

    fn first_head(&self, slot: Slot) -> Option<AttestationData> {
        self.read().values.first_head(slot)
    }
}
