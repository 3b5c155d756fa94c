//! Where keystores' passwords are kept.

use std::path::{Path, PathBuf};

use types::PublicKeyBytes;

use super::error::{KeyError, blame};
use crate::keystore::Password;

/// What `--password-file` names.
pub(super) enum Passwords {
    /// One for all keystores. It is read once, since its file may be a pipe.
    Shared(Password),
    /// A folder with a file `0x<public key>` for each.
    Folder(PathBuf),
}

impl Passwords {
    pub(super) fn at(path: &Path) -> Result<Self, KeyError> {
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
