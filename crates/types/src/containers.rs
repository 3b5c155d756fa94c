//! Electra's and EIP-8243's containers: SSZ through `ssz::{Encode, Decode}`, Beacon API JSON through serde.
//!
//! Indices are 64 bits wide here, as on the wire. Decoding checks the shape only, and no signature or range.

use serde::{Deserialize, Serialize};
use serde_utils::quoted_u64;
use ssz_derive::{Decode, Encode};
use tree_hash_derive::TreeHash;

use crate::{AttestationData, Bitlist, SignatureBytes, Slot};

/// One validator's signed vote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SingleAttestation {
    /// The voter's committee in this slot.
    #[serde(with = "quoted_u64")]
    pub committee_index: u64,
    /// The voter.
    #[serde(with = "quoted_u64")]
    pub attester_index: u64,
    /// The value.
    pub data: AttestationData,
    /// Over [`crate::Spec::vote_root`].
    pub signature: SignatureBytes,
}

/// What a validator signs to name its batcher for one duty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode, TreeHash)]
pub struct BatchSealPreimage {
    /// The duty's slot.
    #[serde(with = "quoted_u64")]
    pub slot: Slot,
    /// The duty's committee.
    #[serde(with = "quoted_u64")]
    pub committee_index: u64,
    /// The batcher's validator index.
    #[serde(with = "quoted_u64")]
    pub batcher: u64,
}

/// Co-located votes, summed by the batcher that all of them sealed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct BatchAttestation {
    /// The members' committee in this slot.
    #[serde(with = "quoted_u64")]
    pub committee_index: u64,
    /// The members, by position in the committee.
    pub aggregation_bits: Bitlist,
    /// The value.
    pub data: AttestationData,
    /// The members' votes, summed.
    pub signature: SignatureBytes,
    /// The batcher's validator index.
    #[serde(with = "quoted_u64")]
    pub batcher: u64,
    /// The members' signatures over [`crate::Spec::seal_root`], summed.
    pub batch_seal: SignatureBytes,
    /// The batcher's signature over [`crate::Spec::membership_root`].
    pub batcher_signature: SignatureBytes,
}

/// What EIP-8243 gossips: an SSZ union.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[ssz(enum_behaviour = "union")]
#[expect(clippy::large_enum_variant, reason = "decoded, taken apart and dropped; never stored in bulk")]
pub enum WireAttestation {
    /// Selector `0x00`.
    Single(SingleAttestation),
    /// Selector `0x01`.
    Batch(BatchAttestation),
}
