//! EIP-2335 keystores: one secret key, encrypted under a password.

use std::fmt;
use std::path::Path;

use aes::cipher::{KeyIvInit, StreamCipher};
use bls::SecretKey;
use serde::{Deserialize, Deserializer, Serialize};
use sha2::{Digest, Sha256};
use types::{Hash256, PublicKeyBytes};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

const VERSION: u64 = 4;
const BYTE_ORDER_MARK: char = '\u{feff}';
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

/// A password as EIP-2335 normalises it. Line ends are control codes, so a file's last newline does not count.
#[derive(Clone, PartialEq, Eq)]
pub struct Password(Zeroizing<String>);

impl Password {
    /// Normalises `text`. A tool that copies a password file into a request keeps its byte order mark, which is dropped.
    pub fn new(text: &str) -> Self {
        let text = text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text);
        Password(Zeroizing::new(text.nfkd().filter(|c| !c.is_control()).collect()))
    }

    /// The password in a file.
    pub fn read(path: &Path) -> std::io::Result<Self> {
        let bytes = Zeroizing::new(std::fs::read(path)?);
        Ok(Self::new(&Zeroizing::new(text::decode(&bytes)?.into_owned())))
    }

    /// As a program that takes a file's byte order mark for text has read it.
    fn marked(&self) -> Self {
        Password(Zeroizing::new(format!("{BYTE_ORDER_MARK}{}", self.as_str())))
    }

    /// Whether nothing is left after normalising.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it begins or ends with a space, which is part of it and cannot be seen in its file.
    pub fn has_outer_spaces(&self) -> bool {
        self.0.trim() != self.as_str()
    }

    pub(crate) fn as_str(&self) -> &str {
        &self.0
    }

    /// One password made of several. None of them has a line end, so no other list gives the same.
    pub(crate) fn join(parts: &[Password]) -> Self {
        Password(Zeroizing::new(Vec::from_iter(parts.iter().map(Password::as_str)).join("\n")))
    }
}

impl<'de> Deserialize<'de> for Password {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self::new(&Zeroizing::new(String::deserialize(deserializer)?)))
    }
}

impl fmt::Debug for Password {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Password(hidden)")
    }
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
    pubkey: String,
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
    #[serde(with = "hex")]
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
        #[serde(with = "hex")]
        salt: Vec<u8>,
    },
    Pbkdf2 {
        dklen: usize,
        c: u32,
        prf: String,
        #[serde(with = "hex")]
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
        #[serde(with = "hex")]
        iv: [u8; 16],
    },
}

/// The stretched password: half for the cipher, half for the checksum.
struct Stretched(Zeroizing<[u8; 32]>);

impl Stretched {
    /// Both functions end in PBKDF2, so a longer `dklen` begins with these same 32 bytes.
    fn new(kdf: &Kdf, password: &Password) -> Result<Self, KeystoreError> {
        let (password, mut key) = (password.0.as_bytes(), Zeroizing::new([0; 32]));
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
        serde_json::from_value(value).map_err(|error| KeystoreError::Malformed(error.to_string()))
    }

    /// Encrypts a key, with a fresh salt.
    pub fn encrypt(secret: &SecretKey, password: &Password, stretch: Stretch) -> Self {
        Keystore {
            crypto: Crypto::lock(&secret.to_bytes()[..], password, stretch),
            description: None,
            pubkey: hex::encode(secret.public_key().to_bytes()),
            path: Some(String::new()),
            uuid: uuid::Uuid::new_v4().to_string(),
            version: VERSION,
        }
    }

    /// The secret key, checked against the public key that the file states. One that was locked with a byte order mark
    /// before its password opens too, since its owner could not see that.
    pub fn decrypt(&self, password: &Password) -> Result<SecretKey, KeystoreError> {
        let bytes = match self.crypto.open(password) {
            Err(KeystoreError::WrongPassword) => self.crypto.open(&password.marked()),
            outcome => outcome,
        }?;
        let not_one_key = "its secret is not 32 bytes; if it is Prysm's wallet, `validator accounts backup` makes keystores";
        let bytes = bytes[..].try_into().map_err(|_| malformed(not_one_key))?;
        let secret = SecretKey::from_bytes(bytes).map_err(|_| malformed("its secret is not a BLS key"))?;
        if !self.pubkey.is_empty() && self.public_key() != Some(secret.public_key().into()) {
            return Err(malformed("its pubkey is not its secret's"));
        }
        Ok(secret)
    }

    /// The public key that the file states, if it does.
    pub fn public_key(&self) -> Option<PublicKeyBytes> {
        hex::decode(self.pubkey.trim_start_matches("0x")).ok()?.try_into().ok().map(PublicKeyBytes)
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
        let marked = Keystore::encrypt(&secret, &password.marked(), Stretch::Pbkdf2);
        assert_eq!(marked.decrypt(&password).unwrap().public_key(), secret.public_key());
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
