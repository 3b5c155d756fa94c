//! Finds and opens the keys in other clients' folders.
//!
//! No key is left out in silence, and none is taken that its owner has switched off: that one may be signing elsewhere.

mod lighthouse;
mod places;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf, absolute};

use rustc_hash::{FxHashMap, FxHashSet};
use types::PublicKeyBytes;
use walkdir::WalkDir;

use self::lighthouse::{DEFINITIONS_FILE, Definition};
use super::error::{KeyError, blame};
use super::finding::{A_CACHE, Content, Found, content_of, is_hidden, is_json, name_of, read_keystore};
use super::history::HISTORY_FILE;
use super::passwords::Passwords;
use super::unlock::{Key, stretch_each};
use crate::keystore::{Contents, Keystore, KeystoreError, Password};

/// Other clients' keystores, and what is known of their passwords.
#[derive(Default)]
pub struct Foreign {
    /// The keystores, and all else that was met.
    pub found: Found,
    defined: FxHashMap<PublicKeyBytes, Definition>,
    /// What the user has named for their passwords.
    given: Option<(PathBuf, Passwords)>,
}

/// A key from another client.
pub struct Incoming<'a> {
    /// The key.
    pub key: Key,
    /// Its keystore, if that can be kept as it is.
    pub keystore: Option<&'a Keystore>,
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
        let (mut named, mut lists) = (Vec::new(), Vec::new());
        for path in from {
            match path {
                _ if path.is_dir() => walk(path, &mut foreign.found, &mut lists)?,
                _ if name_of(path) == DEFINITIONS_FILE => lists.push(path.clone()),
                _ => named.push((path.clone(), read_keystore(path)?)),
            }
        }
        let definitions = lists.iter().map(|list| lighthouse::read(list));
        let definitions = definitions.collect::<Result<Vec<_>, _>>()?.concat();
        lighthouse::apply(&definitions, &mut foreign.found)?;
        foreign.define(definitions);
        foreign.found.keystores.extend(named);
        let used = foreign.found.keystores.iter().flat_map(|(path, it)| foreign.password_files(path, it));
        let used = FxHashSet::from_iter(used.filter_map(|file| absolute(file).ok()));
        foreign.found.passed_over.retain(|(path, _)| !absolute(path).is_ok_and(|it| used.contains(&it)));
        Ok(foreign)
    }

    /// All their keys. `ours` is the password under which they will be kept, and is tried last.
    pub fn open(&self, our_file: &Path, ours: &Password) -> Result<Vec<Incoming<'_>>, KeyError> {
        let (keystores, mut keys) = (&self.found.keystores, Vec::new());
        let opened = stretch_each(keystores, |(path, it)| self.open_one(path, it, (our_file, ours)));
        for (opened, (_, keystore)) in opened.zip(keystores) {
            let (Contents { secrets, is_standard }, password) = opened?;
            let keystore = (is_standard && password == *ours && self.given.is_none()).then_some(keystore);
            keys.extend(secrets.into_iter().map(|secret| Incoming { key: secret.into(), keystore }));
        }
        Ok(keys)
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
        ours: (&Path, &Password),
    ) -> Result<(Contents, Password), KeyError> {
        let mut sources = Vec::new();
        if let Some((file, Passwords::Shared(password))) = &self.given {
            sources.push((file.clone(), Ok(password.clone())));
        }
        if let Some(Definition { list, voting_keystore_password: Some(it), .. }) = self.definition(keystore) {
            sources.push((list.clone(), Ok(it.clone())));
        }
        sources.extend(self.password_files(path, keystore).iter().map(|it| (it.clone(), Password::read(it))));
        sources.push((ours.0.into(), Ok(ours.1.clone())));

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

/// Adds what is in `dir`, at any depth and under any name. Lighthouse's definitions go into `lists`.
fn walk(dir: &Path, found: &mut Found, lists: &mut Vec<PathBuf>) -> Result<(), KeyError> {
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
        } else if !is_dir && name_of(&path) != HISTORY_FILE {
            let content = content_of(&path)?;
            found.add(path, content);
        }
    }
    Ok(())
}

fn why_not_to_read(path: &Path, is_dir: bool) -> Option<&'static str> {
    Some(match name_of(path).as_str() {
        name if name.ends_with(".lock") => "it is a client's lock; make sure that this client has stopped",
        _ if is_dir && is_hidden(path) => "it is a hidden folder; name it, to import what is in it",
        _ if is_dir && path.join(".disable").exists() => "Nimbus has it switched off; name it, to import it",
        _ if is_dir => return None,
        "withdrawal-keystore.json" => "it is a withdrawal key, which no signer needs",
        // Lodestar's. With one key it is a keystore like any other, but that key may have been deleted since.
        "local_keystores.cache" => A_CACHE,
        name if name.ends_with(".zip") => "it is an archive; unpack it, to import what is in it",
        name if name.contains(".json.") && !is_json(path) => {
            "its name says that it was set aside; name it, to import it"
        }
        _ => return None,
    })
}
