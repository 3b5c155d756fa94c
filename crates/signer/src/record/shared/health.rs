//! Whether a signer of a shared record could carry on alone. It may be signing what another decides, and hide that it cannot.

mod asking;

use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;

use super::link::Link;
use crate::Refusal;

/// Says what bars the signer by its last trial, for as long as that holds.
type Bar = Box<dyn Fn() -> Option<Refusal> + Send>;

/// A way to a shared record, for a signer and for whoever reports its health. As a collector, it gives the metrics.
#[derive(Clone)]
pub struct SharedStore {
    pub(super) link: Link,
    /// With the number of its contact. The word ends with that, since the next one bars the signer.
    standing: Arc<Mutex<Option<(u64, Bar)>>>,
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
            let (contact, standing) = (self.link.newest().map(|it| it.contact), self.standing.lock());
            let standing = standing.as_ref().filter(|(of, _)| Some(*of) == contact);
            standing.map_or(Some(Refusal::NotYet), |(_, bar)| bar())
        })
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
