//! EIP-2335 keystores: one secret key, encrypted under a password.

mod password;

use std::fmt::Display;

use aes::cipher::{KeyIvInit, StreamCipher};
use base64::prelude::{BASE64_STANDARD, Engine};
use bls::SecretKey;
use hex::FromHex;
use serde::{Deserialize, Deserializer, Serialize};
use sha2::{Digest, Sha256};
use types::{Hash256, PublicKeyBytes};
use zeroize::Zeroizing;

pub use self::password::Password;

const VERSION: u64 = 4;
/// The standard's costs: scrypt's `n` with `r` of 8, and pbkdf2's `c`.
const STANDARD_COST: u32 = 1 << 18;
/// Eight times the standard's cost. A file that asks for more would hang us or exhaust memory.
const MAX_SCRYPT_BYTES: u128 = 2 << 30;
/// Whatever its `n`, scrypt hashes the salt `4 * r * p` times. The standard has 32 bytes, and 8 for `r * p`.
const MAX_SCRYPT_SALT: usize = 1024;
const MAX_SCRYPT_BLOCKS: u64 = 4096;
const MAX_PBKDF2_ROUNDS: u32 = 1 << 24;

/// Why a keystore cannot be opened. No variant holds a secret.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeystoreError {
    /// The file is not in the format.
    #[error("it is not an EIP-2335 keystore: {0}")]
    Malformed(String),
    /// The checksum does not match.
    #[error("the password is wrong (or the file is damaged): check the password, in which spaces count")]
    WrongPassword,
}

fn malformed(why: &str) -> KeystoreError {
    KeystoreError::Malformed(why.into())
}

/// How a new keystore stretches its password. Both use the standard's costs.
#[derive(Clone, Copy, Debug, Default, strum::EnumString, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum Stretch {
    /// Takes 256 MiB, which makes guessing dear.
    #[default]
    Scrypt,
    /// Several times quicker to open.
    Pbkdf2,
}

/// A keystore file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Keystore {
    crypto: Crypto,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    description: Option<String>,
    #[serde(default)]
    pubkey: Option<String>,
    #[serde(default)]
    path: Option<String>,
    uuid: String,
    version: u64,
}

/// Bytes, encrypted under a password.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Crypto {
    kdf: Module<Kdf>,
    checksum: Module<Checksum>,
    cipher: Module<Cipher>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Module<F> {
    #[serde(flatten)]
    function: F,
    #[serde(serialize_with = "hex::serialize", deserialize_with = "unhex")]
    message: Vec<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "function", content = "params", rename_all = "lowercase")]
enum Kdf {
    Scrypt {
        dklen: usize,
        n: u64,
        r: u32,
        p: u32,
        #[serde(serialize_with = "hex::serialize", deserialize_with = "unhex")]
        salt: Vec<u8>,
    },
    Pbkdf2 {
        dklen: usize,
        c: u32,
        prf: String,
        #[serde(serialize_with = "hex::serialize", deserialize_with = "unhex")]
        salt: Vec<u8>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "function", content = "params", rename_all = "lowercase")]
enum Checksum {
    Sha256 {},
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "function", content = "params")]
enum Cipher {
    #[serde(rename = "aes-128-ctr")]
    Aes128Ctr {
        #[serde(serialize_with = "hex::serialize", deserialize_with = "unhex")]
        iv: [u8; 16],
    },
}

/// Some tools put `0x` before it.
fn unhex<'de, D: Deserializer<'de>, T: FromHex<Error: Display>>(deserializer: D) -> Result<T, D::Error> {
    T::from_hex(String::deserialize(deserializer)?.trim_start_matches("0x")).map_err(serde::de::Error::custom)
}

/// The stretched password: half for the cipher, half for the checksum.
struct Stretched(Zeroizing<[u8; 32]>);

