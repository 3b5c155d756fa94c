//! The links, as the driver sees them.

use std::task::{Context, Poll};
use std::time::Duration;

use bls::Signature;
use protocol::{Input, Peer};
use types::NodeId;

use super::{Event, Links};
use crate::{Contact, PeerInfo, Transport};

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
