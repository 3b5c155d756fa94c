//! Keeps its links up and passes on nothing.
//!
//! Its digests and offers still go out, so that peers waste their requests on it. On the grid it also
//! acknowledges the originals that it drops, and overstates its round trips.

use protocol::wire::Item;
use protocol::{Peer, Point};

use super::Hand;
use crate::attack::Attack;

pub(super) struct Withhold;

impl<P: Point> Attack<P> for Withhold {
    fn hears(&mut self, hand: &mut Hand<'_, P>, from: Peer, item: &Item) {
        if hand.is_target(from) {
            hand.feign_distance(from, item);
        }
    }

    fn lets_in(&mut self, _: &mut Hand<'_, P>, item: &Item) -> bool {
        !matches!(item, Item::Probe(_))
    }

    fn lets_out(&mut self, hand: &mut Hand<'_, P>, item: &Item) -> bool {
        let withheld = matches!(item, Item::Votes(..) | Item::Membership(_));
        if withheld {
            hand.count("messages withheld");
        }
        !withheld
    }

    fn lets_gossip(&mut self, hand: &mut Hand<'_, P>) -> bool {
        hand.count("messages withheld");
        false
    }
}