impl Stretched {
    /// Both functions end in PBKDF2, so a longer `dklen` begins with these same 32 bytes.
    fn new(kdf: &Kdf, password: &Password) -> Result<Self, KeystoreError> {
        let (password, mut key) = (password.as_str().as_bytes(), Zeroizing::new([0; 32]));
        match kdf {
            Kdf::Scrypt { dklen: ..32, .. } | Kdf::Pbkdf2 { dklen: ..32, .. } => {
                return Err(malformed("dklen is under 32"));
            }
            Kdf::Scrypt { n, r, p, salt, .. } => {
                let bytes = u128::from(*n).saturating_mul(128 * u128::from(*r) * u128::from(*p));
                if *n < 2 || !n.is_power_of_two() || bytes > MAX_SCRYPT_BYTES {
                    return Err(malformed("scrypt's n must be a power of two, and n * r * p at most 2^24"));
                }
                if salt.len() > MAX_SCRYPT_SALT || u64::from(*r) * u64::from(*p) > MAX_SCRYPT_BLOCKS {
                    return Err(malformed(
                        "scrypt's salt must be at most 1024 bytes, and r * p at most 4096",
                    ));
                }
                let params = scrypt::Params::new(n.ilog2() as u8, *r, *p);
                let params = params.map_err(|_| malformed("scrypt's parameters are out of range"))?;
                scrypt::scrypt(password, salt, &params, &mut *key).expect("32 bytes is a valid length");
            }
            Kdf::Pbkdf2 { c, prf, salt, .. } => {
                if prf != "hmac-sha256" || !(1..=MAX_PBKDF2_ROUNDS).contains(c) {
                    return Err(malformed("pbkdf2 needs prf hmac-sha256, and c from 1 to 2^24"));
                }
                pbkdf2::pbkdf2_hmac::<pbkdf2::sha2::Sha256>(password, salt, *c, &mut *key);
            }
        }
        Ok(Stretched(key))
    }

    fn checksum(&self, encrypted: &[u8]) -> Vec<u8> {
        Sha256::new().chain_update(&self.0[16..]).chain_update(encrypted).finalize().to_vec()
    }

    fn apply(&self, Cipher::Aes128Ctr { iv }: &Cipher, bytes: &mut [u8]) {
        let cipher = ctr::Ctr128BE::<aes::Aes128>::new_from_slices(&self.0[..16], iv);
        cipher.expect("key and iv have 16 bytes").apply_keystream(bytes);
    }
}

impl Crypto {
    /// Encrypts, with a fresh salt.
    pub(crate) fn lock(secret: &[u8], password: &Password, stretch: Stretch) -> Self {
        let salt = rand::random::<[u8; 32]>().to_vec();
        let kdf = match stretch {
            Stretch::Scrypt => Kdf::Scrypt { dklen: 32, n: STANDARD_COST.into(), r: 8, p: 1, salt },
            Stretch::Pbkdf2 => Kdf::Pbkdf2 { dklen: 32, c: STANDARD_COST, prf: "hmac-sha256".into(), salt },
        };
        let stretched = Stretched::new(&kdf, password).expect("the standard's parameters are valid");
        let cipher = Cipher::Aes128Ctr { iv: rand::random() };
        let mut encrypted = secret.to_vec();
        stretched.apply(&cipher, &mut encrypted);
        Crypto {
            kdf: Module { function: kdf, message: Vec::new() },
            checksum: Module { function: Checksum::Sha256 {}, message: stretched.checksum(&encrypted) },
            cipher: Module { function: cipher, message: encrypted },
        }
    }

    pub(crate) fn open(&self, password: &Password) -> Result<Zeroizing<Vec<u8>>, KeystoreError> {
        let Crypto { kdf, checksum, cipher } = self;
        let stretched = Stretched::new(&kdf.function, password)?;
        if stretched.checksum(&cipher.message) != checksum.message {
            return Err(KeystoreError::WrongPassword);
        }
        let mut bytes = Zeroizing::new(cipher.message.clone());
        stretched.apply(&cipher.function, &mut bytes);
        Ok(bytes)
    }
}

/// What a keystore holds.
pub(crate) struct Contents {
    /// One, unless it is Prysm's wallet.
    pub secrets: Vec<SecretKey>,
    /// Whether it states its public key, and any tool would open it with this password. Only then is it kept as it is.
    pub is_standard: bool,
}

impl Contents {
    pub(crate) fn only_key(&self) -> Result<SecretKey, KeystoreError> {
        match &self.secrets[..] {
            [secret] => Ok(secret.clone()),
            _ => Err(malformed("it is Prysm's wallet, which `sealcast keys import` takes")),
        }
    }
}

