//! Shows the socket's counters among the node's metrics.

use net::{Counters, Difference};
use prometheus_client::metrics::counter::Counter;
use protocol::Peer;

use crate::metrics::{Labelled, Metrics, Traffic};

#[derive(Clone, Default)]
pub(super) struct DatagramMetrics {
    pub(super) traffic: Traffic,
    received: Counter,
    dropped: Labelled,
    published: Counters,
}

impl DatagramMetrics {
    pub(super) fn of(node: &Metrics) -> Self {
        let dropped: Labelled =
            node.add("dropped_datagrams", "Datagrams and frames that went no further, by reason");
        let published = Counters::default();
        // Every reason starts at zero, so that its first increase shows as one.
        published.drops().for_each(|(why, _)| drop(dropped.get_or_create(&[("reason", why.into())])));
        let received = node.add("received_datagrams", "Datagrams read, junk included");
        Self { traffic: node.traffic.clone(), received, dropped, published }
    }

    pub(super) fn publish(&mut self, counters: &Counters) {
        let before = &self.published;
        if counters == before {
            return;
        }
        self.traffic.bytes_sent.inc_by(counters.bytes_sent - before.bytes_sent);
        self.traffic.frames_sent.inc_by(counters.datagrams_sent - before.datagrams_sent);
        self.traffic.bytes_received.inc_by(counters.bytes_received - before.bytes_received);
        self.received.inc_by(counters.datagrams_received - before.datagrams_received);
        for (why, count) in counters.drops().filter(|&(why, count)| count > before.dropped(why)) {
            self.dropped.get_or_create(&[("reason", why.into())]).inc_by(count - before.dropped(why));
        }
        self.published.clone_from(counters);
    }

    pub(super) fn disagrees(&self, peer: Peer, differences: &[Difference]) {
        let differences: Vec<String> = differences.iter().map(Difference::to_string).collect();
        self.traffic.disagrees(peer, differences.join("; "));
    }
}
