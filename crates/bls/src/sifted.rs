//! What a joint check hands to the sieve in vectors.

use blst::blst_p2_affine;

use crate::KeySum;

/// A statement. Neither point is the identity.
#[cfg_attr(not(target_arch = "x86_64"), expect(dead_code, reason = "only the vector code reads it"))]
pub(crate) struct Sifted<'a> {
    pub(crate) key: &'a KeySum,
    pub(crate) signature: blst_p2_affine,
    /// Its message's number. Those of one message are neighbours, and the numbers count up from 0.
    pub(crate) message: usize,
}
