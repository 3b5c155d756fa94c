//! What real Lodestar and Vero asked for is read again, and gets the signatures that they were given.

use bls::{Message, SecretKey};
use serde::Deserialize;
use serde_json::Value;
use strum::VariantNames;
use types::{SignatureBytes, Spec};

use super::request::{Kind, Request, Subject};

/// `interop/real_blocks.py` writes it: the chain's constants, and then a request of each client and type.
const RECORDING: &str = include_str!("recorded-requests.jsonl");

#[derive(Deserialize)]
struct Exchange {
    client: String,
    validator: u32,
    body: Value,
    signature: SignatureBytes,
}

#[test]
fn every_type_of_request_has_the_root_that_a_real_client_signed() {
    let mut lines = RECORDING.lines();
    let spec: Spec = serde_json::from_str(lines.next().unwrap()).unwrap();
    let mut with_a_root = Vec::new();
    for exchange in lines.map(|line| serde_json::from_str::<Exchange>(line).unwrap()) {
        let Request { kind, subject, signing_root } =
            Request::read(&spec, exchange.body.to_string().as_bytes()).unwrap();
        let signature = SecretKey::interop(exchange.validator).sign(&Message::hash(signing_root));
        assert_eq!(exchange.signature, signature.into(), "{kind:?} of {}", exchange.client);
        assert_eq!(matches!(subject, Subject::Block(_)), kind == Kind::BlockV2);
        assert_eq!(matches!(subject, Subject::Vote(_)), kind == Kind::Attestation);
        with_a_root.extend(exchange.body.get("signingRoot").map(|_| <&str>::from(kind)));
    }
    assert_eq!(with_a_root, Kind::VARIANTS, "Lodestar must have worked out each type's root by itself");
}
