//! Lighthouse's list of its validators, which says where their keystores and passwords are, and which are switched off.

use std::path::{Path, PathBuf};

use chain::disk::folder_of;
use rustc_hash::FxHashSet;
use serde::Deserialize;
use types::PublicKeyBytes;
use zeroize::Zeroizing;

use super::places::tails;
use crate::keys::error::{KeyError, blame};
use crate::keys::finding::{Found, REMOTE, read_keystore};
use crate::keystore::Password;

pub(super) const DEFINITIONS_FILE: &str = "validator_definitions.yml";

#[derive(Clone, Deserialize)]
pub(super) struct Definition {
    /// The file that it is in.
    #[serde(skip)]
    pub list: PathBuf,
    enabled: bool,
    pub voting_public_key: PublicKeyBytes,
    /// None for a remote signer's key.
    voting_keystore_path: Option<String>,
    voting_keystore_password_path: Option<String>,
    pub voting_keystore_password: Option<Password>,
}

impl Definition {
    /// Whether Lighthouse leaves the key's keystore unused.
    pub(super) fn is_switched_off(&self) -> bool {
        !self.enabled || self.voting_keystore_path.is_none()
    }

    pub(super) fn password_file(&self) -> Option<PathBuf> {
        self.locate(self.voting_keystore_password_path.as_ref()?)
    }

    /// The path may be another machine's, or a container's. The file is then looked for near the list.
    fn locate(&self, path: &str) -> Option<PathBuf> {
        let (folder, tails) = (folder_of(&self.list), tails(path.replace('\\', "/").as_ref()));
        let moved = tails.iter().flat_map(|tail| [folder.join(tail), folder.join("..").join(tail)]);
        [folder.join(path)].into_iter().chain(moved).find(|file| file.is_file())
    }
}

/// No error quotes the file, which may hold passwords.
pub(super) fn read(list: &Path) -> Result<Vec<Definition>, KeyError> {
    let yaml = Zeroizing::new(text::read(list).map_err(blame(list))?);
    let definitions: Vec<Definition> = yaml_serde::from_str(&yaml).map_err(|error| {
        blame(list)(format!(
            "it is not as Lighthouse writes it, at line {}; mend it, or name the keystores themselves",
            error.location().map_or(1, |at| at.line())
        ))
    })?;
    Ok(definitions.into_iter().map(|it| Definition { list: list.into(), ..it }).collect())
}

/// Adds to `found` the keystores that lie elsewhere, and takes out those that are switched off.
pub(super) fn apply(definitions: &[Definition], found: &mut Found) -> Result<(), KeyError> {
    let met = FxHashSet::from_iter(found.keystores.iter().filter_map(|(_, it)| it.public_key()));
    let mut switched_off = FxHashSet::default();
    for definition @ Definition { list, voting_public_key: key, .. } in definitions {
        let mut pass_over = |why: &str| found.passed_over.push((list.clone(), format!("{key}: {why}")));
        match &definition.voting_keystore_path {
            None => {
                pass_over(REMOTE);
                switched_off.insert(*key);
            }
            Some(_) if !definition.enabled => {
                pass_over("Lighthouse has it switched off; name its keystore, to import it");
                switched_off.insert(*key);
            }
            Some(_) if met.contains(key) => {}
            Some(stated) => match definition.locate(stated).map(|path| (read_keystore(&path), path)) {
                Some((Ok(keystore), path)) if keystore.public_key().is_none_or(|it| it == *key) => {
                    found.keystores.push((path, keystore));
                }
                Some((Err(error), _)) => return Err(error),
                _ => pass_over(&format!("its keystore is not at {stated}; find it, and name it")),
            },
        }
    }
    found.keystores.retain(|(_, it)| it.public_key().is_none_or(|key| !switched_off.contains(&key)));
    Ok(())
}
