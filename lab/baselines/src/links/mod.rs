//! Links: at most one ordered, authenticated stream of frames to each peer, on libp2p connections that gossipsub
//! can share. Only `flat` and `subnets` use them. `links.md` beside this crate gives the bytes.
//!
//! - Sending never blocks and never skips a frame. A peer that falls too far behind loses its link.
//! - Links are read in turns, one frame each, so a flood on one delays the others by one frame a turn.
//! - A restarted peer's connection replaces its dead one at once.
//! - Whom to dial, and when to try again, is the caller's business. There is no heartbeat.
//!
//! Everything here runs on the caller's Tokio runtime, and is fastest when that has a single thread.

mod budget;
mod connect;
mod dials;
mod directory;
mod gate;
mod greeting;
mod limits;
mod link;
mod metrics;
mod setup;
mod skew;
mod socket;
#[cfg(test)]
mod tests;
mod ticket;
mod transport;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use libp2p::swarm::{NetworkBehaviour, dummy};
use libp2p::{PeerId, Swarm};
use protocol::Peer;
use protocol::wire::MAX_FRAME;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, Interval, MissedTickBehavior};
use tracing::debug;
use types::NodeId;

use self::dials::Dials;
use self::directory::Directory;
use self::gate::Gate;
use self::greeting::Greeting;
pub use self::limits::Limits;
pub use self::link::Closed;
use self::link::{ASK_TIME, Incoming, Link, TELL_TIME, Turns};
pub use self::metrics::LinkMetrics;
use self::setup::Behaviour;
pub use self::setup::{Setup, protocol_name};
use self::skew::Skew;
pub use self::socket::{Io, WrapSocket};
pub use self::transport::listen;
use node::{Clock, Contact, PeerInfo};

/// On top of yamux's window of 256 kB: more than a node sends to all its peers in a healthy slot.
const MAX_QUEUED_BYTES: usize = 1024 * 1024;
/// A guest that has stayed this long without being banned becomes a regular.
const PROBATION: Duration = Duration::from_secs(8);
/// Steps that yield no event, after which other work gets its turn.
const QUIET_STEPS: usize = 128;
const SWEEP_EVERY: Duration = Duration::from_secs(2);

/// What happens on the links.
#[derive(Debug)]
pub enum Event<E = Infallible> {
    /// A link is open. If it replaces one, no `Down` comes between, and frames sent on the old one may be lost.
    Up(Peer),
    /// A link has closed, for any reason but [`Links::close`].
    Down(Peer, Closed),
    /// One whole frame.
    Frame(Peer, Bytes),
    /// The other protocol on these connections has something to say.
    Other(E),
}

/// All of a node's links. Another libp2p protocol, `B`, may share their connections.
pub struct Links<B: NetworkBehaviour = dummy::Behaviour> {
    swarm: Swarm<Behaviour<B>>,
    gate: Gate,
    directory: Directory,
    dials: Dials,
    links: FxHashMap<Peer, Link>,
    turns: Arc<Turns>,
    unflushed: Vec<Peer>,
    events: VecDeque<Event<B::ToSwarm>>,
    /// Our life, and the choices that we have made in it.
    greeting: Greeting,
    sweep: Interval,
    clock: Clock,
    skew: Skew,
    scratch: Box<[u8]>,
    metrics: LinkMetrics,
}

impl Links {
    /// Starts with no roster and no links. Needs a Tokio runtime.
    pub fn new(setup: Setup) -> anyhow::Result<Self> {
        Self::shared_with(setup, None)
    }
}

