//! SSZ's progressive trees (EIP-7916 and EIP-7495), by which Gloas hashes aggregates and payloads. No stable release of `tree_hash` has them.

use sha2::{Digest, Sha256};
use tree_hash::{BYTES_PER_CHUNK, Hash256, merkle_root};

pub(crate) fn hash_pair(left: &Hash256, right: &Hash256) -> Hash256 {
    Hash256::new(Sha256::new().chain_update(left).chain_update(right).finalize().into())
}

/// `merkleize_progressive`: a chain of subtrees of 1, 4, 16 and more chunks, each beside the root of all the later ones.
pub fn root(bytes: &[u8]) -> Hash256 {
    from_subtree(bytes, 1)
}

/// The root of a progressive container that has all its fields, 63 at most, from their roots.
pub fn container_root(fields: &[[u8; BYTES_PER_CHUNK]]) -> Hash256 {
    let active_fields = Hash256::right_padding_from(&((1_u64 << fields.len()) - 1).to_le_bytes());
    hash_pair(&root(fields.as_flattened()), &active_fields)
}

fn from_subtree(bytes: &[u8], chunks: usize) -> Hash256 {
    if bytes.is_empty() {
        return Hash256::ZERO;
    }
    let (first, later) = bytes.split_at(bytes.len().min(chunks * BYTES_PER_CHUNK));
    hash_pair(&merkle_root(first, chunks), &from_subtree(later, 4 * chunks))
}
