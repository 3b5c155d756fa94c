//! Messages, hashed to the curve.

use blst::{blst_hash_to_g2, blst_p2, blst_p2_affine, blst_p2_to_affine};

use crate::lanes;

const SIGNATURE_TAG: &[u8] = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_TAG: &[u8] = b"BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";

/// A message hashed to G2. Hashing costs as much as signing, so keep this to sign or check it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Message(pub(crate) blst_p2_affine);

impl Message {
    /// Hashes `bytes`, usually a 32-byte signing root.
    pub fn hash(bytes: impl AsRef<[u8]>) -> Self {
        Self::hash_with_tag(bytes.as_ref(), SIGNATURE_TAG)
    }

    /// Hashes each of `all`, which is several times faster than one by one.
    pub fn hash_each(all: &[impl AsRef<[u8]>]) -> Vec<Self> {
        let points = lanes::hash(all, SIGNATURE_TAG).into_iter().zip(all);
        points.map(|(point, bytes)| point.map_or_else(|| Self::hash(bytes), Self)).collect()
    }

    /// What a key signs to prove that its owner holds the secret.
    pub(crate) fn possession_of(key: &[u8; 48]) -> Self {
        Self::hash_with_tag(key, POSSESSION_TAG)
    }

    /// Hashes under another domain separation tag than Ethereum's.
    pub fn hash_with_tag(bytes: &[u8], tag: &[u8]) -> Self {
        let mut point = blst_p2::default();
        let mut affine = blst_p2_affine::default();
        // SAFETY: each pointer comes with its slice's length; the augmentation is empty.
        unsafe {
            blst_hash_to_g2(
                &mut point,
                bytes.as_ptr(),
                bytes.len(),
                tag.as_ptr(),
                tag.len(),
                std::ptr::null(),
                0,
            );
            blst_p2_to_affine(&mut affine, &point);
        }
        Self(affine)
    }

    /// A key to sort by, which brings equal messages together.
    pub(crate) fn order(&self) -> u64 {
        self.0.x.fp[0].l[0]
    }

    /// The point's uncompressed encoding: `x.c1, x.c0, y.c1, y.c0`.
    pub fn to_uncompressed(&self) -> [u8; 192] {
        let mut bytes = [0; 192];
        // SAFETY: blst writes 192 bytes.
        unsafe { blst::blst_p2_affine_serialize(bytes.as_mut_ptr(), &self.0) };
        bytes
    }
}
