//! The SHA-256 of a seed, a round and a block's number, for many blocks.

use std::ops::Range;

use tree_hash::Hash256;

/// As many as AVX-512 hashes side by side.
const AT_ONCE: usize = 16;

/// SHA-256's state before any input.
const INITIAL_STATE: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

/// Appends the hash of each of `blocks`.
pub(super) fn extend(hashes: &mut Vec<[u8; 32]>, seed: &Hash256, round: u8, blocks: Range<usize>) {
    // Padding the input here is quicker than using a hasher. The block's number goes in bytes 33 to 36.
    let (mut input, end) = ([0; 64], hashes.len() + blocks.len());
    input[..32].copy_from_slice(seed.as_slice());
    (input[32], input[37]) = (round, 0x80);
    input[56..].copy_from_slice(&(37_u64 * 8).to_be_bytes());
    for first in blocks.step_by(AT_ONCE) {
        let count = AT_ONCE.min(end - hashes.len());
        #[cfg(target_arch = "x86_64")]
        if 2 * count > AT_ONCE && is_x86_feature_detected!("avx512bw") {
            #[expect(unsafe_code, reason = "the processor has the instructions")]
            hashes.extend_from_slice(&unsafe { x86::side_by_side(&input, first as u32) }[..count]);
            continue;
        }
        hashes.extend_from_slice(&in_turn(&input, first as u32, count)[..count]);
    }
}

fn in_turn(input: &[u8; 64], first: u32, count: usize) -> [[u8; 32]; AT_ONCE] {
    // All inputs are written before the first is read, or each hash would wait for its stores.
    let (mut inputs, mut states) = ([*input; AT_ONCE], [INITIAL_STATE; AT_ONCE]);
    for (input, block) in inputs.iter_mut().zip(first..) {
        input[33..37].copy_from_slice(&block.to_le_bytes());
    }
    for (state, input) in states.iter_mut().zip(&inputs).take(count) {
        sha2::compress256(state, std::slice::from_ref(input.into()));
    }
    states.map(|state| bytemuck::cast(state.map(u32::to_be)))
}

/// The crate `sha2` hashes only one message at a time.
#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::{
        __m512i, _mm512_add_epi32 as add, _mm512_or_si512 as or, _mm512_permutex2var_epi32,
        _mm512_ror_epi32 as turn, _mm512_set1_epi32, _mm512_shuffle_epi8, _mm512_slli_epi32 as up,
        _mm512_srli_epi32 as down, _mm512_ternarylogic_epi32 as logic,
    };
    use std::array::from_fn;

    use bytemuck::cast;

    use super::{AT_ONCE, INITIAL_STATE};

    /// The truth tables of the standard's three functions.
    const PARITY: i32 = 0x96;
    const CHOICE: i32 = 0xca;
    const MAJORITY: i32 = 0xe8;

    /// The first 32 bits of the fractional parts of the cube roots of the first 64 primes.
    const ROUND_CONSTANTS: [u32; 64] = {
        let (mut constants, mut found, mut number) = ([0; 64], 0, 2_u128);
        while found < 64 {
            let (mut divisor, mut root, mut bit) = (2, 0_u128, 1 << 36);
            while number % divisor != 0 {
                divisor += 1;
            }
            while bit > 0 {
                root += if (root + bit).pow(3) <= number << 96 { bit } else { 0 };
                bit /= 2;
            }
            if divisor == number {
                (constants[found], found) = (root as u32, found + 1);
            }
            number += 1;
        }
        constants
    };

    /// The hashes of `input` with each block's number from `first` on.
    #[target_feature(enable = "avx512bw")]
    pub(super) fn side_by_side(input: &[u8; 64], first: u32) -> [[u8; 32]; AT_ONCE] {
        let all = |word: u32| _mm512_set1_epi32(word as i32);
        let swapped =
            |words| _mm512_shuffle_epi8(words, cast(from_fn::<u8, 64, _>(|at| (at as u8 % 16) ^ 3)));
        let (mut w, mut state) = ([all(0); 16], [all(0); 8]);
        w.iter_mut()
            .zip(input.as_chunks().0)
            .for_each(|(word, bytes)| *word = all(u32::from_be_bytes(*bytes)));
        state.iter_mut().zip(INITIAL_STATE).for_each(|(word, initial)| *word = all(initial));
        let blocks = swapped(add(all(first), cast(from_fn::<u32, 16, _>(|lane| lane as u32))));
        (w[8], w[9]) = (or(w[8], down::<8>(blocks)), or(w[9], up::<24>(blocks)));

        // Written out, so that the words stay in registers.
        macro_rules! steps {
            ($base:expr, $($at:literal)*) => { $({
                if $base > 0 {
                    let (x, y) = (w[($at + 1) % 16], w[($at + 14) % 16]);
                    let x = logic::<PARITY>(turn::<7>(x), turn::<18>(x), down::<3>(x));
                    let y = logic::<PARITY>(turn::<17>(y), turn::<19>(y), down::<10>(y));
                    w[$at] = add(add(w[$at], w[($at + 9) % 16]), add(x, y));
                }
                let [a, b, c, d, e, f, g, h] = state;
                let of_e = logic::<PARITY>(turn::<6>(e), turn::<11>(e), turn::<25>(e));
                let of_a = logic::<PARITY>(turn::<2>(a), turn::<13>(a), turn::<22>(a));
                let known = add(h, add(w[$at], all(ROUND_CONSTANTS[$base + $at])));
                let one = add(add(known, logic::<CHOICE>(e, f, g)), of_e);
                state = [add(one, add(of_a, logic::<MAJORITY>(a, b, c))), a, b, c, add(d, one), e, f, g];
            })* };
        }
        for base in [0, 16, 32, 48] {
            steps!(base, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
        }
        state
            .iter_mut()
            .zip(INITIAL_STATE)
            .for_each(|(word, initial)| *word = swapped(add(*word, all(initial))));

        // Three perfect shuffles of 128 words bring each hash's eight together.
        let halves: [__m512i; 2] = cast(from_fn::<u32, 32, _>(|at| (at / 2 + at % 2 * 16) as u32));
        for _ in 0..3 {
            let old = state;
            for (at, words) in state.iter_mut().enumerate() {
                *words = _mm512_permutex2var_epi32(old[at / 2], halves[at % 2], old[4 + at / 2]);
            }
        }
        cast(state)
    }
}

#[cfg(test)]
mod tests {
    use sha2::{Digest, Sha256};

    use super::*;

    #[test]
    fn any_run_of_blocks_is_hashed_as_by_the_library() {
        let seed = Hash256::from(std::array::from_fn(|at| 7 * at as u8));
        for (first, count) in
            [0, 250, 0xfff8, 0xfe_fff9].into_iter().flat_map(|it| (0..42).map(move |count| (it, count)))
        {
            let hash = |block: usize| -> [u8; 32] {
                Sha256::digest([&seed[..], &[89], &(block as u32).to_le_bytes()].concat()).into()
            };
            let mut hashes = vec![[1; 32]];
            extend(&mut hashes, &seed, 89, first..first + count);
            assert_eq!(hashes[1..], Vec::from_iter((first..first + count).map(hash)));
        }
    }
}
