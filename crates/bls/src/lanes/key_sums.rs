//! Summing keys.
//!
//! Adding up each slot's committees touches every key. This is the same
//! bulk affine addition as blst's, with one run of keys in each lane. It handles only the ordinary case: if two
//! partial sums are ever equal or opposite, it gives up and the caller uses blst.
//!
//! Coordinates are not converted from blst's Montgomery form (2^384) to ours (2^416). Shifting x left by 12 bits and
//! y by 2 while loading gives, in our form, `(x * u^2, y * u^3)` for `u = 2^-10`. That is the same point on an
//! isomorphic curve, and the addition formulas do not involve the constant in which the two curves differ.

use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
use std::array::from_fn;

use blst::blst_p1_affine;

use super::field::{Fp8, power_of_two};
use crate::PublicKey;

/// The most keys in one lane. A longer run leaves fewer sums for the caller to add, and its values grow larger.
pub(super) const LONGEST_RUN: usize = 1 << LEVELS;
const LEVELS: u32 = 6;

const X_SHIFT: u32 = 12;
const Y_SHIFT: u32 = 2;

/// Runs that are summed together: enough to share each inversion widely, and few enough to stay in the cache.
const RUNS_AT_ONCE: usize = 64;
/// How many places ahead in a run its keys are fetched from memory.
const FETCH_AHEAD: usize = 3;

/// One point in each lane whose bit is set.
#[derive(Clone, Copy)]
struct Points {
    x: Fp8,
    y: Fp8,
    lanes: u8,
}

/// The sum of each run of 1 to [`LONGEST_RUN`] keys. None in the rare case above.
#[target_feature(enable = "avx512ifma")]
pub(super) fn sum_runs(runs: &[&[&PublicKey]]) -> Option<Vec<PublicKey>> {
    assert!(runs.iter().all(|run| (1..=LONGEST_RUN).contains(&run.len())));
    let mut sums = Vec::with_capacity(runs.len());
    for some in runs.chunks(RUNS_AT_ONCE) {
        sum_into(some, &mut sums)?;
    }
    Some(sums)
}

#[target_feature(enable = "avx512ifma")]
fn sum_into(runs: &[&[&PublicKey]], sums: &mut Vec<PublicKey>) -> Option<()> {
    // Each bundle of eight runs is a range of `points`, and is halved in place until its first is the sum.
    let mut points = Vec::with_capacity(runs.len().div_ceil(8) * LONGEST_RUN);
    let mut bundles = Vec::new();
    for bundle in runs.chunks(8) {
        let start = points.len();
        load(bundle, &mut points);
        bundles.push(start..points.len());
    }
    for level in 0..LEVELS {
        let stride = 1 << level;
        let seconds = bundles.iter().flat_map(|bundle| bundle.clone().skip(stride).step_by(2 * stride));
        add_pairs(&mut points, &seconds.map(|second| (second - stride, second)).collect::<Vec<_>>())?;
    }
    for (bundle, runs) in bundles.iter().zip(runs.chunks(8)) {
        let sum = &points[bundle.start];
        let x = sum.x.times(&Fp8::splat(const { power_of_two(416 - X_SHIFT) })).store();
        let y = sum.y.times(&Fp8::splat(const { power_of_two(416 - Y_SHIFT) })).store();
        sums.extend((0..runs.len()).map(|lane| PublicKey(blst_p1_affine { x: x[lane], y: y[lane] })));
    }
    Some(())
}

#[target_feature(enable = "avx512ifma")]
fn load(bundle: &[&[&PublicKey]], points: &mut Vec<Points>) {
    for place in 0..bundle.iter().map(|run| run.len()).max().unwrap_or(0) {
        let (mut keys, mut lanes) = ([&bundle[0][0].0; 8], 0);
        for (lane, run) in bundle.iter().enumerate() {
            if let Some(key) = run.get(place) {
                keys[lane] = &key.0;
                lanes |= 1 << lane;
            }
            if let Some(later) = run.get(place + FETCH_AHEAD) {
                _mm_prefetch::<_MM_HINT_T1>((&raw const later.0.x.l[0]).cast());
                _mm_prefetch::<_MM_HINT_T1>((&raw const later.0.y.l[5]).cast());
            }
        }
        let x = Fp8::load(from_fn(|lane| &keys[lane].x), X_SHIFT.into());
        let y = Fp8::load(from_fn(|lane| &keys[lane].y), Y_SHIFT.into());
        points.push(Points { x, y, lanes });
    }
}

/// Adds the second of each pair to the first, which has a point wherever the second has.
#[target_feature(enable = "avx512ifma")]
fn add_pairs(points: &mut [Points], pairs: &[(usize, usize)]) -> Option<()> {
    if pairs.is_empty() {
        return Some(());
    }
    let one = Fp8::one();

    // Montgomery's trick: invert the product of all the denominators, then peel them off in reverse.
    let (mut product, mut steps) = (one, Vec::with_capacity(pairs.len()));
    for &(first, second) in pairs {
        let (a, b) = (&points[first], &points[second]);
        let run = b.x.minus(&a.x).only_in(b.lanes, &one);
        steps.push((product, run));
        product = product.times(&run);
    }
    let mut inverse = product.inverse()?;
    for (&(first, second), (product_before, run)) in pairs.iter().zip(&steps).rev() {
        let (a, b) = (&points[first], &points[second]);
        let slope = inverse.times(product_before).times(&b.y.minus(&a.y));
        inverse = inverse.times(run);
        let x = slope.times(&slope).minus(&a.x.plus(&b.x));
        let y = slope.times(&a.x.minus(&x)).minus(&a.y);
        points[first] = Points { x: x.only_in(b.lanes, &a.x), y: y.only_in(b.lanes, &a.y), lanes: a.lanes };
    }
    Some(())
}
