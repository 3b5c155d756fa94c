//! Where keystores' passwords are kept.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use types::PublicKeyBytes;

use super::error::{KeyError, blame};
use crate::keystore::{Keystore, Password};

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

    /// The password of another client's keystore at `path`. Lighthouse, Nimbus and Lodestar name its file for the key, as
    /// they do the keystore's folder. Teku and Charon have `NAME.txt` for `NAME.json`, in the same subfolders.
    pub(super) fn of_foreign(&self, path: &Path, keystore: &Keystore) -> Result<Password, KeyError> {
        let folder = match self {
            Passwords::Shared(password) => return Ok(password.clone()),
            Passwords::Folder(folder) => folder,
        };
        let text_file = path.with_extension("txt");
        let parts =
            Vec::from_iter(text_file.iter().filter(|part| !["/", ".", ".."].map(OsStr::new).contains(part)));
        let by_place = (0..parts.len()).map(|skipped| PathBuf::from_iter(&parts[skipped..]));
        let key = keystore.public_key().map(|key| key.to_string());
        let by_key = key.iter().flat_map(|key| [key.into(), format!("{key}.txt").into()]);
        let by_folder = path.parent().and_then(Path::file_name).map(PathBuf::from);
        let mut files = by_key.chain(by_place).chain(by_folder).map(|name: PathBuf| folder.join(name));
        let file = files.find(|file| file.is_file()).ok_or_else(|| {
            let name = text_file.file_name().unwrap_or_default().display();
            let key = key.as_deref().unwrap_or("0xPUBLIC_KEY");
            blame(path)(format!("{} holds its password neither as {key} nor as {name}", folder.display()))
        })?;
        Password::read(&file).map_err(blame(&file))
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
