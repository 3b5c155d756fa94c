//! Points of either curve, and their multiples.
//!
//! Points are projective, and are added by the complete formulas of Renes, Costello and Batina (2016). Both curves
//! have an odd number of points, so those hold for any two of them: equal, opposite, the identity, or outside the
//! subgroup. A peer has no special case to aim at.

use std::array::from_fn;

use blst::{blst_fp, blst_fp2, blst_p1, blst_p1_affine, blst_p2, blst_p2_affine};

use super::coordinate::{Coordinate, Fp1x8, Packed};
use super::extension::{Extension, Fp2x8};
use super::field::Fp8;
use super::vector::{Fp2, Vector};
use crate::Signature;
use crate::sparse::{DIGITS, PLACES, ROOTS, Sparse};

/// The curve's parameter `z` is minus this.
const MINUS_Z: u64 = 0xd201_0000_0001_0000;

/// The bits of `-z` below its highest, from the top: the steps of doubling and adding.
pub(super) fn bits_of_z() -> impl Iterator<Item = bool> {
    (0..63).rev().map(|at| MINUS_Z >> at & 1 == 1)
}

/// The points `(x / z, y / z)`.
#[derive(Clone, Copy)]
pub(super) struct Points<F> {
    pub(super) x: F,
    pub(super) y: F,
    pub(super) z: F,
}

/// What a doubling works out on its way, and its tangent needs too: `y²`, `3bz²` and `yz`.
pub(super) type Doubling<F> = [F; 3];

impl Points<Fp1x8> {
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn of_keys(keys: [&blst_p1_affine; 8]) -> Self {
        // SAFETY: this function has the instructions.
        let [x, y] = unsafe { [Fp8::from_blst(keys.map(|it| &it.x)), Fp8::from_blst(keys.map(|it| &it.y))] };
        Self { x: Packed(x), y: Packed(y), z: Packed(Fp8::one()) }
    }

    /// Each times its weight. None is the identity.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn times_sparse(&self, weights: [&Sparse; 8]) -> Self {
        let mut weighing = Weighing::new(self, weights);
        Jacobian::of(self).each_power(|place, power| weighing.see(place, power));
        weighing.products()
    }

    /// From blst's Jacobian form. None is the identity.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn of_sums(sums: [&blst_p1; 8]) -> Self {
        // SAFETY: this function has the instructions.
        let part = |of: fn(&blst_p1) -> &blst_fp| Packed(unsafe { Fp8::from_blst(sums.map(of)) });
        let z = part(|sum| &sum.z);
        Self { x: part(|sum| &sum.x).times(&z), y: part(|sum| &sum.y), z: z.squared().times(&z) }
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn to_blst(self) -> [blst_p1; 8] {
        let [x, y, z] = self.jacobian().map(|coordinate| coordinate.0.to_blst());
        from_fn(|lane| blst_p1 { x: x[lane], y: y[lane], z: z[lane] })
    }
}

impl Points<Fp2x8> {
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn identity() -> Self {
        Self { x: Fp2x8::zero(), y: Fp2x8::one(), z: Fp2x8::zero() }
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn of_g2(points: [&blst_p2_affine; 8]) -> Self {
        // SAFETY: this function has the instructions.
        unsafe { Self::load(points) }
    }

    /// The sum of all eight.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn total(&self) -> Signature {
        let [x, y, z] = self.jacobian().map(|coordinate| coordinate.to_blst().map(|fp| blst_fp2 { fp }));
        from_fn::<_, 8, _>(|lane| Signature(blst_p2 { x: x[lane], y: y[lane], z: z[lane] })).iter().sum()
    }
}

impl<const N: usize, V: Vector<N>> Points<Fp2<N, V>> {
    /// # Safety
    /// The processor has `V`'s instructions.
    #[inline(always)]
    pub(super) unsafe fn load(points: [&blst_p2_affine; N]) -> Self {
        let (x, y) = (points.map(|point| &point.x.fp), points.map(|point| &point.y.fp));
        let (x, y) = unsafe { (Fp2::load(x), Fp2::load(y)) };
        Self { x, y, z: x.small(1, 0) }
    }

