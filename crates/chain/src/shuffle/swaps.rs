//! Swapping a cache line of bytes with its mirror image, under a bit for each.
#![cfg_attr(
    target_arch = "x86_64",
    expect(unsafe_code, reason = "each call follows a test for its instructions")
)]

pub(super) const LINE: usize = 64;

type Line = [u8; LINE];
type Bits = [u8; LINE / 8];

/// Pairs the first byte of `highs` with the last of `lows`, and so on, and swaps the pairs whose bit is set.
pub(super) fn swap_lines(highs: &mut [Line], lows: &mut [Line], bits: &[Bits]) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512vbmi") {
        return unsafe { x86::by_avx512(highs, lows, bits) };
    } else if is_x86_feature_detected!("avx2") {
        return unsafe { x86::by_avx2(highs, lows, bits) };
    }
    by_words(highs, lows, bits);
}

fn by_words(highs: &mut [Line], lows: &mut [Line], bits: &[Bits]) {
    /// For each byte, a byte of all ones or all zeros for each of its bits.
    static MASKS: [u64; 256] = {
        let (mut masks, mut at) = ([0; 256], 0);
        while at < 256 * 8 {
            masks[at / 8] |= (((at / 8) >> (at % 8) & 1) as u64 * 0xff) << (at % 8 * 8);
            at += 1;
        }
        masks
    };
    let (highs, lows) =
        (highs.as_flattened_mut().as_chunks_mut().0, lows.as_flattened_mut().as_chunks_mut().0);
    for ((highs, lows), byte) in highs.iter_mut().zip(lows.iter_mut().rev()).zip(bits.as_flattened()) {
        let (high, low) = (u64::from_le_bytes(*highs), u64::from_be_bytes(*lows));
        let difference = (high ^ low) & MASKS[usize::from(*byte)];
        (*highs, *lows) = ((high ^ difference).to_le_bytes(), (low ^ difference).to_be_bytes());
    }
}

/// Written out, since the compiler does not find them.
#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::{
        _mm256_and_si256, _mm256_blendv_epi8, _mm256_cmpeq_epi8, _mm256_permute4x64_epi64, _mm256_set1_epi32,
        _mm256_shuffle_epi8, _mm512_mask_permutexvar_epi8,
    };
    use std::array::from_fn;

    use bytemuck::cast;

    use super::{Bits, Line};

    #[target_feature(enable = "avx512vbmi")]
    pub(super) fn by_avx512(highs: &mut [Line], lows: &mut [Line], bits: &[Bits]) {
        let backwards = cast::<Line, _>(from_fn(|at| 63 - at as u8));
        for ((highs, lows), bits) in highs.iter_mut().zip(lows.iter_mut().rev()).zip(bits) {
            let (high, low, mask) = (cast(*highs), cast(*lows), u64::from_le_bytes(*bits));
            *highs = cast(_mm512_mask_permutexvar_epi8(high, mask, backwards, low));
            *lows = cast(_mm512_mask_permutexvar_epi8(low, mask.reverse_bits(), backwards, high));
        }
    }

    #[target_feature(enable = "avx2")]
    pub(super) fn by_avx2(highs: &mut [Line], lows: &mut [Line], bits: &[Bits]) {
        let each = |byte: fn(u8) -> u8| cast::<[u8; 32], _>(from_fn(|at| byte(at as u8)));
        let (backwards, byte_of, bit_of) =
            (each(|at| 15 - at % 16), each(|at| at / 8), each(|at| 1 << (at % 8)));
        let mirrored =
            |bytes| _mm256_permute4x64_epi64::<0b01_00_11_10>(_mm256_shuffle_epi8(bytes, backwards));
        let highs = highs.as_flattened_mut().as_chunks_mut::<32>().0.iter_mut();
        let lows = lows.as_flattened_mut().as_chunks_mut::<32>().0.iter_mut().rev();
        for ((highs, lows), bits) in highs.zip(lows).zip(bits.as_flattened().as_chunks().0) {
            let bytes = _mm256_shuffle_epi8(_mm256_set1_epi32(i32::from_le_bytes(*bits)), byte_of);
            let mask = _mm256_cmpeq_epi8(_mm256_and_si256(bytes, bit_of), bit_of);
            let (high, low) = (cast(*highs), mirrored(cast(*lows)));
            *highs = cast(_mm256_blendv_epi8(high, low, mask));
            *lows = cast(mirrored(_mm256_blendv_epi8(low, high, mask)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::array::from_fn;

    use super::*;

    #[test]
    fn every_way_that_this_processor_has_swaps_just_the_pairs_whose_bit_is_set() {
        type Way = fn(&mut [Line], &mut [Line], &[Bits]);
        let mut ways: Vec<Way> = vec![by_words];
        ways.push(swap_lines);
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            ways.push(|highs, lows, bits| unsafe { x86::by_avx2(highs, lows, bits) });
        }
        let bits: [Bits; 3] = from_fn(|line| from_fn(|at| (89 * (8 * line + at) + 7) as u8));
        let mut expected: [u8; 256] = from_fn(|at| at as u8);
        // One line too many of `lows` and of the bits is left alone.
        let (untouched, given) = ([7; LINE], expected);
        for at in (0..128).filter(|at| bits.as_flattened()[at / 8] >> (at % 8) & 1 == 1) {
            expected.swap(128 + at, 127 - at);
        }
        for way in ways {
            let mut lines = [&[untouched], given.as_chunks().0].concat();
            let (lows, highs) = lines.split_at_mut(3);
            way(highs, lows, &bits);
            assert_eq!(lines, [&[untouched], expected.as_chunks().0].concat());
        }
    }
}
