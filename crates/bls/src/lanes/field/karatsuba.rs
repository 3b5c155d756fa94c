//! Products in the extension field, by three products in the base field in place of four.
//!
//! `(a + bi)(c + di)` is `ac - bd`, and `i` times `(a + b)(c + d) - ac - bd`. This gains only if the multiplier never
//! waits. So the sums are carried during the first two products, and the two reductions take turns. Each step is a
//! function of its own, since it needs all the registers.

use std::arch::x86_64::{
    _mm512_add_epi64, _mm512_madd52hi_epu64, _mm512_madd52lo_epu64, _mm512_set1_epi64, _mm512_setzero_si512,
    _mm512_srai_epi64, _mm512_sub_epi64,
};
use std::mem::MaybeUninit;

use super::{
    Columns, Fp8, LIMB, MINUS_INVERSE_OF_P, MOST_PRODUCTS, P, SPARE_BITS, multiply_into, multiply_limbs,
};
use crate::lanes::extension::Fp2x8;
use crate::lanes::vector::Vector;

/// The sum of the products, with one reduction for each part.
#[inline]
#[target_feature(enable = "avx512ifma")]
pub(super) fn dot<const N: usize>(pairs: [(&Fp2x8, &Fp2x8); N]) -> Fp2x8 {
    let bound = |it: &Fp2x8| it.real.bound + it.imaginary.bound;
    let size: u64 = pairs.iter().map(|(a, b)| bound(a) * bound(b)).sum();
    assert!(N <= MOST_PRODUCTS && size <= 1 << SPARE_BITS);
    let (mut left, mut right) = ([const { MaybeUninit::uninit() }; N], [const { MaybeUninit::uninit() }; N]);
    let reals = products_and_sums::<true>(&pairs, &mut left);
    let imaginaries = products_and_sums::<false>(&pairs, &mut right);
    // SAFETY: a sum has been written for each pair.
    let of_sums = unsafe { products(left.assume_init_ref(), right.assume_init_ref()) };
    combined(&reals, &imaginaries, &of_sums)
}

/// Adds up the products of the real parts, and writes the sum of each first factor's parts.
/// Or the same for the imaginary parts and the second factors.
#[inline(never)]
#[target_feature(enable = "avx512ifma")]
fn products_and_sums<const IS_FIRST: bool>(
    pairs: &[(&Fp2x8, &Fp2x8)],
    sums: &mut [MaybeUninit<Fp8>],
) -> Columns {
    let mut columns = [_mm512_setzero_si512(); 16];
    for ((a, b), sum) in pairs.iter().zip(sums) {
        let (summed, a, b) = if IS_FIRST { (a, &a.real, &b.real) } else { (b, &a.imaginary, &b.imaginary) };
        sum.write(summed.real.plus(&summed.imaginary));
        each_limb!(|shift| multiply_into(&mut columns, shift, &a.limbs, b.limbs[shift]));
    }
    columns
}

#[inline(never)]
#[target_feature(enable = "avx512ifma")]
fn products(left: &[Fp8], right: &[Fp8]) -> Columns {
    let mut columns = [_mm512_setzero_si512(); 16];
    for (a, b) in left.iter().zip(right) {
        each_limb!(|shift| multiply_into(&mut columns, shift, &a.limbs, b.limbs[shift]));
    }
    columns
}

#[inline(never)]
#[target_feature(enable = "avx512ifma")]
fn combined(reals: &Columns, imaginaries: &Columns, of_sums: &Columns) -> Fp2x8 {
    let (mut real, mut imaginary) = ([_mm512_setzero_si512(); 16], [_mm512_setzero_si512(); 16]);
    // A column is read only when a round needs it, or there would be no registers left.
    macro_rules! read {
        ($at:expr) => {{
            real[$at] = _mm512_sub_epi64(reals[$at], imaginaries[$at]);
            imaginary[$at] = _mm512_sub_epi64(of_sums[$at], _mm512_add_epi64(reals[$at], imaginaries[$at]));
        }};
    }
    each_limb!(|at| read!(at));
    each_limb!(|at| {
        read!(8 + at);
        // `P * 2^416` is more than what was subtracted, and leaves the result one `P` larger.
        real[8 + at] = _mm512_add_epi64(real[8 + at], _mm512_set1_epi64(P[at] as i64));
        clear_column!(real, at);
        clear_column!(imaginary, at);
    });
    let ([_, _, _, _, _, _, _, _, real @ ..], [_, _, _, _, _, _, _, _, imaginary @ ..]) = (real, imaginary);
    Fp2x8 { real: Fp8::carried(real, 3), imaginary: Fp8::carried(imaginary, 2) }
}
