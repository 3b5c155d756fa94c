//! A running signer's folder of keystores, opened. A change is on the disk before its call returns.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use rustc_hash::{FxHashMap, FxHashSet};
use tracing::{info, warn};
use types::PublicKeyBytes;

use super::deletion::Additions;
use super::error::{KeyError, blame};
use super::finding::{Found, drafts_in, find_own, keystore_paths, read_keystore};
use super::history::KeptHistory;
use super::lock::{KeystoresLock, WeakLock};
use super::passwords::Passwords;
use super::unlock::{Key, OPENED_AT_ONCE, unlock_with};
use super::{cache, deletion, files};
use crate::keystore::{Keystore, KeystoreError, Password, Stretch};

/// A keystore and its key.
pub(crate) struct Opened {
    path: PathBuf,
    pub(crate) keystore: Keystore,
    pub(crate) key: Key,
}

/// A keystore from elsewhere, checked, and in the form in which the folder will keep it.
pub(crate) struct Newcomer {
    pub(crate) keystore: Keystore,
    password: Password,
    pub(crate) key: Key,
}

/// Why a keystore was not added.
#[derive(Debug)]
pub(crate) enum NotAdded {
    /// A later start will find no keystore that it would not have found anyway.
    Absent(KeyError),
    /// A later start may find it, so the folder counts it as its own until it is removed.
    MayStay(KeyError),
}

pub(crate) struct Folder {
    dir: PathBuf,
    lock: WeakLock,
    passwords: Arc<Passwords>,
    password_file: PathBuf,
    /// From a folder of passwords, those with which the keystores were opened or stored.
    own_passwords: FxHashMap<PublicKeyBytes, Password>,
    cache_file: PathBuf,
    keeps_cache: bool,
    opened: Vec<Opened>,
    /// The keys of those.
    names: FxHashSet<PublicKeyBytes>,
    pub(crate) history: KeptHistory,
    /// Whether all that the start found is known to be durable.
    is_synced: bool,
    is_password_synced: bool,
    /// How many keys the start took from the cache.
    pub(crate) from_cache: usize,
}

impl Folder {
    /// Opens every keystore, by way of the cache where that has its key.
    pub(crate) fn open(
        dir: &Path,
        passwords: &Path,
        cache_file: PathBuf,
        keeps_cache: bool,
    ) -> Result<Self, KeyError> {
        let password_file = passwords.to_owned();
        let (began, passwords) = (Instant::now(), Passwords::at(passwords)?);
        let read_cache = || keeps_cache.then(|| cache::read(&cache_file, &passwords)).flatten();
        let (found, cached) = std::thread::scope(|scope| {
            let reading = std::thread::Builder::new().spawn_scoped(scope, read_cache);
            let found = find_own(dir);
            (found, reading.map_or_else(|_| read_cache(), |it| it.join().expect("reading does not panic")))
        });
        let cache::Cached { keys: cached, was_slow } = cached.unwrap_or_default();
        let (Found { keystores, passed_over }, history) = (found?, KeptHistory::read(dir)?);
        // An earlier release wrote none. The folder may be read-only.
        let _ = (history.guard(), deletion::mark_all(dir, keystores.iter().map(|(_, it)| it)));
        for (path, why) in passed_over {
            if why == super::marks::DELETED {
                warn!(path = %path.display(), why, "this keystore does not sign");
            } else {
                info!(path = %path.display(), why, "passed over among the keystores");
            }
        }
        let stated = keystores.iter().filter_map(|(_, keystore)| keystore.public_key());
        let own_passwords = stated
            .filter(|key| passwords.file_of(key).is_some())
            .filter_map(|key| Some((key, passwords.of(&key).ok()?)))
            .collect();
        let cached_key = |keystore: &Keystore| {
            cached
                .get(&keystore.fingerprint())
                .filter(|key| keystore.public_key() == Some(key.name()))
                .cloned()
        };
        let (known, new): (Vec<_>, Vec<_>) =
            keystores.into_iter().partition(|(_, it)| cached_key(it).is_some());
        if new.len() > OPENED_AT_ONCE {
            info!(keystores = new.len(), "opening keystores that are not cached, at up to a second each");
        }
        let keys: Vec<_> =
            known.iter().filter_map(|(_, it)| cached_key(it)).chain(unlock_with(&new, &passwords)?).collect();
        let (from_cache, names) = (known.len(), keys.iter().map(Key::name).collect());
        let used = FxHashSet::from_iter(known.iter().map(|(_, keystore)| keystore.fingerprint())).len();
        let is_current = used > 0 && used == cached.len() && !new.iter().any(|(_, it)| cache::takes(it));
        let opened = known.into_iter().chain(new).zip(keys).map(|((path, keystore), key)| Opened {
            path,
            keystore,
            key,
        });
        let folder = Folder {
            dir: dir.into(),
            lock: WeakLock::default(),
            passwords: passwords.into(),
            password_file,
            own_passwords,
            cache_file,
            keeps_cache,
            opened: opened.collect(),
            names,
            history,
            is_synced: false,
            is_password_synced: false,
            from_cache,
        };
        if !is_current || was_slow {
            folder.refresh_cache();
        }
        let took_ms = began.elapsed().as_millis() as u64;
        info!(
            keystores = folder.opened.len(),
            from_cache = folder.from_cache,
            took_ms,
            "opened the keystores"
        );
        Ok(folder)
    }

