//! A job's weighted sums, made so that they also show each of its signatures to be in the subgroup.
//!
//! The signatures are summed under each place's digits, which a weighted sum needs anyway, and only those 18 sums are
//! tested. [`dense`](super::dense) has the argument. They are summed in affine form, which has no answer if two points
//! have the same `x`. Then the product of the denominators is zero, and nothing is returned. So every sum that is tested is
//! the true one, and is not the identity.

use std::array::from_fn;

use super::coordinate::{Coordinate, Fp1x8, Fp2x4};
use super::curve::{Jacobian, Points};
use super::dense::{Dense, Digit, PLACES};
use super::extension::{Extension, Fp2x8};
use super::field::Fp8;
use super::g2::psi;
use super::vector::{Vector, padded};
use crate::sifted::Sifted;
use crate::sparse::ROOTS;
use crate::{KeySum, Signature};

/// The weighted sum of the signatures, and that of each message's keys. There are eight terms or more.
///
/// None if a signature is outside the subgroup, or two partial sums are equal or opposite.
#[target_feature(enable = "avx512ifma")]
pub(super) fn sums(terms: &[Sifted<'_>], weights: &[Dense]) -> Option<(Signature, Vec<KeySum>)> {
    assert!(terms.len() >= 8 && terms.len() == weights.len());
    let choices = Vec::from_iter(
        weights.chunks(8).map(|some| from_fn(|place| Choice::of(padded(some).map(|weight| weight[place])))),
    );
    Some((tested_sum(&by_places(terms, &choices)?)?, weighted_keys(terms, &choices)))
}

/// Eight terms' digits in one place, as the lanes that take each `x` and each `y` of their [`Multiples`].
#[derive(Default)]
struct Choice {
    xs: [[u8; 3]; 2],
    ys: [[u8; 2]; 2],
}

impl Choice {
    fn of(digits: [Digit; 8]) -> Self {
        let mut choice = Self::default();
        for (lane, digit) in digits.into_iter().enumerate() {
            let length = usize::from(digit.is_long());
            choice.xs[length][digit.power()] |= 1 << lane;
            choice.ys[length][usize::from(digit.is_negative())] |= 1 << lane;
        }
        choice
    }

    fn long_lanes(&self) -> u8 {
        self.ys[1][0] | self.ys[1][1]
    }
}

/// The coordinates of eight points times each digit.
struct Multiples<F> {
    xs: [[F; 3]; 2],
    ys: [[F; 2]; 2],
}

/// What `ω` does to an `x`.
#[target_feature(enable = "avx512ifma")]
fn omega<F: Coordinate>() -> Fp8 {
    // SAFETY: this function has the instructions.
    unsafe { Fp8::from_blst([&ROOTS[F::DEGREE]; 8]) }
}

impl<F: Coordinate<Real = Fp8>> Multiples<F> {
    /// Takes the `x` and `y` of the points, and of the same times `1 - ω`.
    #[target_feature(enable = "avx512ifma")]
    fn of([x, y]: [&F; 2], [long_x, long_y]: [&F; 2], omega: &Fp8) -> Self {
        let turns = |x: &F| {
            let once = x.times_real(omega);
            [*x, once, x.plus(&once).negated()]
        };
        Self { xs: [turns(x), turns(long_x)], ys: [[*y, y.negated()], [*long_y, long_y.negated()]] }
    }

    #[target_feature(enable = "avx512ifma")]
    fn put(&self, choice: &Choice, x: &mut F, y: &mut F) {
        for (from, lanes) in self.xs.as_flattened().iter().zip(choice.xs.as_flattened()) {
            x.take_lanes(*lanes, from);
        }
        for (from, lanes) in self.ys.as_flattened().iter().zip(choice.ys.as_flattened()) {
            y.take_lanes(*lanes, from);
        }
    }
}

#[derive(Clone, Copy)]
struct Affine {
    x: Fp2x8,
    y: Fp2x8,
}

/// Adds each of `others` to its sum in these lanes, with one inversion for all. None if a pair has the same `x`.
#[target_feature(enable = "avx512ifma")]
fn add_each(sums: &mut [Affine], others: &[Affine], lanes: u8, room: &mut Vec<(Fp2x8, Fp8)>) -> Option<()> {
    // Montgomery's trick, on the norms of the denominators. Only zero has the norm zero.
    let mut product = Fp8::one();
    room.clear();
    for (a, b) in sums.iter().zip(others) {
        let run = b.x.minus(&a.x);
        let norm = run.norm().only_in(lanes, &Fp8::one());
        room.push((b.y.minus(&a.y).times(&run.conjugate().times_real(&product)), norm));
        product = product.times(&norm);
    }
    let mut inverse = product.inverse()?;
    for ((a, b), (rise, norm)) in sums.iter_mut().zip(others).zip(&*room).rev() {
        let slope = rise.times_real(&inverse);
        inverse = inverse.times(norm);
        let x = slope.squared().minus(&a.x.plus(&b.x));
        a.y.take_lanes(lanes, &slope.times(&b.x.minus(&x)).minus(&b.y));
        a.x.take_lanes(lanes, &x);
        a.x.keep_small();
        a.y.keep_small();
    }
    Some(())
}

/// Three vectors, whose first 18 lanes hold the places' sums.
#[target_feature(enable = "avx512ifma")]
fn by_places(terms: &[Sifted<'_>], choices: &[[Choice; PLACES]]) -> Option<Vec<Affine>> {
    let (omega, mut room) = (omega::<Fp2x8>(), Vec::with_capacity(PLACES));
    let short = Vec::from_iter(terms.chunks(8).map(|some| {
        let Points { x, y, .. } = Points::of_g2(padded(some).map(|term| &term.signature));
        Affine { x, y }
    }));
    let mut long =
        Vec::from_iter(short.iter().map(|it| Affine { x: it.x.times_real(&omega), y: it.y.negated() }));
    add_each(&mut long, &short, u8::MAX, &mut room)?;

    // A vector for each place, each of whose lanes sums every eighth signature. The first eight fill all lanes.
    let (mut sums, mut next) = (vec![short[0]; PLACES], vec![short[0]; PLACES]);
    for (at, (some, choices)) in terms.chunks(8).zip(choices).enumerate() {
        let multiples = Multiples::of([&short[at].x, &short[at].y], [&long[at].x, &long[at].y], &omega);
        for (Affine { x, y }, choice) in if at == 0 { &mut sums } else { &mut next }.iter_mut().zip(choices) {
            multiples.put(choice, x, y);
        }
        if at > 0 {
            add_each(&mut sums, &next, u8::MAX >> (8 - some.len()), &mut room)?;
        }
    }
    // Neighbouring lanes are added three times. A last vector that has no partner stands in for it too.
    for _ in 0..3 {
        for at in 0..sums.len().div_ceil(2) {
            let (a, b) = (&sums[2 * at], &sums[(2 * at + 1).min(sums.len() - 1)]);
            let lanes = |from| Affine { x: a.x.shuffled(&b.x, from), y: a.y.shuffled(&b.y, from) };
            (sums[at], next[at]) = (lanes([0, 2, 4, 6, 8, 10, 12, 14]), lanes([1, 3, 5, 7, 9, 11, 13, 15]));
        }
        sums.truncate(sums.len().div_ceil(2));
        add_each(&mut sums, &next, u8::MAX, &mut room)?;
    }
    Some(sums)
}

/// The total of the places' sums, each times its power of 4, if all are in the subgroup.
#[target_feature(enable = "avx512ifma")]
fn tested_sum(sums: &[Affine]) -> Option<Signature> {
    // The last vector has its two sums four times over.
    let mut last = tested::<Fp2x4>(&sums[2], 16)?;
    last.take_lanes(!0b11, &Points::identity());
    Some(tested::<Fp2x8>(&sums[0], 0)?.plus(&tested::<Fp2x8>(&sums[1], 8)?).plus(&last).total())
}

/// The sums of the places from `first` on, each times its power of 4, which Scott's test passes on its way.
#[target_feature(enable = "avx512ifma")]
fn tested<F: Extension>(sums: &Affine, first: usize) -> Option<Points<Fp2x8>> {
    let points = Points { x: sums.x, y: sums.y, z: Fp2x8::one() };
    let start = Points::<F>::from_eight(&points);
    let mut placed = Jacobian::of(&start);
    let times_z = start.times_z(|doublings, power| {
        if doublings % 2 == 0 && (first..first + 8).contains(&(doublings / 2)) {
            placed.take_lanes(1 << (doublings / 2 - first), power);
        }
    });
    let passed = psi(&points).equals(&times_z.to_eight());
    (passed == u8::MAX).then(|| placed.projective().to_eight())
}

/// Keys may be equal or opposite, so they are added by the complete formulas.
#[target_feature(enable = "avx512ifma")]
fn weighted_keys(terms: &[Sifted<'_>], choices: &[[Choice; PLACES]]) -> Vec<KeySum> {
    let (omega, mut sums) = (omega::<Fp1x8>(), vec![KeySum::default(); terms[terms.len() - 1].message + 1]);
    let vectors = Vec::from_iter(terms.chunks(8).zip(choices));
    let messages = |some: &[Sifted<'_>]| -> [_; 8] { from_fn(|lane| some.get(lane).map(|it| it.message)) };
    // Vectors that have the same message in each lane share their doublings.
    for alike in vectors.chunk_by(|a, b| messages(a.0) == messages(b.0)) {
        let multiples = Vec::from_iter(alike.iter().map(|(some, _)| {
            let short = Points::of_sums(padded(some).map(|term| &term.key.0));
            let long = short.plus(&Points { x: short.x.times_real(&omega), ..short.negated() });
            (Multiples::of([&short.x, &short.y], [&long.x, &long.y], &omega), [short.z, long.z])
        }));
        let (mut sum, any) = (None::<Points<Fp1x8>>, multiples[0].1[0]);
        let mut term = Points { x: any, y: any, z: any };
        for place in (0..PLACES).rev() {
            sum.iter_mut().for_each(|sum| *sum = sum.doubled().doubled());
            for ((multiples, [short_z, long_z]), (_, choices)) in multiples.iter().zip(alike) {
                multiples.put(&choices[place], &mut term.x, &mut term.y);
                term.z.0 = long_z.0.only_in(choices[place].long_lanes(), &short_z.0);
                term.add_to(&mut sum);
            }
        }
        for (term, point) in alike[0].0.iter().zip(sum.expect("there are places").to_blst()) {
            sums[term.message] = sums[term.message].plus(&KeySum(point));
        }
    }
    sums
}
