//! The forks that follow a chain's genesis. Each changes the version that signatures are made under.

use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};

use alloy_primitives::FixedBytes;
use serde::{Deserialize, Serialize};

use crate::{Deadlines, Epoch};

/// Ethereum's forks whose votes and aggregates this version knows.
pub const KNOWN_FORKS: [&str; 3] = ["electra", "fulu", "gloas"];

/// Four bytes that are part of every signing domain.
pub type ForkVersion = FixedBytes<4>;

/// One `[[chain.fork]]` of a network file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fork {
    /// As in the Beacon API's `Eth-Consensus-Version` header, such as `fulu`.
    pub name: String,
    /// Its first epoch.
    pub epoch: Epoch,
    /// What is signed under from then on.
    pub version: ForkVersion,
    /// The slot's deadlines until the next fork. Thirds, if left out.
    #[serde(default, skip_serializing_if = "Deadlines::are_thirds")]
    pub deadlines: Deadlines,
}

/// Forks in order of epoch.
///
/// Clones share one list. A chain schedules forks while its nodes run, and when one part of a process
/// [learns](Self::replace) of one, the signer and the verifier must both follow.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Fork>", into = "Vec<Fork>")]
pub struct Forks {
    list: Arc<RwLock<Vec<Fork>>>,
    /// Each list that it has replaced, the latest last.
    earlier: Arc<RwLock<Vec<Replaced>>>,
}

/// A list, and the [edition](Forks::edition) that last had it.
type Replaced = (Vec<Fork>, u64);

impl Forks {
    /// The last fork that has begun by `epoch`.
    pub fn at(&self, epoch: Epoch) -> Option<Fork> {
        self.read().iter().rfind(|fork| fork.epoch <= epoch).cloned()
    }

    /// Whether the fork of this name has begun by `epoch`. Later forks keep its rules.
    pub fn has_begun(&self, name: &str, epoch: Epoch) -> bool {
        self.read().iter().any(|fork| fork.name == name && fork.epoch <= epoch)
    }

    /// All of them.
    pub fn to_vec(&self) -> Vec<Fork> {
        self.read().clone()
    }

    /// Whether the chain never leaves its first version.
    pub fn is_empty(&self) -> bool {
        self.read().is_empty()
    }

    /// Takes the chain's latest schedule, here and in every clone. Forks of one epoch keep their order.
    pub fn replace(&self, mut forks: Vec<Fork>) {
        forks.sort_by_key(|fork| fork.epoch);
        let mut earlier = self.earlier.write().unwrap_or_else(PoisonError::into_inner);
        let before =
            std::mem::replace(&mut *self.list.write().unwrap_or_else(PoisonError::into_inner), forks);
        let edition = next_edition(&earlier);
        earlier.retain(|(list, _)| *list != before);
        earlier.push((before, edition));
    }

    /// How often it has been replaced.
    pub fn edition(&self) -> u64 {
        next_edition(&self.replaced())
    }

    /// Whether that edition or a later one gave `epoch` another version than it has now, however briefly.
    pub fn has_turned_since(&self, edition: u64, epoch: Epoch) -> bool {
        let version = |list: &[Fork]| list.iter().rfind(|fork| fork.epoch <= epoch).map(|fork| fork.version);
        let replaced = self.replaced();
        replaced.iter().any(|(list, last)| *last >= edition && version(list) != version(&self.read()))
    }

    /// The fork of this date and version, if an earlier schedule had it.
    pub fn earlier(&self, epoch: Epoch, version: ForkVersion) -> Option<Fork> {
        let replaced = self.replaced();
        replaced
            .iter()
            .flat_map(|(list, _)| list)
            .rfind(|it| (it.epoch, it.version) == (epoch, version))
            .cloned()
    }

    /// Those of this schedule, and then those of earlier ones.
    pub(crate) fn ever(&self) -> Vec<Fork> {
        let mut all = self.to_vec();
        all.extend(self.replaced().iter().flat_map(|(list, _)| list).cloned());
        all
    }

    fn replaced(&self) -> RwLockReadGuard<'_, Vec<Replaced>> {
        self.earlier.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn read(&self) -> RwLockReadGuard<'_, Vec<Fork>> {
        self.list.read().unwrap_or_else(PoisonError::into_inner)
    }
}

fn next_edition(replaced: &[Replaced]) -> u64 {
    replaced.last().map_or(0, |(_, edition)| edition + 1)
}

impl From<Vec<Fork>> for Forks {
    fn from(list: Vec<Fork>) -> Self {
        let forks = Self::default();
        forks.replace(list);
        forks
    }
}

impl From<Forks> for Vec<Fork> {
    fn from(forks: Forks) -> Self {
        forks.to_vec()
    }
}

impl PartialEq for Forks {
    fn eq(&self, other: &Self) -> bool {
        self.to_vec() == other.to_vec()
    }
}

impl Eq for Forks {}
