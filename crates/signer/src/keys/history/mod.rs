//! What must stay with a folder's keys whatever becomes of a data folder: the history that was imported for them, and
//! which of them have left with an export.
//!
//! It is one file beside the keystores. A second, beside the record, has the keys that have left that data folder.
//! Development keys have no other, and keystores miss an export if it was given the wrong folder, or if they are restored.
//! Change it only under the folder's [lock](super::KeystoresLock). A signing record
//! can be replaced by an empty one and this cannot, so a file that is damaged is refused and never set aside.

mod added;
mod retired;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use types::{Hash256, PublicKeyBytes};

pub(super) use self::added::ADDED_FILE;
use super::error::{KeyError, blame};
use super::files;
use super::retirement::Retirement;
use crate::record::{Floor, Floors};

/// Its name in the folder of keystores. Tools take every `.json` file there for a keystore.
pub const HISTORY_FILE: &str = "sealcast-history";
/// Sealcast 0.1.0 knows nothing of the history, but stops at this file, which it takes for a broken keystore. It is hidden
/// from other tools.
pub(super) const GUARD_FILE: &str = ".needs-a-newer-sealcast.json";
const GUARD_TEXT: &str =
    "\"Sealcast 0.1.0 must not use these keystores: it would ignore sealcast-history.\"\n";
/// Beside the history of keys that have a [shared record](crate::RecordKind).
pub(crate) const MARKER_FILE: &str = ".sealcast-shared-record";
/// The latest, which is for such keys alone, so that no release that would give them a second record can use their folders.
/// Other files are written as version 2, or as version 1 if they tell of no export but an earlier release's. All are the same.
const VERSION: u64 = 3;
const DAMAGED: &str = "it is damaged, and without it these keys could sign below their imported history or after \
                       their export; restore it from a backup, or else move it away and import their history again";

/// See the [module](self).
pub struct KeptHistory {
    path: PathBuf,
    entries: BTreeMap<([u8; 32], [u8; 48]), Entry>,
    /// The digest of each history that was exported from here.
    exports: BTreeSet<Hash256>,
    /// For each key, the Unix time in microseconds up to which it accounts for exports.
    heard: BTreeMap<[u8; 48], u64>,
    added: added::Added,
    /// The keys that have left the data folder of a starting signer, each with the time. It is not stored.
    left_folder: BTreeMap<[u8; 48], u64>,
    /// Whether it is of keys that have a shared record.
    is_shared: bool,
    /// Whether the file may lack a change.
    is_changed: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct File {
    version: u64,
    /// SHA-256 of `keys`, as compact JSON, and then of the bytes of `exports` and of `heard`.
    checksum: Hash256,
    keys: Vec<Entry>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    exports: BTreeSet<Hash256>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    heard: Vec<(PublicKeyBytes, u64)>,
}

/// One key on one network.
#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    genesis_validators_root: Hash256,
    pubkey: PublicKeyBytes,
    imported: Floor,
    exported: Option<Retirement>,
}

fn checksum(File { keys, exports, heard, .. }: &File) -> Hash256 {
    let hash = exports.iter().fold(hash_of(keys), Sha256::chain_update);
    let hash = heard
        .iter()
        .fold(hash, |hash, (key, time)| hash.chain_update(key.0).chain_update(time.to_le_bytes()));
    Hash256::new(hash.finalize().into())
}

/// Tells one history from another, however its file is laid out, and with or without its seals.
fn digest(network: Hash256, history: &Floors) -> Hash256 {
    let marks = Vec::from_iter(history.iter().map(|(key, floor)| (key, floor.vote, floor.block)));
    Hash256::new(hash_of(&(network, marks)).finalize().into())
}

fn hash_of(data: &impl Serialize) -> Sha256 {
    Sha256::new_with_prefix(serde_json::to_vec(data).expect("it is plain data"))
}

