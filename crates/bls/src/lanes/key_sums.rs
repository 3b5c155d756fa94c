//! Summing keys.
//!
//! Adding up each slot's committees touches every key. This is the same
//! bulk affine addition as blst's, with one run of keys in each lane. It handles only the ordinary case: if two
//! partial sums are ever equal or opposite, it gives up and the caller uses blst.
//!
//! Coordinates are not converted from blst's Montgomery form to ours. Shifting them left while loading (x by 12 bits
//! and y by 2, for a form of 2^416) gives, in our form, `(x * u^2, y * u^3)` for a power of two `u`. That is the same
//! point on an isomorphic curve, and the addition formulas do not involve the constant in which the two curves differ.

use std::any::Any;
use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
use std::array::from_fn;
use std::cell::Cell;

use blst::blst_p1_affine;

use super::vector::{BLST_BITS, Vector, power_of_two};
use crate::PublicKey;

/// The most keys in one lane. A longer run leaves fewer sums for the caller to add, and its values grow larger.
pub(super) const LONGEST_RUN: usize = 1 << LEVELS;
const LEVELS: u32 = 6;

/// Vectors of keys that are summed together: enough to share each inversion widely, and few enough to stay in the cache.
const VECTORS_AT_ONCE: usize = 512;

/// One point in each lane whose bit is set.
#[derive(Clone, Copy)]
struct Points<V> {
    x: V,
    y: V,
    lanes: u8,
}

impl<V> Points<V> {
    /// Where there is no point to add, puts `old` back in `new`.
    #[inline(always)]
    fn keep_in_empty_lanes<const N: usize>(&self, new: &mut V, old: &V)
    where
        V: Vector<N>,
    {
        if self.lanes.count_ones() < N as u32 {
            *new = new.only_in(self.lanes, old);
        }
    }
}

/// Working memory: most of a megabyte, which would else be taken and given back a hundred times a slot.
struct Scratch<V> {
    points: Vec<Points<V>>,
    products: Vec<V>,
}

thread_local! {
    /// The [`Scratch`] of whichever width this thread used last.
    static SCRATCH: Cell<Option<Box<dyn Any>>> = const { Cell::new(None) };
}

/// The shift of the coordinate that takes this power of `u`.
const fn shift(bits: u32, power: u32) -> u32 {
    bits - BLST_BITS - (bits - BLST_BITS) / 3 * power
}

/// The sum of each run of 1 to [`LONGEST_RUN`] keys, which should come longest first. None in the rare case above.
///
/// # Safety
/// The processor has `V`'s instructions.
#[inline(always)]
pub(super) unsafe fn sum_runs<const N: usize, V: Vector<N> + 'static>(
    runs: &[&[&PublicKey]],
) -> Option<Vec<PublicKey>> {
    assert!(runs.iter().all(|run| (1..=LONGEST_RUN).contains(&run.len())));
    let mut sums = Vec::with_capacity(runs.len());
    let kept = SCRATCH.take().and_then(|scratch| scratch.downcast().ok());
    let mut scratch = kept.unwrap_or_else(|| Box::new(Scratch { points: Vec::new(), products: Vec::new() }));
    let mut left = runs;
    while !left.is_empty() {
        let mut vectors = 0;
        let fits = |row: &&[&[&PublicKey]]| {
            vectors += row[0].len();
            vectors <= VECTORS_AT_ONCE
        };
        let some;
        (some, left) = left.split_at(left.chunks(N).take_while(fits).map(<[_]>::len).sum());
        unsafe { sum_into::<N, V>(some, &mut scratch, &mut sums) }?;
    }
    SCRATCH.set(Some(scratch));
    Some(sums)
}

