//! A node with no `listen` follows the port that the roster gives it, and moves when its peers do.
//!
//! - While the roster gives it none, it has one that the system chose, so it keeps no other node from its own.
//! - The port that it leaves is read until the next slot is prepared, since its peers' clocks differ. If it has called
//!   from there, it is read until those return paths have lapsed.
//! - One that goes to another node of this machine is closed at once, or as soon as that node's name has resolved.
//!   But a node that leaves the roster has no other at which guests could reach it, and keeps it to its last slot's end.
//! - A port that is in use is tried again and again. Meanwhile it holds none that another node may be waiting for.

use std::io;
use std::net::UdpSocket;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Context;
use std::time::{Duration, Instant};

use chain::{PeerId, Roster};
use net::{Peer, Socket};
use tokio::time::{Sleep, sleep};
use tracing::{error, info};
use types::{FeedKind, NodeId, Slot};

use super::reader::Reader;
use crate::{Contact, Handle};

/// Far less than the third of a slot between a move and the first vote.
const TRY_EVERY: Duration = Duration::from_millis(20);
/// Has the system choose a port.
const ANY: u16 = 0;

/// The port that the roster gives this node in a slot. For an epoch that the chain has yet to tell, its latest counts.
pub(crate) fn roster_port(node: &Handle, slot: Slot) -> Option<u16> {
    let roster = roster_in(node, slot);
    roster.get(roster.id_of(&node.peer_id())?).filter(|entry| entry.active)?.port()
}

/// As far as it is known, even before the slot's committees are.
pub(super) fn roster_in(node: &Handle, slot: Slot) -> Arc<Roster> {
    let (epoch, feed, network) =
        (node.chain().spec().epoch_of(slot), node.chain().feed(), node.schedule().network());
    let told = || feed.epoch(epoch).or_else(|| feed.epoch(node.external_feed()?.status().epoch?));
    let told = (network.spec.feed == FeedKind::External).then(told).flatten();
    told.map_or_else(|| network.roster_at(epoch).into(), |info| info.roster)
}

pub(super) struct OwnPort {
    identity: PeerId,
    /// Whether peers can call us once we listen where the roster says.
    inbound_port: bool,
    /// Until it is made.
    due: Option<Move>,
    retry: Option<Pin<Box<Sleep>>>,
    keeps_former_until: Instant,
    /// The other nodes that have the number of the port that we leave, until it is known on which machine they are.
    heirs: Vec<NodeId>,
    own_node: Option<NodeId>,
    /// Whether the port that we hold came from a roster, and the host that the roster last gave us.
    has_rosters_port: bool,
    host: Option<String>,
}

#[derive(Clone, Copy)]
struct Move {
    to: u16,
    /// Whether the roster gives the port that we hold to a node with our host.
    is_awaited: bool,
    /// The same with any host, since one machine may have several names.
    may_be_awaited: bool,
}

impl OwnPort {
    pub(super) fn new(identity: PeerId, inbound_port: bool, has_rosters_port: bool) -> Self {
        Self {
            identity,
            inbound_port,
            due: None,
            retry: None,
            keeps_former_until: Instant::now(),
            heirs: Vec::new(),
            own_node: None,
            has_rosters_port,
            host: None,
        }
    }

    pub(super) fn roster_changed(&mut self, contacts: &[Contact], bound: u16) {
        let own = contacts.iter().find(|contact| contact.identity == self.identity);
        self.own_node = own.map(|contact| contact.node);
        let own = own.and_then(host_and_port);
        let heirs = || contacts.iter().filter_map(host_and_port).filter(|(_, port)| *port == bound);
        self.host = own.map(|(host, _)| host.to_owned()).or(self.host.take());
        let to = own.map(|(_, port)| port).or(self.has_rosters_port.then_some(ANY));
        self.due = to.filter(|to| *to != bound).map(|to| Move {
            to,
            is_awaited: heirs().any(|(theirs, _)| Some(theirs) == self.host.as_deref()),
            may_be_awaited: heirs().next().is_some(),
        });
        let is_heir = |contact: &&Contact| {
            self.due.is_some() && host_and_port(contact).is_some_and(|(_, port)| port == bound)
        };
        self.heirs = contacts.iter().filter(is_heir).map(|contact| contact.node).collect();
    }

    /// That slot `begins_in` so long.
    pub(super) fn slot_prepared(&mut self, begins_in: Duration, socket: &mut Socket, reader: &mut Reader) {
        if self.keeps_former_until <= Instant::now() {
            socket.leave_former_port();
            if self.due.is_none() {
                self.heirs.clear();
            }
        }
        if self.own_node.is_some() && self.due.is_some_and(|due| due.to == ANY) {
            self.retry = Some(Box::pin(sleep(begins_in)));
        } else if let Err(error) = self.try_to_move(socket, reader) {
            let port = self.due.map(|due| due.to);
            error!(port, %error, "cannot listen on the port that the roster now gives, so no peer is heard there; free it");
        }
    }

    /// Tries again if that is due, and sees to it that the task is woken for the next try.
    pub(super) fn poll(&mut self, socket: &mut Socket, reader: &mut Reader, cx: &mut Context<'_>) {
        while self.retry.as_mut().is_some_and(|retry| retry.as_mut().poll(cx).is_ready()) {
            // A failure is logged once a slot.
            let _ = self.try_to_move(socket, reader);
        }
    }

    fn try_to_move(&mut self, socket: &mut Socket, reader: &mut Reader) -> io::Result<()> {
        self.retry = None;
        let Some(due) = &mut self.due else {
            self.make_way(socket);
            return Ok(());
        };
        if let Err(error) = socket.move_to(due.to) {
            if due.may_be_awaited && socket.move_to(ANY).is_ok() {
                socket.leave_former_port();
                reader.port_changed();
                (due.is_awaited, due.may_be_awaited) = (false, false);
            }
            self.retry = Some(Box::pin(sleep(TRY_EVERY)));
            return Err(error);
        }
        reader.port_changed();
        if due.is_awaited {
            socket.leave_former_port();
        } else if !(socket.endpoint().is_reachable() || (due.to == ANY && self.inbound_port)) {
            self.keeps_former_until = Instant::now() + net::LEASE;
        }
        self.has_rosters_port = due.to != ANY;
        socket.set_inbound_port(self.inbound_port && self.has_rosters_port);
        if self.has_rosters_port {
            info!(port = due.to, "listening on the port that the roster now gives");
        } else {
            info!("leaving the port that the roster no longer gives");
        }
        self.due = None;
        self.make_way(socket);
        Ok(())
    }

    /// Closes the former port if a node of this machine waits for it, whatever the roster calls that machine.
    fn make_way(&mut self, socket: &mut Socket) {
        if self.heirs.is_empty() {
            return;
        }
        // This takes in the names that have resolved.
        socket.flush();
        let host_of = |node| socket.endpoint().address_of(Peer::Node(node)).map(|address| address.ip());
        let (own, mut is_awaited) = (self.own_node.and_then(host_of), false);
        self.heirs.retain(|heir| {
            let host = host_of(*heir);
            is_awaited = is_awaited
                || host.is_some_and(|host| Some(host) == own || UdpSocket::bind((host, 0)).is_ok());
            host.is_none()
        });
        if is_awaited {
            socket.leave_former_port();
            self.heirs.clear();
        }
        self.retry = (!self.heirs.is_empty()).then(|| Box::pin(sleep(TRY_EVERY)));
    }
}

fn host_and_port(contact: &Contact) -> Option<(&str, u16)> {
    let (host, port) = contact.address.rsplit_once(':')?;
    Some((host, port.parse().ok()?))
}
