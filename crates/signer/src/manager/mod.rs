//! Which keys a signer signs with, from its start to its end: opening them, watching for them elsewhere, and the
//! standard Keymanager API. `docs/guides/keys.md` is its manual. It is the same inside a node and apart.

mod api;
mod held;
#[cfg(test)]
mod tests;
mod watch;

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chain::Registry;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::Mutex;
use types::{PublicKeyBytes, Spec};

use self::api::Server;
pub(crate) use self::api::{Error, bad_request};
use self::held::{Failure, HeldKeys};
pub use self::held::{KEY_COUNTS_HELP, KeyCounts};
use self::watch::Watch;
use crate::keys::{
    CACHE_FILE, DataFolder, Folder, HISTORY_FILE, KeptHistory, KeystoresLock, blame, keeps_only_history,
};
pub use crate::lookout::{Blind, LOOK_BACK_FOR, LOOK_FOR, Lookout, Seen, Sign, Signs};
use crate::scribe::Scribe;
use crate::service::Mailbox;
use crate::vouch::Inbox;
use crate::{Clock, Floors, Key, LastVote, RecordKind, Settings, Signer, record_dir, stating};

/// A signer that starts on the same folder signs nothing for longer than this.
const LOOK_AT_FOLDER_EVERY: Duration = crate::beat::BEAT;
const COPY_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// What [`KeyManager::note_unwritable`] says.
pub const NOTE_UNWRITABLE_HELP: &str =
    "1 while the last vote of its keystores can be noted nowhere outside the data folder";

/// See the [module](self).
pub struct KeyManager {
    keys: HeldKeys,
    ready: Vec<Key>,
    /// What is kept for development keys, outside an open folder of keystores.
    fixed_floors: Floors,
    /// The folder of keystores, if it is open, and the votes that were noted there.
    keystores: Option<PathBuf>,
    last_votes: Vec<LastVote>,
    data_dir: PathBuf,
    /// If the record is shared.
    shared: Option<RecordKind>,
    note_unwritable: Gauge,
    server: Option<Server>,
    watch: Watch,
    vouches: Inbox,
    homes: stating::Inbox,
}

impl KeyManager {
    /// Takes the API's port and opens all keys. Call it in a Tokio runtime, with the signer's folder locked.
    /// `registry` only saves time. Keep the lock until the signer has stopped.
    pub fn open(
        settings: &Settings,
        data_dir: &Path,
        spec: &Spec,
        clock: Clock,
        registry: Option<&Registry>,
    ) -> Result<(Self, Option<KeystoresLock>)> {
        // Before the keystores, so that a vouch that is given while they open is kept.
        let (vouches, server) = (Inbox::open(data_dir)?, Server::bind(settings)?);
        let (mut folder, lock) = settings
            .keystores
            .as_deref()
            .filter(|dir| !keeps_only_history(dir, settings))
            .map(|dir| open_folder(dir, settings, data_dir))
            .transpose()?
            .unzip();
        let kind = RecordKind::of(data_dir, settings.keystores.as_deref()).on(spec);
        let shared = (!settings.shared_record.urls.is_empty()).then_some(kind);
        shared.iter().try_for_each(|kind| kind.mark_shared(&names_in(folder.as_ref())))?;
        let watch = Watch { spec: spec.clone(), clock, epochs: settings.watch_epochs };
        let (mut beside_record, mut data_folder) =
            (KeptHistory::read(&record_dir(data_dir))?, DataFolder::at(data_dir)?);
        if let Some(folder) = &mut folder {
            let stored = names_in(Some(folder));
            folder.history.follow(&mut data_folder);
            folder.history.reconcile_for_a_start(&mut beside_record, &stored, &data_folder);
            // The keystores may be read-only, and the data folder full.
            let _ = folder.history.share_exports(&mut beside_record, &stored, &data_folder);
            let _ = (beside_record.save(), folder.save_history());
            folder.history.do_without_saving();
        }
        let mut histories = vec![beside_record];
        // The commands that write it have the same default. Several signers may share it, so it is only read.
        let dir = settings.keystores.as_deref().unwrap_or(Path::new("keystores"));
        let mut fixed_floors = Floors::default();
        if folder.is_none() && dir.join(HISTORY_FILE).exists() {
            let history = KeptHistory::read(dir)?;
            fixed_floors = history.floors(spec.genesis_validators_root);
            histories.push(history);
        }
        let keystores = folder.is_some().then(|| dir.to_owned());
        let last_votes = folder.iter().flat_map(|folder| {
            let stored = names_in(Some(folder));
            [LastVote::read(dir, spec), LastVote::left_behind(dir, spec, stored)].concat()
        });
        let last_votes = last_votes.collect();
        let (keys, ready) = HeldKeys::new(
            (settings.interop_keys.keys(registry), &histories),
            folder,
            spec.genesis_validators_root,
            &data_folder,
            watch.begin(),
        );
        let (data_dir, note_unwritable) = (PathBuf::from(data_dir), Gauge::default());
        Ok((
            KeyManager {
                keys,
                ready,
                fixed_floors,
                keystores,
                last_votes,
                note_unwritable,
                server,
                watch,
                vouches,
                homes: stating::Inbox::open(&data_dir)?,
                data_dir,
                shared,
            },
            lock.flatten(),
        ))
    }