    /// The lanes in which both are the same point.
    pub(super) fn equals(&self, other: &Self) -> u8 {
        let (a, b) = (self, other);
        a.x.apart(
            #[inline(always)]
            || a.x.times(&b.z).equals(&b.x.times(&a.z)) & a.y.times(&b.z).equals(&b.y.times(&a.z)),
        )
    }
}

impl<F: Extension> Points<F> {
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn from_eight(Points { x, y, z }: &Points<Fp2x8>) -> Self {
        Self { x: F::from_eight(x), y: F::from_eight(y), z: F::from_eight(z) }
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn to_eight(self) -> Points<Fp2x8> {
        Points { x: self.x.to_eight(), y: self.y.to_eight(), z: self.z.to_eight() }
    }
}

impl<F: Coordinate> Points<F> {
    /// The `x`, `y` and `z` that blst has.
    #[inline(always)]
    fn jacobian(&self) -> [F; 3] {
        let Self { x, y, z } = self;
        [x.times(z), y.times(&z.squared()), *z]
    }

    pub(super) fn negated(&self) -> Self {
        self.x.apart(
            #[inline(always)]
            || Self { y: self.y.negated(), ..*self },
        )
    }

    pub(super) fn plus(&self, other: &Self) -> Self {
        self.x.apart(
            #[inline(always)]
            || {
                let (a, b) = (self, other);
                let (xx3, yy) = (a.x.times(&b.x).scaled(3), a.y.times(&b.y));
                let zz3b = a.z.times(&b.z).times_xi().scaled(12);
                let xy = F::dot([(&a.x, &b.y), (&a.y, &b.x)]);
                let yz = F::dot([(&a.y, &b.z), (&a.z, &b.y)]);
                let xz3b = F::dot([(&a.x, &b.z), (&a.z, &b.x)]).times_xi().scaled(12);
                let (less, more) = (yy.minus(&zz3b), yy.plus(&zz3b));
                Self {
                    x: F::dot([(&xy, &less), (&yz.negated(), &xz3b)]),
                    y: F::dot([(&more, &less), (&xx3, &xz3b)]),
                    z: F::dot([(&yz, &more), (&xx3, &xy)]),
                }
            },
        )
    }

    /// Adds these to a sum, which may have no term yet.
    pub(super) fn add_to(&self, sum: &mut Option<Self>) {
        match sum {
            Some(sum) => *sum = sum.plus(self),
            None => *sum = Some(*self),
        }
    }

    #[inline(always)]
    pub(super) fn doubled(&self) -> Self {
        self.doubled_by(&self.doubling())
    }

    pub(super) fn doubling(&self) -> Doubling<F> {
        self.x.apart(
            #[inline(always)]
            || [self.y.squared(), self.z.squared().times_xi().scaled(12), self.y.times(&self.z)],
        )
    }

    pub(super) fn doubled_by(&self, [yy, zz3b, yz]: &Doubling<F>) -> Self {
        self.x.apart(
            #[inline(always)]
            || {
                let (less, yy8) = (yy.minus(&zz3b.scaled(3)), yy.scaled(8));
                Self {
                    x: self.x.plus(&self.x).times(&self.y).times(&less),
                    y: F::dot([(&less, &yy.plus(zz3b)), (&yy8, zz3b)]),
                    z: yy8.times(yz),
                }
            },
        )
    }

    /// The multiples by the curve's parameter. On the way, `see` is shown the points times each power of two.
    /// The identity gives three zeros, which stand for no point.
    pub(super) fn times_z(&self, mut see: impl FnMut(usize, &Jacobian<F>)) -> Self {
        let mut sum = None;
        Jacobian::of(self).each_power(|place, power| {
            see(place, power);
            if MINUS_Z >> place & 1 == 1 {
                power.projective().add_to(&mut sum);
            }
        });
        sum.expect("it has bits").negated()
    }

