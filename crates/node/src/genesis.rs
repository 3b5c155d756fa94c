//! A note in the data folder of the genesis that a node has run under, so that an edited network file does not part it from
//! its peers unnoticed.
//!
//! It has what peers compare, by name. Each `genesis_validators_root` has its own, and one that cannot be read counts as none.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use chain::Network;
use chain::disk::{folder_of, make_unsynced};
use sha2::{Digest, Sha256};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::warn;

use crate::datagrams::constants::of_genesis;
use crate::{Config, Handle};

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// A note that is yet to be written.
pub(crate) struct Note {
    path: PathBuf,
    json: Vec<u8>,
    is_first: bool,
}

/// Fails if the data folder has run under another genesis, unless the operator has accepted this one. It writes nothing.
pub fn check_genesis(config: &Config, network: &Network) -> Result<()> {
    check(config, network).map(drop)
}

/// The same, with the note that a start then writes. None if it is noted already.
pub(crate) fn check(config: &Config, network: &Network) -> Result<Option<Note>> {
    let path = config.data_dir.join(format!("genesis-{:x}.json", network.spec.genesis_validators_root));
    let (ours, noted) = (of_genesis(network)?, std::fs::read(&path).unwrap_or_default());
    let noted: BTreeMap<String, String> = serde_json::from_slice(&noted).unwrap_or_default();
    // A name that only one has is another release's.
    let edited = ours.iter().filter(|(name, value)| noted.get(*name).is_some_and(|it| it != *value));
    let (edited, json) = (Vec::from_iter(edited.map(|(name, _)| name.as_str())), serde_json::to_vec(&ours)?);
    let digest = hex::encode(&Sha256::digest(&json)[..8]);
    ensure!(
        edited.is_empty() || config.accept_genesis.as_ref() == Some(&digest),
        "network file {}: its genesis differs in {} from the one that {} has run under, and nodes on that one would not hear \
         this one. Put the earlier file back, and edit it with --from-epoch. If all nodes run on this file, start once with \
         --accept-genesis {digest}",
        config.network.display(),
        edited.join(" and "),
        config.data_dir.display(),
    );
    Ok((noted != ours).then_some(Note { path, json, is_first: noted.is_empty() }))
}

impl Note {
    /// A file may be edited until genesis, and mended if no peer has shared it. The note is not synced, since the signer
    /// is using the disk at that moment.
    pub(crate) async fn write_once_in_use(self, node: Handle) {
        let Self { path, json, is_first } = self;
        while is_first && !(node.current_slot().is_some() && node.pulse().is_some_and(|it| it.is_in_touch)) {
            sleep(LOOK_EVERY).await;
        }
        let write = move || make_unsynced(folder_of(&path), 0o700).and_then(|()| std::fs::write(&path, json));
        if let Ok(Err(error)) = spawn_blocking(write).await {
            warn!(%error, "cannot note the genesis in data_dir, so the next start may overlook an edit of it");
        }
    }
}
