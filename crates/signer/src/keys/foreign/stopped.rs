//! Tells from a keystore's name and surroundings that its owner has stopped its key there.

use std::collections::hash_map::Entry;
use std::path::{Path, PathBuf, absolute};

use chain::disk::folder_of;
use rustc_hash::{FxHashMap, FxHashSet};
use types::PublicKeyBytes;

use super::lighthouse::{self, DEFINITIONS_FILE};
use crate::keys::error::KeyError;
use crate::keys::finding::{entries_of, is_hidden, keystore_paths, name_of, stated_key};
use crate::keys::history::{HISTORY_FILE, KeptHistory};
use crate::keys::marks::mark_in;
use crate::keys::returning::Stop;
use crate::keystore::Keystore;

/// Endings by which people switch off a folder, or a file that had none.
const SET_ASIDE_ENDINGS: [&str; 8] =
    ["bak", "backup", "deleted", "disable", "disabled", "off", "old", "orig"];

/// What the folders that were met say of their keys. Each is read once.
#[derive(Default)]
pub(super) struct Surroundings {
    /// Each signer's history, and the keys that left it before its others.
    signers: FxHashMap<PathBuf, (KeptHistory, FxHashMap<PublicKeyBytes, Stop>)>,
    /// The folders in which each key was met as one of those.
    left: FxHashMap<PublicKeyBytes, FxHashSet<PathBuf>>,
    switched_off: FxHashMap<PathBuf, FxHashSet<PublicKeyBytes>>,
}

impl Surroundings {
    /// How the `key` at `path` left that signer before its other keys.
    pub(super) fn departure(&mut self, path: &Path, key: &PublicKeyBytes) -> Result<Option<Stop>, KeyError> {
        let Some(folder) = signers_folder(path) else { return Ok(None) };
        if let Entry::Vacant(new) = self.signers.entry(folder.clone()) {
            let keys = Vec::from_iter(keystore_paths(&folder)?.iter().filter_map(|path| stated_key(path)));
            let history = KeptHistory::read(&folder)?;
            let departed = history.gone_apart(&keys, None);
            new.insert((history, departed));
        }
        let stop = self.signers[&folder].1.get(key).copied();
        Ok(stop.inspect(|_| _ = self.left.entry(*key).or_default().insert(folder)))
    }

    /// How it left another that was met, unless it went from there to `path`. That may be only an old copy.
    pub(super) fn departure_elsewhere(&self, path: &Path, key: &PublicKeyBytes) -> Option<Stop> {
        let mut left = self.left.get(key)?.iter().map(|folder| &self.signers[folder]);
        let here = signers_folder(path).and_then(|folder| self.signers.get(&folder));
        left.find(|(there, _)| here.is_none_or(|(here, _)| !there.has_passed_on(key, here)))?
            .1
            .get(key)
            .copied()
    }

    /// Whether its key was deleted in another of the `folders`, unless it went from there to `path` with its history.
    pub(super) fn is_deleted_elsewhere(
        &self,
        path: &Path,
        keystore: &Keystore,
        folders: &FxHashMap<PathBuf, KeptHistory>,
    ) -> bool {
        let here =
            signers_folder(path).and_then(|folder| self.signers.get(&folder)).zip(keystore.public_key());
        let mut deleted_in = folders.iter().filter(|(folder, _)| mark_in(folder, keystore).is_some());
        deleted_in.any(|(_, there)| here.is_none_or(|((here, _), key)| !here.has_more_of(&key, there)))
    }

    /// How the keystore at `path` is switched off, though the user has named it or its folder.
    pub(super) fn switch(&mut self, path: &Path, key: Option<PublicKeyBytes>) -> Option<Stop> {
        let path = absolute(path).ok()?;
        let folder = folder_of(&path);
        let is_listed_off = |above: &Path| {
            // Whoever cannot mend a list is told to name the keystores.
            let read = || lighthouse::read(&above.join(DEFINITIONS_FILE)).unwrap_or_default();
            let off = self.switched_off.entry(above.into()).or_insert_with(|| {
                read().iter().filter(|it| it.is_switched_off()).map(|it| it.voting_public_key).collect()
            });
            key.is_some_and(|key| off.contains(&key))
        };
        if !has_a_live_name(&path) || is_a_set_aside_folder(folder) {
            return Some(Stop::SetAside);
        }
        (is_off_in_nimbus(folder) || folder.ancestors().take(2).any(is_listed_off))
            .then_some(Stop::SwitchedOff)
    }
}

/// Where a keystore's history is, if it has any. A link's may lie beside either end.
fn signers_folder(keystore: &Path) -> Option<PathBuf> {
    let ends = [keystore.into()].into_iter().chain(keystore.canonicalize());
    ends.map(|end: PathBuf| folder_of(&end).to_owned()).find(|folder| folder.join(HISTORY_FILE).exists())
}

/// The keys that have a deleted or renamed keystore in a signer's folder. The folder need not exist.
pub fn set_aside_in(dir: &Path) -> FxHashSet<PublicKeyBytes> {
    let is_leftover =
        |path: &Path| is_hidden(path) || path.extension().is_some_and(|it| it == "draft" || it == "unopened");
    let paths = entries_of(dir).into_iter().flatten();
    paths
        .filter(|path| !has_a_live_name(path) && !is_leftover(path))
        .filter_map(|path| stated_key(&path))
        .collect()
}

/// Whether a client would load a keystore of this name. Any change to a name can be meant to prevent that.
pub(super) fn has_a_live_name(path: &Path) -> bool {
    let is_usual = |ending: &std::ffi::OsStr| ending.eq_ignore_ascii_case("json");
    !is_hidden(path) && path.extension().map_or(!ends_as_set_aside(path, &['_', '-']), is_usual)
}

pub(super) fn is_a_set_aside_folder(folder: &Path) -> bool {
    ends_as_set_aside(folder, &['.'])
}

pub(super) fn is_off_in_nimbus(folder: &Path) -> bool {
    folder.join(".disable").exists()
}

fn ends_as_set_aside(path: &Path, separators: &[char]) -> bool {
    let name = name_of(path).to_lowercase();
    name.ends_with('~')
        || name.rsplit_once(separators).is_some_and(|(_, last)| SET_ASIDE_ENDINGS.contains(&last))
}
