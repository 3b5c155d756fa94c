//! Whether a key has left a shared record. Whatever signs, exports, imports or reports asks [`Record::left`].

use std::time::SystemTime;

use types::PublicKeyBytes;

use crate::Refusal;
use crate::record::{KeyId, KeySet, Record, RecordError};

impl Record {
    /// The keys that sign nothing new of any kind, whoever holds them. A record of one signer's own has none.
    pub(crate) fn left(&self) -> &KeySet {
        &self.history.left
    }

    /// The same for one key.
    pub(crate) fn may_sign(&self, key: KeyId) -> Result<(), Refusal> {
        if self.left().contains(key) { Err(Refusal::Left) } else { Ok(()) }
    }

    /// Whether it is so of the key with this name.
    pub(crate) fn has_left(&self, key: &PublicKeyBytes) -> bool {
        self.id_of(key).is_some_and(|key| self.left().contains(key))
    }

    /// False if there are no keys.
    pub(crate) fn have_all_left(&self, keys: &KeySet) -> bool {
        !keys.is_empty() && keys.is_subset(self.left())
    }

    /// Stops every signer of a shared record from signing anything new with these keys, so that their history is final.
    /// With `has_left` false, lets them again. A record of one signer's own needs neither.
    pub fn set_left(&mut self, keys: &[PublicKeyBytes], has_left: bool) -> Result<(), RecordError> {
        self.agreed(|record| {
            let keys = KeySet::from_iter(keys.iter().filter_map(|key| record.id_of(key)));
            let Some(replica) = record.replica.as_mut().filter(|_| !keys.is_empty()) else { return Ok(()) };
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            // Even if the store says so already. Our copy may be old, and another signer may remember otherwise.
            replica.new_moves = Some(replica.moves.with(&keys, has_left, now));
            record.sync()
        })
    }
}
