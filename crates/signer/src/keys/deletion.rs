//! Keeps a deleted key from signing when a restore or a script puts its keystore back beside `NAME.deleted`.
//!
//! That file alone does not show it, since it stays when a key is brought back on purpose. So a deletion also leaves a
//! mark that names it, which only such a return removes. It is a file of its own, which no older backup can overwrite.
//!
//! Earlier releases know nothing of marks. But their Keymanager API writes a key's keystore as `0xKEY.json.draft`, and
//! renames that. So a mark also names an empty file of that name, its *decoy*, which that return uses up and a restore leaves.

use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use chain::disk::folder_of;
use rustc_hash::FxHashSet;

use super::error::{KeyError, blame};
use super::files;
use super::finding::{entries_of, keystore_paths, name_of, read_keystore};
use super::marks::{id_of, mark_of, named_by_mark};
use crate::keystore::Keystore;

/// Marks a keystore and sets it aside, durably.
pub(super) fn delete(path: &Path) -> Result<(), KeyError> {
    if let (Ok(keystore), Ok(aside)) = (read_keystore(path), files::next_aside_name(path)) {
        // Keys must be able to leave a full disk.
        let _ = std::fs::write(mark_of(folder_of(path), &keystore), name_of(&aside));
    }
    files::set_aside(path).map_err(blame(path))
}

fn decoy_of(dir: &Path, keystore: &Keystore) -> Option<PathBuf> {
    Some(files::draft_of(&dir.join(format!("{}.json", keystore.public_key()?))))
}

/// Gives each deleted key that is not among the `live` a mark, though an earlier release deleted it, and a decoy.
pub(super) fn mark_all<'a>(dir: &Path, live: impl Iterator<Item = &'a Keystore>) -> std::io::Result<()> {
    let (mut done, mut with_decoy) = (FxHashSet::from_iter(live.map(id_of)), Vec::new());
    for aside in entries_of(dir).into_iter().flatten().rev().filter(|it| files::is_an_aside_name(it)) {
        let Some(keystore) = read_keystore(&aside).ok().filter(|it| done.insert(id_of(it))) else { continue };
        let (mark, named) = (mark_of(dir, &keystore), named_by_mark(dir, &keystore).map(|names| names.len()));
        if named.is_none_or(|count| count == 0) {
            std::fs::write(&mark, name_of(&aside))?;
        }
        if let Some(decoy) = decoy_of(dir, &keystore).filter(|_| named < Some(2)) {
            OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&decoy)?;
            with_decoy.push((mark, decoy));
        }
    }
    if !with_decoy.is_empty() {
        // A mark that outlasted its decoy would no longer count.
        files::sync_folder(dir)?;
    }
    with_decoy.iter().try_for_each(|(mark, decoy)| {
        OpenOptions::new().append(true).open(mark)?.write_all(format!("\n{}", name_of(decoy)).as_bytes())
    })
}

/// Has `write` add this keystore to `dir`, and then ends any deletion of its key. Copies that have come since that are
/// set aside, as they may need another password.
pub fn undelete<E: From<KeyError>>(
    dir: &Path,
    keystore: &Keystore,
    write: impl FnOnce() -> Result<(), E>,
) -> Result<(), E> {
    let (mark, id) = (mark_of(dir, keystore), id_of(keystore));
    // Not to read all others for each of thousands that return.
    let is_anothers =
        |name: String| name.starts_with("0x") && name.len() > id.len() && !name.starts_with(&id);
    let is_a_copy =
        |path: &&PathBuf| !is_anothers(name_of(path)) && read_keystore(path).is_ok_and(|it| id_of(&it) == id);
    if !mark.exists() {
        return write();
    }
    // A write that fails would use it up too.
    if let Some([aside, decoy]) = named_by_mark(dir, keystore).as_deref() {
        files::replace_readable(&mark, aside.as_bytes()).map_err(blame(&mark))?;
        let _ = std::fs::remove_file(dir.join(decoy));
    }
    for copy in keystore_paths(dir)?.iter().filter(is_a_copy) {
        files::set_aside(copy).map_err(blame(copy))?;
    }
    write()?;
    Ok(files::remove(&mark).map_err(blame(&mark))?)
}
