//! How a node that is on no roster proves that it runs a validator.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_utils::quoted_u64;
use ssz_derive::{Decode, Encode};

use crate::{MAX_VALIDATORS, SignatureBytes, ValidatorIndex};

/// A validator's word that one node's identity speaks for it. It is of no use to anyone without that identity's secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(deny_unknown_fields)]
pub struct Credential {
    /// Who signed it.
    #[serde(with = "quoted_u64")]
    pub validator_index: u64,
    /// When, in Unix milliseconds. Of two nodes with one validator's credentials, the later has its allowance.
    #[serde(with = "quoted_u64")]
    pub issued_ms: u64,
    /// Over [`Spec::credential_root`](crate::Spec::credential_root).
    pub signature: SignatureBytes,
}

impl Credential {
    /// The length of its SSZ.
    pub const BYTES: usize = 8 + 8 + 96;
    /// Each roster node checks it once in this time, and a node that has lost its validator keeps it no longer.
    pub const LIFETIME: Duration = Duration::from_secs(24 * 3600);
    /// How far a signer's clock may be ahead.
    const MOST_AHEAD: Duration = Duration::from_secs(10);

    /// None if no validator can have its index.
    pub fn validator(&self) -> Option<ValidatorIndex> {
        u32::try_from(self.validator_index).ok().filter(|index| *index < MAX_VALIDATORS).map(ValidatorIndex)
    }

    /// Whether it holds at this Unix time.
    pub fn is_current(&self, now: Duration) -> bool {
        let issued = Duration::from_millis(self.issued_ms);
        issued <= now + Self::MOST_AHEAD && now < issued + Self::LIFETIME
    }
}
