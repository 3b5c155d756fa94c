//! A signer's last vote, noted beside its keystores, by which a later life can tell that its record is old or empty.
//!
//! The horizon needs no such proof while any source of the time is right, nor a vouch that is true. This is for the rest.
//! So no vote waits for the note, it is never synced, and its absence shows nothing.

use std::cmp::Reverse;
use std::fs::OpenOptions;
use std::io::Write;
use std::ops::Range;
use std::path::Path;

use chain::disk::{Draft, make_private_folder, sync_folder};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use types::{Hash256, PublicKeyBytes, Slot, Spec};

use crate::Record;

pub(crate) const LAST_VOTE_FILE: &str = ".sealcast-last-vote";
/// The notes of the folders that keystores were imported from. They are apart, since a running signer writes over its own.
pub(crate) const CARRIED_FILE: &str = ".sealcast-earlier-votes";
/// All notes are padded to this, so that one write replaces the last.
const LENGTH: usize = 320;

/// A signer's last vote, as it is noted beside its keystores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastVote {
    /// Its root and time. A network that is begun again with the same keys has the same root.
    pub(crate) genesis: (Hash256, u64),
    pub(crate) slot: Slot,
    /// One that voted in it.
    pub(crate) key: PublicKeyBytes,
}

pub(crate) fn genesis_of(spec: &Spec) -> (Hash256, u64) {
    (spec.genesis_validators_root, spec.genesis_time)
}

fn parse<T: DeserializeOwned>(file: &Path) -> Option<T> {
    serde_json::from_str(&text::read(file).ok()?).ok()
}

fn carried_to(keystores: &Path) -> Vec<LastVote> {
    parse(&keystores.join(CARRIED_FILE)).unwrap_or_default()
}

impl LastVote {
    /// The one in this folder, if it is whole and of this network.
    pub fn read(keystores: &Path, spec: &Spec) -> Option<Self> {
        parse::<Self>(&keystores.join(LAST_VOTE_FILE)).filter(|it| it.genesis == genesis_of(spec))
    }

    /// Those that have [come along](Self::carry) to this folder.
    pub fn carried(keystores: &Path, spec: &Spec) -> Vec<Self> {
        carried_to(keystores).into_iter().filter(|it| it.genesis == genesis_of(spec)).collect()
    }

    /// Durably gives a folder all that is noted in those that its new keystores come from.
    pub fn carry<'a>(from: impl IntoIterator<Item = &'a Path>, to: &Path) -> std::io::Result<()> {
        let had = carried_to(to);
        let noted = |dir: &Path| carried_to(dir).into_iter().chain(parse(&dir.join(LAST_VOTE_FILE)));
        let mut all = Vec::from_iter(from.into_iter().flat_map(noted).chain(had.iter().copied()));
        all.sort_by_key(|it| (it.genesis, it.key.0, Reverse(it.slot)));
        all.dedup_by_key(|it| (it.genesis, it.key));
        if all == had {
            return Ok(());
        }
        make_private_folder(to)?;
        let file = to.join(CARRIED_FILE);
        Draft::named(&file.with_added_extension("draft"), &file, 0o644)?
            .with(&serde_json::to_vec(&all)?)?
            .replace(sync_folder)
    }

    /// Whether it is the vote of one of these keys.
    pub fn is_of(&self, keys: &[PublicKeyBytes]) -> bool {
        keys.contains(&self.key)
    }

    /// If the record lacks it, the slots from its own in which that life may have signed: until its keys' next votes.
    pub fn lost_in(&self, record: &Record, spec: &Spec) -> Option<Range<Slot>> {
        let epoch = spec.epoch_of(self.slot);
        let is_lost = record.id_of(&self.key).is_none_or(|key| !record.voted_since(epoch).contains(key));
        is_lost.then(|| self.slot..spec.first_slot(epoch).saturating_add(2 * spec.slots_per_epoch))
    }

    pub(crate) fn write(&self, keystores: &Path) -> std::io::Result<()> {
        let mut file = OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(false)
            .open(keystores.join(LAST_VOTE_FILE))?;
        file.write_all(format!("{:LENGTH$}\n", serde_json::to_string(self)?).as_bytes())
    }
}
