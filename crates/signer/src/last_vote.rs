//! A signer's last vote, noted [apart from its record](crate::NotePlaces), by which a later life can tell that this is old or
//! empty. Its last block or seal is noted in the same way, since that may be much later.
//!
//! The horizon needs no such proof while any source of the time is right, nor a vouch that is true. This is for the rest.
//! So no vote waits for the note. It is synced just after, on [another thread](crate::scribe).

use std::cmp::Reverse;
use std::fs::{File, OpenOptions};
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};

use chain::disk::{Draft, sync_above, sync_folder};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use types::{Hash256, PublicKeyBytes, Slot, Spec};

use crate::note_places::LAST_VOTE_FILE;
use crate::{NotePlaces, Record};

pub(crate) const LAST_OTHER_FILE: &str = ".sealcast-last-block-or-seal";
/// The notes of the folders that keystores were imported from. They are apart, since a running signer writes over its own.
pub(crate) const CARRIED_FILE: &str = ".sealcast-earlier-votes";
/// All notes are padded to this, so that one write replaces the last.
const LENGTH: usize = 384;

/// A signer's last vote, as it is noted beside its keystores.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastVote {
    /// Its root and time. A network that is begun again with the same keys has the same root.
    pub(crate) genesis: (Hash256, u64),
    pub(crate) slot: Slot,
    /// One that voted in it.
    pub(crate) key: PublicKeyBytes,
    /// Whether it is a block or a seal instead. A seal has the slot before its own, in which it is signed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_other: bool,
    /// The slot of an earlier note that the record lacked. Later votes do not fill that gap.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) gap: Option<Slot>,
    /// If it is another folder's, the keys that came from there, in order. It says nothing of the others.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) came_with: Option<Vec<PublicKeyBytes>>,
}

pub(crate) fn genesis_of(spec: &Spec) -> (Hash256, u64) {
    (spec.genesis_validators_root, spec.genesis_time)
}

fn parse<T: DeserializeOwned>(file: &Path) -> Option<T> {
    serde_json::from_str(&text::read(file).ok()?).ok()
}

fn notes_at(place: &Path) -> Vec<LastVote> {
    [LAST_VOTE_FILE, LAST_OTHER_FILE].iter().filter_map(|name| parse(&place.join(name))).collect()
}

fn noted_in(keystores: &Path) -> impl Iterator<Item = LastVote> {
    let mut own = Vec::from_iter(NotePlaces::of(keystores).all().flat_map(notes_at));
    // A place that can no longer be written, or was restored, has an earlier one. Another key's may be of other keystores.
    own.sort_by_key(|it| (it.is_other, it.genesis, Reverse(it.slot)));
    own.dedup_by_key(|it| (it.is_other, it.genesis, it.key));
    own.into_iter().chain(carried_to(keystores))
}

fn carried_to(keystores: &Path) -> Vec<LastVote> {
    parse(&keystores.join(CARRIED_FILE)).unwrap_or_default()
}

impl LastVote {
    /// Those for this folder that are whole and of this network: its own, and any that have [come along](Self::carry).
    pub fn read(keystores: &Path, spec: &Spec) -> Vec<Self> {
        noted_in(keystores).filter(|it| it.genesis == genesis_of(spec)).collect()
    }

    /// Those that this machine has for other paths of keystores, where any of these `keys` has signed. They count as having
    /// [come along](Self::carry) with all of them, since keystores that cannot be written take no note to a new path.
    pub fn left_behind(keystores: &Path, spec: &Spec, mut keys: Vec<PublicKeyBytes>) -> Vec<Self> {
        keys.sort_by_key(|key| key.0);
        let is_ours = |note: &Self| keys.binary_search_by_key(&note.key.0, |it| it.0).is_ok();
        let places = NotePlaces::of(keystores);
        let found = places.others().flat_map(|place| {
            let notes =
                Vec::from_iter(notes_at(&place).into_iter().filter(|it| it.genesis == genesis_of(spec)));
            let counts =
                notes.iter().any(is_ours) || !notes.is_empty() && NotePlaces::lists_any(&place, &keys);
            notes.into_iter().filter(move |_| counts)
        });
        found.map(|note| Self { came_with: Some(keys.clone()), ..note }).collect()
    }

