//! The pairing equation of several weighted statements.

use std::ptr::null;

use blst::{
    BLS12_381_NEG_G1, blst_fp12, blst_fp12_conjugate, blst_fp12_is_one, blst_miller_loop_n, blst_p1_affine,
    blst_p1s_mult_pippenger, blst_p1s_mult_pippenger_scratch_sizeof, blst_p2, blst_p2_affine,
    blst_p2_to_affine, blst_p2s_mult_pippenger, blst_p2s_mult_pippenger_scratch_sizeof,
};

use crate::key_sum::to_affine;
use crate::sparse::{self, Sparse};
use crate::{KeySum, Message, PublicKey, Signature, bulk, lanes};

/// A statement whose points are not the identity, with its weight. A residue needs them in their subgroups.
pub(crate) struct Term<'a> {
    pub(crate) key: blst_p1_affine,
    pub(crate) signature: blst_p2_affine,
    pub(crate) message: &'a Message,
    pub(crate) weight: Weight,
}

/// Of at least 2^64 - 2 possible values either way.
#[derive(Clone, Copy)]
pub(crate) enum Weight {
    Plain(u64),
    Sparse(Sparse),
}

impl Term<'_> {
    pub(crate) fn plain_weight(&self) -> Option<u64> {
        if let Weight::Plain(weight) = self.weight { Some(weight) } else { None }
    }

    pub(crate) fn sparse_weight(&self) -> Option<&Sparse> {
        if let Weight::Sparse(weight) = &self.weight { Some(weight) } else { None }
    }
}

/// By how much the two sides of the equation differ: one if they are equal.
///
/// The residue of a set of terms is the product of its parts' residues, so one part's gives the other's.
#[derive(Clone, Copy)]
pub(crate) struct Residue(blst_fp12);

impl Residue {
    /// `Π e(Σ weight·key, message) / e(generator, Σ weight·signature)`, with one pair for each message.
    pub(crate) fn of(terms: &[Term<'_>]) -> Self {
        let all = Vec::from_iter(terms);
        let sum = weighted_signatures(&weighted(&all, |term| &term.signature));
        let sparse = terms.iter().filter_map(|term| Some((&term.signature, term.sparse_weight()?)));
        let sum = sum.plus(&sparse::weighted_signatures(sparse));
        Self::given(terms, &unweighted(&all).fold(sum, |sum, term| sum.plus_affine(&term.signature)))
    }

    /// The same, given `Σ weight·signature`.
    pub(crate) fn given(terms: &[Term<'_>], signatures: &Signature) -> Self {
        let mut by_message: Vec<&Term<'_>> = terms.iter().collect();
        by_message.sort_by_key(|term| term.message.order());
        let groups: Vec<_> = by_message.chunk_by(|a, b| a.message == b.message).collect();
        let sparse = bulk::weighted_keys(&Vec::from_iter(groups.iter().map(|same| {
            Vec::from_iter(same.iter().filter_map(|term| Some((&term.key, term.sparse_weight()?))))
        })));
        let pairs = groups.iter().zip(sparse).map(|(same, sparse)| {
            let keys = weighted_keys(&weighted(same, |term| &term.key)).plus(&sparse);
            (same[0].message, unweighted(same).fold(keys, |sum, term| sum.plus_key(&PublicKey(term.key))))
        });
        Self::of_pairs(pairs, signatures)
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
        Self(lanes::pairings(&keys, &messages).unwrap_or_else(|| pairings(&keys, &messages)))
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

/// `Π e(keys[i], messages[i])`, by blst.
pub(crate) fn pairings(keys: &[blst_p1_affine], messages: &[blst_p2_affine]) -> blst_fp12 {
    assert_eq!(keys.len(), messages.len());
    let mut product = blst_fp12::default();
    if !keys.is_empty() {
        let (messages, keys_at) = ([messages.as_ptr(), null()], [keys.as_ptr(), null()]);
        // SAFETY: a null second pointer tells blst that the points follow the first; the lists are as long.
        unsafe { blst_miller_loop_n(&mut product, messages.as_ptr(), keys_at.as_ptr(), keys.len()) };
    }
    product.final_exp()
}

/// The sum of the keys, each times its weight, by blst.
fn weighted_keys(terms: &[(&blst_p1_affine, u64)]) -> KeySum {
    let mut sum = KeySum::default();
    let (points, weights) = as_blst_lists(terms);
    if !points.is_empty() {
        // SAFETY: one weight of 64 bits for each point, and scratch of the size that blst asks for.
        unsafe {
            let mut scratch = vec![0; blst_p1s_mult_pippenger_scratch_sizeof(points.len()).div_ceil(8)];
            let weights = [weights.as_ptr().cast(), null()];
            let scratch = scratch.as_mut_ptr();
            blst_p1s_mult_pippenger(&mut sum.0, points.as_ptr(), points.len(), weights.as_ptr(), 64, scratch);
        }
    }
    sum
}

/// The sum of the signatures, each times its weight, by blst.
pub(crate) fn weighted_signatures(terms: &[(&blst_p2_affine, u64)]) -> Signature {
    let mut sum = blst_p2::default();
    let (points, weights) = as_blst_lists(terms);
    if !points.is_empty() {
        // SAFETY: one weight of 64 bits for each point, and scratch of the size that blst asks for.
        unsafe {
            let mut scratch = vec![0; blst_p2s_mult_pippenger_scratch_sizeof(points.len()).div_ceil(8)];
            let weights = [weights.as_ptr().cast(), null()];
            let scratch = scratch.as_mut_ptr();
            blst_p2s_mult_pippenger(&mut sum, points.as_ptr(), points.len(), weights.as_ptr(), 64, scratch);
        }
    }
    Signature(sum)
}

/// Pointers to the points, and their little-endian weights.
fn as_blst_lists<T>(terms: &[(&T, u64)]) -> (Vec<*const T>, Vec<[u8; 8]>) {
    terms.iter().map(|&(point, weight)| (std::ptr::from_ref(point), weight.to_le_bytes())).unzip()
}

/// The points that need a plain multiplication, and their weights.
fn weighted<'t, 'm, T>(terms: &[&'t Term<'m>], point: impl Fn(&'t Term<'m>) -> &'t T) -> Vec<(&'t T, u64)> {
    terms.iter().filter_map(|term| Some((point(term), term.plain_weight().filter(|it| *it != 1)?))).collect()
}

fn unweighted<'t, 'm>(terms: &[&'t Term<'m>]) -> impl Iterator<Item = &'t Term<'m>> {
    terms.iter().copied().filter(|term| term.plain_weight() == Some(1))
}
