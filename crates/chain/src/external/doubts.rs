//! The held epochs that may be wrong, though no post has contradicted them. A repeat clears one.
//!
//! They are kept on the disk, since a node may restart between the steps of a correction.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use types::Epoch;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Doubts {
    /// They were given before an earlier epoch that could not be compared. If one proves wrong, that began a correction.
    pub(super) overtaken: BTreeSet<Epoch>,
    /// The chain is asked for these.
    pub(super) disputed: BTreeSet<Epoch>,
}

impl Doubts {
    pub(super) fn retain(&mut self, stays: impl Fn(&Epoch) -> bool) {
        self.overtaken.retain(&stays);
        self.disputed.retain(&stays);
    }

    pub(super) fn with(&self, other: &Self) -> Self {
        Self { overtaken: &self.overtaken | &other.overtaken, disputed: &self.disputed | &other.disputed }
    }

    /// Where a correction may have begun that shows only now, at this epoch.
    pub(super) fn first_wrong(&self, epoch: Epoch) -> Option<Epoch> {
        self.overtaken.first().copied().filter(|_| self.overtaken.last() >= Some(&epoch))
    }
}
