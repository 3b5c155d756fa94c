//! The keys that a signer has, and the order in which a change reaches record, folder and signer.
//!
//! That order is what makes a crash at any point safe:
//!
//! - **In:** history is synced, in the record and beside the keystores, then the keystore, and only then does the key sign. So no start finds a key without
//!   the history that came with it.
//! - **Out:** the key stops signing, then its keystore is set aside, and only then is its history given out. So no
//!   start finds a key whose history has left.
//!
//! Calls wait for the disk and for the signer's thread.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use rustc_hash::FxHashSet;
use strum::VariantNames;
use tokio::sync::watch;
use tracing::{error, info, warn};
use types::{Epoch, Hash256, PublicKeyBytes};

use crate::interchange::{ImportError, Interchange};
use crate::keys::{Additions, DataFolder, Folder, KeptHistory, KeyError, Newcomer, NotAdded, digest};
use crate::service::{Busy, Mailbox};
use crate::{Floors, Key, RecordError, RemovalError, Signer};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);
const NAMED_IN_THE_LOG: usize = 16;

/// What [`KeyCounts`] counts.
pub const KEY_COUNTS_HELP: &str = "Keys that sign, are watched for elsewhere, or are withheld";

/// The metric `signer_keys`, by `state`.
pub type KeyCounts = Family<[(&'static str, &'static str); 1], Gauge>;

#[derive(strum::IntoStaticStr, strum::VariantNames)]
#[strum(serialize_all = "snake_case")]
enum State {
    Signing,
    /// It has been here `since` then, and was not seen in the `quiet` epochs.
    Watching {
        key: Box<Key>,
        since: Instant,
        quiet: BTreeSet<Epoch>,
    },
    /// It does not sign: it was seen elsewhere, it has left with an export, or storing or removing it failed.
    Withheld,
}

struct Held {
    state: State,
    /// A development key, which is in the settings and not in the folder.
    is_fixed: bool,
    /// It has left with an export, or storing or removing its keystore failed half way. An import is no duplicate.
    is_in_doubt: bool,
    derivation_path: Option<String>,
}

/// What became of one key of a request. Lower-cased, these are the standard's words.
#[derive(Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(super) enum Status {
    Imported,
    Duplicate,
    Deleted,
    NotActive,
    NotFound,
    Error(String),
}

