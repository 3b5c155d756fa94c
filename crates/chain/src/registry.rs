//! The registry: every validator's key, operator and active epochs.

use std::collections::HashMap;
use std::sync::Arc;

use bls::{ProvenKey, PublicKey};
use types::{Epoch, MAX_VALIDATORS, NodeId, PublicKeyBytes, ValidatorIndex};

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
/// An index is never reused. To change a registry that others are reading, clone it: the table is shared.
#[derive(Clone, Debug)]
pub struct Registry {
    table: Arc<KeyTable>,
    joined: Vec<PublicKey>,
    joined_indices: HashMap<PublicKeyBytes, ValidatorIndex>,
    validators: Arc<Validators>,
}

impl Registry {
    /// A registry of the keys in `table`.
    ///
    /// # Panics
    /// If `validators` has another count than `table`.
    pub fn new(table: Arc<KeyTable>, validators: Validators) -> Self {
        assert_eq!(table.keys().len(), validators.count() as usize, "one key for each validator");
        Self { table, joined: Vec::new(), joined_indices: HashMap::new(), validators: Arc::new(validators) }
    }

    /// Operators and active epochs.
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
        self.joined_indices.retain(|_, validator| validator.0 < count);
        Arc::make_mut(&mut self.validators).truncate(count);
    }

    /// A validator's key.
    #[inline]
    pub fn key(&self, validator: ValidatorIndex) -> Option<&PublicKey> {
        let genesis = self.table.keys();
        genesis.get(validator.index()).or_else(|| self.joined.get(validator.index() - genesis.len()))
    }

    /// The validator that has this key.
    pub fn index_of(&self, key: &PublicKey) -> Option<ValidatorIndex> {
        self.table.index_of(key).or_else(|| self.joined_indices.get(&key.into()).copied())
    }

    /// Adds a validator that votes from epoch `activation` on.
    pub fn add(
        &mut self,
        key: ProvenKey,
        operator: Option<NodeId>,
        activation: Epoch,
    ) -> Result<ValidatorIndex, RegistryError> {
        if let Some(validator) = self.index_of(key.key()) {
            return Err(RegistryError::Duplicate(validator));
        }
        if self.count() == MAX_VALIDATORS {
            return Err(RegistryError::Full);
        }
        let validator = Arc::make_mut(&mut self.validators).push(operator, activation);
        self.joined.push(*key.key());
        self.joined_indices.insert(key.key().into(), validator);
        Ok(validator)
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

    fn validators_with(&mut self, validator: ValidatorIndex) -> Result<&mut Validators, RegistryError> {
        if validator.0 < self.count() {
            Ok(Arc::make_mut(&mut self.validators))
        } else {
            Err(RegistryError::Unknown(validator))
        }
    }
}
