//! Secret keys. All arithmetic on them is in constant time, and blst's but for the windows in `multiples.rs`.

use std::fmt;

use blst::{
    blst_bendian_from_scalar, blst_keygen, blst_p1, blst_p1_affine, blst_p1_to_affine, blst_p2,
    blst_p2_from_affine, blst_scalar, blst_scalar_from_bendian, blst_scalar_from_le_bytes,
    blst_sign_pk_in_g1, blst_sk_add_n_check, blst_sk_check, blst_sk_to_pk_in_g1,
};
use rand::rngs::OsRng;
use rand::{RngCore, TryRngCore};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use crate::{Error, Message, ProvenKey, PublicKey, Signature};

/// A secret key, or a sum of them. blst's scalar wipes itself when dropped.
#[derive(Clone)]
pub struct SecretKey(pub(crate) blst_scalar);

impl SecretKey {
    /// A fresh key from the operating system's randomness.
    pub fn random() -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        OsRng.unwrap_err().fill_bytes(seed.as_mut());
        let mut scalar = blst_scalar::default();
        // SAFETY: the seed comes with its length; the key info is empty.
        unsafe { blst_keygen(&mut scalar, seed.as_ptr(), seed.len(), std::ptr::null(), 0) };
        Self(scalar)
    }

    /// The publicly known development key of validator `index`. Never use it for real stake.
    pub fn interop(index: u32) -> Self {
        let mut preimage = [0; 32];
        preimage[..4].copy_from_slice(&index.to_le_bytes());
        let digest = Sha256::digest(preimage);
        let mut scalar = blst_scalar::default();
        // SAFETY: the digest comes with its length.
        unsafe { blst_scalar_from_le_bytes(&mut scalar, digest.as_ptr(), digest.len()) };
        Self(scalar)
    }

    /// Reads a big-endian secret.
    pub fn from_bytes(bytes: &[u8; 32]) -> Result<Self, Error> {
        let mut scalar = blst_scalar::default();
        // SAFETY: blst reads 32 bytes.
        unsafe { blst_scalar_from_bendian(&mut scalar, bytes.as_ptr()) };
        if unsafe { blst_sk_check(&scalar) } { Ok(Self(scalar)) } else { Err(Error::BadSecret) }
    }

    /// The big-endian secret.
    pub fn to_bytes(&self) -> Zeroizing<[u8; 32]> {
        let mut bytes = Zeroizing::new([0; 32]);
        // SAFETY: blst writes 32 bytes.
        unsafe { blst_bendian_from_scalar(bytes.as_mut_ptr(), &self.0) };
        bytes
    }

    /// The key whose signature equals the sum of these keys' signatures, so that a batch is signed once.
    /// `None` if there are no keys or they sum to zero.
    pub fn sum<'a>(keys: impl IntoIterator<Item = &'a SecretKey>) -> Option<Self> {
        let mut sum = blst_scalar::default();
        let total = &raw mut sum;
        let mut nonzero = false;
        for key in keys {
            // SAFETY: blst allows the output to be one of the inputs.
            nonzero = unsafe { blst_sk_add_n_check(total, total, &key.0) };
        }
        nonzero.then_some(Self(sum))
    }

    /// The key that cancels this one in every sum, as colluders can make it.
    #[must_use]
    pub fn negated(&self) -> Self {
        let mut negated = blst_scalar::default();
        unsafe { blst::blst_sk_sub_n_check(&mut negated, &blst_scalar::default(), &self.0) };
        Self(negated)
    }

    /// The matching public key. This is a scalar multiplication, so keep the result.
    pub fn public_key(&self) -> PublicKey {
        let mut point = blst_p1::default();
        let mut affine = blst_p1_affine::default();
        unsafe {
            blst_sk_to_pk_in_g1(&mut point, &self.0);
            blst_p1_to_affine(&mut affine, &point);
        }
        PublicKey(affine)
    }

    /// The public key, proven by the secret being at hand.
    pub fn proven_key(&self) -> ProvenKey {
        ProvenKey(self.public_key())
    }

    /// Signs a hashed message.
    pub fn sign(&self, message: &Message) -> Signature {
        let mut hashed = blst_p2::default();
        let mut signature = blst_p2::default();
        unsafe {
            blst_p2_from_affine(&mut hashed, &message.0);
            blst_sign_pk_in_g1(&mut signature, &hashed, &self.0);
        }
        Signature(signature)
    }

    /// The IETF draft's `PopProve`: a signature over the public key, under a tag of its own.
    pub fn prove_possession(&self) -> Signature {
        self.sign(&Message::possession_of(&self.public_key().to_bytes()))
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SecretKey(..)")
    }
}
