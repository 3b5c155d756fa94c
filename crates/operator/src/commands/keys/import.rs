//! `sealcast keys import`: copies in another client's keystores, all or none, and names all else that it meets.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use signer::LastVote;
use signer::keys::{
    Foreign, Found, Incoming, KeptHistory, KeystoresLock, SharedKeystores, Stop, carried_along, lock_notes,
    set_aside_in,
};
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
    let coming = HashSet::<PublicKeyBytes>::from_iter(keys.iter().map(|it| it.key.public().into()));
    // The history of a keystore that is a link may lie beside either end.
    let files = Vec::from_iter(
        keystores.iter().flat_map(|(path, _)| path.canonicalize().into_iter().chain([path.clone()])),
    );
    let folders = HashSet::<&Path>::from_iter(files.iter().map(|path| chain::disk::folder_of(path)));
    let is_ours = |source: &&Path| {
        source.canonicalize().is_ok_and(|it| folder.keystores.canonicalize().ok() == Some(it))
    };
    let is_from_here = folders.iter().all(is_ours);
    let sources = folders.iter().copied().map(KeptHistory::read).collect::<Result<Vec<_>, _>>()?;

    let keys_in = |dir: &Path| {
        let is_there = |path: &PathBuf| {
            path.canonicalize().into_iter().chain([path.clone()]).any(|it| chain::disk::folder_of(&it) == dir)
        };
        let stated = keystores.iter().filter(|(path, _)| is_there(path)).map(|(_, it)| it.public_key());
        stated.filter(|key| key.is_none_or(|it| coming.contains(&it))).collect::<Option<Vec<_>>>()
    };
    let (names, here) = (Vec::from_iter(coming.iter().copied()), SharedKeystores::at(&folder.keystores));
    let shared = Vec::from_iter(folders.iter().filter_map(|dir| {
        let source = SharedKeystores::at(dir);
        source.marker(Some(&names))?;
        // A key that was deleted at such a signer has stopped in all.
        let deleted = source.deleted();
        let mut keys = keys_in(dir).unwrap_or_else(|| names.clone());
        keys.retain(|key| !deleted.contains(key));
        Some((source.marker(Some(&keys)).filter(|_| !keys.is_empty())?, source))
    }));

    let (mut held, mut imported) = (HashMap::<_, Vec<_>>::new(), HashSet::new());
    for (path, keystore) in folder.held()? {
        held.entry(keystore.public_key()).or_default().push((path, keystore));
    }
    if let Some((marker, _)) = shared.first() {
        ensure!(
            held.is_empty() || here.marker(None).is_some(),
            "these keys have a shared signing record, as {} shows, and those in {} have not; start that signer with \
             --shared-record first, or move these out with `sealcast keys export-history --shared-record`",
            marker.display(),
            folder.keystores.display()
        );
    }
    let is_held = |key: &PublicKeyBytes| held.contains_key(&Some(*key));
    let deleted = set_aside_in(&folder.keystores).into_iter().filter(|key| !is_held(key));
    let before = KeptHistory::read(&folder.keystores)?;
    // It may hold no lock, and must not pass for the return from an export that is made while it runs.
    let time = sources.iter().map(KeptHistory::next_time).fold(before.next_time(), Ord::max);
    let mut stops = before.stops(deleted, &sources);
    // What it remembers of a record that its keys have moved out of stops none.
    for (key, stop) in here.marker(None).iter().flat_map(|_| here.left()) {
        stops.entry(key).or_insert(stop);
    }
    refuse_to_revive(&carried_along(keys.iter().map(|it| (it.key.public().into(), it.stop))))?;
    refuse_to_revive(&carried_along(coming.iter().map(|key| (*key, stops.get(key).copied()))))?;
    // A signer's own keystores are given to it only to bring them back.
    let is_a_return = is_from_here && coming.iter().all(is_held);
    if is_a_return && !coming.iter().any(|key| stops.contains_key(key)) {
        refuse_to_revive(&foreign.departed)?;
    }
    let (_lock, back) = bring_history(&folder.keystores, &sources, &coming)?;
    chain::disk::make_private_folder(&folder.keystores)
        .with_context(|| format!("cannot make folder {}", folder.keystores.display()))?;
    let turn = lock_notes(&folder.keystores);
    if !shared.is_empty() {
        here.take_along(&Vec::from_iter(shared.iter().map(|(_, it)| it)), |key| coming.contains(key))?;
    }
    LastVote::carry(folders.iter().copied().filter(|it| !is_ours(it)), &folder.keystores, &names)
        .with_context(|| format!("cannot note these keys' last votes in {}", folder.keystores.display()))?;
    drop(turn);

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
    folder.add(&new, |Incoming { key, password, keystore, .. }| {
        let encrypt = || Keystore::encrypt(key.secret(), password, Stretch::default());
        (keystore.cloned().unwrap_or_else(encrypt), password.clone())
    })?;
    // Only the data folder may know of their export, and then a return has no other effect.
    let _turn = lock_notes(&folder.keystores);
    let mut history = KeptHistory::read(&folder.keystores)?;
    let noted =
        history.note_added(&names, time).and_then(|()| history.note_added(&back, history.next_time()));
    if is_a_return {
        noted?;
    }
    if let asked @ 1.. = here.ask_back(|key| coming.contains(key) && stops.contains_key(key))? {
        eprintln!(
            "{asked} keys had left a shared record. Once a signer starts on this folder with --shared-record, they sign again \
             in all that have them. No signer with another record may have them."
        );
    }
    eprintln!(
        "If these keys have signed before, stop that signer and run `sealcast keys import-history` with the new one's --data-dir."
    );
    Ok(())
}

fn refuse_to_revive(keys: &[(PublicKeyBytes, Stop)]) -> Result<()> {
    ensure!(
        keys.is_empty(),
        "nothing is imported, since these keys may be signing elsewhere, and would come along with others:{}\n\
         Name the keystores of the others. To bring back one of these, or several that stopped together, give them \
         alone once no other signer has them.",
        String::from_iter(keys.iter().map(|(key, stop)| format!("\n  {key}: {stop}")))
    );
    Ok(())
}

/// Gives the folder `dir` the history that the `sources` keep for these keys, and takes back and returns those that had left it.
/// Where there is neither, it needs no lock, so keys can be added beside a running signer.
fn bring_history(
    dir: &Path,
    sources: &[KeptHistory],
    coming: &HashSet<PublicKeyBytes>,
) -> Result<(Option<KeystoresLock>, Vec<PublicKeyBytes>)> {
    let changed = || {
        let mut history = KeptHistory::read(dir)?;
        sources.iter().for_each(|source| history.take_along(source, |key| coming.contains(key)));
        let back = history.reinstate(|key| coming.contains(key));
        let needs_lock = history.is_changed();
        sources.iter().for_each(|source| history.hear_along(source, |key| coming.contains(key)));
        anyhow::Ok((history, back, needs_lock))
    };
    let (history, _, needs_lock) = changed()?;
    if !history.is_changed() {
        return Ok((None, Vec::new()));
    }
    chain::disk::make_private_folder(dir).with_context(|| format!("cannot make folder {}", dir.display()))?;
    let lock = match KeystoresLock::take_alone(dir) {
        // A running signer has compared the folder with its record already.
        Err(_) if !needs_lock => return Ok((None, Vec::new())),
        lock => lock.context("cannot change these keys' history")?,
    };
    let (mut history, back, _) = changed()?;
    history.save()?;
    if !back.is_empty() {
        eprintln!(
            "{} keys had left with an export, and may sign here again. No other signer may have them.",
            back.len()
        );
    }
    Ok((lock, back))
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
