//! The signer's cryptography, behind a trait so that the simulator can run the same rules on cheap stand-ins.

use std::fmt::Debug;

use types::{Hash256, PublicKeyBytes};

/// Signatures that add up as BLS does.
pub trait Scheme: Send + 'static {
    /// A secret key, or a sum of them.
    type Secret: Clone + Debug + Send;
    /// A public key.
    type Public: Clone + Debug + Send;
    /// A signing root, made ready to be signed.
    type Message: Copy + Debug + Send;
    /// A signature, or a sum of them.
    type Signature: Copy + Debug + Send + Sync;

    /// What the signing record calls a key.
    fn name(key: &Self::Public) -> PublicKeyBytes;

    /// Makes a root ready to be signed.
    fn hash(&self, root: Hash256) -> Self::Message;

    /// The same for many, at a lower cost for each.
    fn hash_each(&self, roots: &[Hash256]) -> Vec<Self::Message>;

    /// The secret whose signature is the sum of these secrets' signatures. None if they sum to zero.
    fn sum<'a>(&self, secrets: impl Iterator<Item = &'a Self::Secret>) -> Option<Self::Secret>;

    /// Signs.
    fn sign(&self, secret: &Self::Secret, message: &Self::Message) -> Self::Signature;
}

/// BLS12-381, which every real signer uses.
#[derive(Clone, Copy, Debug)]
pub struct Bls;

impl Scheme for Bls {
    type Secret = bls::SecretKey;
    type Public = bls::PublicKey;
    type Message = bls::Message;
    type Signature = bls::Signature;

    fn name(key: &Self::Public) -> PublicKeyBytes {
        key.into()
    }

    fn hash(&self, root: Hash256) -> Self::Message {
        bls::Message::hash(root)
    }

    fn hash_each(&self, roots: &[Hash256]) -> Vec<Self::Message> {
        bls::Message::hash_each(roots)
    }

    fn sum<'a>(&self, secrets: impl Iterator<Item = &'a Self::Secret>) -> Option<Self::Secret> {
        bls::SecretKey::sum(secrets)
    }

    fn sign(&self, secret: &Self::Secret, message: &Self::Message) -> Self::Signature {
        secret.sign(message)
    }
}
