//! What `keys import` must know of a folder of keystores, if a signer of a shared record has used it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustc_hash::FxHashSet;
use types::PublicKeyBytes;

use super::deletion::deleted_in;
use super::history::KeptHistory;
use super::marker::{listing, mark, marker_in, networks_in, stated_in};
use super::marks::has_a_mark;
use super::moves::{CLUSTER_FILE, MOVES_FILE, RETURNS_FILE, Words};
use super::returning::Stop;
use crate::NotePlaces;

/// See the [module](self).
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
        let own = (self.dir.as_path(), self.places.all().skip(1));
        marker_in(&self.dir).or_else(|| listing(own, [].into_iter(), None, keys, || self.moves.clone()))
    }

    /// The keys that were deleted here, and so have stopped in every signer. No name of a file or folder shows that.
    pub fn deleted(&self) -> FxHashSet<PublicKeyBytes> {
        let Some(live) = stated_in(&self.dir) else { return FxHashSet::default() };
        let left = FxHashSet::from_iter(self.left().map(|(key, _)| key));
        // Release a1767648 kept no notes.
        let is_unnoted = !KeptHistory::is_shared_in(&self.dir);
        let has_left = |key: &_| left.contains(key) || is_unnoted && has_a_mark(&self.dir, key);
        deleted_in(&self.dir).into_iter().filter(|key| !live.contains(key) && has_left(key)).collect()
    }

    /// The keys that its signer knows to have left.
    pub fn left(&self) -> impl Iterator<Item = (PublicKeyBytes, Stop)> {
        self.moves.iter().filter(|(.., it)| it.has_left).map(|(_, key, it)| (key, Stop::Left(it.at)))
    }

    /// Marks it, for keys that are copied here from shared `sources`, and keeps what those know of their store and their leaving.
    pub fn take_along(&self, sources: &[&Self], is_coming: impl Fn(&PublicKeyBytes) -> bool) -> Result<()> {
        mark(&self.dir, sources.iter().flat_map(|it| networks_in(&it.dir)))?;
        let (mut clusters, ours) =
            (sources.iter().map(|it| it.dir.join(CLUSTER_FILE)), self.dir.join(CLUSTER_FILE));
        if let Some(cluster) = clusters.find_map(|it| std::fs::read(it).ok()).filter(|_| !ours.exists()) {
            super::files::share(&ours, &cluster)
                .with_context(|| format!("cannot write {}", ours.display()))?;
        }
        let all = sources.iter().chain([&self]).flat_map(|it| it.moves.iter());
        self.note(&all.filter(|(_, key, _)| is_coming(key)).collect(), MOVES_FILE)
    }

    /// Has the next signer of the folder bring back those of these keys that are known to have left, unless they have moved since. Says how many they are.
    pub fn ask_back(&self, is_coming: impl Fn(&PublicKeyBytes) -> bool) -> Result<usize> {
        let asked = Words::from_iter(self.moves.iter().filter(|(_, key, it)| it.has_left && is_coming(key)));
        self.note(&asked, RETURNS_FILE).map(|()| asked.iter().count())
    }

    fn note(&self, words: &Words, name: &str) -> Result<()> {
        let written = words.iter().next().map_or(Ok(()), |_| words.write_into(&self.dir.join(name)));
        written.with_context(|| format!("cannot write in {}", self.dir.display()))
    }
}
