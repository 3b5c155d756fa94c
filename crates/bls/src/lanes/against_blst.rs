//! Holds each piece of the vector code against blst, and panics where they differ.
//!
//! The tests call these functions with inputs chosen by hand, and the fuzz target through [`compare`].
//! Without the instructions, they check only that the vector code stays out of the way.

use std::array::from_fn;

use arbitrary::{Result, Unstructured};
use blst::{
    blst_fp, blst_fp_add, blst_fp_from_uint64, blst_fp_mul, blst_fp_sub, blst_fp2, blst_fp2_mul,
    blst_fp2_sqr, blst_p2_uncompress,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::coordinate::{Coordinate, Fp2x4};
use super::extension::{Extension, Fp2x8};
use super::vector::Vector;
use super::*;
use crate::strays::{messages, strays};
use crate::{Message, SecretKey, bulk, pairing as by_blst, signature, sparse};

/// What a function should give for `count` items: blst's result, or nothing if it is not to run.
fn when_on<T>(count: usize, expected: T) -> Option<T> {
    (*IS_ON && count >= FEWEST_POINTS).then_some(expected)
}

/// The same for each of a list that is done by eights.
fn each_when_on<T: Copy>(expected: &[T]) -> Vec<Option<T>> {
    expected.chunks(8).flat_map(|some| some.iter().map(|item| when_on(some.len(), *item))).collect()
}

/// And for a list of which only full vectors of four are done.
fn by_full_fours<T: Copy>(expected: &[T]) -> Vec<Option<T>> {
    let is_done = |at: usize| *HAS_AVX2 && at < expected.len() / 4 * 4;
    expected.iter().enumerate().map(|(at, item)| is_done(at).then_some(*item)).collect()
}

/// Says whether the vector code did the sums, since it leaves equal and opposite keys to blst.
pub(super) fn key_sums_agree(groups: &[Vec<&PublicKey>]) -> bool {
    let groups = &Vec::from_iter(groups.iter().map(Vec::as_slice));
    let expected = || Vec::from_iter(groups.iter().map(|keys| KeySum::by_blst(keys)));
    let [by_fours, by_eights] = [key_sums_by_fours(groups), key_sums_by_eights(groups)];
    assert_eq!(by_eights.is_some(), *IS_ON && by_fours.is_some());
    by_fours.iter().chain(&by_eights).for_each(|sums| assert_eq!(*sums, expected()));
    key_sums(groups).inspect(|sums| assert_eq!(*sums, expected())).is_some()
}

pub(super) fn hashes_agree(texts: &[Vec<u8>], tag: &[u8]) {
    let expected: Vec<_> = texts.iter().map(|text| Message::hash_with_tag(text, tag).0).collect();
    let texts = Vec::from_iter(texts.iter().map(Vec::as_slice));
    let (by_eights, by_fours) = (each_when_on(&expected), by_full_fours(&expected));
    assert_eq!(hash_by_eights(&texts, tag), by_eights);
    assert_eq!(hash_by_fours(&texts, tag), by_fours);
    assert_eq!(hash(&texts, tag), if *IS_ON { by_eights } else { by_fours });
}

pub(super) fn decompressions_agree(encodings: &[[u8; 96]]) {
    let by_blst = |bytes: &[u8; 96]| {
        let mut point = blst_p2_affine::default();
        let is_point =
            unsafe { blst_p2_uncompress(&mut point, bytes.as_ptr()) } == blst::BLST_ERROR::BLST_SUCCESS;
        (is_point && point != blst_p2_affine::default()).then_some(point)
    };
    let (points, encodings) = (Vec::from_iter(encodings.iter().map(by_blst)), Vec::from_iter(encodings));
    let by_eights: Vec<_> = each_when_on(&points).into_iter().map(Option::flatten).collect();
    assert_eq!(decompress_by_eights(&encodings), by_eights);
    let when_on = |some: &[Option<_>]| {
        Vec::from_iter(some.iter().map(|point| point.filter(|_| *HAS_AVX2 && some.len() >= FEWEST_OF_FOUR)))
    };
    let by_fours: Vec<_> = points.chunks(4).flat_map(when_on).collect();
    assert_eq!(decompress_by_fours(&encodings), by_fours);
    assert_eq!(decompress(&encodings), if *IS_ON { by_eights } else { by_fours });
}

pub(super) fn subgroup_tests_agree(points: &[Signature]) {
    let expected: Vec<_> = points.iter().map(Signature::is_in_subgroup).collect();
    let (points, by_eights, by_fours) =
        (signature::to_affine(points.iter()), each_when_on(&expected), by_full_fours(&expected));
    assert_eq!(test_by_eights(&points), by_eights);
    assert_eq!(test_by_fours(&points), by_fours);
    assert_eq!(are_in_subgroup(&points), if *IS_ON { by_eights } else { by_fours });
}

pub(super) fn tested_sums_agree(terms: &[(blst_p2_affine, Sparse)]) {
    let terms = Vec::from_iter(terms.iter().map(|(point, weight)| (point, weight)));
    let are_sound = terms.iter().all(|(point, _)| Signature::from_affine(point).is_in_subgroup());
    let expected = || sparse::weighted_signatures(terms.iter().copied());
    assert_eq!(tested_sum(&terms), (*IS_ON && are_sound && !terms.is_empty()).then(expected));
}

/// A point times a digit of a dense weight, by blst. `of_sparse` multiplies by a sparse one.
fn times_digit<P>(digit: dense::Digit, of_sparse: impl Fn(&Sparse) -> P, minus: impl Fn(&P, &P) -> P) -> P {
    let unit = |power: usize| {
        // Ten of the eleven digits cancel.
        let of = |nth: usize| sparse::Digit {
            place: 0,
            power: (power % 3) as u8,
            is_negative: digit.is_negative() ^ (nth % 2 == 1),
        };
        of_sparse(&Sparse(from_fn(of)))
    };
    if digit.is_long() { minus(&unit(digit.power()), &unit(digit.power() + 1)) } else { unit(digit.power()) }
}

/// Each term is a key, a signature and its message's number. Says whether the vector code gave sums: it must not if a
/// place's sum is outside the subgroup, and need not if partial sums meet.
pub(super) fn sifted_sums_agree(
    terms: &[(PublicKey, blst_p2_affine, usize)],
    weights: &[dense::Dense],
) -> bool {
    // Not affine, as most sums of keys are not.
    let keys = Vec::from_iter(terms.iter().map(|(key, ..)| KeySum::from(key).doubled().minus(&key.into())));
    let sifted =
        terms.iter().zip(&keys).map(|(&(_, signature, message), key)| Sifted { key, signature, message });
    let Some(found) = sifted_under(&Vec::from_iter(sifted), weights) else { return false };
    let (mut signature, mut keys) =
        (Signature::identity(), vec![KeySum::default(); terms[terms.len() - 1].2 + 1]);
    for place in (0..dense::PLACES).rev() {
        let mut of_place = Signature::identity();
        keys.iter_mut().for_each(|sum| *sum = sum.doubled().doubled());
        for ((key, point, message), weight) in terms.iter().zip(weights) {
            let of_key = |by: &Sparse| sparse::weighted_keys_by_blst([(&key.0, by)].into_iter());
            let of_point = |by: &Sparse| sparse::weighted_signatures([(point, by)].into_iter());
            keys[*message] = keys[*message].plus(&times_digit(weight[place], of_key, KeySum::minus));
            of_place = of_place.plus(&times_digit(weight[place], of_point, Signature::minus));
        }
        assert!(of_place.is_in_subgroup(), "place {place}");
        signature = signature.doubled().doubled().plus(&of_place);
    }
    assert_eq!(found, (signature, keys));
    true
}

pub(super) fn weighted_keys_agree(groups: &[Vec<(blst_p1_affine, Sparse)>]) {
    let groups = groups.iter().map(|terms| Vec::from_iter(terms.iter().map(|(key, weight)| (key, weight))));
    let (groups, by_blst) =
        (Vec::from_iter(groups), |terms: &[_]| sparse::weighted_keys_by_blst(terms.iter().copied()));
    let all = groups.concat();
    assert_eq!(weighted_keys(&all), each_when_on(&Vec::from_iter(all.chunks(1).map(by_blst))));
    assert_eq!(bulk::weighted_keys(&groups), Vec::from_iter(groups.iter().map(|terms| by_blst(terms))));
}

pub(super) fn pairings_agree(keys: &[blst_p1_affine], messages: &[blst_p2_affine]) {
    assert!(pairings(keys, messages) == IS_ON.then(|| by_blst::pairings(keys, messages)));
}

/// Squares, products, equality and square roots of eight elements.
pub(super) fn fields_agree(elements: [&[blst_fp; 2]; 8]) {
    for some in elements.as_chunks::<4>().0.iter().filter(|_| *HAS_AVX2) {
        fours_agree(some.map(|pair| &pair[0]), some.map(|pair| &pair[1]));
        for shifts in [[11, 11, 12, 12], [0, 12, 0, 12], [0, 0, 23, 23]] {
            largest_products_agree::<4, Fp4, 2>(*some, shifts);
        }
    }
    if !*IS_ON {
        return;
    }
    for shifts in [[16, 16, 17, 17], [0, 17, 0, 17], [0, 0, 33, 33]] {
        largest_products_agree::<8, Fp8, 1>(elements, shifts);
    }
    largest_products_agree::<8, Fp8, 16>(elements, [14, 14, 15, 15]);
    let square = |fp: &[blst_fp; 2]| {
        let mut square = blst_fp2::default();
        unsafe { blst_fp2_sqr(&mut square, &blst_fp2 { fp: *fp }) };
        square.fp
    };
    let others: [_; 8] = from_fn(|lane| elements[7 - lane]);
    let product = |lane: usize| {
        let (mut product, [a, b]) = (blst_fp2::default(), [elements, others].map(|it| *it[lane]));
        unsafe { blst_fp2_mul(&mut product, &blst_fp2 { fp: a }, &blst_fp2 { fp: b }) };
        product.fp
    };
    // SAFETY: the processor has the instructions.
    unsafe {
        let lanes = Fp2x8::from_blst(elements);
        assert_eq!(lanes.squared().to_blst(), elements.map(square));
        assert_eq!(lanes.times(&Fp2x8::from_blst(others)).to_blst(), from_fn(product));
        let (four, other_four) = (Fp2x4::from_eight(&lanes), Fp2x4::from_eight(&Fp2x8::from_blst(others)));
        let twice = |eight: [_; 8]| -> [_; 8] { from_fn(|lane| eight[lane % 4]) };
        assert_eq!(four.squared().to_eight().to_blst(), twice(elements.map(square)));
        assert_eq!(four.times(&other_four).to_eight().to_blst(), twice(from_fn(product)));
        assert_eq!(four.times_xi().to_eight().to_blst(), twice(lanes.times(&lanes.small(1, 1)).to_blst()));
        let large = lanes.negated().scaled(1 << 13);
        assert_eq!(large.times(&large).equals(&lanes.squared().scaled(1 << 13).scaled(1 << 13)), u8::MAX);
        // As many terms as a product of pairings has, and as large as they may be.
        let large = lanes.scaled(1 << 13).minus(&lanes.conjugate());
        let expected = large.squared().scaled(6);
        assert_eq!(Fp2x8::dot([(&large, &large); 6]).equals(&expected), u8::MAX);
        assert_eq!(lanes.equals(&lanes.plus(&lanes.small(0, 1))), 0);
        let (root, found) = lanes.square_root(&lanes.root_of_norm().0);
        let squares = root.to_blst().each_ref().map(square);
        assert_eq!(found, (0..8).map(|lane| u8::from(squares[lane] == *elements[lane]) << lane).sum());
    }
}

/// A sum of `K` products in the extension field, whose factors' four parts are loaded with these shifts, so that their
/// digits stay as they were chosen. Each element's parts are also swapped, since `bd` is what takes a real part below zero.
fn largest_products_agree<const N: usize, V: Vector<N>, const K: usize>(
    elements: [&[blst_fp; 2]; N],
    shifts: [u32; 4],
) {
    let scales = shifts.map(|shift| vector::power_of_two(2 * vector::BLST_BITS + shift - V::BITS));
    for first in [0, 1] {
        let part = |at: usize, lane: usize| &elements[(lane + at / 2) % N][(first + at) % 2];
        // SAFETY: the caller has checked for the instructions.
        let [a, b, c, d] = from_fn(|at| unsafe { V::load(from_fn(|lane| part(at, lane)), shifts[at]) });
        let (left, right) = (vector::Fp2 { real: a, imaginary: b }, vector::Fp2 { real: c, imaginary: d });
        let expected = |lane: usize| unsafe {
            let (mut parts, [mut product, mut sum]) = ([blst_fp::default(); 4], [blst_fp2::default(); 2]);
            (0..4).for_each(|at| blst_fp_mul(&mut parts[at], part(at, lane), &scales[at]));
            let [a, b, c, d] = parts;
            blst_fp2_mul(&mut product, &blst_fp2 { fp: [a, b] }, &blst_fp2 { fp: [c, d] });
            (0..K).for_each(|_| blst::blst_fp2_add(&mut sum, &{ sum }, &product));
            sum.fp
        };
        assert_eq!(V::complex_dot([(&left, &right); K]).to_blst(), from_fn(expected));
    }
}

/// The arithmetic of four lanes, on operands up to the largest that it takes.
fn fours_agree(a: [&blst_fp; 4], b: [&blst_fp; 4]) {
    type Operation = unsafe extern "C" fn(*mut blst_fp, *const blst_fp, *const blst_fp);
    let by_blst = |operation: Operation, a: [blst_fp; 4], b: [blst_fp; 4]| -> [blst_fp; 4] {
        let mut results = [blst_fp::default(); 4];
        (0..4).for_each(|lane| unsafe { operation(&mut results[lane], &a[lane], &b[lane]) });
        results
    };
    for (a_shift, b_shift) in [(0, 0), (0, 22), (11, 11), (12, 12), (23, 0), (0, 23), (22, 3)] {
        // SAFETY: the caller has checked for the instructions.
        let (x, y) = unsafe { (Fp4::load(a, a_shift), Fp4::load(b, b_shift)) };
        // Loading keeps the digits, and so changes the element by a power of two.
        let scale = |shift: u32| [vector::power_of_two(2 * vector::BLST_BITS + shift - Fp4::BITS); 4];
        let a = by_blst(blst_fp_mul, a.map(|it| *it), scale(a_shift));
        let b = by_blst(blst_fp_mul, b.map(|it| *it), scale(b_shift));
        assert_eq!(x.times(&y).to_blst(), by_blst(blst_fp_mul, a, b));
        assert_eq!(x.plus(&y).to_blst(), by_blst(blst_fp_add, a, b));
        assert_eq!(x.minus(&y).to_blst(), by_blst(blst_fp_sub, a, b));
        assert_eq!(x.only_in(0b0110, &y).to_blst(), [b[0], a[1], a[2], b[3]]);
        if a_shift + b_shift <= 22 && a_shift <= 11 {
            let expected = by_blst(blst_fp_mul, a, by_blst(blst_fp_sub, b, a));
            assert_eq!(x.times_difference(&y, &x).to_blst(), expected);
        }
        if a_shift <= 12 {
            assert_eq!(x.squared(1).to_blst(), by_blst(blst_fp_mul, a, a));
        }
    }
}

/// The element with this value.
pub(super) fn element(words: [u64; 6]) -> blst_fp {
    let mut element = blst_fp::default();
    unsafe { blst_fp_from_uint64(&mut element, words.as_ptr()) };
    element
}

/// Points to draw from. Every second one is the opposite of the one before, and the first are the multiples 1 to 16
/// of one point, so that sums often meet themselves, their opposites and the identity.
struct Pool {
    keys: Vec<PublicKey>,
    signatures: Vec<blst_p2_affine>,
    strays: Vec<Signature>,
}

static POOL: LazyLock<Pool> = LazyLock::new(|| {
    let (first, message) = (SecretKey::interop(0), Message::hash("vote"));
    let multiples = (1..=16).filter_map(|times| SecretKey::sum(std::iter::repeat_n(&first, times)));
    let secrets = multiples.chain((1..=240).map(SecretKey::interop));
    let secrets: Vec<_> = secrets.flat_map(|secret| [secret.negated(), secret]).collect();
    let signatures: Vec<_> = secrets.iter().map(|secret| secret.sign(&message)).collect();
    Pool {
        keys: secrets.iter().map(SecretKey::public_key).collect(),
        signatures: [signature::to_affine(signatures.iter()), messages(16)].concat(),
        strays: strays(8),
    }
});

/// Reads one operation and its operands from `bytes`, and panics unless the vector code agrees with blst on them.
#[cfg_attr(not(fuzzing), expect(unreachable_pub, reason = "exported only to the fuzz target"))]
pub fn compare(bytes: &[u8]) {
    // Input that runs out has nothing more to compare.
    let _ = compare_next(&mut Unstructured::new(bytes));
}

fn compare_next(input: &mut Unstructured<'_>) -> Result<()> {
    let pool = &*POOL;
    match input.arbitrary::<u8>()? % 9 {
        0 => {
            let groups = list(input, 12, |input| Ok(list(input, 3, some_keys)?.concat()))?;
            key_sums_agree(&groups);
        }
        1 => {
            let tag = list(input, 255, Unstructured::arbitrary)?;
            hashes_agree(&list(input, 10, |input| list(input, 200, Unstructured::arbitrary))?, &tag);
        }
        2 => decompressions_agree(&list(input, 18, encoding)?),
        3 => {
            let points = list(input, 18, curve_point)?.into_iter().filter(|point| !point.is_identity());
            subgroup_tests_agree(&Vec::from_iter(points));
        }
        4 => {
            let term = |input: &mut Unstructured<'_>| Ok((*input.choose(&pool.signatures)?, weight(input)?));
            let mut terms = list(input, 140, term)?;
            if let Some(point) = Some(curve_point(input)?).filter(|point| !point.is_identity()) {
                let at = input.choose_index(terms.len())?;
                terms[at].0 = signature::to_affine([&point].into_iter())[0];
            }
            tested_sums_agree(&terms);
        }
        5 => {
            let term = |input: &mut Unstructured<'_>| Ok((input.choose(&pool.keys)?.0, weight(input)?));
            weighted_keys_agree(&list(input, 10, |input| list(input, 40, term))?);
        }
        6 => {
            let pair = |input: &mut Unstructured<'_>| {
                Ok((input.choose(&pool.keys)?.0, *input.choose(&pool.signatures)?))
            };
            let (keys, messages): (Vec<_>, Vec<_>) = list(input, 18, pair)?.into_iter().unzip();
            pairings_agree(&keys, &messages);
        }
        7 => {
            let (mut message, mut rng) = (0, StdRng::seed_from_u64(input.arbitrary()?));
            let mut terms = list(input, 40, |input| {
                let term = (*input.choose(&pool.keys)?, *input.choose(&pool.signatures)?, message);
                message += usize::from(input.ratio(1, 8)?);
                Ok(term)
            })?;
            if let Some(point) = Some(curve_point(input)?).filter(|point| !point.is_identity()) {
                let at = input.choose_index(terms.len())?;
                terms[at].1 = signature::to_affine([&point].into_iter())[0];
            }
            sifted_sums_agree(&terms, &Vec::from_iter(terms.iter().map(|_| dense::random(&mut rng))));
        }
        _ => {
            let elements = list(input, 8, |input| Ok([field_element(input)?, field_element(input)?]))?;
            elements.chunks(8).for_each(|some| fields_agree(padded(some)));
        }
    }
    Ok(())
}

