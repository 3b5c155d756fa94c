//! Sums of public keys.

use blst::{
    blst_p1, blst_p1_add_or_double, blst_p1_add_or_double_affine, blst_p1_affine, blst_p1_cneg,
    blst_p1_double, blst_p1_from_affine, blst_p1_generator, blst_p1_is_inf, blst_p1s_add, blst_p1s_to_affine,
};

use crate::PublicKey;

/// A sum of validated public keys: what an aggregate signature is checked against.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(transparent)]
pub struct KeySum(pub(crate) blst_p1);

impl KeySum {
    pub(crate) fn by_blst(keys: &[&PublicKey]) -> Self {
        let mut sum = blst_p1::default();
        if !keys.is_empty() {
            // SAFETY: a reference to a key is a pointer to blst's point, and there is one for each.
            unsafe { blst_p1s_add(&mut sum, keys.as_ptr().cast(), keys.len()) };
        }
        Self(sum)
    }

    /// The same point, if it needs no inversion to be affine.
    pub(crate) fn as_affine(&self) -> Option<PublicKey> {
        // SAFETY: a constant of blst's, whose `z` is one.
        let one = unsafe { &(*blst_p1_generator()).z };
        (self.0.z == *one).then_some(PublicKey(blst_p1_affine { x: self.0.x, y: self.0.y }))
    }

    /// Whether there are no keys in the sum, or they cancel.
    pub fn is_identity(&self) -> bool {
        unsafe { blst_p1_is_inf(&self.0) }
    }

    /// The sum of both.
    #[must_use]
    pub fn plus(&self, other: &Self) -> Self {
        if self.is_identity() || other.is_identity() {
            return if self.is_identity() { *other } else { *self };
        }
        let mut sum = blst_p1::default();
        unsafe { blst_p1_add_or_double(&mut sum, &self.0, &other.0) };
        Self(sum)
    }

    /// The sum with one more key.
    #[must_use]
    pub fn plus_key(&self, key: &PublicKey) -> Self {
        if self.is_identity() {
            return key.into();
        }
        let mut sum = blst_p1::default();
        unsafe { blst_p1_add_or_double_affine(&mut sum, &self.0, &key.0) };
        Self(sum)
    }

    pub(crate) fn doubled(&self) -> Self {
        let mut double = blst_p1::default();
        unsafe { blst_p1_double(&mut double, &self.0) };
        Self(double)
    }

    /// What is left of this sum without `other`.
    #[must_use]
    pub fn minus(&self, other: &Self) -> Self {
        let mut negated = *other;
        unsafe { blst_p1_cneg(&mut negated.0, true) };
        self.plus(&negated)
    }
}

impl From<&PublicKey> for KeySum {
    fn from(key: &PublicKey) -> Self {
        let mut point = blst_p1::default();
        unsafe { blst_p1_from_affine(&mut point, &key.0) };
        Self(point)
    }
}

/// The affine forms of `sums`, none of which is the identity, with one inversion for all.
pub(crate) fn to_affine(sums: &[KeySum]) -> Vec<blst_p1_affine> {
    let mut affine = vec![blst_p1_affine::default(); sums.len()];
    if !sums.is_empty() {
        let contiguous = [sums.as_ptr().cast::<blst_p1>(), std::ptr::null()];
        // SAFETY: a null second pointer tells blst that the points follow the first; both have that length.
        unsafe { blst_p1s_to_affine(affine.as_mut_ptr(), contiguous.as_ptr(), sums.len()) };
    }
    affine
}
