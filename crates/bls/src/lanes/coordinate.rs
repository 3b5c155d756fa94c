//! What the curves' formulas need of a coordinate, and the kinds that take one vector.
//!
//! Keys' coordinates are in the base field, and signatures' in its extension by `i² = -1`.

use super::field::Fp8;
use super::vector::Vector;

/// An element in each lane. A value exists only on a processor that has its instructions, which the `unsafe` here rests on.
pub(super) trait Coordinate: Copy {
    /// Of its field: 1 or 2.
    const DEGREE: usize;

    /// As many elements of the base field.
    type Real;

    /// See [`Vector::apart`].
    fn apart<R>(&self, work: impl FnOnce() -> R) -> R;

    /// The sum of the products.
    fn dot<const N: usize>(pairs: [(&Self, &Self); N]) -> Self;

    #[inline(always)]
    fn times(&self, other: &Self) -> Self {
        Self::dot([(self, other)])
    }

    fn squared(&self) -> Self;

    fn times_real(&self, real: &Self::Real) -> Self;

    /// The product with `ξ = 1 + i`, or with 1 in the base field. Each curve is `y² = x³ + 4ξ`.
    fn times_xi(&self) -> Self;

    /// The product with a small integer.
    fn scaled(&self, by: u16) -> Self;

    fn plus(&self, other: &Self) -> Self;

    fn minus(&self, other: &Self) -> Self;

    fn negated(&self) -> Self;

    /// See [`Fp8::take_lanes`].
    fn take_lanes(&mut self, lanes: u8, other: &Self);
}

/// As many elements of the field of this degree as fit one vector.
#[derive(Clone, Copy)]
pub(super) struct Packed<const DEGREE: usize>(pub(super) Fp8);

pub(super) type Fp1x8 = Packed<1>;

/// Four real parts, and then their imaginary ones. It stands for the first four lanes of a full coordinate, ignores
/// what is said of the others, and takes half the time.
pub(super) type Fp2x4 = Packed<2>;

pub(super) const REAL_PARTS: [u64; 8] = [0, 1, 2, 3, 0, 1, 2, 3];
pub(super) const IMAGINARY_PARTS: [u64; 8] = [4, 5, 6, 7, 4, 5, 6, 7];
pub(super) const SWAPPED_HALVES: [u64; 8] = [4, 5, 6, 7, 0, 1, 2, 3];
/// The lower halves of two vectors.
pub(super) const BOTH_LOWER: [u64; 8] = [0, 1, 2, 3, 8, 9, 10, 11];

/// Of four packed elements of the extension.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn times_i(elements: &Fp8) -> Fp8 {
    elements.negated().shuffled(elements, [4, 5, 6, 7, 8, 9, 10, 11])
}

impl<const DEGREE: usize> Coordinate for Packed<DEGREE> {
    const DEGREE: usize = DEGREE;

    type Real = Fp8;

    #[inline(always)]
    fn apart<R>(&self, work: impl FnOnce() -> R) -> R {
        self.0.apart(work)
    }

    #[inline(always)]
    fn dot<const N: usize>(pairs: [(&Self, &Self); N]) -> Self {
        let pairs = pairs.map(|(a, b)| (&a.0, &b.0));
        unsafe { Self(if DEGREE == 1 { Fp8::dot(&pairs) } else { dot_of_fours(pairs) }) }
    }

    #[inline(always)]
    fn squared(&self) -> Self {
        let Self(both) = self;
        if DEGREE == 1 {
            return Self(unsafe { both.squared(1) });
        }
        // `(a + b) (a - b)` beside `(a + a) b`.
        unsafe {
            let (a, swapped) = (both.shuffled(both, REAL_PARTS), both.shuffled(both, SWAPPED_HALVES));
            Self(a.plus(&swapped).times_difference(both, &swapped.only_in(0x0f, &Fp8::zero())))
        }
    }

    #[inline(always)]
    fn times_real(&self, real: &Fp8) -> Self {
        unsafe {
            Self(if DEGREE == 1 {
                self.0.times(real)
            } else {
                self.0.times(&real.shuffled(real, REAL_PARTS))
            })
        }
    }

    #[inline(always)]
    fn times_xi(&self) -> Self {
        if DEGREE == 1 { *self } else { Self(self.0.plus(&unsafe { times_i(&self.0) })) }
    }

    #[inline(always)]
    fn scaled(&self, by: u16) -> Self {
        Self(unsafe { self.0.scaled(by) })
    }

    #[inline(always)]
    fn plus(&self, other: &Self) -> Self {
        Self(self.0.plus(&other.0))
    }

    #[inline(always)]
    fn minus(&self, other: &Self) -> Self {
        Self(self.0.minus(&other.0))
    }

    #[inline(always)]
    fn negated(&self) -> Self {
        Self(unsafe { self.0.negated() })
    }

    #[inline(always)]
    fn take_lanes(&mut self, lanes: u8, other: &Self) {
        unsafe { self.0.take_lanes(if DEGREE == 1 { lanes } else { (lanes & 0x0f) * 0x11 }, &other.0) }
    }
}

/// `(a + bi) c` is `a c + b (c i)`.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn dot_of_fours<const N: usize>(pairs: [(&Fp8, &Fp8); N]) -> Fp8 {
    const { assert!(N <= 2) };
    let [(a, c), (b, d)] = [pairs[0], pairs[N - 1]];
    let first = [(&a.shuffled(a, REAL_PARTS), c), (&a.shuffled(a, IMAGINARY_PARTS), &times_i(c))];
    if N == 1 {
        return Fp8::dot(&first);
    }
    let second = [(&b.shuffled(b, REAL_PARTS), d), (&b.shuffled(b, IMAGINARY_PARTS), &times_i(d))];
    Fp8::dot([first, second].as_flattened())
}
