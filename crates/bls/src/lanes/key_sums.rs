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
use std::arch::x86_64::{_MM_HINT_T0, _MM_HINT_T1, _mm_prefetch};
use std::array::from_fn;
use std::cell::Cell;

use blst::blst_p1_affine;

use super::vector::{BLST_BITS, Vector, power_of_two};
use crate::PublicKey;

/// The most keys in one lane. A longer run leaves fewer sums for the caller to add, and its values grow larger.
pub(super) const LONGEST_RUN: usize = 1 << LEVELS;
const LEVELS: u32 = 6;

/// Vectors of keys that are under way at once: enough to share each inversion widely, and few enough to stay in the cache.
const VECTORS_AT_ONCE: usize = 192;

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

/// Working memory: a third of a megabyte, which would else be taken and given back a hundred times a slot.
struct Scratch<V> {
    points: Vec<Points<V>>,
    products: Vec<V>,
}

/// Runs that are being summed side by side.
struct Row {
    /// The number of the first.
    first: usize,
    /// The places of the points that add up to their sums. Each has a point wherever the next has.
    places: Vec<usize>,
}

thread_local! {
    /// The [`Scratch`] of whichever width this thread used last.
    static SCRATCH: Cell<Option<Box<dyn Any>>> = const { Cell::new(None) };
}

/// The shift of the coordinate that takes this power of `u`.
const fn shift(bits: u32, power: u32) -> u32 {
    bits - BLST_BITS - (bits - BLST_BITS) / 3 * power
}

/// The sum of each run of 1 to [`LONGEST_RUN`] keys, which must come longest first. None in the rare case above.
///
/// Each round halves every row with one inversion, and new rows take the places that this frees. So all rounds but
/// the last few are full.
///
/// # Safety
/// The processor has `V`'s instructions.
#[inline(always)]
pub(super) unsafe fn sum_runs<const N: usize, V: Vector<N> + 'static>(
    runs: &[&[&PublicKey]],
) -> Option<Vec<PublicKey>> {
    assert!(runs.iter().all(|run| (1..=LONGEST_RUN).contains(&run.len())));
    assert!(runs.is_sorted_by(|run, next| run.len() >= next.len()));
    let one = unsafe { V::load([&const { power_of_two(V::BITS) }; N], 0) };
    let kept = SCRATCH.take().and_then(|scratch| scratch.downcast().ok());
    let mut scratch = kept.unwrap_or_else(|| Box::new(Scratch { points: Vec::new(), products: Vec::new() }));
    let Scratch { points, products } = &mut *scratch;
    let room = runs.chunks(N).map(|row| row[0].len()).sum::<usize>().min(VECTORS_AT_ONCE);
    if points.len() < room {
        (*points, *products) = (vec![Points { x: one, y: one, lanes: 0 }; room], vec![one; room / 2 + 1]);
    }

    let mut coming = Coming { keys: &[], runs };
    coming.fetch(N * room);
    let mut sums = vec![PublicKey(blst_p1_affine::default()); runs.len()];
    let (mut left, mut free, mut rows, mut pairs) = (runs, Vec::from_iter(0..room), Vec::new(), Vec::new());
    while !left.is_empty() || !rows.is_empty() {
        while let Some(spare) = left.first().and_then(|longest| free.len().checked_sub(longest.len())) {
            let row = Row { first: runs.len() - left.len(), places: free.split_off(spare) };
            let some;
            (some, left) = left.split_at(N.min(left.len()));
            for (nth, place) in row.places.iter().enumerate() {
                unsafe { load::<N, V>(some, nth, &mut points[*place]) };
            }
            rows.push(row);
        }
        pairs.clear();
        for Row { places, .. } in &mut rows {
            pairs.extend_from_slice(places.as_chunks().0);
            let half = places.len().div_ceil(2);
            (0..half).for_each(|at| places[at] = places[2 * at]);
            places.truncate(half);
        }
        add_pairs(points, &pairs, products, &mut coming)?;
        free.extend(pairs.iter().map(|[_, second]| second));
        for Row { first, places } in rows.extract_if(.., |row| row.places.len() == 1) {
            let sum = &points[places[0]];
            let x = sum.x.times_integer(&const { power_of_two(V::BITS - shift(V::BITS, 2)) }).store();
            let y = sum.y.times_integer(&const { power_of_two(V::BITS - shift(V::BITS, 3)) }).store();
            for (lane, sum) in sums[first..].iter_mut().take(N).enumerate() {
                sum.0 = blst_p1_affine { x: x[lane], y: y[lane] };
            }
            free.push(places[0]);
        }
    }
    SCRATCH.set(Some(scratch));
    Some(sums)
}

/// The `nth` key of each run that has so many.
#[inline(always)]
unsafe fn load<const N: usize, V: Vector<N>>(runs: &[&[&PublicKey]], nth: usize, into: &mut Points<V>) {
    let (mut keys, mut lanes) = ([&runs[0][0].0; N], 0);
    for (lane, run) in runs.iter().enumerate() {
        if let Some(key) = run.get(nth) {
            keys[lane] = &key.0;
            lanes |= 1 << lane;
        }
        run.get(nth + 3).inspect(|key| fetch::<_MM_HINT_T0>(key));
    }
    into.x = unsafe { V::load(from_fn(|lane| &keys[lane].x), shift(V::BITS, 2)) };
    into.y = unsafe { V::load(from_fn(|lane| &keys[lane].y), shift(V::BITS, 3)) };
    into.lanes = lanes;
}

/// Adds the second of each pair to the first, which has a point wherever the second has. The first of `products` is one.
/// Meanwhile as many of the `coming` keys are fetched from memory as will take the seconds' places.
#[inline(always)]
fn add_pairs<const N: usize, V: Vector<N>>(
    points: &mut [Points<V>],
    pairs: &[[usize; 2]],
    products: &mut [V],
    coming: &mut Coming<'_>,
) -> Option<()> {
    // Montgomery's trick: invert the product of all the denominators, then peel them off in reverse.
    for (at, &[first, second]) in pairs.iter().enumerate() {
        let (a, b, product) = (&points[first], &points[second], &products[at]);
        let mut next = product.times_difference(&b.x, &a.x);
        b.keep_in_empty_lanes(&mut next, product);
        products[at + 1] = next;
    }
    let mut inverse = products[pairs.len()].inverse()?;
    for (&[first, second], product_before) in pairs.iter().zip(&*products).rev() {
        coming.fetch(N / 2);
        let (a, b) = (&points[first], &points[second]);
        let slope = inverse.times(product_before).times_difference(&b.y, &a.y);
        coming.fetch(N / 2);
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

/// The keys that have not been asked of memory yet. Each free place has had its keys fetched, however long it stays free.
struct Coming<'a> {
    keys: &'a [&'a PublicKey],
    runs: &'a [&'a [&'a PublicKey]],
}

impl Coming<'_> {
    #[inline(always)]
    fn fetch(&mut self, count: usize) {
        for _ in 0..count {
            if let ([], [run, rest @ ..]) = (self.keys, self.runs) {
                (self.keys, self.runs) = (run, rest);
            }
            let [key, rest @ ..] = self.keys else { return };
            self.keys = rest;
            fetch::<_MM_HINT_T1>(key);
        }
    }
}

#[inline(always)]
fn fetch<const CACHE: i32>(key: &PublicKey) {
    // SAFETY: every x86-64 has the instruction, and it reads nothing. A key lies in two cache lines.
    unsafe {
        _mm_prefetch::<CACHE>((&raw const key.0.x.l[0]).cast());
        _mm_prefetch::<CACHE>((&raw const key.0.y.l[5]).cast());
    }
}
