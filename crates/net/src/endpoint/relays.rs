//! How two roster nodes that both lack an inbound port reach each other: through a third that both call.
//!
//! The relay passes on a packet that is sealed from end to end, so it can only lose it. It does so only between open return
//! paths, and within a fixed share of its uplink.

use std::net::SocketAddr;

use types::NodeId;

use super::outgoing::Outgoing;
use super::state::Endpoint;
use crate::packet::{self, Kind};
use crate::{Dropped, Now, Peer, Priority};

impl Endpoint {
    /// Queues a copy of a packet for a relay. It is for a node that answers none of our hellos.
    pub(super) fn relay(&mut self, now: Now, to: NodeId, datagram: &[u8]) {
        if self.is_calling_us(to) || self.is_reachable() || !self.is_on_roster() {
            return;
        }
        // Which nodes it calls is not known, so packets try them in turn until one of its own shows a way.
        let candidates = Vec::from_iter(self.calls.answering().filter(|node| !self.is_calling_us(*node)));
        let shown = self.calls.heard_through(now.steady, to);
        let known = candidates.iter().find(|node| self.address_of(Peer::Node(**node)) == shown);
        if let Some(&relay) =
            known.or_else(|| candidates.get(self.calls.next_try(to).checked_rem(candidates.len())?))
        {
            let body = [&to.0.to_be_bytes(), datagram].concat();
            self.queue_own(
                now,
                Outgoing::Sealed { to: Peer::Node(relay), kind: Kind::Relay, body },
                Priority::Normal,
            );
        }
    }

    pub(super) fn on_relay(&mut self, now: Now, from: Peer, body: &[u8]) -> Result<(), Dropped> {
        let (&to, datagram) = body.split_first_chunk().ok_or(Dropped::Malformed)?;
        // Both ends may know kinds that the relay does not.
        let named = packet::sender(datagram).ok_or(Dropped::Malformed)?;
        let to = self.return_path(NodeId(u32::from_be_bytes(to))).ok_or(Dropped::NoRoute)?;
        let sender = self.peers.get_mut(from).filter(|it| it.path.is_some() && it.key.hint() == named);
        let sender = sender.filter(|_| matches!(from, Peer::Node(_))).ok_or(Dropped::Unasked)?;
        let outgoing = Outgoing::Raw { to, bytes: datagram.to_vec() };
        if !self.relayed.spend(&mut sender.sent, true, outgoing.size().on_the_wire() as u64, now.steady) {
            return Err(Dropped::OverShare);
        }
        self.queue_own(now, outgoing, Priority::Low);
        Ok(())
    }

    fn return_path(&self, node: NodeId) -> Option<SocketAddr> {
        Some(self.peers.get(Peer::Node(node))?.path.as_ref()?.address)
    }

    fn is_calling_us(&self, node: NodeId) -> bool {
        self.return_path(node).is_some()
    }
}
