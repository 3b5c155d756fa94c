//! One node's open links, dials and bans.

use protocol::Time;
use rustc_hash::FxHashMap;

use super::agenda::Connection;
use super::{Address, Micros};

#[derive(Debug, Default)]
pub(super) struct Link {
    pub(super) connection: Connection,
    /// When the last frame sent will arrive; none may overtake it.
    pub(super) last_arrival: Micros,
    /// When the last frame that came in will have passed the downlink.
    pub(super) last_received: Micros,
    pub(super) receiving: u32,
}

#[derive(Debug, Default)]
pub(super) struct Links {
    pub(super) open: FxHashMap<Address, Link>,
    pub(super) dialling: FxHashMap<Address, Connection>,
    pub(super) barred_until: FxHashMap<Address, Time>,
    /// How many links have frames on the downlink.
    pub(super) receiving: usize,
}

impl Links {
    pub(super) fn give_up(&mut self, peer: Address, connection: Connection) {
        if self.dialling.get(&peer) == Some(&connection) {
            self.dialling.remove(&peer);
        }
    }

    pub(super) fn is_open(&self, peer: Address, connection: Connection) -> bool {
        self.open.get(&peer).is_some_and(|link| link.connection == connection)
    }

    /// Opens a link with no handshake. Returns whether it is new.
    pub(super) fn open_at_once(&mut self, peer: Address, connection: Connection) -> bool {
        !self.open.contains_key(&peer)
            && self.open.insert(peer, Link { connection, ..Link::default() }).is_none()
    }

    pub(super) fn remove(&mut self, peer: Address) -> Option<Link> {
        self.open.remove(&peer).inspect(|link| self.receiving -= usize::from(link.receiving > 0))
    }
}
