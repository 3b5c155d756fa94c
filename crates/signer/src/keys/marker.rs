//! The marker by which a folder says that its keys have a [shared record](crate::RecordKind), and on which networks.
//!
//! Keystores may be read-only, so the [folders for their notes](crate::NotePlaces) get one too. Those outlast the keystores, and
//! stay when these move. So a marker there lists its keys, and binds them at any path until they have left the shared record.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use chain::disk::make_unsynced;
use rustc_hash::FxHashSet;
use types::{Hash256, PublicKeyBytes};

use super::files;
use super::finding::keystores_in;
use super::history::{HISTORY_FILE, KeptHistory, MARKER_FILE};
use super::moves::{Genesis, Words};

/// Each network's `genesis_validators_root` follows on a line of its own. Release a1767648 wrote none.
const TEXT: &str =
    "These keys sign with --shared-record. `sealcast keys export-history` removes this file.\n";

/// None if a keystore may be of any key.
pub(crate) fn stated_in(keystores: &Path) -> Option<FxHashSet<PublicKeyBytes>> {
    if !keystores.exists() {
        return Some(FxHashSet::default());
    }
    keystores_in(keystores).ok()?.iter().map(|(_, it)| it.public_key()).collect()
}

/// That of a record's or keystores' folder. A copy that lacks the hidden files still has the history.
pub(crate) fn marker_in(dir: &Path) -> Option<PathBuf> {
    let history = || KeptHistory::is_shared_in(dir).then(|| dir.join(HISTORY_FILE));
    Some(dir.join(MARKER_FILE)).filter(|it| it.exists()).or_else(history)
}

/// A marker among the folders of notes that lists one of the `keys` in `keystores`.
///
/// One of their `own` path binds until they are exported from there, and in doubt, as when release a1767648 has written it with
/// no list. One of another path binds no key that has `left`, since that may have come here on purpose.
pub(crate) fn listing<'a>(
    (keystores, own): (&Path, impl Iterator<Item = &'a Path>),
    others: impl Iterator<Item = &'a Path>,
    network: Option<Genesis>,
    keys: impl FnOnce() -> Option<FxHashSet<PublicKeyBytes>>,
    left: impl FnOnce() -> Words,
) -> Option<PathBuf> {
    let (keys, left) = (LazyCell::new(keys), LazyCell::new(left));
    let history = LazyCell::new(|| KeptHistory::read(keystores).ok());
    let is_exported_since =
        |key: &_, at: u64| history.as_ref().is_some_and(|it| it.has_heard(key, at.saturating_mul(1000)));
    let binds = |(marker, is_own): &(PathBuf, bool)| {
        let Ok(listed) = Words::read(marker) else { return *is_own && marker.exists() };
        let mut listed = listed.iter().filter(|(genesis, ..)| network.is_none_or(|it| it == *genesis));
        listed.any(|(genesis, key, _)| {
            keys.as_ref().map_or(*is_own, |it| it.contains(&key))
                && left.left_at(genesis, &key).is_none_or(|at| *is_own && !is_exported_since(&key, at))
        })
    };
    let places = own.map(|it| (it, true)).chain(others.map(|it| (it, false)));
    places.map(|(place, is_own)| (place.join(MARKER_FILE), is_own)).find(binds).map(|(marker, _)| marker)
}

/// Those that the marker of a record's or keystores' folder names.
pub(crate) fn networks_in(dir: &Path) -> BTreeSet<Hash256> {
    let text = text::read(&dir.join(MARKER_FILE)).unwrap_or_default();
    text.lines().filter_map(|line| line.trim().parse().ok()).collect()
}

fn write(dir: &Path, networks: &BTreeSet<Hash256>) -> Result<()> {
    let text = networks.iter().fold(TEXT.to_owned(), |text, root| format!("{text}{root}\n"));
    let written =
        make_unsynced(dir, 0o700).and_then(|()| files::share(&dir.join(MARKER_FILE), text.as_bytes()));
    written.with_context(|| format!("cannot write in {}", dir.display()))
}

/// Marks such a folder, for these networks too.
pub(crate) fn mark(dir: &Path, networks: impl IntoIterator<Item = Hash256>) -> Result<()> {
    let named = networks_in(dir);
    let all = BTreeSet::from_iter(named.iter().copied().chain(networks));
    if all != named || !dir.join(MARKER_FILE).exists() {
        write(dir, &all)?;
    }
    Ok(KeptHistory::set_shared(dir, true)?)
}

/// Takes this network out of a folder's marker, and with the last one the marker itself.
pub(crate) fn unmark(dir: &Path, network: Option<Hash256>) -> Result<()> {
    let (marker, mut others) = (dir.join(MARKER_FILE), networks_in(dir));
    others.retain(|it| Some(*it) != network);
    if !others.is_empty() {
        return write(dir, &others);
    }
    if marker.exists() {
        files::remove(&marker).with_context(|| format!("cannot remove {}", marker.display()))?;
    }
    Ok(KeptHistory::set_shared(dir, false)?)
}
