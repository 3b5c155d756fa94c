//! Four elements of the base field side by side, in AVX2's 32-bit multiplier.
//!
//! An element is 14 limbs of 29 bits, and stands for its value divided by 2^406. As in `field`, only a product is
//! reduced, and each value carries a bound on its size that never depends on the data. A column of a product gets at
//! most 28 terms below 2^58, so nothing is carried until the end.

use std::arch::x86_64::{
    __m256i, _mm256_add_epi64, _mm256_and_si256, _mm256_blendv_epi8, _mm256_mul_epu32, _mm256_or_si256,
    _mm256_set1_epi64x, _mm256_setzero_si256, _mm256_sllv_epi64, _mm256_srli_epi64, _mm256_srlv_epi64,
    _mm256_sub_epi64,
};
use std::array::from_fn;
use std::hint::black_box;

use blst::{blst_fp, blst_fp_add};

use super::vector::{Fp2, MINUS_INVERSE_OF_P, MODULUS, Vector, cut, power_of_two};

/// A loop over the limbs, written out so that they stay in registers.
macro_rules! each_limb {
    (|$at:ident| $body:expr) => { each_limb!($at, $body, 0 1 2 3 4 5 6 7 8 9 10 11 12 13) };
    ($at:ident, $body:expr, $($limb:literal)*) => { $({ let $at: usize = $limb; $body; })* };
}

/// For each of `rows`: adds it times `factor`'s limbs from `first` on, and the multiple of `P` that clears the lowest
/// column, and drops that column.
///
/// The columns just fit the registers. They would leave them if this were a function, or if the compiler could see
/// through the loop, and a product would take up to twice as long.
macro_rules! add_rows {
    ($columns:ident, $factor:expr, $first:literal, $rows:expr) => {
        for &row in black_box(&$rows) {
            let (factor, (p, minus_inverse)) = (black_box(&$factor), black_box(&REDUCER));
            let with_row = |at: usize, column| {
                if ($first..).contains(&at) { multiply_add(column, factor[at], row) } else { column }
            };
            let lowest = with_row(0, $columns[0]);
            let clearing = _mm256_and_si256(_mm256_mul_epu32(lowest, *minus_inverse), splat(LIMB));
            let carry = _mm256_srli_epi64::<{ WIDTH as i32 }>(multiply_add(lowest, p[0], clearing));
            $columns[1] = _mm256_add_epi64($columns[1], carry);
            each_limb!(|at| if at > 0 {
                $columns[at - 1] = multiply_add(with_row(at, $columns[at]), p[at], clearing);
            });
        }
    };
}

const LIMBS: usize = 14;
const WIDTH: usize = 29;
const LIMB: u64 = (1 << WIDTH) - 1;
/// `P * 2^25` is below 2^406.
const SPARE_BITS: usize = 25;

type Limbs = [__m256i; LIMBS];

/// `P` in every lane, and after it `-1 / P`.
static REDUCER: (Limbs, __m256i) = {
    let (p, mut limbs, mut at) = (cut::<LIMBS>(MODULUS, WIDTH, 0), [splat(0); LIMBS], 0);
    while at < LIMBS {
        (limbs[at], at) = (splat(p[at]), at + 1);
    }
    (limbs, splat(MINUS_INVERSE_OF_P & LIMB))
};

/// `P * 2^i`, with each limb borrowing one from the next, so that any limb can be subtracted from all but the last.
static MULTIPLES_OF_P: [[u64; LIMBS]; SPARE_BITS + 1] = {
    let (mut multiples, mut bits) = ([[0; LIMBS]; SPARE_BITS + 1], 0);
    while bits <= SPARE_BITS {
        let (mut limbs, mut at) = (cut::<LIMBS>(MODULUS, WIDTH, bits), 1);
        while at < LIMBS {
            limbs[at - 1] = limbs[at - 1].wrapping_add(1 << WIDTH);
            (limbs[at], at) = (limbs[at].wrapping_sub(1), at + 1);
        }
        (multiples[bits], bits) = (limbs, bits + 1);
    }
    multiples
};

const fn splat(limb: u64) -> __m256i {
    // SAFETY: both are 32 bytes of plain data.
    unsafe { std::mem::transmute([limb; 4]) }
}

