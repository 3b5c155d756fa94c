//! What the links count.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use protocol::Peer;
use strum::IntoEnumIterator;

use super::Closed;
use super::gate::Denied;

/// Counters with one label.
pub type Labelled = Family<[(&'static str, &'static str); 1], Counter>;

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
    pub(super) fn wrote(&self, bytes: usize) {
        /// What fits in one packet on any path.
        const FRAME_BYTES: usize = 1_280;
        self.bytes_sent.inc_by(bytes as u64);
        self.writes.inc();
        self.frames_sent.inc_by(bytes.div_ceil(FRAME_BYTES) as u64);
    }

    /// Starts every reason at zero, so that its first increase shows as one.
    pub(crate) fn show_all_reasons(&self) {
        Closed::iter().for_each(|why| drop(self.closed.get_or_create(&[("reason", why.into())])));
        Denied::iter().for_each(|why| drop(self.denied.get_or_create(&[("reason", why.into())])));
    }

    pub(super) fn open_links(&self, like: Peer) -> &Gauge {
        if let Peer::Node(_) = like { &self.peers } else { &self.guests }
    }
}
