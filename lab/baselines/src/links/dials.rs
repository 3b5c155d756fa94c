//! Dials under way and waiting: one for each node, and a bounded number at once.

use std::collections::{HashMap, HashSet, VecDeque};

use libp2p::swarm::ConnectionId;
use types::NodeId;

/// More than a node wants links, and few enough that the handshakes finish within their time.
const MAX_UNDER_WAY: usize = 256;

#[derive(Default)]
pub(super) struct Dials {
    /// Waiting or under way. Bounded by the roster.
    wanted: HashSet<NodeId>,
    waiting: VecDeque<NodeId>,
    under_way: HashMap<ConnectionId, NodeId>,
}

impl Dials {
    pub(super) fn want(&mut self, node: NodeId) {
        if self.wanted.insert(node) {
            self.waiting.push_back(node);
        }
    }

    /// The next node to dial, if there is room. It is forgotten unless `started` follows.
    pub(super) fn next(&mut self) -> Option<NodeId> {
        if self.under_way.len() >= MAX_UNDER_WAY {
            return None;
        }
        let node = self.waiting.pop_front()?;
        self.wanted.remove(&node);
        Some(node)
    }

    pub(super) fn started(&mut self, node: NodeId, connection: ConnectionId) {
        self.wanted.insert(node);
        self.under_way.insert(connection, node);
    }

    #[cfg(test)]
    pub(super) fn is_idle(&self) -> bool {
        self.wanted.is_empty()
    }

    /// Ends a dial, however it went. Says whom it was for, if this connection was one of ours.
    pub(super) fn finish(&mut self, connection: ConnectionId) -> Option<NodeId> {
        let node = self.under_way.remove(&connection)?;
        self.wanted.remove(&node);
        Some(node)
    }
}
