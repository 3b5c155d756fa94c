//! The swap-or-not shuffle, applied to a whole list at once.
//!
//! In one round the spec pairs index `i` with `pivot - i` modulo the length, and swaps the pair if the hash bit
//! of the larger index is set. So a round mirrors the list's two parts, either side of the pivot, under a mask.

use sha2::{Digest, Sha256};
use tree_hash::Hash256;

const ROUNDS: u8 = 90;
/// One hash gives the bits of this many positions.
const BLOCK: usize = 256;

/// Reorders `list` so that place `i` holds what was at `compute_shuffled_index(i, list.len(), seed)`.
pub fn shuffle(list: &mut [u32], seed: &Hash256) {
    if list.len() < 2 {
        return;
    }
    // Moving the items composes the rounds in the opposite order to moving one index.
    for round in (0..ROUNDS).rev() {
        let prefix = Sha256::new().chain_update(seed).chain_update([round]);
        let digest: [u8; 32] = prefix.clone().finalize().into();
        let pivot = u64::from_le_bytes(digest.as_chunks().0[0]) % list.len() as u64;
        let (front, back) = list.split_at_mut(pivot as usize + 1);
        mirror(front, 0, &prefix);
        mirror(back, front.len(), &prefix);
    }
}

/// Swaps each item in the upper half of `part` with its mirror image if its bit is set.
/// `part` begins at position `offset` of the list.
fn mirror(part: &mut [u32], offset: usize, prefix: &Sha256) {
    let (len, half) = (part.len(), part.len() / 2);
    let (lower, upper) = part.split_at_mut(len - half);
    let (mut lower, mut upper) = (&mut lower[..half], upper);
    let mut position = offset + len - half;
    while !upper.is_empty() {
        let bits: [u8; 32] =
            prefix.clone().chain_update(((position / BLOCK) as u32).to_le_bytes()).finalize().into();
        let first = position % BLOCK;
        let count = (BLOCK - first).min(upper.len());
        let (highs, upper_rest) = upper.split_at_mut(count);
        let (lower_rest, lows) = lower.split_at_mut(lower.len() - count);
        // Masks and not branches: the bits are random, and this loop vectorises.
        let masks = spread(&bits);
        for ((high, low), mask) in
            highs.iter_mut().zip(lows.iter_mut().rev()).zip(&masks.as_flattened()[first..])
        {
            let difference = (*high ^ *low) & mask;
            *high ^= difference;
            *low ^= difference;
        }
        (lower, upper, position) = (lower_rest, upper_rest, position + count);
    }
}

/// A word of all ones or all zeros for each bit.
fn spread(bits: &[u8; 32]) -> [[u32; 8]; 32] {
    static MASKS: [[u32; 8]; 256] = {
        let mut masks = [[0; 8]; 256];
        let mut at = 0;
        while at < 256 * 8 {
            masks[at / 8][at % 8] = if (at / 8) >> (at % 8) & 1 == 1 { u32::MAX } else { 0 };
            at += 1;
        }
        masks
    };
    std::array::from_fn(|at| MASKS[usize::from(bits[at])])
}
