//! Keeps keys to one kind of record.
//!
//! A signer that shares its record leaves a [marker](crate::keys::marker) in its data folder and beside its keystores. Only an export, which stops
//! the keys in every signer, takes it away. In the other direction, only an import sets a local record aside.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use chain::disk::{make_unsynced, sync_folder};
use types::{Hash256, PublicKeyBytes, Spec};

use crate::keys::MARKER_FILE;
use crate::keys::marker::{listing, mark, marker_in, networks_in, stated_in, unmark};
use crate::keys::moves::{Genesis, MOVES_FILE, MoveNotes, Word, Words};
use crate::last_vote::genesis_of;
use crate::{NotePlaces, RECORD_FILE, Settings, SharedStore, record_dir};

/// The name of a local record whose history has gone into a shared one.
const MOVED_FILE: &str = "signing-record.moved";

impl Settings {
    /// Begins to connect to the shared record, if there is one. Fails if the keys have a record of the other kind.
    /// Call it with the record's folder locked.
    pub fn shared_store(&self, data_dir: &Path, spec: &Spec) -> Result<Option<SharedStore>> {
        let kind = RecordKind::of(data_dir, self.keystores.as_deref()).on(spec);
        kind.check(!self.shared_record.urls.is_empty())?;
        self.shared_record.connect_from(spec.genesis_validators_root, data_dir, self.keystores.as_deref())
    }
}

/// The places that say which kind of record a signer's keys have. Change them only with the record's folder locked.
pub struct RecordKind {
    record_dir: PathBuf,
    keystores: Option<NotePlaces>,
    /// Without it, keys count as shared if they are so on any network.
    genesis: Option<Genesis>,
}

impl RecordKind {
    /// For the signer with these folders.
    pub fn of(data_dir: &Path, keystores: Option<&Path>) -> Self {
        RecordKind {
            record_dir: record_dir(data_dir),
            keystores: keystores.map(NotePlaces::of),
            genesis: None,
        }
    }

    /// The same on one network.
    pub fn on(self, spec: &Spec) -> Self {
        RecordKind { genesis: Some(genesis_of(spec)), ..self }
    }

    /// The record's folder, then the keystores', and then those for their notes.
    fn places(&self) -> impl Iterator<Item = &Path> {
        [self.record_dir.as_path()].into_iter().chain(self.keystores.iter().flat_map(NotePlaces::all))
    }

    /// Where the signer notes the keys that have left a shared record.
    pub fn notes(&self, spec: &Spec) -> MoveNotes {
        MoveNotes { genesis: genesis_of(spec), places: self.places().map(Into::into).collect() }
    }

    /// A file that shows the keys to have a shared record.
    pub fn marker(&self) -> Option<PathBuf> {
        self.places().take(2).find_map(marker_in).or_else(|| {
            let others = Vec::from_iter(self.keystores.iter().flat_map(NotePlaces::others));
            let keystores = self.places().nth(1)?;
            let (own, others) = ((keystores, self.places().skip(2)), others.iter().map(PathBuf::as_path));
            let left = || Words::latest(self.places().chain(others.clone()), MOVES_FILE);
            listing(own, others.clone(), self.genesis, || stated_in(keystores), left)
        })
    }

    fn network(&self) -> Option<Hash256> {
        self.genesis.map(|(root, _)| root)
    }

    /// Whether the data folder or the keystores say that the keys have a shared record on this very network.
    pub fn names_network(&self) -> bool {
        self.places().take(2).flat_map(networks_in).any(|it| Some(it) == self.network())
    }

    /// Fails unless the keys may use a shared record, or with `is_shared` false, a local one.
    pub fn check(&self, is_shared: bool) -> Result<()> {
        let networks = networks_in(&self.record_dir);
        ensure!(
            !is_shared || networks.is_empty() || self.network().is_none_or(|it| networks.contains(&it)),
            "{} shows a shared signing record of another network: check --network, and use one data folder for each",
            self.record_dir.join(MARKER_FILE).display()
        );
        let local = Some(self.record_dir.join(RECORD_FILE)).filter(|it| it.exists());
        if is_shared && local.is_none() {
            return Ok(());
        }
        match (self.marker(), local) {
            (Some(marker), Some(local)) => bail!(
                "these keys have a shared signing record, as {} shows, but {} is a local one; run `sealcast keys \
                 export-history --shared-record`, which takes that in and stops the keys in every signer. Then import its \
                 file, with the flag to go on sharing, or without it",
                marker.display(),
                local.display()
            ),
            (Some(marker), None) => bail!(
                "these keys have a shared signing record, as {} shows, and a second one could get them slashed; give \
                 --shared-record, or move it out with `sealcast keys export-history --shared-record`",
                marker.display()
            ),
            (None, local) => {
                ensure!(
                    !is_shared,
                    "{} is these keys' signing record, and they cannot use --shared-record too; move it there with \
                     `sealcast keys export-history`, and then `sealcast keys import-history --shared-record`",
                    local.unwrap_or_default().display()
                );
                Ok(())
            }
        }
    }

    /// Notes that the signer has a shared record, with the keystores of these `keys`. Those may be read-only, so only the
    /// data folder must take that.
    pub fn mark_shared(&self, keys: &[PublicKeyBytes]) -> Result<()> {
        self.list(keys);
        self.places().nth(1).map(|dir| mark(dir, self.network()));
        match mark(&self.record_dir, self.network()) {
            // Keys must be able to sign on a disk that has filled up since an earlier release marked it.
            Err(error) if self.record_dir.join(MARKER_FILE).exists() => {
                tracing::warn!(%error, "an earlier release could start on this data folder; check the disk");
                Ok(())
            }
            marked => marked,
        }
    }

    /// Adds keys to the markers that list them.
    pub(crate) fn list(&self, keys: &[PublicKeyBytes]) {
        let word = Word { at: 0, has_left: false };
        let listed =
            Words::from_iter(self.genesis.iter().flat_map(|it| keys.iter().map(|key| (*it, *key, word))));
        for place in self.places().skip(2) {
            let _ = make_unsynced(place, 0o700).and_then(|()| listed.write_into(&place.join(MARKER_FILE)));
        }
    }

    /// As [`Self::mark_shared`], once the local record's history is in the shared one. The file is kept under another name.
    pub fn move_in(&self) -> Result<()> {
        let keys = self.places().nth(1).and_then(stated_in).unwrap_or_default();
        self.mark_shared(&Vec::from_iter(keys))?;
        let local = self.record_dir.join(RECORD_FILE);
        if local.exists() {
            let moved = std::fs::rename(&local, self.record_dir.join(MOVED_FILE));
            moved
                .and_then(|()| sync_folder(&self.record_dir))
                .with_context(|| format!("cannot rename {}", local.display()))?;
        }
        Ok(())
    }

    /// Notes that the keys have left the shared record.
    pub fn move_out(&self) -> Result<()> {
        let is_needed = |listed: Words| listed.iter().any(|(genesis, ..)| Some(genesis) != self.genesis);
        for marker in self.places().skip(2).map(|it| it.join(MARKER_FILE)) {
            // A list that stays binds no key that has been exported.
            if !Words::read(&marker).is_ok_and(is_needed) {
                let _ = std::fs::remove_file(marker);
            }
        }
        let unmarked = self.places().take(2).try_for_each(|dir| unmark(dir, self.network()));
        unmarked.context("the keys have left, but still count as shared; mend that, and export again")
    }
}
