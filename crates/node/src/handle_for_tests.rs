//! A node's handle with no threads behind it.

use std::sync::Arc;
use std::time::Instant;

use chain::{Chain, DevChain, KeyTable, Network, RegistrySection, Roster};
use tempfile::TempDir;
use types::Spec;

use crate::handle::{Basics, Requests};
use crate::identity::{self, Identity};
use crate::recent::Recent;
use crate::{Clock, GRID, Handle};

impl Handle {
    /// The folder holds its files.
    pub(crate) fn idle() -> (TempDir, Self) {
        Self::idle_with(|_| {})
    }

    pub(crate) fn idle_with(edit: impl FnOnce(&mut Network)) -> (TempDir, Self) {
        let (folder, node, _) = Self::with_requests(edit);
        (folder, node)
    }

    /// With what a network thread would be given.
    pub(crate) fn with_requests(edit: impl FnOnce(&mut Network)) -> (TempDir, Self, Requests) {
        let folder = tempfile::tempdir().unwrap();
        let keys = folder.path().join("keys");
        let table = KeyTable::interop_at(&keys, 64).unwrap();
        let mut network = Network {
            name: "idle".into(),
            spec: Spec::larchmont(),
            development: DevChain::default(),
            protocol: Default::default(),
            changes: Vec::new(),
            upgrades: Vec::new(),
            registry: RegistrySection::new(keys, &table, Vec::new()),
            roster: Roster::default(),
        };
        edit(&mut network);
        let basics = Basics {
            chain: Arc::new(Chain::development(&network).unwrap()),
            recent: Recent::new(folder.path(), &network, None).0,
            network,
            stopped_nodes: Vec::new(),
            external_feed: None,
            beacon_chain: None,
            clock: Clock::default(),
            identity: identity::peer_id(&Identity::generate()),
            strategy: GRID,
            newest_wire: protocol::wire::VERSION,
            started: Instant::now(),
        };
        let (node, requests) = Self::new(basics);
        (folder, node, requests)
    }
}
