//! What an operator sets for a signer, whether it runs inside a node or apart.

use std::path::{Path, PathBuf};

use anyhow::Context;
use chain::Registry;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::keys::{self, KeyError};
use crate::worker::Routine;
use crate::{ANNOUNCE_UP_TO, InteropKeys, Key, Options};

/// The `[signer]` table of a settings file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// A folder of EIP-2335 keystores.
    pub keystores: Option<PathBuf>,
    /// A file with their password, or a folder with a file `0x<public key>` for each.
    pub password_file: Option<PathBuf>,
    /// Development keys, whose secrets everyone knows.
    pub interop_keys: InteropKeys,
    /// Whether to seal and batch, or to send only singles.
    pub batches: bool,
    /// The fewest votes that are sent as a batch.
    pub min_batch: usize,
    /// The largest batch whose membership is sent at the slot's start, so that mergers can check it before the
    /// votes come. If one member of such a batch does not vote, the others go as singles. With 0, none is sent.
    pub announce_up_to: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Settings {
            keystores: None,
            password_file: None,
            interop_keys: InteropKeys::default(),
            batches: true,
            min_batch: 2,
            announce_up_to: ANNOUNCE_UP_TO,
        }
    }
}

/// Reads a node's or a signer's settings file. Those of its `paths` that are relative start at the file's folder.
pub fn read_settings<T: DeserializeOwned>(
    file: &Path,
    paths: fn(&mut T) -> Vec<&mut PathBuf>,
) -> anyhow::Result<T> {
    let what = || format!("settings file {}", file.display());
    let mut settings =
        toml::from_str(&std::fs::read_to_string(file).with_context(what)?).with_context(what)?;
    let folder = file.parent().unwrap_or(Path::new(""));
    paths(&mut settings).into_iter().for_each(|path| *path = folder.join(&path));
    Ok(settings)
}

/// The record's folder inside a data folder. Node and signer agree on it, so its lock keeps them apart.
pub fn record_dir(data_dir: &Path) -> PathBuf {
    data_dir.join("signer")
}

impl Settings {
    /// Whether it names any keys.
    pub fn has_keys(&self) -> bool {
        self.keystores.is_some() || !self.interop_keys.is_empty()
    }

    /// The settings that are paths.
    pub fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        self.keystores.iter_mut().chain(&mut self.password_file)
    }

    /// Opens all keys. `registry` only saves time.
    pub fn keys(&self, registry: Option<&Registry>) -> Result<Vec<Key>, KeyError> {
        let mut keys = self.interop_keys.keys(registry);
        if let Some(dir) = &self.keystores {
            let no_password = || keys::blame(dir)("these keystores need a --password-file");
            let passwords = self.password_file.as_ref().ok_or_else(no_password)?;
            let keystores = keys::keystores_in(dir)?;
            if keystores.is_empty() {
                return Err(keys::blame(dir)("it holds no keystore: add some with `sealcast keys`"));
            }
            keys.extend(keys::unlock(&keystores, passwords)?);
        }
        Ok(keys)
    }

    /// The options for a signer on the machine's clocks.
    pub fn options(&self) -> Options {
        Options { min_batch: self.min_batch, announce_up_to: self.announce_up_to, ..Options::default() }
    }

    /// The steps of a signer that votes for the head.
    pub fn routine(&self) -> Routine {
        Routine { batches: self.batches, script: None }
    }
}
