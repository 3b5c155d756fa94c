//! The two signers between which the launcher [moves keys](crate::moves): one inside the node, and one apart.
//!
//! They vote for different heads, so a key that is ever in both, or that is let sign too soon, signs two values. Both
//! write to the node's record, and so the checker holds all that they sign against each other. They vote just after
//! each slot has ended, so that the run's votes stay as planned.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use node::Handle;
use node::signing::{Hooks, Script, Settings, Signing, Turn};

use super::apart;
use super::voting::{self, SigningLog};
use crate::moves::Side;
use crate::setup::Setup;

/// Returns the one inside the node.
pub(super) fn start(setup: &Arc<Setup>, me: u32, node: &Handle, log: &SigningLog) -> anyhow::Result<Signing> {
    signer::keys::on_folder_sync(|folder| note_synced(folder).expect("the run's own disk works"));
    let folder = setup.folders.node(me);
    let prepare = |side: Side| {
        let [keystores, passwords] =
            ["keystores", "passwords"].map(|it| folder.keys().join(format!("{side}-{it}")));
        [&keystores, &passwords].into_iter().try_for_each(|folder| lose_unsynced(folder))?;
        let settings = Settings {
            keystores: Some(keystores),
            password_file: Some(passwords),
            keymanager_api: Some(side.api(setup, me)),
            keymanager_token_file: Some(setup.folders.token()),
            // Both would seal the same batcher, and the checker would take a refusal to repeat the other's for a lapse.
            batches: Some(false),
            ..Settings::default()
        };
        let hooks =
            Hooks { script: Some(script(setup.clone(), side)), ..voting::hooks(setup, me as usize, log) };
        anyhow::Ok((folder.disk().join(side.to_string()), settings, hooks))
    };
    let (data_dir, settings, hooks) = prepare(Side::Apart)?;
    apart::start(setup, me, node, data_dir, settings, hooks);
    let (data_dir, settings, hooks) = prepare(Side::Inside)?;
    Signing::start(node, &settings, &data_dir, hooks)
}

fn script(setup: Arc<Setup>, side: Side) -> Script {
    Arc::new(move |slot| {
        let value = Some(setup.plan.dev_chain().value(&setup.spec, slot, side as u32));
        let turn = Turn { after: setup.plan.slot_length() * 17 / 16, value, absent: Vec::new() };
        setup.has_votes(slot).then_some(turn)
    })
}

/// Beside each folder of secrets, a file holds what a power loss would leave of it.
fn synced_copy(folder: &Path) -> PathBuf {
    folder.with_added_extension("synced")
}

fn note_synced(folder: &Path) -> io::Result<()> {
    if !synced_copy(folder).exists() {
        return Ok(());
    }
    let read = |entry: io::Result<fs::DirEntry>| {
        let path = entry?.path();
        Ok((path.clone(), fs::read_to_string(path)?))
    };
    let files: BTreeMap<PathBuf, String> = folder.read_dir()?.map(read).collect::<io::Result<_>>()?;
    write_copy(folder, &files)
}

fn write_copy(folder: &Path, files: &BTreeMap<PathBuf, String>) -> io::Result<()> {
    let draft = folder.with_added_extension("draft");
    fs::write(&draft, serde_json::to_vec(files)?)?;
    fs::rename(draft, synced_copy(folder))
}

/// Every restart is taken for a power loss here, which is the worst that it could have been.
fn lose_unsynced(folder: &Path) -> io::Result<()> {
    crate::disks::wipe(folder)?;
    match fs::read(synced_copy(folder)) {
        Ok(copy) => {
            let files: BTreeMap<PathBuf, String> = serde_json::from_slice(&copy)?;
            files.iter().try_for_each(|(path, text)| fs::write(path, text))
        }
        Err(_) => write_copy(folder, &BTreeMap::new()),
    }
}
