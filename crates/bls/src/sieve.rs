//! The weighted sum of many signatures, made so that it also shows each of them to be in the subgroup.
//!
//! Testing the weighted sum alone would not do: a stray part of order 13 vanishes under one weight in 13. So the
//! weights are written in base 13, with digits from -6 to 6. The signatures are summed under each place's digits,
//! which a weighted sum needs anyway, and each of those 18 sums is tested. A stray part has no order below 13, so
//! two digits never give it the same multiple. Whatever the other weights are, at most one digit in each place hides
//! it, and so at most one weight of 2^64. That is 18 tests for a job, in place of one for each signature.

use blst::blst_p2_affine;

use crate::affine::{self, Fp2};
use crate::{Signature, bulk, signature};

/// Below this many signatures, a test for each costs less.
pub(crate) const FEWEST_SIGNATURES: usize = 25;

/// The least prime that divides the number of the curve's points.
const BASE: i8 = 13;
const LARGEST_DIGIT: usize = BASE as usize / 2;
/// Enough for 64 bits.
const PLACES: usize = 18;

/// The sum of the points, each times its secret weight. None of them is the identity.
///
/// `None` if one is outside the subgroup, and in the rare case that two partial sums are equal or opposite.
pub(crate) fn weighted_sum(terms: &[(&blst_p2_affine, u64)]) -> Option<Signature> {
    let mut buckets = vec![Vec::new(); PLACES * LARGEST_DIGIT];
    for &(point, weight) in terms {
        let (x, y) = (Fp2(point.x), Fp2(point.y));
        let minus_y = Fp2::default() - y;
        for (place, digit) in digits(weight).into_iter().enumerate().filter(|(_, digit)| *digit != 0) {
            let bucket = place * LARGEST_DIGIT + usize::from(digit.unsigned_abs()) - 1;
            buckets[bucket].push((x, if digit < 0 { minus_y } else { y }));
        }
    }
    affine::add_up(&mut buckets)?;

    let of_places = Vec::from_iter(buckets.chunks(LARGEST_DIGIT).map(|place| {
        // Summing the running sums from the largest digit down counts each bucket as often as its digit says.
        let (mut running, mut of_place) = (Signature::identity(), Signature::identity());
        for bucket in place.iter().rev() {
            if let Some((x, y)) = bucket.first() {
                running = running.plus_affine(&blst_p2_affine { x: x.0, y: y.0 });
            }
            of_place = of_place.plus(&running);
        }
        of_place
    }));
    let points = signature::to_affine(of_places.iter().filter(|sum| !sum.is_identity()));
    let step = |sum: Signature, of_place: &Signature| {
        let three_times = sum.doubled().plus(&sum);
        three_times.doubled().doubled().plus(&sum).plus(of_place)
    };
    let are_sound = bulk::are_in_subgroup(&points).into_iter().all(|is_in| is_in);
    are_sound.then(|| of_places.iter().rfold(Signature::identity(), step))
}

/// The lowest first.
fn digits(weight: u64) -> [i8; PLACES] {
    let (mut rest, base, half) = (u128::from(weight), BASE as u128, BASE / 2);
    [(); PLACES].map(|()| {
        let raised = rest + half as u128;
        rest = raised / base;
        (raised % base) as i8 - half
    })
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::pairing;
    use crate::strays::{messages, strays};

    fn weighted<'a>(points: &'a [blst_p2_affine], weights: &[u64]) -> Vec<(&'a blst_p2_affine, u64)> {
        points.iter().zip(weights.iter().copied()).collect()
    }

    fn weights(count: usize, seed: u64) -> Vec<u64> {
        StdRng::seed_from_u64(seed).random_iter().take(count).collect()
    }

    #[test]
    fn the_digits_spell_the_weight() {
        for weight in [0, 1, 6, 7, 13, u64::MAX].into_iter().chain(weights(1000, 1)) {
            let spelt = digits(weight).iter().rfold(0, |sum, digit| 13 * sum + i128::from(*digit));
            assert!(spelt == i128::from(weight) && digits(weight).iter().all(|digit| digit.abs() <= 6));
        }
    }

    #[test]
    fn points_of_the_subgroup_sum_as_in_blst() {
        for count in [0, 1, 2, 3, 20, 64, 301] {
            let (points, mut weights) = (messages(count), weights(count, 2));
            weights.iter_mut().zip([1, u64::MAX, 0]).for_each(|(weight, edge)| *weight = edge);
            let terms = weighted(&points, &weights);
            assert_eq!(weighted_sum(&terms), Some(pairing::weighted_signatures(&terms)));
        }
    }

    #[test]
    fn a_stray_part_shows_in_every_place_even_under_a_weight_that_hides_it_in_the_sum() {
        let mut points: Vec<_> = messages(24).iter().map(Signature::from_affine).collect();
        let honest = points[5];
        for stray in strays(1) {
            points[5] = honest.plus(&stray);
            let (points, mut weights) = (signature::to_affine(points.iter()), weights(24, 3));
            for weight in (0..PLACES as u32).map(|place| 13_u64.pow(place)).chain([13 * 23 * 2713 * 11953]) {
                weights[5] = weight;
                assert_eq!(weighted_sum(&weighted(&points, &weights)), None);
            }
        }
    }

    #[test]
    fn stray_parts_that_cancel_in_a_plain_sum_show() {
        for (seed, stray) in (0..).zip(strays(3)) {
            let mut points: Vec<_> = messages(24).iter().map(Signature::from_affine).collect();
            (points[0], points[9]) = (points[0].plus(&stray), points[9].minus(&stray));
            let (points, mut weights) = (signature::to_affine(points.iter()), weights(24, seed));
            weights[0] = 1;
            assert_eq!(weighted_sum(&weighted(&points, &weights)), None);
        }
    }

    #[test]
    fn points_that_meet_are_left_to_the_plain_way() {
        assert_eq!(weighted_sum(&weighted(&messages(1).repeat(2), &[1, 1])), None);
        assert_eq!(weighted_sum(&weighted(&messages(1).repeat(2), &[1, 12])), None);
    }
}
