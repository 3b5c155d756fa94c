//! The boot hash: 32 bytes that fix a network file, its key table and the chain's changes up to some epoch.

use serde::{Deserialize, Serialize};
use serde_utils::quoted_u64;
use sha2::{Digest, Sha256};
use tree_hash::Hash256;

use crate::Network;

/// What a boot hash stands for. With it a newcomer knows each file's digest before it downloads that file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The network file's [digest](Network::digest). That file has the key table's.
    pub network: Hash256,
    /// None at genesis, and where the feed is not external.
    pub changes: Option<LogPrefix>,
}

/// The log of an external chain's changes, up to the end of one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPrefix {
    /// Its length.
    #[serde(with = "quoted_u64")]
    pub bytes: u64,
    /// The hash of those bytes.
    pub sha256: Hash256,
}

impl Manifest {
    /// That of a network file alone.
    pub fn of(network: &Network) -> Self {
        Self { network: network.digest(), changes: None }
    }

    /// The boot hash. With no changes, it is the network file's digest.
    pub fn hash(&self) -> Hash256 {
        let Some(LogPrefix { bytes, sha256 }) = self.changes else { return self.network };
        let hash = Sha256::new().chain_update(self.network).chain_update(bytes.to_le_bytes());
        Hash256::new(hash.chain_update(sha256).finalize().into())
    }
}