fn parse(json: &str) -> Result<File, String> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u64,
    }
    let Versioned { version } = serde_json::from_str(json).map_err(|_| DAMAGED)?;
    if version > VERSION {
        return Err(format!(
            "it is of version {version}, and this release reads {VERSION}; run a newer Sealcast"
        ));
    }
    let file: File = serde_json::from_str(json).map_err(|_| DAMAGED)?;
    (file.checksum == checksum(&file)).then_some(file).ok_or(DAMAGED.into())
}

impl KeptHistory {
    /// That of the keystores in `dir`. It is empty if they have none.
    pub fn read(dir: &Path) -> Result<Self, KeyError> {
        let path = dir.join(HISTORY_FILE);
        let file = match text::read(&path) {
            Ok(json) => parse(&json),
            Err(error) if error.kind() == ErrorKind::NotFound && !path.is_symlink() => Ok(File::default()),
            Err(error) if error.kind() == ErrorKind::InvalidData => Err(DAMAGED.into()),
            Err(error) => Err(error.to_string()),
        };
        let keyed = |entry: Entry| ((entry.genesis_validators_root.0, entry.pubkey.0), entry);
        let File { version, keys, exports, heard, .. } = file.map_err(blame(&path))?;
        let heard = heard.into_iter().map(|(key, time)| (key.0, time)).collect();
        Ok(KeptHistory {
            path,
            entries: keys.into_iter().map(keyed).collect(),
            exports,
            heard,
            added: added::Added::read(dir),
            left_folder: BTreeMap::new(),
            is_shared: version == VERSION,
            is_changed: false,
        })
    }

    /// Whether the one in `dir` is of keys with a shared record. It may be large, and each start asks, so this reads only its version.
    pub(super) fn is_shared_in(dir: &Path) -> bool {
        let wanted = format!("{{\"version\":{VERSION},");
        let mut start = vec![0; wanted.len()];
        let read = std::fs::File::open(dir.join(HISTORY_FILE)).and_then(|mut it| it.read_exact(&mut start));
        read.is_ok() && start == wanted.as_bytes()
    }

    /// Saves the one in `dir` as that of keys with a shared record, or without. Remove their marker first.
    pub(super) fn set_shared(dir: &Path, is_shared: bool) -> Result<(), KeyError> {
        if Self::is_shared_in(dir) == is_shared {
            return Ok(());
        }
        KeptHistory { is_shared, is_changed: true, ..Self::read(dir)? }.save()
    }

    /// Whether the key has been exported from here at this [time](Self::next_time) or later.
    pub(super) fn has_heard(&self, key: &PublicKeyBytes, time: u64) -> bool {
        self.heard.get(&key.0) >= Some(&time)
    }

    /// Puts the [`GUARD_FILE`] beside a history that binds any key. It works even if a power cut leaves it empty.
    pub(super) fn guard(&self) -> Result<(), KeyError> {
        let guard = self.path.with_file_name(GUARD_FILE);
        if self.entries.is_empty() && !self.is_shared || guard.exists() {
            return Ok(());
        }
        std::fs::write(&guard, GUARD_TEXT).map_err(blame(&self.path))
    }

    /// Makes every change durable. With none, it does nothing.
    pub fn save(&mut self) -> Result<(), KeyError> {
        if self.is_changed {
            // The folder may have been marked since this was read.
            self.is_shared |= self.path.with_file_name(MARKER_FILE).exists();
            self.guard()?;
            let json = serde_json::to_vec(&self.to_file());
            // It holds no secret, and the signer may run as another user than the command that wrote it.
            files::replace_readable(&self.path, &json.expect("it is plain data"))
                .map_err(blame(&self.path))?;
            self.is_changed = false;
        }
        Ok(())
    }

    /// Undoes what has been saved since it was read. Without room on the disk, that works only if nothing was.
    pub fn put_back(mut self) -> Result<(), KeyError> {
        let now = Self::read(chain::disk::folder_of(&self.path))?;
        self.is_changed = now.to_file().checksum != self.to_file().checksum;
        self.save()
    }

