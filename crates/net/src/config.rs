//! What an endpoint is made from.

use std::net::SocketAddr;
use std::time::Duration;

use crate::{Constants, Identity, PublicKey, Uplink};

/// An endpoint's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// Who we are.
    pub identity: Identity,
    /// What a peer must agree with us on, at first.
    pub constants: Constants,
    /// The rate that sending is paced to.
    pub uplink: Uplink,
    /// The time for which what a guest passes on is bounded.
    pub slot: Duration,
    /// Whether packets sent to our roster address reach us. If not, or if we are not on the roster, we open a return
    /// path from each node that we send to.
    pub inbound_port: bool,
    /// Guests, such as the operator's builders, that need no place among the strangers and share no quota with them.
    pub named_guests: Vec<PublicKey>,
    /// Whether, while off the roster, we have nodes give our address to other guests, and call those whose we get.
    pub meets_fellows: bool,
    /// Whether we do that at least where we are a named guest, and so meet only others that the same node names.
    pub meets_known_fellows: bool,
    /// The [fellows](crate::Endpoint::fellows) of an earlier life, who are called from the start.
    pub fellows: Vec<(PublicKey, SocketAddr)>,
    /// Whether to probe the paths to roster nodes for a small MTU and for policers. Probes are answered either way.
    pub tries_paths: bool,
    /// Bounds on what peers can cost.
    pub limits: Limits,
}

impl Config {
    /// A node with an inbound port, an uplink of 100 Mbit/s, no named guest and the default limits.
    pub fn new(identity: Identity, constants: Constants) -> Self {
        let (uplink, limits) = (Uplink::megabits(100), Limits::default());
        Self {
            identity,
            constants,
            uplink,
            slot: Duration::from_secs(4),
            inbound_port: true,
            named_guests: Vec::new(),
            meets_fellows: false,
            meets_known_fellows: false,
            fellows: Vec::new(),
            tries_paths: false,
            limits,
        }
    }

    pub(crate) fn meets_any(&self) -> bool {
        self.meets_fellows || self.meets_known_fellows
    }
}

/// Bounds on what peers can cost. A quota of bytes may be spent a second ahead.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Guests at one time, besides the named ones.
    pub max_strangers: usize,
    /// What is taken from one roster node in a second, and from all of them together beyond a small part for each.
    pub node_bytes_per_second: u32,
    /// What is taken from one named guest in a second.
    pub guest_bytes_per_second: u32,
    /// What is taken from all strangers together in a second. [Work](crate::Endpoint::charge) counts as bytes too.
    pub stranger_bytes_per_second: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_strangers: 64,
            node_bytes_per_second: 2 << 20,
            guest_bytes_per_second: 512 << 10,
            stranger_bytes_per_second: 256 << 10,
        }
    }
}
