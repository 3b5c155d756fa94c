//! How a guest passes on packets between a roster node and another peer that cannot reach it.
//!
//! They are sealed from end to end, so it can only lose them. Each that comes makes one of the same size at most, for a
//! roster node or a guest that is calling. At every hop they are paid from pools, and never from a peer's own part.

use std::net::SocketAddr;

use types::NodeId;

use super::outgoing::Outgoing;
use super::state::{Endpoint, Origin};
use crate::calls::{Held, RETRY};
use crate::detour::{Name, address_behind, name_of, way_of};
use crate::packet::{self, Kind};
use crate::{Batch, Dropped, Now, Peer, Priority, Size};

impl Endpoint {
    /// From now on, each packet for this node also goes through this guest. `None` ends that.
    pub fn set_detour(&mut self, now: Now, to: NodeId, through: Option<Peer>) {
        let Some(guest) = through else {
            self.detours.remove(&to);
            return;
        };
        self.detours.insert(to, guest);
        // Its answers would else take a return path that is cut.
        self.calls.begin_anew(now.steady, to);
    }

    /// What has been passed on for others since the last call.
    pub fn take_passed_on(&mut self) -> Size {
        std::mem::take(&mut self.passed_on)
    }

    /// Queues a copy of a datagram for a guest, if its address stands for one or its node has a detour.
    pub(super) fn send_round(&mut self, now: Now, node: Option<NodeId>, to: SocketAddr, datagram: &[u8]) {
        let chosen = |node| Some((*self.detours.get(&node)?, name_of(&self.key_of(Peer::Node(node))?)));
        if let Some((guest, name)) = way_of(to).or_else(|| node.and_then(chosen)) {
            let body = [&name, &name_of(&self.config.identity.public()), datagram].concat();
            self.queue_own(now, Outgoing::Sealed { to: guest, kind: Kind::Detour, body }, Priority::Low);
        }
    }

    pub(super) fn on_detour(
        &mut self,
        now: Now,
        peer: Peer,
        body: Vec<u8>,
        payloads: &mut Batch<Origin>,
    ) -> Result<(), Dropped> {
        let (&to, rest) = body.split_first_chunk().ok_or(Dropped::Malformed)?;
        let (&from, datagram): (&Name, _) = rest.split_first_chunk().ok_or(Dropped::Malformed)?;
        // Nothing takes two detours, so no packet can go round.
        let is_nested =
            [Kind::Detour, Kind::Relay].iter().any(|kind| datagram.first() == Some(&(*kind as u8)));
        if is_nested || !packet::sender(datagram).is_some_and(|hint| from.starts_with(&hint)) {
            return Err(Dropped::Malformed);
        }
        if let Peer::Guest(guest) = peer
            && to == name_of(&self.config.identity.public())
        {
            self.take_datagram(now, address_behind(guest, from), datagram, payloads);
            return Ok(());
        }
        let to = self.named(to).ok_or(Dropped::NoRoute)?;
        let has_node = [peer, to].iter().any(|end| matches!(end, Peer::Node(_)));
        if self.is_on_roster() || self.named(from) != Some(peer) || to == peer || !has_node {
            return Err(Dropped::Unasked);
        }
        if !self.detour_share.has_room(now.steady) {
            return Err(Dropped::OverShare);
        }
        let size = Size::in_parts(body.len());
        let held = Held { kind: Kind::Detour, body, priority: Priority::Low, lifetime: RETRY };
        if self.send_or_hold(now, to, held).is_ok() {
            self.passed_on.datagrams += size.datagrams;
            self.passed_on.bytes += size.bytes;
        }
        Ok(())
    }

    fn named(&self, name: Name) -> Option<Peer> {
        let has_name = |peer: &Peer| self.key_of(*peer).is_some_and(|key| name_of(&key) == name);
        self.peers.hinted(*name.first_chunk()?).into_iter().find(has_name)
    }
}
