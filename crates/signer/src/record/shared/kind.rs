//! Keeps keys to one kind of record.
//!
//! A signer that shares its record leaves a marker in its data folder and beside its keystores. Only an export, which stops
//! the keys in every signer, takes it away. In the other direction, only an import sets a local record aside.
//!
//! Keystores may be read-only, so the [folders for their notes](NotePlaces) get one too. Those outlast the keystores, and stay
//! when these move. So a marker there lists its keys, and binds them at any path until they have left the shared record.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use chain::disk::{Draft, make_unsynced, sync_folder};
use rustc_hash::FxHashSet;
use types::{PublicKeyBytes, Spec};

use crate::keys::moves::{Genesis, MOVES_FILE, MoveNotes, RETURNS_FILE, Word, Words, now};
use crate::keys::{HISTORY_FILE, KeptHistory, MARKER_FILE, Stop, deleted_in, keystores_in};
use crate::last_vote::genesis_of;
use crate::{NotePlaces, RECORD_FILE, Settings, SharedStore, record_dir};

const MARKER_TEXT: &[u8] =
    b"These keys sign with --shared-record. `sealcast keys export-history` removes this file.\n";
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
            let (own, others) = (self.places().skip(2), others.iter().map(PathBuf::as_path));
            let left = || Words::latest(self.places().chain(others.clone()), MOVES_FILE);
            let keys = || stated_in(self.places().nth(1)?);
            listing(own, others.clone(), self.genesis, keys, left)
        })
    }

    /// Fails unless the keys may use a shared record, or with `is_shared` false, a local one.
    pub fn check(&self, is_shared: bool) -> Result<()> {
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
        self.places().nth(1).map(mark);
        match mark(&self.record_dir) {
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
        for marker in self.places().map(|place| place.join(MARKER_FILE)) {
            if let Err(error) = std::fs::remove_file(&marker)
                && marker.exists()
                && error.kind() != ErrorKind::NotFound
            {
                bail!("the keys have left; remove {} by hand: {error}", marker.display());
            }
        }
        let unmarked = self.places().take(2).try_for_each(|dir| KeptHistory::read(dir)?.set_shared(false));
        unmarked.context("the keys have left, but still count as shared; mend that, and export again")
    }
}

/// What `keys import` must know of a folder of keystores, if a signer of a shared record has used it.
pub struct SharedKeystores {
    dir: PathBuf,
    places: NotePlaces,
    moves: Words,
}

impl SharedKeystores {
    /// The folder need not exist.
    pub fn at(dir: &Path) -> Self {
        let places = NotePlaces::of(dir);
        SharedKeystores { dir: dir.into(), moves: Words::latest(places.all(), MOVES_FILE), places }
    }

    /// A file that shows any of these keys, or with None any of the folder's, to have a shared record.
    pub fn marker(&self, keys: Option<&[PublicKeyBytes]>) -> Option<PathBuf> {
        let keys = || keys.map_or_else(|| stated_in(&self.dir), |it| Some(it.iter().copied().collect()));
        let own = self.places.all().skip(1);
        marker_in(&self.dir).or_else(|| listing(own, [].into_iter(), None, keys, || self.moves.clone()))
    }

    /// The keys that were deleted here, and so have stopped in every signer. No name of a file or folder shows that.
    pub fn deleted(&self) -> FxHashSet<PublicKeyBytes> {
        let Some(live) = stated_in(&self.dir) else { return FxHashSet::default() };
        let left = FxHashSet::from_iter(self.left().map(|(key, _)| key));
        // Release a1767648 kept no notes.
        let is_unnoted = !KeptHistory::read(&self.dir).is_ok_and(|it| it.is_shared());
        let has_left = |key: &_| left.contains(key) || is_unnoted && crate::keys::has_a_mark(&self.dir, key);
        deleted_in(&self.dir).into_iter().filter(|key| !live.contains(key) && has_left(key)).collect()
    }