    pub(crate) fn under(self, lock: Option<&KeystoresLock>) -> Self {
        Folder { lock: lock.map(KeystoresLock::downgrade).unwrap_or_default(), ..self }
    }

    /// A share in the signer's lock, for a change that may outlast the signer. Take it before asking that anything.
    pub(crate) fn keep_locked(&self) -> Option<KeystoresLock> {
        self.lock.upgrade()
    }

    /// Locks a folder that has been put in this one's place. Fails if the keys may no longer be ours alone: someone
    /// else has that folder, or its history tells of more than we know.
    pub(crate) fn follow(&mut self) -> Result<(), KeyError> {
        let Some(lock) = self.keep_locked() else { return Ok(()) };
        if lock.follow(&self.dir)? {
            self.is_synced = false;
            if !self.history.covers(&KeptHistory::read(&self.dir)?) {
                return Err(blame(&self.dir)("history has been imported or exported there"));
            }
        }
        Ok(())
    }

    /// Makes durable what an earlier life stored or removed just before it was killed, so that we may confirm it.
    /// Once this has worked, it does nothing.
    pub(crate) fn sync(&mut self) -> Result<(), KeyError> {
        if !self.is_synced {
            files::sync_folder(&self.dir).map_err(blame(&self.dir))?;
            self.is_synced = true;
        }
        Ok(())
    }

    /// Makes the changes to its history durable.
    pub(crate) fn save_history(&mut self) -> Result<(), KeyError> {
        if self.history.is_changed() {
            self.sync_surroundings()?;
        }
        self.history.save()
    }

    /// Makes durable what the folder's files are of no use without: the password, and the folder's own name.
    fn sync_surroundings(&mut self) -> Result<(), KeyError> {
        if !self.is_password_synced {
            chain::disk::sync_given_file(&self.password_file).map_err(blame(&self.password_file))?;
            self.is_password_synced = true;
        }
        // A folder with no key may itself be new.
        if self.opened.is_empty() {
            chain::disk::sync_above(&self.dir).map_err(blame(&self.dir))?;
        }
        Ok(())
    }

    /// Fails if the next start would not open what is stored now. A pipe, or a file that was taken away, says nothing.
    pub(crate) fn check_password(&self) -> Result<(), KeyError> {
        let Passwords::Shared(ours) = &*self.passwords else { return Ok(()) };
        match self.password_file.is_file().then(|| Password::read(&self.password_file)) {
            Some(Ok(now)) if now != *ours => Err(blame(&self.password_file)(
                "it has changed since the signer started, and keys would be kept under the old password; \
                 put that back, or encrypt the keystores anew and restart",
            )),
            _ => Ok(()),
        }
    }

