//! Random weights that take 11 additions to apply, and no table of multiples.
//!
//! Multiplying a point's `x` by a cube root of one multiplies the point by a cube root of one, `ω`. So the six
//! multiples `±1, ±ω, ±ω²` are nearly free. A weight is 11 such digits, at 11 of 64 binary places, no two adjacent.
//!
//! There are `C(54, 11) * 6^11 > 2^64` such strings, and each is a different weight. The six digits differ modulo 4 and
//! none is even, so the value `a + bω` modulo 4 tells the lowest digit, and so on up. And `a` and `b` are far too small
//! for two values to meet modulo the group's order.

use std::array::from_fn;
use std::sync::LazyLock;

use blst::{
    blst_fp, blst_fp_cneg, blst_fp_from_bendian, blst_fp_mul, blst_fp_sqr, blst_p1_affine, blst_p2_affine,
};
use rand::Rng;

use crate::{KeySum, PublicKey, Signature};

pub(crate) const PLACES: usize = 64;
pub(crate) const DIGITS: usize = 11;

/// The cube roots of one in the base field. The second on keys does what the third does on signatures.
pub(crate) static ROOTS: LazyLock<[blst_fp; 3]> = LazyLock::new(|| {
    const ROOT: &str = "5f19672fdf76ce51ba69c6076a0f77eaddb3a93be6f89688de17d813620a00022e01fffffffefffe";
    let (mut bytes, mut roots) = ([0; 48], [blst_fp::default(); 3]);
    hex::decode_to_slice(ROOT, &mut bytes[8..]).expect("it is 40 bytes of hex");
    // SAFETY: blst reads 48 bytes.
    unsafe {
        blst_fp_from_bendian(&mut roots[1], bytes.as_ptr());
        blst_fp_sqr(&mut roots[2], &roots[1]);
        blst_fp_mul(&mut roots[0], &roots[1], &roots[2]);
    }
    roots
});

#[derive(Clone, Copy)]
pub(crate) struct Sparse(pub(crate) [Digit; DIGITS]);

/// `±ω^power * 2^place`.
#[derive(Clone, Copy)]
pub(crate) struct Digit {
    pub(crate) place: u8,
    pub(crate) power: u8,
    pub(crate) is_negative: bool,
}

impl Sparse {
    /// Each is as likely as any other.
    pub(crate) fn random(rng: &mut impl Rng) -> Self {
        let mut places = rand::seq::index::sample(rng, PLACES - (DIGITS - 1), DIGITS).into_vec();
        places.sort_unstable();
        Self(from_fn(|nth| Digit {
            place: (places[nth] + nth) as u8,
            power: rng.random_range(0..3),
            is_negative: rng.random(),
        }))
    }
}

/// The sum of the keys, each times its weight.
pub(crate) fn weighted_keys_by_blst<'a>(
    terms: impl Iterator<Item = (&'a blst_p1_affine, &'a Sparse)>,
) -> KeySum {
    weighted_sum(terms, KeySum::doubled, |sum, key, digit| {
        let (x, y) = (turned(&key.x, digit.power), signed(&key.y, digit));
        sum.plus_key(&PublicKey(blst_p1_affine { x, y }))
    })
}

/// The same for many keys: each place's are summed in bulk.
pub(crate) fn weighted_keys_in_bulk(terms: &[(&blst_p1_affine, &Sparse)]) -> KeySum {
    let mut places: [_; PLACES] = from_fn(|_| Vec::with_capacity(terms.len() / 3));
    for (key, weight) in terms {
        let xs = [key.x, turned(&key.x, 1), turned(&key.x, 2)];
        for digit in &weight.0 {
            let (x, y) = (xs[usize::from(digit.power)], signed(&key.y, digit));
            places[usize::from(digit.place)].push(PublicKey(blst_p1_affine { x, y }));
        }
    }
    let step =
        |sum: KeySum, place: &Option<_>| place.iter().fold(sum.doubled(), |sum, key| sum.plus_key(key));
    PublicKey::sum_each(&places).iter().rfold(KeySum::default(), step)
}

/// The sum of the signatures, each times its weight.
pub(crate) fn weighted_signatures<'a>(
    terms: impl Iterator<Item = (&'a blst_p2_affine, &'a Sparse)>,
) -> Signature {
    weighted_sum(terms, Signature::doubled, |sum, point, digit| {
        let mut point = *point;
        point.x.fp = point.x.fp.map(|part| turned(&part, 2 * digit.power % 3));
        point.y.fp = point.y.fp.map(|part| signed(&part, digit));
        sum.plus_affine(&point)
    })
}

/// From the highest place down, so that all terms share their doublings.
fn weighted_sum<'a, Point: 'a, Sum: Default>(
    terms: impl Iterator<Item = (&'a Point, &'a Sparse)>,
    doubled: impl Fn(&Sum) -> Sum,
    plus: impl Fn(&Sum, &Point, &Digit) -> Sum,
) -> Sum {
    let mut digits =
        Vec::from_iter(terms.flat_map(|(point, weight)| weight.0.iter().map(move |digit| (point, digit))));
    digits.sort_unstable_by_key(|(_, digit)| digit.place);
    let mut sum = Sum::default();
    for place in (0..digits.last().map_or(0, |(_, digit)| digit.place + 1)).rev() {
        sum = doubled(&sum);
        while let Some((point, digit)) = digits.pop_if(|(_, digit)| digit.place == place) {
            sum = plus(&sum, point, digit);
        }
    }
    sum
}

