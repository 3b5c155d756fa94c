//! The signing record: everything that the keys in one folder have signed.
//!
//! Signing something new takes two moves. A *claim* enters it in memory, where it at once rules out whatever
//! conflicts with it. [`Record::release`] then syncs all claims in one transaction, and hands out signatures
//! only after that. If the sync fails the claims stand, since they may have reached the disk, and are written
//! with the next step: so a signer recovers by itself when a full disk has room again.
//!
//! The record holds [`WINDOW`] slots or up to twice that in full, and high-water marks for all before. After a gap in
//! time it holds [a little more](thinning) for a while, in case the clock comes back.

mod blocks;
#[cfg(any(test, feature = "faulty-disk"))]
mod faulty_disk;
mod file_store;
mod floors;
mod header_last;
mod history;
pub mod interchange;
mod kept;
mod quick_open;
mod rows;
mod shared;
mod store;
mod thinning;
mod uses;
mod value_bytes;

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

#[cfg(any(test, feature = "faulty-disk"))]
pub use faulty_disk::{DiskState, FaultyDisk};
pub(crate) use file_store::is_at;
pub use file_store::{FileStore, Mount, RECORD_FILE, damaged_records};
pub(crate) use floors::Floor;
pub use floors::Floors;
use history::{History, WINDOW};
pub(crate) use history::{KeyId, KeySet, Members, Sealed, Span, Stop, Verdict};
use roaring::MultiOps;
use rustc_hash::FxHashMap;
use shared::Replica;
pub(crate) use shared::TRIES;
pub use shared::{RecordKind, SharedRecord, SharedStore};
pub use store::{Changes, RecordError, Row, Store};
use types::{Hash256, PublicKeyBytes, Slot, ValidatorIndex};

use crate::Refusal;

/// A locked folder and the history in it.
pub struct Record {
    store: Box<dyn Store>,
    /// If the record is shared, its rows are there instead.
    replica: Option<Replica>,
    genesis_validators_root: Hash256,
    keys: Vec<PublicKeyBytes>,
    ids: FxHashMap<PublicKeyBytes, KeyId>,
    history: History,
    /// They take effect when it is loaded.
    pub(crate) floors: Floors,
    /// As it was read, or is about to be written.
    pub(crate) last_stop: Option<Stop>,
    /// Rows with claims that may not be on the disk.
    unsynced: BTreeSet<Row>,
    /// After a failure nothing is assumed about the file, so the next write is of every row.
    rewrite: bool,
    /// Whether the last write failed.
    pub(crate) has_failed: bool,
    last_sync: Duration,
    /// The slowest sync that has not been reported yet.
    pub(crate) slowest_sync: Option<Duration>,
}

impl Record {
    /// Locks the folder and reads its record, or starts one.
    pub fn open(dir: &Path, genesis_validators_root: Hash256) -> Result<Self, RecordError> {
        Self::open_in(dir, genesis_validators_root, None)
    }

    /// The same, but reads the shared record if there is one.
    pub fn open_in(
        dir: &Path,
        genesis_validators_root: Hash256,
        shared: Option<SharedStore>,
    ) -> Result<Self, RecordError> {
        let mut record = Self::new(Box::new(FileStore::lock(dir)?), genesis_validators_root);
        record.share(shared);
        record.load()?;
        Ok(record)
    }

    /// The result is empty, and must not be used before it is loaded.
    pub(crate) fn new(store: Box<dyn Store>, genesis_validators_root: Hash256) -> Self {
        Record {
            store,
            replica: None,
            genesis_validators_root,
            keys: Vec::new(),
            ids: FxHashMap::default(),
            history: History::default(),
            floors: Floors::default(),
            last_stop: None,
            unsynced: BTreeSet::new(),
            rewrite: false,
            has_failed: false,
            last_sync: Duration::ZERO,
            slowest_sync: None,
        }
    }

    /// A damaged record is no worse than an empty disk, which the restart horizon makes safe.
    pub(crate) fn load_or_replace(&mut self) -> Result<(), RecordError> {
        match self.load() {
            Err(RecordError::Damaged(_, why)) => self.replace_file(&why).and_then(|()| self.load()),
            outcome => outcome,
        }
    }

    fn replace_file(&mut self, why: &str) -> Result<(), RecordError> {
        let kept = self.store.set_aside()?;
        tracing::error!(why, kept = %kept.display(), "the signing record is damaged; starting a new one");
        Ok(())
    }