    pub(crate) fn opened(&self) -> &[Opened] {
        &self.opened
    }

    pub(crate) fn has_empty_password(&self) -> bool {
        matches!(&*self.passwords, Passwords::Shared(password) if password.is_empty())
    }

    /// Makes [`Newcomer`]s of keystores' JSON and passwords. That takes a second or two each, and needs no lock.
    pub(crate) fn opener(
        &self,
    ) -> impl Fn(&str, Password) -> Result<Newcomer, KeystoreError> + Clone + Send + Sync + use<> {
        let passwords = self.passwords.clone();
        move |json, password| {
            let keystore = Keystore::parse(json.as_bytes())?;
            let contents = keystore.open(&password)?;
            let key = Key::from(contents.only_key()?);
            // Its own is taken as it will be read from its file. If that file cannot be read, `add` says so.
            let kept_under = passwords.of(&key.name()).unwrap_or_else(|_| Password::new(password.as_str()));
            let keystore = match kept_under == password && contents.is_standard {
                true => keystore,
                false => {
                    Keystore::encrypt(key.secret(), &kept_under, Stretch::Scrypt).with_path_of(&keystore)
                }
            };
            Ok(Newcomer { keystore, password: kept_under, key })
        }
    }

    /// The password goes first, because a keystore without one would stop the next start.
    pub(crate) fn add(
        &mut self,
        Newcomer { keystore, password, key }: Newcomer,
        additions: &mut Additions,
    ) -> Result<(), NotAdded> {
        let (path, password_file) =
            (self.dir.join(format!("{}.json", key.name())), self.passwords.file_of(&key.name()));
        let was_there = path.exists() || self.names.contains(&key.name());
        let ready = self.sync_surroundings().and_then(|()| self.passwords.keep(&key.name(), &password));
        ready.map_err(NotAdded::Absent)?;
        let write = || {
            let json = serde_json::to_vec_pretty(&keystore).map_err(blame(&path))?;
            files::replace(&path, &json).map_err(blame(&path))
        };
        // A failure may come after the file has got its name. One that we did not bring is not ours to take back.
        let outcome = match additions.undelete(&self.dir, &keystore, write) {
            Err(error)
                if !was_there && (matches!(path.try_exists(), Ok(false)) || files::remove(&path).is_ok()) =>
            {
                return Err(NotAdded::Absent(error));
            }
            outcome => outcome.map_err(NotAdded::MayStay),
        };
        self.own_passwords.extend(password_file.map(|_| (key.name(), password)));
        if was_there {
            self.opened.retain(|it| it.path != path);
        }
        self.names.insert(key.name());
        self.opened.push(Opened { path, keystore, key });
        outcome
    }

    /// Each key that the next start may find, with its file: those that were copied in by hand since this one too.
    pub(crate) fn keystores(&self) -> Vec<(PublicKeyBytes, PathBuf)> {
        let unnamed = self.opened.iter().filter(|it| it.keystore.public_key().is_none());
        let unnamed = FxHashMap::from_iter(unnamed.map(|it| (it.keystore.fingerprint(), it.key.name())));
        let key_in = |keystore: Keystore| {
            keystore.public_key().or_else(|| unnamed.get(&keystore.fingerprint()).copied()).or_else(|| {
                // With a folder of passwords, no start opens one that states no key.
                let Passwords::Shared(password) = &*self.passwords else { return None };
                Some(keystore.decrypt(password).ok()?.public_key().into())
            })
        };
        let named = |path: PathBuf| Some((key_in(read_keystore(&path).ok()?)?, path));
        let found = keystore_paths(&self.dir).into_iter().flatten().filter_map(named);
        found.chain(self.opened.iter().map(|it| (it.key.name(), it.path.clone()))).collect()
    }

