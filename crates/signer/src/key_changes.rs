//! Adding and removing a running signer's keys, and moving their history.

use std::time::Duration;

use tokio::sync::watch;
use types::{Epoch, FeedKind, PublicKeyBytes, Slot, ValidatorIndex};

use crate::horizon::Ceiling;
use crate::interchange::{ImportError, Interchange};
use crate::lookout::Sign;
use crate::record::{KeySet, Row};
use crate::{FEW_SINGLES, Floors, Key, RecordError, Scheme, Signer};

/// What an import or a deletion takes of the signer's thread for each key, with room to spare.
const PER_KEY: Duration = Duration::from_micros(10);
/// A change that takes under this share of a slot holds up no vote noticeably.
const BRIEF: f64 = 0.01;

/// Why no key was removed.
#[derive(Debug, thiserror::Error)]
pub enum RemovalError {
    /// Only the chain and the time can say how far an earlier life may have come.
    #[error(
        "the signer has not heard from the chain yet, or nobody has confirmed the time, so it cannot tell what these \
         keys may have signed; check its node and the chain's feed, and ask again. If that node has too few peers, \
         check its clock and run `sealcast keys confirm-time` on its data folder"
    )]
    NotCaughtUp,
    /// A history binds for good wherever it is imported, and either time may be the wrong one.
    #[error(
        "this machine's clock or a beacon node has shown a time far ahead of the others', and these keys' history \
         would keep them silent until then; set that clock, restart this signer if that does not help, and ask again"
    )]
    FarAhead,
    /// The record cannot be read.
    #[error(transparent)]
    Record(#[from] RecordError),
}

impl<S: Scheme> Signer<S> {
    /// Binds an [unread](Signer::unread) signer to the history that is kept with its keys.
    pub fn held_to(mut self, floors: Floors) -> Self {
        self.record.floors = floors;
        self
    }

    /// Lends an [unread](Signer::unread) signer the keys that are being watched for, whichever those are from now on.
    pub fn watching(mut self, keys: watch::Receiver<Vec<Key<S>>>) -> Self {
        self.keyring.watched = keys;
        self
    }

    /// The watched keys with which an earlier life voted in this slot. They finish that duty, since a crash may have kept
    /// the votes from leaving. The watch looks only at later epochs, so it cannot take that for another signer's doing.
    pub(crate) fn repeats_in(&self, slot: Slot) -> KeySet {
        let earlier = self.record.votes(slot).filter(|_| slot < self.horizon.first_slot());
        earlier.fold(KeySet::new(), |all, (_, keys)| all | (keys & &self.keyring.repeating))
    }

    /// The validators whose duties it needs in this slot, besides [its own](Signer::validators).
    pub fn repeating_in(&self, slot: Slot) -> Vec<ValidatorIndex> {
        self.keyring.validators_of(&self.repeats_in(slot))
    }

    /// The keys that are being watched for elsewhere, and are not meant to vote yet.
    pub fn watched_keys(&self) -> Vec<S::Public> {
        self.keyring.watched.borrow().iter().map(|key| key.public().clone()).collect()
    }

    /// The imported history that only the record may hold, and that is still ahead of the clock.
    pub(crate) fn history_ahead(&mut self) -> Result<Floors, RecordError> {
        self.load()?;
        let ahead = self.record.marks_ahead(&self.spec, self.spec.slot_at((self.clock)()));
        let kept = |key| self.record.floors.of(&key);
        Ok(ahead.iter().filter(|(key, floor)| kept(*key).max_each(*floor) != kept(*key)).collect())
    }

    /// Adds history to the record, all or nothing, and syncs it.
    pub fn import(&mut self, history: &Interchange) -> Result<(), ImportError> {
        self.load()?;
        self.record.import(history, None)
    }

    /// Takes more keys, which sign nothing new for a slot that they could have signed elsewhere. They have duties
    /// in the slots that are assigned from now on.
    pub fn add_keys(&mut self, keys: Vec<Key<S>>) -> Result<(), RecordError> {
        let names = Vec::from_iter(keys.iter().map(Key::name));
        let vouched = self.ids_of(&names) & &self.vouched_ahead;
        let being_checked = self.ids_of(&names) & &self.being_vouched_for;
        self.enrol(&names)?;
        self.vouched |= vouched;
        self.being_vouched_for |= being_checked;
        self.keyring.add(keys, &mut self.record);
        Ok(())
    }

