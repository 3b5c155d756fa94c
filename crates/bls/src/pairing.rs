//! The pairing equation of several weighted statements.

use std::ptr::null;

use blst::{
    BLS12_381_NEG_G1, blst_fp12, blst_fp12_conjugate, blst_fp12_is_one, blst_miller_loop_n, blst_p1_affine,
    blst_p1s_mult_pippenger, blst_p1s_mult_pippenger_scratch_sizeof, blst_p2, blst_p2_affine,
    blst_p2_to_affine, blst_p2s_mult_pippenger, blst_p2s_mult_pippenger_scratch_sizeof,
};

use crate::key_sum::to_affine;
use crate::{KeySum, Message, Signature};

/// A statement whose points are in their subgroups and not the identity, with its weight.
pub(crate) struct Term<'a> {
    pub(crate) key: blst_p1_affine,
    pub(crate) signature: blst_p2_affine,
    pub(crate) message: &'a Message,
    pub(crate) weight: u64,
}

/// By how much the two sides of the equation differ: one if they are equal.
///
/// The residue of a set of terms is the product of its parts' residues, so one part's gives the other's.
#[derive(Clone, Copy)]
pub(crate) struct Residue(blst_fp12);

impl Residue {
    /// `Π e(Σ weight·key, message) / e(generator, Σ weight·signature)`, with one pair for each message.
    pub(crate) fn of(terms: &[Term<'_>]) -> Self {
        let mut by_message: Vec<&Term<'_>> = terms.iter().collect();
        by_message.sort_by_key(|term| term.message.0.x.fp[0].l[0]);
        let groups = by_message.chunk_by(|a, b| a.message == b.message);
        Self::of_pairs(
            groups.map(|same| (same[0].message, weighted_keys(same))),
            &weighted_signatures(&by_message),
        )
    }

    /// `Π e(key, message) / e(generator, signature)`.
    pub(crate) fn of_pairs<'a>(
        pairs: impl Iterator<Item = (&'a Message, KeySum)>,
        signature: &Signature,
    ) -> Self {
        // blst's loop is undefined at the identity, whose pairing is one anyway.
        let pairs = pairs.filter(|(_, key)| !key.is_identity());
        let (mut messages, keys): (Vec<_>, Vec<_>) = pairs.map(|(message, key)| (message.0, key)).unzip();
        let mut keys = to_affine(&keys);
        if !signature.is_identity() {
            let mut affine = blst_p2_affine::default();
            unsafe { blst_p2_to_affine(&mut affine, &signature.0) };
            messages.push(affine);
            // SAFETY: a constant of blst's.
            keys.push(unsafe { BLS12_381_NEG_G1 });
        }

        let mut product = blst_fp12::default();
        if !keys.is_empty() {
            let (messages, keys_at) = ([messages.as_ptr(), null()], [keys.as_ptr(), null()]);
            // SAFETY: a null second pointer tells blst that the points follow the first; the lists are as long.
            unsafe { blst_miller_loop_n(&mut product, messages.as_ptr(), keys_at.as_ptr(), keys.len()) };
        }
        Self(product.final_exp())
    }

    pub(crate) fn holds(&self) -> bool {
        unsafe { blst_fp12_is_one(&self.0) }
    }

    /// The residue of the terms that are not in `part`.
    pub(crate) fn without(&self, part: &Self) -> Self {
        // After the final exponentiation, the conjugate is the inverse.
        let mut inverse = part.0;
        unsafe { blst_fp12_conjugate(&mut inverse) };
        Self(self.0 * inverse)
    }
}

fn weighted_keys(terms: &[&Term<'_>]) -> KeySum {
    let mut sum = KeySum::default();
    let (points, weights) = weighted(terms, |term| &term.key);
    if !points.is_empty() {
        // SAFETY: one weight of 64 bits for each point, and scratch of the size that blst asks for.
        unsafe {
            let mut scratch = vec![0; blst_p1s_mult_pippenger_scratch_sizeof(points.len()).div_ceil(8)];
            let weights = [weights.as_ptr().cast(), null()];
            let scratch = scratch.as_mut_ptr();
            blst_p1s_mult_pippenger(&mut sum.0, points.as_ptr(), points.len(), weights.as_ptr(), 64, scratch);
        }
    }
    unweighted(terms).fold(sum, |sum, term| sum.plus_key(&crate::PublicKey(term.key)))
}

fn weighted_signatures(terms: &[&Term<'_>]) -> Signature {
    let mut sum = blst_p2::default();
    let (points, weights) = weighted(terms, |term| &term.signature);
    if !points.is_empty() {
        // SAFETY: one weight of 64 bits for each point, and scratch of the size that blst asks for.
        unsafe {
            let mut scratch = vec![0; blst_p2s_mult_pippenger_scratch_sizeof(points.len()).div_ceil(8)];
            let weights = [weights.as_ptr().cast(), null()];
            let scratch = scratch.as_mut_ptr();
            blst_p2s_mult_pippenger(&mut sum, points.as_ptr(), points.len(), weights.as_ptr(), 64, scratch);
        }
    }
    for term in unweighted(terms) {
        let before = sum;
        unsafe { blst::blst_p2_add_or_double_affine(&mut sum, &before, &term.signature) };
    }
    Signature(sum)
}

/// The points that need a multiplication, and their little-endian weights.
fn weighted<'t, 'm, T>(
    terms: &[&'t Term<'m>],
    point: impl Fn(&'t Term<'m>) -> &'t T,
) -> (Vec<*const T>, Vec<[u8; 8]>)
where
    T: 't,
{
    let terms = terms.iter().filter(|term| term.weight != 1);
    terms.map(|term| (std::ptr::from_ref(point(term)), term.weight.to_le_bytes())).unzip()
}

fn unweighted<'t, 'm>(terms: &[&'t Term<'m>]) -> impl Iterator<Item = &'t Term<'m>> {
    terms.iter().copied().filter(|term| term.weight == 1)
}
