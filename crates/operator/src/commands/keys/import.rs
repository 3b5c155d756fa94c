//! `sealcast keys import`: copies in another client's keystores, all or none, and names all else that it meets.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use signer::keys::{Foreign, Found, Incoming, KeptHistory, KeystoresLock};
use signer::keystore::{Keystore, Stretch};
use types::PublicKeyBytes;

use super::folder::Folder;
use crate::commands::files::refuse_to_replace;

pub(super) fn import(from: &[PathBuf], folder: &Folder, old_passwords: Option<&Path>) -> Result<()> {
    let passwords = folder.passwords()?;
    let foreign = Foreign::find(from, old_passwords)?;
    let Found { keystores, passed_over } = &foreign.found;
    passed_over.iter().for_each(|(path, why)| eprintln!("Passed over {}: {why}.", path.display()));
    // All are opened before any is copied, so that a bad one changes nothing.
    let (keys, switched_off) = foreign.open(&folder.password_file, &passwords)?;
    for path in switched_off {
        eprintln!("Passed over {}: Lighthouse has it switched off; name it, to import it.", path.display());
    }
    ensure!(!keys.is_empty(), "found no keystore to import");
    let coming = HashSet::from_iter(keys.iter().map(|it| it.key.public().into()));
    // The history of a keystore that is a link may lie beside either end.
    let files = Vec::from_iter(
        keystores.iter().flat_map(|(path, _)| path.canonicalize().into_iter().chain([path.clone()])),
    );
    let sources = HashSet::from_iter(files.iter().map(|path| chain::disk::folder_of(path)));
    let _lock = bring_history(&folder.keystores, sources, &coming)?;

    let (mut held, mut imported) = (HashMap::<_, Vec<_>>::new(), HashSet::new());
    for (path, keystore) in folder.held()? {
        held.entry(keystore.public_key()).or_default().push((path, keystore));
    }
    let (mut new, own_passwords) = (Vec::new(), folder.own_passwords()?);
    for incoming in keys {
        let public: PublicKeyBytes = incoming.key.public().into();
        let mut is_there = !imported.insert(public);
        for (path, old) in held.remove(&Some(public)).unwrap_or_default() {
            match old.decrypt(&incoming.password) {
                Ok(_) => {
                    own_passwords.iter().try_for_each(|it| it.keep(&public, &incoming.password))?;
                    is_there = true;
                }
                Err(_) => set_aside(&path)?,
            }
        }
        if is_there {
            println!("{public} is there already");
        } else {
            new.push(incoming);
        }
    }
    folder.add(&new, |Incoming { key, password, keystore }| {
        let encrypt = || Keystore::encrypt(key.secret(), password, Stretch::default());
        (keystore.cloned().unwrap_or_else(encrypt), password.clone())
    })?;
    eprintln!(
        "If these keys have signed before, stop that signer and run `sealcast keys import-history` with the new one's --data-dir."
    );
    Ok(())
}

/// Gives the folder `dir` the history that the `sources` keep for these keys, and takes back those that had left it.
/// Where there is neither, it takes no lock, so keys can be added beside a running signer.
fn bring_history(
    dir: &Path,
    sources: HashSet<&Path>,
    coming: &HashSet<PublicKeyBytes>,
) -> Result<Option<KeystoresLock>> {
    let sources = sources.into_iter().map(KeptHistory::read).collect::<Result<Vec<_>, _>>()?;
    let changed = || {
        let mut history = KeptHistory::read(dir)?;
        sources.iter().for_each(|source| history.take_along(source, |key| coming.contains(key)));
        let back = history.reinstate(|key| coming.contains(key));
        anyhow::Ok((history, back))
    };
    if !changed()?.0.is_changed() {
        return Ok(None);
    }
    chain::disk::make_private_folder(dir).with_context(|| format!("cannot make folder {}", dir.display()))?;
    let lock = KeystoresLock::take_alone(dir).context("cannot change these keys' history")?;
    let (mut history, back) = changed()?;
    history.save()?;
    if back > 0 {
        eprintln!(
            "{back} keys had left with an export, and may sign here again. No other signer may have them."
        );
    }
    Ok(lock)
}

/// Keeps a keystore that does not open under a name that no signer reads. It may only have another password.
fn set_aside(path: &Path) -> Result<()> {
    let kept = path.with_added_extension("unopened");
    refuse_to_replace(&kept)?;
    let moved = fs::rename(path, &kept).and_then(|()| chain::disk::sync_folder(chain::disk::folder_of(path)));
    moved.with_context(|| format!("cannot move {} away", path.display()))?;
    eprintln!("{} does not open with this password, and is now {}.", path.display(), kept.display());
    Ok(())
}
