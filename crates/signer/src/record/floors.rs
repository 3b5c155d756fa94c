//! History that is [kept with the keys](crate::keys::KeptHistory), and binds whichever record they sign with.
//!
//! A floor only refuses, and raises exports. It is never written to the record and never counts as a vote in it, so it
//! makes no key vouchable: it says nothing of what the key has signed since.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use types::{Epoch, PublicKeyBytes, Slot};

use super::Span;

/// The highest of all that one key has signed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Floor {
    pub vote: Option<Span>,
    pub block: Option<Slot>,
    pub seal: Option<Slot>,
}

impl Floor {
    pub(crate) fn max_each(self, other: Floor) -> Floor {
        Floor {
            vote: self.vote.into_iter().chain(other.vote).reduce(Span::max_each),
            block: self.block.max(other.block),
            seal: self.seal.max(other.seal),
        }
    }

    pub(crate) fn source(self) -> Option<Epoch> {
        self.vote.map(|span| span.source)
    }

    pub(crate) fn target(self) -> Option<Epoch> {
        self.vote.map(|span| span.target)
    }
}

/// Each key's floor, on one network.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Floors(BTreeMap<[u8; 48], Floor>);

impl Floors {
    pub(crate) fn of(&self, key: &PublicKeyBytes) -> Floor {
        self.0.get(&key.0).copied().unwrap_or_default()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (PublicKeyBytes, Floor)> {
        self.0.iter().map(|(key, floor)| (PublicKeyBytes(*key), *floor))
    }
}

impl FromIterator<(PublicKeyBytes, Floor)> for Floors {
    fn from_iter<I: IntoIterator<Item = (PublicKeyBytes, Floor)>>(floors: I) -> Self {
        let mut all = BTreeMap::<_, Floor>::new();
        for (key, floor) in floors {
            all.entry(key.0).and_modify(|old| *old = old.max_each(floor)).or_insert(floor);
        }
        Floors(all)
    }
}
