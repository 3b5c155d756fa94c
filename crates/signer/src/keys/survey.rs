//! Whether a start would open a folder of keystores. It takes no lock and writes nothing, so a signer may be running.

use std::path::Path;

use rustc_hash::FxHashSet;
use types::{Hash256, PublicKeyBytes};

use super::cache::{self, CACHE_FILE};
use super::error::{KeyError, blame};
use super::finding::keystores_in;
use super::history::KeptHistory;
use super::passwords::Passwords;
use super::retirement::DataFolder;
use super::unlock::{OPENED_AT_ONCE, unlock_with};
use crate::keystore::Keystore;
use crate::{Settings, record_dir};

/// So that it takes seconds, and not minutes.
const TRIED: usize = 2 * OPENED_AT_ONCE;

/// A folder whose keystores are all well formed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Surveyed {
    /// How many it holds.
    pub keystores: usize,
    /// How many different keys they hold, going by what they state.
    pub keys: usize,
    /// Those of the keystores that were not opened, by themselves or by way of the cache.
    pub untried: usize,
    /// The [`digest`] of their keys. None if one that was not opened states no key.
    pub digest: Option<i64>,
}

/// Tells one set of keys from another, short of forgery. It has 48 bits, so that a metric holds it exactly.
pub(crate) fn digest(keys: impl IntoIterator<Item = PublicKeyBytes>) -> i64 {
    let tail = |key: PublicKeyBytes| key.0[42..].iter().fold(0, |bits, byte| bits << 8 | i64::from(*byte));
    FxHashSet::from_iter(keys).into_iter().map(tail).fold(0, |all, one| all ^ one)
}

/// Whether `dir` is there only for the history of development keys, and so needs no keystore and no password.
pub(crate) fn keeps_only_history(dir: &Path, settings: &Settings) -> bool {
    !settings.interop_keys.is_empty()
        && settings.keymanager_api.is_none()
        && keystores_in(dir).is_ok_and(|keystores| keystores.is_empty())
}

/// Fails as a start would on the keystores in `dir`, as far as it tries them.
pub fn survey(dir: &Path, settings: &Settings, data_dir: &Path) -> Result<Surveyed, KeyError> {
    if keeps_only_history(dir, settings) {
        return KeptHistory::read(dir).map(|_| Surveyed::default());
    }
    let has_api = settings.keymanager_api.is_some();
    let file = settings.password_file.as_deref();
    let file = file.ok_or_else(|| blame(dir)("these keystores need a --password-file"))?;
    let mut keystores = if has_api && !dir.exists() { Vec::new() } else { keystores_in(dir)? };
    KeptHistory::read(dir)?;
    let count = keystores.len();
    let name = |(_, keystore): &(_, Keystore)| keystore.public_key().ok_or_else(|| keystore.fingerprint());
    let keys = keystores.iter().map(name).collect::<FxHashSet<_>>().len();
    let stated = Vec::from_iter(keystores.iter().filter_map(|(_, keystore)| keystore.public_key()));
    if count == 0 && !has_api {
        return Err(blame(dir)("it holds no keystore: add some with `sealcast keys`"));
    }
    // What is in a pipe is meant for the signer.
    if file.exists() && !file.is_file() && !file.is_dir() {
        let digest = (stated.len() == count).then(|| digest(stated));
        return Ok(Surveyed { keystores: count, keys, untried: count, digest });
    }
    let passwords = Passwords::at(file)?;
    if has_api && matches!(&passwords, Passwords::Shared(password) if password.is_empty()) {
        return Err(blame(file)("it is empty, and imported keys would be kept under it"));
    }
    let cached = settings.key_cache.then(|| cache::read(&record_dir(data_dir).join(CACHE_FILE), &passwords));
    let cached = cached.flatten().unwrap_or_default();
    keystores.retain(|(_, keystore)| !cached.keys.contains_key(&keystore.fingerprint()));
    let untried = keystores.split_off(keystores.len().min(TRIED));
    let opened = unlock_with(&keystores, &passwords)?;
    for public in untried.iter().filter_map(|(_, keystore)| keystore.public_key()) {
        passwords.of(&public)?;
    }
    let are_all_known = untried.iter().all(|(_, keystore)| keystore.public_key().is_some());
    let digest = are_all_known.then(|| digest(opened.iter().map(|key| key.name()).chain(stated)));
    Ok(Surveyed { keystores: count, keys, untried: untried.len(), digest })
}

/// How many of the keystores' keys a start on this `network` would find retired. Fails if it could not tell.
pub fn retired_at_a_start(settings: &Settings, data_dir: &Path, network: Hash256) -> Result<usize, KeyError> {
    let (mut beside_record, folder) = (KeptHistory::read(&record_dir(data_dir))?, DataFolder::at(data_dir)?);
    let dir = settings.keystores.as_deref().unwrap_or(Path::new("keystores"));
    let keystores = settings.keystores.iter().flat_map(|dir| keystores_in(dir)).flatten();
    let stored = FxHashSet::from_iter(keystores.filter_map(|(_, it)| it.public_key()));
    let mut kept = KeptHistory::read(dir)?;
    kept.reconcile_for_a_start(&mut beside_record, &[], &folder);
    Ok(kept.retired(network, &folder).iter().filter(|key| stored.contains(key)).count())
}
