//! Adding and removing a running signer's keys, and moving their history.

use types::PublicKeyBytes;

use crate::interchange::{ImportError, Interchange};
use crate::record::KeySet;
use crate::{FEW_SINGLES, Key, RecordError, Scheme, Signer};

impl<S: Scheme> Signer<S> {
    /// Adds history to the record, all or nothing, and syncs it.
    pub fn import(&mut self, history: &Interchange) -> Result<(), ImportError> {
        self.load()?;
        self.record.import(history, None)
    }

    /// Takes more keys, which sign nothing new for a slot that they could have signed elsewhere. They have duties
    /// in the slots that are assigned from now on.
    pub fn add_keys(&mut self, keys: Vec<Key<S>>) -> Result<(), RecordError> {
        self.load()?;
        let added = self.keyring.add(keys, &mut self.record);
        if !added.is_empty() {
            self.arrivals.add(added, self.horizon.anew());
            self.keys_changed = true;
        }
        Ok(())
    }

    /// Drops these keys, if it has them, and returns all that the record knows of them, which is then final.
    /// Those who had sealed a batch with one of them vote as singles in that slot.
    pub fn remove_keys(&mut self, keys: &[PublicKeyBytes]) -> Result<Interchange, RecordError> {
        self.load()?;
        let leaving = self.ids_of(keys);
        self.plans.values_mut().for_each(|plan| plan.remove(&leaving));
        self.keyring.remove(&leaving);
        self.shared -= &leaving;
        self.keys_changed = true;
        Ok(self.record.export_of(&leaving))
    }

    /// Whether removing these keys now would turn many votes that are sealed, and yet to be cast, into singles.
    /// That is so from the sealing of a slot until its vote.
    pub fn removal_is_costly(&self, keys: &[PublicKeyBytes]) -> bool {
        let (leaving, current) = (self.ids_of(keys), self.spec.slot_at((self.clock)()).unwrap_or_default());
        let singles = self.plans.range(current..).flat_map(|(slot, plan)| {
            let batches = plan.groups.iter().filter_map(|group| Some(&group.batch.as_ref()?.keys));
            let is_cast = |batch: &KeySet| self.record.votes(*slot).any(|(_, voted)| batch.is_subset(voted));
            let broken = batches.filter(|batch| !batch.is_disjoint(&leaving));
            broken.filter(move |batch| !is_cast(batch)).map(|batch| batch.difference_len(&leaving))
        });
        singles.sum::<u64>() > FEW_SINGLES as u64
    }

    fn ids_of(&self, keys: &[PublicKeyBytes]) -> KeySet {
        keys.iter().filter_map(|key| self.record.id_of(key)).collect()
    }

    /// The keys that it holds.
    pub fn public_keys(&self) -> impl Iterator<Item = &S::Public> {
        self.keyring.public_keys()
    }
}
