//! What a signer of a shared record notes on its own disks of keys that have left that record, or come back.
//!
//! A store can be restored or emptied, so a signer starts from these notes as from what it has seen itself. Each of its places
//! has a copy, and for each key the latest word counts. The same form of file has other lists of keys on a network.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use types::{Hash256, PublicKeyBytes};

pub(crate) const MOVES_FILE: &str = ".sealcast-moves";
/// The leavings from which a return was asked for, by `keys import` or by a post to a signer with a watch.
pub(crate) const RETURNS_FILE: &str = ".sealcast-returns";
/// Which etcd cluster has the record.
pub(crate) const CLUSTER_FILE: &str = ".sealcast-store-cluster";

/// A network's root and time.
pub(crate) type Genesis = (Hash256, u64);

/// The Unix time in milliseconds, by which moves are ordered.
pub(crate) fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// That a key left or came back. The later one is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Word {
    pub at: u64,
    pub has_left: bool,
}

/// One word for each network and key.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Words(BTreeMap<(Genesis, [u8; 48]), Word>);

/// In a file, the keys that have the same word.
#[derive(Serialize, Deserialize)]
struct Lot {
    genesis: Genesis,
    word: Word,
    keys: Vec<PublicKeyBytes>,
}

impl FromIterator<(Genesis, PublicKeyBytes, Word)> for Words {
    fn from_iter<I: IntoIterator<Item = (Genesis, PublicKeyBytes, Word)>>(words: I) -> Self {
        let mut all = BTreeMap::<_, Word>::new();
        for (genesis, key, word) in words {
            all.entry((genesis, key.0)).and_modify(|old| *old = word.max(*old)).or_insert(word);
        }
        Words(all)
    }
}

impl Words {
    pub(crate) fn read(file: &Path) -> io::Result<Self> {
        let lots: Vec<Lot> = serde_json::from_str(&text::read(file)?)?;
        let each = |Lot { genesis, word, keys }| keys.into_iter().map(move |key| (genesis, key, word));
        Ok(lots.into_iter().flat_map(each).collect())
    }

    /// The latest in the files of this name. One that cannot be read is passed over, since it is one copy of several.
    pub(crate) fn latest(places: impl IntoIterator<Item = impl AsRef<Path>>, name: &str) -> Self {
        let read = |file: PathBuf| match Self::read(&file) {
            Err(error) if error.kind() != ErrorKind::NotFound && file.exists() => {
                tracing::warn!(file = %file.display(), %error, "cannot read which keys have left");
                None
            }
            words => words.ok(),
        };
        let all = Vec::from_iter(places.into_iter().filter_map(|place| read(place.as_ref().join(name))));
        all.iter().flat_map(Words::iter).collect()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Genesis, PublicKeyBytes, Word)> {
        self.0.iter().map(|((genesis, key), word)| (*genesis, PublicKeyBytes(*key), *word))
    }

    pub(crate) fn on(&self, genesis: Genesis) -> impl Iterator<Item = (PublicKeyBytes, Word)> {
        self.iter().filter(move |(it, ..)| *it == genesis).map(|(_, key, word)| (key, word))
    }

    pub(crate) fn left_at(&self, genesis: Genesis, key: &PublicKeyBytes) -> Option<u64> {
        self.0.get(&(genesis, key.0)).filter(|it| it.has_left).map(|it| it.at)
    }

    /// Durably puts these in the place of the file's words on the same keys.
    pub(crate) fn write_into(&self, file: &Path) -> io::Result<()> {
        let old = Self::read(file).ok();
        let mut all = old.clone().unwrap_or_default();
        all.0.extend(&self.0);
        if old.as_ref() == Some(&all) {
            return Ok(());
        }
        let mut lots = BTreeMap::<_, Vec<_>>::new();
        all.iter().for_each(|(genesis, key, word)| lots.entry((genesis, word)).or_default().push(key));
        let lots =
            Vec::from_iter(lots.into_iter().map(|((genesis, word), keys)| Lot { genesis, word, keys }));
        super::files::share(file, &serde_json::to_vec(&lots)?)
    }
}

/// Where one signer keeps those notes.
pub struct MoveNotes {
    pub(crate) genesis: Genesis,
    /// The record's folder first.
    pub(crate) places: Vec<PathBuf>,
}

impl MoveNotes {
    /// Keystores may be read-only, so only the record's folder must take them.
    pub(crate) fn write(&self, words: &Words, name: &str) -> io::Result<()> {
        let outcomes = Vec::from_iter(self.places.iter().map(|it| words.write_into(&it.join(name))));
        outcomes.into_iter().next().unwrap_or(Ok(()))
    }
}