fn secrets_in(bytes: &[u8]) -> Result<Vec<SecretKey>, KeystoreError> {
    #[derive(Deserialize)]
    struct PrysmWallet<'a> {
        #[serde(borrow)]
        private_keys: Option<Vec<&'a str>>,
    }
    let key = |bytes: &[u8]| SecretKey::from_bytes(bytes.try_into().ok()?).ok();
    let encoded = |text| key(&Zeroizing::new(BASE64_STANDARD.decode(text).ok()?));
    let secrets = match serde_json::from_slice(bytes) {
        Ok(PrysmWallet { private_keys }) => private_keys.into_iter().flatten().map(encoded).collect(),
        Err(_) => key(bytes).map(|key| vec![key]),
    };
    secrets.ok_or_else(|| malformed("its secret is not a BLS key"))
}

impl Keystore {
    /// Reads a keystore's JSON.
    pub fn parse(json: &[u8]) -> Result<Self, KeystoreError> {
        let json = text::decode(json).map_err(|error| KeystoreError::Malformed(error.to_string()))?;
        // serde's own message may quote the input, which could be a password file given by mistake.
        let value: serde_json::Value = serde_json::from_str(&json)
            .map_err(|error| KeystoreError::Malformed(format!("bad JSON on line {}", error.line())))?;
        if value["version"] != VERSION {
            return Err(malformed("its version is not 4"));
        }
        serde_path_to_error::deserialize(value).map_err(|error| KeystoreError::Malformed(error.to_string()))
    }

    /// Encrypts a key, with a fresh salt.
    pub fn encrypt(secret: &SecretKey, password: &Password, stretch: Stretch) -> Self {
        Keystore {
            crypto: Crypto::lock(&secret.to_bytes()[..], password, stretch),
            description: None,
            pubkey: Some(hex::encode(secret.public_key().to_bytes())),
            path: Some(String::new()),
            uuid: uuid::Uuid::new_v4().to_string(),
            version: VERSION,
        }
    }

    /// The secret key, checked against the public key that the file states.
    pub fn decrypt(&self, password: &Password) -> Result<SecretKey, KeystoreError> {
        self.open(password)?.only_key()
    }

    /// All that it holds. It opens too if the tool that locked it has spelt the password in its own way.
    pub(crate) fn open(&self, password: &Password) -> Result<Contents, KeystoreError> {
        for spelling in password.spellings() {
            let secrets = match self.crypto.open(&spelling) {
                Err(KeystoreError::WrongPassword) => continue,
                bytes => secrets_in(&bytes?)?,
            };
            let is_named = self.pubkey.as_ref().is_some_and(|it| !it.is_empty());
            if is_named && secrets.iter().any(|it| self.public_key() != Some(it.public_key().into())) {
                return Err(malformed("its pubkey is not its secret's"));
            }
            return Ok(Contents { secrets, is_standard: is_named && spelling == *password });
        }
        Err(KeystoreError::WrongPassword)
    }

    /// The public key that the file states, if it does.
    pub fn public_key(&self) -> Option<PublicKeyBytes> {
        FromHex::from_hex(self.pubkey.as_ref()?.trim_start_matches("0x")).ok().map(PublicKeyBytes)
    }

    /// How its key was derived from a seed, if it says.
    pub(crate) fn path(&self) -> Option<String> {
        self.path.clone()
    }

    pub(crate) fn with_path_of(self, other: &Keystore) -> Self {
        Keystore { path: other.path().or(self.path), ..self }
    }

    /// Changes if its secret, password or salt does.
    pub(crate) fn fingerprint(&self) -> Hash256 {
        Hash256::new(Sha256::digest(serde_json::to_vec(&self.crypto).expect("it is plain data")).into())
    }

