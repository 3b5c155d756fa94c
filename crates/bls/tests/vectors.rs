//! Ethereum's published BLS cases and interop keys, from the folder named by `SEALCAST_VECTORS`.
#![cfg(test)]

use sealcast_bls::{Error, KeySum, Message, PublicKey, SecretKey, Signature, Statement, Verdict};
use serde_json::{Value, json};

/// Holds `operation` against each case in `bls/<name>`. Failing to decode an input gives `failed`.
fn each_case(name: &str, failed: Value, operation: impl Fn(&Value) -> Option<Value>) {
    let Some(folder) = vectors::find(&format!("bls/{name}")) else { return };
    let paths: Vec<_> = folder.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!paths.is_empty(), "no cases in {folder:?}");
    for path in paths {
        let case: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        assert_eq!(operation(&case["input"]).unwrap_or(failed.clone()), case["output"], "{path:?}");
    }
}

fn bytes<const N: usize>(text: &Value) -> Option<[u8; N]> {
    hex::decode(text.as_str()?.trim_start_matches("0x")).ok()?.try_into().ok()
}

fn text(bytes: &[u8]) -> String {
    format!("0x{}", hex::encode(bytes))
}

fn key(text: &Value) -> Option<PublicKey> {
    PublicKey::from_bytes(&bytes(text)?).ok()
}

fn signature(text: &Value) -> Option<Signature> {
    Signature::from_bytes(&bytes(text)?).ok()
}

fn message(text: &Value) -> Option<Message> {
    bytes::<32>(text).map(Message::hash)
}

fn list<T>(items: &Value, read: fn(&Value) -> Option<T>) -> Option<Vec<T>> {
    items.as_array()?.iter().map(read).collect()
}

#[test]
fn sign() {
    each_case("sign", Value::Null, |input| {
        let secret = SecretKey::from_bytes(&bytes(&input["privkey"])?).ok()?;
        Some(text(&secret.sign(&message(&input["message"])?).to_bytes()).into())
    });
}

#[test]
fn verify() {
    each_case("verify", false.into(), |input| {
        Some(
            signature(&input["signature"])?
                .verify(&message(&input["message"])?, &key(&input["pubkey"])?)
                .into(),
        )
    });
}

#[test]
fn aggregate() {
    each_case("aggregate", Value::Null, |input| {
        let sum = list(input, signature)?.into_iter().reduce(|sum, next| sum.plus(&next))?;
        Some(text(&sum.to_bytes()).into())
    });
}

#[test]
fn fast_aggregate_verify() {
    each_case("fast_aggregate_verify", false.into(), |input| {
        let keys = KeySum::of(&list(&input["pubkeys"], key)?);
        Some(signature(&input["signature"])?.verify(&message(&input["message"])?, keys).into())
    });
}

#[test]
fn aggregate_verify() {
    each_case("aggregate_verify", false.into(), |input| {
        let (keys, messages) = (list(&input["pubkeys"], key)?, list(&input["messages"], message)?);
        let signed: Vec<_> = messages.iter().zip(keys.iter().map(KeySum::from)).collect();
        Some(signature(&input["signature"])?.verify_each(&signed).into())
    });
}

#[test]
fn batch_verify() {
    each_case("batch_verify", false.into(), |input| {
        let (keys, messages) = (list(&input["pubkeys"], key)?, list(&input["messages"], message)?);
        let statements: Vec<_> = (keys.iter().zip(&messages).zip(list(&input["signatures"], signature)?))
            .map(|((key, message), signature)| Statement { key: key.into(), message, signature, sender: 0 })
            .collect();
        Some(sealcast_bls::check_jointly(&statements).iter().all(|verdict| *verdict == Verdict::Valid).into())
    });
}

#[test]
fn deserialization_g1() {
    each_case("deserialization_G1", false.into(), |input| {
        // The identity is a point, though never a key.
        Some(
            matches!(PublicKey::from_bytes(&bytes(&input["pubkey"])?), Ok(_) | Err(Error::IdentityKey))
                .into(),
        )
    });
}

#[test]
fn deserialization_g2() {
    each_case("deserialization_G2", false.into(), |input| {
        Some(signature(&input["signature"])?.is_in_subgroup().into())
    });
}

#[test]
fn hash_to_g2() {
    each_case("hash_to_G2", Value::Null, |input| {
        let tag = b"QUUX-V01-CS02-with-BLS12381G2_XMD:SHA-256_SSWU_RO_";
        let point = Message::hash_with_tag(input["msg"].as_str()?.as_bytes(), tag).to_uncompressed();
        let pair = |both: &[u8]| format!("{},{}", text(&both[48..]), text(&both[..48]));
        Some(json!({"x": pair(&point[..96]), "y": pair(&point[96..])}))
    });
}

#[test]
fn interop_keys() {
    let Some(path) = vectors::find("interop-keys/keys.json") else { return };
    let cases: Vec<Value> = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert!(!cases.is_empty());
    for case in cases {
        let index = case["index"].as_u64().unwrap() as u32;
        let secret = SecretKey::interop(index);
        assert_eq!(Some(*secret.to_bytes()), bytes(&case["privkey"]));
        assert_eq!(Some(secret.public_key()), key(&case["pubkey"]));
        assert_eq!(sealcast_bls::interop_keys(index..index + 1), [secret.proven_key()]);
    }
}
