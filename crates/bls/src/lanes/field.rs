//! Eight elements of the base field side by side, in AVX-512's 52-bit multiplier.
//!
//! An element is eight limbs of 52 bits, and stands for its value divided by 2^416 (Montgomery form). That leaves
//! 35 bits to spare, so values are not reduced: callers keep track of how large they can be. Only public data comes
//! here, and nothing is constant time.

use std::arch::x86_64::{
    __m512i, _mm512_add_epi64, _mm512_and_si512, _mm512_madd52hi_epu64, _mm512_madd52lo_epu64,
    _mm512_mask_blend_epi64, _mm512_or_si512, _mm512_set1_epi64, _mm512_setzero_si512, _mm512_sllv_epi64,
    _mm512_srai_epi64, _mm512_srlv_epi64, _mm512_sub_epi64,
};
use std::array::from_fn;

use blst::{blst_fp, blst_fp_add, blst_fp_inverse, blst_fp_mul};

type Limbs = [u64; 8];

const LIMB: u64 = (1 << 52) - 1;
/// The field's modulus.
const P: Limbs = [
    0xeffffffffaaab,
    0xfeb153ffffb9f,
    0x6b0f6241eabff,
    0x12bf6730d2a0f,
    0x764774b84f385,
    0x1ba7b6434bacd,
    0x1ea397fe69a4b,
    0x1a011,
];
/// `-1 / P` modulo 2^52.
const MINUS_INVERSE_OF_P: u64 = 0x3fffcfffcfffd;

/// `2^exponent` modulo `P`.
pub(super) const fn power_of_two(exponent: u32) -> Limbs {
    let mut value = [1, 0, 0, 0, 0, 0, 0, 0];
    let mut step = 0;
    while step < exponent {
        value = shifted(value, 1);
        let (mut reduced, mut borrow, mut at) = ([0; 8], 0, 0);
        while at < 8 {
            let difference = value[at].wrapping_sub(P[at] + borrow);
            (reduced[at], borrow, at) = (difference & LIMB, difference >> 63, at + 1);
        }
        if borrow == 0 {
            value = reduced;
        }
        step += 1;
    }
    value
}

/// `P * 2^bits`: adding it changes no element, and keeps a difference from going below zero.
pub(super) const fn multiple_of_p(bits: u32) -> Limbs {
    shifted(P, bits)
}

const fn shifted(limbs: Limbs, bits: u32) -> Limbs {
    let (mut result, mut carry, mut at) = ([0; 8], 0, 0);
    while at < 8 {
        (result[at], carry, at) = ((limbs[at] << bits | carry) & LIMB, limbs[at] >> (52 - bits), at + 1);
    }
    result
}

/// Limb `i` of all eight elements is vector `i`.
#[derive(Clone, Copy)]
pub(super) struct Fp8([__m512i; 8]);

impl Fp8 {
    #[target_feature(enable = "avx512f")]
    pub(super) fn splat(limbs: Limbs) -> Self {
        Self(from_fn(|at| _mm512_set1_epi64(limbs[at] as i64)))
    }

