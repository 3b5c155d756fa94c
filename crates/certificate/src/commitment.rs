//! What the root of a slot's validator set commits to. Prover and verifier share it.

use tree_hash::{TreeHash, merkle_root};
use types::{Bitlist, Hash256, MAX_VALIDATORS, PublicKeyBytes, Slot};

use crate::merkle::hash_pair;
use crate::stake::Stake;

/// Each field closes one way to fake a quorum.
pub(crate) struct Commitment {
    /// Votes from another chain or fork do not count.
    pub(crate) domain: Hash256,
    /// The whole cannot be understated.
    pub(crate) total_stake: Stake,
    /// A validator that did not sign cannot be left off the list of the absent.
    pub(crate) aggregate_pubkey: PublicKeyBytes,
    /// A validator without a duty cannot be named a signer.
    pub(crate) on_duty_root: Hash256,
    /// Nobody's key or stake can be misstated.
    pub(crate) members_root: Hash256,
}

impl Commitment {
    /// With a slot, those on duty in it cannot certify another. A root without one never opens as one that has one, nor
    /// the other way round: each would need a hash that ends in 24 zero bytes.
    pub(crate) fn root(&self, slot: Option<Slot>) -> Hash256 {
        let of_set = [
            self.domain,
            Hash256::right_padding_from(&self.total_stake.0.to_le_bytes()),
            key_root(&self.aggregate_pubkey),
            self.on_duty_root,
            self.members_root,
        ];
        let fields =
            Vec::from_iter(slot.map(|it| it.tree_hash_root()).into_iter().chain(of_set).map(|it| it.0));
        merkle_root(fields.as_flattened(), fields.len())
    }
}

/// The compressed identity: the sum of no keys, or of keys that cancel.
pub(crate) const NO_KEYS: PublicKeyBytes = {
    let mut bytes = [0; 48];
    bytes[0] = 0xc0;
    PublicKeyBytes(bytes)
};

pub(crate) fn leaf(pubkey: &PublicKeyBytes, stake: u64) -> Hash256 {
    hash_pair(&key_root(pubkey), &stake.tree_hash_root())
}

pub(crate) fn on_duty_root(on_duty: &Bitlist) -> Hash256 {
    on_duty.root(MAX_VALIDATORS as usize)
}

fn key_root(PublicKeyBytes(bytes): &PublicKeyBytes) -> Hash256 {
    hash_pair(&Hash256::from_slice(&bytes[..32]), &Hash256::right_padding_from(&bytes[32..]))
}