/// Why a whole request changed nothing.
#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error("slashing_protection: {0}")]
    History(ImportError),
    #[error(transparent)]
    Password(KeyError),
    #[error("cannot sync {0}; check the disk")]
    Folder(#[from] KeyError),
    #[error("cannot keep the history with the keys, in {0}; check the disk and the folder's permissions")]
    NotKept(KeyError),
    #[error(
        "the folder of keystores was replaced while the signer ran; once no other signer has its keys, restart this one"
    )]
    Displaced,
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error(transparent)]
    Removal(#[from] RemovalError),
    #[error(transparent)]
    Stopping(#[from] Busy),
}

pub(super) struct HeldKeys {
    held: BTreeMap<[u8; 48], Held>,
    folder: Option<Folder>,
    /// Its `genesis_validators_root`.
    network: Hash256,
    counts: KeyCounts,
    /// Of the keys in the folder's opened keystores.
    digest: Gauge,
    /// The keys that are being watched for.
    sponsors: watch::Sender<Vec<Key>>,
    withheld: watch::Sender<Vec<PublicKeyBytes>>,
    /// Whether another folder has taken the place of ours, and is not ours to use.
    is_displaced: bool,
}

impl HeldKeys {
    /// Also returns the keys that may sign at once. With `watch_from`, there are none. `elsewhere` says which of the
    /// `fixed` have left, unless they have a keystore too.
    pub(super) fn new(
        (fixed, elsewhere): (Vec<Key>, &[KeptHistory]),
        folder: Option<Folder>,
        network: Hash256,
        data_dir: &DataFolder,
        watch_from: Option<Instant>,
    ) -> (Self, Vec<Key>) {
        let mut retired = FxHashSet::from_iter(elsewhere.iter().flat_map(|it| it.retired(network, data_dir)));
        folder.iter().flat_map(Folder::opened).for_each(|it| _ = retired.remove(&it.key.name()));
        retired.extend(folder.iter().flat_map(|it| it.history.retired(network, data_dir)));
        let stored =
            folder.iter().flat_map(Folder::opened).map(|it| (it.key.clone(), false, it.keystore.path()));
        let (mut held, mut ready) = (BTreeMap::new(), Vec::new());
        for (key, is_fixed, derivation_path) in fixed.into_iter().map(|key| (key, true, None)).chain(stored) {
            let has_left = retired.contains(&key.name());
            held.entry(key.name().0).or_insert_with(|| Held {
                state: if has_left { State::Withheld } else { admit(key, watch_from, &mut ready) },
                is_fixed,
                is_in_doubt: has_left,
                derivation_path,
            });
        }
        let left = Vec::from_iter(
            held.iter().filter(|(_, held)| held.is_in_doubt).map(|(key, _)| PublicKeyBytes(*key)),
        );
        if !left.is_empty() {
            error!(
                keys = left.len(),
                first = Vec::from_iter(left.iter().take(NAMED_IN_THE_LOG).map(ToString::to_string)).join(" "),
                "these keys have left with `sealcast keys export-history`, and do not sign here; once no other signer \
                 has them, stop this one and bring their history back with `sealcast keys import-history`, or give \
                 `sealcast keys import` their keystores in this signer's folder"
            );
        }
        let keys = HeldKeys {
            held,
            folder,
            network,
            counts: KeyCounts::default(),
            digest: Gauge::default(),
            sponsors: watch::Sender::default(),
            withheld: watch::Sender::default(),
            is_displaced: false,
        };
        keys.count();
        (keys, ready)
    }

    pub(super) fn counts(&self) -> KeyCounts {
        self.counts.clone()
    }

    pub(super) fn digest(&self) -> Gauge {
        self.digest.clone()
    }

    pub(super) fn lend_watched(&self) -> watch::Receiver<Vec<Key>> {
        self.sponsors.subscribe()
    }

    pub(super) fn lend_withheld(&self) -> watch::Receiver<Vec<PublicKeyBytes>> {
        self.withheld.subscribe()
    }

    pub(super) fn folder(&self) -> Option<&Folder> {
        self.folder.as_ref()
    }

    /// The history that is kept with the keys.
    pub(super) fn floors(&self) -> Floors {
        self.folder.as_ref().map(|folder| folder.history.floors(self.network)).unwrap_or_default()
    }

    /// Adds to that, durably.
    pub(super) fn keep(&mut self, floors: &Floors) -> Result<(), Failure> {
        let Some(folder) = &mut self.folder else { return Ok(()) };
        folder.history.raise(self.network, floors);
        folder.save_history().map_err(Failure::NotKept)
    }

    /// Keeps the folder locked though it is replaced. If it cannot, all keys stop for the rest of this life.
    pub(super) fn hold_folder(&mut self, signer: &Mailbox) -> Result<(), Failure> {
        if !self.is_displaced
            && let Some(Err(error)) = self.folder.as_mut().map(Folder::follow)
        {
            let all = Vec::from_iter(self.held.keys().copied().map(PublicKeyBytes));
            signer.call(move |signer| signer.drop_keys(&all))?;
            self.held.values_mut().for_each(|held| held.state = State::Withheld);
            self.is_displaced = true;
            error!(%error, "RISK OF SLASHING, so no key signs: {}", Failure::Displaced);
            self.count();
        }
        if self.is_displaced { Err(Failure::Displaced) } else { Ok(()) }
    }

    /// Each key, its derivation path, and whether it is beyond the API's power to remove.
    pub(super) fn list(&self) -> impl Iterator<Item = (PublicKeyBytes, Option<&str>, bool)> {
        self.held
            .iter()
            .map(|(key, held)| (PublicKeyBytes(*key), held.derivation_path.as_deref(), held.is_fixed))
    }

    /// One status for each newcomer. `watch_from` is asked when the keys are on the disk.
    pub(super) fn import(
        &mut self,
        signer: &Mailbox,
        newcomers: Vec<Result<Newcomer, String>>,
        history: Option<Interchange>,
        watch_from: impl FnOnce() -> Option<Instant>,
    ) -> Result<Vec<Status>, Failure> {
        let _lock = self.folder.as_ref().and_then(Folder::keep_locked);
        self.hold_folder(signer)?;
        self.folder.iter().try_for_each(Folder::check_password).map_err(Failure::Password)?;
        let floors = history.as_ref().map(|history| history.floors(None));
        let size = history.as_ref().map_or(0, |history| history.data.len());
        let imported = between_votes(signer, size, move |signer| match history {
            Some(history) => signer.import(&history),
            None => Ok(signer.load()?),
        })?;
        imported.map_err(|error| match error {
            ImportError::Record(error) => Failure::Record(error),
            error => Failure::History(error),
        })?;
        floors.iter().try_for_each(|floors| self.keep(floors))?;

        let names = Vec::from_iter(newcomers.iter().flatten().map(|newcomer| newcomer.key.name()));
        between_votes(signer, names.len(), move |signer| signer.expect(&names))??;

        let folder = self.folder.as_mut().expect("the API runs only with a folder");
        folder.sync()?;
        let (mut stored, mut posted) = (BTreeMap::new(), Vec::<Key>::new());
        let mut additions = Additions::default();
        let mut store = |newcomer: Newcomer| {
            let (key, derivation_path) = (newcomer.key.clone(), newcomer.keystore.path());
            let name = key.name().0;
            if self.held.get(&name).is_some_and(|held| !held.is_in_doubt) || stored.contains_key(&name) {
                posted.extend((!stored.contains_key(&name)).then_some(key));
                return Ok(Status::Duplicate);
            }
            match folder.add(newcomer, &mut additions) {
                Ok(()) => stored.insert(name, (key, derivation_path)),
                Err(NotAdded::Absent(error)) => {
                    return Err(format!("cannot write {error}; check the disk and the folder's permissions"));
                }
                Err(NotAdded::MayStay(error)) => {
                    let state = State::Withheld;
                    self.held
                        .insert(name, Held { state, is_fixed: false, is_in_doubt: true, derivation_path });
                    return Err(may_stay(&error));
                }
            };
            Ok(Status::Imported)
        };
        let mut statuses: Vec<_> =
            newcomers.into_iter().map(|it| it.and_then(&mut store).unwrap_or_else(Status::Error)).collect();
        let back = folder.history.reinstate(|key| stored.contains_key(&key.0));
        if let Err(error) =
            folder.save_history().and_then(|()| folder.history.note_added(&back, folder.history.next_time()))
        {
            for (name, (_, derivation_path)) in std::mem::take(&mut stored) {
                let state = State::Withheld;
                self.held.insert(name, Held { state, is_fixed: false, is_in_doubt: true, derivation_path });
            }
            let imported = statuses.iter_mut().filter(|status| **status == Status::Imported);
            imported.for_each(|status| *status = Status::Error(may_stay(&error)));
        }
        // Only now, since they then sign in every signer of a shared record, and must not after a reply of `error`.
        let names =
            Vec::from_iter(posted.iter().map(Key::name).chain(stored.keys().copied().map(PublicKeyBytes)));
        let watch_from = watch_from();
        let taken_back = between_votes(signer, names.len(), move |signer| {
            if watch_from.is_none() || !signer.record.is_shared() {
                return signer.record.set_left(&names, false).map(|()| Vec::new());
            }
            // One that has left may be signing elsewhere, though its keystore has stayed here.
            signer.bring_up_to_date()?;
            posted.retain(|key| signer.record.has_left(&key.name()));
            signer.drop_keys(&Vec::from_iter(posted.iter().map(Key::name)));
            signer.record.ask_back(&names).map(|()| posted)
        });
        for key in taken_back.iter().flatten().flatten() {
            let state = admit(key.clone(), watch_from, &mut Vec::new());
            self.held.entry(key.name().0).and_modify(|held| held.state = state);
        }
        if let Ok(Err(error)) = taken_back {
            let taken = statuses.iter_mut().filter(|it| matches!(it, Status::Imported | Status::Duplicate));
            taken.for_each(|status| *status = Status::Error(may_have_left(&error)));
        }
        if !stored.is_empty() {
            info!(keys = stored.len(), "imported keys");
            let mut ready = Vec::new();
            for (name, (key, derivation_path)) in stored {
                let state = admit(key, watch_from, &mut ready);
                self.held.insert(name, Held { state, is_fixed: false, is_in_doubt: false, derivation_path });
            }
            // They are imported whatever comes of this. Whoever is told otherwise would run them elsewhere too.
            let names = Vec::from_iter(ready.iter().map(Key::name));
            if !matches!(between_votes(signer, names.len(), move |signer| signer.add_keys(ready)), Ok(Ok(())))
            {
                warn!(
                    "the signer is stopping or cannot write, so the imported keys sign from its next start"
                );
                for name in names {
                    let withhold = |held: &mut Held| (held.state, held.is_in_doubt) = (State::Withheld, true);
                    self.held.entry(name.0).and_modify(withhold);
                }
            }
            folder.refresh_cache();
        }
        self.count();
        Ok(statuses)
    }

    /// One status for each key, and the history of those that will never sign here again.
    pub(super) fn remove(
        &mut self,
        signer: &Mailbox,
        keys: &[PublicKeyBytes],
    ) -> Result<(Vec<Status>, Interchange), Failure> {
        let _lock = self.folder.as_ref().and_then(Folder::keep_locked);
        self.hold_folder(signer)?;
        let is_fixed = |key: &PublicKeyBytes| self.held.get(&key.0).is_some_and(|held| held.is_fixed);
        let leaving: Vec<_> = keys.iter().copied().filter(|key| !is_fixed(key)).collect();
        let folder = self.folder.as_mut().expect("the API runs only with a folder");
        folder.sync()?;
        // A key that is watched for, withheld or copied in by hand is not the signer's, and may be signing elsewhere.
        let stored: FxHashSet<_> = folder.keystores().into_iter().map(|(key, _)| key).collect();
        let (mut held, mut absent): (Vec<_>, Vec<_>) = leaving.iter().partition(|key| stored.contains(key));
        // The reply to an earlier life's deletion may have been lost together with its record.
        let deleted = if absent.is_empty() { FxHashSet::default() } else { folder.deleted() };
        absent.retain(|key| deleted.contains(key));
        between_votes(signer, leaving.len(), move |signer| {
            signer.load()?;
            held.extend(absent.into_iter().filter(|key| signer.record.id_of(key).is_none()));
            signer.enrol(&held)
        })??;
        let mut history = stop_signing(signer, leaving.as_slice().into())?;

        let known: FxHashSet<_> = history.keys().collect();
        let mut outcomes = BTreeMap::from_iter(leaving.iter().map(|key| key.0).zip(folder.remove(&leaving)));
        history.retain(|key| outcomes[&key.0].is_ok());
        let status = |key: &PublicKeyBytes| match outcomes.get_mut(&key.0) {
            None => Status::Error("it is a development key; take it out of --interop-keys".into()),
            Some(Err(error)) => {
                self.held
                    .entry(key.0)
                    .and_modify(|held| (held.state, held.is_in_doubt) = (State::Withheld, true));
                Status::Error(format!(
                    "it has stopped signing, but would sign again after a restart: cannot remove {error}; mend that, and ask again"
                ))
            }
            Some(Ok(had_keystore)) => {
                self.held.remove(&key.0);
                match (std::mem::take(had_keystore), known.contains(key)) {
                    (true, _) => Status::Deleted,
                    (false, true) => Status::NotActive,
                    (false, false) => Status::NotFound,
                }
            }
        };
        let statuses: Vec<_> = keys.iter().map(status).collect();
        info!(keys = statuses.iter().filter(|status| **status == Status::Deleted).count(), "deleted keys");
        self.count();
        Ok((statuses, history))
    }

    /// The keys that are being watched for, and came at a moment that `counts`.
    pub(super) fn watched(&self, counts: impl Fn(Instant) -> bool) -> Vec<PublicKeyBytes> {
        let watched = self
            .held
            .iter()
            .filter(|(_, it)| matches!(it.state, State::Watching { since, .. } if counts(since)));
        watched.map(|(key, _)| PublicKeyBytes(*key)).collect()
    }

    /// None of the watched keys voted in this epoch. Starts those that have now been quiet for `enough`, from
    /// the `first_epoch` that began after they came.
    pub(super) fn note_quiet(
        &mut self,
        signer: &Mailbox,
        epoch: Epoch,
        enough: u64,
        first_epoch: impl Fn(Instant) -> Epoch,
    ) -> Result<(), Failure> {
        let mut ready = Vec::new();
        for held in self.held.values_mut() {
            if let State::Watching { key, since, quiet } = &mut held.state {
                quiet.insert(epoch);
                quiet.retain(|it| (first_epoch(*since)..=epoch).contains(it));
                ready.extend((quiet.len() as u64 >= enough).then(|| Key::clone(key)));
            }
        }
        let names: Vec<_> = ready.iter().map(Key::name).collect();
        if !ready.is_empty() {
            signer.call(move |signer| signer.add_passed(epoch, ready))??;
            names
                .iter()
                .for_each(|key| _ = self.held.entry(key.0).and_modify(|held| held.state = State::Signing));
            info!(keys = names.len(), "these keys were not seen elsewhere, and begin to sign");
            self.count();
        }
        Ok(())
    }

    /// Begins every watch again.
    pub(super) fn forget_quiet(&mut self) {
        for held in self.held.values_mut() {
            if let State::Watching { quiet, .. } = &mut held.state {
                quiet.clear();
            }
        }
    }

    /// Some watched keys voted. Whoever has those may have the others too, so no key that is waiting starts,
    /// whenever it came. The `stopped` had passed, and were taken from the signer again.
    pub(super) fn note_seen(&mut self, epoch: Epoch, seen: &[PublicKeyBytes], stopped: Vec<PublicKeyBytes>) {
        let watched = [self.watched(|_| true), stopped].concat();
        watched
            .iter()
            .for_each(|key| _ = self.held.entry(key.0).and_modify(|held| held.state = State::Withheld));
        error!(
            epoch,
            seen = seen.len(),
            first = %seen[0],
            withheld = watched.len(),
            "RISK OF SLASHING: another signer votes with these keys, so they will not sign here; stop it, then restart this one"
        );
        self.count();
    }

    fn count(&self) {
        for name in State::VARIANTS {
            let count = self.held.values().filter(|held| <&str>::from(&held.state) == *name).count();
            self.counts.get_or_create(&[("state", name)]).set(count as i64);
        }
        let watched = |held: &Held| {
            if let State::Watching { key, .. } = &held.state { Some(Key::clone(key)) } else { None }
        };
        self.sponsors.send_replace(self.held.values().filter_map(watched).collect());
        let withheld = self.held.iter().filter(|(_, held)| matches!(held.state, State::Withheld));
        self.withheld.send_replace(withheld.map(|(key, _)| PublicKeyBytes(*key)).collect());
        self.digest.set(digest(self.folder.iter().flat_map(Folder::opened).map(|it| it.key.name())));
    }
}

fn may_stay(error: &KeyError) -> String {
    format!(
        "it does not sign, but may after a restart: cannot write {error}; mend that, and then import it again or delete it"
    )
}

fn may_have_left(error: &RecordError) -> String {
    format!(
        "it is stored and may sign, but if it was ever deleted it may also stay stopped: {error}; import it again or delete it"
    )
}

/// Runs a `job` on so many keys on the signer's thread. A large one first waits for the slot's votes, for two slots at most.
fn between_votes<T: Send + 'static>(
    signer: &Mailbox,
    keys: usize,
    job: impl FnOnce(&mut Signer) -> T + Send + 'static,
) -> Result<T, Busy> {
    let began = Instant::now();
    while signer
        .call(move |it| it.would_delay_votes(keys) && began.elapsed() < 2 * it.spec.slot_duration())?
    {
        std::thread::sleep(ASK_AGAIN_AFTER);
    }
    signer.call(job)
}

