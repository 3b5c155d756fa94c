//! Sends malformed, oversized, truncated and slow frames, and floods of requests.
//!
//! A bad frame ends a link, and with it the flood. So half the victims get only well-formed requests.

use bytes::Bytes;
use protocol::wire::{Frame, Item, MAX_FRAME, Want, WantKind};
use protocol::{Peer, Point};
use rand::RngCore;
use types::{NodeId, Seat, Seats};

use super::Hand;
use crate::attack::Attack;
use crate::column::requests;

const REQUESTS_PER_FRAME: usize = 8;

/// No real frame starts like this, as it is no slot number. What follows is meant for the link itself.
const RAW: [u8; 10] = [0xff; 10];

/// For a real link: the bytes to write in place of this frame and its length, if it is one of the broken kinds.
/// As a datagram they are not sealed, so a node drops them and blames nobody.
pub fn raw_frame(frame: &[u8]) -> Option<Vec<u8>> {
    frame.strip_prefix(&RAW).map(<[u8]>::to_vec)
}

/// `body`, after a length prefix that claims `len` bytes.
fn mislabelled(len: usize, body: &[u8]) -> Bytes {
    [&RAW[..], &(len as u32).to_be_bytes(), body].concat().into()
}

pub(super) struct Junk;

impl<P: Point> Attack<P> for Junk {
    fn strike(&mut self, hand: &mut Hand<'_, P>) {
        let Some((to, committee)) = hand.victim().zip(hand.duty()) else { return };
        let items = (0..REQUESTS_PER_FRAME).map(|_| requests::any(hand, to, committee)).collect();
        let flood = Frame { slot: hand.view().slot, items }.encode();
        let (Peer::Node(NodeId(number)) | Peer::Guest(number)) = to;
        if (number ^ hand.agent.node.0).is_multiple_of(2) || hand.draw(8) > 0 {
            hand.count("frames of requests");
            return hand.send_bytes(to, flood);
        }

        let mut noise = vec![0; 1 + hand.draw(400)];
        hand.rng().fill_bytes(&mut noise);
        let (what, bytes) = match hand.draw(if hand.gossips() { 7 } else { 6 }) {
            0 => ("frames of noise", noise.into()),
            1 => ("frames cut short", flood.slice(..flood.len() - 1)),
            2 => {
                let seats = Seats::from(Seat(0)..Seat(u16::MAX));
                let ask =
                    Item::Want(Want { committee, kind: WantKind::Only, wanted: seats, loose: Seats::new() });
                (
                    "frames with seats that do not exist",
                    Frame { slot: hand.view().slot, items: vec![ask] }.encode(),
                )
            }
            3 => ("oversized frames", mislabelled(MAX_FRAME + 1 + hand.draw(1 << 20), &noise)),
            4 => ("frames longer than their length", mislabelled(flood.len() / 2, &flood)),
            // The link's later frames trickle into this one, which takes many slots to fill.
            5 => ("slow frames", mislabelled(MAX_FRAME, &flood[..1])),
            _ => {
                hand.publish_bytes(hand.topic(hand.view().slot, committee), noise.into());
                return hand.count("gossip of noise");
            }
        };
        hand.send_bytes(to, bytes);
        hand.count(what);
    }
}
