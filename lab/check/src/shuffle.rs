//! Ethereum's swap-or-not shuffle, written from the specification.

use rayon::prelude::*;
use sha2::{Digest, Sha256};

use crate::record::Root;

const ROUNDS: u8 = 90;

/// The list whose `i`th entry is the specification's `compute_shuffled_index(i, count, seed)`.
pub(crate) fn shuffled(count: u32, seed: &Root) -> Vec<u32> {
    let count = count as usize;
    let mut list: Vec<u32> = (0..count as u32).collect();
    if count == 0 {
        return list;
    }
    let rounds: Vec<_> = (0..ROUNDS).into_par_iter().map(|round| Round::new(seed, round, count)).collect();
    // Each round is its own inverse, so applying them to the list backwards maps each index forwards.
    for round in rounds.iter().rev() {
        // An index is paired with its mirror image about the pivot, and the higher of the two decides.
        for (low, high) in [(0, round.pivot), (round.pivot + 1, count - 1)] {
            for step in 0..(high + 1 - low) / 2 {
                let (left, right) = (low + step, high - step);
                let swap = u32::from(round.bits[right / 8] >> (right % 8) & 1);
                // Without a branch, which the coin would mispredict half the time.
                let difference = (list[left] ^ list[right]) & swap.wrapping_neg();
                list[left] ^= difference;
                list[right] ^= difference;
            }
        }
    }
    list
}

struct Round {
    pivot: usize,
    bits: Vec<u8>,
}

impl Round {
    fn new(seed: &Root, round: u8, count: usize) -> Self {
        let prefix = Sha256::new().chain_update(seed.0).chain_update([round]);
        let hash = prefix.clone().finalize();
        let pivot = u64::from_le_bytes(std::array::from_fn(|byte| hash[byte])) % count as u64;
        let blocks = 0..count.div_ceil(256) as u32;
        let bits = blocks.flat_map(|block| prefix.clone().chain_update(block.to_le_bytes()).finalize());
        Self { pivot: pivot as usize, bits: bits.collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shuffle_matches_the_published_vectors() {
        for (path, text) in crate::vectors::files("shuffling") {
            let (head, mapping) = text.split_once("mapping:").unwrap();
            let seed = hex::decode(&head.split_once("0x").unwrap().1[..64]).unwrap();
            let mapping: Vec<u32> =
                mapping.split(|c: char| !c.is_ascii_digit()).flat_map(str::parse).collect();
            assert_eq!(shuffled(mapping.len() as u32, &Root::padded(&seed)), mapping, "{path:?}");
        }
    }
}