/// Waits up to a slot for a moment at which that costs the other keys nothing, and for a signer that has just started
/// to hear from the chain. A vote that they cast meanwhile has the rest of its slot to be aggregated. Returns the keys' history.
fn stop_signing(signer: &Mailbox, keys: Arc<[PublicKeyBytes]>) -> Result<Interchange, Failure> {
    let began = Instant::now();
    loop {
        let keys = keys.clone();
        let removed = between_votes(signer, keys.len(), move |signer| {
            let slots = 1 + u32::from(signer.awaits_aggregate(&keys));
            let may_wait = began.elapsed() < slots * signer.spec.slot_duration();
            let removed = (!may_wait || !signer.removal_is_costly(&keys)).then(|| signer.remove_keys(&keys));
            removed.filter(|removed| !may_wait || !matches!(removed, Err(RemovalError::NotCaughtUp)))
        })?;
        match removed {
            Some(history) => return Ok(history?),
            None => std::thread::sleep(ASK_AGAIN_AFTER),
        }
    }
}

/// A new key's state. If it may sign, it goes into `ready`.
fn admit(key: Key, watch_from: Option<Instant>, ready: &mut Vec<Key>) -> State {
    let Some(since) = watch_from else {
        ready.push(key);
        return State::Signing;
    };
    State::Watching { key: key.into(), since, quiet: BTreeSet::new() }
}
