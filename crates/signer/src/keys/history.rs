//! What must stay with a folder's keys whatever becomes of a data folder: the history that was imported for them, and
//! which of them have left with an export.
//!
//! It is one file beside the keystores. Development keys have none, so a second, beside the record, says which have left.
//! Change it only under the folder's [lock](super::KeystoresLock). A signing record
//! can be replaced by an empty one and this cannot, so a file that is damaged is refused and never set aside.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use types::{Epoch, Hash256, PublicKeyBytes};

use super::error::{KeyError, blame};
use super::files;
use crate::record::{Floor, Floors};

/// Its name in the folder of keystores. Tools take every `.json` file there for a keystore.
pub const HISTORY_FILE: &str = "sealcast-history";
const VERSION: u64 = 1;
const DAMAGED: &str = "it is damaged, and without it these keys could sign below their imported history or after \
                       their export; restore it from a backup, or else move it away and import their history again";

/// See the [module](self).
pub struct KeptHistory {
    path: PathBuf,
    entries: BTreeMap<([u8; 32], [u8; 48]), Entry>,
    /// Whether the file may lack a change.
    is_changed: bool,
}

#[derive(Serialize, Deserialize)]
struct File {
    version: u64,
    /// SHA-256 of `keys`, as compact JSON.
    checksum: Hash256,
    keys: Vec<Entry>,
}

/// One key on one network.
#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    genesis_validators_root: Hash256,
    pubkey: PublicKeyBytes,
    imported: Floor,
    exported: Option<Export>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Export {
    /// The highest target that it gave the key. A history that ends sooner is an older one, and brings no key back.
    target: Option<Epoch>,
    /// The data folders of the signers that the key has left, and not come back to.
    from: BTreeSet<String>,
    /// Whether it has since been imported for these keystores and another data folder.
    has_moved: bool,
}

fn checksum(keys: &[Entry]) -> Hash256 {
    Hash256::new(Sha256::digest(serde_json::to_vec(keys).expect("it is plain data")).into())
}

/// The same for each way to spell it.
fn name_of(data_dir: &Path) -> String {
    data_dir.canonicalize().as_deref().unwrap_or(data_dir).to_string_lossy().into()
}

fn parse(json: &str) -> Result<Vec<Entry>, String> {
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
    (file.checksum == checksum(&file.keys)).then_some(file.keys).ok_or(DAMAGED.into())
}

impl KeptHistory {
    /// That of the keystores in `dir`. It is empty if they have none.
    pub fn read(dir: &Path) -> Result<Self, KeyError> {
        let path = dir.join(HISTORY_FILE);
        let entries = match text::read(&path) {
            Ok(json) => parse(&json),
            Err(error) if error.kind() == ErrorKind::NotFound && !path.is_symlink() => Ok(Vec::new()),
            Err(error) if error.kind() == ErrorKind::InvalidData => Err(DAMAGED.into()),
            Err(error) => Err(error.to_string()),
        };
        let keyed = |entry: Entry| ((entry.genesis_validators_root.0, entry.pubkey.0), entry);
        let entries = entries.map_err(blame(&path))?.into_iter().map(keyed).collect();
        Ok(KeptHistory { path, entries, is_changed: false })
    }

    /// Makes every change durable. With none, it does nothing.
    pub fn save(&mut self) -> Result<(), KeyError> {
        if self.is_changed {
            let keys = Vec::from_iter(self.entries.values().cloned());
            let json = serde_json::to_vec(&File { version: VERSION, checksum: checksum(&keys), keys });
            // It holds no secret, and the signer may run as another user than the command that wrote it.
            files::replace_readable(&self.path, &json.expect("it is plain data"))
                .map_err(blame(&self.path))?;
            self.is_changed = false;
        }
        Ok(())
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

    /// Notes that these keys leave the signer on `data_dir`, with the history `exported`.
    pub fn retire(&mut self, network: Hash256, keys: &[PublicKeyBytes], exported: &Floors, data_dir: &Path) {
        let from = name_of(data_dir);
        for key in keys {
            let (export, target) = (&mut self.entry(network, *key).exported, exported.of(key).target());
            let export = export.get_or_insert(Export { target, ..Export::default() });
            // Otherwise it has signed nothing since an earlier export, so that one is as good.
            if std::mem::take(&mut export.has_moved) {
                export.target = target;
            }
            export.from.insert(from.clone());
        }
    }

    /// The keys that a signer on `data_dir` must not sign with.
    pub fn retired(&self, network: Hash256, data_dir: &Path) -> Vec<PublicKeyBytes> {
        let name = name_of(data_dir);
        let bars = |export: &Export| !export.has_moved || export.from.contains(&name);
        self.on(network).filter(|it| it.exported.as_ref().is_some_and(bars)).map(|it| it.pubkey).collect()
    }

    /// Lets a signer on `data_dir` have the retired keys whose history has come back. The others that they have
    /// left stay barred.
    pub fn take_back(&mut self, network: Hash256, imported: &Floors, data_dir: &Path) {
        let name = name_of(data_dir);
        for (key, floor) in imported.iter() {
            let Some(entry) = self.entries.get_mut(&(network.0, key.0)) else { continue };
            if let Some(mut export) = entry.exported.take_if(|export| floor.target() >= export.target) {
                export.from.remove(&name);
                entry.exported = (!export.from.is_empty()).then_some(Export { has_moved: true, ..export });
                self.is_changed = true;
            }
        }
    }

    /// Lets any signer have the keys whose keystores are imported again. Returns how many had been retired.
    pub fn reinstate(&mut self, is_back: impl Fn(&PublicKeyBytes) -> bool) -> usize {
        let back = self.entries.values_mut().filter(|entry| is_back(&entry.pubkey));
        let count = back.filter_map(|entry| entry.exported.take()).count();
        self.is_changed |= count > 0;
        count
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
}
