//! Finds and opens the keys in other clients' folders.
//!
//! No key is left out in silence, and none is taken that its owner has switched off: that one may be signing elsewhere.

mod lighthouse;
mod places;
mod stopped;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf, absolute};

use rustc_hash::{FxHashMap, FxHashSet};
use types::PublicKeyBytes;
use walkdir::WalkDir;

use self::lighthouse::{DEFINITIONS_FILE, Definition};
pub use self::stopped::set_aside_in;
use self::stopped::{Surroundings, has_a_live_name, is_a_set_aside_folder, is_off_in_nimbus};
use super::error::{KeyError, blame};
use super::files::aside_names;
use super::finding::{
    A_CACHE, Content, Found, content_of, is_a_signers_note, is_hidden, name_of, read_keystore,
};
use super::history::KeptHistory;
use super::marks::{is_a_mark, is_deleted};
use super::passwords::Passwords;
use super::returning::Stop;
use super::unlock::{Key, stretch_each};
use crate::keystore::{Contents, Keystore, KeystoreError, Password};

const SET_ASIDE: &str = "its name says that it was set aside; name it, to import it";
const DELETED: &str = "its key was deleted in that folder; name it alone, to import it";
const DEPARTED: &str = "its key left with an earlier export; name it alone, to import it";

/// Other clients' keystores, and what is known of their passwords.
#[derive(Default)]
pub struct Foreign {
    /// The keystores, and all else that was met.
    pub found: Found,
    defined: FxHashMap<PublicKeyBytes, Definition>,
    /// The keystores that the user has named, which are taken even if they are switched off.
    named: FxHashSet<PathBuf>,
    /// Why the keys of some of the keystores were stopped.
    stops: FxHashMap<PathBuf, Stop>,
    /// The folders that were met in which a signer has deleted keys.
    with_deletions: FxHashMap<PathBuf, KeptHistory>,
    /// The keys that were passed over because they had left their signer.
    pub departed: Vec<(PublicKeyBytes, Stop)>,
    /// What the user has named for their passwords.
    given: Option<(PathBuf, Passwords)>,
}

/// A key from another client.
pub struct Incoming<'a> {
    /// The key.
    pub key: Key,
    /// The password to keep it under.
    pub password: Password,
    /// Its keystore, if that can be kept as it is.
    pub keystore: Option<&'a Keystore>,
    /// Why it does not sign where it comes from.
    pub stop: Option<Stop>,
}

impl Foreign {
    /// Looks through these files and folders. `passwords` is a file with one for all, or a folder with one for each.
    pub fn find(from: &[PathBuf], passwords: Option<&Path>) -> Result<Self, KeyError> {
        let mut foreign = Foreign::default();
        match passwords {
            Some(list) if name_of(list) == DEFINITIONS_FILE => foreign.define(lighthouse::read(list)?),
            Some(path) => foreign.given = Some((path.into(), Passwords::at(path)?)),
            None => {}
        }
        let (mut named, mut lists, mut marked) = (Vec::new(), Vec::new(), FxHashSet::default());
        for path in from {
            match path {
                _ if path.is_dir() => walk(path, &mut foreign.found, &mut lists, &mut marked)?,
                _ if name_of(path) == DEFINITIONS_FILE => lists.push(path.clone()),
                _ => named.push((path.clone(), read_keystore(path)?)),
            }
        }
        for folder in marked {
            foreign.with_deletions.insert(folder.clone(), KeptHistory::read(&folder)?);
        }
        let mut surroundings = Surroundings::default();
        foreign.leave_out_departed(&mut surroundings)?;
        let definitions = lists.iter().map(|list| lighthouse::read(list));
        let mut definitions = definitions.collect::<Result<Vec<_>, _>>()?.concat();
        // A list that was given for its passwords adds no keystore, but still says which are switched off.
        let given = foreign.found.keystores.iter().filter_map(|(_, it)| foreign.definition(it));
        definitions.extend(given.filter(|it| it.is_switched_off() && !lists.contains(&it.list)).cloned());
        lighthouse::apply(&definitions, &mut foreign.found)?;
        foreign.define(definitions);
        foreign.named.extend(named.iter().map(|(path, _)| path.clone()));
        foreign.found.keystores.extend(named);
        foreign.note_stops(&mut surroundings)?;
        let used = foreign.found.keystores.iter().flat_map(|(path, it)| foreign.password_files(path, it));
        let used = FxHashSet::from_iter(used.filter_map(|file| absolute(file).ok()));
        foreign.found.passed_over.retain(|(path, _)| !absolute(path).is_ok_and(|it| used.contains(&it)));
        Ok(foreign)
    }