    /// Whether a guess at its password costs more than the standard asks.
    pub(crate) fn is_stronger_than_standard(&self) -> bool {
        match self.crypto.kdf.function {
            Kdf::Scrypt { n, r, p, .. } => {
                n.saturating_mul(u64::from(r) * u64::from(p)) > 8 * u64::from(STANDARD_COST)
            }
            Kdf::Pbkdf2 { c, .. } => c > STANDARD_COST,
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn the_published_keystores_open() {
        let Some(dir) = vectors::find("keystores") else { return };
        for name in ["scrypt.json", "pbkdf2.json"] {
            let keystore = Keystore::parse(&std::fs::read(dir.join(name)).unwrap()).unwrap();
            let secret = keystore.decrypt(&Password::new("𝔱𝔢𝔰𝔱𝔭𝔞𝔰𝔰𝔴𝔬𝔯𝔡🔑\n")).unwrap();
            let expected = "000000000019d6689c085ae165831e934ff763ae46a2a6c172b3f1b60a8ce26f";
            assert_eq!(hex::encode(&secret.to_bytes()[..]), expected);
        }
    }

    #[test]
    fn a_byte_order_mark_enters_no_new_password_and_a_keystore_with_one_still_opens() {
        let (file, secret) = (tempfile::NamedTempFile::new().unwrap(), SecretKey::interop(7));
        std::fs::write(&file, "\u{feff}hush\r\n").unwrap();
        let password = Password::read(file.path()).unwrap();
        assert_eq!(password.as_str(), "hush");
        let marked = Keystore::encrypt(&secret, &Password::new("\u{feff}\u{feff}hush"), Stretch::Pbkdf2);
        assert_eq!(marked.decrypt(&password).unwrap().public_key(), secret.public_key());
    }

    #[test]
    fn a_keystore_opens_though_its_tool_dropped_accents_or_did_not_normalise() {
        let (secret, password) = (SecretKey::interop(7), Password::new("mañana"));
        let spellings = password.spellings();
        let texts = Vec::from_iter(spellings.iter().map(Password::as_str));
        assert_eq!(texts, ["man\u{303}ana", "manana", "ma\u{f1}ana", "\u{feff}man\u{303}ana"]);
        for spelling in spellings {
            let contents = Keystore::encrypt(&secret, &spelling, Stretch::Pbkdf2).open(&password).unwrap();
            assert_eq!(contents.only_key().unwrap().public_key(), secret.public_key());
            assert_eq!(contents.is_standard, spelling == password);
        }
    }

    #[test]
    fn a_keystore_opens_only_whole_and_with_its_password() {
        let (secret, password) = (SecretKey::interop(7), Password::new("correct horse"));
        let good = serde_json::to_value(Keystore::encrypt(&secret, &password, Stretch::Pbkdf2)).unwrap();
        let open = |file: &Value, password: &Password| {
            Keystore::parse(file.to_string().as_bytes())?.decrypt(password).map(|key| key.public_key())
        };
        assert_eq!(open(&good, &password), Ok(secret.public_key()));
        assert_eq!(open(&good, &Password::new("wrong horse")), Err(KeystoreError::WrongPassword));
        let mut loose = good.clone();
        let checksum = good["crypto"]["checksum"]["message"].as_str().unwrap();
        loose["crypto"]["checksum"]["message"] = json!(format!("0x{}", checksum.to_uppercase()));
        loose["pubkey"] = Value::Null;
        assert_eq!(open(&loose, &password), Ok(secret.public_key()));
        let scrypt = |n: u64, r: u32| {
            let params = json!({"dklen": 32, "n": n, "r": r, "p": 1, "salt": ""});
            json!({"function": "scrypt", "params": params, "message": ""})
        };
        // Each is within the bound on n * r * p. Together they would hash for days.
        let (mut long_salt, mut many_blocks) = (scrypt(2, 1), scrypt(2, 1));
        long_salt["params"]["salt"] = json!("00".repeat(1 << 20));
        many_blocks["params"]["p"] = json!(1 << 16);
        for (field, bad) in [
            ("/crypto/kdf", long_salt),
            ("/crypto/kdf", many_blocks),
            ("/version", json!(3)),
            ("/pubkey", json!(hex::encode(SecretKey::interop(8).public_key().to_bytes()))),
            ("/crypto/kdf", scrypt(1 << 60, 8)),
            ("/crypto/kdf", scrypt(1000, 8)),
            ("/crypto/kdf", scrypt(1 << 60, 0)),
            ("/crypto/kdf/params/c", json!(0)),
            ("/crypto/kdf/params/dklen", json!(16)),
            ("/crypto/cipher/function", json!("rot13")),
            ("/crypto/cipher/params/iv", json!("00")),
        ] {
            let mut file = good.clone();
            *file.pointer_mut(field).unwrap() = bad;
            assert!(matches!(open(&file, &password), Err(KeystoreError::Malformed(_))), "{field}");
        }
    }
}
