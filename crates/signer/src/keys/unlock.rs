//! A key, and getting keys out of keystores.

use std::path::{Path, PathBuf};

use bls::SecretKey;
use rayon::prelude::*;
use types::PublicKeyBytes;

use super::error::{KeyError, blame};
use super::passwords::Passwords;
use crate::keystore::Keystore;
use crate::{Bls, Scheme};

/// Each scrypt keystore takes 256 MiB while it is opened.
pub(crate) const OPENED_AT_ONCE: usize = 4;

/// A validator's key.
#[derive(Debug)]
pub struct Key<S: Scheme = Bls> {
    pub(crate) secret: S::Secret,
    public: S::Public,
}

// To derive it would demand that the scheme can be cloned.
impl<S: Scheme> Clone for Key<S> {
    fn clone(&self) -> Self {
        Key::new(self.secret.clone(), self.public.clone())
    }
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

pub(super) fn unlock_with(
    keystores: &[(PathBuf, Keystore)],
    passwords: &Passwords,
) -> Result<Vec<Key>, KeyError> {
    let unlock_one = |(path, keystore): &(PathBuf, Keystore)| {
        let password = match (passwords, keystore.public_key()) {
            (Passwords::Shared(password), _) => password.clone(),
            (_, Some(public)) => passwords.of(&public)?,
            (_, None) => return Err(blame(path)("it states no pubkey to find its password by")),
        };
        keystore.decrypt(&password).map(Key::from).map_err(blame(path))
    };
    stretch_each(keystores, unlock_one).collect()
}

/// Does work that stretches a password for each item, a few at once, and gives the outcomes in order as they are asked for.
pub fn stretch_each<T: Sync, R: Send>(items: &[T], work: impl Fn(&T) -> R + Sync) -> impl Iterator<Item = R> {
    // Threads of their own, since the node that runs meanwhile needs the common ones.
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(OPENED_AT_ONCE);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build();
    items.chunks(threads).flat_map(move |some| match &pool {
        Ok(pool) => pool.install(|| some.par_iter().map(&work).collect()),
        Err(_) => Vec::from_iter(some.iter().map(&work)),
    })
}
