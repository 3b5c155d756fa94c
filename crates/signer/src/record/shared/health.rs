//! Whether a signer of a shared record could carry on alone. It may be signing what another decides, and hide that it cannot.

use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;

use super::link::Link;
use crate::record::Row;
use crate::standing::Standing;
use crate::{Record, RecordError, Refusal};

/// A way to a shared record, for a signer and for whoever reports its health. As a collector, it gives the metrics.
#[derive(Clone)]
pub struct SharedStore {
    pub(super) link: Link,
    /// With the number of its contact. The word ends with that, since the next one bars the signer.
    standing: Arc<Mutex<Option<(u64, Standing)>>>,
}

impl SharedStore {
    pub(super) fn new(link: Link) -> Self {
        SharedStore { link, standing: Arc::default() }
    }

    /// Each member's address, and why it can take no write. It waits up to a few seconds for all to answer.
    pub fn survey(&self) -> Vec<(String, Option<String>)> {
        self.link.await_members();
        self.link.members()
    }

    /// Why its signer would not vote if the others stopped now.
    pub fn hindrance(&self) -> Option<Refusal> {
        self.link.trouble().map(Refusal::from).or_else(|| {
            let (standing, contact) = (self.standing.lock().clone(), self.link.newest().map(|it| it.contact));
            let standing = standing.filter(|(of, it)| Some(*of) == contact && it.holds());
            standing.map_or(Some(Refusal::NotYet), |(_, it)| it.bar)
        })
    }
}

impl Record {
    /// The number of the contact from which its copy of a shared record is.
    pub(crate) fn contact(&self) -> Option<u64> {
        Some(self.replica.as_ref()?.applied.as_ref()?.contact)
    }

    /// Tells its health what bars the signer, going by the record as it was last read. With none, nothing is known.
    pub(crate) fn note_standing(&self, standing: Option<Standing>) {
        if let Some(replica) = &self.replica {
            *replica.store.standing.lock() = self.contact().zip(standing);
        }
    }

    /// Fails if a write would. A disk is tried only if its last write has failed.
    pub(crate) fn try_writing(&mut self) -> Result<(), RecordError> {
        match &self.replica {
            Some(replica) => replica.store.link.trouble().map_or(Ok(()), Err),
            None if self.has_failed => self.sync(),
            None => Ok(()),
        }
    }

    /// Fails unless its copy of a shared record is the store's present one. That takes a write, which changes nothing.
    pub(crate) fn prove_current(&mut self) -> Result<(), RecordError> {
        if !self.is_shared() {
            return Ok(());
        }
        self.unsynced.insert(Row::Uses);
        self.sync()
    }
}

impl fmt::Debug for SharedStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.link.members()).finish()
    }
}

impl Collector for SharedStore {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let gauge = |is_so: bool| ConstGauge::new(i64::from(is_so));
        let help =
            "Whether this signer would go on voting if the other signers of its shared record stopped.";
        let ready = encoder.encode_descriptor("shared_record_ready", help, None, MetricType::Gauge)?;
        gauge(self.hindrance().is_none()).encode(ready)?;
        let help = "Whether this member of the shared record's store can take a write.";
        let mut members =
            encoder.encode_descriptor("shared_record_member_up", help, None, MetricType::Gauge)?;
        for (member, failure) in self.link.members() {
            gauge(failure.is_none()).encode(members.encode_family(&[("member", member)])?)?;
        }
        Ok(())
    }
}
