//! Against rule 1 and the timetable: lies about the time and about its distance.
//!
//! A node takes the median of the *latest* first acks of a slot, and does not ask whether it sent a probe. So the attackers
//! keep silent until the honest acks are in, and then all ack at once.

use protocol::wire::Item;
use protocol::{Peer, Point};

use crate::attack::Attack;
use crate::hand::Hand;

/// The share of the slot at which it speaks: late, so that few honest acks follow, but before the waves are due.
const STRIKE_AT: f64 = 0.28;
/// The longest round trip that a node believes, and more than the most by which it moves its timetable.
const TRIP_MS: u16 = 400;
const BEHIND_MS: u16 = 1_000;

#[derive(Default)]
pub(crate) struct Mislead {
    has_struck: bool,
}

fn lie<P: Point>(hand: &mut Hand<'_, P>, to: Peer) {
    let now = (hand.now.0 / 1000) as u16;
    let items = vec![Item::Ack(now.wrapping_sub(TRIP_MS)), Item::Clock(now.wrapping_sub(BEHIND_MS))];
    hand.send(to, hand.view().slot, items);
    hand.count("false acks");
}

impl<P: Point> Attack<P> for Mislead {
    fn tick(&mut self, hand: &mut Hand<'_, P>) {
        if hand.now >= hand.view().at(STRIKE_AT) && !std::mem::replace(&mut self.has_struck, true) {
            hand.victims().to_vec().into_iter().for_each(|to| lie(hand, to));
        }
    }

    fn hears(&mut self, hand: &mut Hand<'_, P>, from: Peer, item: &Item) {
        if self.has_struck && matches!(item, Item::Probe(_)) && hand.is_target(from) {
            lie(hand, from);
        }
    }

    fn lets_in(&mut self, _: &mut Hand<'_, P>, item: &Item) -> bool {
        !matches!(item, Item::Probe(_))
    }
}
