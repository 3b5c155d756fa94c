//! Spreads a large network's first dials over the time before slot 0.
//!
//! A real network grows node by node. Here thousands start within seconds, and if each dialled all its peers
//! at once, and then searched the roster because they had not answered yet, the hosts would drown in
//! handshakes. So before slot 0 each pair has its own moment, and earlier dials are dropped: the core asks again.

use std::sync::Arc;
use std::time::Duration;

use protocol::Topology;
use rand::Rng;
use scenario::stream;
use types::NodeId;

use crate::clock;
use crate::setup::Setup;

/// From this long before slot 0, any dial goes.
const FREE_BEFORE: Duration = Duration::from_secs(3);

pub(super) struct Linking {
    setup: Arc<Setup>,
    me: NodeId,
    /// Its row and column, once they are known. A builder has neither.
    mates: Option<Vec<NodeId>>,
}

impl Linking {
    pub(super) fn new(setup: Arc<Setup>, me: NodeId) -> Self {
        Self { setup, me, mates: None }
    }

    pub(super) fn learn(&mut self, topology: &Topology) {
        if self.mates.is_none() {
            let mates = |row| [topology.members(row), &topology.column_mates(self.me)].concat();
            self.mates = topology.row_of(self.me).map(mates);
        }
    }

    pub(super) fn may_dial(&self, peer: NodeId) -> bool {
        let (setup, window) = (&self.setup, self.setup.linking);
        let ahead = Duration::from_micros(setup.clock.unix(Duration::ZERO).saturating_sub(clock::now()));
        // Datagrams need no handshake.
        if window.is_zero() || setup.sends_datagrams() || ahead <= FREE_BEFORE {
            return true;
        }
        let is_ours = self.mates.as_ref().is_none_or(|mates| self.me < peer && mates.contains(&peer));
        let pair = u64::from(self.me) << 32 | u64::from(peer);
        is_ours
            && ahead <= FREE_BEFORE + window.mul_f64(stream(setup.plan.scenario.seed, "dial", pair).random())
    }
}
