//! What the driver needs of whatever carries a core's frames.

use std::task::{Context, Poll};
use std::time::Duration;

use bls::Signature;
use chain::{PeerId, RosterNode};
use multiaddr::Protocol;
use net::Family;
pub use net::Inquiry;
use protocol::{Input, Peer};
use types::{ForkVersion, NodeId, Slot};

/// How to reach one active node of the roster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contact {
    /// Its index in the roster.
    pub node: NodeId,
    /// Its identity.
    pub identity: PeerId,
    /// `host:port`, or nothing if the roster has no usable address.
    pub address: String,
    /// The family that the roster gives for its name, if any.
    pub family: Option<Family>,
}

impl Contact {
    /// From its entry on the roster.
    pub fn new(node: NodeId, entry: &RosterNode) -> Self {
        let family = match entry.address.iter().next() {
            Some(Protocol::Dns4(_)) => Some(Family::V4),
            Some(Protocol::Dns6(_)) => Some(Family::V6),
            _ => None,
        };
        Self { node, identity: entry.peer_id, address: entry.host_and_port().unwrap_or_default(), family }
    }
}

/// A peer that we are in touch with.
#[derive(Clone, Debug)]
pub struct PeerInfo {
    /// Who it is to the protocol.
    pub peer: Peer,
    /// Its identity.
    pub identity: PeerId,
    /// Its address, if that is known.
    pub address: Option<String>,
    /// How long we have been in touch.
    pub age: Duration,
}

/// Carries frames between a core and its peers. Nothing here may block.
pub trait Transport: Send {
    /// Replaces the roster.
    fn set_roster(&mut self, contacts: Vec<Contact>);

    /// Says that the core is about to be given this slot, with the fork and the roster that are known now.
    fn slot_prepared(&mut self, _slot: Slot) {}

    /// Says that the slot which was prepared last, and has yet to begin, is to be run under another fork.
    fn fork_changed(&mut self, _slot: Slot) {}

    /// Sees to it that this node can send to us: by a link, or by a return path if we need one.
    fn dial(&mut self, node: NodeId);

    /// Queues a frame.
    fn send(&mut self, peer: Peer, frame: &[u8]);

    /// Queues bytes without the transport's own framing, as only a test of the other end would.
    fn send_raw(&mut self, peer: Peer, bytes: &[u8]);

    /// Queues a proof of votes, which reaches the node even if its network file is another.
    fn send_proof(&mut self, _node: NodeId, _proof: &[u8]) {}

    /// The next such proof that has come. They come while inputs are polled for.
    fn take_proof(&mut self) -> Option<(Peer, Vec<u8>)> {
        None
    }

    /// The fork that a peer has lately said it is on, where that was not ours.
    fn other_fork_of(&self, _peer: Peer) -> Option<ForkVersion> {
        None
    }

    /// Queues a question or an answer about whose votes have entered the network through a node.
    fn send_inquiry(&mut self, _peer: Peer, _inquiry: Inquiry) {}

    /// The next that has come. They too come while inputs are polled for.
    fn take_inquiry(&mut self) -> Option<(Peer, Inquiry)> {
        None
    }

    /// Closes a peer's link, and takes none from it for as long as `ban`.
    fn close(&mut self, peer: Peer, ban: Duration);

    /// Says that a stranger's frames have taken this much CPU time, so that fewer are taken from it.
    fn charge(&mut self, _stranger: Peer, _work: Duration) {}

    /// Says that a single or a batch from a stranger has been counted, so that more are taken from it.
    fn reward(&mut self, _stranger: Peer) {}

    /// Also sends this node's frames through this guest, or through none any more.
    fn set_detour(&mut self, _node: NodeId, _through: Option<Peer>) {}

    /// Reads frames that arrive densely no more often than this.
    fn set_pause(&mut self, _pause: Duration) {}

    /// Sends all that is queued.
    fn flush(&mut self);

    /// The next frame, or change of a link.
    fn poll_input(&mut self, cx: &mut Context<'_>) -> Poll<Input<Signature>>;

    /// The open links, or where there are none, the peers that were heard lately.
    fn peers(&self) -> Vec<PeerInfo>;
}

impl dyn Transport {
    /// Flushes, and waits for the next input. Nothing is lost if the wait is cancelled.
    pub async fn next_input(&mut self) -> Input<Signature> {
        self.flush();
        std::future::poll_fn(|cx| self.poll_input(cx)).await
    }
}