    /// The integers that blst holds, times `2^shift`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub(super) fn load(elements: [&blst_fp; 8], shift: i64) -> Self {
        let mut limbs = [_mm512_setzero_si512(); 8];
        for word in 0..6 {
            let bits: __m512i = bytemuck::cast(from_fn::<u64, 8, _>(|lane| elements[lane].l[word]));
            for (at, limb) in limbs.iter_mut().enumerate() {
                let part = match 64 * word as i64 + shift - 52 * at as i64 {
                    up @ 0..52 => _mm512_sllv_epi64(bits, _mm512_set1_epi64(up)),
                    down @ -63..0 => _mm512_srlv_epi64(bits, _mm512_set1_epi64(-down)),
                    _ => continue,
                };
                *limb = _mm512_or_si512(*limb, _mm512_and_si512(part, _mm512_set1_epi64(LIMB as i64)));
            }
        }
        Self(limbs)
    }

    /// The integers, reduced, as blst holds them. They must be below `2 * P`.
    pub(super) fn store(&self) -> [blst_fp; 8] {
        let limbs: [[u64; 8]; 8] = bytemuck::cast(self.0);
        from_fn(|lane| {
            let word = |at: usize| {
                let limb = |number: usize| limbs.get(number).map_or(0, |limb| u128::from(limb[lane]));
                let (first, skip) = (64 * at / 52, 64 * at % 52);
                ((limb(first) | limb(first + 1) << 52 | limb(first + 2) << 104) >> skip) as u64
            };
            let mut reduced = blst_fp::default();
            unsafe { blst_fp_add(&mut reduced, &blst_fp { l: from_fn(word) }, &blst_fp::default()) };
            reduced
        })
    }

    /// The product. It is below `2 * P` if the factors' product is below `P * 2^416`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn times(&self, other: &Self) -> Self {
        let (zero, p) = (_mm512_setzero_si512(), Self::splat(P));
        let mut sum = [zero; 9];
        for factor in other.0 {
            self.multiply_into(&mut sum, factor);
            // The multiple of P that clears the lowest limb, which is then shifted out.
            let clearing = _mm512_madd52lo_epu64(zero, sum[0], _mm512_set1_epi64(MINUS_INVERSE_OF_P as i64));
            p.multiply_into(&mut sum, clearing);
            sum[1] = _mm512_add_epi64(sum[1], _mm512_srai_epi64::<52>(sum[0]));
            sum = [sum[1], sum[2], sum[3], sum[4], sum[5], sum[6], sum[7], sum[8], zero];
        }
        Self::carried(from_fn(|at| sum[at]))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn multiply_into(&self, sum: &mut [__m512i; 9], factor: __m512i) {
        for (at, limb) in self.0.iter().enumerate() {
            sum[at] = _mm512_madd52lo_epu64(sum[at], *limb, factor);
            sum[at + 1] = _mm512_madd52hi_epu64(sum[at + 1], *limb, factor);
        }
    }

    /// `self + slack - others`, where `slack` is a multiple of `P` that is no less than the others' sum.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub(super) fn minus<const N: usize>(&self, others: [&Self; N], slack: &Self) -> Self {
        let mut limbs = self.0;
        for (at, limb) in limbs.iter_mut().enumerate() {
            *limb = _mm512_add_epi64(*limb, slack.0[at]);
            for other in others {
                *limb = _mm512_sub_epi64(*limb, other.0[at]);
            }
        }
        Self::carried(limbs)
    }

    /// This in the lanes whose bit is set, and `otherwise` in the rest.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub(super) fn only_in(&self, lanes: u8, otherwise: &Self) -> Self {
        Self(from_fn(|at| _mm512_mask_blend_epi64(lanes, otherwise.0[at], self.0[at])))
    }

    /// The inverses of elements below `2 * P`, by one inversion of blst's. None if one of them is zero.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn inverse(&self) -> Option<Self> {
        let product = |a: &blst_fp, b: &blst_fp| {
            let mut product = blst_fp::default();
            unsafe { blst_fp_mul(&mut product, a, b) };
            product
        };
        let elements = self.store();
        let mut running = elements;
        for lane in 1..8 {
            running[lane] = product(&running[lane - 1], &elements[lane]);
        }
        if running[7] == blst_fp::default() {
            return None;
        }
        let mut inverses = [blst_fp::default(); 8];
        unsafe { blst_fp_inverse(&mut inverses[0], &running[7]) };
        for lane in (1..8).rev() {
            inverses[lane] = product(&inverses[0], &running[lane - 1]);
            inverses[0] = product(&inverses[0], &elements[lane]);
        }
        // blst turns the integer `n` into `2^768 / n`, and our form needs `2^832 / n`.
        Some(Self::load(inverses.each_ref(), 0).times(&Self::splat(const { power_of_two(64 + 416) })))
    }

    /// Brings signed limbs back to 52 bits each.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn carried(mut limbs: [__m512i; 8]) -> Self {
        for at in 0..7 {
            limbs[at + 1] = _mm512_add_epi64(limbs[at + 1], _mm512_srai_epi64::<52>(limbs[at]));
            limbs[at] = _mm512_and_si512(limbs[at], _mm512_set1_epi64(LIMB as i64));
        }
        Self(limbs)
    }
}
