//! Real BLS12-381 signatures of validators with the public test keys, verified with arkworks.
//!
//! A BLS signature is unique, and the interop secrets are public. So a claim is true exactly if its bytes are
//! those of (the sum of the members' secrets) times (the message's point). That needs no pairing, no subgroup
//! check and no table of public keys, which is what lets one small host verify *all* of its records.
//! [`InteropKeys::verify_by_pairing`] is the textbook check, for samples.

use std::sync::{Mutex, OnceLock, PoisonError};

use ark_bls12_381::{Bls12_381, Fr, G1Affine, G2Affine, G2Projective, g2};
use ark_ec::hashing::HashToCurve;
use ark_ec::hashing::curve_maps::wb::WBMap;
use ark_ec::hashing::map_to_curve_hasher::MapToCurveBasedHasher;
use ark_ec::pairing::Pairing;
use ark_ec::scalar_mul::BatchMulPreprocessing;
use ark_ec::scalar_mul::glv::GLVConfig;
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::field_hashers::DefaultFieldHasher;
use ark_ff::{PrimeField, Zero};
use ark_serialize::{CanonicalDeserialize, CanonicalSerialize};
use rustc_hash::FxHashMap;
use sha2::{Digest, Sha256};

use super::{Claim, Statement, Verifier, roots};
use crate::Duties;
use crate::record::{Bytes, Runs, Signature};

const TAG: &[u8] = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";

/// The verifier for one slot of a real run.
pub struct InteropKeys {
    committees: Vec<CommitteeKeys>,
    /// For each value, multiples of its point, which nearly every claim is about.
    tables: Vec<OnceLock<BatchMulPreprocessing<G2Projective>>>,
}

#[derive(Default)]
struct CommitteeKeys {
    /// The sum of the secrets before each seat.
    sums: OnceLock<Vec<Fr>>,
    /// Signatures worked out so far, by signing root and secret: most messages reach many nodes.
    known: Mutex<FxHashMap<([u8; 32], Fr), Signature>>,
}

impl InteropKeys {
    /// A verifier for the slot of these duties.
    pub fn new(duties: &Duties) -> Self {
        Self {
            committees: duties.committees.iter().map(|_| CommitteeKeys::default()).collect(),
            tables: duties.values().iter().map(|_| OnceLock::new()).collect(),
        }
    }

    /// The only signature that makes such a claim true.
    pub fn sign(
        &self,
        duties: &Duties,
        committee: u32,
        statement: Statement<'_>,
        members: &Runs,
    ) -> Signature {
        let (root, secret) = self.root_and_secret(duties, committee, statement, members);
        let known =
            || self.committees[committee as usize].known.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(signature) = known().get(&(root, secret)) {
            return *signature;
        }
        let value =
            if let Statement::Vote(value) = statement { duties.value_saying(&value.data) } else { None };
        let point = match value {
            Some(value) => {
                let table = || BatchMulPreprocessing::new(hash_to_curve(&root).into_group(), 2_000);
                // Building the table uses no other thread, so this wait cannot be for a task queued behind it.
                self.tables[value].get_or_init(table).batch_mul(&[secret])[0]
            }
            None => g2::Config::glv_mul_affine(hash_to_curve(&root), secret),
        };
        let signature = compress(point);
        known().insert((root, secret), signature);
        signature
    }

    /// Decides a claim as any holder of the public keys would: by decoding, a subgroup check and two pairings.
    pub fn verify_by_pairing(&self, duties: &Duties, claim: &Claim<'_>) -> bool {
        let (root, secret) = self.root_and_secret(duties, claim.committee, claim.statement, claim.members);
        let key = (G1Affine::generator() * secret).into_affine();
        G2Affine::deserialize_compressed(&claim.signature.0[..]).is_ok_and(|signature| {
            Bls12_381::multi_pairing([key, -G1Affine::generator()], [hash_to_curve(&root), signature])
                .is_zero()
        })
    }

    fn root_and_secret(
        &self,
        duties: &Duties,
        index: u32,
        statement: Statement<'_>,
        members: &Runs,
    ) -> ([u8; 32], Fr) {
        let committee = &duties.committees[index as usize];
        let sums = self.committees[index as usize].sums.get_or_init(|| {
            let running = committee.validators().iter().scan(Fr::zero(), |sum, &validator| {
                *sum += secret(validator);
                Some(*sum)
            });
            [Fr::zero()].into_iter().chain(running).collect()
        });
        let all = || members.ranges().map(|run| sums[run.end as usize] - sums[run.start as usize]).sum();
        let (chain, slot) = (&duties.chain, duties.slot());
        match statement {
            Statement::Vote(value) => (roots::vote(chain, &value.data), all()),
            Statement::Seal { batcher } => (roots::seal(chain, slot, index, batcher), all()),
            Statement::Membership { batcher } => {
                (roots::membership(chain, slot, index, &committee.bitlist(members)), secret(batcher))
            }
        }
    }
}

impl Verifier for InteropKeys {
    fn verify(&self, duties: &Duties, claim: &Claim<'_>) -> bool {
        self.sign(duties, claim.committee, claim.statement, claim.members) == *claim.signature
    }

    fn is_identity(&self, signature: &Signature) -> bool {
        const INFINITY_FLAG: u8 = 0x40;
        signature.0[0] & INFINITY_FLAG != 0
    }
}

fn secret(validator: u32) -> Fr {
    Fr::from_le_bytes_mod_order(&Sha256::digest(Bytes::<32>::padded(&validator.to_le_bytes()).0))
}

fn hash_to_curve(message: &[u8]) -> G2Affine {
    type Hasher = MapToCurveBasedHasher<G2Projective, DefaultFieldHasher<Sha256>, WBMap<g2::Config>>;
    Hasher::new(TAG).and_then(|hasher| hasher.hash(message)).expect("the map is defined for every message")
}

fn compress(point: G2Affine) -> Signature {
    let mut signature = Signature::default();
    point.serialize_compressed(&mut signature.0[..]).expect("a compressed point has 96 bytes");
    signature
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;
    use crate::vectors::files;

    fn bytes(value: &Value) -> Vec<u8> {
        hex::decode(&value.as_str().unwrap()[2..]).unwrap()
    }

    #[test]
    fn signatures_match_the_published_vectors() {
        for (path, text) in files("bls/sign") {
            let case: Value = serde_json::from_str(&text).unwrap();
            if !case["output"].is_null() {
                let secret = Fr::from_be_bytes_mod_order(&bytes(&case["input"]["privkey"]));
                let point =
                    g2::Config::glv_mul_affine(hash_to_curve(&bytes(&case["input"]["message"])), secret);
                assert_eq!(compress(point).0[..], bytes(&case["output"]), "{path:?}");
            }
        }
    }

    #[test]
    fn secrets_match_the_published_vectors() {
        for (_, text) in files("interop-keys") {
            for key in serde_json::from_str::<Vec<Value>>(&text).unwrap() {
                let index = key["index"].as_u64().unwrap() as u32;
                assert_eq!(secret(index), Fr::from_be_bytes_mod_order(&bytes(&key["privkey"])));
            }
        }
    }
}
