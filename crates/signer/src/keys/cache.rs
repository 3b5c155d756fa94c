//! A second copy of a folder's keys, which opens at the cost of one keystore.
//!
//! It is no easier to break than the weakest keystore in it. It has EIP-2335's cipher and its scrypt at the standard's
//! cost, and holds no key whose own keystore costs more. Its password is all of theirs, joined. The keystores
//! stay the authority: a key is taken from here only for a keystore that is in the folder, unchanged.

use std::path::Path;

use bls::{KeySum, PublicKey, SecretKey};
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
    /// The secrets, in that order, and then their public keys as they lie in memory. Earlier releases wrote only the first.
    crypto: Crypto,
}

#[derive(Default)]
pub(super) struct Cached {
    /// By their keystores' fingerprints.
    pub(super) keys: FxHashMap<Hash256, Key>,
    /// Whether the public keys had to be worked out, which for thousands takes longer than all the rest.
    pub(super) was_slow: bool,
}

/// None if the file is missing, damaged or under other passwords.
pub(super) fn read(path: &Path, passwords: &Passwords) -> Option<Cached> {
    let file: File = serde_json::from_slice(&std::fs::read(path).ok()?).ok()?;
    let password = passwords.joined(file.keystores.iter().map(|(public, _)| public)).ok()?;
    let contents = file.crypto.open(&password).ok()?;
    let (secrets, publics) = contents.split_at_checked(32 * file.keystores.len())?;
    let secrets = secrets.as_chunks().0.iter().map(|it| SecretKey::from_bytes(it).ok());
    let secrets: Vec<_> = secrets.collect::<Option<_>>()?;
    let kept = Vec::from_iter(publics.chunks_exact(size_of::<PublicKey>()).map(bytemuck::pod_read_unaligned));
    let was_slow = !belong_together(&secrets, &kept);
    let publics = if was_slow { secrets.iter().map(SecretKey::public_key).collect() } else { kept };
    let keys = secrets.iter().zip(publics).map(|(secret, public)| Key::new(secret.clone(), public));
    let entry = |(&(name, fingerprint), key): (_, Key)| (key.name() == name).then_some((fingerprint, key));
    Some(Cached { keys: file.keystores.iter().zip(keys).map(entry).collect::<Option<_>>()?, was_slow })
}

/// The checksum shows that both lists are as they were written. Their sums show that no key was spoilt before that.
fn belong_together(secrets: &[SecretKey], publics: &[PublicKey]) -> bool {
    secrets.len() == publics.len()
        && SecretKey::sum(secrets).is_some_and(|sum| KeySum::from(&sum.public_key()) == KeySum::of(publics))
}

/// Whether this keystore's key may be cached.
pub(super) fn takes(keystore: &Keystore) -> bool {
    keystore.public_key().is_some() && !keystore.is_stronger_than_standard()
}

/// Replaces the cache with one of exactly these keys.
pub(super) fn write(path: &Path, passwords: &Passwords, keys: &[(&Keystore, &Key)]) -> anyhow::Result<()> {
    let keystores: Vec<_> = keys.iter().map(|(keystore, key)| (key.name(), keystore.fingerprint())).collect();
    let password = passwords.joined(keystores.iter().map(|(public, _)| public))?;
    let mut contents = Zeroizing::new(Vec::with_capacity((32 + size_of::<PublicKey>()) * keys.len()));
    keys.iter().for_each(|(_, key)| contents.extend_from_slice(&key.secret().to_bytes()[..]));
    keys.iter().for_each(|(_, key)| contents.extend_from_slice(bytemuck::bytes_of(key.public())));
    let file = File { keystores, crypto: Crypto::lock(&contents, &password, Stretch::Scrypt) };
    Ok(files::replace(path, &serde_json::to_vec(&file)?)?)
}
