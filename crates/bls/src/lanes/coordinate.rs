//! The coordinates of both curves: the base field for keys, and its extension by `i² = -1` for signatures.

use std::array::from_fn;

use blst::{blst_fp, blst_fp2};

use super::field::Fp8;
use super::vector::{Vector, square_root};

/// Eight elements of the field of this degree, 1 or 2.
#[derive(Clone, Copy)]
pub(super) struct Coordinate<const DEGREE: usize> {
    real: Fp8,
    /// Zero in the base field.
    imaginary: Fp8,
}

pub(super) type Fp2x8 = Coordinate<2>;

/// A value from its parts. The base field does not work out the second.
macro_rules! parts {
    ($real:expr, $imaginary:expr) => {
        Self { real: $real, imaginary: if DEGREE == 1 { Fp8::zero() } else { $imaginary } }
    };
}

impl<const DEGREE: usize> Coordinate<DEGREE> {
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn zero() -> Self {
        parts!(Fp8::zero(), Fp8::zero())
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn one() -> Self {
        parts!(Fp8::one(), Fp8::zero())
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn from_blst(elements: [&[blst_fp; DEGREE]; 8]) -> Self {
        // SAFETY: this function has the instructions.
        let part = |at: usize| unsafe { Fp8::from_blst(elements.map(|element| &element[at])) };
        parts!(part(0), part(1))
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn to_blst(self) -> [[blst_fp; DEGREE]; 8] {
        let parts: [_; DEGREE] = from_fn(|at| [&self.real, &self.imaginary][at].to_blst());
        from_fn(|lane| from_fn(|at| parts[at][lane]))
    }

    /// The sum of the products.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn dot<const N: usize>(pairs: [(&Self, &Self); N]) -> Self {
        let (mut reals, mut imaginaries) =
            ([(&pairs[0].0.real, &pairs[0].0.real); N], [(&pairs[0].0.real, &pairs[0].0.real); N]);
        let mut crossed = [[reals[0]; 2]; N];
        for (at, (a, b)) in pairs.into_iter().enumerate() {
            (reals[at], imaginaries[at]) = ((&a.real, &b.real), (&a.imaginary, &b.imaginary));
            crossed[at] = [(&a.real, &b.imaginary), (&a.imaginary, &b.real)];
        }
        parts!(
            Fp8::dot(&reals, if DEGREE == 1 { &[] } else { &imaginaries }),
            Fp8::dot(crossed.as_flattened(), &[])
        )
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn times(&self, other: &Self) -> Self {
        Self::dot([(self, other)])
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn squared(&self) -> Self {
        let Self { real: a, imaginary: b } = self;
        parts!(if DEGREE == 1 { a.squared(1) } else { a.plus(b).times(&a.minus(b)) }, a.plus(a).times(b))
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn times_real(&self, real: &Fp8) -> Self {
        parts!(self.real.times(real), self.imaginary.times(real))
    }

    /// The product with `ξ = 1 + i`, or with 1 in the base field. Each curve is `y² = x³ + 4ξ`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn times_xi(&self) -> Self {
        parts!(self.real.minus(&self.imaginary), self.real.plus(&self.imaginary))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn scaled(&self, by: u16) -> Self {
        parts!(self.real.scaled(by), self.imaginary.scaled(by))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn plus(&self, other: &Self) -> Self {
        parts!(self.real.plus(&other.real), self.imaginary.plus(&other.imaginary))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn minus(&self, other: &Self) -> Self {
        parts!(self.real.minus(&other.real), self.imaginary.minus(&other.imaginary))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn negated(&self) -> Self {
        parts!(self.real.negated(), self.imaginary.negated())
    }

    /// Reduces the elements, if sums have made them too large to go on multiplying.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn keep_small(&mut self) {
        self.real.keep_small();
        self.imaginary.keep_small();
    }

    /// See [`Fp8::only_in`].
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn only_in(&self, lanes: u8, otherwise: &Self) -> Self {
        parts!(self.real.only_in(lanes, &otherwise.real), self.imaginary.only_in(lanes, &otherwise.imaginary))
    }

    /// See [`Fp8::take_lanes`].
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn take_lanes(&mut self, lanes: u8, other: &Self) {
        self.real.take_lanes(lanes, &other.real);
        if DEGREE > 1 {
            self.imaginary.take_lanes(lanes, &other.imaginary);
        }
    }

    /// See [`Fp8::shuffled`].
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn shuffled(&self, other: &Self, from: [u64; 8]) -> Self {
        parts!(self.real.shuffled(&other.real, from), self.imaginary.shuffled(&other.imaginary, from))
    }

    /// The lanes in which both are the same element.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn equals(&self, other: &Self) -> u8 {
        self.real.equals(&other.real) & self.imaginary.equals(&other.imaginary)
    }
}

impl Fp2x8 {
    /// `real + imaginary * i` in every lane.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn small(real: i16, imaginary: i16) -> Self {
        let part = |part: i16| {
            let size = Fp8::one().scaled(part.unsigned_abs());
            (if part < 0 { size.negated() } else { size }).times(&Fp8::one())
        };
        Self { real: part(real), imaginary: part(imaginary) }
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn splat(element: &blst_fp2) -> Self {
        Self::from_blst([&element.fp; 8])
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn conjugate(&self) -> Self {
        Self { real: self.real, imaginary: self.imaginary.negated() }
    }

    #[target_feature(enable = "avx512ifma")]
    fn norm(&self) -> Fp8 {
        Fp8::dot(&[(&self.real, &self.real), (&self.imaginary, &self.imaginary)], &[])
    }

    /// None if any lane is zero.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn inverse(&self) -> Option<Self> {
        Some(self.conjugate().times_real(&self.norm().inverse()?))
    }

    /// The lanes that hold a square. An element is one if its norm is.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn squares(&self) -> u8 {
        let norm = self.norm();
        norm.times(&norm.inverse_root()).squared(1).equals(&norm)
    }

    /// A square root, and the lanes in which it is one. It may miss the root of a real element.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn square_root(&self) -> (Self, u8) {
        let [real, imaginary] = square_root(&self.real, &self.imaginary);
        let root = Self { real, imaginary };
        (root, root.squared().equals(self))
    }
}
