//! The keys that one signer holds.

use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::watch;
use types::{Hash256, PublicKeyBytes, ValidatorIndex};

use crate::record::{KeyId, KeySet, Record};
use crate::{Key, Scheme};

pub(crate) struct Keyring<S: Scheme> {
    pub scheme: S,
    /// Keys that are being watched for elsewhere. They sign nothing new but credentials.
    pub watched: watch::Receiver<Vec<Key<S>>>,
    /// Those among `keys` that are there only to finish an earlier life's duties. They do not count as held.
    pub repeating: KeySet,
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
            repeating: KeySet::new(),
            keys,
            ids: Vec::new(),
            validators: FxHashMap::default(),
            unidentified,
        }
    }

    pub(crate) fn enrol(&mut self, record: &mut Record) {
        self.ids = self.keys.iter().map(|key| record.enrol(&S::name(key.public()))).collect();
        let is_known = |key: &&Key<S>| record.id_of(&key.name()).is_some();
        let (held, known) = (self.ids(), self.watched.borrow().iter().filter(is_known).cloned().collect());
        self.add(known, record);
        self.repeating = self.ids() - held;
    }

    /// The record must have been read.
    pub(crate) fn add(&mut self, keys: Vec<Key<S>>, record: &mut Record) {
        let mut present = KeySet::from_iter(&self.ids);
        for key in keys {
            let id = record.enrol(&key.name());
            self.repeating.remove(id);
            if present.insert(id) {
                self.unidentified.push(self.keys.len());
                self.keys.push(key);
                self.ids.push(id);
            }
        }
    }

    /// Removes these keys and returns those that it had, unless the record has been read and they have numbers.
    pub(crate) fn remove_unnumbered(&mut self, leaving: &[PublicKeyBytes]) -> Option<Vec<PublicKeyBytes>> {
        (self.ids.len() < self.keys.len()).then(|| {
            let leaving = FxHashSet::from_iter(leaving);
            let had =
                self.keys.extract_if(.., |key| leaving.contains(&key.name())).map(|key| key.name()).collect();
            (self.validators, self.unidentified) = (FxHashMap::default(), (0..self.keys.len()).collect());
            had
        })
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
        self.repeating -= leaving;
    }

    pub(crate) fn ids(&self) -> KeySet {
        KeySet::from_iter(&self.ids) - &self.repeating
    }

    pub(crate) fn public_keys(&self) -> impl Iterator<Item = &S::Public> {
        let is_held = |place: usize| self.ids.get(place).is_none_or(|id| !self.repeating.contains(*id));
        self.all_public_keys().enumerate().filter_map(move |(place, key)| is_held(place).then_some(key))
    }

    /// With those that only repeat.
    pub(crate) fn all_public_keys(&self) -> impl Iterator<Item = &S::Public> {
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

    /// Has the keys of these validators identified anew, and gives them. No plan may hold them afterwards.
    pub(crate) fn forget(&mut self, validators: &[ValidatorIndex]) -> KeySet {
        let places = Vec::from_iter(validators.iter().filter_map(|it| self.validators.remove(it)));
        self.unidentified.extend(&places);
        places.into_iter().filter_map(|place| self.ids.get(place)).collect()
    }

    pub(crate) fn validators(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.validators.keys().copied().filter(|validator| !self.only_repeats(*validator))
    }

    /// The validators that these keys are known to be.
    pub(crate) fn validators_of(&self, keys: &KeySet) -> Vec<ValidatorIndex> {
        let is_one = |validator: &ValidatorIndex| self.any_id(*validator).is_some_and(|id| keys.contains(id));
        self.validators.keys().copied().filter(is_one).take(keys.len() as usize).collect()
    }

    fn only_repeats(&self, validator: ValidatorIndex) -> bool {
        self.any_id(validator).is_some_and(|id| self.repeating.contains(id))
    }

    /// None if we do not hold the validator's key, or the record has not been read.
    pub(crate) fn id(&self, validator: ValidatorIndex) -> Option<KeyId> {
        self.id_or_among(validator, &KeySet::new())
    }

    /// The same, but these keys count as held.
    pub(crate) fn id_or_among(&self, validator: ValidatorIndex, repeats: &KeySet) -> Option<KeyId> {
        self.any_id(validator).filter(|id| !self.repeating.contains(*id) || repeats.contains(*id))
    }

    /// The same for any key that it can sign with.
    pub(crate) fn any_id(&self, validator: ValidatorIndex) -> Option<KeyId> {
        self.ids.get(*self.validators.get(&validator)?).copied()
    }

    pub(crate) fn holds(&self, key: KeyId) -> bool {
        self.ids.contains(&key) && !self.repeating.contains(key)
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

    /// The validator must be one that has an [`Keyring::any_id`].
    pub(crate) fn sign(&self, validator: ValidatorIndex, message: &S::Message) -> S::Signature {
        self.scheme.sign(self.secret(validator), message)
    }

    /// The validator must be one that has an [`Keyring::any_id`].
    pub(crate) fn secret(&self, validator: ValidatorIndex) -> &S::Secret {
        &self.keys[self.validators[&validator]].secret
    }
}
