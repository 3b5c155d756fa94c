//! A key, and getting keys out of keystores.

use std::path::{Path, PathBuf};

use bls::SecretKey;
use rayon::prelude::*;
use types::PublicKeyBytes;

use super::error::{KeyError, blame};
use super::passwords::Passwords;
use crate::keystore::{Keystore, Password};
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

/// Decrypts keystores. `passwords` is one file for all, or a folder with a file `0x<public key>` for each.
pub fn unlock(keystores: &[(PathBuf, Keystore)], passwords: &Path) -> Result<Vec<Key>, KeyError> {
    unlock_with(keystores, &Passwords::at(passwords)?)
}

/// The same for another client's keystores, whose passwords a folder may hold under that client's names.
pub fn unlock_foreign(keystores: &[(PathBuf, Keystore)], passwords: &Path) -> Result<Vec<Key>, KeyError> {
    let passwords = Passwords::at(passwords)?;
    unlock_each(keystores, |path, keystore| passwords.of_foreign(path, keystore))
}

pub(super) fn unlock_with(
    keystores: &[(PathBuf, Keystore)],
    passwords: &Passwords,
) -> Result<Vec<Key>, KeyError> {
    unlock_each(keystores, |path, keystore| match (passwords, keystore.public_key()) {
        (Passwords::Shared(password), _) => Ok(password.clone()),
        (_, Some(public)) => passwords.of(&public),
        (_, None) => Err(blame(path)("it states no pubkey to find its password by")),
    })
}

fn unlock_each(
    keystores: &[(PathBuf, Keystore)],
    password_of: impl Fn(&Path, &Keystore) -> Result<Password, KeyError> + Sync,
) -> Result<Vec<Key>, KeyError> {
    let unlock_one = |(path, keystore): &(PathBuf, Keystore)| {
        keystore.decrypt(&password_of(path, keystore)?).map(Key::from).map_err(blame(path))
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
