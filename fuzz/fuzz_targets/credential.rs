//! A running node takes a credential, as SSZ or JSON, only if its validator has signed just that.
#![no_main]

use bls::{Message, SecretKey};
use futures::executor::block_on;
use sealcast_fuzz::Damage;
use sealcast_fuzz::live::NODE;
use signer::credentials::Holder;
use ssz::{Decode, Encode};
use types::Credential;

libfuzzer_sys::fuzz_target!(|input: (u8, i32, bool, Damage)| {
    let ((validator, age_ms, is_json, damage), node) = (input, &NODE.handle);
    let issued_ms = (node.clock().unix_time().as_millis() as u64).wrapping_add_signed(-i64::from(age_ms));
    let root = node.chain().spec().credential_root(&block_on(node.need()).unwrap().identity, issued_ms);
    let signature = SecretKey::interop(validator.into()).sign(&Message::hash(root)).into();
    let signed = Credential { validator_index: validator.into(), issued_ms, signature };
    let read = match is_json {
        true => serde_json::from_slice(&damage.done_to(&serde_json::to_vec(&signed).unwrap())).ok(),
        false => Credential::from_ssz_bytes(&damage.done_to(&signed.as_ssz_bytes())).ok(),
    };
    if let Some(taken) = read.filter(|it| block_on(node.take(*it)).is_ok()) {
        assert!(taken == signed && validator < 32);
    }
});
