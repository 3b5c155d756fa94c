//! Keeps a guest's fellows over a restart, since behind a partition no roster node could introduce them again.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::PathBuf;

use libp2p_identity::PeerId;
use net::{PublicKey, Socket};
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;
use tracing::warn;

use crate::{Config, identity};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Saved {
    /// Whether any stranger may be among them.
    meet_others: bool,
    fellows: Vec<(PeerId, SocketAddr)>,
}

pub(super) struct FellowsFile {
    path: PathBuf,
    meet_others: bool,
    saved: Saved,
    writing: Option<JoinHandle<()>>,
}

impl FellowsFile {
    /// A file that cannot be read counts as empty: the roster will name them again.
    pub(super) fn open(config: &Config) -> Self {
        let path = config.data_dir.join("fellows.json");
        let read = std::fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
        let saved = read.unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                warn!(%error, path = %path.display(), "cannot read the addresses of other builders");
            }
            Saved::default()
        });
        Self { path, meet_others: config.guests.meet_others, saved, writing: None }
    }

    pub(super) fn fellows(&self) -> Vec<(PublicKey, SocketAddr)> {
        let fellows = self.saved.fellows.iter().filter(|_| self.meet_others || !self.saved.meet_others);
        fellows.filter_map(|(id, address)| Some((PublicKey(identity::public_key(id)?), *address))).collect()
    }

    /// Writes them on another thread, if they have changed.
    pub(super) fn save(&mut self, socket: &Socket) {
        let named = |(key, address): (PublicKey, _)| Some((identity::peer_id_of(&key.0)?, address));
        let fellows = Vec::from_iter(socket.endpoint().fellows().filter_map(named));
        if fellows == self.saved.fellows || self.writing.as_ref().is_some_and(|it| !it.is_finished()) {
            return;
        }
        self.saved = Saved { meet_others: self.meet_others, fellows };
        let (path, saved) = (self.path.clone(), self.saved.clone());
        self.writing = Some(tokio::task::spawn_blocking(move || {
            let bytes = serde_json::to_vec(&saved).map_err(Into::into);
            if let Err(error) = bytes.and_then(|bytes| chain::disk::write_atomically(&path, &bytes)) {
                warn!(%error, path = %path.display(), "cannot save the addresses of other builders");
            }
        }));
    }
}
