//! Whether a signer of a shared record could carry on alone. It may be signing what another decides, and hide that it cannot.

use std::fmt;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;

use super::link::Link;
use crate::record::Row;
use crate::{Record, RecordError, Refusal};

/// A way to a shared record, for a signer and for whoever reports its health. As a collector, it gives the metrics.
#[derive(Clone)]
pub struct SharedStore {
    pub(super) link: Link,
    standing: Arc<Mutex<Option<Standing>>>,
}

/// Why the signer could not have decided its last slot by itself.
#[derive(Clone)]
pub(super) struct Standing {
    pub(super) bar: Option<Refusal>,
    pub(super) good_until: Instant,
    /// The word ends with this contact, since the next one bars the signer.
    pub(super) contact: u64,
}

impl SharedStore {
    pub(super) fn new(link: Link) -> Self {
        SharedStore { link, standing: Arc::default() }
    }

    pub(super) fn note(&self, standing: Option<Standing>) {
        *self.standing.lock() = standing;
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
            let standing =
                standing.filter(|it| Some(it.contact) == contact && Instant::now() < it.good_until);
            standing.map_or(Some(Refusal::NotYet), |it| it.bar)
        })
    }
}

impl Record {
    /// The number of the contact from which its copy of a shared record is.
    pub(crate) fn contact(&self) -> Option<u64> {
        Some(self.replica.as_ref()?.applied.as_ref()?.contact)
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
