//! Where keys come from, and which validator each one is.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::{fmt, fs};

use bls::SecretKey;
use chain::Registry;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use types::{MAX_VALIDATORS, ValidatorIndex};

use crate::keystore::{Keystore, Password};
use crate::{Bls, Scheme};

/// Each scrypt keystore takes 256 MiB while it is opened.
const OPENED_AT_ONCE: usize = 4;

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
}

impl From<SecretKey> for Key {
    fn from(secret: SecretKey) -> Self {
        Key { public: secret.public_key(), secret }
    }
}

/// A file that should have given a key, and what is wrong with it.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct KeyError {
    path: PathBuf,
    problem: String,
}

pub(crate) fn blame<E: fmt::Display>(path: &Path) -> impl Fn(E) -> KeyError {
    move |problem| KeyError { path: path.into(), problem: problem.to_string() }
}

/// The keystores in a folder, which are its `.json` files, by name.
pub fn keystores_in(dir: &Path) -> Result<Vec<(PathBuf, Keystore)>, KeyError> {
    let entries = fs::read_dir(dir).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<PathBuf> = entries.map_err(blame(dir))?;
    // Ethereum's deposit tool leaves its deposit data among the keystores.
    let is_deposits =
        |path: &Path| path.file_name().is_some_and(|n| n.as_encoded_bytes().starts_with(b"deposit"));
    paths.retain(|path| path.extension().is_some_and(|ext| ext == "json") && !is_deposits(path));
    paths.sort();
    paths.into_iter().map(|path| read_keystore(&path).map(|keystore| (path, keystore))).collect()
}

/// The keystore in a file.
pub fn read_keystore(path: &Path) -> Result<Keystore, KeyError> {
    Keystore::parse(&fs::read(path).map_err(blame(path))?).map_err(blame(path))
}

/// Decrypts keystores. `passwords` is one file for all, or a folder with a file `0x<public key>` for each.
pub fn unlock(keystores: &[(PathBuf, Keystore)], passwords: &Path) -> Result<Vec<Key>, KeyError> {
    // Read once, since it may be a pipe.
    let shared =
        (!passwords.is_dir()).then(|| Password::read(passwords).map_err(blame(passwords))).transpose()?;
    let unlock_one = |(path, keystore): &(PathBuf, Keystore)| {
        let secret = match (&shared, keystore.public_key()) {
            (Some(password), _) => keystore.decrypt(password),
            (None, Some(public)) => {
                let own = passwords.join(public.to_string());
                keystore.decrypt(&Password::read(&own).map_err(blame(&own))?)
            }
            (None, None) => return Err(blame(path)("it states no pubkey to find its password by")),
        };
        secret.map(Key::from).map_err(blame(path))
    };
    let mut keys = Vec::with_capacity(keystores.len());
    for some in keystores.chunks(OPENED_AT_ONCE) {
        keys.extend(some.par_iter().map(unlock_one).collect::<Result<Vec<_>, _>>()?);
    }
    Ok(keys)
}

/// Indices of the publicly known development keys, written `0-99,250,300-309`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct InteropKeys(Vec<RangeInclusive<u32>>);

impl InteropKeys {
    /// Whether it names no key.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The keys. Deriving 20,000 public keys takes seconds, so they are read from `registry` if it has them.
    pub fn keys(&self, registry: Option<&Registry>) -> Vec<Key> {
        let listed = |index| registry?.key(ValidatorIndex(index)).copied();
        let derived = |index| Key::from(SecretKey::interop(index));
        let mut keys = Vec::new();
        for range in &self.0 {
            let ends_match =
                [*range.start(), *range.end()].iter().all(|&i| listed(i) == Some(derived(i).public));
            keys.extend(range.clone().map(|index| match listed(index).filter(|_| ends_match) {
                Some(public) => Key { secret: SecretKey::interop(index), public },
                None => derived(index),
            }));
        }
        keys
    }
}

impl FromIterator<ValidatorIndex> for InteropKeys {
    fn from_iter<I: IntoIterator<Item = ValidatorIndex>>(indices: I) -> Self {
        let indices: Vec<_> = indices.into_iter().map(u32::from).collect();
        let runs = indices.chunk_by(|a, b| a.checked_add(1) == Some(*b));
        InteropKeys(runs.map(|run| run[0]..=run[run.len() - 1]).collect())
    }
}

impl FromStr for InteropKeys {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let range = |part: &str| {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let (first, last) = (first.trim().parse().ok()?, last.trim().parse().ok()?);
            (first <= last && last < MAX_VALIDATORS).then_some(first..=last)
        };
        let bad = |part| format!("{part:?} is not a range of validators: write them as in 0-99,250,300-309");
        let parts = text.split(',').filter(|part| !part.is_empty());
        parts.map(|part| range(part).ok_or_else(|| bad(part))).collect::<Result<_, _>>().map(InteropKeys)
    }
}

impl TryFrom<String> for InteropKeys {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<InteropKeys> for String {
    fn from(keys: InteropKeys) -> String {
        let ranges: Vec<_> =
            keys.0.iter().map(|range| format!("{}-{}", range.start(), range.end())).collect();
        ranges.join(",")
    }
}