    /// All their keys, and the keystores that turn out to be switched off. `ours`, which were read from `our_path`, are
    /// the passwords under which they will be kept, and are tried last.
    pub fn open(
        &self,
        our_path: &Path,
        ours: &Passwords,
    ) -> Result<(Vec<Incoming<'_>>, Vec<&Path>), KeyError> {
        let (keystores, mut keys, mut switched_off) = (&self.found.keystores, Vec::new(), Vec::new());
        let opened = stretch_each(keystores, |(path, it)| self.open_one(path, it, (our_path, ours)));
        for (opened, (path, keystore)) in opened.zip(keystores) {
            let (Contents { secrets, is_standard }, theirs) = opened?;
            for key in secrets.into_iter().map(Key::from) {
                // A keystore need not state its key.
                let is_off = self.defined.get(&key.name()).is_some_and(Definition::is_switched_off);
                if is_off && !self.named.contains(path) {
                    switched_off.push(path.as_path());
                    continue;
                }
                let password = ours.settled(&key.name())?.unwrap_or_else(|| Password::new(theirs.as_str()));
                let keystore =
                    (is_standard && password == theirs && self.given.is_none()).then_some(keystore);
                let stop = self.stops.get(path).copied().or(is_off.then_some(Stop::SwitchedOff));
                keys.push(Incoming { key, password, keystore, stop });
            }
        }
        Ok((keys, switched_off))
    }

    /// A signer keeps the keystores of keys that have left it, and those must not move on with the others.
    fn leave_out_departed(&mut self, surroundings: &mut Surroundings) -> Result<(), KeyError> {
        for (path, keystore) in std::mem::take(&mut self.found.keystores) {
            if let Some(key) = keystore.public_key()
                && let Some(stop) = surroundings.departure(&path, &key)?
            {
                self.departed.push((key, stop));
                self.found.add(path, Content::Other(DEPARTED));
            } else if is_deleted(&path, &keystore) {
                self.found.add(path, Content::Other(DELETED));
            } else {
                self.found.keystores.push((path, keystore));
            }
        }
        Ok(())
    }

    fn note_stops(&mut self, surroundings: &mut Surroundings) -> Result<(), KeyError> {
        for (path, keystore) in &self.found.keystores {
            let key = keystore.public_key();
            let departure = key.map(|key| surroundings.departure(path, &key)).transpose()?.flatten();
            let departure = departure.or_else(|| is_deleted(path, keystore).then_some(Stop::SetAside));
            self.stops
                .extend(departure.or_else(|| surroundings.switch(path, key)).map(|it| (path.clone(), it)));
        }
        for (path, keystore) in &self.found.keystores {
            let stop = keystore.public_key().and_then(|key| surroundings.departure_elsewhere(path, &key));
            let is_deleted = || surroundings.is_deleted_elsewhere(path, keystore, &self.with_deletions);
            let stop = stop.or_else(|| is_deleted().then_some(Stop::SetAside));
            self.stops.extend(stop.filter(|_| !self.stops.contains_key(path)).map(|it| (path.clone(), it)));
        }
        Ok(())
    }

    fn define(&mut self, definitions: Vec<Definition>) {
        self.defined.extend(definitions.into_iter().map(|it| (it.voting_public_key, it)));
    }

    fn definition(&self, keystore: &Keystore) -> Option<&Definition> {
        self.defined.get(&keystore.public_key()?)
    }

    /// The files that may hold this keystore's own password, the likeliest first.
    fn password_files(&self, path: &Path, keystore: &Keystore) -> Vec<PathBuf> {
        let given = self.given.iter().map(|(path, _)| path.clone());
        let folders = given.chain(places::usual_folders(path)).filter(|folder| folder.is_dir());
        let files = folders.filter_map(|folder| places::password_in(&folder, path, keystore));
        self.definition(keystore).and_then(Definition::password_file).into_iter().chain(files).collect()
    }

