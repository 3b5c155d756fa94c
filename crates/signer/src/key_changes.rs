//! Adding and removing a running signer's keys, and moving their history.

use types::PublicKeyBytes;

use crate::interchange::{ImportError, Interchange};
use crate::record::KeySet;
use crate::{Key, RecordError, Scheme, Signer};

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
        let leaving: KeySet = keys.iter().filter_map(|key| self.record.id_of(key)).collect();
        self.plans.values_mut().for_each(|plan| plan.remove(&leaving));
        self.keyring.remove(&leaving);
        self.shared -= &leaving;
        self.keys_changed = true;
        Ok(self.record.export_of(&leaving))
    }

    /// The keys that it holds.
    pub fn public_keys(&self) -> impl Iterator<Item = &S::Public> {
        self.keyring.public_keys()
    }
}
