//! Public keys, and proofs that their owners hold the secrets.

use std::fmt;

use blst::{
    BLST_ERROR, blst_p1_affine, blst_p1_affine_compress, blst_p1_affine_in_g1, blst_p1_affine_is_inf,
    blst_p1_uncompress,
};

use crate::Error;

/// A validated point of G1, in the 96-byte affine form that is summed without any decoding.
///
/// It is plain data, so that a table of validated keys can be written to a file and mapped.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(transparent)]
pub struct PublicKey(pub(crate) blst_p1_affine);

// SAFETY: twelve `u64`s without padding. blst's arithmetic is memory-safe on any limbs.
unsafe impl bytemuck::Zeroable for PublicKey {}
// SAFETY: as above.
unsafe impl bytemuck::Pod for PublicKey {}

impl PublicKey {
    /// Decodes a compressed key, refusing the identity and points outside the subgroup.
    pub fn from_bytes(bytes: &[u8; 48]) -> Result<Self, Error> {
        let key = Self::on_curve(bytes)?;
        if unsafe { blst_p1_affine_in_g1(&key.0) } { Ok(key) } else { Err(Error::NotInSubgroup) }
    }

    fn on_curve(bytes: &[u8; 48]) -> Result<Self, Error> {
        let mut point = blst_p1_affine::default();
        // SAFETY: blst reads 48 bytes.
        if unsafe { blst_p1_uncompress(&mut point, bytes.as_ptr()) } != BLST_ERROR::BLST_SUCCESS {
            Err(Error::NotAPoint)
        } else if unsafe { blst_p1_affine_is_inf(&point) } {
            Err(Error::IdentityKey)
        } else {
            Ok(Self(point))
        }
    }

    /// The compressed encoding.
    pub fn to_bytes(&self) -> [u8; 48] {
        let mut bytes = [0; 48];
        // SAFETY: blst writes 48 bytes.
        unsafe { blst_p1_affine_compress(bytes.as_mut_ptr(), &self.0) };
        bytes
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "PublicKey(0x{}..)", hex::encode(&self.to_bytes()[..6]))
    }
}

/// A key whose owner has been shown to hold its secret, so it cannot be a blend of other people's keys.
///
/// Only a checked proof, the secret itself or a beacon chain's word makes one, and the registry takes nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProvenKey(pub(crate) PublicKey);

impl ProvenKey {
    /// Decodes a key in a beacon chain's registry. The chain checked its deposit's signature, and keeps no proof to show.
    ///
    /// That check included the subgroup, which is three quarters of the cost of decoding, and is not repeated.
    pub fn on_beacon_chain(bytes: &[u8; 48]) -> Result<Self, Error> {
        PublicKey::on_curve(bytes).map(Self)
    }

    /// The key itself.
    pub fn key(&self) -> &PublicKey {
        &self.0
    }
}