    fn open_one(
        &self,
        path: &Path,
        keystore: &Keystore,
        (our_path, ours): (&Path, &Passwords),
    ) -> Result<(Contents, Password), KeyError> {
        let mut sources = Vec::new();
        if let Some((file, Passwords::Shared(password))) = &self.given {
            sources.push((file.clone(), Ok(password.clone())));
        }
        if let Some(Definition { list, voting_keystore_password: Some(it), .. }) = self.definition(keystore) {
            sources.push((list.clone(), Ok(it.clone())));
        }
        sources.extend(self.password_files(path, keystore).iter().map(|it| (it.clone(), Password::read(it))));
        if let Passwords::Shared(password) = ours {
            sources.push((our_path.into(), Ok(password.clone())));
        }
        // A deleted key's own password was set aside with it.
        let folders = self.given.iter().map(|(_, given)| given).chain([ours]);
        for own in folders.filter_map(|it| it.file_of(&keystore.public_key()?)) {
            let files = aside_names(&own).take_while(|it| it.exists()).chain([own.clone()]);
            sources.extend(files.map(|it| (it.clone(), Password::read(&it))));
        }

        let (mut wrong, mut tried) = (Vec::new(), Vec::new());
        for (file, password) in sources {
            match password {
                Ok(password) if wrong.contains(&password) => {}
                Ok(password) => match keystore.open(&password) {
                    Err(KeystoreError::WrongPassword) => {
                        wrong.push(password);
                        tried.push(file.display().to_string());
                    }
                    contents => return Ok((contents.map_err(blame(path))?, password)),
                },
                Err(error) => tried.push(format!("{} ({error})", file.display())),
            }
        }
        Err(blame(path)(format!(
            "{}; tried {}. Give --old-password-file a file with its password, or a folder that has it as \
             0xPUBLIC_KEY or {}",
            KeystoreError::WrongPassword,
            tried.join(", "),
            name_of(&path.with_extension("txt"))
        )))
    }
}

/// Adds what is in `dir`, at any depth and under any name. Lighthouse's definitions go into `lists`, and the folders that have a
/// deletion's mark into `marked`.
fn walk(
    dir: &Path,
    found: &mut Found,
    lists: &mut Vec<PathBuf>,
    marked: &mut FxHashSet<PathBuf>,
) -> Result<(), KeyError> {
    let mut entries = WalkDir::new(dir).min_depth(1).follow_links(true).sort_by_file_name().into_iter();
    while let Some(entry) = entries.next() {
        let (is_dir, path) = match entry {
            Ok(entry) => (entry.file_type().is_dir(), entry.into_path()),
            Err(error) if error.depth() == 0 => return Err(blame(dir)(error)),
            Err(error) => {
                found.passed_over.push((error.path().unwrap_or(dir).into(), error.to_string()));
                continue;
            }
        };
        if let Some(why) = why_not_to_read(&path, is_dir) {
            if is_dir {
                entries.skip_current_dir();
            }
            found.add(path, Content::Other(why));
        } else if name_of(&path) == DEFINITIONS_FILE {
            lists.push(path);
        } else if is_a_mark(&path) {
            marked.insert(chain::disk::folder_of(&path).into());
        } else if !is_dir && !is_a_signers_note(&path) {
            let content = match content_of(&path) {
                Ok(Content::Keystore(_)) | Err(_) if !has_a_live_name(&path) => Content::Other(SET_ASIDE),
                content => content?,
            };
            found.add(path, content);
        }
    }
    Ok(())
}

fn why_not_to_read(path: &Path, is_dir: bool) -> Option<&'static str> {
    Some(match name_of(path).as_str() {
        name if name.ends_with(".lock") => "it is a client's lock; make sure that this client has stopped",
        _ if is_dir && is_hidden(path) => "it is a hidden folder; name it, to import what is in it",
        _ if is_dir && is_off_in_nimbus(path) => "Nimbus has it switched off; name it, to import it",
        _ if is_dir && is_a_set_aside_folder(path) => SET_ASIDE,
        _ if is_dir => return None,
        "withdrawal-keystore.json" => "it is a withdrawal key, which no signer needs",
        // Lodestar's. With one key it is a keystore like any other, but that key may have been deleted since.
        "local_keystores.cache" => A_CACHE,
        name if name.ends_with(".zip") => "it is an archive; unpack it, to import what is in it",
        _ => return None,
    })
}
