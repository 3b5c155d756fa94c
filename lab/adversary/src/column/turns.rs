//! Against whatever a node remembers: attackers that outbid in some slots, and serve honestly in the others.
//!
//! Plain ones work in two shifts, so a merger that was good in the last slot is bad in this one. Those off duty still keep
//! their votes secret for the others. Subtle ones all strike together, each time that rule 9's alarm has lapsed.

use protocol::wire::Item;
use protocol::{CommitteeIndex, Peer, Point};

use super::outbid::{Outbid, is_secret};
use crate::attack::Attack;
use crate::hand::Hand;

/// The alarm lasts for its slot and four more.
const PERIOD: u64 = 5;

pub(crate) struct Turns<P> {
    is_subtle: bool,
    outbid: Outbid<P>,
}

impl<P: Point> Turns<P> {
    pub(crate) fn new(is_subtle: bool) -> Self {
        Self { is_subtle, outbid: Outbid::new() }
    }

    fn is_on_duty(&self, hand: &Hand<'_, P>) -> bool {
        let first = hand.window.from.div_duration_f64(hand.view().length) as u64;
        let nth = hand.view().slot.0.saturating_sub(first);
        if self.is_subtle { nth.is_multiple_of(PERIOD) } else { (nth + hand.rank() as u64).is_multiple_of(2) }
    }
}

impl<P: Point> Attack<P> for Turns<P> {
    fn tick(&mut self, hand: &mut Hand<'_, P>) {
        if self.is_on_duty(hand) {
            self.outbid.tick(hand);
        }
    }

    fn hears(&mut self, hand: &mut Hand<'_, P>, from: Peer, item: &Item) {
        if self.is_on_duty(hand) {
            self.outbid.hears(hand, from, item);
        }
    }

    fn lets_in(&mut self, hand: &mut Hand<'_, P>, item: &Item) -> bool {
        !self.is_on_duty(hand) || self.outbid.lets_in(hand, item)
    }

    fn lets_out(&mut self, hand: &mut Hand<'_, P>, item: &Item) -> bool {
        !self.is_on_duty(hand) || self.outbid.lets_out(hand, item)
    }

    fn hoards_votes(&self, hand: &Hand<'_, P>, committee: CommitteeIndex) -> bool {
        (!self.is_subtle || self.is_on_duty(hand)) && is_secret(hand, committee)
    }
}