    /// For changes that the next start makes again, so that no later save fails for their sake.
    pub(crate) fn do_without_saving(&mut self) {
        self.is_changed = false;
    }

    fn to_file(&self) -> File {
        let (keys, exports) = (Vec::from_iter(self.entries.values().cloned()), self.exports.clone());
        let heard = Vec::from_iter(self.heard.iter().map(|(key, time)| (PublicKeyBytes(*key), *time)));
        let is_plain = exports.is_empty()
            && heard.is_empty()
            && keys.iter().flat_map(|it| &it.exported).all(Retirement::is_of_version_1);
        let version = if self.is_shared { VERSION } else { 2 - u64::from(is_plain) };
        let file = File { version, keys, exports, heard, ..File::default() };
        File { checksum: checksum(&file), ..file }
    }

    /// What was imported on the network with this `genesis_validators_root`.
    pub fn floors(&self, network: Hash256) -> Floors {
        self.on(network).map(|entry| (entry.pubkey, entry.imported)).collect()
    }

    /// Adds imported history.
    pub fn raise(&mut self, network: Hash256, floors: &Floors) {
        for (key, floor) in floors.iter().filter(|(_, floor)| *floor != Floor::default()) {
            let entry = self.entry(network, key);
            entry.imported = entry.imported.max_each(floor);
        }
    }

    /// Adds the history that another folder has for the keys that come from there.
    pub fn take_along(&mut self, other: &KeptHistory, is_coming: impl Fn(&PublicKeyBytes) -> bool) {
        for entry in other.entries.values().filter(|entry| is_coming(&entry.pubkey)) {
            self.raise(entry.genesis_validators_root, &Floors::from_iter([(entry.pubkey, entry.imported)]));
        }
    }

    /// So that a new folder which takes the other's place does not seem to have missed these keys' exports.
    pub fn hear_along(&mut self, other: &KeptHistory, is_coming: impl Fn(&PublicKeyBytes) -> bool) {
        for (key, time) in other.heard.iter().filter(|(key, _)| is_coming(&PublicKeyBytes(**key))) {
            self.hear(&[PublicKeyBytes(*key)], *time);
        }
    }

    /// Whether it knows of every import and export that `other` does.
    pub(super) fn covers(&self, other: &KeptHistory) -> bool {
        other.exports.is_subset(&self.exports)
            && other.entries.iter().all(|(key, theirs)| {
                self.entries
                    .get(key)
                    .is_some_and(|ours| ours.imported.max_each(theirs.imported) == ours.imported)
            })
    }

    /// Whether [`Self::save`] has anything to do.
    pub fn is_changed(&self) -> bool {
        self.is_changed
    }

    fn on(&self, network: Hash256) -> impl Iterator<Item = &Entry> {
        self.entries.values().filter(move |entry| entry.genesis_validators_root == network)
    }

    /// For a change. Even one that changes nothing is written, since the file may have been lost or never synced.
    fn entry(&mut self, genesis_validators_root: Hash256, pubkey: PublicKeyBytes) -> &mut Entry {
        self.is_changed = true;
        let blank = Entry { genesis_validators_root, pubkey, imported: Floor::default(), exported: None };
        self.entries.entry((genesis_validators_root.0, pubkey.0)).or_insert(blank)
    }

    /// Notes that one command has brought these keys, as of a [time](Self::next_time) at which it knew of all their exports.
    pub fn note_added(&mut self, keys: &[PublicKeyBytes], time: u64) -> Result<(), KeyError> {
        self.added.note(keys, time, false)
    }

    /// Notes that their history has just brought these keys back, for a data folder that is restored to before that.
    pub fn note_taken_back(&mut self, keys: &[PublicKeyBytes]) -> Result<(), KeyError> {
        self.added.note(keys, self.next_time(), true)
    }
}
