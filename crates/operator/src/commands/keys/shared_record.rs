//! The flags that say where a shared signing record is.

use std::path::{Path, PathBuf};

use anyhow::Result;
use signer::{Record, RecordKind, SharedRecord, record_dir};
use types::Spec;

#[derive(Clone, clap::Args)]
pub(super) struct SharedFlags {
    /// Keep the signing record in this etcd cluster, which several signers of the same keys may use at once. List every member
    // Off by default: `signer::Settings::shared_record` says why, and when to turn it on.
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    shared_record: Vec<String>,
    /// The certificates that the members' are signed with, in PEM
    #[arg(long, value_name = "FILE")]
    shared_record_ca_file: Option<PathBuf>,
    /// The certificate to show the members, in PEM
    #[arg(long, value_name = "FILE")]
    shared_record_cert_file: Option<PathBuf>,
    /// That certificate's key, in PEM
    #[arg(long, value_name = "FILE")]
    shared_record_key_file: Option<PathBuf>,
}

impl SharedFlags {
    pub(super) fn is_given(&self) -> bool {
        !self.shared_record.is_empty()
    }

    /// The settings, with those that the flags override.
    pub(super) fn over(self, settings: SharedRecord) -> SharedRecord {
        SharedRecord {
            urls: if self.is_given() { self.shared_record } else { settings.urls },
            ca_file: self.shared_record_ca_file.or(settings.ca_file),
            cert_file: self.shared_record_cert_file.or(settings.cert_file),
            key_file: self.shared_record_key_file.or(settings.key_file),
        }
    }

    /// Locks the data folder, and reads the shared record or else its own. Fails if the keys have the other kind.
    pub(super) fn open(&self, data_dir: &Path, keystores: Option<&Path>, spec: &Spec) -> Result<Record> {
        RecordKind::of(data_dir, keystores).on(spec).check(self.is_given())?;
        self.open_either(data_dir, keystores, spec)
    }

    pub(super) fn open_either(
        &self,
        data_dir: &Path,
        keystores: Option<&Path>,
        spec: &Spec,
    ) -> Result<Record> {
        let network = spec.genesis_validators_root;
        let store = self.clone().over(SharedRecord::default()).connect_from(network, data_dir, keystores)?;
        let mut record = Record::open_in(&record_dir(data_dir), network, store)?;
        record.remember(RecordKind::of(data_dir, keystores).notes(spec))?;
        Ok(record)
    }
}
