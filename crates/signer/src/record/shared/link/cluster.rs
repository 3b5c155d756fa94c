//! Which etcd cluster has these keys' record. Two that are live at once would let each signer decide alone.
//!
//! The first cluster that a signer has contact with is noted in its data folder and with its keystores. Another is refused
//! until the operator removes the notes, unless it has taken the place of most of the noted one's members.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::member::Report;
use crate::keys::moves::CLUSTER_FILE;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Cluster {
    /// As `etcdctl` prints it.
    id: String,
    /// Where each member is reached by the others.
    peers: BTreeSet<Vec<String>>,
    /// Where this signer reaches them.
    addresses: Vec<String>,
}

impl Cluster {
    fn of(report: &Report, addresses: &[String]) -> Self {
        let peers = report.voters.iter().map(|it| it.peer_urls.clone()).collect();
        Cluster { id: format!("{:x}", report.cluster), peers, addresses: addresses.to_vec() }
    }

    /// If most of the noted one's members have given way to this one's, it can have no majority.
    fn may_follow(&self, noted: &Cluster) -> bool {
        let in_place = self.addresses.iter().filter(|it| noted.addresses.contains(it)).count();
        self.id == noted.id
            || 2 * self.peers.intersection(&noted.peers).count() > noted.peers.len()
                && 2 * in_place > noted.addresses.len()
    }
}

/// See the [module](self). With no files, it knows a cluster only for as long as it lives.
#[derive(Default)]
pub(crate) struct KnownCluster {
    files: Vec<PathBuf>,
    /// Whether what the files say binds. It does not once the keys have moved out of their shared record.
    is_bound: bool,
    current: Option<Cluster>,
    /// Whether a file has it, so that the operator can take it back.
    is_noted: bool,
}

impl KnownCluster {
    pub(crate) fn noted_in<'a>(folders: impl Iterator<Item = &'a Path>, is_bound: bool) -> Self {
        let files = folders.map(|folder| folder.join(CLUSTER_FILE)).collect();
        KnownCluster { files, is_bound, ..KnownCluster::default() }
    }

    /// Fails unless the member that made this report, at one of these addresses, may be used.
    pub(super) fn admit(&self, report: &Report, addresses: &[String]) -> Result<()> {
        let found = Cluster::of(report, addresses);
        if let Some(current) = self.current.as_ref().filter(|it| it.id == found.id || !self.is_noted) {
            ensure!(
                found.may_follow(current),
                "it is of etcd cluster {}, and the record is in cluster {}; if that has stopped for good, restart this signer",
                found.id,
                current.id
            );
            return Ok(());
        }
        let is_against = |file: &&PathBuf| match std::fs::read(file) {
            Ok(bytes) => !serde_json::from_slice(&bytes).is_ok_and(|noted| found.may_follow(&noted)),
            Err(error) => ![ErrorKind::NotFound, ErrorKind::NotADirectory].contains(&error.kind()),
        };
        let against = self.files.iter().filter(|_| self.is_bound).filter(is_against);
        let against = Vec::from_iter(against.map(|file| file.display().to_string()));
        ensure!(
            against.is_empty(),
            "it is of etcd cluster {}, and these keys' record is in another, so signing could get them slashed; correct \
             --shared-record, or if all members of the other have stopped for good, remove {}",
            found.id,
            against.join(" and ")
        );
        Ok(())
    }

    /// Call it once most members have agreed with the one that made this report, and before anything is signed.
    pub(super) fn keep(&mut self, report: &Report, addresses: &[String]) -> Result<()> {
        let found = Cluster::of(report, addresses);
        if self.current.as_ref() == Some(&found) {
            return Ok(());
        }
        // Another may have been noted since it was admitted.
        self.admit(report, addresses)?;
        let text = serde_json::to_vec(&found).expect("it is plain data");
        let write = |file: &PathBuf| match std::fs::read(file) {
            Ok(old) if old == text => Ok(()),
            _ if !chain::disk::folder_of(file).is_dir() => Err(ErrorKind::NotFound.into()),
            _ => chain::disk::write_atomically(file, &text),
        };
        let outcomes = Vec::from_iter(self.files.iter().map(write));
        // Keystores may be read-only.
        if let Some((Err(error), file)) = outcomes.first().zip(self.files.first()) {
            warn!(%error, file = %file.display(), "cannot note which cluster has the shared record");
        }
        (self.current, self.is_bound, self.is_noted) =
            (Some(found), true, outcomes.iter().any(Result::is_ok));
        Ok(())
    }
}
