//! The aggregate that goes into a block.

use serde::{Deserialize, Serialize};
use ssz::{Decode, DecodeError, Encode};

use crate::{AttestationData, Bitlist, SignatureBytes, Spec};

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
