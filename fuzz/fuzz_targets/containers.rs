//! Points, SSZ containers and gossip messages. Each has one encoding, so what decodes must encode to the same bytes.
#![no_main]

use baselines::gossip::codec::Gossiped;
use certificate::Certificate;
use ssz::{Decode, Encode};
use types::{Attestation, BatchAttestation, SingleAttestation, Slot, Spec, WireAttestation};

fn is_canonical<T: Decode + Encode>(bytes: &[u8]) {
    if let Ok(decoded) = T::from_ssz_bytes(bytes) {
        assert_eq!(decoded.as_ssz_bytes(), bytes);
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let spec = Spec::ethereum(1);
    is_canonical::<WireAttestation>(bytes);
    is_canonical::<Vec<SingleAttestation>>(bytes);
    is_canonical::<Vec<BatchAttestation>>(bytes);
    is_canonical::<Certificate>(bytes);
    if let Ok(certificate) = Certificate::from_ssz_bytes(bytes) {
        assert!(certificate.verify(&Default::default()).is_err());
    }
    if let Ok(attestation) = Attestation::from_ssz(&spec, bytes) {
        assert_eq!(attestation.to_ssz(), bytes);
        spec.membership_root(Slot(0), 0, &attestation.aggregation_bits);
    }
    for gossiped in [Gossiped::vote(bytes), Gossiped::aggregate(&spec, bytes)].into_iter().flatten() {
        let _ = gossiped.committee();
    }
    if let Some(key) = bytes.try_into().ok().and_then(|bytes| bls::PublicKey::from_bytes(bytes).ok()) {
        assert_eq!(key.to_bytes(), bytes);
    }
    if let Some(signature) = bytes.try_into().ok().and_then(|bytes| bls::Signature::from_bytes(bytes).ok()) {
        assert_eq!(signature.to_bytes(), bytes);
    }
});