    /// Durably gives a folder all that is noted of the `coming` keys in those that they come from.
    pub fn carry<'a>(
        from: impl IntoIterator<Item = &'a Path>,
        to: &Path,
        coming: &[PublicKeyBytes],
    ) -> std::io::Result<()> {
        let (had, mut all) = (carried_to(to), carried_to(to));
        for mut new in from.into_iter().flat_map(noted_in) {
            let mut keys = Vec::from_iter(coming.iter().copied().filter(|key| new.is_about(key)));
            keys.sort_by_key(|key| key.0);
            let is_needed = !keys.is_empty();
            new.came_with = Some(keys);
            if is_needed && !all.iter().any(|it| it.stands_for(&new)) {
                all.retain(|it| !new.stands_for(it));
                all.push(new);
            }
        }
        if all == had {
            return Ok(());
        }
        let file = to.join(CARRIED_FILE);
        Draft::named(&file.with_added_extension("draft"), &file, 0o644)?
            .with(&serde_json::to_vec(&all)?)?
            .replace(sync_folder)
    }

    fn stands_for(&self, carried: &Self) -> bool {
        (self.genesis, self.is_other) == (carried.genesis, carried.is_other)
            && self.slot >= carried.slot
            && carried.came_with.iter().flatten().all(|key| self.is_about(key))
    }

    /// Whether this key may have been with the signer that made it.
    pub fn is_about(&self, key: &PublicKeyBytes) -> bool {
        self.came_with.as_ref().is_none_or(|keys| keys.binary_search_by_key(&key.0, |it| it.0).is_ok())
    }

    /// Whether it is a vote that the record should have and lacks, so that nobody may vouch for that. Of another folder's
    /// votes it should have only those of the keys that have come, and still sign here.
    pub fn belies(&self, record: &Record, spec: &Spec, signs_here: impl Fn(&PublicKeyBytes) -> bool) -> bool {
        let is_ours = self.came_with.is_none() || self.is_about(&self.key) && signs_here(&self.key);
        !self.is_other && is_ours && !self.is_in(record, spec)
    }

    fn is_in(&self, record: &Record, spec: &Spec) -> bool {
        record.id_of(&self.key).is_some_and(|key| match self.is_other {
            true => record.has_block_or_seal_since(key, self.slot),
            false => record.voted_since(spec.epoch_of(self.slot)).contains(key),
        })
    }

    /// The slots from the last signature that the record is known to lack, in which that life may have signed: until its
    /// keys' next votes. Of another folder's signer it lacks all, unless it is that signer's own record.
    pub fn lost_in(&self, record: &Record, spec: &Spec) -> Option<Range<Slot>> {
        let is_held = match self.came_with {
            None => self.is_in(record, spec),
            Some(_) => record.id_of(&self.key).is_some_and(|key| record.has_signed_in(key, self.slot)),
        };
        let slot = if is_held { self.gap? } else { self.slot };
        Some(slot..spec.first_slot(spec.epoch_of(slot)).saturating_add(2 * spec.slots_per_epoch))
    }

    fn file_in(&self, place: &Path) -> PathBuf {
        place.join(if self.is_other { LAST_OTHER_FILE } else { LAST_VOTE_FILE })
    }

    pub(crate) fn write(&self, place: &Path) -> std::io::Result<()> {
        let mut file =
            OpenOptions::new().write(true).create(true).truncate(false).open(self.file_in(place))?;
        file.write_all(format!("{:LENGTH$}\n", serde_json::to_string(self)?).as_bytes())
    }

    /// With `may_be_new`, the file's name is made durable too.
    pub(crate) fn sync(&self, place: &Path, may_be_new: bool) -> std::io::Result<()> {
        File::open(self.file_in(place))?.sync_data()?;
        if may_be_new { sync_folder(place).and_then(|()| sync_above(place)) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_note_counts_whether_an_earlier_release_left_it_beside_the_keystores_or_it_is_elsewhere() {
        let (keystores, spec) = (tempfile::tempdir().unwrap(), Spec::larchmont());
        let note = |slot: u64| {
            let key = PublicKeyBytes([7; 48]);
            serde_json::json!({"genesis": genesis_of(&spec), "slot": slot, "key": key}).to_string()
        };
        let noted = || Vec::from_iter(LastVote::read(keystores.path(), &spec).iter().map(|it| it.slot.0));
        std::fs::write(keystores.path().join(".sealcast-last-vote"), note(5)).unwrap();
        assert_eq!(noted(), [5]);

        let places = NotePlaces::of(keystores.path());
        let own = places.all().last().unwrap();
        std::fs::create_dir_all(own).unwrap();
        for (slot, latest) in [(4, 5), (6, 6)] {
            std::fs::write(own.join(LAST_VOTE_FILE), note(slot)).unwrap();
            assert_eq!(noted(), [latest]);
        }
        std::fs::remove_dir_all(own).unwrap();
    }
}
