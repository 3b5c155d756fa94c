//! What a signer asks its node about its own keys: the watch, whether they vote elsewhere, and a vouch, whether the record
//! has lost a vote.

use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use types::{Epoch, PublicKeyBytes};

/// How long a node looks for [signs](Lookout::signs). It then gives what it has.
pub const LOOK_FOR: Duration = Duration::from_secs(2);
/// The same for a beacon chain's epoch before the last, whose blocks and committees it must fetch.
pub const LOOK_BACK_FOR: Duration = Duration::from_secs(12);

/// What shows that a key was in use in an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sign {
    /// Its vote is in an aggregate or a block.
    Voted,
    /// A beacon node calls it live, which it does for a block or an aggregate too.
    Live,
    /// The same, but it may also mean that a block holds the key's vote of the epoch before.
    LiveOrIncluded,
}

/// Keys with the same sign.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seen {
    /// What shows them.
    pub sign: Sign,
    /// In any order.
    pub keys: Vec<PublicKeyBytes>,
}

/// What a node has found of some keys in an epoch. This is also its reply to a remote signer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Signs {
    /// The keys with each sign.
    #[serde(rename = "data")]
    pub seen: Vec<Seen>,
    /// Whether it has read all of a beacon chain's blocks that could hold their votes. Older nodes do not say.
    #[serde(default, rename = "complete")]
    pub is_complete: bool,
}

impl Signs {
    /// From a node's answer about [voters](Lookout::voters).
    pub(crate) fn of_voters(voters: Result<Vec<PublicKeyBytes>>) -> Self {
        let is_complete = voters.is_ok();
        Signs { seen: Vec::from_iter(voters.map(|keys| Seen { sign: Sign::Live, keys })), is_complete }
    }
}

/// Why a node cannot tell, if it has no sign of the keys and only has not seen enough. Then another's "none" will do.
/// Any other failure is a doubt, which no other node can lift.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Blind(pub String);

/// The node, as a signer sees it.
pub trait Lookout: Send + Sync {
    /// Some of `keys` that voted in an epoch that has just ended, or why the node cannot tell. Only an empty list is complete.
    fn voters(
        &self,
        epoch: Epoch,
        keys: &[PublicKeyBytes],
    ) -> impl Future<Output = Result<Vec<PublicKeyBytes>>> + Send;

    /// Whatever shows any of `keys` in an epoch, which may still be running. It waits for nothing that hangs.
    fn signs(&self, epoch: Epoch, keys: &[PublicKeyBytes]) -> impl Future<Output = Signs> + Send {
        async move { Signs::of_voters(self.voters(epoch, keys).await) }
    }
}
