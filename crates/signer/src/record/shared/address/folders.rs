//! Connects on behalf of a signer's folders, which keep it to one cluster.

use std::path::Path;

use anyhow::Result;
use types::Hash256;

use super::super::link::{Examination, KnownCluster, Link, Purpose};
use super::SharedRecord;
use crate::{RecordKind, SharedStore, record_dir};

fn cluster_of(data_dir: &Path, keystores: Option<&Path>) -> KnownCluster {
    let is_shared = RecordKind::of(data_dir, keystores).check(false).is_err();
    KnownCluster::noted_in([record_dir(data_dir).as_path()].into_iter().chain(keystores), is_shared)
}

impl SharedRecord {
    /// As [`Self::connect`], for the signer with these folders. It waits a moment for the members, and
    /// fails if they show that it can never sign.
    pub fn connect_from(
        &self,
        genesis_validators_root: Hash256,
        data_dir: &Path,
        keystores: Option<&Path>,
    ) -> Result<Option<SharedStore>> {
        let link = self.link(genesis_validators_root, cluster_of(data_dir, keystores), Purpose::Sign)?;
        link.iter().try_for_each(Link::check_fit)?;
        Ok(link.map(SharedStore::new))
    }

    /// Says what a signer with these folders would find. It writes nothing, and waits up to a few seconds.
    pub fn examine(
        &self,
        genesis_validators_root: Hash256,
        data_dir: &Path,
        keystores: Option<&Path>,
    ) -> Result<Option<Examination>> {
        let link = self.link(genesis_validators_root, cluster_of(data_dir, keystores), Purpose::Examine)?;
        Ok(link.as_ref().map(Link::examine))
    }
}
