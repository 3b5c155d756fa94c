//! Finds the keystores among a folder's files, by what they hold.
//!
//! A file that claims to be one, by its fields or by ending in `.json`, is never passed over for being broken.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::Value;
use walkdir::WalkDir;

use super::cache::CACHE_FILE;
use super::error::{KeyError, blame};
use super::history::HISTORY_FILE;
use crate::keystore::Keystore;

/// A keystore has under a thousand, and a history or a database beside it may have gigabytes.
const MAX_KEYSTORE_BYTES: u64 = 1 << 22;

/// What a folder holds.
#[derive(Default)]
pub struct Found {
    /// In the order of their names.
    pub keystores: Vec<(PathBuf, Keystore)>,
    /// All else, each with the reason.
    pub passed_over: Vec<(PathBuf, String)>,
}

impl Found {
    fn add(&mut self, path: PathBuf, content: Content) {
        match content {
            Content::Keystore(keystore) => self.keystores.push((path, *keystore)),
            Content::Other(why) => self.passed_over.push((path, why.into())),
        }
    }
}

enum Content {
    Keystore(Box<Keystore>),
    Other(&'static str),
}

fn name_of(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into()
}

fn is_hidden(path: &Path) -> bool {
    name_of(path).starts_with('.')
}

fn is_json(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "json")
}

fn content_of(path: &Path) -> Result<Content, KeyError> {
    // Ethereum's deposit tool leaves its own files among the keystores, and so do editors and macOS.
    let is_claimed = is_json(path) && !is_hidden(path) && !name_of(path).starts_with("deposit");
    let bytes = match path.metadata() {
        Ok(file) if !file.is_file() => return Ok(Content::Other("it is not a plain file")),
        Ok(file) if file.len() > MAX_KEYSTORE_BYTES => {
            return Ok(Content::Other("it is too large for a keystore"));
        }
        file => file.and_then(|_| fs::read(path)),
    };
    let bytes = match bytes {
        Err(_) if !is_claimed => return Ok(Content::Other("it cannot be read")),
        bytes => bytes.map_err(blame(path))?,
    };
    let json = text::decode(&bytes).ok().and_then(|text| serde_json::from_str::<Value>(&text).ok());
    let has = |field| json.as_ref().is_some_and(|json| json.get(field).is_some());
    Ok(if name_of(path) == CACHE_FILE {
        Content::Other("it is a signer's key cache")
    } else if has("crypto") || has("uuid") || json.is_none() && is_claimed {
        Content::Keystore(Keystore::parse(&bytes).map_err(blame(path))?.into())
    } else if has("metadata") {
        Content::Other("it is slashing-protection history, which `sealcast keys import-history` takes")
    } else {
        Content::Other("it is not a keystore")
    })
}

fn entries_of(dir: &Path) -> Result<Vec<PathBuf>, KeyError> {
    let entries = fs::read_dir(dir).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let unreadable =
        |error| format!("{error}; name a folder of keystores, or make one with `sealcast keys new`");
    let mut paths: Vec<PathBuf> = entries.map_err(unreadable).map_err(blame(dir))?;
    paths.sort();
    Ok(paths)
}

/// What a signer finds in its own folder: the `.json` files at the top. A key that its owner has renamed, or moved into
/// a subfolder, may be running elsewhere. Of the other entries, only subfolders are told of.
pub fn find_own(dir: &Path) -> Result<Found, KeyError> {
    let mut found = Found::default();
    for path in entries_of(dir)? {
        if is_json(&path) {
            let content = content_of(&path)?;
            found.add(path, content);
        } else if path.is_dir() && !is_hidden(&path) {
            let why = "a signer reads no subfolder; `sealcast keys import` takes the keystores in one";
            found.add(path, Content::Other(why));
        }
    }
    Ok(found)
}

/// The keystores that a signer finds in its folder, by name.
pub fn keystores_in(dir: &Path) -> Result<Vec<(PathBuf, Keystore)>, KeyError> {
    Ok(find_own(dir)?.keystores)
}

/// The files that [`find_own`] looks into.
pub(super) fn keystore_paths(dir: &Path) -> Result<Vec<PathBuf>, KeyError> {
    Ok(entries_of(dir)?.into_iter().filter(|path| is_json(path)).collect())
}

/// The keystores to import from any client's folder, at any depth and under any name.
pub fn find_anywhere(dir: &Path) -> Result<Found, KeyError> {
    let mut found = Found::default();
    let mut entries = WalkDir::new(dir).min_depth(1).follow_links(true).sort_by_file_name().into_iter();
    while let Some(entry) = entries.next() {
        let (is_dir, path) = match entry {
            Ok(entry) => (entry.file_type().is_dir(), entry.into_path()),
            Err(error) if error.depth() == 0 => return Err(blame(dir)(error)),
            Err(error) => {
                found.passed_over.push((error.path().unwrap_or(dir).into(), error.to_string()));
                continue;
            }
        };
        let content = match name_of(&path).as_str() {
            _ if is_dir && !is_hidden(&path) => continue,
            _ if is_dir => {
                entries.skip_current_dir();
                Content::Other("it is a hidden folder; name it, to import what is in it")
            }
            HISTORY_FILE => continue,
            "withdrawal-keystore.json" => Content::Other("it is a withdrawal key, which no signer needs"),
            name if name.contains(".json.") && !is_json(&path) => {
                Content::Other("its name says that it was set aside; name it, to import it")
            }
            _ => content_of(&path)?,
        };
        found.add(path, content);
    }
    Ok(found)
}

/// The keystore in a file.
pub fn read_keystore(path: &Path) -> Result<Keystore, KeyError> {
    Keystore::parse(&fs::read(path).map_err(blame(path))?).map_err(blame(path))
}