    /// The keys to start the signer with: all of them, unless they are to be watched for first.
    pub fn take_ready(&mut self) -> Vec<Key> {
        std::mem::take(&mut self.ready)
    }

    /// The others, for the signer to be [watching](crate::Signer::watching).
    pub fn watched(&self) -> tokio::sync::watch::Receiver<Vec<Key>> {
        self.keys.lend_watched()
    }

    /// The history that the signer must be [held to](crate::Signer::held_to).
    pub fn floors(&self) -> Floors {
        self.keys.floors().iter().chain(self.fixed_floors.iter()).collect()
    }

    /// Has the signer heed the votes and the leavings that are noted for its keys, and note its own. It also learns which keys are withheld.
    pub fn share_notes(&self, mut signer: Signer) -> std::io::Result<Signer> {
        if let Some(kind) = &self.shared {
            signer.record.remember(kind.notes(&signer.spec)).map_err(std::io::Error::other)?;
        }
        signer.watched.withheld = Some(self.keys.lend_withheld());
        let scribe = |keystores| Scribe::start(keystores, self.data_dir.clone(), self.note_unwritable());
        Ok(signer
            .after(self.last_votes.clone())
            .noting_by(self.keystores.as_deref().map(scribe).transpose()?))
    }

    /// Whether that fails, as a metric.
    pub fn note_unwritable(&self) -> Gauge {
        self.note_unwritable.clone()
    }

    /// How many keys are in each state, as a metric.
    pub fn counts(&self) -> KeyCounts {
        self.keys.counts()
    }

    /// Which keys it has from keystores, as a metric to compare with a [survey](crate::keys::survey).
    pub fn digest(&self) -> Gauge {
        self.keys.digest()
    }

    /// Serves the API, keeps the watch, takes vouches and states homes, until it is dropped.
    pub async fn run(self, signer: Mailbox, lookout: impl Lookout) -> Infallible {
        let keys = Arc::new(Mutex::new(self.keys));
        let serve = async {
            if let Some(server) = self.server {
                server.serve(keys.clone(), signer.clone(), self.watch.clone()).await;
            }
        };
        tokio::join!(
            serve,
            copy_history(&keys, &signer),
            hold_folder(&keys, &signer),
            follow_moves(&keys, &signer, self.shared),
            self.watch.keep(&keys, &signer, &lookout),
            self.homes.serve(&signer),
            self.vouches.serve(&signer, || async { keys.lock().await.watched(|_| true) }, &lookout)
        );
        std::future::pending().await
    }
}

