//! The registry: every validator's key, operator, stake and active epochs.

use std::sync::Arc;

use bls::{ProvenKey, PublicKey};
use types::{Epoch, MAX_VALIDATORS, NodeId, ValidatorIndex};

use crate::joined_keys::JoinedKeys;
use crate::{KeyTable, Validators};

/// Why the registry refused a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what it means")]
pub enum RegistryError {
    #[error("this key is already registered, as validator {0}")]
    Duplicate(ValidatorIndex),
    #[error("there is no validator {0}")]
    Unknown(ValidatorIndex),
    #[error("the registry is full, at {MAX_VALIDATORS} validators")]
    Full,
}

/// The validators of genesis in a mapped table, and those that joined later in memory.
///
/// An index is never reused. To change a registry that others are reading, clone it: the two share all that the change
/// does not touch.
#[derive(Clone, Debug)]
pub struct Registry {
    table: Arc<KeyTable>,
    joined: JoinedKeys,
    validators: Arc<Validators>,
}

impl Registry {
    /// A registry of the keys in `table`.
    ///
    /// # Panics
    /// If `validators` has another count than `table`.
    pub fn new(table: Arc<KeyTable>, validators: Validators) -> Self {
        assert_eq!(table.keys().len(), validators.count() as usize, "one key for each validator");
        Self { table, joined: JoinedKeys::default(), validators: Arc::new(validators) }
    }

    /// The same keys with these validators, if there is one for each.
    pub(crate) fn with_validators(self, validators: Validators) -> Option<Self> {
        (validators.count() == self.count()).then(|| Self { validators: Arc::new(validators), ..self })
    }

    /// Operators, stakes and active epochs.
    pub fn validators(&self) -> &Arc<Validators> {
        &self.validators
    }

    /// How many validators have ever been registered.
    pub fn count(&self) -> u32 {
        self.validators.count()
    }

    /// How many of them are in the table.
    pub fn genesis_count(&self) -> u32 {
        self.table.keys().len() as u32
    }

    /// Goes back to when it had `count` validators, or to genesis if it had more then.
    pub fn truncate(&mut self, count: u32) {
        let count = count.max(self.genesis_count());
        self.joined.truncate((count - self.genesis_count()) as usize);
        Arc::make_mut(&mut self.validators).truncate(count);
    }

    /// A validator's key.
    #[inline]
    pub fn key(&self, validator: ValidatorIndex) -> Option<&PublicKey> {
        self.keys()(validator)
    }

    /// The same for many validators, with the table found only once.
    #[inline]
    pub fn keys<'a>(&'a self) -> impl Fn(ValidatorIndex) -> Option<&'a PublicKey> + Copy {
        let genesis = self.table.keys();
        move |validator| {
            genesis.get(validator.index()).or_else(|| self.joined.get(validator.index() - genesis.len()))
        }
    }

    /// The validator that has this key.
    pub fn index_of(&self, key: &PublicKey) -> Option<ValidatorIndex> {
        let joined = || Some(ValidatorIndex(self.genesis_count() + self.joined.place_of(key)?));
        self.table.index_of(key).or_else(joined)
    }

    /// Adds a validator that votes from epoch `activation` on.
    pub fn add(
        &mut self,
        key: ProvenKey,
        operator: Option<NodeId>,
        activation: Epoch,
    ) -> Result<ValidatorIndex, RegistryError> {
        self.check_new(key.key())?;
        Ok(self.add_checked(*key.key(), operator, activation))
    }

    /// Fails if the key is here already, or there is no room for it.
    pub(crate) fn check_new(&self, key: &PublicKey) -> Result<(), RegistryError> {
        match self.index_of(key) {
            Some(validator) => Err(RegistryError::Duplicate(validator)),
            None if self.count() == MAX_VALIDATORS => Err(RegistryError::Full),
            None => Ok(()),
        }
    }

    /// Adds a key that is known to be proven and new.
    pub(crate) fn add_checked(
        &mut self,
        key: PublicKey,
        operator: Option<NodeId>,
        activation: Epoch,
    ) -> ValidatorIndex {
        self.joined.push(key);
        Arc::make_mut(&mut self.validators).push(operator, activation)
    }

    /// Has `validator` vote no more from epoch `exit` on.
    pub fn exit(&mut self, validator: ValidatorIndex, exit: Epoch) -> Result<(), RegistryError> {
        self.validators_with(validator).map(|validators| validators.set_exit(validator, exit))
    }

    /// Records another operator for `validator`, and so another home.
    pub fn set_operator(
        &mut self,
        validator: ValidatorIndex,
        operator: Option<NodeId>,
    ) -> Result<(), RegistryError> {
        self.validators_with(validator).map(|validators| validators.set_operator(validator, operator))
    }

    /// Has the votes of `validator` weigh this much. Until then they weigh 1.
    pub fn set_stake(&mut self, validator: ValidatorIndex, stake: u64) -> Result<(), RegistryError> {
        self.validators_with(validator).map(|validators| validators.set_stake(validator, stake))
    }

    fn validators_with(&mut self, validator: ValidatorIndex) -> Result<&mut Validators, RegistryError> {
        if validator.0 < self.count() {
            Ok(Arc::make_mut(&mut self.validators))
        } else {
            Err(RegistryError::Unknown(validator))
        }
    }
}
