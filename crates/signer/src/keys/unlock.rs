//! A key, and getting keys out of keystores.

use std::fs;
use std::path::{Path, PathBuf};

use bls::SecretKey;
use rayon::prelude::*;
use types::PublicKeyBytes;

use super::error::{KeyError, blame};
use super::passwords::Passwords;
use crate::keystore::Keystore;
use crate::{Bls, Scheme};

/// Each scrypt keystore takes 256 MiB while it is opened.
pub(super) const OPENED_AT_ONCE: usize = 4;

/// A validator's key.
#[derive(Clone, Debug)]
pub struct Key<S: Scheme = Bls> {
    pub(crate) secret: S::Secret,
    public: S::Public,
}

impl<S: Scheme> Key<S> {
    /// Two halves that belong together.
    pub fn new(secret: S::Secret, public: S::Public) -> Self {
        Key { secret, public }
    }

    /// Its secret half.
    pub fn secret(&self) -> &S::Secret {
        &self.secret
    }

    /// Its public half.
    pub fn public(&self) -> &S::Public {
        &self.public
    }

    /// What the signing record calls it.
    pub(crate) fn name(&self) -> PublicKeyBytes {
        S::name(&self.public)
    }
}

impl From<SecretKey> for Key {
    fn from(secret: SecretKey) -> Self {
        Key { public: secret.public_key(), secret }
    }
}

/// The keystores in a folder, which are its `.json` files, by name.
pub fn keystores_in(dir: &Path) -> Result<Vec<(PathBuf, Keystore)>, KeyError> {
    keystore_paths(dir)?
        .into_iter()
        .map(|path| read_keystore(&path).map(|keystore| (path, keystore)))
        .collect()
}

pub(super) fn keystore_paths(dir: &Path) -> Result<Vec<PathBuf>, KeyError> {
    let entries = fs::read_dir(dir).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let unreadable =
        |error| format!("{error}; name a folder of keystores, or make one with `sealcast keys new`");
    let mut paths: Vec<PathBuf> = entries.map_err(unreadable).map_err(blame(dir))?;
    // Ethereum's deposit tool leaves its deposit data among the keystores.
    let is_deposits =
        |path: &Path| path.file_name().is_some_and(|n| n.as_encoded_bytes().starts_with(b"deposit"));
    paths.retain(|path| path.extension().is_some_and(|ext| ext == "json") && !is_deposits(path));
    paths.sort();
    Ok(paths)
}

/// The keystore in a file.
pub fn read_keystore(path: &Path) -> Result<Keystore, KeyError> {
    Keystore::parse(&fs::read(path).map_err(blame(path))?).map_err(blame(path))
}

/// Decrypts keystores. `passwords` is one file for all, or a folder with a file `0x<public key>` for each.
pub fn unlock(keystores: &[(PathBuf, Keystore)], passwords: &Path) -> Result<Vec<Key>, KeyError> {
    unlock_with(keystores, &Passwords::at(passwords)?)
}

pub(super) fn unlock_with(
    keystores: &[(PathBuf, Keystore)],
    passwords: &Passwords,
) -> Result<Vec<Key>, KeyError> {
    let unlock_one = |(path, keystore): &(PathBuf, Keystore)| {
        let secret = match (passwords, keystore.public_key()) {
            (Passwords::Shared(password), _) => keystore.decrypt(password),
            (_, Some(public)) => keystore.decrypt(&passwords.of(&public)?),
            (_, None) => return Err(blame(path)("it states no pubkey to find its password by")),
        };
        secret.map(Key::from).map_err(blame(path))
    };
    let Some((first, _)) = keystores.first() else { return Ok(Vec::new()) };
    // Threads of their own, since the node that runs meanwhile needs the common ones.
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(OPENED_AT_ONCE);
    let threads = rayon::ThreadPoolBuilder::new().num_threads(threads).build().map_err(blame(first))?;
    let mut keys = Vec::with_capacity(keystores.len());
    for some in keystores.chunks(OPENED_AT_ONCE) {
        keys.extend(threads.install(|| some.par_iter().map(unlock_one).collect::<Result<Vec<_>, _>>())?);
    }
    Ok(keys)
}
