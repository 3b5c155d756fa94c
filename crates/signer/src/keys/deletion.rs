//! Keeps a deleted key from signing when a restore or a script puts its keystore back beside `NAME.deleted`.
//!
//! That file alone does not show it, since it stays when a key is brought back on purpose. So a deletion also leaves a
//! mark that names it, which only such a return removes. It is a file of its own, which no older backup can overwrite.
//!
//! Earlier releases know nothing of marks. But their Keymanager API writes a key's keystore as `0xKEY.json.draft`, and
//! renames that. So a mark also identifies an empty file of that name, its *decoy*, and ends if that has become the keystore.
//! No restore does that, and without the decoy the key stays deleted.

use std::fs::OpenOptions;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use chain::disk::folder_of;
use rustc_hash::{FxHashMap, FxHashSet};
use types::PublicKeyBytes;

use super::error::{KeyError, blame};
use super::files;
use super::finding::{entries_of, keystore_paths, name_of, read_keystore};
use super::marks::{id_of, line_for, mark_in, mark_of, posted_as};
use crate::keystore::Keystore;

const KEY_AS_TEXT: usize = "0x".len() + 2 * size_of::<PublicKeyBytes>();

/// Marks a keystore and sets it aside, durably.
pub(super) fn delete(path: &Path) -> Result<(), KeyError> {
    if let (Ok(keystore), Ok(aside)) = (read_keystore(path), files::next_aside_name(path)) {
        // Keys must be able to leave a full disk.
        let _ = std::fs::write(mark_of(folder_of(path), &keystore), name_of(&aside));
    }
    files::set_aside(path).map_err(blame(path))
}

fn decoy_of(dir: &Path, keystore: &Keystore) -> Option<PathBuf> {
    posted_as(dir, keystore).map(|it| files::draft_of(&it))
}

/// Each key's later ones come first, as a rule.
fn deleted_keystores(dir: &Path) -> impl Iterator<Item = (PathBuf, Keystore)> {
    let files = entries_of(dir).into_iter().flatten().rev().filter(|it| files::is_an_aside_name(it));
    files.filter_map(|file| read_keystore(&file).ok().map(|keystore| (file, keystore)))
}

/// The keys that have ever been deleted in a folder.
pub fn deleted_in(dir: &Path) -> FxHashSet<PublicKeyBytes> {
    deleted_keystores(dir).filter_map(|(_, keystore)| keystore.public_key()).collect()
}

/// Gives each deleted key that is not among the `live` a mark, though an earlier release deleted it, and a decoy.
pub(super) fn mark_all<'a>(dir: &Path, live: impl Iterator<Item = &'a Keystore>) -> std::io::Result<()> {
    let (live, mut done, mut has_written) =
        (FxHashSet::from_iter(live.map(id_of)), FxHashSet::default(), false);
    for (aside, keystore) in deleted_keystores(dir).filter(|(_, it)| done.insert(id_of(it))) {
        let mark = mark_of(dir, &keystore);
        if live.contains(&id_of(&keystore)) {
            let _ = std::fs::remove_file(&mark);
            continue;
        }
        let (old, decoy) = (mark_in(dir, &keystore), decoy_of(dir, &keystore));
        // Whatever is posted will have its mode.
        let make =
            |path: &PathBuf| OpenOptions::new().append(true).create(true).mode(0o600).open(path).is_ok();
        let decoy = decoy.filter(make).and_then(|it| line_for(&it)).unwrap_or_default();
        if old.as_ref().is_none_or(|(_, old)| *old != decoy) {
            let aside =
                old.map(|(name, _)| name).filter(|it| !it.is_empty()).unwrap_or_else(|| name_of(&aside));
            std::fs::write(&mark, format!("{aside}\n{decoy}"))?;
            has_written = true;
        }
    }
    if has_written { files::sync_folder(dir) } else { Ok(()) }
}

/// Adds one request's keystores to a folder. That is listed only once, since thousands may return to it.
#[derive(Default)]
pub struct Additions {
    /// The files that may be each key's.
    listed: Option<FxHashMap<String, Vec<PathBuf>>>,
}

impl Additions {
    /// Has `write` add this keystore to `dir`, and then ends any deletion of its key. Copies that have come since that are
    /// set aside, as they may need another password.
    pub fn undelete<E: From<KeyError>>(
        &mut self,
        dir: &Path,
        keystore: &Keystore,
        write: impl FnOnce() -> Result<(), E>,
    ) -> Result<(), E> {
        let (mark, id) = (mark_of(dir, keystore), id_of(keystore));
        if !mark.exists() {
            return write();
        }
        // A write that fails must not end the mark.
        if let Some(decoy) = decoy_of(dir, keystore).filter(|it| it.exists()) {
            std::fs::remove_file(&decoy).map_err(blame(&decoy))?;
        }
        let listed = match &mut self.listed {
            Some(listed) => listed,
            unlisted => unlisted.insert(files_by_key(dir)?),
        };
        let is_a_copy = |path: &&PathBuf| read_keystore(path).is_ok_and(|it| id_of(&it) == id);
        for copy in listed.get(&id).into_iter().flatten().filter(is_a_copy) {
            files::set_aside(copy).map_err(blame(copy))?;
        }
        write()?;
        Ok(files::remove(&mark).map_err(blame(&mark))?)
    }
}

/// A file that is named after a key is taken for that key's, unread.
fn files_by_key(dir: &Path) -> Result<FxHashMap<String, Vec<PathBuf>>, KeyError> {
    let mut listed = FxHashMap::<_, Vec<_>>::default();
    for path in keystore_paths(dir)? {
        let named = name_of(&path).get(..KEY_AS_TEXT).filter(|it| it.starts_with("0x")).map(String::from);
        if let Some(id) = named.or_else(|| read_keystore(&path).ok().map(|it| id_of(&it))) {
            listed.entry(id).or_default().push(path);
        }
    }
    Ok(listed)
}
