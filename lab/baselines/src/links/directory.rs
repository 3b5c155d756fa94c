//! Between libp2p's identities and the protocol's [`Peer`]s.

use std::collections::{HashMap, VecDeque};

use libp2p::PeerId;
use protocol::Peer;
use types::NodeId;

use node::Contact;

/// Guests are remembered after they leave, since a verdict on what they sent may still come.
const REMEMBERED_GUESTS: usize = 4096;

#[derive(Default)]
pub(super) struct Directory {
    contacts: HashMap<NodeId, Contact>,
    nodes: HashMap<PeerId, NodeId>,
    /// Least recently used first.
    guests: VecDeque<(PeerId, u32)>,
    guests_seen: u32,
}

impl Directory {
    pub(super) fn set_roster(&mut self, contacts: Vec<Contact>) {
        self.nodes = contacts.iter().map(|contact| (contact.identity, contact.node)).collect();
        self.contacts = contacts.into_iter().map(|contact| (contact.node, contact)).collect();
    }

    pub(super) fn contact(&self, node: NodeId) -> Option<&Contact> {
        self.contacts.get(&node)
    }

    /// How many nodes the roster has besides this one.
    pub(super) fn others(&self, own: &PeerId) -> usize {
        self.nodes.len() - usize::from(self.nodes.contains_key(own))
    }

    pub(super) fn peer_of(&mut self, identity: &PeerId) -> Peer {
        if let Some(&node) = self.nodes.get(identity) {
            return Peer::Node(node);
        }
        let known = self.guests.iter().rposition(|(guest, _)| guest == identity);
        let guest = known.and_then(|index| self.guests.remove(index)).unwrap_or_else(|| {
            self.guests_seen = self.guests_seen.wrapping_add(1);
            (*identity, self.guests_seen)
        });
        if self.guests.len() == REMEMBERED_GUESTS {
            self.guests.pop_front();
        }
        self.guests.push_back(guest);
        Peer::Guest(guest.1)
    }

    pub(super) fn identity_of(&self, peer: Peer) -> Option<PeerId> {
        match peer {
            Peer::Node(node) => self.contact(node).map(|contact| contact.identity),
            Peer::Guest(number) => self.guests.iter().rfind(|guest| guest.1 == number).map(|guest| guest.0),
        }
    }
}
