//! How a key asks to enter the registry.

use bls::{ProvenKey, SecretKey};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use serde_utils::quoted_u64::MaybeQuoted;
use types::{PublicKeyBytes, SignatureBytes};

/// A public key with its proof of possession. A deposits file is a JSON list of these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Deposit {
    /// The key.
    pub pubkey: PublicKeyBytes,
    /// Its signature over itself, under the scheme's tag for proofs.
    pub proof_of_possession: SignatureBytes,
    /// What its votes weigh; 1 if none is given. The proof does not cover it, so it is the chain's to set.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stake: Option<MaybeQuoted<u64>>,
}

impl Deposit {
    /// The deposit of this secret's key.
    pub fn new(secret: &SecretKey) -> Self {
        Self {
            pubkey: secret.public_key().into(),
            proof_of_possession: secret.prove_possession().into(),
            stake: None,
        }
    }

    /// Validates the key and checks its proof.
    pub fn check(&self) -> Result<ProvenKey, bls::Error> {
        self.pubkey.decode()?.check_possession(&self.proof_of_possession.decode()?)
    }

    /// Checks all, on all cores. The error has the place of the first that fails.
    pub fn check_all(deposits: &[Deposit]) -> Result<Vec<ProvenKey>, (usize, bls::Error)> {
        let checked: Vec<_> = deposits.par_iter().map(Deposit::check).collect();
        checked.into_iter().enumerate().map(|(at, key)| key.map_err(|error| (at, error))).collect()
    }
}