fn list<'a, T>(
    input: &mut Unstructured<'a>,
    longest: usize,
    mut item: impl FnMut(&mut Unstructured<'a>) -> Result<T>,
) -> Result<Vec<T>> {
    (0..input.int_in_range(0..=longest)?).map(|_| item(input)).collect()
}

/// Evenly spaced keys of the pool, so that a few bytes make a long run.
fn some_keys(input: &mut Unstructured<'_>) -> Result<Vec<&'static PublicKey>> {
    let (first, step) = (input.choose_index(POOL.keys.len())?, input.int_in_range(1..=8)?);
    Ok(POOL.keys[first..].iter().step_by(step).take(input.int_in_range(0..=255)?).collect())
}

/// Any bytes; or those with the flags of an ordinary point, and coordinates in range.
fn encoding(input: &mut Unstructured<'_>) -> Result<[u8; 96]> {
    let mut bytes: [u8; 96] = input.arbitrary()?;
    if !input.arbitrary()? {
        (bytes[0], bytes[48]) = (0x80 | bytes[0] & 0x2f, bytes[48] & 0x0f);
    }
    Ok(bytes)
}

/// A sum of points of the subgroup, of small order, and with a chosen `x`.
fn curve_point(input: &mut Unstructured<'_>) -> Result<Signature> {
    let part = |input: &mut Unstructured<'_>| match input.int_in_range(0..=2)? {
        0 => input.choose(&POOL.signatures).map(Signature::from_affine),
        1 => input.choose(&POOL.strays).copied(),
        _ => Ok(Signature::from_bytes(&encoding(input)?).unwrap_or_default()),
    };
    Ok(list(input, 3, part)?.iter().sum())
}

/// One of a few, so that the pool's opposites often get the same and cancel.
fn weight(input: &mut Unstructured<'_>) -> Result<Sparse> {
    Ok(Sparse::random(&mut StdRng::seed_from_u64(input.arbitrary::<u8>()?.into())))
}

/// Chosen digits, of the value or of blst's own form, or the opposite of that.
fn field_element(input: &mut Unstructured<'_>) -> Result<blst_fp> {
    let mut words: [u64; 6] = input.arbitrary()?;
    // Below 2^380, and so below the prime.
    words[5] >>= 4;
    let plain = if input.arbitrary()? { element(words) } else { blst_fp { l: words } };
    let mut signed = plain;
    unsafe { blst::blst_fp_cneg(&mut signed, &plain, input.arbitrary()?) };
    Ok(signed)
}