/// Keeps with the keys what was imported into the record alone: by an earlier release, or beside other keystores.
/// It tries until that has worked.
async fn copy_history(keys: &Arc<Mutex<HeldKeys>>, signer: &Mailbox) {
    if keys.lock().await.folder().is_none() {
        return;
    }
    let copy = |keys: &mut HeldKeys, signer: &Mailbox| {
        // Taken while the signer runs, so that no write comes after another process has got the folder.
        let _lock = keys.folder().and_then(Folder::keep_locked);
        keys.hold_folder(signer)?;
        keys.keep(&signer.call(Signer::history_ahead)??)
    };
    let mut pause = COPY_AGAIN_AFTER;
    while let Err(error) = aside(keys, signer, copy).await {
        tracing::warn!(%error, "imported history may be only in the signing record, so do not lose the data folder");
        tokio::time::sleep(pause).await;
        pause = (2 * pause).min(256 * COPY_AGAIN_AFTER);
    }
}

async fn hold_folder(keys: &Arc<Mutex<HeldKeys>>, signer: &Mailbox) {
    while keys.lock().await.folder().is_some() {
        crate::beat::next_beat(LOOK_AT_FOLDER_EVERY).await;
        let _ = aside(keys, signer, HeldKeys::hold_folder).await;
    }
}

/// With a shared record, heeds keys that leave or come back even while nothing is signed, and marks those that are posted.
async fn follow_moves(keys: &Mutex<HeldKeys>, signer: &Mailbox, shared: Option<RecordKind>) {
    let Some(kind) = shared.map(Arc::new) else { return };
    let digest = keys.lock().await.digest();
    let mut marked = digest.get();
    loop {
        crate::beat::next_beat(LOOK_AT_FOLDER_EVERY).await;
        if signer.look(|it| it.record.has_moves_due(|| it.keyring.ids())).await.unwrap_or(false) {
            // After a failure they are still due.
            let _ = signer.ask(|it| it.agreed(|it| it.record.write_due_moves(&it.keyring.ids()))).await;
        }
        if marked != digest.get() {
            marked = digest.get();
            let (kind, names) = (kind.clone(), names_in(keys.lock().await.folder()));
            let _ = tokio::task::spawn_blocking(move || kind.list(&names)).await;
        }
    }
}

fn names_in(folder: Option<&Folder>) -> Vec<PublicKeyBytes> {
    folder.into_iter().flat_map(Folder::opened).map(|it| it.key.name()).collect()
}

/// Does work that may wait for the disk or for the signer.
async fn aside(
    keys: &Arc<Mutex<HeldKeys>>,
    signer: &Mailbox,
    work: fn(&mut HeldKeys, &Mailbox) -> Result<(), Failure>,
) -> Result<()> {
    let (mut keys, signer) = (keys.clone().lock_owned().await, signer.clone());
    Ok(tokio::task::spawn_blocking(move || work(&mut keys, &signer)).await??)
}

fn open_folder(dir: &Path, settings: &Settings, data_dir: &Path) -> Result<(Folder, Option<KeystoresLock>)> {
    let passwords = settings.password_file.as_deref();
    let passwords = passwords.ok_or_else(|| blame(dir)("these keystores need a --password-file"))?;
    let has_api = settings.keymanager_api.is_some();
    if has_api {
        let made = chain::disk::make_unsynced(dir, 0o700);
        made.with_context(|| format!("cannot make folder {}", dir.display()))?;
    }
    let lock = KeystoresLock::take(dir, data_dir)?;
    let cache_file = record_dir(data_dir).join(CACHE_FILE);
    let mut folder = Folder::open(dir, passwords, cache_file, settings.key_cache)?.under(lock.as_ref());
    ensure!(
        has_api || !folder.opened().is_empty(),
        blame(dir)("it holds no keystore: add some with `sealcast keys`")
    );
    ensure!(
        !(has_api && folder.has_empty_password()),
        blame(passwords)("it is empty, and imported keys would be kept under it; write a password in it")
    );
    if has_api {
        // If that fails, the keys still vote, and the first change tries again.
        let _ = folder.sync();
    }
    Ok((folder, lock))
}