fn turned(x: &blst_fp, power: u8) -> blst_fp {
    let mut product = blst_fp::default();
    unsafe { blst_fp_mul(&mut product, x, &ROOTS[usize::from(power)]) };
    product
}

fn signed(y: &blst_fp, digit: &Digit) -> blst_fp {
    let mut signed = blst_fp::default();
    unsafe { blst_fp_cneg(&mut signed, y, digit.is_negative) };
    signed
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use blst::{blst_p1, blst_p1_mult, blst_p2, blst_p2_mult};
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::SecretKey;
    use crate::strays::messages;

    /// `1`, `ω` and `ω²`, each as the `a` and `b` of `a + bω`.
    const POWERS: [(i128, i128); 3] = [(1, 0), (0, 1), (-1, -1)];
    /// The square of the curve's parameter, which is `-ω` modulo the group's order.
    const MINUS_OMEGA: u128 = 0xd201_0000_0001_0000 * 0xd201_0000_0001_0000;

    fn value(digits: &[Digit]) -> (i128, i128) {
        digits.iter().fold((0, 0), |(a, b), digit| {
            let factor = if digit.is_negative { -1 } else { 1 } << digit.place;
            let power = POWERS[usize::from(digit.power)];
            (a + factor * power.0, b + factor * power.1)
        })
    }

    #[test]
    fn there_are_more_than_2_to_the_64_weights() {
        let places = (0..DIGITS).fold(1, |ways, nth| ways * (PLACES - (DIGITS - 1) - nth) / (nth + 1));
        assert!(places as u128 * 6_u128.pow(DIGITS as u32) > 1 << 64);
    }

    #[test]
    fn different_digits_that_are_not_adjacent_have_different_values() {
        let digits = |place| (0..6).map(move |it| Digit { place, power: it % 3, is_negative: it >= 3 });
        let (mut strings, mut values) = (vec![Vec::new()], HashSet::new());
        while let Some(string) = strings.pop() {
            assert!(values.insert(value(&string)));
            let places = string.last().map_or(0, |last: &Digit| last.place + 2)..9;
            strings.extend(places.flat_map(digits).map(|digit| [&string[..], &[digit]].concat()));
        }
    }

    #[test]
    fn every_digit_is_drawn_at_every_place_and_never_beside_another() {
        let (mut rng, mut seen) = (StdRng::seed_from_u64(1), HashSet::new());
        for Sparse(digits) in std::iter::repeat_with(|| Sparse::random(&mut rng)).take(1000) {
            assert!(digits.is_sorted_by(|low, high| low.place + 2 <= high.place));
            seen.extend(digits.map(|digit| (digit.place, digit.power, digit.is_negative)));
        }
        assert_eq!(seen.len(), 6 * PLACES);
    }

    #[test]
    fn keys_and_signatures_are_both_multiplied_by_the_weights_value() {
        let key_times = |key: &KeySum, by: u128| {
            let mut product = blst_p1::default();
            unsafe { blst_p1_mult(&mut product, &key.0, by.to_le_bytes().as_ptr(), 128) };
            KeySum(product)
        };
        let point_times = |point: &Signature, by: u128| {
            let mut product = blst_p2::default();
            unsafe { blst_p2_mult(&mut product, &point.0, by.to_le_bytes().as_ptr(), 128) };
            Signature(product)
        };
        let (mut rng, mut sums) = (StdRng::seed_from_u64(2), (KeySum::default(), Signature::identity()));
        // Each point comes twice, so that partial sums meet.
        let (keys, points) = ([1, 1, 2, 2, 3].map(|it| SecretKey::interop(it).public_key()), messages(3));
        let (points, weights) =
            ([0, 0, 1, 1, 2].map(|at| points[at]), [(); 3].map(|()| Sparse::random(&mut rng)));
        let weights = [0, 0, 1, 2, 2].map(|at| weights[at]);
        for ((key, point), weight) in keys.iter().zip(&points).zip(&weights) {
            let ((a, b), key, point) = (value(&weight.0), KeySum::from(key), Signature::from_affine(point));
            for (by, factor) in [(a, 1), (-b, MINUS_OMEGA)] {
                let key = key_times(&key_times(&key, factor), by.unsigned_abs());
                let point = point_times(&point_times(&point, factor), by.unsigned_abs());
                sums = if by < 0 {
                    (sums.0.minus(&key), sums.1.minus(&point))
                } else {
                    (sums.0.plus(&key), sums.1.plus(&point))
                };
            }
        }
        assert_eq!(weighted_keys_by_blst(keys.iter().map(|key| &key.0).zip(&weights)), sums.0);
        assert_eq!(weighted_signatures(points.iter().zip(&weights)), sums.1);
    }
}