    /// Takes note that, but for those it signs with, these keys may have been signing elsewhere until now. They get a
    /// horizon, and a durable place in the record, so that a removal has history for them in this life and in later ones.
    pub(crate) fn enrol(&mut self, keys: &[PublicKeyBytes]) -> Result<(), RecordError> {
        self.load()?;
        self.record.include(keys);
        let added = self.ids_of(keys) - self.keyring.ids();
        self.bar_anew(added);
        self.agreed(|signer| signer.record.sync_row(Row::Keys))
    }

    /// Bars keys as if the signer had just started. They may have signed, until now, what the record lacks.
    pub(crate) fn bar_anew(&mut self, added: KeySet) {
        if !added.is_empty() {
            self.vouched -= &added;
            self.vouched_ahead -= &added;
            self.being_vouched_for -= &added;
            self.arrivals.add(added, self.horizon.anew());
            self.keys_changed = true;
        }
    }

    /// As [`Self::enrol`], for keys that are about to be stored, and which a start may therefore find.
    pub(crate) fn expect(&mut self, keys: &[PublicKeyBytes]) -> Result<(), RecordError> {
        self.enrol(keys)?;
        self.strike_from_note(&(self.ids_of(keys) - self.keyring.ids()))
    }

    /// Drops these keys, if it has them, and returns their history, which is then final. It covers all that they could
    /// have signed before this life or their arrival, since the record may have lost that.
    /// Those who had sealed a batch with one of them vote as singles in that slot.
    pub fn remove_keys(&mut self, keys: &[PublicKeyBytes]) -> Result<Interchange, RemovalError> {
        self.load()?;
        self.unrecorded(&self.ids_of(keys))?;
        self.keep_last_votes(&self.ids_of(keys));
        self.record.set_left_after(keys, true, self.horizon.reached_by_feed())?;
        // That may have shown a shared record to be another one.
        self.catch_up();
        let leaving = self.ids_of(keys);
        let unrecorded = self.unrecorded(&leaving)?;
        self.drop_keys(keys);
        Ok(self.record.export_of(&leaving, &unrecorded, &self.vouched))
    }

    /// The most that these keys may have signed and the record lacks.
    fn unrecorded(&mut self, leaving: &KeySet) -> Result<Vec<(Ceiling, KeySet)>, RemovalError> {
        let mut unrecorded = Vec::new();
        for (lot, horizon) in self.arrivals.lots().chain([(leaving, &mut self.horizon)]) {
            horizon.read_clock();
            if !horizon.has_caught_up() && !lot.is_disjoint(leaving) {
                return Err(RemovalError::NotCaughtUp);
            }
            if horizon.is_far_ahead() && !lot.is_disjoint(leaving) {
                return Err(RemovalError::FarAhead);
            }
            unrecorded.extend(horizon.earlier_lives().map(|ceiling| (ceiling, lot.clone())));
        }
        Ok(unrecorded)
    }

    /// Signs no more with these keys. Returns those that it had.
    pub(crate) fn drop_keys(&mut self, keys: &[PublicKeyBytes]) -> Vec<PublicKeyBytes> {
        if let Some(held) = self.keyring.remove_unnumbered(keys) {
            self.keys_changed |= !held.is_empty();
            return held;
        }
        let leaving = self.ids_of(keys);
        let held = &leaving & self.keyring.ids();
        self.keep_last_votes(&held);
        self.plans.values_mut().for_each(|plan| plan.remove(&leaving));
        self.keyring.remove(&leaving);
        self.shared -= &leaving;
        self.being_vouched_for -= &leaving;
        self.keys_changed |= !held.is_empty();
        // Keys must be able to leave a signer whose disk has failed. The next sync then carries this.
        let _ = self.strike_from_note(&leaving);
        self.names_of(&held)
    }

