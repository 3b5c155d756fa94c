//! Electra's and EIP-8243's containers: SSZ through `ssz::{Encode, Decode}`, Beacon API JSON through serde.
//!
//! Indices are 64 bits wide here, as on the wire. Decoding checks the shape only, and no signature or range.

use serde::{Deserialize, Serialize};
use serde_utils::quoted_u64;
use ssz::{Decode, DecodeError, Encode};
use ssz_derive::{Decode, Encode};
use tree_hash::Hash256;
use tree_hash_derive::TreeHash;

use crate::{Bitlist, Epoch, SignatureBytes, Slot, Spec};

/// An epoch and the block at its start.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode, TreeHash,
)]
pub struct Checkpoint {
    /// The epoch.
    #[serde(with = "quoted_u64")]
    pub epoch: Epoch,
    /// The block's root.
    pub root: Hash256,
}

/// A value: what a vote says.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode, TreeHash)]
pub struct AttestationData {
    /// The slot voted in.
    #[serde(with = "quoted_u64")]
    pub slot: Slot,
    /// Always 0 since Electra, so that all committees sign the same bytes.
    #[serde(with = "quoted_u64")]
    pub index: u64,
    /// The head voted for.
    pub beacon_block_root: Hash256,
    /// The latest justified checkpoint.
    pub source: Checkpoint,
    /// The checkpoint of this epoch.
    pub target: Checkpoint,
}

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
    /// Over [`Spec::vote_root`].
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
    /// The members' signatures over [`Spec::seal_root`], summed.
    pub batch_seal: SignatureBytes,
    /// The batcher's signature over [`Spec::membership_root`].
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

/// Electra's on-chain aggregate: one value, and the votes of one or more committees.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// The bits of the committees in `committee_bits`, one after another.
    pub aggregation_bits: Bitlist,
    /// The value.
    pub data: AttestationData,
    /// All the votes, summed.
    pub signature: SignatureBytes,
    /// A bit vector of [`Spec::max_committees_per_slot`] bits.
    #[serde(with = "serde_utils::hex_vec")]
    pub committee_bits: Vec<u8>,
}

impl Attestation {
    /// The offset of the bitlist, the value and the signature come before `committee_bits`.
    const HEAD_LEN: usize = 4 + 128 + 96;

    /// Packs aggregates on one value, given as `(committee, bits, signature)` in order of committee.
    ///
    /// # Panics
    /// If a committee is not one of the network's.
    pub fn pack<'a>(
        spec: &Spec,
        data: AttestationData,
        aggregates: impl IntoIterator<Item = (u32, &'a Bitlist, &'a bls::Signature)>,
    ) -> Self {
        let mut committee_bits = vec![0; spec.max_committees_per_slot().div_ceil(8)];
        let (mut len, mut positions, mut sum) = (0, Vec::new(), bls::Signature::identity());
        for (committee, bits, signature) in aggregates {
            committee_bits[committee as usize / 8] |= 1 << (committee % 8);
            positions.extend(bits.positions().map(|position| len + position));
            len += bits.len();
            sum = sum.plus(signature);
        }
        Self {
            aggregation_bits: Bitlist::from_positions(len, positions),
            data,
            signature: sum.into(),
            committee_bits,
        }
    }

    /// The SSZ encoding. It is written by hand because the size of `committee_bits` is the network's.
    pub fn to_ssz(&self) -> Vec<u8> {
        let mut bytes = ((Self::HEAD_LEN + self.committee_bits.len()) as u32).to_le_bytes().to_vec();
        self.data.ssz_append(&mut bytes);
        self.signature.ssz_append(&mut bytes);
        bytes.extend(&self.committee_bits);
        self.aggregation_bits.ssz_append(&mut bytes);
        bytes
    }

    /// Reads what [`Self::to_ssz`] writes.
    pub fn from_ssz(spec: &Spec, bytes: &[u8]) -> Result<Self, DecodeError> {
        let fixed_len = Self::HEAD_LEN + spec.max_committees_per_slot().div_ceil(8);
        let (fixed, bits) = bytes
            .split_at_checked(fixed_len)
            .ok_or(DecodeError::InvalidByteLength { len: bytes.len(), expected: fixed_len })?;
        let offset = u32::from_ssz_bytes(&fixed[..4])? as usize;
        if offset != fixed_len {
            return Err(DecodeError::OffsetSkipsVariableBytes(offset));
        }
        Ok(Self {
            aggregation_bits: Bitlist::from_ssz_bytes(bits)?,
            data: AttestationData::from_ssz_bytes(&fixed[4..132])?,
            signature: SignatureBytes::from_ssz_bytes(&fixed[132..Self::HEAD_LEN])?,
            committee_bits: fixed[Self::HEAD_LEN..].to_vec(),
        })
    }
}