    /// The keys that its signer knows to have left.
    pub fn left(&self) -> impl Iterator<Item = (PublicKeyBytes, Stop)> {
        self.moves.iter().filter(|(.., it)| it.has_left).map(|(_, key, it)| (key, Stop::Left(it.at)))
    }

    /// Marks it, for keys that are copied here from shared `sources`, and keeps what those know of their leaving.
    pub fn take_along(&self, sources: &[&Self], is_coming: impl Fn(&PublicKeyBytes) -> bool) -> Result<()> {
        mark(&self.dir)?;
        let all = sources.iter().chain([&self]).flat_map(|it| it.moves.iter());
        self.note(&all.filter(|(_, key, _)| is_coming(key)).collect(), MOVES_FILE)
    }

    /// Has the next signer of the folder bring back those of these keys that are known to have left. Says how many they are.
    pub fn ask_back(&self, is_coming: impl Fn(&PublicKeyBytes) -> bool) -> Result<usize> {
        let left = self.moves.iter().filter(|(_, key, it)| it.has_left && is_coming(key));
        let now = now();
        let back = |Word { at, .. }| Word { at: now.max(at.saturating_add(1)), has_left: false };
        let asked = Words::from_iter(left.map(|(genesis, key, word)| (genesis, key, back(word))));
        self.note(&asked, RETURNS_FILE).map(|()| asked.iter().count())
    }

    fn note(&self, words: &Words, name: &str) -> Result<()> {
        let written = words.iter().next().map_or(Ok(()), |_| words.write_into(&self.dir.join(name)));
        written.with_context(|| format!("cannot write in {}", self.dir.display()))
    }
}

/// None if a keystore may be of any key.
fn stated_in(keystores: &Path) -> Option<FxHashSet<PublicKeyBytes>> {
    if !keystores.exists() {
        return Some(FxHashSet::default());
    }
    keystores_in(keystores).ok()?.iter().map(|(_, it)| it.public_key()).collect()
}

/// That of a record's or keystores' folder. A copy that lacks the hidden files still has the history.
fn marker_in(dir: &Path) -> Option<PathBuf> {
    let history =
        || KeptHistory::read(dir).ok().filter(KeptHistory::is_shared).map(|_| dir.join(HISTORY_FILE));
    Some(dir.join(MARKER_FILE)).filter(|it| it.exists()).or_else(history)
}

/// A marker among the folders of notes that lists one of the `keys`, unless that has `left`. Those of the keystores' `own`
/// path bind in doubt, as when release a1767648 has written them, with no list.
fn listing<'a>(
    own: impl Iterator<Item = &'a Path>,
    others: impl Iterator<Item = &'a Path>,
    network: Option<Genesis>,
    keys: impl FnOnce() -> Option<FxHashSet<PublicKeyBytes>>,
    left: impl FnOnce() -> Words,
) -> Option<PathBuf> {
    let (keys, left) = (std::cell::LazyCell::new(keys), std::cell::LazyCell::new(left));
    let binds = |(marker, is_own): &(PathBuf, bool)| {
        let Ok(listed) = Words::read(marker) else { return *is_own && marker.exists() };
        listed.iter().filter(|(genesis, ..)| network.is_none_or(|it| it == *genesis)).any(
            |(genesis, key, _)| {
                keys.as_ref().map_or(*is_own, |it| it.contains(&key)) && !left.has_left(genesis, &key)
            },
        )
    };
    let places = own.map(|it| (it, true)).chain(others.map(|it| (it, false)));
    places.map(|(place, is_own)| (place.join(MARKER_FILE), is_own)).find(binds).map(|(marker, _)| marker)
}

fn mark(dir: &Path) -> Result<()> {
    let marker = dir.join(MARKER_FILE);
    if !marker.exists() {
        let draft = make_unsynced(dir, 0o700).and_then(|()| Draft::new(&marker, 0o644)?.with(MARKER_TEXT));
        let written = draft.and_then(|it| it.replace(sync_folder));
        written.with_context(|| format!("cannot write in {}", dir.display()))?;
    }
    Ok(KeptHistory::read(dir)?.set_shared(true)?)
}
