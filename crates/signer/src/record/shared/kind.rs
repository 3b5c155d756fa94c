//! Keeps keys to one kind of record.
//!
//! A signer that shares its record leaves a marker in its data folder and beside its keystores. Only an export, which stops
//! the keys in every signer, takes it away. In the other direction, only an import sets a local record aside.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use chain::disk::{Draft, make_unsynced, sync_folder};
use types::Spec;

use crate::{NotePlaces, RECORD_FILE, Settings, SharedStore, record_dir};

const MARKER_FILE: &str = ".sealcast-shared-record";
const MARKER_TEXT: &[u8] =
    b"These keys sign with --shared-record. `sealcast keys export-history` removes this file.\n";
/// The name of a local record whose history has gone into a shared one.
const MOVED_FILE: &str = "signing-record.moved";

impl Settings {
    /// Begins to connect to the shared record, if there is one. Fails if the keys have a record of the other kind.
    /// Call it with the record's folder locked.
    pub fn shared_store(&self, data_dir: &Path, spec: &Spec) -> Result<Option<SharedStore>> {
        RecordKind::of(data_dir, self.keystores.as_deref()).check(!self.shared_record.urls.is_empty())?;
        self.shared_record.connect(spec.genesis_validators_root)
    }
}

/// The places that say which kind of record a signer's keys have. Change them only with the record's folder locked.
pub struct RecordKind {
    record_dir: PathBuf,
    beside_keystores: Vec<PathBuf>,
}

impl RecordKind {
    /// For the signer with these folders.
    pub fn of(data_dir: &Path, keystores: Option<&Path>) -> Self {
        let places = keystores.map(NotePlaces::of);
        let beside_keystores = places.iter().flat_map(NotePlaces::all).map(Into::into).collect();
        RecordKind { record_dir: record_dir(data_dir), beside_keystores }
    }

    fn markers(&self) -> impl Iterator<Item = PathBuf> {
        [&self.record_dir].into_iter().chain(&self.beside_keystores).map(|place| place.join(MARKER_FILE))
    }

    /// Fails unless the keys may use a shared record, or with `is_shared` false, a local one.
    pub fn check(&self, is_shared: bool) -> Result<()> {
        let local = self.record_dir.join(RECORD_FILE);
        ensure!(
            !is_shared || !local.exists(),
            "{} is these keys' signing record, and they cannot use --shared-record too; move it there with \
             `sealcast keys export-history`, and then `sealcast keys import-history --shared-record`",
            local.display()
        );
        match self.markers().find(|marker| !is_shared && marker.exists()) {
            None => Ok(()),
            Some(marker) => bail!(
                "these keys have a shared signing record, as {} shows, and a second one could get them slashed; give \
                 --shared-record, or move it out with `sealcast keys export-history --shared-record`",
                marker.display()
            ),
        }
    }

    /// The marker of a folder of keystores whose keys have a shared record.
    pub fn marker_of(keystores: &Path) -> Option<PathBuf> {
        NotePlaces::of(keystores).all().map(|place| place.join(MARKER_FILE)).find(|marker| marker.exists())
    }

    /// Notes that for a folder into which such keystores are copied.
    pub fn mark_keystores(keystores: &Path) -> Result<()> {
        write_marker(&keystores.join(MARKER_FILE))
            .with_context(|| format!("cannot write in {}", keystores.display()))
    }

    /// Notes that the keys have a shared record. Keystores may be read-only, so only the data folder must take that.
    pub fn mark_shared(&self) -> Result<()> {
        let outcomes = Vec::from_iter(self.markers().map(|marker| write_marker(&marker)));
        let in_data_folder = outcomes.into_iter().next().unwrap_or(Ok(()));
        in_data_folder.with_context(|| format!("cannot write in {}", self.record_dir.display()))
    }

    /// The same, once the local record's history is in the shared one. The file is kept under another name.
    pub fn move_in(&self) -> Result<()> {
        self.mark_shared()?;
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
        self.markers().try_for_each(|marker| match std::fs::remove_file(&marker) {
            Err(error) if marker.exists() && error.kind() != ErrorKind::NotFound => {
                Err(error).with_context(|| format!("the keys have left; remove {} by hand", marker.display()))
            }
            _ => Ok(()),
        })
    }
}

fn write_marker(marker: &Path) -> std::io::Result<()> {
    if marker.exists() {
        return Ok(());
    }
    make_unsynced(chain::disk::folder_of(marker), 0o700)?;
    Draft::named(&marker.with_added_extension("draft"), marker, 0o644)?
        .with(MARKER_TEXT)?
        .replace(sync_folder)
}
