//! A roster node that sends from another address than the roster's is told so there, and then calls as one behind NAT does.

use std::net::SocketAddr;
use std::time::Duration;

use types::NodeId;

use super::outgoing::Outgoing;
use super::state::Endpoint;
use crate::{Dropped, Now, Peer, Priority};

/// How long one notice makes a node call. If it is still elsewhere then, it gets another before its path has closed.
const CALL_FOR: Duration = Duration::from_secs(60);

impl Endpoint {
    /// A payload of this node's has come `from` there.
    pub(super) fn mind_source(&mut self, now: Now, node: NodeId, from: SocketAddr) {
        // If we have no inbound port, the source may be a relay.
        let entry = self.peers.get(Peer::Node(node));
        let Some(entry) = entry.filter(|it| !it.is_listed_at(from) && self.is_reachable()) else { return };
        if !entry.is_calling(now.steady) {
            self.strays.heard(now.steady, node, from);
        } else if entry.route() != Some(from) {
            self.strays.heard(now.steady, node, from);
            self.strays.called(now.steady, node);
        }
    }

    /// This datagram is leaving for a node, which may no longer be there.
    pub(super) fn mind_destination(&mut self, now: Now, to: NodeId, datagram: &[u8]) {
        if let Some(address) = self.strays.sent(now.steady, to, datagram)
            && let Some(key) = self.key_of(Peer::Node(to))
        {
            let cookie = self.cookies.make(now.steady, &key, address);
            self.queue_own(now, Outgoing::Moved { to, address, cookie }, Priority::Normal);
        }
    }

    pub(super) fn on_moved(&mut self, now: Now, from: Peer) -> Result<(), Dropped> {
        let (Peer::Node(node), Some(&cookie)) = (from, self.plain.first_chunk()) else {
            return Err(Dropped::Unasked);
        };
        // Otherwise we call it anyway.
        if self.is_reachable() {
            self.calls.keep_open(now.steady, node, CALL_FOR);
            self.calls.take_cookie(now.steady, node, cookie);
        }
        Ok(())
    }

    /// A node has proved this address.
    pub(super) fn send_copies(&mut self, now: Now, node: NodeId, to: SocketAddr) {
        for bytes in self.strays.proved(node) {
            self.queue_own(now, Outgoing::Raw { to, bytes }, Priority::Normal);
        }
    }
}
