//! Eight points of either curve, and their weighted sums.
//!
//! Points are projective, and are added by the complete formulas of Renes, Costello and Batina (2016). Both curves
//! have an odd number of points, so those hold for any two of them: equal, opposite, the identity, or outside the
//! subgroup. A peer has no special case to aim at.

use std::array::from_fn;

use blst::blst_fp;

use super::coordinate::Coordinate;

/// The curve's parameter `z` is minus this.
const MINUS_Z: u64 = 0xd201_0000_0001_0000;
/// Bits of a weight that are added at a time.
const WINDOW: u32 = 3;

/// The bits of `-z` below its highest, from the top: the steps of doubling and adding.
pub(super) fn bits_of_z() -> impl Iterator<Item = bool> {
    (0..63).rev().map(|at| MINUS_Z >> at & 1 == 1)
}

/// A point other than the identity, as blst holds its `x` and `y`, and its weight.
pub(super) type Weighted<const DEGREE: usize> = ([[blst_fp; DEGREE]; 2], u64);

/// The points `(x / z, y / z)`.
#[derive(Clone, Copy)]
pub(super) struct Points<const DEGREE: usize> {
    pub(super) x: Coordinate<DEGREE>,
    pub(super) y: Coordinate<DEGREE>,
    pub(super) z: Coordinate<DEGREE>,
}

/// What a doubling works out on its way, and its tangent needs too: `y²`, `3bz²` and `yz`.
pub(super) type Doubling<const DEGREE: usize> = [Coordinate<DEGREE>; 3];

impl<const DEGREE: usize> Points<DEGREE> {
    #[target_feature(enable = "avx512ifma")]
    fn identity() -> Self {
        Self { x: Coordinate::zero(), y: Coordinate::one(), z: Coordinate::zero() }
    }

    /// From blst's affine `x` and `y`.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn from_blst(x: [&[blst_fp; DEGREE]; 8], y: [&[blst_fp; DEGREE]; 8]) -> Self {
        Self { x: Coordinate::from_blst(x), y: Coordinate::from_blst(y), z: Coordinate::one() }
    }

    /// The `x`, `y` and `z` of blst's Jacobian points.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn to_blst(self) -> [[[blst_fp; DEGREE]; 3]; 8] {
        let Self { x, y, z } = self;
        let coordinates = [x.times(&z), y.times(&z.squared()), z].map(|coordinate| coordinate.to_blst());
        from_fn(|lane| from_fn(|at| coordinates[at][lane]))
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn negated(&self) -> Self {
        Self { y: self.y.negated(), ..*self }
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn plus(&self, other: &Self) -> Self {
        let (a, b) = (self, other);
        let (xx3, yy) = (a.x.times(&b.x).scaled(3), a.y.times(&b.y));
        let zz3b = a.z.times(&b.z).times_xi().scaled(12);
        let xy = Coordinate::dot([(&a.x, &b.y), (&a.y, &b.x)]);
        let yz = Coordinate::dot([(&a.y, &b.z), (&a.z, &b.y)]);
        let xz3b = Coordinate::dot([(&a.x, &b.z), (&a.z, &b.x)]).times_xi().scaled(12);
        let (less, more) = (yy.minus(&zz3b), yy.plus(&zz3b));
        Self {
            x: Coordinate::dot([(&xy, &less), (&yz.negated(), &xz3b)]),
            y: Coordinate::dot([(&more, &less), (&xx3, &xz3b)]),
            z: Coordinate::dot([(&yz, &more), (&xx3, &xy)]),
        }
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn doubled(&self) -> Self {
        self.doubled_by(&self.doubling())
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn doubling(&self) -> Doubling<DEGREE> {
        [self.y.squared(), self.z.squared().times_xi().scaled(12), self.y.times(&self.z)]
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn doubled_by(&self, [yy, zz3b, yz]: &Doubling<DEGREE>) -> Self {
        let (less, yy8) = (yy.minus(&zz3b.scaled(3)), yy.scaled(8));
        Self {
            x: self.x.plus(&self.x).times(&self.y).times(&less),
            y: Coordinate::dot([(&less, &yy.plus(zz3b)), (&yy8, zz3b)]),
            z: yy8.times(yz),
        }
    }

    /// The multiples by the curve's parameter.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn times_z(&self) -> Self {
        let mut sum = *self;
        for bit in bits_of_z() {
            sum = sum.doubled();
            if bit {
                sum = sum.plus(self);
            }
        }
        sum.negated()
    }

    /// The lanes in which both are the same point.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn equals(&self, other: &Self) -> u8 {
        let (a, b) = (self, other);
        a.x.times(&b.z).equals(&b.x.times(&a.z)) & a.y.times(&b.z).equals(&b.y.times(&a.z))
    }

    /// The weighted sum of each of up to eight runs, none of them empty. A run's points share their doublings.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn weighted_sums(runs: &[&[Weighted<DEGREE>]]) -> Self {
        let mut places = Vec::new();
        for place in 0..runs.iter().map(|run| run.len()).max().unwrap_or(0) {
            let terms: [_; 8] = from_fn(|lane| runs.get(lane).and_then(|run| run.get(place)));
            // An idle lane gets some point, and no weight.
            let points = terms.map(|term| &term.unwrap_or(&runs[0][0]).0);
            let points = Self::from_blst(points.map(|[x, _]| x), points.map(|[_, y]| y));
            places.push((points.multiples(), terms.map(|term| term.map_or(0, |(_, weight)| *weight))));
        }
        let mut sum = Self::identity();
        for shift in (0..u64::BITS).step_by(WINDOW as usize).rev() {
            for (multiples, weights) in &places {
                let picked = weights.map(|weight| &multiples[(weight >> shift) as usize % (1 << WINDOW)]);
                let term = Self {
                    x: Coordinate::gathered(picked.map(|points| &points.x)),
                    y: Coordinate::gathered(picked.map(|points| &points.y)),
                    z: Coordinate::gathered(picked.map(|points| &points.z)),
                };
                sum = sum.plus(&term);
            }
            for _ in 0..WINDOW.min(shift) {
                sum = sum.doubled();
            }
        }
        sum
    }

    /// The multiples by each digit.
    #[target_feature(enable = "avx512ifma")]
    fn multiples(&self) -> Vec<Self> {
        let mut multiples = Vec::with_capacity(1 << WINDOW);
        multiples.extend([Self::identity(), *self]);
        for by in 2..1 << WINDOW {
            multiples.push(if by % 2 == 0 {
                multiples[by / 2].doubled()
            } else {
                multiples[by - 1].plus(self)
            });
        }
        multiples
    }
}
