//! What real Lodestar and Vero asked for is read again, and gets the signatures that they were given.
//! Neither has Gloas, so its requests are made up, and their roots are those of the consensus specs' Python package, 1.7.0b4.

use bls::{Message, SecretKey};
use serde::Deserialize;
use serde_json::{Value, json};
use strum::VariantNames;
use types::{Fork, Hash256, SignatureBytes, Spec};

use super::request::{Kind, Request, Subject};

/// `interop/real_blocks.py` writes it: the chain's constants, and then a request of each client and type.
const RECORDING: &str = include_str!("recorded-requests.jsonl");
/// An envelope whose lists are all empty, one that has something in each, and a request of each other type.
const OF_GLOAS: &str = include_str!("gloas-requests.jsonl");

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
    let is_older = |kind: &&str| of_gloas().iter().all(|body| body["type"] != *kind);
    let older = Vec::from_iter(Kind::VARIANTS.iter().copied().filter(is_older));
    assert_eq!(with_a_root, older, "Lodestar must have worked out each type's root by itself");
}

fn of_gloas() -> Vec<Value> {
    OF_GLOAS.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Reads it on a chain that goes from Fulu to `fork` in epoch 2.
fn read_under(fork: &str, body: &Value) -> Result<Request, String> {
    let forks = [("fulu", 0, 6), (fork, 2, 7)].map(|(name, epoch, version)| Fork {
        name: name.into(),
        epoch,
        version: [version, 0, 0, 0].into(),
        deadlines: <_>::default(),
    });
    let spec = Spec {
        fork_version: [0; 4].into(),
        genesis_validators_root: Hash256::repeat_byte(0x11),
        forks: Vec::from(forks).into(),
        ..Spec::ethereum(1)
    };
    Request::read(&spec, body.to_string().as_bytes())
}

#[test]
fn each_type_that_gloas_adds_has_the_root_that_the_specs_give_it() {
    for mut body in of_gloas() {
        let expected = body["signingRoot"].take();
        let Request { kind, subject, signing_root } = read_under("gloas", &body).unwrap();
        let slot = body["payload_attestation_message"]["data"]["slot"].as_str();
        let about =
            slot.map_or(Subject::Unslashable, |it| Subject::PayloadVote(types::Slot(it.parse().unwrap())));
        assert_eq!((json!(signing_root), subject), (expected, about), "{kind:?}");
    }
}

#[test]
fn an_empty_list_may_be_null() {
    let with_nulls = of_gloas()[0].to_string().replace("[]", "null");
    read_under("gloas", &serde_json::from_str(&with_nulls).unwrap()).unwrap();
}

#[test]
fn a_payload_of_an_unknown_fork_needs_the_clients_root() {
    let mut body = of_gloas().remove(1);
    read_under("heze", &body).unwrap();
    body["signingRoot"].take();
    assert!(read_under("heze", &body).unwrap_err().contains("not of `heze`"));
}

#[test]
fn a_wrong_field_of_a_payload_is_named() {
    for (field, value, words) in [
        ("/payload/transactions/2", json!("0x1"), "payload.transactions[2]` is wrong"),
        ("/payload/withdrawals", json!("0x"), "withdrawals` is wrong: expected a list"),
        ("/payload/extra_data", json!(format!("0x{}", "00".repeat(33))), "at most 32 bytes"),
        ("/payload/base_fee_per_gas", json!("9".repeat(78)), "base_fee_per_gas` is wrong"),
        ("/payload/gas_used", json!("1"), "`signingRoot` is not the message's"),
        ("/payload/slot_number", Value::Null, "slot_number` is missing"),
        ("/execution_requests", Value::Null, "execution_requests` is missing"),
        ("/execution_requests", json!([]), "execution_requests` is wrong: expected an object"),
        ("/execution_requests/builder_exits/0/pubkey", json!("0x00"), "pubkey` is wrong: expected 0x and 96"),
    ] {
        let mut body = of_gloas().remove(1);
        *body["execution_payload_envelope"]["data"].pointer_mut(field).unwrap() = value;
        let error = read_under("gloas", &body).unwrap_err();
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn a_chains_own_value_is_not_signed_in_ethereums_domain() {
    let (root, zero) = (Hash256::repeat_byte(1), json!({"epoch": "0", "root": Hash256::ZERO}));
    let spelt_out = json!({
        "slot": "3", "index": u64::MAX.to_string(), "beacon_block_root": root, "source": zero, "target": zero
    });
    for value in [json!({"slot": "3", "value": root}), spelt_out] {
        let error = read_under("gloas", &json!({"type": "ATTESTATION", "attestation": value})).unwrap_err();
        assert!(error.contains("a chain's own value"), "{error}");
    }
}
