//! The aggregate that goes into a block, and how an aggregator hands it to a beacon chain.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use ssz::{Decode, DecodeError, Encode};
use tree_hash::{Hash256, TreeHash, merkle_root};

use crate::{AttestationData, Bitlist, Domain, SignatureBytes, Spec, progressive};

/// How many members of a committee are chosen to aggregate, on average.
const TARGET_AGGREGATORS_PER_COMMITTEE: u64 = 16;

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

    /// The tree hash. Gloas keeps the encoding, and hashes the same fields as a progressive container.
    pub fn root(&self, spec: &Spec) -> Hash256 {
        let fields = |bits: Hash256| {
            let (signature, committees) =
                (merkle_root(&self.signature.0, 0), merkle_root(&self.committee_bits, 0));
            [bits, self.data.tree_hash_root(), signature, committees].map(|root| root.0)
        };
        if spec.has_gloas(self.data.slot) {
            progressive::container_root(&fields(self.aggregation_bits.progressive_root()))
        } else {
            let limit = spec.max_validators_per_committee as usize * spec.max_committees_per_slot();
            merkle_root(fields(self.aggregation_bits.root(limit)).as_flattened(), 0)
        }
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

/// An aggregate, and the proof that its sender was chosen to send one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AggregateAndProof {
    /// The sender's validator index.
    #[serde(with = "serde_utils::quoted_u64")]
    pub aggregator_index: u64,
    /// The votes of its committee.
    pub aggregate: Attestation,
    /// Its signature over [`Spec::selection_root`].
    pub selection_proof: SignatureBytes,
}

/// What a beacon node takes from an aggregator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedAggregateAndProof {
    /// What is signed.
    pub message: AggregateAndProof,
    /// Over [`AggregateAndProof::signing_root`].
    pub signature: SignatureBytes,
}

impl AggregateAndProof {
    /// The consensus spec's `is_aggregator`.
    pub fn is_chosen(selection_proof: &SignatureBytes, committee_size: u32) -> bool {
        let one_in = (u64::from(committee_size) / TARGET_AGGREGATORS_PER_COMMITTEE).max(1);
        let digest = Sha256::digest(selection_proof.0);
        u64::from_le_bytes(std::array::from_fn(|at| digest[at])).is_multiple_of(one_in)
    }

    /// The tree hash.
    pub fn root(&self, spec: &Spec) -> Hash256 {
        let proof = merkle_root(&self.selection_proof.0, 0);
        let fields = [self.aggregator_index.tree_hash_root(), self.aggregate.root(spec), proof];
        merkle_root(fields.map(|root| root.0).as_flattened(), 0)
    }

    /// What its aggregator signs.
    pub fn signing_root(&self, spec: &Spec) -> Hash256 {
        spec.signing_root(self.root(spec), Domain::AggregateAndProof, spec.epoch_of(self.aggregate.data.slot))
    }
}