    fn load(&mut self) -> Result<(), RecordError> {
        if self.is_shared() {
            return self.load_shared();
        }
        let rows = self.store.read_all()?;
        let damaged = |why: String| RecordError::Damaged(self.store.path(), why);
        if rows.first().is_some_and(|(row, _)| *row != Row::Keys) {
            return Err(damaged("its list of keys is missing".into()));
        }
        let (mut history, mut last_stop) = (History::default(), None);
        let mut owner: ([u8; 32], Vec<u8>) = (self.genesis_validators_root.0, Vec::new());
        for (row, bytes) in &rows {
            match *row {
                Row::Keys => postcard::from_bytes(bytes).map(|row| owner = row),
                Row::Stop => rows::read_stop(bytes).map(|row| last_stop = row),
                row => history.read_row(row, bytes),
            }
            .map_err(|error| damaged(format!("{row:?}: {error}")))?;
        }
        if owner.0 != self.genesis_validators_root.0 {
            return Err(RecordError::OtherChain(self.store.path()));
        }
        self.keys = owner.1.as_chunks().0.iter().copied().map(PublicKeyBytes).collect();
        self.ids = self.keys.iter().copied().zip(0..).collect();
        // Until a slot is pruned, all marks are imported ones. Release 0.1.0 did not note that.
        if history.marks.first_slot == Slot(0) {
            let marked = history.marks.votes.values().union();
            history.only_imported |=
                history.votes.values().flatten().fold(marked, |rest, own| rest - &own.keys);
        }
        self.history = history;
        self.last_stop = last_stop;
        let floors = std::mem::take(&mut self.floors);
        self.hold_to(floors);
        // What was read may be in the operating system's cache alone, left by a process killed before its
        // sync. Opening the database syncs the file, so it is durable by now.
        self.rewrite = rows.is_empty();
        Ok(())
    }

    /// The key's number, given now if it has none.
    pub(crate) fn enrol(&mut self, key: &PublicKeyBytes) -> KeyId {
        *self.ids.entry(*key).or_insert_with(|| {
            self.keys.push(*key);
            self.unsynced.insert(Row::Keys);
            self.keys.len() as KeyId - 1
        })
    }

    pub(crate) fn id_of(&self, key: &PublicKeyBytes) -> Option<KeyId> {
        self.ids.get(key).copied()
    }

    pub(crate) fn name_of(&self, key: KeyId) -> Option<PublicKeyBytes> {
        self.keys.get(key as usize).copied()
    }

    /// Claims the vote for each key that may cast it. `restrict` may refuse more of the new ones.
    pub(crate) fn claim_vote(
        &mut self,
        slot: Slot,
        span: Span,
        value: &[u8],
        keys: &KeySet,
        restrict: impl FnOnce(&mut Verdict),
    ) -> Verdict {
        let mut verdict = self.history.judge_vote(slot, span, value, keys);
        verdict.refuse(self.left(), Refusal::Left);
        restrict(&mut verdict);
        if !verdict.new.is_empty() {
            self.unsynced.insert(Row::Votes(slot));
            self.history.add_vote(slot, span, value, &verdict.new);
        }
        if !self.history.only_imported.is_disjoint(&verdict.new) {
            self.unsynced.insert(Row::Marks);
            self.history.only_imported -= &verdict.new;
            self.history.reimported -= &verdict.new;
        }
        verdict
    }

    /// Which of these keys may sign the seal. `restrict` may refuse more of the new ones.
    pub(crate) fn judge_seal(
        &self,
        slot: Slot,
        sealed: Sealed,
        keys: &KeySet,
        restrict: impl FnOnce(&mut Verdict),
    ) -> Verdict {
        let mut verdict = self.history.judge_seal(slot, sealed, keys);
        verdict.refuse(self.left(), Refusal::Left);
        restrict(&mut verdict);
        verdict
    }

    /// Claims the seal for each of those.
    pub(crate) fn claim_seal(
        &mut self,
        slot: Slot,
        sealed: Sealed,
        keys: &KeySet,
        restrict: impl FnOnce(&mut Verdict),
    ) -> Verdict {
        let verdict = self.judge_seal(slot, sealed, keys, restrict);
        if !verdict.new.is_empty() {
            self.unsynced.insert(Row::Seals(slot));
            self.history.add_seal(slot, sealed, &verdict.new);
        }
        verdict
    }

