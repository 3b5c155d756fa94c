//! What the links count.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use protocol::Peer;
use strum::IntoEnumIterator;

use super::Closed;
use super::gate::Denied;
use node::{Labelled, Metrics, Traffic};

/// What the links count.
#[derive(Clone, Debug, Default)]
pub struct LinkMetrics {
    /// All bytes written to peers' sockets, handshakes included.
    pub bytes_sent: Counter,
    /// All bytes read from them.
    pub bytes_received: Counter,
    /// Writes to peers' sockets.
    pub writes: Counter,
    /// The same, each counted once for each 1,280 bytes begun.
    pub frames_sent: Counter,
    /// Whole frames read.
    pub frames_received: Counter,
    /// Dials that ended without a connection.
    pub dials_failed: Counter,
    /// Links that ended, by reason.
    pub closed: Labelled,
    /// Connections turned away, by reason.
    pub denied: Labelled,
    /// Links to roster nodes.
    pub peers: Gauge,
    /// Links to guests.
    pub guests: Gauge,
    /// Seconds by which our clock is ahead of our peers'.
    pub clock_skew: Gauge<f64, AtomicU64>,
}

impl LinkMetrics {
    /// Counts among a node's metrics.
    pub(super) fn of(node: &Metrics) -> Self {
        let Traffic {
            bytes_sent,
            bytes_received,
            frames_sent,
            frames_received,
            peers,
            guests,
            clock_skew,
            ..
        } = node.traffic.clone();
        let closed: Labelled = node.add("closed_links", "Links that ended, by reason");
        let denied: Labelled = node.add("denied_connections", "Connections turned away, by reason");
        // Every reason starts at zero, so that its first increase shows as one.
        Closed::iter().for_each(|why| drop(closed.get_or_create(&[("reason", why.into())])));
        Denied::iter().for_each(|why| drop(denied.get_or_create(&[("reason", why.into())])));
        let writes = node.add("socket_writes", "Writes to peers' sockets");
        let dials_failed = node.add("failed_dials", "Dials that ended without a connection");
        Self {
            bytes_sent,
            bytes_received,
            writes,
            frames_sent,
            frames_received,
            dials_failed,
            closed,
            denied,
            peers,
            guests,
            clock_skew,
        }
    }

    pub(super) fn wrote(&self, bytes: usize) {
        /// What fits in one packet on any path.
        const FRAME_BYTES: usize = 1_280;
        self.bytes_sent.inc_by(bytes as u64);
        self.writes.inc();
        self.frames_sent.inc_by(bytes.div_ceil(FRAME_BYTES) as u64);
    }

    pub(super) fn open_links(&self, like: Peer) -> &Gauge {
        if let Peer::Node(_) = like { &self.peers } else { &self.guests }
    }
}
