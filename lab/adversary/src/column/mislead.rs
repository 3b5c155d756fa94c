//! Against rules 1 and 9: lies about the time, its distance and its lag, and alerts for no reason.
//!
//! A node takes the median of the *latest* first acks of a slot, and does not ask whether it sent a probe. So the attackers
//! keep silent until the honest acks are in, and then all ack at once. A plain one's clock is behind, which puts repair
//! off. A subtle one's is ahead, so that sources take owed votes for late and hold them back.

use protocol::wire::Item;
use protocol::{Peer, Point};

use crate::attack::Attack;
use crate::hand::Hand;

/// The share of the slot at which it speaks: late, so that few honest acks follow, but before the waves are due.
const STRIKE_AT: f64 = 0.28;
/// The longest round trip that a node believes, and more than the most by which it moves its timetable.
const TRIP_MS: u16 = 400;
const OFF_MS: u16 = 1_000;

pub(crate) struct Mislead {
    is_subtle: bool,
    has_struck: bool,
    has_alerted: bool,
}

impl Mislead {
    pub(crate) fn new(is_subtle: bool) -> Self {
        Self { is_subtle, has_struck: false, has_alerted: false }
    }

    fn lie<P: Point>(&self, hand: &mut Hand<'_, P>, to: Peer) {
        let now = (hand.now.0 / 1000) as u16;
        let clock = if self.is_subtle { now.wrapping_add(OFF_MS) } else { now.wrapping_sub(OFF_MS) };
        let (ack, alert) = (Item::Ack(now.wrapping_sub(TRIP_MS)), Item::Unreached(Vec::new()));
        hand.send(to, hand.view().slot, vec![ack, Item::Clock(clock), Item::Lag(u8::MAX), alert]);
        hand.count("false acks");
    }
}

impl<P: Point> Attack<P> for Mislead {
    fn tick(&mut self, hand: &mut Hand<'_, P>) {
        // An alert is heeded only from one-third slot on.
        let has_spoken =
            if hand.now > hand.view().third() { &mut self.has_alerted } else { &mut self.has_struck };
        if hand.now >= hand.view().at(STRIKE_AT) && !std::mem::replace(has_spoken, true) {
            hand.victims().to_vec().into_iter().for_each(|to| self.lie(hand, to));
        }
    }

    fn hears(&mut self, hand: &mut Hand<'_, P>, from: Peer, item: &Item) {
        if self.has_struck && matches!(item, Item::Probe(_)) && hand.is_target(from) {
            self.lie(hand, from);
        }
    }

    fn lets_in(&mut self, _: &mut Hand<'_, P>, item: &Item) -> bool {
        !matches!(item, Item::Probe(_))
    }
}
