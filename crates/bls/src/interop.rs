//! Making the development public keys in bulk.
//!
//! Their secrets are public, so a table lookup that leaks them through timing is harmless, and it is several
//! times quicker than a constant-time multiplication.

use std::ops::Range;
use std::sync::LazyLock;

use crate::key_sum::to_affine;
use crate::{KeySum, ProvenKey, PublicKey, SecretKey};

/// `MULTIPLES[255 * place + digit - 1]` is the generator times `digit * 256^place`.
static MULTIPLES: LazyLock<Vec<PublicKey>> = LazyLock::new(|| {
    // SAFETY: blst returns a pointer to a constant.
    let mut unit = KeySum(unsafe { *blst::blst_p1_generator() });
    let mut multiples = Vec::with_capacity(32 * 255);
    for _place in 0..32 {
        let mut multiple = unit;
        for _digit in 1..=255 {
            multiples.push(multiple);
            multiple = multiple.plus(&unit);
        }
        unit = multiple;
    }
    to_affine(&multiples).into_iter().map(PublicKey).collect()
});

/// The public keys of [`SecretKey::interop`] for these indices.
pub fn interop_keys(indices: Range<u32>) -> Vec<ProvenKey> {
    let sums: Vec<KeySum> = indices
        .map(|index| {
            let secret = SecretKey::interop(index);
            let digits = secret.0.b.iter().enumerate().filter(|(_, digit)| **digit != 0);
            KeySum::of(digits.map(|(place, digit)| &MULTIPLES[255 * place + usize::from(*digit) - 1]))
        })
        .collect();
    to_affine(&sums).into_iter().map(|point| ProvenKey(PublicKey(point))).collect()
}