/// Four elements.
#[derive(Clone, Copy)]
pub(super) struct Fp4 {
    /// Limb `i` of all four is vector `i`.
    limbs: Limbs,
    /// None is above `P` times this.
    bound: u64,
}

// SAFETY: only `load` makes a value from nothing, so the other methods run only where there is AVX2.
impl Vector<4> for Fp4 {
    const BITS: u32 = (LIMBS * WIDTH) as u32;

    #[inline(always)]
    unsafe fn load(elements: [&blst_fp; 4], shift: u32) -> Self {
        let [a, b, c, d] = elements;
        let (mut limbs, mut words) = ([splat(0); LIMBS], [splat(0); 6]);
        for (at, word) in words.iter_mut().enumerate() {
            *word = bytemuck::cast([a.l[at], b.l[at], c.l[at], d.l[at]]);
        }
        each_limb!(|at| unsafe {
            // Its bits are in two words at most. A shift by 64 gives zero.
            let first = (WIDTH * at) as i64 - i64::from(shift);
            let (word, down) = (first.div_euclid(64), first.rem_euclid(64));
            let word = |more: i64| words.get((word + more) as usize).copied().unwrap_or(splat(0));
            let low = _mm256_srlv_epi64(word(0), _mm256_set1_epi64x(down));
            let high = _mm256_sllv_epi64(word(1), _mm256_set1_epi64x(64 - down));
            limbs[at] = _mm256_and_si256(_mm256_or_si256(low, high), splat(LIMB));
        });
        Self { limbs, bound: 1 << shift }
    }

    fn store(&self) -> [blst_fp; 4] {
        assert!(self.bound <= 2);
        joined(bytemuck::cast_slice(&self.limbs))
    }

    #[inline(always)]
    fn times(&self, other: &Self) -> Self {
        unsafe { product(self, other) }
    }

    #[inline(always)]
    fn squared(&self, times: usize) -> Self {
        unsafe { squared(self, times) }
    }

    #[inline(always)]
    fn plus(&self, other: &Self) -> Self {
        let mut limbs = self.limbs;
        each_limb!(|at| limbs[at] = unsafe { _mm256_add_epi64(limbs[at], other.limbs[at]) });
        unsafe { carried(limbs, self.bound + other.bound) }
    }

    #[inline(always)]
    fn minus(&self, other: &Self) -> Self {
        let Self { limbs, bound } = unsafe { difference(self, other) };
        unsafe { carried(limbs, bound) }
    }

    #[inline(always)]
    fn scaled(&self, by: u16) -> Self {
        let mut limbs = self.limbs;
        each_limb!(|at| limbs[at] = unsafe { _mm256_mul_epu32(limbs[at], splat(by.into())) });
        unsafe { carried(limbs, self.bound * u64::from(by.max(1))) }
    }

    #[inline(always)]
    fn negated(&self) -> Self {
        Self { limbs: [splat(0); LIMBS], bound: 0 }.minus(self)
    }

    #[inline(always)]
    fn apart<R>(&self, work: impl FnOnce() -> R) -> R {
        #[inline(never)]
        #[target_feature(enable = "avx2")]
        fn apart<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        unsafe { apart(work) }
    }

    #[inline(always)]
    fn complex_dot<const K: usize>(pairs: [(&Fp2<4, Self>, &Fp2<4, Self>); K]) -> Fp2<4, Self> {
        let mut sum = unsafe { complex_product(pairs[0].0, pairs[0].1) };
        for (a, b) in &pairs[1..] {
            let Fp2 { real, imaginary } = unsafe { complex_product(a, b) };
            sum = Fp2 { real: sum.real.plus(&real), imaginary: sum.imaginary.plus(&imaginary) };
        }
        sum
    }

    #[inline(always)]
    fn sum_of_squares(&self, other: &Self) -> Self {
        self.squared(1).plus(&other.squared(1)).times_integer(&const { power_of_two(Self::BITS) })
    }

    #[inline(always)]
    fn times_difference(&self, a: &Self, b: &Self) -> Self {
        unsafe { product(&difference(a, b), self) }
    }

    #[inline(always)]
    fn only_in(&self, lanes: u8, otherwise: &Self) -> Self {
        let mask: [i64; 4] = from_fn(|lane| -i64::from(lanes >> lane & 1));
        let (mask, mut limbs) = (bytemuck::cast(mask), self.limbs);
        each_limb!(|at| limbs[at] = unsafe { _mm256_blendv_epi8(otherwise.limbs[at], limbs[at], mask) });
        Self { limbs, bound: self.bound.max(otherwise.bound) }
    }
}

