//! The containers, in SSZ and in JSON as the Beacon API writes it. Decoding checks only their shape.

use serde::{Deserialize, Serialize};
use serde_utils::quoted_u64;
use ssz_derive::{Decode, Encode};
use types::{AttestationData, Bitlist, Hash256, PublicKeyBytes, SignatureBytes};

use crate::stake::{Stake, is_quorum};

/// The votes for one value in one slot, across all committees.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Certificate {
    /// The value.
    pub data: AttestationData,
    /// Bit `i` is validator `i`. The last bit is that of the last validator with a duty in the slot.
    pub signers: Bitlist,
    /// The sum of their votes.
    pub signature: SignatureBytes,
    /// Their stake.
    pub stake: Stake,
    /// The stake of all who have a duty in the slot.
    pub total_stake: Stake,
    /// Only if it was asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Proof>,
}

/// What ties a certificate to the root of its slot's validator set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Proof {
    /// The attesters' domain in the slot, which names the chain and the fork. That of a chain's own values follows from it.
    pub domain: Hash256,
    /// The sum of the keys of all who have a duty.
    pub aggregate_pubkey: PublicKeyBytes,
    /// The tree hash of the bitlist of those validators.
    pub on_duty_root: Hash256,
    /// All signers, or else all who have a duty and are no signers: whichever are fewer. In order of index.
    pub members: Vec<Member>,
    /// The Merkle nodes that they lack, from the leaves up and from left to right.
    pub hashes: Vec<Hash256>,
}

/// A validator that has a duty in the slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Member {
    /// Its validator index.
    #[serde(with = "quoted_u64")]
    pub index: u64,
    /// Its key.
    pub pubkey: PublicKeyBytes,
    /// Its weight.
    #[serde(with = "quoted_u64")]
    pub stake: u64,
}

impl Certificate {
    /// Whether it claims two thirds of the stake. Of a certificate from others, ask [`Self::verify_quorum`].
    pub fn is_quorum(&self) -> bool {
        is_quorum(self.stake, self.total_stake)
    }
}