    /// Whether a change of so many keys would now keep votes waiting: this slot's, or the next one's though an earlier moment
    /// in a slot would not.
    pub(crate) fn would_delay_votes(&self, keys: usize) -> bool {
        let (now, length, takes) = ((self.clock)(), self.spec.slot_duration(), PER_KEY.mul_f64(keys as f64));
        let Some(slot) = self.spec.slot_at(now).filter(|_| takes > length.mul_f64(BRIEF)) else {
            return false;
        };
        let is_due = self.plans.get(&slot).is_some_and(|plan| !plan.is_cast && !plan.on_duty.is_empty());
        is_due || now + takes.min(length / 2) > self.spec.slot_start(slot + 1)
    }

    /// Whether removing these keys now would turn many votes that are sealed, and yet to be cast, into singles.
    /// That is so from the sealing of a slot until its vote. On a beacon chain, votes then need their aggregators too,
    /// and those of the last life their repeat.
    pub fn removal_is_costly(&self, keys: &[PublicKeyBytes]) -> bool {
        let (leaving, current) = (self.ids_of(keys), self.spec.slot_at((self.clock)()).unwrap_or_default());
        let singles = self.plans.range(current..).flat_map(|(slot, plan)| {
            let batches = plan.groups.iter().filter_map(|group| Some(&group.batch.as_ref()?.keys));
            let is_cast = |batch: &KeySet| self.record.votes(*slot).any(|(_, voted)| batch.is_subset(voted));
            let broken = batches.filter(|batch| !batch.is_disjoint(&leaving));
            broken.filter(move |batch| !is_cast(batch)).map(|batch| batch.difference_len(&leaving))
        });
        let mut earlier = Slot::range(
            current.saturating_sub(self.spec.slots_per_epoch)
                ..self.horizon.first_slot().min(current.saturating_add(1)),
        );
        singles.sum::<u64>() > FEW_SINGLES as u64
            || self.awaits_aggregate(keys)
            || self.spec.feed == FeedKind::Beacon
                && !self.has_repeated
                && earlier.any(|slot| self.has_voted(slot, &leaving))
    }

    /// Whether one of these keys has a vote in the running slot that is yet to be aggregated for a beacon chain.
    pub(crate) fn awaits_aggregate(&self, keys: &[PublicKeyBytes]) -> bool {
        let current = self.spec.slot_at((self.clock)()).unwrap_or_default();
        self.spec.feed == FeedKind::Beacon
            && self.unaggregated().contains(&current)
            && self.has_voted(current, &self.ids_of(keys))
    }

    fn has_voted(&self, slot: Slot, any: &KeySet) -> bool {
        self.record.votes(slot).any(|(_, keys)| !keys.is_disjoint(any))
    }

    /// Those of these keys for which nothing in the record explains this `sign` in an epoch.
    pub(crate) fn unexplained(
        &self,
        sign: Sign,
        epoch: Epoch,
        keys: &[PublicKeyBytes],
    ) -> Vec<PublicKeyBytes> {
        let since = if sign == Sign::LiveOrIncluded { epoch.saturating_sub(1) } else { epoch };
        let mut explained = self.record.voted_since(since);
        // On any other chain, only a vote makes a key live.
        if sign != Sign::Voted && self.spec.feed == FeedKind::Beacon {
            explained |= self.record.used_in(&self.spec, epoch);
        }
        self.lacking(keys, &explained)
    }

    /// Those of `keys` that are not in `set`. One that the record does not know is in none.
    pub(crate) fn lacking(&self, keys: &[PublicKeyBytes], set: &KeySet) -> Vec<PublicKeyBytes> {
        keys.iter().copied().filter(|key| self.record.id_of(key).is_none_or(|id| !set.contains(id))).collect()
    }

    pub(crate) fn names_of(&self, keys: &KeySet) -> Vec<PublicKeyBytes> {
        keys.iter().filter_map(|key| self.record.name_of(key)).collect()
    }

    /// It leaves out the keys that the record does not know, which are all until that has been read.
    pub(crate) fn ids_of(&self, keys: &[PublicKeyBytes]) -> KeySet {
        keys.iter().filter_map(|key| self.record.id_of(key)).collect()
    }

    /// The keys that it holds.
    pub fn public_keys(&self) -> impl Iterator<Item = &S::Public> {
        self.keyring.public_keys()
    }
}