#[inline(always)]
unsafe fn sum_into<const N: usize, V: Vector<N>>(
    runs: &[&[&PublicKey]],
    Scratch { points, products }: &mut Scratch<V>,
    sums: &mut Vec<PublicKey>,
) -> Option<()> {
    // Each row of `N` runs is a range of `points`, and is halved in place until its first is the sum.
    points.clear();
    points.reserve(VECTORS_AT_ONCE);
    let mut rows = Vec::new();
    for (at, row) in runs.chunks(N).enumerate() {
        let start = points.len();
        unsafe { load::<N, V>(row, runs.get(N * (at + 1)..).unwrap_or_default(), points) };
        rows.push(start..points.len());
    }
    let one = unsafe { V::load([&const { power_of_two(V::BITS) }; N], 0) };
    for level in 0..LEVELS {
        let stride = 1 << level;
        let seconds = rows.iter().flat_map(|row| row.clone().skip(stride).step_by(2 * stride));
        let pairs: Vec<_> = seconds.map(|second| (second - stride, second)).collect();
        add_pairs(points, &pairs, products, &one)?;
    }
    for (row, runs) in rows.iter().zip(runs.chunks(N)) {
        let sum = &points[row.start];
        let x = sum.x.times_integer(&const { power_of_two(V::BITS - shift(V::BITS, 2)) }).store();
        let y = sum.y.times_integer(&const { power_of_two(V::BITS - shift(V::BITS, 3)) }).store();
        sums.extend((0..runs.len()).map(|lane| PublicKey(blst_p1_affine { x: x[lane], y: y[lane] })));
    }
    Some(())
}

/// Meanwhile the keys of the `next` row are fetched from memory.
#[inline(always)]
unsafe fn load<const N: usize, V: Vector<N>>(
    row: &[&[&PublicKey]],
    next: &[&[&PublicKey]],
    points: &mut Vec<Points<V>>,
) {
    for place in 0..row.iter().map(|run| run.len()).max().unwrap_or(0) {
        let (mut keys, mut lanes) = ([&row[0][0].0; N], 0);
        for (lane, run) in row.iter().enumerate() {
            if let Some(key) = run.get(place) {
                keys[lane] = &key.0;
                lanes |= 1 << lane;
            }
            next.get(lane).and_then(|run| run.get(place)).copied().into_iter().for_each(fetch);
        }
        let x = unsafe { V::load(from_fn(|lane| &keys[lane].x), shift(V::BITS, 2)) };
        let y = unsafe { V::load(from_fn(|lane| &keys[lane].y), shift(V::BITS, 3)) };
        points.push(Points { x, y, lanes });
    }
}

/// Adds the second of each pair to the first, which has a point wherever the second has.
#[inline(always)]
fn add_pairs<const N: usize, V: Vector<N>>(
    points: &mut [Points<V>],
    pairs: &[(usize, usize)],
    products: &mut Vec<V>,
    one: &V,
) -> Option<()> {
    if pairs.is_empty() {
        return Some(());
    }
    // Montgomery's trick: invert the product of all the denominators, then peel them off in reverse.
    products.clear();
    products.reserve(pairs.len() + 1);
    products.push(*one);
    for (at, &(first, second)) in pairs.iter().enumerate() {
        let (a, b, product) = (&points[first], &points[second], &products[at]);
        let mut next = product.times_difference(&b.x, &a.x);
        b.keep_in_empty_lanes(&mut next, product);
        products.push(next);
    }
    let mut inverse = products[pairs.len()].inverse()?;
    for (&(first, second), product_before) in pairs.iter().zip(&*products).rev() {
        let (a, b) = (&points[first], &points[second]);
        let slope = inverse.times(product_before).times_difference(&b.y, &a.y);
        let mut next = inverse.times_difference(&b.x, &a.x);
        let mut x = slope.squared(1).minus(&a.x.plus(&b.x));
        let mut y = slope.times_difference(&a.x, &x).minus(&a.y);
        b.keep_in_empty_lanes(&mut next, &inverse);
        b.keep_in_empty_lanes(&mut x, &a.x);
        b.keep_in_empty_lanes(&mut y, &a.y);
        (points[first].x, points[first].y, inverse) = (x, y, next);
    }
    Some(())
}

/// A key lies in two cache lines.
fn fetch(key: &PublicKey) {
    // SAFETY: every x86-64 has the instruction, and it reads nothing.
    unsafe {
        _mm_prefetch::<_MM_HINT_T1>((&raw const key.0.x.l[0]).cast());
        _mm_prefetch::<_MM_HINT_T1>((&raw const key.0.y.l[5]).cast());
    }
}