    /// The one membership that this batcher may sign for the duty: the recorded one, or else `wanted`.
    pub(crate) fn claim_membership(
        &mut self,
        slot: Slot,
        batcher: KeyId,
        committee: u32,
        wanted: Option<Members>,
    ) -> Option<Members> {
        if let Some(recorded) = self.history.membership(slot, batcher, committee) {
            return Some(recorded.clone());
        }
        let wanted =
            wanted.filter(|_| slot >= self.history.marks.first_slot && self.may_sign(batcher).is_ok())?;
        self.history.memberships.entry(slot).or_default().insert((batcher, committee), wanted.clone());
        self.unsynced.insert(Row::Memberships(slot));
        Some(wanted)
    }

    /// The batchers that keys have sealed for this duty, with those keys.
    pub(crate) fn seals(&self, slot: Slot, committee: u32) -> impl Iterator<Item = (Sealed, &KeySet)> {
        let range = Sealed { committee, batcher: ValidatorIndex(0) }..=Sealed {
            committee,
            batcher: ValidatorIndex(u32::MAX),
        };
        self.history
            .seals
            .get(&slot)
            .into_iter()
            .flat_map(move |seals| seals.by_batcher.range(range.clone()))
            .map(|(sealed, keys)| (*sealed, keys))
    }

    /// The values that keys have voted for in this slot, with those keys.
    pub(crate) fn votes(&self, slot: Slot) -> impl Iterator<Item = (&[u8], &KeySet)> {
        self.history.votes.get(&slot).into_iter().flatten().map(|votes| (&votes.value[..], &votes.keys))
    }

    /// The last slot in which a vote is on the disk, and a key that cast one. It looks at all keys, or `among` these.
    pub(crate) fn last_durable_vote(&self, among: Option<&KeySet>) -> Option<(Slot, PublicKeyBytes)> {
        let mut durable =
            self.history.votes.iter().rev().filter(|(slot, _)| !self.unsynced.contains(&Row::Votes(**slot)));
        let (slot, key) = durable.find_map(|(slot, values)| {
            Some((*slot, values.iter().find_map(|it| first_of(&it.keys, among))?))
        })?;
        Some((slot, self.name_of(key)?))
    }

    /// The same for a block or a seal, by the slot in which it was signed.
    pub(crate) fn last_durable_block_or_seal(
        &self,
        among: Option<&KeySet>,
    ) -> Option<(Slot, PublicKeyBytes)> {
        let mut blocks = self
            .history
            .blocks
            .iter()
            .rev()
            .filter(|(slot, _)| !self.unsynced.contains(&Row::Blocks(**slot)));
        let block = blocks.find_map(|(slot, keys)| Some((*slot, first_of(&keys.keys().collect(), among)?)));
        let mut seals =
            self.history.seals.iter().rev().filter(|(slot, _)| !self.unsynced.contains(&Row::Seals(**slot)));
        let seal = seals.find_map(|(slot, it)| Some((slot.saturating_sub(1), first_of(&it.all, among)?)));
        let (slot, key) = block.max(seal)?;
        Some((slot, self.name_of(key)?))
    }

    /// Whether it reaches as far as a block or a seal that the key signed in this slot.
    pub(crate) fn has_block_or_seal_since(&self, key: KeyId, slot: Slot) -> bool {
        self.last_durable_block_or_seal(None).map(|(last, _)| last).max(self.history.highest_block(key))
            >= Some(slot)
    }

    /// Notes that these keys have cast no vote yet, so that they can be vouched for before their first. The caller must
    /// know that from the chain: that the record lacks their votes shows nothing.
    pub fn begin(&mut self, keys: &[PublicKeyBytes]) -> Result<(), RecordError> {
        let keys: KeySet = keys.iter().map(|key| self.enrol(key)).collect();
        self.agreed(|record| {
            record.history.begun |= &keys;
            record.unsynced.insert(Row::Marks);
            record.sync()
        })
    }

    /// The keys that can be vouched for. In the place of a damaged record, an import may be older than what was lost.
    pub(crate) fn vouchable(&self) -> KeySet {
        if self.store.keeps_damaged() || self.replica.as_ref().is_some_and(Replica::has_lost) {
            KeySet::new()
        } else {
            (self.voters() - &self.history.reimported) | &self.history.begun
        }
    }

