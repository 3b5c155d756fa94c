//! A second copy of a folder's keys, which opens at the cost of one keystore.
//!
//! It is no easier to break than the weakest keystore in it. It has EIP-2335's cipher and its scrypt at the standard's
//! cost, and holds no key whose own keystore costs more. Its password is all of theirs, joined. The keystores
//! stay the authority: a key is taken from here only for a keystore that is in the folder, unchanged.

use std::path::Path;

use bls::SecretKey;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use types::{Hash256, PublicKeyBytes};
use zeroize::Zeroizing;

use super::files;
use super::passwords::Passwords;
use super::unlock::Key;
use crate::keystore::{Crypto, Keystore, Stretch};

/// The cache's name inside the signer's folder.
pub const CACHE_FILE: &str = "key-cache.json";

#[derive(Serialize, Deserialize)]
struct File {
    /// Each secret's public key, and the fingerprint of its keystore.
    keystores: Vec<(PublicKeyBytes, Hash256)>,
    /// The secrets, in that order.
    crypto: Crypto,
}

/// The cached keys, by their keystores' fingerprints. None if the file is missing, damaged or under other passwords.
pub(super) fn read(path: &Path, passwords: &Passwords) -> Option<FxHashMap<Hash256, Key>> {
    let file: File = serde_json::from_slice(&std::fs::read(path).ok()?).ok()?;
    let password = passwords.joined(file.keystores.iter().map(|(public, _)| public)).ok()?;
    let secrets = file.crypto.open(&password).ok()?;
    let entry = |((public, fingerprint), secret): (&(PublicKeyBytes, Hash256), &[u8; 32])| {
        let key = Key::from(SecretKey::from_bytes(secret).ok()?);
        (key.name() == *public).then_some((*fingerprint, key))
    };
    file.keystores.iter().zip(secrets.as_chunks().0).map(entry).collect()
}

/// Whether this keystore's key may be cached.
pub(super) fn takes(keystore: &Keystore) -> bool {
    keystore.public_key().is_some() && !keystore.is_stronger_than_standard()
}

/// Replaces the cache with one of exactly these keys.
pub(super) fn write(path: &Path, passwords: &Passwords, keys: &[(&Keystore, &Key)]) -> anyhow::Result<()> {
    let keystores: Vec<_> = keys.iter().map(|(keystore, key)| (key.name(), keystore.fingerprint())).collect();
    let password = passwords.joined(keystores.iter().map(|(public, _)| public))?;
    let mut secrets = Zeroizing::new(Vec::with_capacity(32 * keys.len()));
    keys.iter().for_each(|(_, key)| secrets.extend_from_slice(&key.secret().to_bytes()[..]));
    let file = File { keystores, crypto: Crypto::lock(&secrets, &password, Stretch::Scrypt) };
    Ok(files::replace(path, &serde_json::to_vec(&file)?)?)
}
