//! The swap-or-not shuffle, applied to a whole list at once.
//!
//! In one round the spec pairs index `i` with `pivot - i` modulo the length, and swaps the pair if the hash bit
//! of the larger index is set. So a round mirrors the list's two parts, either side of the pivot, under a mask.

use std::ops::Range;

use sha2::{Digest, Sha256};
use tree_hash::Hash256;

const ROUNDS: u8 = 90;
/// One hash gives the bits of this many positions.
const BLOCK: usize = 256;
/// SHA-256's state before any input.
const INITIAL_STATE: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

/// For each byte, a word of all ones or all zeros for each of its bits.
static MASKS: [[u32; 8]; 256] = {
    let mut masks = [[0; 8]; 256];
    let mut at = 0;
    while at < 256 * 8 {
        masks[at / 8][at % 8] = if (at / 8) >> (at % 8) & 1 == 1 { u32::MAX } else { 0 };
        at += 1;
    }
    masks
};

/// Reorders `list` so that place `i` holds what was at `compute_shuffled_index(i, list.len(), seed)`.
pub fn shuffle(list: &mut [u32], seed: &Hash256) {
    if list.len() < 2 {
        return;
    }
    // Moving the items composes the rounds in the opposite order to moving one index.
    for round in (0..ROUNDS).rev() {
        let digest: [u8; 32] = Sha256::new().chain_update(seed).chain_update([round]).finalize().into();
        let pivot = u64::from_le_bytes(digest.as_chunks().0[0]) % list.len() as u64;
        let (front, back) = list.split_at_mut(pivot as usize + 1);
        mirror(front, 0, seed, round);
        mirror(back, front.len(), seed, round);
    }
}

/// Swaps each item in the upper half of `part` with its mirror image if its bit is set.
/// `part` begins at position `offset` of the list.
fn mirror(part: &mut [u32], offset: usize, seed: &Hash256, round: u8) {
    let (len, half) = (part.len(), part.len() / 2);
    let (first, end) = (offset + len - half, offset + len);
    let hashes = hashes(seed, round, first / BLOCK..end.div_ceil(BLOCK));
    let bytes = &hashes.as_flattened()[first % BLOCK / 8..];
    let (lower, upper) = part.split_at_mut(len - half);

    // The items before the next whole byte of bits, those of whole bytes, and the rest.
    let ragged = (first.next_multiple_of(8) - first).min(half);
    let (highs, upper) = upper.split_at_mut(ragged);
    let (lower, lows) = lower[..half].split_at_mut(half - ragged);
    let mut masks = bytes.iter().map(|byte| &MASKS[usize::from(*byte)]);
    if ragged > 0 {
        swap(highs, lows, &masks.next().expect("every position has a bit")[first % 8..]);
    }
    let ((upper, highs), (lows, lower)) = (upper.as_chunks_mut::<8>(), lower.as_rchunks_mut::<8>());
    swap_eights(upper, lower, &bytes[usize::from(ragged > 0)..]);
    if let Some(masks) = masks.nth(upper.len()) {
        swap(highs, lows, masks);
    }
}

/// Eight pairs for each byte of bits.
fn swap_eights(upper: &mut [[u32; 8]], lower: &mut [[u32; 8]], bytes: &[u8]) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[expect(unsafe_code, reason = "the processor has the instructions")]
        return unsafe { swap_eights_by_avx2(upper, lower, bytes) };
    }
    for ((highs, lows), byte) in upper.iter_mut().zip(lower.iter_mut().rev()).zip(bytes) {
        swap(highs, lows, &MASKS[usize::from(*byte)]);
    }
}

/// Written out, since the compiler does not find it.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn swap_eights_by_avx2(upper: &mut [[u32; 8]], lower: &mut [[u32; 8]], bytes: &[u8]) {
    use std::arch::x86_64::{_mm256_blendv_epi8, _mm256_permutevar8x32_epi32};

    use bytemuck::cast;

    let mirrored = |items| _mm256_permutevar8x32_epi32(items, cast([7_u32, 6, 5, 4, 3, 2, 1, 0]));
    for ((highs, lows), byte) in upper.iter_mut().zip(lower.iter_mut().rev()).zip(bytes) {
        let (high, low, mask) = (cast(*highs), mirrored(cast(*lows)), cast(MASKS[usize::from(*byte)]));
        *highs = cast(_mm256_blendv_epi8(high, low, mask));
        *lows = cast(mirrored(_mm256_blendv_epi8(low, high, mask)));
    }
}

/// Masks and not branches: the bits are random.
#[inline(always)]
fn swap(highs: &mut [u32], lows: &mut [u32], masks: &[u32]) {
    for ((high, low), mask) in highs.iter_mut().zip(lows.iter_mut().rev()).zip(masks) {
        let difference = (*high ^ *low) & mask;
        *high ^= difference;
        *low ^= difference;
    }
}

/// The SHA-256 of `seed`, `round` and each block's number.
///
/// Padding each input here, and all of them before the first is hashed, is quicker than using a hasher.
fn hashes(seed: &Hash256, round: u8, blocks: Range<usize>) -> Vec<[u8; 32]> {
    let mut input = [0; 64];
    input[..32].copy_from_slice(seed.as_slice());
    (input[32], input[37]) = (round, 0x80);
    input[56..].copy_from_slice(&(37_u64 * 8).to_be_bytes());
    let mut inputs = vec![input; blocks.len()];
    for (input, block) in inputs.iter_mut().zip(blocks) {
        input[33..37].copy_from_slice(&(block as u32).to_le_bytes());
    }
    let mut states = vec![INITIAL_STATE; inputs.len()];
    for (state, input) in states.iter_mut().zip(inputs) {
        sha2::compress256(state, &[input.into()]);
    }
    states.into_iter().map(|state| bytemuck::cast(state.map(u32::to_be))).collect()
}