    /// The keys that have a deleted keystore.
    pub(crate) fn deleted(&self) -> FxHashSet<PublicKeyBytes> {
        deletion::deleted_in(&self.dir)
    }

    /// Sets aside these keys' keystores, those that were copied in by hand since the start too, and then their
    /// passwords: either may be the only copy. Removes their cached copies. Says for each whether it had any.
    pub(crate) fn remove(&mut self, keys: &[PublicKeyBytes]) -> Vec<Result<bool, KeyError>> {
        let mut held = FxHashMap::<_, FxHashSet<_>>::default();
        self.keystores().into_iter().for_each(|(key, path)| _ = held.entry(key).or_default().insert(path));
        let remove_keystores = |key: &PublicKeyBytes| {
            let Some(paths) = held.get(key) else { return Ok(false) };
            paths.iter().try_for_each(|path| deletion::delete(path))?;
            Ok(true)
        };
        let outcomes: Vec<_> = keys.iter().map(remove_keystores).collect();
        let gone: FxHashSet<_> =
            keys.iter().zip(&outcomes).filter(|(_, it)| matches!(it, Ok(true))).map(|(key, _)| key).collect();
        if !gone.is_empty() {
            self.opened.retain(|it| !gone.contains(&it.key.name()));
            self.names.retain(|key| !gone.contains(key));
            self.own_passwords.retain(|key, _| !gone.contains(key));
            self.refresh_cache();
            let marked = find_own(&self.dir).and_then(|found| {
                let opened = self.opened.iter().map(|it| &it.keystore);
                let live = found.keystores.iter().map(|(_, it)| it).chain(opened);
                deletion::mark_all(&self.dir, live).map_err(blame(&self.dir))
            });
            if let Err(error) = marked {
                warn!(%error, "cannot mark the deleted keys, so until the next start a restore of their keystores may undo that");
            }
        }
        for draft in drafts_in(&self.dir) {
            if read_keystore(&draft).is_ok_and(|it| it.public_key().is_some_and(|key| gone.contains(&key)))
                && let Err(error) = files::remove(&draft)
            {
                warn!(file = %draft.display(), %error, "cannot remove a spare copy of a deleted key");
            }
        }
        for file in gone.into_iter().filter_map(|key| self.passwords.file_of(key)) {
            if let Err(error) = files::set_aside(&file) {
                warn!(file = %file.display(), %error, "cannot set a deleted key's password aside");
            }
        }
        outcomes
    }

    /// Whether the key's own password, if it has one, is still that of its keystore. The cache must not let another open it.
    fn has_its_password(&self, key: &PublicKeyBytes) -> bool {
        self.passwords.file_of(key).is_none()
            || self.passwords.of(key).is_ok_and(|now| self.own_passwords.get(key) == Some(&now))
    }

    /// Makes the cache hold the folder's keys and no others. Without one the next start is only slower.
    pub(crate) fn refresh_cache(&self) {
        let keeps_cache = self.keeps_cache && self.check_password().is_ok();
        let cacheable = self
            .opened
            .iter()
            .filter(|it| keeps_cache && cache::takes(&it.keystore) && self.has_its_password(&it.key.name()));
        let keys: Vec<_> = cacheable.map(|it| (&it.keystore, &it.key)).collect();
        let file = self.cache_file.display();
        if keys.len() > OPENED_AT_ONCE {
            match cache::write(&self.cache_file, &self.passwords, &keys) {
                Ok(()) => {
                    return info!(
                        keys = keys.len(),
                        %file,
                        "wrote a second copy of the keys, encrypted under their passwords, to start faster; --no-key-cache turns this off"
                    );
                }
                Err(error) => {
                    warn!(%file, %error, "cannot write the key cache, so the next start will be slow")
                }
            }
        }
        if let Err(error) = files::remove(&self.cache_file) {
            warn!(%file, %error, "cannot remove an old key cache; remove it by hand");
        }
    }
}