impl<B: NetworkBehaviour> Links<B> {
    /// The same, with another protocol on the connections.
    pub fn shared_with(setup: Setup, other: Option<B>) -> anyhow::Result<Self> {
        let (metrics, clock, life) = (setup.metrics.clone(), setup.clock.clone(), rand::random());
        let (swarm, gate) = setup::swarm(setup, other, life)?;
        let mut sweep = tokio::time::interval(SWEEP_EVERY);
        sweep.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Self {
            swarm,
            gate,
            directory: Directory::default(),
            dials: Dials::default(),
            links: FxHashMap::default(),
            turns: Arc::default(),
            unflushed: Vec::new(),
            events: VecDeque::new(),
            greeting: Greeting { life, choice: 0 },
            sweep,
            clock,
            skew: Skew::default(),
            scratch: vec![0; 16 * 1024].into(),
            metrics,
        })
    }

    /// Replaces the roster. Links stay, except to peers that joined or left it.
    pub fn set_roster(&mut self, contacts: Vec<Contact>) {
        self.gate.set_members(contacts.iter().map(|contact| contact.identity).collect());
        self.directory.set_roster(contacts);
        let changed =
            |(&peer, link): (&Peer, &Link)| (self.directory.peer_of(&link.identity) != peer).then_some(peer);
        for peer in self.links.iter().filter_map(changed).collect::<Vec<_>>() {
            self.fail(peer, Closed::RosterChanged);
        }
    }

    /// Opens a link at the next flush, unless one is open or being opened.
    pub fn dial(&mut self, node: NodeId) {
        if self.directory.contact(node).is_some() {
            self.dials.want(node);
        }
    }

    /// Queues a frame until the next flush. Does nothing if there is no link.
    pub fn send(&mut self, peer: Peer, frame: &[u8]) {
        self.queue(peer, [&link::prefix(frame), frame]);
    }

    /// Queues bytes with no length before them, as only a test of the other end would.
    pub fn send_raw(&mut self, peer: Peer, bytes: &[u8]) {
        self.queue(peer, [&[], bytes]);
    }

    /// Starts the dials asked for, and writes all that is queued, with one write for each peer.
    pub fn flush(&mut self) {
        self.start_dials();
        for peer in std::mem::take(&mut self.unflushed) {
            if let Some(Err(why)) = self.links.get_mut(&peer).map(Link::write) {
                self.fail(peer, why);
            }
        }
    }

    /// Closes a peer's link, and takes none from it for as long as `ban`.
    pub fn close(&mut self, peer: Peer, ban: Duration) {
        let identity = self.remove(peer, Closed::Dropped).or_else(|| self.directory.identity_of(peer));
        self.events
            .retain(|event| !matches!(event, Event::Up(other) | Event::Down(other, _) if *other == peer));
        if let Some(identity) = identity.filter(|_| !ban.is_zero()) {
            self.gate.ban(identity, ban);
            let _ = self.swarm.disconnect_peer_id(identity);
        }
    }

    /// The open links.
    pub fn peers(&self) -> impl Iterator<Item = PeerInfo> {
        self.links.iter().map(|(&peer, link)| {
            let contact = if let Peer::Node(node) = peer { self.directory.contact(node) } else { None };
            let address = contact.map(|contact| contact.address.clone());
            PeerInfo { peer, identity: link.identity, address, age: link.since.elapsed() }
        })
    }

    /// Who an identity is to the protocol.
    pub fn peer_of(&mut self, identity: &PeerId) -> Peer {
        self.directory.peer_of(identity)
    }

    /// Who a peer is to libp2p, if that is still known.
    pub fn identity_of(&self, peer: Peer) -> Option<PeerId> {
        self.directory.identity_of(peer)
    }

    /// The other protocol, if there is one.
    pub fn other(&mut self) -> Option<&mut B> {
        self.swarm.behaviour_mut().other.as_mut()
    }

    /// Flushes, and waits for the next event. Nothing is lost if the wait is cancelled.
    pub async fn next_event(&mut self) -> Event<B::ToSwarm> {
        self.flush();
        std::future::poll_fn(|cx| self.poll_event(cx)).await
    }

    /// The next event. Frames and the swarm take turns, so neither can starve the other.
    pub fn poll_event(&mut self, cx: &mut Context<'_>) -> Poll<Event<B::ToSwarm>> {
        for _ in 0..QUIET_STEPS {
            if let Some(event) = self.events.pop_front() {
                return Poll::Ready(event);
            }
            let read = self.read_one(cx);
            let swept = self.sweep.poll_tick(cx).map(|_| self.sweep()).is_ready();
            match self.swarm.poll_next_unpin(cx) {
                Poll::Ready(Some(event)) => self.on_swarm_event(event),
                _ if read || swept => {}
                _ => return Poll::Pending,
            }
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    /// Gives links their turns until one has something to tell.
    fn read_one(&mut self, cx: &Context<'_>) -> bool {
        while let Some(peer) = self.turns.next(cx) {
            let Some(link) = self.links.get_mut(&peer) else { continue };
            match link.write().and_then(|()| link.read(&mut self.scratch, MAX_FRAME)) {
                Ok(None) => continue,
                Ok(Some(Incoming::Frame(frame))) => {
                    self.metrics.frames_received.inc();
                    self.events.push_back(Event::Frame(peer, frame));
                }
                // The link's next turn writes the answer.
                Ok(Some(Incoming::AskTime)) => {
                    if !std::mem::replace(&mut link.told_time, true) && link.queued() == 0 {
                        link.queue(&[&TELL_TIME[..], &self.clock.now().0.to_be_bytes()].concat());
                    }
                }
                Ok(Some(Incoming::TellTime(theirs))) => {
                    self.skew.told(peer, theirs, self.clock.now());
                    let others = self.directory.others(self.swarm.local_peer_id());
                    self.metrics.clock_skew.set(self.skew.ahead(others));
                }
                Err(why) => self.fail(peer, why),
            }
            return true;
        }
        false
    }

    fn queue(&mut self, peer: Peer, parts: [&[u8]; 2]) {
        // What the caller made for a link that was replaced meanwhile must not go out on the new one.
        let stale = self.events.iter().any(|event| matches!(event, Event::Up(other) if *other == peer));
        let Some(link) = self.links.get_mut(&peer).filter(|_| !stale) else { return };
        if link.queued() > MAX_QUEUED_BYTES {
            return self.fail(peer, Closed::SendQueueFull);
        }
        if link.queued() == 0 {
            self.unflushed.push(peer);
        }
        parts.into_iter().for_each(|part| link.queue(part));
    }

    fn sweep(&mut self) {
        let now = Instant::now();
        let stalled: Vec<Peer> =
            self.links.iter().filter(|(_, link)| link.is_stalled(now)).map(|(peer, _)| *peer).collect();
        for peer in stalled {
            self.fail(peer, Closed::FrameTooSlow);
        }
        for (peer, link) in &mut self.links {
            link.told_time = false;
            if matches!(peer, Peer::Guest(_)) && now - link.since >= PROBATION {
                self.gate.make_regular(link.identity);
                // Keeps its number from being forgotten while strangers come and go.
                self.directory.peer_of(&link.identity);
            }
        }
        let members: Vec<Peer> =
            self.links.keys().copied().filter(|peer| matches!(peer, Peer::Node(_))).collect();
        let asked = self.skew.ask(&members, self.clock.now(), &mut rand::rng());
        // A question that waits behind other bytes would spoil the reading.
        if let Some(link) = asked.and_then(|peer| self.links.get_mut(&peer)).filter(|link| link.queued() == 0)
        {
            link.queue(&ASK_TIME);
            // A failure shows again at the link's next turn.
            let _ = link.write();
        }
    }

    fn fail(&mut self, peer: Peer, why: Closed) {
        if self.remove(peer, why).is_some() {
            self.events.push_back(Event::Down(peer, why));
        }
    }

    fn remove(&mut self, peer: Peer, why: Closed) -> Option<PeerId> {
        let link = self.links.remove(&peer)?;
        self.metrics.open_links(peer).dec();
        debug!(?peer, %why, "a link closed");
        self.metrics.closed.get_or_create(&[("reason", why.into())]).inc();
        self.swarm.close_connection(link.connection);
        Some(link.identity)
    }
}
