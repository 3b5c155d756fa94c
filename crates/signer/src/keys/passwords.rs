//! Where keystores' passwords are kept.

use std::path::{Path, PathBuf};

use types::PublicKeyBytes;

use super::error::{KeyError, blame};
use super::files;
use crate::keystore::Password;

/// What `--password-file` names.
pub enum Passwords {
    /// One for all keystores. It is read once, since its file may be a pipe.
    Shared(Password),
    /// A folder with a file `0x<public key>` for each.
    Folder(PathBuf),
}

impl Passwords {
    /// Those in a file or a folder.
    pub fn at(path: &Path) -> Result<Self, KeyError> {
        if path.is_dir() {
            return Ok(Passwords::Folder(path.into()));
        }
        Password::read(path).map(Passwords::Shared).map_err(blame(path))
    }

    /// The file that holds this key's own password, if keys have their own.
    pub(super) fn file_of(&self, key: &PublicKeyBytes) -> Option<PathBuf> {
        let Passwords::Folder(folder) = self else { return None };
        Some(folder.join(key.to_string()))
    }

    pub(super) fn of(&self, key: &PublicKeyBytes) -> Result<Password, KeyError> {
        match self {
            Passwords::Shared(password) => Ok(password.clone()),
            Passwords::Folder(folder) => {
                let file = folder.join(key.to_string());
                Password::read(&file).map_err(blame(&file))
            }
        }
    }

    /// The one that a new keystore of this key must have, since other keystores may need it. None if any will do.
    pub(super) fn settled(&self, key: &PublicKeyBytes) -> Result<Option<Password>, KeyError> {
        let is_open = self.file_of(key).is_some_and(|file| matches!(file.try_exists(), Ok(false)));
        (!is_open).then(|| self.of(key)).transpose()
    }

    /// Whether the key has a password of its own here, or had one until it was deleted.
    pub fn has_had(&self, key: &PublicKeyBytes) -> bool {
        self.file_of(key)
            .is_some_and(|file| file.exists() || files::aside_names(&file).take(1).any(|it| it.exists()))
    }

    /// The one for all, or else a random one.
    pub fn for_a_new_key(&self) -> Password {
        match self {
            Passwords::Shared(password) => password.clone(),
            Passwords::Folder(_) => Password::new(&hex::encode(rand::random::<[u8; 32]>())),
        }
    }

    /// Makes this the key's own password, durably, if keys have their own. It never replaces another.
    pub fn keep(&self, key: &PublicKeyBytes, password: &Password) -> Result<(), KeyError> {
        let Some(file) = self.file_of(key) else { return Ok(()) };
        match self.settled(key)? {
            None => files::replace(&file, password.as_str().as_bytes()).map_err(blame(&file)),
            Some(kept) if kept == *password => chain::disk::sync_given_file(&file).map_err(blame(&file)),
            Some(_) => Err(blame(&file)("it holds another password, which a keystore may need")),
        }
    }

    /// A password that only one who knows those of all these keys can make.
    pub(super) fn joined<'a>(
        &self,
        keys: impl Iterator<Item = &'a PublicKeyBytes>,
    ) -> Result<Password, KeyError> {
        match self {
            Passwords::Shared(password) => Ok(password.clone()),
            Passwords::Folder(_) => {
                Ok(Password::join(&keys.map(|key| self.of(key)).collect::<Result<Vec<_>, _>>()?))
            }
        }
    }
}
