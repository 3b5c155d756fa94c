//! The keys that one signer holds.

use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::watch;
use types::{Hash256, ValidatorIndex};

use crate::record::{KeyId, KeySet, Record};
use crate::{Key, Scheme};

pub(crate) struct Keyring<S: Scheme> {
    pub scheme: S,
    /// Keys that are being watched for elsewhere. They sign nothing but credentials.
    pub watched: watch::Receiver<Vec<Key<S>>>,
    keys: Vec<Key<S>>,
    /// Each key's number in the record, once that has been read.
    ids: Vec<KeyId>,
    /// Places in `keys`.
    validators: FxHashMap<ValidatorIndex, usize>,
    unidentified: Vec<usize>,
}

impl<S: Scheme> Keyring<S> {
    pub(crate) fn new(scheme: S, mut keys: Vec<Key<S>>) -> Self {
        let mut seen = FxHashSet::default();
        keys.retain(|key| seen.insert(S::name(key.public())));
        let unidentified = (0..keys.len()).collect();
        Keyring {
            scheme,
            watched: watch::channel(Vec::new()).1,
            keys,
            ids: Vec::new(),
            validators: FxHashMap::default(),
            unidentified,
        }
    }

    pub(crate) fn enrol(&mut self, record: &mut Record) {
        self.ids = self.keys.iter().map(|key| record.enrol(&S::name(key.public()))).collect();
    }

    /// The record must have been read.
    pub(crate) fn add(&mut self, keys: Vec<Key<S>>, record: &mut Record) {
        let mut held = self.ids();
        for key in keys {
            let id = record.enrol(&key.name());
            if held.insert(id) {
                self.unidentified.push(self.keys.len());
                self.keys.push(key);
                self.ids.push(id);
            }
        }
    }

    /// The record must have been read.
    pub(crate) fn remove(&mut self, leaving: &KeySet) {
        let mut new_places = Vec::new();
        for (key, id) in std::mem::take(&mut self.keys).into_iter().zip(std::mem::take(&mut self.ids)) {
            let stays = !leaving.contains(id);
            new_places.push(stays.then_some(self.keys.len()));
            if stays {
                self.keys.push(key);
                self.ids.push(id);
            }
        }
        let follow = |place: &mut usize| new_places[*place].map(|new| *place = new).is_some();
        self.validators.retain(|_, place| follow(place));
        self.unidentified.retain_mut(follow);
    }

    pub(crate) fn ids(&self) -> KeySet {
        KeySet::from_iter(&self.ids)
    }

    pub(crate) fn public_keys(&self) -> impl Iterator<Item = &S::Public> {
        self.keys.iter().map(Key::public)
    }

    pub(crate) fn unidentified(&self) -> impl Iterator<Item = &S::Public> {
        self.unidentified.iter().map(|&place| self.keys[place].public())
    }

    pub(crate) fn identify(&mut self, mut index_of: impl FnMut(&S::Public) -> Option<ValidatorIndex>) {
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

    pub(crate) fn holds(&self, key: KeyId) -> bool {
        self.ids.contains(&key)
    }

    /// The validator that a key is known to be.
    pub(crate) fn validator(&self, key: KeyId) -> Option<ValidatorIndex> {
        self.validators.iter().find(|(_, place)| self.ids[**place] == key).map(|(validator, _)| *validator)
    }

    /// Signs with a key that need not be a validator yet. None if we do not hold it.
    pub(crate) fn sign_root(&self, key: KeyId, root: Hash256) -> Option<S::Signature> {
        let place = self.ids.iter().position(|id| *id == key)?;
        Some(self.scheme.sign(&self.keys[place].secret, &self.scheme.hash(root)))
    }

    /// The validator must be one that has an [`Keyring::id`].
    pub(crate) fn sign(&self, validator: ValidatorIndex, message: &S::Message) -> S::Signature {
        self.scheme.sign(self.secret(validator), message)
    }

    /// The validator must be one that has an [`Keyring::id`].
    pub(crate) fn secret(&self, validator: ValidatorIndex) -> &S::Secret {
        &self.keys[self.validators[&validator]].secret
    }
}
