//! The inputs on which the vector code is held against blst: ordinary ones, and what a hostile peer would choose.

use std::array::from_fn;

use blst::blst_fp;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::against_blst::*;
use super::*;
use crate::strays::{messages, random_encoding, strays};
use crate::{Message, SecretKey, interop_keys, signature};

const PRIME: &str =
    "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab";

fn keys(count: u32) -> Vec<blst_p1_affine> {
    interop_keys(0..count).iter().map(|key| key.key().0).collect()
}

#[test]
fn runs_of_keys_of_every_length_sum_as_in_blst() {
    let keys = interop_keys(0..20_000);
    let mut rest = keys.as_slice();
    let groups = (0..).map_while(|at| rest.split_off(..at * 37 % (key_sums::LONGEST_RUN + 9)));
    let groups: Vec<Vec<_>> = groups.map(|keys| keys.iter().map(|key| key.key()).collect()).collect();
    assert_eq!(key_sums_agree(&groups), *HAS_AVX2);
}

#[test]
fn groups_of_many_runs_sum_as_in_blst_even_where_those_runs_have_equal_sums() {
    let keys = interop_keys(0..20_000);
    let keys = Vec::from_iter(keys.iter().map(|key| key.key()));
    for size in [65, 200, 20_000] {
        let mut groups =
            Vec::from_iter(keys.chunks(size).map(Vec::from).chain([Vec::new(), keys[..9].into()]));
        assert_eq!(key_sums_agree(&groups), *HAS_AVX2);
        groups.push(keys[..key_sums::LONGEST_RUN].repeat(2));
        assert_eq!(key_sums_agree(&groups), *HAS_AVX2);
    }
}

#[test]
fn equal_and_opposite_keys_are_left_to_blst() {
    let secret = SecretKey::interop(1);
    let (key, opposite) = (secret.public_key(), secret.negated().public_key());
    assert_eq!(key_sums(&[&[&key; 200]]), None);
    assert_eq!(key_sums(&[&[&key, &opposite].repeat(100)]), None);
}

#[test]
fn messages_of_any_length_hash_as_in_blst() {
    for count in (0..=13).chain([500]) {
        let texts: Vec<_> = (0..count).map(|len| vec![count as u8; len]).collect();
        hashes_agree(&texts, b"tag");
    }
}

#[test]
fn only_what_blst_decompresses_is_decompressed_and_to_the_same_point() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut encodings: Vec<_> = (0..1000).map(|_| random_encoding(&mut rng)).collect();
    let valid = Signature::outside_subgroup().to_bytes();
    for flags in 0..8 {
        for mut bytes in [valid, [0; 96], [0xff; 96]] {
            bytes[0] = bytes[0] & 0x1f | flags << 5;
            encodings.push(bytes);
        }
    }
    // The point with x = 2 again, with the prime added to either part.
    for part in [0, 48] {
        let mut bytes = valid;
        hex::decode(PRIME).unwrap().iter().zip(&mut bytes[part..]).for_each(|(more, byte)| *byte += more);
        encodings.push(bytes);
    }
    decompressions_agree(&encodings);
}

#[test]
fn a_part_of_any_order_outside_the_subgroup_is_found_in_any_lane() {
    // Small orders make sums meet themselves, their opposites and the identity on the way.
    let strays = strays(41);
    let honest = messages(strays.len());
    let three = |(stray, honest): (&Signature, _)| {
        [*stray, stray.plus_affine(honest), Signature::from_affine(honest)]
    };
    let points: Vec<_> = strays.iter().zip(&honest).flat_map(three).collect();
    subgroup_tests_agree(&points);
}

#[test]
fn weighted_sums_are_blsts_even_where_points_repeat_or_cancel() {
    let mut rng = StdRng::seed_from_u64(3);
    let (secret, message) = (SecretKey::interop(1), Message::hash("vote"));
    let opposites = [secret.negated(), secret];
    let opposite_keys = opposites.each_ref().map(|secret| secret.public_key().0);
    let opposite_points = signature::to_affine(opposites.map(|secret| secret.sign(&message)).iter());
    let (keys, points) = (keys(300), messages(300));
    for count in [0, 1, 2, 3, 4, 5, 8, 9, 12, 13, 16, 17, 63, 64, 300] {
        let mixed = Vec::from_iter((0..count).map(|_| Sparse::random(&mut rng)));
        let same = vec![Sparse::random(&mut rng); count];
        for (keys, points, weights) in [
            (keys.clone(), points.clone(), mixed.clone()),
            (opposite_keys.repeat(150), opposite_points.repeat(150), same.clone()),
            (vec![keys[0]; count], vec![points[0]; count], same),
            (vec![keys[0]; count], vec![points[0]; count], mixed),
        ] {
            tested_sums_agree(&Vec::from_iter(points.into_iter().zip(weights.clone())));
            let terms = Vec::from_iter(keys.into_iter().zip(weights));
            for size in [1, 5, 200] {
                let groups: Vec<_> = terms.chunks(size).map(Vec::from).chain([Vec::new()]).collect();
                weighted_keys_agree(&groups);
            }
        }
    }
}

