//! The swap-or-not shuffle, applied to a whole list at once.
//!
//! In one round the spec pairs index `i` with `pivot - i` modulo the length, and swaps the pair if the hash bit
//! of the larger index is set. So a round mirrors the list's two parts, either side of the pivot, under a mask.
//!
//! The items' first bytes are shuffled apart from their second, and so on. One such plane and the bits of ten rounds
//! fit the second-level cache, which the whole list does not, and a byte that is zero in all items is left out.

mod hashes;
mod swaps;

use std::ops::Range;

use sha2::{Digest, Sha256};
use tree_hash::Hash256;

use self::swaps::{LINE, swap_lines};

const ROUNDS: u8 = 90;
const ROUNDS_AT_ONCE: usize = 10;
/// One hash gives the bits of this many positions.
const BLOCK: usize = 256;

/// One side of the pivot in one round.
struct Side {
    /// Its upper half.
    upper: Range<usize>,
    /// What the two positions of each pair add up to.
    sum: usize,
    /// The place, among all hashes at hand, of the one for its first upper position.
    first_hash: usize,
}

/// Reorders `list` so that place `i` holds what was at `compute_shuffled_index(i, list.len(), seed)`.
pub fn shuffle(list: &mut [u32], seed: &Hash256) {
    let (len, used_bits) = (list.len(), list.iter().fold(0, |all, item| all | item));
    if len < 2 || used_bits == 0 {
        return;
    }
    let (count, stride) = (used_bits.ilog2() as usize / 8 + 1, len.next_multiple_of(LINE));
    let mut room = vec![0; count * stride + LINE];
    let aligned = room.as_ptr().addr().wrapping_neg() % LINE;
    let mut planes = Vec::from_iter(room[aligned..].chunks_exact_mut(stride).take(count));
    for (plane, shift) in planes.iter_mut().zip([0, 8, 16, 24]) {
        plane.iter_mut().zip(&*list).for_each(|(byte, item)| *byte = (item >> shift) as u8);
    }
    // Moving the items composes the rounds in the opposite order to moving one index.
    let rounds = Vec::from_iter((0..ROUNDS).rev());
    let mut hashes = Vec::with_capacity(ROUNDS_AT_ONCE * (len / BLOCK / 2 + 4));
    for rounds in rounds.chunks(ROUNDS_AT_ONCE) {
        let sides = sides(len, seed, rounds, &mut hashes);
        for plane in &mut planes {
            sides.iter().for_each(|side| mirror(plane, side, hashes[side.first_hash..].as_flattened()));
        }
    }
    list.fill(0);
    for (plane, shift) in planes.iter().zip([0, 8, 16, 24]) {
        list.iter_mut().zip(&**plane).for_each(|(item, byte)| *item |= u32::from(*byte) << shift);
    }
}

/// The sides of these rounds, whose bits replace those in `hashes`.
fn sides(len: usize, seed: &Hash256, rounds: &[u8], hashes: &mut Vec<[u8; 32]>) -> Vec<Side> {
    let mut sides = Vec::with_capacity(2 * rounds.len());
    hashes.clear();
    for &round in rounds {
        let digest: [u8; 32] = Sha256::new().chain_update(seed).chain_update([round]).finalize().into();
        let cut = (u64::from_le_bytes(digest.as_chunks().0[0]) % len as u64) as usize + 1;
        for side in [0..cut, cut..len].into_iter().filter(|side| side.len() > 1) {
            let (upper, first_hash) = (side.end - side.len() / 2..side.end, hashes.len());
            hashes::extend(hashes, seed, round, upper.start / BLOCK..upper.end.div_ceil(BLOCK));
            sides.push(Side { upper, sum: side.start + side.end - 1, first_hash });
        }
    }
    sides
}

/// Swaps each byte in the side's upper half with its mirror image if its bit is set.
fn mirror(plane: &mut [u8], Side { upper, sum, .. }: &Side, bits: &[u8]) {
    let bits_from = |position: usize| &bits[(position - upper.start / BLOCK * BLOCK) / 8..];
    let start = upper.start.next_multiple_of(LINE).min(upper.end);
    let whole = start..start + (upper.end - start) / LINE * LINE;
    for at in (upper.start..whole.start).chain(whole.end..upper.end) {
        // A mask and not a branch: the bits are random.
        let mask = (bits_from(at)[0] >> (at % 8) & 1).wrapping_neg();
        let difference = (plane[at] ^ plane[sum - at]) & mask;
        plane[at] ^= difference;
        plane[sum - at] ^= difference;
    }
    if !whole.is_empty() {
        let (lows, highs) = plane[..whole.end].split_at_mut(whole.start);
        let lows = lows[..=sum - whole.start].as_rchunks_mut().1;
        swap_lines(highs.as_chunks_mut().0, lows, bits_from(whole.start).as_chunks().0);
    }
}
