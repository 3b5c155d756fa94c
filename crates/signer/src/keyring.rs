//! The keys that one signer holds.

use bls::{PublicKey, SecretKey};
use rustc_hash::{FxHashMap, FxHashSet};
use types::ValidatorIndex;

use crate::Key;
use crate::record::{KeyId, Record};

#[derive(Debug)]
pub(crate) struct Keyring {
    keys: Vec<Key>,
    /// Each key's number in the record, once that has been read.
    ids: Vec<KeyId>,
    /// Places in `keys`.
    validators: FxHashMap<ValidatorIndex, usize>,
    unidentified: Vec<usize>,
}

impl Keyring {
    pub(crate) fn new(mut keys: Vec<Key>) -> Self {
        let mut seen = FxHashSet::default();
        keys.retain(|key| seen.insert(key.public().to_bytes()));
        let unidentified = (0..keys.len()).collect();
        Keyring { keys, ids: Vec::new(), validators: FxHashMap::default(), unidentified }
    }

    pub(crate) fn enrol(&mut self, record: &mut Record) {
        self.ids = self.keys.iter().map(|key| record.enrol(&key.public().into())).collect();
    }

    pub(crate) fn unidentified(&self) -> impl Iterator<Item = &PublicKey> {
        self.unidentified.iter().map(|&place| self.keys[place].public())
    }

    pub(crate) fn identify(&mut self, mut index_of: impl FnMut(&PublicKey) -> Option<ValidatorIndex>) {
        self.unidentified.retain(|&place| match index_of(self.keys[place].public()) {
            Some(validator) => *self.validators.entry(validator).or_insert(place) != place,
            None => true,
        });
    }

    pub(crate) fn validators(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.validators.keys().copied()
    }

    /// None if we do not hold the validator's key, or the record has not been read.
    pub(crate) fn id(&self, validator: ValidatorIndex) -> Option<KeyId> {
        self.ids.get(*self.validators.get(&validator)?).copied()
    }

    /// The validator must be one that has an [`Keyring::id`].
    pub(crate) fn secret(&self, validator: ValidatorIndex) -> &SecretKey {
        &self.keys[self.validators[&validator]].secret
    }
}
