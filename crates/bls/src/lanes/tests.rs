//! Holds each piece of the vector code against blst, on ordinary input and on what a hostile peer would choose.
//! Without the instructions, they check only that it stays out of the way.

use blst::{blst_fp_from_uint64, blst_fp2_sqr, blst_p2_uncompress};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::coordinate::Fp2x8;
use super::*;
use crate::strays::{messages, random_encoding, strays};
use crate::{Message, SecretKey, interop_keys, pairing as by_blst, signature};

const PRIME: &str =
    "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab";

/// What a function should give for `count` items: blst's result, or nothing if it is not to run.
fn when_on<T>(count: usize, expected: T) -> Option<T> {
    (*IS_ON && count >= FEWEST_POINTS).then_some(expected)
}

/// The same for each of a list that is done by eights.
fn each_when_on<T: Copy>(expected: &[T]) -> Vec<Option<T>> {
    expected.chunks(8).flat_map(|some| some.iter().map(|item| when_on(some.len(), *item))).collect()
}

fn keys(count: u32) -> Vec<blst_p1_affine> {
    interop_keys(0..count).iter().map(|key| key.key().0).collect()
}

#[test]
fn runs_of_keys_of_every_length_sum_as_in_blst() {
    let keys = interop_keys(0..20_000);
    let mut rest = keys.as_slice();
    let groups = (0..).map_while(|at| rest.split_off(..at * 37 % (key_sums::LONGEST_RUN + 9)));
    let groups: Vec<Vec<_>> = groups.map(|keys| keys.iter().map(|key| key.key()).collect()).collect();
    assert_eq!(key_sums(&groups), IS_ON.then(|| groups.iter().map(|keys| KeySum::by_blst(keys)).collect()));
}

#[test]
fn equal_and_opposite_keys_are_left_to_blst() {
    let secret = SecretKey::interop(1);
    let (key, opposite) = (secret.public_key(), secret.negated().public_key());
    assert_eq!(key_sums(&[vec![&key; 200]]), None);
    assert_eq!(key_sums(&[[&key, &opposite].repeat(100)]), None);
}

#[test]
fn messages_of_any_length_hash_as_in_blst() {
    for count in [0, 1, 2, 7, 8, 9, 500] {
        let texts: Vec<_> = (0..count).map(|len| vec![count as u8; len]).collect();
        let expected: Vec<_> = texts.iter().map(|text| Message::hash_with_tag(text, b"tag").0).collect();
        assert_eq!(hash(&texts, b"tag"), each_when_on(&expected));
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
    let expected = |bytes: &[u8; 96]| {
        let mut point = blst_p2_affine::default();
        let is_point =
            unsafe { blst_p2_uncompress(&mut point, bytes.as_ptr()) } == blst::BLST_ERROR::BLST_SUCCESS;
        (*IS_ON && is_point && point != blst_p2_affine::default()).then_some(point)
    };
    assert_eq!(decompress(&Vec::from_iter(&encodings)), Vec::from_iter(encodings.iter().map(expected)));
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
    let expected: Vec<_> = points.iter().map(Signature::is_in_subgroup).collect();
    assert_eq!(are_in_subgroup(&signature::to_affine(points.iter())), each_when_on(&expected));
}

#[test]
fn weighted_sums_are_blsts_even_where_points_repeat_or_cancel() {
    let mut rng = StdRng::seed_from_u64(3);
    let (secret, message) = (SecretKey::interop(1), Message::hash("vote"));
    let opposites = [secret.negated(), secret];
    let opposite_keys = opposites.each_ref().map(|secret| secret.public_key().0);
    let opposite_points = signature::to_affine(opposites.map(|secret| secret.sign(&message)).iter());
    let (keys, points) = (keys(300), messages(300));
    for count in [0, 1, 2, 3, 8, 9, 16, 63, 64, 300] {
        let edges = [0, 1, 7, 8, 1 << 63, u64::MAX];
        let mixed =
            (0..count).map(|at| edges.get(at % 20).copied().unwrap_or_else(|| rng.random())).collect();
        for (keys, points, weights) in [
            (keys.clone(), points.clone(), mixed),
            (opposite_keys.repeat(150), opposite_points.repeat(150), vec![u64::MAX; count]),
            (vec![keys[0]; count], vec![points[0]; count], vec![0x0123_4567_89ab_cdef; count]),
        ] {
            let terms = Vec::from_iter(points.iter().zip(weights.clone()));
            assert_eq!(weighted_signatures(&terms), when_on(count, by_blst::weighted_signatures(&terms)));
            for size in [1, 5, 200] {
                let terms = Vec::from_iter(keys.iter().zip(weights.clone()));
                let groups: Vec<_> = terms.chunks(size).map(Vec::from).chain([Vec::new()]).collect();
                let expected = groups.iter().map(|keys| by_blst::weighted_keys(keys)).collect();
                assert_eq!(weighted_keys(&groups), when_on(count, expected));
            }
        }
    }
}

#[test]
fn a_product_of_pairings_has_blsts_very_value() {
    let (keys, messages) = (keys(60), messages(60));
    for pairs in [0..0, 0..1, 1..3, 3..10, 10..18, 18..27, 27..60] {
        let (keys, messages) = (&keys[pairs.clone()], &messages[pairs]);
        assert!(pairings(keys, messages) == IS_ON.then(|| by_blst::pairings(keys, messages)));
    }
}

#[test]
fn the_field_agrees_with_blst_at_the_edges_of_its_limbs() {
    let element = |words: [u64; 6]| {
        let mut element = blst_fp::default();
        unsafe { blst_fp_from_uint64(&mut element, words.as_ptr()) };
        element
    };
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
    for some in elements.chunks(8).filter(|_| *IS_ON) {
        let square = |fp: &[blst_fp; 2]| {
            let mut square = blst_fp2::default();
            unsafe { blst_fp2_sqr(&mut square, &blst_fp2 { fp: *fp }) };
            square.fp
        };
        // SAFETY: the processor has the instructions.
        unsafe {
            let lanes = Fp2x8::from_blst(padded(some));
            assert_eq!(lanes.squared().to_blst(), padded(some).map(square));
            let large = lanes.negated().scaled(1 << 13);
            assert_eq!(large.times(&large).equals(&lanes.squared().scaled(1 << 13).scaled(1 << 13)), u8::MAX);
            assert_eq!(lanes.equals(&lanes.plus(&Fp2x8::small(0, 1))), 0);
            let (root, found) = lanes.square_root();
            let squares = root.to_blst().each_ref().map(square);
            assert_eq!(found, (0..8).map(|lane| u8::from(squares[lane] == some[lane]) << lane).sum());
        }
    }
}