#[test]
fn no_weighted_sum_is_given_if_any_lane_has_a_part_outside_the_subgroup() {
    let mut rng = StdRng::seed_from_u64(5);
    let honest = Vec::from_iter(messages(11).into_iter().map(|point| (point, Sparse::random(&mut rng))));
    for (stray, honest) in
        strays(2).into_iter().flat_map(|it| [2, 4, 5, 11].map(|count| (it, &honest[..count])))
    {
        for at in 0..honest.len() {
            for point in signature::to_affine([stray, stray.plus_affine(&honest[at].0)].iter()) {
                let mut terms = honest.to_vec();
                terms[at].0 = point;
                tested_sums_agree(&terms);
            }
        }
    }
}

/// Terms with so many messages, of which the first has half, and their weights.
fn sifted(count: usize, kinds: usize) -> (Vec<(PublicKey, blst_p2_affine, usize)>, Vec<dense::Dense>) {
    let mut rng = StdRng::seed_from_u64(count as u64);
    let message = |at: usize| at.saturating_sub(count / 2).min(kinds - 1);
    let terms = keys(count as u32).into_iter().zip(messages(count)).enumerate();
    terms.map(|(at, (key, point))| ((PublicKey(key), point, message(at)), dense::random(&mut rng))).unzip()
}

fn plus(point: &blst_p2_affine, more: &Signature) -> blst_p2_affine {
    signature::to_affine([more.plus_affine(point)].iter())[0]
}

#[test]
fn sifted_sums_are_blsts_for_any_number_of_terms_and_messages() {
    for count in (0..=25).chain([64, 203]) {
        for kinds in [1, 2, 300] {
            let (terms, weights) = sifted(count, kinds);
            assert_eq!(sifted_sums_agree(&terms, &weights), *IS_ON && count >= 8);
        }
    }
    let (mut terms, weights) = sifted(24, 1);
    let opposites = [SecretKey::interop(1).negated(), SecretKey::interop(1)].map(|it| it.public_key());
    terms.iter_mut().enumerate().for_each(|(at, term)| term.0 = opposites[at / 8 % 2]);
    assert_eq!(sifted_sums_agree(&terms, &[&weights[..8]; 3].concat()), *IS_ON);
}

#[test]
fn signatures_whose_sums_meet_are_not_sifted() {
    for other in [1, 2, 4, 8] {
        for is_opposite in [false, true] {
            let (mut terms, mut weights) = sifted(2 * other.max(4), 1);
            for at in (0..terms.len()).filter(|at| at & other != 0) {
                let (point, none) = (Signature::from_affine(&terms[at ^ other].1), Signature::identity());
                let point = if is_opposite { none.minus(&point) } else { point };
                terms[at].1 = signature::to_affine([point].iter())[0];
                weights[at][5] = weights[at ^ other][5];
            }
            assert!(!sifted_sums_agree(&terms, &weights));
        }
    }
}

#[test]
fn a_stray_part_of_any_order_in_any_term_is_not_sifted() {
    for count in [8, 11, 17] {
        let (honest, weights) = sifted(count, 2);
        for (stray, at) in strays(2).into_iter().flat_map(|stray| (0..count).map(move |at| (stray, at))) {
            for point in [plus(&honest[at].1, &stray), plus(&blst_p2_affine::default(), &stray)] {
                let mut terms = honest.clone();
                terms[at].1 = point;
                assert!(!sifted_sums_agree(&terms, &weights));
            }
        }
    }
}

#[test]
fn stray_parts_that_cancel_in_all_places_but_any_one_are_not_sifted_under_any_other_digit_there() {
    let (mut terms, mut weights) = sifted(19, 2);
    for stray in [Signature::of_order_13(), strays(1)[1]] {
        (terms[2].1, terms[18].1) =
            (plus(&terms[2].1, &stray), plus(&terms[18].1, &Signature::identity().minus(&stray)));
        weights[18] = weights[2];
        assert_eq!(sifted_sums_agree(&terms, &weights), *IS_ON, "the one weight that hides them");
        for (place, step) in
            (0..dense::PLACES).flat_map(|place| (1..dense::DIGITS).map(move |it| (place, it)))
        {
            let mut weights = weights.clone();
            weights[18][place].0 = (weights[18][place].0 + step) % dense::DIGITS;
            assert!(!sifted_sums_agree(&terms, &weights));
        }
    }
}

#[test]
fn a_product_of_pairings_has_blsts_very_value() {
    let (keys, messages) = (keys(60), messages(60));
    for pairs in (0..=13).map(|count| count..2 * count).chain([0..1, 1..3, 3..10, 10..18, 18..27, 27..60]) {
        pairings_agree(&keys[pairs.clone()], &messages[pairs]);
    }
}

#[test]
fn the_field_agrees_with_blst_at_the_edges_of_its_limbs() {
    let mut elements = Vec::new();
    for bits in 0..381 {
        let ones: [u64; 6] =
            from_fn(|word| ((1_u128 << usize::saturating_sub(bits, 64 * word).min(64)) - 1) as u64);
        // As a value, and as the digits of blst's own form, each with its opposite.
        for plain in [element(ones), blst_fp { l: ones }] {
            let mut opposite = plain;
            unsafe { blst::blst_fp_cneg(&mut opposite, &plain, true) };
            elements.extend([
                [plain, opposite],
                [opposite, opposite],
                [plain, element([0; 6])],
                [plain, plain],
            ]);
        }
    }
    elements.chunks(8).for_each(|some| fields_agree(padded(some)));
}

#[test]
fn drawn_operations_agree_with_blst() {
    let (mut rng, mut bytes) = (StdRng::seed_from_u64(4), [0; 4096]);
    for _ in 0..400 {
        rng.fill(&mut bytes);
        compare(&bytes);
    }
}