    /// The keys of which it holds any vote, their own or an imported one.
    fn voters(&self) -> KeySet {
        self.history.spans().map(|(_, keys)| keys).union()
    }

    /// Drops old slots, a window at a time. The next sync carries the change.
    pub(crate) fn prune(&mut self, now: Slot) {
        let (latest, now) = (now, self.history.believed(now));
        self.thin(now, latest);
        if now >= self.history.marks.first_slot.saturating_add(2 * WINDOW) {
            self.history.prune(now - WINDOW);
            self.unsynced.retain(|row| row.slot().is_none_or(|slot| slot >= now - WINDOW));
            self.unsynced.insert(Row::Marks);
        }
    }

    pub(crate) fn last_sync(&self) -> Duration {
        self.last_sync
    }

    /// Passes each item of `signing` to `out`, but none before the rows in `needs` are durable.
    ///
    /// `signing` is lazy and runs while the disk works. What is ready when the sync ends goes out at once, and
    /// the rest one by one. On an error, nothing has gone out.
    pub(crate) fn release<T>(
        &mut self,
        needs: &[Row],
        mut signing: impl Iterator<Item = T>,
        mut out: impl FnMut(T),
    ) -> Result<(), RecordError> {
        self.replica.iter_mut().try_for_each(|replica| replica.permits(needs))?;
        if needs.iter().any(|row| self.unsynced.contains(row)) {
            let mut held = Vec::new();
            self.sync_while(&mut || signing.next().map(|signed| held.push(signed)).is_some())?;
            held.into_iter().for_each(&mut out);
        }
        signing.for_each(out);
        Ok(())
    }

    /// Makes every claim durable.
    pub(crate) fn sync(&mut self) -> Result<(), RecordError> {
        self.sync_while(&mut || false)
    }

    /// Makes this row durable, if it is not.
    pub(crate) fn sync_row(&mut self, row: Row) -> Result<(), RecordError> {
        self.release(&[row], std::iter::empty::<()>(), drop)
    }

    /// Replaces the note. The next sync carries it, in one transaction with every claim.
    pub(crate) fn note(&mut self, stop: Stop) {
        self.last_stop = Some(stop);
        self.unsynced.insert(Row::Stop);
    }

    fn sync_while(&mut self, meanwhile: &mut dyn FnMut() -> bool) -> Result<(), RecordError> {
        let written = if self.is_shared() {
            self.write_shared(meanwhile)
        } else {
            self.store.write(self.changes(), meanwhile)
        };
        let outcome = match written {
            Err(RecordError::Damaged(_, why)) => {
                self.rewrite = true;
                self.replace_file(&why).and_then(|()| self.store.write(self.changes(), meanwhile))
            }
            outcome => outcome,
        };
        (self.rewrite, self.has_failed) = (outcome.is_err(), outcome.is_err());
        self.last_sync = outcome?;
        self.slowest_sync = self.slowest_sync.max(Some(self.last_sync));
        self.unsynced.clear();
        Ok(())
    }

    fn changes(&self) -> Changes {
        let History { marks, votes, seals, memberships, blocks, uses, .. } = &self.history;
        let mut rows = self.unsynced.clone();
        if self.rewrite {
            rows.extend([Row::Keys, Row::Marks]);
            rows.extend((!uses.is_empty()).then_some(Row::Uses));
            rows.extend(votes.keys().copied().map(Row::Votes));
            rows.extend(seals.keys().copied().map(Row::Seals));
            rows.extend(memberships.keys().copied().map(Row::Memberships));
            rows.extend(blocks.keys().copied().map(Row::Blocks));
        }
        let encode = |row| match row {
            Row::Keys => {
                let keys: Vec<u8> = self.keys.iter().flat_map(|key| key.0).collect();
                postcard::to_stdvec(&(self.genesis_validators_root.0, keys)).expect("it is plain data")
            }
            Row::Stop => rows::write_stop(self.last_stop.as_ref()).expect("it is plain data"),
            row => self.history.write_row(row),
        };
        Changes {
            drop_before: rows.contains(&Row::Marks).then_some(marks.first_slot),
            rows: rows.into_iter().map(|row| (row, encode(row))).collect(),
        }
    }
}

fn first_of(keys: &KeySet, among: Option<&KeySet>) -> Option<KeyId> {
    among.map_or_else(|| keys.min(), |among| (keys & among).min())
}
