//! Checking one signature by itself.

use crate::pairing::Residue;
use crate::{Error, KeySum, Message, ProvenKey, PublicKey, Signature, Statement, Verdict, check_jointly};

impl Signature {
    /// Whether exactly the keys in `key` signed `message`. The identity never verifies.
    pub fn verify(&self, message: &Message, key: impl Into<KeySum>) -> bool {
        let statement = Statement { key: key.into(), message, signature: *self, sender: 0 };
        check_jointly(&[statement]) == [Verdict::Valid]
    }

    /// Whether this is the sum of each key's signature over its own message: the draft's `AggregateVerify`.
    pub fn verify_each(&self, signed: &[(&Message, KeySum)]) -> bool {
        let is_vacuous = self.is_identity() || signed.iter().any(|(_, key)| key.is_identity());
        !is_vacuous && self.is_in_subgroup() && Residue::of_pairs(signed.iter().copied(), self).holds()
    }
}

impl PublicKey {
    /// Checks a proof made by [`SecretKey::prove_possession`](crate::SecretKey::prove_possession).
    pub fn check_possession(&self, proof: &Signature) -> Result<ProvenKey, Error> {
        let holds = proof.verify(&Message::possession_of(&self.to_bytes()), self);
        if holds { Ok(ProvenKey(*self)) } else { Err(Error::BadProof) }
    }
}
