//! Stands in for the vector code on other architectures, and leaves everything to blst.

use blst::{blst_fp12, blst_p1_affine, blst_p2_affine};

use crate::sifted::Sifted;
use crate::sparse::Sparse;
use crate::{KeySum, PublicKey, Signature};

pub(crate) fn are_on() -> bool {
    false
}

pub(crate) fn key_sums(_: &[&[&PublicKey]]) -> Option<Vec<KeySum>> {
    None
}

pub(crate) fn weighted_keys(terms: &[(&blst_p1_affine, &Sparse)]) -> Vec<Option<KeySum>> {
    vec![None; terms.len()]
}

pub(crate) fn tested_sum(_: &[(&blst_p2_affine, &Sparse)]) -> Option<Signature> {
    None
}

pub(crate) fn sifted_sums(_: &[Sifted<'_>]) -> Option<(Signature, Vec<KeySum>)> {
    None
}

pub(crate) fn decompress(encodings: &[&[u8; 96]]) -> Vec<Option<blst_p2_affine>> {
    vec![None; encodings.len()]
}

pub(crate) fn are_in_subgroup(points: &[blst_p2_affine]) -> Vec<Option<bool>> {
    vec![None; points.len()]
}

pub(crate) fn hash(messages: &[impl AsRef<[u8]>], _: &[u8]) -> Vec<Option<blst_p2_affine>> {
    vec![None; messages.len()]
}

pub(crate) fn pairings(_: &[blst_p1_affine], _: &[blst_p2_affine]) -> Option<blst_fp12> {
    None
}