    /// Takes the other's points in the lanes whose bit is set.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn take_lanes(&mut self, lanes: u8, other: &Self) {
        self.x.take_lanes(lanes, &other.x);
        self.y.take_lanes(lanes, &other.y);
        self.z.take_lanes(lanes, &other.z);
    }
}

/// Points that are only doubled, which takes a fifth fewer products in this form. They are `(x / z², y / 2z³)`, and
/// none is the identity. No point has order two, so the formula has no special case.
#[derive(Clone, Copy)]
pub(super) struct Jacobian<F>(Points<F>);

impl<F: Coordinate> Jacobian<F> {
    pub(super) fn of(points: &Points<F>) -> Self {
        points.x.apart(
            #[inline(always)]
            || {
                let [x, y, z] = points.jacobian();
                Self(Points { x, y: y.plus(&y), z })
            },
        )
    }

    pub(super) fn projective(&self) -> Points<F> {
        self.0.x.apart(
            #[inline(always)]
            || {
                let Points { x, y, z } = &self.0;
                let twice = z.plus(z);
                Points { x: x.times(&twice), y: *y, z: z.squared().times(&twice) }
            },
        )
    }

    /// Shows `see` the points times 1, 2, 4 and so on, for each place of a 64-bit number.
    pub(super) fn each_power(mut self, mut see: impl FnMut(usize, &Self)) {
        see(0, &self);
        let any = self.0.x;
        for place in 1..PLACES {
            any.apart(
                #[inline(always)]
                || {
                    let Points { x, y, z } = &mut self.0;
                    let (xx, yy) = (x.squared(), y.squared());
                    let (slope, yyyy) = (xx.scaled(3), yy.squared());
                    let xyy2 = x.plus(&yy).squared().minus(&xx.plus(&yyyy));
                    *z = y.times(z);
                    *x = slope.squared().minus(&xyy2);
                    *y = slope.times(&xyy2.minus(&x.plus(x))).minus(&yyyy);
                },
            );
            see(place, &self);
        }
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn take_lanes(&mut self, lanes: u8, other: &Self) {
        self.0.take_lanes(lanes, &other.0);
    }
}

/// Points of the subgroup times their sparse weights, gathered from their multiples by the powers of two.
pub(super) struct Weighing<'a, F> {
    weights: [&'a Sparse; 8],
    /// For each place, the lanes whose first digit is there, those whose second is, and so on.
    lanes: [[u8; DIGITS]; PLACES],
    terms: [Jacobian<F>; DIGITS],
}

impl<'a, F: Coordinate<Real = Fp8>> Weighing<'a, F> {
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn new(points: &Points<F>, weights: [&'a Sparse; 8]) -> Self {
        let mut lanes = [[0_u8; DIGITS]; PLACES];
        for (lane, weight) in weights.iter().enumerate() {
            (0..DIGITS).for_each(|nth| lanes[usize::from(weight.0[nth].place)][nth] |= 1 << lane);
        }
        // Every lane of every term will be written over.
        Self { weights, lanes, terms: [Jacobian(*points); DIGITS] }
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn see(&mut self, place: usize, power: &Jacobian<F>) {
        for (term, lanes) in self.terms.iter_mut().zip(self.lanes[place]).filter(|(_, lanes)| *lanes != 0) {
            term.take_lanes(lanes, power);
        }
    }

    /// The products, once it has seen every power.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn products(&self) -> Points<F> {
        // SAFETY: this function has the instructions.
        let roots = unsafe { Fp8::from_blst(from_fn(|lane| &ROOTS[F::DEGREE * lane % 3])) };
        let (weights, mut sum) = (self.weights, None);
        for (nth, term) in self.terms.iter().enumerate() {
            let negative = (0..8).map(|lane| u8::from(weights[lane].0[nth].is_negative) << lane).sum();
            let mut term = term.projective();
            term.x = term.x.times_real(&roots.shuffled(&roots, weights.map(|it| it.0[nth].power.into())));
            term.y.take_lanes(negative, &term.y.negated());
            term.add_to(&mut sum);
        }
        sum.expect("there are digits")
    }
}
