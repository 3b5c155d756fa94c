//! From a wanted dial or an incoming connection to the one link that a pair of peers keeps.

use std::time::Duration;

use libp2p::swarm::dial_opts::{DialOpts, PeerCondition};
use libp2p::swarm::{ConnectionId, DialError, NetworkBehaviour, SwarmEvent};
use libp2p::{PeerId, Stream};
use protocol::Peer;
use tracing::{debug, warn};

use super::greeting::{self, Greeting};
use super::link::Link;
use super::setup::BehaviourEvent;
use super::{Closed, Event, Links, transport};

/// A second connection this soon after the first, from the same life of a peer, means that both dialled.
const CROSSED_DIALS: Duration = Duration::from_secs(2);

impl<B: NetworkBehaviour> Links<B> {
    pub(super) fn start_dials(&mut self) {
        while let Some(node) = self.dials.next() {
            let Some(contact) = self.directory.contact(node) else { continue };
            if self.links.contains_key(&Peer::Node(node)) || self.gate.is_banned(&contact.identity) {
                continue;
            }
            let dial = DialOpts::peer_id(contact.identity)
                .addresses(vec![transport::multiaddr(&contact.address)])
                .condition(PeerCondition::Always)
                .build();
            let connection = dial.connection_id();
            if self.swarm.dial(dial).is_ok() {
                self.dials.started(node, connection);
            }
        }
    }

    pub(super) fn on_swarm_event(&mut self, event: SwarmEvent<BehaviourEvent<B>>) {
        match event {
            SwarmEvent::Behaviour(BehaviourEvent::Other(event)) => self.events.push_back(Event::Other(event)),
            SwarmEvent::Behaviour(BehaviourEvent::Greeter((identity, connection, opened))) => {
                let dialled = self.dials.finish(connection);
                match opened {
                    Ok(opened) => self.consider(identity, connection, opened),
                    Err(error) => {
                        debug!(?dialled, %identity, %error, "no link on this connection");
                        self.pass_over(connection);
                    }
                }
            }
            SwarmEvent::OutgoingConnectionError { connection_id, error, .. } => {
                let node = self.dials.finish(connection_id);
                self.metrics.dials_failed.inc();
                if let DialError::WrongPeerId { obtained, .. } = error {
                    warn!(?node, %obtained, "another identity answers at this node's address; check the roster");
                } else {
                    debug!(?node, %error, "a dial failed");
                }
            }
            // A link on this connection notices for itself, once it has read what did arrive.
            SwarmEvent::ConnectionClosed { connection_id, .. } => drop(self.dials.finish(connection_id)),
            _ => {}
        }
        self.start_dials();
    }

    /// Makes a greeted stream the peer's link, unless the present one should stay.
    fn consider(
        &mut self,
        identity: PeerId,
        connection: ConnectionId,
        (stream, greeting): (Stream, Greeting),
    ) {
        let peer = self.directory.peer_of(&identity);
        let we_choose = greeting::chooses(self.swarm.local_peer_id(), &identity);
        let stays = |present: &Link| {
            let preferred = if we_choose {
                present.since.elapsed() < CROSSED_DIALS
            } else {
                present.greeting.choice > greeting.choice
            };
            present.greeting.life == greeting.life && preferred
        };
        if self.gate.is_banned(&identity) || self.links.get(&peer).is_some_and(stays) {
            return self.pass_over(connection);
        }
        self.remove(peer, Closed::Replaced);
        let mut link = Link::new(peer, (identity, connection), (stream, greeting), &self.turns);
        if we_choose {
            self.greeting.choice += 1;
            link.queue(&self.greeting.to_bytes());
        }
        self.links.insert(peer, link);
        self.metrics.open_links(peer).inc();
        self.events.push_back(Event::Up(peer));
    }

    /// Another protocol may have begun on either connection, so with one, both stay.
    fn pass_over(&mut self, connection: ConnectionId) {
        if self.other().is_none() {
            self.swarm.close_connection(connection);
        }
    }
}
