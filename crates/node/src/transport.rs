//! What the driver needs of whatever carries a core's frames.

use std::task::{Context, Poll};
use std::time::Duration;

use bls::Signature;
use protocol::{Input, Peer};
use types::NodeId;

use crate::links::{Contact, Event, Links, PeerInfo};

/// Carries frames between a core and its peers. Nothing here may block.
pub trait Transport: Send {
    /// Replaces the roster.
    fn set_roster(&mut self, contacts: Vec<Contact>);

    /// Opens a link, unless one is open or being opened.
    fn dial(&mut self, node: NodeId);

    /// Queues a frame.
    fn send(&mut self, peer: Peer, frame: &[u8]);

    /// Queues bytes without the transport's own framing, as only a test of the other end would.
    fn send_raw(&mut self, peer: Peer, bytes: &[u8]);

    /// Closes a peer's link, and takes none from it for as long as `ban`.
    fn close(&mut self, peer: Peer, ban: Duration);

    /// Sends all that is queued.
    fn flush(&mut self);

    /// The next frame, or change of a link.
    fn poll_input(&mut self, cx: &mut Context<'_>) -> Poll<Input<Signature>>;

    /// The open links.
    fn peers(&self) -> Vec<PeerInfo>;
}

impl dyn Transport {
    /// Flushes, and waits for the next input. Nothing is lost if the wait is cancelled.
    pub async fn next_input(&mut self) -> Input<Signature> {
        self.flush();
        std::future::poll_fn(|cx| self.poll_input(cx)).await
    }
}

impl Transport for Links {
    fn set_roster(&mut self, contacts: Vec<Contact>) {
        Links::set_roster(self, contacts);
    }

    fn dial(&mut self, node: NodeId) {
        Links::dial(self, node);
    }

    fn send(&mut self, peer: Peer, frame: &[u8]) {
        Links::send(self, peer, frame);
    }

    fn send_raw(&mut self, peer: Peer, bytes: &[u8]) {
        Links::send_raw(self, peer, bytes);
    }

    fn close(&mut self, peer: Peer, ban: Duration) {
        Links::close(self, peer, ban);
    }

    fn flush(&mut self) {
        Links::flush(self);
    }

    fn poll_input(&mut self, cx: &mut Context<'_>) -> Poll<Input<Signature>> {
        self.poll_event(cx).map(|event| match event {
            Event::Frame(peer, frame) => Input::Frame(peer, frame),
            Event::Up(peer) => Input::LinkUp(peer),
            Event::Down(peer, _) => Input::LinkDown(peer),
        })
    }

    fn peers(&self) -> Vec<PeerInfo> {
        Links::peers(self).collect()
    }
}
