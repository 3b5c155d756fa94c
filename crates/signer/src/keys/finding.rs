//! Finds the keystores among a folder's files, by what they hold.
//!
//! A file that claims to be one, by its fields or by ending in `.json`, is never passed over for being broken.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::Value;
use types::PublicKeyBytes;

use super::cache::CACHE_FILE;
use super::error::{KeyError, blame};
use super::history::{ADDED_FILE, GUARD_FILE, HISTORY_FILE, MARKER_FILE};
use super::lock::NOTES_LOCK_FILE;
use super::marks::{DELETED, is_a_mark, is_deleted};
use super::moves::{CLUSTER_FILE, MOVES_FILE, RETURNS_FILE};
use crate::keystore::Keystore;
use crate::last_vote::{CARRIED_FILE, LAST_OTHER_FILE};
use crate::note_places::LAST_VOTE_FILE;

/// A keystore has under a thousand, and a database beside it may have gigabytes, in thousands of files.
const MAX_KEYSTORE_BYTES: u64 = 1 << 16;
/// Prysm's wallet has 260 for each key.
const MAX_JSON_BYTES: u64 = 1 << 24;

const NO_KEYSTORE: &str = "it is not a keystore";
pub(super) const A_CACHE: &str = "it is a signer's key cache";
pub(super) const REMOTE: &str = "a remote signer has that key; import that signer's keystores";

/// What a folder holds.
#[derive(Default)]
pub struct Found {
    /// In the order of their names.
    pub keystores: Vec<(PathBuf, Keystore)>,
    /// All else, each with the reason.
    pub passed_over: Vec<(PathBuf, String)>,
}

impl Found {
    pub(super) fn add(&mut self, path: PathBuf, content: Content) {
        match content {
            Content::Keystore(keystore) => self.keystores.push((path, *keystore)),
            Content::Other(why) => self.passed_over.push((path, why.into())),
        }
    }
}

pub(super) enum Content {
    Keystore(Box<Keystore>),
    Other(&'static str),
}

pub(super) fn name_of(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into()
}

pub(super) fn is_hidden(path: &Path) -> bool {
    name_of(path).starts_with('.')
}

pub(super) fn is_json(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "json")
}

pub(super) fn content_of(path: &Path) -> Result<Content, KeyError> {
    // Ethereum's deposit tool leaves its own files among the keystores, and so do editors and macOS.
    let is_claimed = is_json(path) && !is_hidden(path) && !name_of(path).starts_with("deposit");
    let bytes = match path.metadata() {
        Ok(file) if !file.is_file() => return Ok(Content::Other("it is not a plain file")),
        Ok(file) if file.len() > if is_json(path) { MAX_JSON_BYTES } else { MAX_KEYSTORE_BYTES } => {
            return Ok(Content::Other("it is too large for a keystore"));
        }
        file => file.and_then(|_| fs::read(path)),
    };
    let bytes = match bytes {
        Err(_) if !is_claimed => return Ok(Content::Other("it cannot be read")),
        bytes => bytes.map_err(blame(path))?,
    };
    let json = text::decode(&bytes).ok().and_then(|text| serde_json::from_str::<Value>(&text).ok());
    let other = match json {
        _ if name_of(path) == CACHE_FILE => Some(A_CACHE),
        Some(json) => other_than_a_keystore(&json),
        None => (!is_claimed).then_some(NO_KEYSTORE),
    };
    match other {
        Some(why) => Ok(Content::Other(why)),
        None => Ok(Content::Keystore(Keystore::parse(&bytes).map_err(blame(path))?.into())),
    }
}

/// Clients keep several other secrets in much the same form, often in the same folder.
fn other_than_a_keystore(json: &Value) -> Option<&'static str> {
    let has = |field| json.get(field).is_some();
    let text = |pointer| json.pointer(pointer).and_then(Value::as_str).unwrap_or_default();
    let a_wallet = "it is a wallet, and no validator's keystore";
    match json["version"].as_u64() {
        None if has("uuids") => Some(A_CACHE),
        Some(1) if has("uuid") && has("type") => Some(a_wallet),
        Some(3) if has("address") => Some("it is an account's key, and no validator's"),
        Some(4) if has("next_account") && text("/crypto/cipher/message").len() == 128 => Some(a_wallet),
        // As libp2p encodes a key of secp256k1. No BLS key begins so.
        _ if text("/pubkey").starts_with("08021221") => Some("it is a node's network key"),
        Some(4) if has("uuid") => None,
        _ if has("crypto") => None,
        _ if has("metadata") => {
            Some("it is slashing-protection history, which `sealcast keys import-history` takes")
        }
        _ if has("pubkey") && ["url", "remote", "remotes"].into_iter().any(has) => Some(REMOTE),
        _ => Some(NO_KEYSTORE),
    }
}

/// Whether it is one of the files that we keep beside keystores.
pub(super) fn is_a_signers_note(path: &Path) -> bool {
    [HISTORY_FILE, GUARD_FILE, ADDED_FILE, LAST_VOTE_FILE, LAST_OTHER_FILE, CARRIED_FILE, NOTES_LOCK_FILE]
        .iter()
        .chain(&[MARKER_FILE, CLUSTER_FILE, MOVES_FILE, RETURNS_FILE])
        .any(|name| path.ends_with(name))
        || is_a_mark(path)
}

pub(super) fn entries_of(dir: &Path) -> Result<Vec<PathBuf>, KeyError> {
    let entries = fs::read_dir(dir).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let unreadable =
        |error| format!("{error}; name a folder of keystores, or make one with `sealcast keys new`");
    let mut paths: Vec<PathBuf> = entries.map_err(unreadable).map_err(blame(dir))?;
    paths.retain(|path| !is_a_signers_note(path));
    paths.sort();
    Ok(paths)
}

/// What a signer finds in its own folder: the `.json` files at the top. A key that its owner has deleted, renamed, or moved into
/// a subfolder, may be running elsewhere. Of the other entries, only subfolders are told of.
pub fn find_own(dir: &Path) -> Result<Found, KeyError> {
    let mut found = Found::default();
    for path in entries_of(dir)? {
        if is_json(&path) {
            let content = match content_of(&path)? {
                Content::Keystore(keystore) if is_deleted(&path, &keystore) => Content::Other(DELETED),
                content => content,
            };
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

/// The drafts that commands have left, which were killed before they could give a keystore its name.
pub(super) fn drafts_in(dir: &Path) -> impl Iterator<Item = PathBuf> {
    let is_draft =
        |path: &PathBuf| name_of(path).strip_prefix(".tmp").is_some_and(|random| random.len() == 6);
    entries_of(dir).into_iter().flatten().filter(is_draft)
}

/// The key that a file states, if it is a keystore.
pub(super) fn stated_key(path: &Path) -> Option<PublicKeyBytes> {
    let Content::Keystore(keystore) = content_of(path).ok()? else { return None };
    keystore.public_key()
}

/// The keystore in a file.
pub fn read_keystore(path: &Path) -> Result<Keystore, KeyError> {
    Keystore::parse(&fs::read(path).map_err(blame(path))?).map_err(blame(path))
}
