//! A true certificate is damaged, as SSZ or JSON, or given another's proof. If it still verifies, it says the same.
#![no_main]

use std::sync::LazyLock;

use bls::{Message, ProvenKey, PublicKey, SecretKey, Signature};
use certificate::{Certificate, ValidatorSet};
use sealcast_fuzz::Damage;
use ssz::{Decode, Encode};
use types::{AttestationData, Bitlist, Slot, Spec, ValidatorIndex};

/// Those on duty, with their stakes.
const MEMBERS: [(u32, u64); 8] =
    [(0, 1), (1, 32), (2, 0), (7, u64::MAX), (8, 5), (9, u64::MAX), (30, 9), (63, 2)];

static SET: LazyLock<ValidatorSet> =
    LazyLock::new(|| ValidatorSet::new(MEMBERS.map(|(index, stake)| (ValidatorIndex(index), stake)), key));
/// By who has signed.
static TRUE: LazyLock<Vec<Certificate>> = LazyLock::new(|| (0..=u8::MAX).map(certify).collect());

fn key(validator: ValidatorIndex) -> Option<&'static PublicKey> {
    static KEYS: LazyLock<Vec<ProvenKey>> = LazyLock::new(|| bls::interop_keys(0..64));
    KEYS.get(validator.index()).map(ProvenKey::key)
}

fn certify(mask: u8) -> Certificate {
    let (spec, data) = (Spec::larchmont(), AttestationData::default());
    let signers = || (0..8).filter(|at| mask >> at & 1 == 1).map(|at| MEMBERS[at]);
    let message = Message::hash(spec.vote_root(&data));
    let votes = signers().map(|(index, _)| SecretKey::interop(index).sign(&message));
    let bare = Certificate {
        data,
        signers: Bitlist::from_positions(64, signers().map(|(index, _)| index as usize)),
        signature: votes.fold(Signature::identity(), |sum, vote| sum.plus(&vote)).into(),
        stake: signers().map(|(_, stake)| stake).sum(),
        total_stake: SET.total_stake(),
        proof: None,
    };
    Certificate { proof: Some(SET.prove(&spec, &bare, key)), ..bare }
}

libfuzzer_sys::fuzz_target!(|input: (u8, Option<u8>, bool, Damage)| {
    let (signers, proof_of, is_json, damage) = input;
    let truth = &TRUE[usize::from(signers)];
    let given =
        Certificate { proof: TRUE[usize::from(proof_of.unwrap_or(signers))].proof.clone(), ..truth.clone() };
    let read: Option<Certificate> = match is_json {
        true => serde_json::from_slice(&damage.done_to(&serde_json::to_vec(&given).unwrap())).ok(),
        false => Certificate::from_ssz_bytes(&damage.done_to(&given.as_ssz_bytes())).ok(),
    };
    let Some(read) = read else { return };
    match read.verify(&SET.root(&Spec::larchmont(), Slot(0))) {
        Ok(()) => {
            // A proof that lists the signers does not fix how many zeros follow the last.
            let signers = Bitlist::from_positions(truth.signers.len(), read.signers.positions());
            assert_eq!(Certificate { signers, proof: truth.proof.clone(), ..read }, *truth);
        }
        Err(_) => assert!(read != *truth || signers == 0),
    }
});