#[inline(never)]
#[target_feature(enable = "avx2")]
fn product(a: &Fp4, b: &Fp4) -> Fp4 {
    assert!(a.bound * b.bound <= 1 << SPARE_BITS);
    let mut columns = [_mm256_setzero_si256(); LIMBS];
    add_rows!(columns, a.limbs, 0, b.limbs[..]);
    carried(columns, 2)
}

/// By Karatsuba's method.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn complex_product(a: &Fp2<4, Fp4>, b: &Fp2<4, Fp4>) -> Fp2<4, Fp4> {
    let (reals, imaginaries) = (product(&a.real, &b.real), product(&a.imaginary, &b.imaginary));
    let of_sums = product(&a.real.plus(&a.imaginary), &b.real.plus(&b.imaginary));
    Fp2 { real: reals.minus(&imaginaries), imaginary: of_sums.minus(&reals.plus(&imaginaries)) }
}

/// Cuts the limbs into three parts, and multiplies each by itself and by twice the parts above it.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn squared(a: &Fp4, times: usize) -> Fp4 {
    assert!(a.bound * a.bound <= 1 << SPARE_BITS);
    let mut a = *a;
    for _ in 0..times {
        let (mut columns, mut factor) = ([_mm256_setzero_si256(); LIMBS], a.limbs);
        each_limb!(|at| if at >= 5 {
            factor[at] = _mm256_add_epi64(factor[at], factor[at]);
        });
        add_rows!(columns, factor, 0, a.limbs[..5]);
        factor[5..10].copy_from_slice(&a.limbs[5..10]);
        add_rows!(columns, factor, 5, a.limbs[5..10]);
        add_rows!(columns, a.limbs, 10, a.limbs[10..]);
        a = carried(columns, 2);
    }
    a
}

/// `a - b`, not carried: its limbs are below `3 * 2^29`, so a product's column is still below `56 * 2^58`.
#[inline]
#[target_feature(enable = "avx2")]
fn difference(a: &Fp4, b: &Fp4) -> Fp4 {
    // One `P` more than `b` keeps the last limb above zero, whatever the others have borrowed.
    let slack = (b.bound + 1).next_power_of_two();
    let (multiple, mut limbs) = (&MULTIPLES_OF_P[slack.ilog2() as usize], a.limbs);
    each_limb!(
        |at| limbs[at] = _mm256_sub_epi64(_mm256_add_epi64(limbs[at], splat(multiple[at])), b.limbs[at])
    );
    Fp4 { limbs, bound: a.bound + slack }
}

#[inline]
#[target_feature(enable = "avx2")]
fn multiply_add(sum: __m256i, a: __m256i, b: __m256i) -> __m256i {
    _mm256_add_epi64(sum, _mm256_mul_epu32(a, b))
}

/// Brings limbs back to 29 bits each.
#[inline]
#[target_feature(enable = "avx2")]
fn carried(mut limbs: Limbs, bound: u64) -> Fp4 {
    assert!(bound <= 1 << SPARE_BITS);
    each_limb!(|at| if at + 1 < LIMBS {
        limbs[at + 1] = _mm256_add_epi64(limbs[at + 1], _mm256_srli_epi64::<{ WIDTH as i32 }>(limbs[at]));
        limbs[at] = _mm256_and_si256(limbs[at], splat(LIMB));
    });
    Fp4 { limbs, bound }
}

/// Each lane's integer, which is below `2 * P`, reduced.
#[inline(always)]
fn joined(limbs: &[[u64; 4]]) -> [blst_fp; 4] {
    from_fn(|lane| {
        let mut words = [0; 8];
        for (at, limb) in limbs.iter().enumerate() {
            let bits = u128::from(limb[lane]) << (WIDTH * at % 64);
            words[WIDTH * at / 64] |= bits as u64;
            words[WIDTH * at / 64 + 1] |= (bits >> 64) as u64;
        }
        let mut reduced = blst_fp::default();
        unsafe { blst_fp_add(&mut reduced, &blst_fp { l: from_fn(|at| words[at]) }, &blst_fp::default()) };
        reduced
    })
}
